"""The log alone, under a retention of a few seconds that keeps changing.

Clients stand in for the operator, the gates and the executors, and all that they say may come late. The
judge works out from the committed entries alone how much may ever have been deleted.
"""

import asyncio
from functools import partial

import msgspec

from galewatch.errors import Unavailable
from galewatch.gate.records import Setting, pack_record
from galewatch.log import ranges
from galewatch.log.entries import Appended, Entry, Horizon, Kind
from galewatch.log.ledger.attestations import Attested, Seal, SealVote
from galewatch.log.ledger.retention import SETTING, Expire, SetRetention
from galewatch.log.segment import Segment
from galewatch.log.server.expiry import SegmentExpiry
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.log_stage import LogStage
from galewatch_lab.simulation.nemesis import RECOVERY_S
from galewatch_lab.simulation.stage import Fault
from galewatch_lab.simulation.timeline import Broken, Timeline

_SECONDS = 1, 1, 2, 4, 1000, None
_JUDGE_EVERY_S = 0.05


class RetentionStage(LogStage):
    def __init__(self, timeline: Timeline) -> None:
        super().__init__(timeline)
        self.storm_s *= 3
        self._orders: dict[bytes, int | None] = {}
        """Each that was sent, and its seconds."""
        self._obeyed: set[bytes] = set()
        self._seconds: int | None = None
        self._attested = Attested()
        self._allowed_index = 0

    def own_faults(self) -> list[Fault]:
        return [self._put_most_clocks_ahead]

    async def open(self) -> None:
        await super().open()
        self._operator = self.spawn(self._operate())
        self._clients += [self.spawn(one) for one in (self._relay(), self._seal(), self._propose())]
        self.spawn(self._keep_judging())

    async def close(self) -> None:
        self._operator.cancel()
        index = max(host.member.store.sealed_index for host in self.log_hosts if host.member)

        async def expire_all() -> None:
            while any(_oldest_index(host) <= index for host in self.log_hosts):
                if self._seconds != 1:
                    await self._append(Kind.RECORD, self._order(1), [], self.log_hosts)
                await asyncio.sleep(1)

        await self.demand_end("old segments should go", expire_all(), self.timeline.now + 2 * RECOVERY_S)
        host = self.timeline.rng.choice(self.log_hosts)
        self.timeline.mark(
            "retention: a member was wiped after deletions" if index else "fault: empty disk", host
        )
        host.kill()
        host.hurt = True
        host.wipe()
        host.start()
        await self.demand(
            "the wiped member should rejoin", lambda: host.whole, self.timeline.now + RECOVERY_S
        )
        await super().close()

    async def _put_most_clocks_ahead(self) -> None:
        self.timeline.mark("fault: most clocks ahead")
        for host in self.timeline.rng.sample(self.log_hosts, 4):
            host.clock_error_s += 86_400

    # Clients

    def _order(self, seconds: int | None) -> bytes:
        order = Setting(SETTING, str(seconds) if seconds else None, key=str(len(self._orders)))
        self._orders[packed := pack_record(order)] = seconds
        return packed

    async def _operate(self) -> None:
        rng = self.timeline.rng
        while True:
            is_repeat = self._orders and self.timeline.chance(0.3)
            order = rng.choice(list(self._orders)) if is_repeat else self._order(rng.choice(_SECONDS))
            if isinstance(await self._append(Kind.RECORD, order, []), Appended):
                await asyncio.sleep(self.timeline.between(0.5, 6))

    def _say(self, statement: msgspec.Struct) -> None:
        async def late() -> None:
            await asyncio.sleep(self.timeline.between(0.01, 3))
            await self._append(Kind.MARK, msgspec.msgpack.encode(statement), [])

        self._clients.append(self.spawn(late()))

    async def _relay(self) -> None:
        while True:
            await asyncio.sleep(0.5)
            self._follow()
            self._say(SetRetention(self._seconds, self.audit.head.last))

    async def _seal(self) -> None:
        while True:
            await asyncio.sleep(self.timeline.between(0.2, 3))
            head = self.audit.head
            seal = Seal(head.index, head.index, head.last, "digest", "snapshot", 0)
            for gate in "abcd":
                await self._append(Kind.MARK, msgspec.msgpack.encode(SealVote(gate, 0, seal)), [])

    async def _propose(self) -> None:
        """As whoever believes it leads. Some propose all that they have, as if their clocks were off."""
        while True:
            await asyncio.sleep(0.5)
            for host in self.log_hosts:
                if host.member and (
                    due := await SegmentExpiry(host.member, partial(self._entry_at, host)).due()
                ):
                    self._say(due)
                elif host.member and self.timeline.chance(0.05):
                    end = self.audit.entries[host.member.store.sealed_segments.last_index]
                    self._say(Expire(Horizon(end.index, end.last, end.time, end.steady)))

    async def _entry_at(self, host: Host, index: int) -> Entry:
        if not (entries := self.read(host, index)):
            raise Unavailable(f"{host} cannot read entry {index}")
        return entries[0]

    # The judge

    def _follow(self) -> None:
        entries = self.audit.entries
        for entry in entries[self._attested.index + 1 :]:
            self._attested.apply(entry)
            if entry.payload in self._orders and entry.payload not in self._obeyed:
                self._obeyed.add(entry.payload)
                self._seconds = self._orders[entry.payload]
            if self._seconds and len(seals := self._attested.seals) > 1:
                for old in entries[self._allowed_index + 1 : seals[-2].index + 1]:
                    if entry.time - old.time >= self._seconds and entry.steady - old.steady >= self._seconds:
                        self._allowed_index = old.index

    async def _keep_judging(self) -> None:
        """The run's last check reads back from every disk all that is not in `lost`."""
        while True:
            await asyncio.sleep(_JUDGE_EVERY_S)
            members = [(host, host.member) for host in self.log_hosts if host.member]
            for host, member in members:
                self.audit.inspect_at_rest(host, member)
                self._follow()
                if (index := member.store.expired.index) > self._allowed_index:
                    raise Broken(f"too much expired: up to {index} at {host}, not {self._allowed_index}")
                if ranges.intersection(member.census.lost, self.lost):
                    raise Broken(f"expired entries were taken for lost: {member.census.lost} at {host}")
                if index and not ranges.contains(self.lost, index):
                    self.timeline.mark("retention: entries expired", f"up to {index}")
                    self.lost = ranges.span(1, index)


def _oldest_index(host: Host) -> float:
    segments = filter(None, map(Segment.named, host.disk.files))
    return min((one.first_index for one in segments), default=float("inf"))
