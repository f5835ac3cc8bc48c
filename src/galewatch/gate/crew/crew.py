"""The history's hold on its children: it starts them, sends them passes and errands, and watches them.

    history ─passes─▶ dealer ─▶ shards ─▶ arbiter ─outcomes─▶ history

Invariant: they fail as one. Whatever befalls a child, `fall` returns, and all must be ended.
"""

import asyncio
import contextlib
import itertools
import os
import socket
import sys
from asyncio.subprocess import Process
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, NamedTuple

import msgspec

from galewatch.cluster.config import Site
from galewatch.errors import InvalidInput, Malformed, Unavailable
from galewatch.gate.api import PartStatus
from galewatch.gate.crew.api import PLUMBING, READY, Errand, Plumbing, Raised, Reply, Role, Run, Start
from galewatch.gate.crew.board import Board
from galewatch.gate.crew.streams import AsyncStream
from galewatch.gate.output import Outcome
from galewatch.watchdog.watch import Hang, Watch
from galewatch.wire.methods import Method, Rep, Req

_encode = msgspec.msgpack.Encoder().encode
_decode_outcome = msgspec.msgpack.Decoder(Outcome).decode
_decode_reply = msgspec.msgpack.Decoder(Reply | Raised).decode


class Fall(NamedTuple):
    cause: str
    has_raised: bool = False
    hang: Hang | None = None


@dataclass
class _Child:
    name: str
    process: Process
    stream: AsyncStream
    watch: Watch
    awaited: dict[int, asyncio.Future[Reply]] = field(default_factory=dict)


class Crew:
    """Whoever calls `start` must call `stop`, even if that fails."""

    def __init__(self, site: Site, shards: int) -> None:
        self._site, self._numbers = site, itertools.count()
        self.everyone = range(shards + 2)
        self.dealer, self.shards = self.everyone[:1], self.everyone[1:-1]
        """These three are lines, in the order in which a pass reaches them."""
        self._children: list[_Child] = []
        self._closing, self._fall = contextlib.ExitStack(), asyncio.Future[Fall]()

    async def start(self, start: Start) -> Outcome:
        """Returns the arbiter's first outcome, once all have loaded their sections.

        Raises `Malformed` if one of them could not, and `Unavailable` if the seal may not be the cause.
        """
        await self._spawn_all(start)
        loading = asyncio.create_task(self._loaded())
        self._closing.callback(loading.cancel)
        either: list[asyncio.Future[Any]] = [loading, self._fall]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if self._fall.done():
            cause, has_raised, _ = self._fall.result()
            raise (Malformed if has_raised and not cause.startswith(Unavailable.__name__) else Unavailable)(
                cause
            )
        return loading.result()

    async def _loaded(self) -> Outcome:
        first = await self.outcome()
        await self.ask(self.everyone, READY, None).all()
        return first

    async def _spawn_all(self, start: Start) -> None:
        with contextlib.ExitStack() as theirs:

            def pair() -> list[int]:
                return [theirs.enter_context(end).fileno() for end in socket.socketpair()]

            async def to_us() -> tuple[AsyncStream, int]:
                ours, other = socket.socketpair()
                theirs.enter_context(other)
                self._closing.callback((stream := await AsyncStream.open(ours)).close)
                return stream, other.fileno()

            theirs.callback(os.close, board := Board.create(len(self.everyone)))
            self._board, (self._outcomes, outcomes) = Board(board), await to_us()
            agenda, deals, news = pair(), [pair() for _ in self.shards], [pair() for _ in self.shards]
            for line in self.everyone:
                stream, parent = await to_us()
                if line in self.dealer:
                    pipes = Plumbing(line, board, parent, None, [one[0] for one in deals], agenda[0])
                    await self._spawn("dealer", 0, pipes, stream)
                elif line in self.shards:
                    pipes = Plumbing(line, board, parent, deals[line - 1][1], [], news[line - 1][0])
                    await self._spawn("shard", line, pipes, stream)
                else:
                    pipes = Plumbing(line, board, parent, agenda[1], [one[1] for one in news], None, outcomes)
                    await self._spawn("arbiter", 0, pipes, stream)
                stream.send(_encode(start))

    async def _spawn(self, role: Role, number: int, plumbing: Plumbing, stream: AsyncStream) -> None:
        """The child ends when its standard input closes, and so with this process."""
        site, name = self._site, f"{role} #{number}" if number else role
        arguments = role, site.folder, site.machine.name, site.data, str(number)
        environment, watch = os.environ | {PLUMBING: msgspec.json.encode(plumbing).decode()}, Watch()
        try:
            command = sys.executable, "-P", "-m", "galewatch.node", *arguments
            process = await watch.spawn(command, environment, plumbing.descriptors)
        except OSError as error:
            raise Unavailable(f"its {name} could not start: {error}") from error
        self._children.append(child := _Child(name, process, stream, watch))
        for watching in self._listen_to(child), _until_hung(child):
            self._closing.callback((task := asyncio.create_task(watching)).cancel)
            task.add_done_callback(self._note_fall)

    async def stop(self) -> Fall | None:
        """Returns what had befallen it before."""
        fall = self._fall.result() if self._fall.done() else None
        for child in self._children:
            with contextlib.suppress(ProcessLookupError):
                child.process.kill()
            for number in list(child.awaited):
                _settle(child, Reply(number, b"", "it is starting over"))
        self._closing.close()
        children, self._children = self._children, []
        for child in children:
            await child.process.wait()
        return fall

    # Work

    def deal(self, run: Run) -> None:
        self._children[0].stream.send(_encode(run))

    async def outcome(self) -> Outcome:
        """Of the next pass."""
        try:
            return _decode_outcome(await self._outcomes.receive())
        except EOFError:
            return await asyncio.Future[Outcome]()  # `fall` is about to say why.

    def ask(self, lines: Sequence[int], method: Method[Req, Rep], request: Req) -> "Answers[Rep]":
        """The request leaves at once, behind the passes that have been dealt."""
        if not self._children:
            raise Unavailable(f"{self._site.machine.name}'s gate is starting over")
        number, replies = next(self._numbers), [asyncio.Future[Reply]() for _ in lines]
        for line, reply in zip(lines, replies, strict=True):
            self._children[line].awaited[number] = reply
        self._children[0].stream.send(_encode(Errand(number, list(lines), method.name, _encode(request))))
        return Answers(replies, method.reply.decode)

    # Watching

    def parts(self) -> list[PartStatus]:
        return [
            PartStatus(child.name, *self._board.place(line), child.watch.is_running)
            for line, child in enumerate(self._children)
        ]

    async def fall(self) -> Fall:
        """Waits for the first."""
        return await asyncio.shield(self._fall)

    def _note_fall(self, watcher: asyncio.Task[Fall]) -> None:
        if not (watcher.cancelled() or self._fall.done()):
            error = watcher.exception()
            self._fall.set_result(Fall(f"it cannot hear a part: {error!r}") if error else watcher.result())

    async def _listen_to(self, child: _Child) -> Fall:
        with contextlib.suppress(EOFError):
            while isinstance(said := _decode_reply(await child.stream.receive()), Reply):
                _settle(child, said)
            return Fall(f"{said.cause}, in its {child.name}", has_raised=True)
        status = await child.process.wait()
        end = f"by signal {-status}" if status < 0 else f"with status {status}"
        return Fall(f"its {child.name} ended {end}")


async def _until_hung(child: _Child) -> Fall:
    hang = await child.watch.until_hung()
    return Fall(f"its {child.name} {hang.cause}", hang=hang)


class Answers(Generic[Rep]):
    """One from each child that was asked. Nobody has to wait for them."""

    def __init__(self, replies: list[asyncio.Future[Reply]], decode: Callable[[bytes], Rep]) -> None:
        self._replies, self._decode = replies, decode

    @property
    def have_come(self) -> bool:
        return all(reply.done() for reply in self._replies)

    async def wait(self, timeout_s: float) -> None:
        await asyncio.wait(self._replies, timeout=timeout_s)

    async def all(self) -> list[Rep]:
        replies = [await reply for reply in self._replies]
        for reply in replies:
            if reply.error:
                raise (InvalidInput if reply.is_invalid else Unavailable)(reply.error)
        return [self._decode(reply.answer) for reply in replies]


def _settle(child: _Child, reply: Reply) -> None:
    if (awaited := child.awaited.pop(reply.number, None)) and not awaited.done():
        awaited.set_result(reply)
