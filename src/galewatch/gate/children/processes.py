"""The history's hold on its children: it starts them, sends them passes and requests, and watches them.

    history ─passes─▶ dealer ─▶ shards ─▶ arbiter ─outcomes─▶ history

Invariant: they fail as one. Whatever befalls a child, `child_failure` returns, and all must be ended.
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

from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput, Malformed, Unavailable
from galewatch.gate.api import PartStatus
from galewatch.gate.children.api import (
    PLUMBING,
    READY,
    ChildChannels,
    ChildError,
    ChildReply,
    ChildRequest,
    ChildStart,
    Role,
    Run,
)
from galewatch.gate.children.board import ProgressBoard
from galewatch.gate.children.streams import AsyncStream
from galewatch.gate.output import PassOutcome
from galewatch.watchdog.watch import ChildWatch, Hang
from galewatch.wire.methods import Method, Rep, Req

_encode = msgspec.msgpack.Encoder().encode
_decode_outcome = msgspec.msgpack.Decoder(PassOutcome).decode
_decode_reply = msgspec.msgpack.Decoder(ChildReply | ChildError).decode


class ChildFailure(NamedTuple):
    cause: str
    has_raised: bool = False
    hang: Hang | None = None


@dataclass
class _Child:
    name: str
    process: Process
    stream: AsyncStream
    watch: ChildWatch
    awaited: dict[int, asyncio.Future[ChildReply]] = field(default_factory=dict)


class ChildProcesses:
    """Whoever calls `start` must call `stop`, even if that fails."""

    def __init__(self, local_machine: LocalMachine, shards: int) -> None:
        self._local_machine, self._numbers = local_machine, itertools.count()
        self.everyone = range(shards + 2)
        self.dealer, self.shards = self.everyone[:1], self.everyone[1:-1]
        """These three are lines, in the order in which a pass reaches them."""
        self._children: list[_Child] = []
        self._closing, self._child_failure = contextlib.ExitStack(), asyncio.Future[ChildFailure]()

    async def start(self, start: ChildStart) -> PassOutcome:
        """Returns the arbiter's first outcome, once all have loaded their sections.

        Raises `Malformed` if one of them could not, and `Unavailable` if the seal may not be the cause.
        """
        await self._spawn_all(start)
        loading = asyncio.create_task(self._loaded())
        self._closing.callback(loading.cancel)
        either: list[asyncio.Future[Any]] = [loading, self._child_failure]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if self._child_failure.done():
            cause, has_raised, _ = self._child_failure.result()
            raise (Malformed if has_raised and not cause.startswith(Unavailable.__name__) else Unavailable)(
                cause
            )
        return loading.result()

    async def _loaded(self) -> PassOutcome:
        first = await self.outcome()
        await self.ask(self.everyone, READY, None).all()
        return first

    async def _spawn_all(self, start: ChildStart) -> None:
        with contextlib.ExitStack() as theirs:

            def pair() -> list[int]:
                return [theirs.enter_context(end).fileno() for end in socket.socketpair()]

            async def to_us() -> tuple[AsyncStream, int]:
                ours, other = socket.socketpair()
                theirs.enter_context(other)
                self._closing.callback((stream := await AsyncStream.open(ours)).close)
                return stream, other.fileno()

            theirs.callback(os.close, board := ProgressBoard.create(len(self.everyone)))
            self._board, (self._outcomes, outcomes) = ProgressBoard(board), await to_us()
            arbiter_batch, deals, news = pair(), [pair() for _ in self.shards], [pair() for _ in self.shards]
            for line in self.everyone:
                stream, parent = await to_us()
                if line in self.dealer:
                    pipes = ChildChannels(
                        line, board, parent, None, [one[0] for one in deals], arbiter_batch[0]
                    )
                    await self._spawn("dealer", 0, pipes, stream)
                elif line in self.shards:
                    pipes = ChildChannels(line, board, parent, deals[line - 1][1], [], news[line - 1][0])
                    await self._spawn("shard", line, pipes, stream)
                else:
                    pipes = ChildChannels(
                        line, board, parent, arbiter_batch[1], [one[1] for one in news], None, outcomes
                    )
                    await self._spawn("arbiter", 0, pipes, stream)
                stream.send(_encode(start))

    async def _spawn(self, role: Role, number: int, channels: ChildChannels, stream: AsyncStream) -> None:
        """The child ends when its standard input closes, and so with this process."""
        local_machine, name = self._local_machine, f"{role} #{number}" if number else role
        arguments = role, local_machine.folder, local_machine.machine.name, local_machine.data, str(number)
        environment, watch = os.environ | {PLUMBING: msgspec.json.encode(channels).decode()}, ChildWatch()
        try:
            command = sys.executable, "-P", "-m", "galewatch.node", *arguments
            process = await watch.spawn(command, environment, channels.descriptors)
        except OSError as error:
            raise Unavailable(f"its {name} could not start: {error}") from error
        self._children.append(child := _Child(name, process, stream, watch))
        for watching in self._listen_to(child), _until_hung(child):
            self._closing.callback((task := asyncio.create_task(watching)).cancel)
            task.add_done_callback(self._note_child_failure)

    async def stop(self) -> ChildFailure | None:
        """Returns what had befallen it before."""
        child_failure = self._child_failure.result() if self._child_failure.done() else None
        for child in self._children:
            with contextlib.suppress(ProcessLookupError):
                child.process.kill()
            for number in list(child.awaited):
                _settle(child, ChildReply(number, b"", "it is starting over"))
        self._closing.close()
        children, self._children = self._children, []
        for child in children:
            await child.process.wait()
        return child_failure

    # Work

    def deal(self, run: Run) -> None:
        self._children[0].stream.send(_encode(run))

    async def outcome(self) -> PassOutcome:
        """Of the next pass."""
        try:
            return _decode_outcome(await self._outcomes.receive())
        except EOFError:
            return await asyncio.Future[PassOutcome]()  # `child_failure` is about to say why.

    def ask(self, lines: Sequence[int], method: Method[Req, Rep], request: Req) -> "ChildReplies[Rep]":
        """The request leaves at once, behind the passes that have been dealt."""
        if not self._children:
            raise Unavailable(f"{self._local_machine.machine.name}'s gate is starting over")
        number, replies = next(self._numbers), [asyncio.Future[ChildReply]() for _ in lines]
        for line, reply in zip(lines, replies, strict=True):
            self._children[line].awaited[number] = reply
        self._children[0].stream.send(
            _encode(ChildRequest(number, list(lines), method.name, _encode(request)))
        )
        return ChildReplies(replies, method.reply.decode)

    # Watching

    def parts(self) -> list[PartStatus]:
        return [
            PartStatus(child.name, *self._board.place(line), child.watch.is_running)
            for line, child in enumerate(self._children)
        ]

    async def child_failure(self) -> ChildFailure:
        """Waits for the first."""
        return await asyncio.shield(self._child_failure)

    def _note_child_failure(self, watcher: asyncio.Task[ChildFailure]) -> None:
        if not (watcher.cancelled() or self._child_failure.done()):
            error = watcher.exception()
            self._child_failure.set_result(
                ChildFailure(f"it cannot hear a part: {error!r}") if error else watcher.result()
            )

    async def _listen_to(self, child: _Child) -> ChildFailure:
        with contextlib.suppress(EOFError):
            while isinstance(said := _decode_reply(await child.stream.receive()), ChildReply):
                _settle(child, said)
            return ChildFailure(f"{said.cause}, in its {child.name}", has_raised=True)
        status = await child.process.wait()
        end = f"by signal {-status}" if status < 0 else f"with status {status}"
        return ChildFailure(f"its {child.name} ended {end}")


async def _until_hung(child: _Child) -> ChildFailure:
    hang = await child.watch.until_hung()
    return ChildFailure(f"its {child.name} {hang.cause}", hang=hang)


class ChildReplies(Generic[Rep]):
    """One from each child that was asked. Nobody has to wait for them."""

    def __init__(self, replies: list[asyncio.Future[ChildReply]], decode: Callable[[bytes], Rep]) -> None:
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


def _settle(child: _Child, reply: ChildReply) -> None:
    if (awaited := child.awaited.pop(reply.number, None)) and not awaited.done():
        awaited.set_result(reply)
