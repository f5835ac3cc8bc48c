"""The way to the gates, one on each log member.

A machine uses its own zone's gate. Every gate holds the same state, so a machine that has none of its own
borrows another zone's while that one is down, and goes back when it has caught up. Losing a log member then
costs its zone no votes. A worker on any machine also borrows one if its own stays far behind (see
`leave_if_far_behind`). `ask_any` leaves a gate for a single call, if that hangs or is behind.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable
from functools import partial

import xxhash

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import Unavailable
from galewatch.gate import api, records
from galewatch.gate.patch_answers import RETRY_S, PatchAnswerStream
from galewatch.gate.state.memory import OrderAnswer
from galewatch.log.client import LogClient
from galewatch.log.entries import Appended, BatchStored, Kind
from galewatch.log.ledger.basis import Basis
from galewatch.wire.liveness import LivenessProbe, Silent
from galewatch.wire.methods import Rep, Req
from galewatch.wire.rpc import Link, Method, NotSent

logger = logging.getLogger(__name__)

FAR_BEHIND_S = 6.0
"""A worker that changes gates must load its beliefs again, so it bears with a shorter delay."""
SILENT_AFTER_S = 1.5
"""A gate that takes this long to say that it is alive is left. A busy one takes a tenth of that."""
_ANSWER_S = 2 * api.WAIT_S + 0.5
_PROBE_AFTER_S = 0.25
_REVIEW_EVERY_S = 3.0
_FILE_S = 30.0
_WATCH_EVERY_S = 2.0
_CURRENT_WITHIN_S = 0.4
"""A gate that was left is used again once it reaches the head so soon."""


class GateClient:
    def __init__(self, local_machine: LocalMachine, log: LogClient) -> None:
        self._local_machine, self._log = local_machine, log
        self._links: dict[tuple[Machine, Port], Link] = {}
        self._members = self._nearest_first(roster.members(local_machine))
        self._current = self._members[0]
        self._review: asyncio.Task[None] | None = None
        self._reviewed_at = time.monotonic()
        self._failed_at: dict[str, float] = {}
        """When each gate that is being watched was last silent or behind."""
        self._watches: dict[str, asyncio.Task[None]] = {}
        self._lookouts: dict[Link, LivenessProbe] = {}
        self._patch_answers = PatchAnswerStream(self._markers_first, self._ask_for_patch_answers)
        self._markers: list[str] = []

    async def append(
        self,
        record: records.Record,
        *,
        resend: bool = True,
        basis: Basis | None = None,
        is_hurried: bool = False,
    ) -> Appended:
        payload = records.pack_record(record)
        steps = record.steps if isinstance(record, records.Steps) else [record]
        is_eager = any(isinstance(step, records.Claim) for step in steps)
        return await self._log.append(
            Kind.RECORD, payload, resend=resend, basis=basis, is_hurried=is_hurried, is_eager=is_eager
        )

    async def order(
        self,
        order: records.Record,
        *,
        resend: bool = False,
        patience_s: float = 2,
        basis: Basis | None = None,
    ) -> OrderAnswer:
        """Logs an operator's record, and returns the gate's answer to it."""
        return await self.answer_to(order, await self.append(order, resend=resend, basis=basis), patience_s)

    async def answer_to(self, order: records.Record, appended: Appended, patience_s: float) -> OrderAnswer:
        """Raises if the gate has refused the record."""
        (stored,) = appended.verdicts
        assert isinstance(stored, BatchStored)
        lookup = api.Lookup(appended.index, stored.first)
        if isinstance(order, records.Change):
            answer = await self._patch_answers.wait_for(lookup, patience_s)
        else:
            answer = await self._look_up_answer(lookup, patience_s)
        if answer is None:
            raise Unavailable(f"the record is at position {stored.first}, but the gate has not answered it")
        answer.raise_if_refused()
        return answer

    async def _look_up_answer(self, lookup: api.Lookup, patience_s: float) -> OrderAnswer | None:
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline:
            with contextlib.suppress(Unavailable):
                if (answer := await self.ask_any(api.ANSWER, lookup)) is not None:
                    return answer
            await asyncio.sleep(RETRY_S)
        return None

    async def ask(self, method: Method[Req, Rep], request: Req, timeout_s: float = _ANSWER_S) -> Rep:
        """Asks this machine's gate, which stays the same for as long as it answers."""
        gate = self._current
        if self._is_own(gate):
            return await _if_in_service(self._link(gate).start(method, request, timeout_s))
        if gate != self._members[0]:
            self._start_review()
        try:
            return await self._ask_while_alive(gate, method, request, timeout_s)
        except NotSent:
            self._leave(gate)
            raise

    async def ask_any(self, method: Method[Req, Rep], request: Req, timeout_s: float = _ANSWER_S) -> Rep:
        """Asks this machine's gate or, if that is down, hangs or is behind, another.

        It gives up at the second that is behind, since in an overload each would hold the call for a second.
        """
        was_one_behind = False
        for gate in self._in_turn():
            try:
                return await self._try(method, gate, request, timeout_s)
            except (NotSent, Silent):
                pass
            except Unavailable as error:
                if was_one_behind or api.BEHIND not in str(error):
                    raise
                was_one_behind = True
        raise Unavailable(f"the only reachable {api.BEHIND}" if was_one_behind else "no gate can be reached")

    def _in_turn(self) -> list[Machine]:
        """This machine's gate comes first. Those that were silent or behind come last, as they failed."""
        gates = dict.fromkeys([self._current, *self._members])
        if self._current != self._members[0]:
            self._start_review()
        return sorted(gates, key=lambda gate: self._failed_at.get(gate.name, -math.inf))

    def _markers_first(self) -> list[Machine]:
        """A patch is confirmed once the two gates that mark have folded it. Any other may be behind them."""
        return sorted(
            self._in_turn(), key=lambda gate: (gate.name in self._failed_at, gate.name not in self._markers)
        )

    async def _ask_for_patch_answers(self, gate: Machine, first: api.Lookup) -> api.ConfirmedAnswers:
        answers, self._markers = await self._try(api.PATCH_ANSWERS, gate, first)
        return answers

    async def _try(
        self, method: Method[Req, Rep], gate: Machine, request: Req, timeout_s: float = _ANSWER_S
    ) -> Rep:
        try:
            return await self._ask_while_alive(gate, method, request, timeout_s)
        except NotSent:
            self._leave(gate)
            raise
        except Silent:
            self._start_watching(gate)
            raise
        except Unavailable as error:
            if api.BEHIND in str(error):
                self._start_watching(gate)
            raise

    def _start_watching(self, gate: Machine) -> None:
        """Keeps calls away from a gate until it is current again, so that only the first of them is slow."""

        async def watch() -> None:
            while gate in self._members:
                await asyncio.sleep(_WATCH_EVERY_S)
                with contextlib.suppress(Unavailable):
                    head = await self._log.barrier()
                    await self._link(gate).call(api.REACH, head.index, _CURRENT_WITHIN_S)
                    break
            del self._watches[gate.name], self._failed_at[gate.name]

        self._failed_at[gate.name] = time.monotonic()
        if gate.name not in self._watches:
            self._watches[gate.name] = asyncio.create_task(watch())

    async def leave_if_far_behind(self) -> None:
        """Makes `ask` turn to another gate, if this machine's takes over `FAR_BEHIND_S` to come to where that
        one stands now. In an overload no gate is current, and moving would only add to the load."""
        gate = self._current
        with contextlib.suppress(Unavailable):
            head = (await self._log.barrier()).index
            if await self._has_reached(gate, head, SILENT_AFTER_S) or not await self._current_beside(gate):
                return
            deadline = time.monotonic() + FAR_BEHIND_S
            while time.monotonic() < deadline:
                if gate != self._current or await self._has_reached(gate, head, SILENT_AFTER_S):
                    return
                await asyncio.sleep(_PROBE_AFTER_S)
            if other := await self._current_beside(gate):
                logger.warning("the gate of %s is far behind, so it uses %s's", gate.name, other.name)
                self._current = other
                self._link(gate).close()  # That ends the calls that still wait for it.

    async def _current_beside(self, gate: Machine) -> Machine | None:
        """Returns the nearest other gate that has reached the log's head."""
        head = (await self._log.barrier()).index
        for other in self._members:
            if other != gate and await self._has_reached(other, head, _CURRENT_WITHIN_S):
                return other
        return None

    async def _has_reached(self, gate: Machine, index: int, timeout_s: float) -> bool:
        with contextlib.suppress(Unavailable):
            await self._link(gate).call(api.REACH, index, timeout_s)
            return True
        return False

    def beside_gates(self, port: Port) -> list[Link]:
        """Another process of each member, starting with the one whose gate this machine uses now."""
        self._start_review()
        return [self._link(member, port) for member in dict.fromkeys([self._current, *self._members])]

    def peers(self) -> list[Machine]:
        self._start_review()
        return [gate for gate in self._members if gate.name != self._local_machine.machine.name]

    async def file_of(self, gate: Machine, name: str) -> bytes | None:
        """The probes have their own connection, where they do not queue behind a large file."""
        with contextlib.closing(Link(self._local_machine, gate, Port.GATE)) as probes:
            lookout, pieces = LivenessProbe(partial(_probe, probes)), list[bytes]()
            while not pieces or len(pieces[-1]) == api.FILE_PIECE_BYTES:
                wanted = name, len(pieces) * api.FILE_PIECE_BYTES
                if (piece := await self._ask_while_alive(gate, api.FILE, wanted, _FILE_S, lookout)) is None:
                    return None
                pieces.append(piece)
        return b"".join(pieces)

    async def _ask_while_alive(
        self,
        gate: Machine,
        method: Method[Req, Rep],
        request: Req,
        timeout_s: float,
        lookout: LivenessProbe | None = None,
    ) -> Rep:
        """However long the call may take, a gate that has gone silent is left at once."""
        if (link := self._link(gate)) not in self._lookouts:
            self._lookouts[link] = LivenessProbe(partial(_probe, link))
        lookout = lookout or self._lookouts[link]
        try:
            return await _if_in_service(lookout.watch(link.start(method, request, timeout_s), _PROBE_AFTER_S))
        except Silent:
            self._leave(gate)
            raise

    def _is_own(self, gate: Machine) -> bool:
        return gate.name == self._local_machine.machine.name

    def _leave(self, gate: Machine) -> None:
        if gate == self._current and not self._is_own(gate):
            later = self._members[self._members.index(gate) + 1 :] if gate in self._members else []
            self._current = (later or self._members)[0]
        self._start_review()

    def _start_review(self) -> None:
        if time.monotonic() - self._reviewed_at > _REVIEW_EVERY_S and (
            not self._review or self._review.done()
        ):
            self._reviewed_at = time.monotonic()
            self._review = asyncio.create_task(self._review_members())

    async def _review_members(self) -> None:
        """Learns of replaced members, and goes back to this zone's gate once that has reached the head."""
        with contextlib.suppress(Unavailable):
            self._members = self._nearest_first(await self._log.members())
            if self._current != (home := self._members[0]):
                await self._link(home).call(api.REACH, (await self._log.barrier()).index, SILENT_AFTER_S)
                self._current = home

    def _nearest_first(self, members: list[Machine]) -> list[Machine]:
        """Each machine has its own order of the other zones, which spreads a dead gate's load."""
        here = self._local_machine.machine

        def distance(gate: Machine) -> tuple[bool, bool, int]:
            return (
                gate.name != here.name,
                gate.zone != here.zone,
                xxhash.xxh32_intdigest((here.name + gate.name).encode()),
            )

        return sorted((roster.locate(self._local_machine, one) for one in members), key=distance)

    def _link(self, member: Machine, port: Port = Port.GATE) -> Link:
        if (member, port) not in self._links:
            self._links[member, port] = Link(self._local_machine, member, port)
        return self._links[member, port]


async def _probe(link: Link) -> None:
    try:
        await link.call(api.REACH, 0, SILENT_AFTER_S)
    except Unavailable as error:
        if api.NOT_FOLDING not in str(error):
            raise


async def _if_in_service(call: Awaitable[Rep]) -> Rep:
    """A gate that is out of service is treated as one that cannot be reached."""
    try:
        return await call
    except Unavailable as error:
        if api.NOT_FOLDING in str(error):
            raise NotSent(str(error)) from None
        raise
