"""The pipeline of a large fleet: the dealer and each part have a process, on some machine of the zone.

    history ─passes─▶ dealer ─▶ shards ─▶ deciders ◀─▶ commons ─outcomes─▶ history

A shard that dies, hangs or is lost with its machine is replaced by itself (see `replay.py`). After any other
failure the gate starts over from its seal, on the machines that are left.
"""

import asyncio
import itertools
import logging
import secrets
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from functools import partial
from typing import Any, NoReturn

import msgspec

from galewatch.cluster.config import LocalMachine, Machine
from galewatch.errors import Unavailable
from galewatch.gate.api import PartStatus
from galewatch.gate.output import PassOutcome
from galewatch.gate.parts import assembly
from galewatch.gate.parts.assembly import encode
from galewatch.gate.pipeline import control, placement
from galewatch.gate.pipeline.api import (
    READY,
    STARTING_OVER,
    Epoch,
    Foretell,
    Limits,
    PartFailure,
    Progress,
    Refused,
    Replies,
    Run,
    SealShare,
    settle,
)
from galewatch.gate.pipeline.control import (
    Greeting,
    Heartbeat,
    LastWords,
    Peer,
    Reply,
    Request,
    ResumePoint,
    Sealed,
    Start,
)
from galewatch.gate.pipeline.hosts import Host, MachineLost, PartHandle
from galewatch.gate.pipeline.peers import Peers
from galewatch.gate.pipeline.placement import Places, Zone
from galewatch.gate.transport import COMMONS, DEALER, HISTORY, Address, Layout
from galewatch.gate.view.view import GateView
from galewatch.idleness import IdleClock
from galewatch.wire.channel import Message
from galewatch.wire.methods import Method, Rep, Req

log = logging.getLogger(__name__)

LIMITS = Limits(positions=600_000, records=2048, passes=16)
"""Each pass costs every process a wake-up, so a round should mostly be one. Shards can be so many passes
apart, which evens out their lumpy work."""


class ProcessPipeline:
    """Whoever builds one must call `stop`, even if `start` fails."""

    limits = LIMITS
    view: GateView
    """It exists once `start` has returned."""

    def __init__(
        self,
        local_machine: LocalMachine,
        layout: Layout,
        zone: Zone,
        epoch: Epoch,
        on_failure: Callable[[Machine, PartFailure], None],
    ) -> None:
        """`on_failure` hears of each failure and where it was, including those that are mended."""
        self._local_machine, self.layout, self.zone, self._epoch = local_machine, layout, zone, epoch
        self._on_failure, self._run, self._numbers = on_failure, secrets.token_hex(8), itertools.count()
        places = placement.place(layout, zone)
        self._parts = {
            address: PartHandle(address, places[address]) for address in (DEALER, *assembly.addresses(layout))
        }
        self._hosts: dict[Machine, Host] = {}
        self._peers = Peers(local_machine, self._take, self._note_close)
        asyncio.get_running_loop().add_reader(self._peers.fileno(), self._peers.poll)
        self._outcomes, self._idle = asyncio.Queue[bytes](), IdleClock()
        self._tasks: set[asyncio.Task[None]] = set()
        self._failure = asyncio.Future[PartFailure]()
        self._has_started = self._is_stopped = False
        self._resume_point, self.sealed_at = ResumePoint(None), time.monotonic()
        """When the seal was written or loaded from which a shard would now start."""
        self._dealt_position = 0
        self._catching_up: dict[Address, int] = {}
        """The shards that have been replaced, and the position that each must pass to be taken for sound."""

    @property
    def places(self) -> Places:
        return {address: part.machine for address, part in self._parts.items()}

    def manifest_in_use(self) -> str | None:
        """Names the seal from which a new shard would start."""
        return self._resume_point.manifest

    @property
    def is_mending(self) -> bool:
        return bool(self._catching_up)

    # Starting and stopping

    async def start(self, manifest: str | None) -> None:
        """Returns once every part has loaded its sections of that seal, or raises `PartFailure`."""

        async def load() -> None:
            await self._launch(list(self._parts.values()))
            first = await self._next_outcome()
            for part in self._parts.values():
                part.is_open = True
            await self.ask(list(self._parts), READY, None).all()
            self.view = await asyncio.to_thread(GateView, first)

        self._resume_point = ResumePoint(manifest)
        either: list[asyncio.Future[Any]] = [loading := self._begin(load()), self._failure]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if self._failure.done():
            raise self._failure.result()
        loading.result()
        self._has_started, self.sealed_at = True, time.monotonic()

    def _begin(self, job: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(job))
        task.add_done_callback(self._tasks.discard)
        return task

    async def _launch(self, parts: list[PartHandle]) -> None:
        """No process is told to dial until all have been started."""
        by_machine = defaultdict[Machine, list[PartHandle]](list)
        for part in parts:
            by_machine[part.machine].append(part)
        try:
            await asyncio.gather(
                *(self._begin(self._host(machine).start(hosted)) for machine, hosted in by_machine.items())
            )
            await asyncio.gather(*(self._begin(self._introduce(part)) for part in parts))
        except MachineLost as lost:
            self._give_up(lost.machine, lost)
            await asyncio.Event().wait()

    def _host(self, machine: Machine) -> Host:
        if machine not in self._hosts:
            self._hosts[machine] = Host(self._local_machine, machine, self._run, self._note_failure)
        return self._hosts[machine]

    async def _introduce(self, part: PartHandle) -> None:
        address, local_machine = part.address, self._local_machine
        try:
            await self._peers.dial(_peer(part), Greeting(local_machine.cluster.secret, HISTORY))
        except Unavailable as error:
            raise MachineLost(part.machine, f"its {error}") from None
        order = [*assembly.addresses(self.layout), DEALER]
        earlier, later = order[: order.index(address)], order[order.index(address) + 1 :]
        to_dial = [_peer(self._parts[other]) for other in later if _are_connected(address, other)]
        callers = [other for other in earlier if _are_connected(address, other)]
        settings = self.layout, self._epoch, self._resume_point, local_machine.machine
        self._send(address, Start(address, part.successions, *settings, to_dial, callers))

    async def stop(self) -> None:
        self._is_stopped = True
        for task in self._tasks:
            task.cancel()
        for part in self._parts.values():
            _refuse_all(part, STARTING_OVER)
            self._host(part.machine).abandon(part)
        asyncio.get_running_loop().remove_reader(self._peers.fileno())
        self._peers.close()
        await asyncio.gather(*(host.close() for host in self._hosts.values()))

    # Work

    def _send(self, to: Address, message: Start | Run | Request | Sealed) -> None:
        self._peers.send(to, encode(message), is_control=True)

    def deal(self, run: Run) -> None:
        self._dealt_position = run.entries[-1].last
        self._send(DEALER, run)

    def ask(self, parts: Sequence[Address], method: Method[Req, Rep], request: Req) -> Replies[Rep]:
        number, replies = next(self._numbers), Replies[Rep](len(parts))
        if self._is_stopped or not all(self._parts[address].is_open for address in parts):
            for reply in replies.futures:
                reply.set_result(STARTING_OVER if self._is_stopped else _REPLACING)
            return replies
        for address, reply in zip(parts, replies.futures, strict=True):
            self._parts[address].awaited[number] = reply, method.reply.decode
        self._send(DEALER, Request(number, list(parts), method.name, msgspec.Raw(encode(request))))
        return replies

    async def progress(self, foretell: Foretell) -> AsyncIterator[Progress]:
        """No entry keeps this process busy for long, so none is foretold."""
        while True:
            outcome = await self._next_outcome()
            yield Progress(outcome.end_of_pass.log_index, partial(self.view.take, outcome))
            if not self._outcomes.empty():
                await asyncio.sleep(0)

    async def _next_outcome(self) -> PassOutcome:
        outcome: PassOutcome = assembly.decode(COMMONS, HISTORY, await self._idle.wait(self._outcomes.get()))
        return outcome

    def _take(self, sender: Address, message: Message) -> None:
        if not message.is_control:
            self._outcomes.put_nowait(message.content)
            return
        part = self._parts[sender]
        match control.decode_report(message.content):
            case Reply(number, answer, refused) if number in part.awaited:
                reply, decode = part.awaited.pop(number)
                settle(reply, refused or decode(answer))
            case Heartbeat(place, idle):
                part.heartbeats += 1
                part.idle.add(idle)
                if place:
                    part.place, part.is_open = place, True
                    if place[0] > self._catching_up.get(sender, place[0]):
                        del self._catching_up[sender]
                        log.info("its %s has caught up", self._host(part.machine).name_of(part))
            case LastWords(cause, is_unavailable):
                cause = f"{cause}, in its {self._host(part.machine).name_of(part)}"
                has_raised = not is_unavailable
                self._give_up(
                    part.machine, PartFailure(cause, may_be_an_entry=has_raised, has_raised=has_raised)
                )

    def note_seal(self, log_index: int, manifest: str, shares: list[SealShare]) -> None:
        if not self.is_mending:  # A successor may have yet to ask the dealer for the earlier messages.
            by_part = zip(self._parts, shares, strict=True)
            sent = {address.number: share.sent for address, share in by_part if address.role == "shard"}
            self._resume_point, self.sealed_at = ResumePoint(manifest, log_index, sent), time.monotonic()
            self._send(DEALER, Sealed(log_index))

    def busy_share(self, span_s: float) -> float:
        """The deciders and the commons take turns, and so are one stage."""
        busiest = defaultdict[str, float](float)
        for address, part in self._parts.items():
            busiest[address.role] = max(busiest[address.role], part.idle.busy_share(span_s))
        arbiter = busiest.pop("decider", 0) + busiest.pop(COMMONS.role)
        return max(arbiter, self._idle.busy_share(span_s), *busiest.values())

    def statuses(self) -> list[PartStatus]:
        return [
            PartStatus(str(part.address), *part.place, part.is_running, machine=part.machine.name)
            for part in self._parts.values()
        ]

    # Failures

    async def supervise(self) -> NoReturn:
        raise await asyncio.shield(self._failure)

    def _note_close(self, address: Address) -> None:
        """Its host is about to say why."""
        self._parts[address].has_hung_up = True

    def _give_up(self, machine: Machine, failure: PartFailure) -> None:
        if not self._failure.done():
            self._on_failure(machine, failure)
            self._failure.set_result(failure)

    def _note_failure(self, part: PartHandle, failure: PartFailure) -> None:
        """A shard that fails again before it has caught up may be failing on an entry."""
        if part is not self._parts[part.address] or self._failure.done():
            return
        places, zone = self.places, self.zone
        if isinstance(failure, MachineLost):
            gone = [address for address, machine in places.items() if machine == part.machine]
            zone = zone.without(part.machine)
        else:
            gone = [part.address]
        if not self._has_started or any(
            address.role != "shard" or address in self._catching_up for address in gone
        ):
            self._give_up(part.machine, failure)
            return
        log.warning("%s, so it is replaced", failure)
        self._on_failure(part.machine, failure)
        if zone != self.zone:
            staying = {address: machine for address, machine in places.items() if address not in gone}
            self.zone, places = zone, placement.with_shards(self.layout, zone, staying)
        self.move({shard: places[shard] for shard in gone})

    def move(self, shards: Places) -> None:
        """Replaces these shards with new processes on those machines. Until they catch up, the gate
        stands."""
        for address, machine in shards.items():
            old = self._parts[address]
            self._host(old.machine).abandon(old)
            self._peers.drop(address)
            _refuse_all(old, _REPLACING)
            self._parts[address] = PartHandle(address, machine, old.successions + 1)
            self._catching_up[address] = self._dealt_position
        self._begin(self._launch([self._parts[address] for address in shards]))


_REPLACING = Refused("one of the gate's shards is being replaced")


def _peer(part: PartHandle) -> Peer:
    return Peer(part.address, part.machine, part.token)


def _are_connected(first: Address, second: Address) -> bool:
    return (first.role, second.role) in assembly.ROUTES or (second.role, first.role) in assembly.ROUTES


def _refuse_all(part: PartHandle, refusal: Refused) -> None:
    while part.awaited:
        settle(part.awaited.popitem()[1][0], refusal)
