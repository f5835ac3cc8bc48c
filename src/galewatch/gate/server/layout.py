"""How many shards a gate runs, and when it may change that. With none, the gate is one process.

A change is a start from the newest seal, during which the gate answers nothing. So members take turns.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from galewatch.cluster import sizing
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.gate import api, records
from galewatch.log.entries import Entry
from galewatch.wire.fanout import Fanout

YOUNG_S = 30.0
"""A cluster that was founded this recently is still starting up, so its gates all change at once."""
NOTICE_S = 2.0
"""A gate makes its wish known for this long first, so that those before it in turn have come to theirs."""
OTHERS_CURRENT_MIN = 2
"""So many are needed to confirm decisions."""


class Layout:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self._peers = local_machine, Fanout(local_machine, Port.GATE)
        self.shards: int | None = None
        """None until the first start."""
        self._wished_at: float | None = None
        self._is_changing = False

    def begin(self, fleet_series: int) -> int:
        """Returns the shards for a start."""
        if self.shards is None:
            self.shards = self._by_the_clusters_file(fleet_series)
        return self.shards

    def foresee(self, entries: Iterable[Entry]) -> bool:
        """For a gate with no fleet yet. Returns whether it must start over before it folds these entries."""
        for entry in entries:
            with contextlib.suppress(
                Exception
            ):  # The fold fails on a record that cannot be read, in its turn.
                record = records.unpack_record(entry.payload) if entry.holds_record else None
                series = record.series if isinstance(record, records.Configure) else 0
                if series and (wanted := self._by_the_clusters_file(series)) > (self.shards or 0):
                    self.shards = wanted
                    return True
        return False

    def _by_the_clusters_file(self, fleet_series: int) -> int:
        """Until a gate is current, nothing else tells it whether its own machine reasons."""
        reasons = reasons_itself(self._local_machine.machine, self._local_machine.cluster.machines)
        return sizing.processes(self._local_machine, fleet_series, reasons).shards

    def stance(self, is_current: bool) -> api.LayoutStatus:
        return api.LayoutStatus(
            self._local_machine.machine.zone, is_current, self._wished_at is not None, self._is_changing
        )

    async def review(self, fleet_series: int, share: float, steady: float) -> bool:
        """For a gate that is current. Returns whether it must now start over with another number."""
        now, wanted = (
            asyncio.get_running_loop().time(),
            sizing.processes(self._local_machine, sizing.with_slack(fleet_series), share).shards,
        )
        self._is_changing = False
        if wanted <= (self.shards or 0):  # Idle shards cost less than a start.
            self._wished_at = None
            return False
        self._wished_at = self._wished_at or now
        if steady > YOUNG_S:
            if now - self._wished_at < NOTICE_S:
                return False
            others = [
                one
                for one in self._local_machine.cluster.log_machines
                if one.name != self._local_machine.machine.name
            ]
            if not is_its_turn(
                self._local_machine.machine.zone, (await self._peers.ask(others, api.STANCE, None)).values()
            ):
                return False
        self.shards, self._wished_at, self._is_changing = wanted, None, True
        return True


def reasons_itself(member: Machine, machines: Iterable[Machine]) -> bool:
    """The groups that it holds would be a worse guide, since they come and go as workers start."""
    return all(one.holds_log for one in machines if one.zone == member.zone)


def is_its_turn(zone: int, others: Iterable[api.LayoutStatus]) -> bool:
    """`others` are the gates that answered."""
    current = 0
    for other in others:
        if other.is_changing or (other.is_current and other.wishes_to_change and other.zone < zone):
            return False
        current += other.is_current
    return current >= OTHERS_CURRENT_MIN
