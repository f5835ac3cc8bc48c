"""The log, as the other processes of any machine use it."""

import asyncio
import contextlib
import time
import zlib
from collections.abc import Sequence
from functools import partial
from typing import TypeVar

import msgspec

from galewatch.cluster.config import ZONES, LocalMachine, Machine
from galewatch.errors import Expired, Unavailable
from galewatch.log import api
from galewatch.log.agreed_clock import AgreedClock
from galewatch.log.archive_setting import ArchiveChange
from galewatch.log.entries import Appended, Entry, FrameBatch, Head, Kind, LogStatus
from galewatch.log.joiner import RecordJoiner
from galewatch.log.ledger import joined, orders
from galewatch.log.ledger.attestations import Attested
from galewatch.log.ledger.basis import Basis, can_join
from galewatch.log.ledger.ledger import Members
from galewatch.log.ledger.retention import SetRetention
from galewatch.log.ledger.tokens import Tokens, pack_restatement
from galewatch.log.routing import Router
from galewatch.log.segment import Span
from galewatch.wire.liveness import LivenessProbe
from galewatch.wire.rpc import Method

T = TypeVar("T")

_POLL_S = 0.3
"""The longest that one call waits for entries, so that a member that has frozen is soon noticed."""
_POSITIONS_MAX = 1_000_000
"""Bytes alone do not bound what a reader unpacks: uniform events pack to a fraction of a byte each."""
_ANSWER_S = 1.0
_SLOW_READ_S = 8.0
"""A member that is known to be alive gets this long, since it may be reading a slow disk or the archive."""
_ZONE_SILENT_S = 0.2
"""A member that has had a record for this long is asked whether it is still there."""
_SHUN_S = 2.0
_RETRY_GAP_S = 0.05


class LogClient:
    """Every method raises `Unavailable` if it gets no answer. A read of deleted entries raises `Expired`.

    Construct it anywhere; use it on one event loop.
    """

    def __init__(self, local_machine: LocalMachine) -> None:
        self.clock, self.median_clock = AgreedClock(time), AgreedClock(time)
        """Each barrier sets it."""
        self._local_machine = local_machine
        self._router = Router(local_machine)
        self._joiner, self._log_takes_joined = RecordJoiner(self._write), False
        self._share = zlib.crc32(local_machine.machine.name.encode())
        """It spreads the machines of the leader's zone over the followers."""
        self._direct_until = 0.0
        """Until then records go straight to the leader, since the way through the zone has failed."""
        self._shunned_until: dict[str, float] = {}
        self._probes: dict[str, LivenessProbe] = {}
        self._barriers: list[tuple[float, asyncio.Future[Head]]] = []
        self._barrier_task: asyncio.Task[None] | None = None

    async def append(
        self,
        kind: Kind,
        payload: bytes,
        batches: Sequence[FrameBatch] = (),
        *,
        resend: bool,
        basis: Basis | None = None,
        is_modest: bool = False,
        is_hurried: bool = False,
        is_eager: bool = False,
    ) -> Appended:
        """With `resend`, the entry may be appended twice.

        Without, it is sent again only if it certainly was not. With a `basis`, it may raise `Outdated`.
        """
        write = api.Write(kind, payload, list(batches), basis, is_modest, is_hurried, is_eager)
        may_wait = self._log_takes_joined and kind is Kind.RECORD and not is_hurried
        if may_wait and can_join(record_type := orders.record_type(payload), basis):
            if basis:  # Only gateways' records have one, and only gateways write many at once.
                return await self._joiner.add(write, record_type, resend)
            if resend and not self._local_machine.machine.holds_log and _now() >= self._direct_until:
                return await self._write_through_zone(write)
        return await self._write(write, resend)

    async def _write_through_zone(self, write: api.Write) -> Appended:
        names, began_at = self._nearest_first(), _now()
        if (name := names[0]) == self._router.leader and len(names) > 1:
            name = names[1 + self._share % (len(names) - 1)]
        try:
            call = self._router.link(name, "writes").start(api.THROUGH_ZONE, write, api.PATIENCE_S)
            return await self._liveness_of(name).watch(call, _ZONE_SILENT_S)
        except Unavailable:
            self._direct_until = _now() + _SHUN_S
        return await self._write(write, True, _now() - began_at)

    async def _write(self, write: api.Write, resend: bool, waited_s: float = 0.0) -> Appended:
        try:
            reply = await self._router.call(write, resend, _now() + api.PATIENCE_S, waited_s)
        except Unavailable:
            self._log_takes_joined = False  # The log may have been restored from before it did.
            raise
        self._log_takes_joined = reply.takes_joined
        return _present(reply.appended)

    async def book(self, work_s: dict[str, float], is_spent: bool = False, key: str | None = None) -> float:
        """Returns how long to wait before appending events that are so much work. See `ration.py`."""
        request = api.Book(work_s, is_spent, key)
        return (await self._router.call(request, True, _now() + api.PATIENCE_S)).wait_s

    async def barrier(self) -> Head:
        """A head that includes everything acknowledged to anyone before this call."""
        future: asyncio.Future[Head] = asyncio.get_running_loop().create_future()
        self._barriers.append((_now() + api.PATIENCE_S, future))
        if self._barrier_task is None or self._barrier_task.done():
            self._barrier_task = asyncio.create_task(self._run_barriers())
        return await future

    async def entries(self, from_index: int, wait_s: float = 0.0, max_bytes: int = 4 << 20) -> list[Entry]:
        """Committed entries from `from_index` on, or none if there are none within `wait_s`."""
        entries = await self._read(Span(from_index, None, max_bytes), wait_s)
        return [entry for entry in entries if entry.first < entries[0].first + _POSITIONS_MAX]

    async def entries_at(self, position: int, count: int, max_bytes: int = 4 << 20) -> list[Entry]:
        """At least the first of the committed entries that cover `count` positions from `position`."""
        entries = await self._read(Span(position, count, max_bytes), api.PATIENCE_S)
        if not entries:
            raise Unavailable(f"no member within reach has committed position {position}")
        return entries

    async def status(self) -> LogStatus:
        """The view of this machine's own member. A machine without one asks the nearest that is ready."""
        if self._local_machine.machine.holds_log:
            return await self._ask(self._local_machine.machine.name, api.STATUS)
        status = None
        for name in self._nearest_first():
            with contextlib.suppress(Unavailable):
                status = await self._ask(name, api.STATUS)
                if status.ready:
                    break
        if status is None:
            raise Unavailable("no member of the log answers")
        # What ails that member's disk is not this machine's to report.
        waiting_for = None if status.ready else status.waiting_for
        return msgspec.structs.replace(
            status, waiting_for=waiting_for, troubles=[], free_bytes=None, disk_days_left=None
        )

    async def fewest_copies(self) -> int:
        """Of any entry that is not archived, as the nearest member counts them now."""
        return await self._ask(self._nearest_first()[0], api.FEWEST_COPIES)

    async def attested(self, min_index: int) -> Attested:
        """What the gates' marks say, from the nearest member that has committed as far as `min_index`."""
        for name in self._nearest_first():
            with contextlib.suppress(Unavailable):
                if (attested := await self._ask(name, api.ATTESTED)).index >= min_index:
                    return attested
        raise Unavailable(f"no member within reach has committed entry {min_index}")

    async def tokens(self, min_index: int) -> tuple[int, Tokens]:
        """An index from `min_index` on, and the tokens there, from the nearest member that knows them."""
        for name in self._nearest_first():
            with contextlib.suppress(Unavailable):
                index, tokens = await self._ask(name, api.TOKENS)
                if tokens is not None and index >= min_index:
                    return index, tokens
        raise Unavailable("no member within reach knows the tokens: the cluster is starting, or upgrading")

    async def restate_tokens(self, tokens: Tokens, basis: Basis) -> None:
        """Gives every member the tokens as they were at the basis, unless they have changed since."""
        await self.append(Kind.MARK, pack_restatement(tokens), resend=True, basis=basis)

    async def set_archive(self, address: str | None, position: int) -> None:
        """`address` was the cluster's setting at `position`. It appends nothing if the log uses it."""
        archives = (await self.status()).archives
        if address != archives.current and position > archives.position:
            change = ArchiveChange("set", address, position)
            await self.append(Kind.ARCHIVE, msgspec.msgpack.encode(change), resend=True)

    async def set_retention(self, seconds: int | None, position: int) -> None:
        """`seconds` was the cluster's setting at `position`. It appends nothing if the log knows better."""
        retention = (await self.status()).retention
        if seconds != retention.seconds and position >= retention.changed_at:
            await self.append(Kind.MARK, msgspec.msgpack.encode(SetRetention(seconds, position)), resend=True)

    async def members(self) -> list[Machine]:
        """The voters, as the leader has them."""
        return (await self.membership()).voters

    async def membership(self) -> Members:
        return _present((await self._router.call(api.ListMembers(), True, _now() + api.PATIENCE_S)).members)

    async def replace_member(self, old: str, new: Machine, timeout_s: float = 3600.0) -> None:
        """Returns once `new` votes, and `old` does not. Safe to call again.

        `new` must be running its log process. Until it has caught up, a call that names another machine
        cancels this one.
        """
        deadline = _now() + timeout_s
        while not (await self._router.call(api.Replace(old, new), True, _now() + api.PATIENCE_S)).replaced:
            if _now() >= deadline:
                raise Unavailable(f"{new.name} has not caught up yet; the replacement goes on by itself")
            await asyncio.sleep(4 * _RETRY_GAP_S)

    async def begin_replacement(self, old: str, new: Machine, abandons: Machine | None) -> None:
        """Asks the leader to start one, which then goes on by itself. It may have to be asked again."""
        await self._router.call(api.Replace(old, new, abandons), True, _now() + api.PATIENCE_S)

    async def begin_generation(self, ended: int, cause: str, above: int) -> None:
        """Asks the leader to end that one. Ask again while the head is still of it.

        The new one's number is `above` what was lost, though a fast clock may have put that in the future.
        """
        await self._router.call(api.BeginGeneration(ended, cause, above), True, _now() + api.PATIENCE_S)

    async def hand_over(self, member: str | None = None) -> None:
        """If that member leads, it gives that up. The default is this machine's, if it has one."""
        name = member or (self._local_machine.machine.holds_log and self._local_machine.machine.name)
        if name and not await self._ask(name, api.HAND_OVER, api.PATIENCE_S):
            raise Unavailable(f"no other member is able to take over from {name}")

    async def connect(self) -> bool:
        """Opens every connection that an append could need, and says whether all members answered."""
        self._router.ask_everyone()
        router = self._router
        links = [router.link(name, "writes") for name in router.machines if name not in router.former]
        calls = [link.call(api.VIEW, None, _ANSWER_S) for link in links]
        return all(
            isinstance(view, api.LeaderView) for view in await asyncio.gather(*calls, return_exceptions=True)
        )

    def close(self) -> None:
        if self._barrier_task is not None:
            self._barrier_task.cancel()
        self._joiner.give_up()
        self._router.close()

    async def _run_barriers(self) -> None:
        """A round serves only those who asked before it began. Later callers share the next one."""
        while self._barriers:
            callers, self._barriers = self._barriers, []
            asked_at = time.monotonic()
            try:
                answer = await self._router.call(api.Barrier(), True, callers[0][0])
                head = _present(answer.head)
            except Unavailable as error:
                patient = _now() + _RETRY_GAP_S
                self._barriers[:0] = [caller for caller in callers[1:] if caller[0] > patient]
                for number, (deadline, future) in enumerate(callers):
                    if (number == 0 or deadline <= patient) and not future.done():
                        future.set_exception(Unavailable(str(error)))
            else:
                self.clock.hear(answer.agreed_time, asked_at)
                self.median_clock.hear(answer.median_time, asked_at)
                for _, future in callers:
                    if not future.done():
                        future.set_result(head)

    async def _read(self, span: Span, wait_s: float) -> list[Entry]:
        deadline = _now() + wait_s
        while True:
            entries = await self._read_once(span, min(_POLL_S, max(0.0, deadline - _now())))
            if entries or _now() >= deadline:
                return entries or []
            if entries is None:
                await asyncio.sleep(_RETRY_GAP_S)

    async def _read_once(self, span: Span, wait_s: float) -> list[Entry] | None:
        """Returns None if some members answered, but none of them is in touch with a leader."""
        failures = []
        names = self._nearest_first()
        for name in names:
            try:
                entries = await self._read_from(name, api.ReadLog(span, wait_s))
            except Expired:
                raise
            except Unavailable as error:
                failures.append(str(error))
            else:
                if entries is not None:
                    return span.select(joined.split(entries))
        if len(failures) == len(names):
            raise Unavailable("no member can give that part of the log: " + "; ".join(failures))
        return None

    async def _read_from(self, name: str, read: api.ReadLog) -> list[Entry] | None:
        link = self._router.link(name, "reads")
        return await self._liveness_of(name).watch(
            link.start(api.READ, read, read.wait_s + _SLOW_READ_S), read.wait_s + _RETRY_GAP_S
        )

    def _liveness_of(self, name: str) -> LivenessProbe:
        if name not in self._probes:
            self._probes[name] = LivenessProbe(partial(self._ask, name, api.STATUS, _POLL_S))
        return self._probes[name]

    async def _ask(self, name: str, method: Method[None, T], timeout_s: float = _ANSWER_S) -> T:
        try:
            answer = await self._router.link(name, "questions").call(method, None, timeout_s)
        except Unavailable:
            self._shunned_until[name] = _now() + _SHUN_S
            self._router.ask_everyone()  # It may have been replaced.
            raise
        self._shunned_until.pop(name, None)
        return answer

    def _nearest_first(self) -> list[str]:
        """Those that have just failed to answer are left out, unless that leaves nobody."""
        here, now = self._local_machine.machine, _now()
        machines = sorted(
            self._router.machines.values(), key=lambda m: (m.name != here.name, (m.zone - here.zone) % ZONES)
        )
        names = [machine.name for machine in machines if machine.name not in self._router.former]
        return [name for name in names if self._shunned_until.get(name, now) <= now] or names


def _now() -> float:
    return asyncio.get_running_loop().time()


def _present(answer: T | None) -> T:
    if answer is None:
        raise Unavailable("the leader's reply does not answer the request")
    return answer
