"""The process of a dealer, a shard or an arbiter. It follows one stream of messages, strictly in order.

It keeps nothing on disk but its share of seals, and mends nothing. After an error in folding it tells the
history, which ends all its children and starts over.
"""

import asyncio
import logging
import os
import sys
from collections.abc import AsyncIterator, Callable, Collection, Iterable
from functools import partial
from typing import Any

import msgspec

from galewatch.capture import Section
from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import checkpoint, messages
from galewatch.gate.children import api
from galewatch.gate.children.api import ChildChannels, ChildReply, ChildRequest, Run
from galewatch.gate.children.board import ProgressBoard
from galewatch.gate.children.streams import ChildStream
from galewatch.gate.dealer.arbiter_link import ArbiterLink
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.transport import ShardTransport
from galewatch.gate.gate import blank_checkpoint
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.parts import assembly
from galewatch.gate.parts.arbiter import ArbiterPart
from galewatch.gate.parts.shard import ShardPart
from galewatch.gate.query_handlers import DealerQueryHandlers, Handlers, ShardQueryHandlers
from galewatch.gate.transport import COMMONS, DEALER, HISTORY, Address, Layout
from galewatch.log.passes import SWITCH_INTERVAL_S
from galewatch.watchdog import pulse

log = logging.getLogger(__name__)

LIMITS = pulse.HEAVY._replace(blocked_s=15)
"""Once it has loaded its seal, a part's loop never waits for a disk."""

_encode = msgspec.msgpack.encode


async def serve(local_machine: LocalMachine) -> None:
    sys.setswitchinterval(SWITCH_INTERVAL_S)
    await _Child(local_machine, msgspec.json.decode(os.environ[api.PLUMBING], type=ChildChannels)).run()


class _Streams:
    def __init__(self, own: Address, streams: dict[Address, ChildStream]) -> None:
        self._own, self._streams = own, streams

    def send(self, to: Address, message: Any) -> None:
        self._streams[to].send(_encode(message))

    def receive(self, sender: Address) -> Any:
        return assembly.decode(sender, self._own, self._streams[sender].receive())


class _Child:
    def __init__(self, local_machine: LocalMachine, channels: ChildChannels) -> None:
        self._channels, self._board, self._parent = (
            channels,
            ProgressBoard(channels.board),
            ChildStream(channels.parent),
        )
        self._start = msgspec.msgpack.decode(self._parent.receive(), type=api.ChildStart)
        self._files, self._tasks = Files(local_machine.data), asyncio.TaskGroup()
        self._shards = [ChildStream(one) for one in channels.shards]

    async def run(self) -> None:
        try:
            async with self._tasks:
                await self._work()
        except* EOFError:
            pass  # Another process has ended, and the history will say so.
        except* Exception as raised:
            error = raised.exceptions[0]
            log.error("this part of the gate has failed", exc_info=error)
            logging.shutdown()
            self._parent.send(_encode(api.ChildError(f"{type(error).__name__}: {error}")))
        pulse.vital()  # If the history knows of no failure, this endless wait shows it one.
        await asyncio.Event().wait()

    async def _work(self) -> None:
        match self._channels:
            case ChildChannels(dealer=int(dealer), arbiter=int(arbiter)):
                await self._work_as_shard(ChildStream(dealer), ChildStream(arbiter))
            case ChildChannels(dealer=int(dealer), outcomes=int(outcomes)):
                await self._work_as_arbiter(ChildStream(dealer), ChildStream(outcomes))
            case ChildChannels(arbiter=int(arbiter)):
                await self._work_as_dealer(ChildStream(arbiter))

    # The three kinds

    async def _work_as_dealer(self, arbiter: ChildStream) -> None:
        world, state = checkpoint.dealers_state(self._sealed())
        layout = Layout(len(self._shards))
        streams = _Streams(
            DEALER, dict(zip(assembly.addresses(layout), [*self._shards, arbiter], strict=True))
        )
        shards = ShardTransport(world, layout, streams)
        dealer = Dealer(world, state, shards, ArbiterLink(world, layout, streams, shards.flush))
        dealer.decides_after, dealer.stepwise = self._start.decides_after, self._start.stepwise
        query_handlers, others = DealerQueryHandlers(dealer, self._start.epoch), [*self._shards, arbiter]
        handlers = query_handlers.handlers | self._writer(
            lambda: checkpoint.dealers_sections(dealer.world, state)
        )
        decode = msgspec.msgpack.Decoder(Run | ChildRequest).decode
        async for content in self._follow(self._parent, lambda: (dealer.clock.position, dealer.clock.time)):
            if isinstance(message := decode(content), ChildRequest):
                for line in filter(None, message.lines):
                    others[line - 1].send(_encode(message))
                self._begin(message, handlers)
            elif message.is_set_aside:
                query_handlers.publish(dealer.set_aside(message.entries[0]))
            else:
                query_handlers.publish(dealer.apply(message.entries, Samples.read(message.entries)))

    async def _work_as_shard(self, dealer: ChildStream, arbiter: ChildStream) -> None:
        part = ShardPart(
            Layout(), self._sealed(), _Streams(Address("shard"), {DEALER: dealer, COMMONS: arbiter}).send
        )
        handlers = ShardQueryHandlers(lambda: part.shard).handlers | self._writer(
            part.sections, lambda: part.shard.own if part.shard else ()
        )
        decode = msgspec.msgpack.Decoder(messages.ToShard | ChildRequest).decode
        async for content in self._follow(dealer, lambda: part.place):
            if isinstance(message := decode(content), ChildRequest):
                self._begin(message, handlers)
            else:
                part.receive(DEALER, message)

    async def _work_as_arbiter(self, dealer: ChildStream, outcomes: ChildStream) -> None:
        layout = Layout(len(self._shards))
        shards = dict(zip(layout.shard_addresses, self._shards, strict=True))
        streams = _Streams(COMMONS, shards | {DEALER: dealer, HISTORY: outcomes})
        part = ArbiterPart(layout, self._sealed(), streams.send, blank_checkpoint)
        decode = msgspec.msgpack.Decoder(messages.ToArbiter | ChildRequest).decode
        async for content in self._follow(dealer, lambda: part.place):
            if isinstance(message := decode(content), ChildRequest):
                self._begin(message, self._writer(part.sections))
            else:
                part.receive(DEALER, message)
                while part.is_waiting:
                    for shard in shards:
                        part.receive(shard, streams.receive(shard))

    # What they share

    def _sealed(self) -> snapshot.Sealed | None:
        content_of = partial(self._files.content, unkept=self._start.unkept)
        return snapshot.Sealed(self._start.manifest, content_of) if self._start.manifest else None

    async def _follow(
        self, stream: ChildStream, place: Callable[[], tuple[int, float]]
    ) -> AsyncIterator[bytes]:
        """A request takes its first step before the next message comes."""
        pulse.limit_to(LIMITS)
        async for message in stream.messages():
            yield message
            self._board.reach(self._channels.line, *place())

    def _begin(self, child_request: ChildRequest, handlers: Handlers) -> None:
        """A handler sees this moment's state until it first waits. It only reads, so it may fail safely."""

        async def answer() -> None:
            method = next(one for one in handlers if one.name == child_request.method)
            try:
                answered = await handlers[method](method.request.decode(child_request.request))
                reply = ChildReply(child_request.number, _encode(answered))
            except (InvalidInput, Unavailable, OSError) as error:
                reply = ChildReply(
                    child_request.number, b"", str(error) or repr(error), isinstance(error, InvalidInput)
                )
            except Exception as error:
                log.exception("cannot answer a request for %s", method.name)
                reply = ChildReply(
                    child_request.number, b"", f"the gate cannot answer {method.name!r}: {error!r}"
                )
            self._parent.send(_encode(reply))

        if self._channels.line in child_request.lines:
            self._tasks.create_task(answer())

    def _writer(
        self, capture: Callable[[], Iterable[Section]], own: Callable[[], Collection[int]] = tuple
    ) -> Handlers:
        async def write(wanted: api.SealWanted) -> snapshot.Written:
            arguments = self._files, wanted.log_index, wanted.fleet_series, capture(), own()
            return await asyncio.to_thread(snapshot.write_parts, *arguments)

        return {api.WRITE_PARTS: write, api.READY: partial(asyncio.sleep, 0)}
