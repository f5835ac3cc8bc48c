"""Who reasons for whom: the machines, their workers' sessions, and the groups placed on each.

Invariants:
- In each zone a group is placed on at most one worker, and only that worker's current session votes for it.
- Moving a group ends its workers' sessions, so a replaced replica cannot vote beside its successor.
- A move silences its workers while they load beliefs. So zones take turns, and a group loses one voice at a
  time however many machines come or go at once.
"""

import math

import msgspec

from galewatch_compat.release_0_5_0.cluster.config import ZONES, Machine
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.records import Enlist, Join, Report
from galewatch_compat.release_0_5_0.policy.topology import Touched

SILENT_AFTER_S = 1.5
"""A worker this quiet is not waited for."""
GONE_AFTER_S = 20.0
"""A worker this quiet loses its groups, if its zone has another."""
TURN_S_MAX = 60.0
"""The longest that a zone's move waits for the workers of the last move to vote again."""
IMBALANCE_MAX = 1.5
"""Groups move for balance only when a worker carries this many times its fair share."""


def replica_name(group: str, zone: int) -> str:
    return f"{group}/r{zone + 1}"


def group_of(replica: str) -> str:
    return replica.rpartition("/")[0]


class Worker(msgspec.Struct):
    machine: Machine
    session: str | None = None
    seq: int = 0
    prefix: int = 0
    heard_steady: float = 0
    groups: dict[str, None] = {}
    """An ordered set."""

    def is_heard(self, clock: Clock) -> bool:
        return clock.steady - self.heard_steady < SILENT_AFTER_S

    def is_gone(self, clock: Clock) -> bool:
        return clock.steady - self.heard_steady >= GONE_AFTER_S

    def is_voting(self, clock: Clock) -> bool:
        """A worker that is still catching up reports prefix 0."""
        return bool(self.session and self.prefix) and self.is_heard(clock)


class Roster(msgspec.Struct):
    workers: dict[str, Worker] = {}
    loads: dict[str, int] = {}
    """Each group's events a second, as last reported."""
    moved_steady: float = -math.inf
    placements: int = 0
    """Counts the changes to any worker's groups."""

    def enlist(self, enlist: Enlist, clock: Clock) -> None:
        # Founders are expected at once. A later machine gets no group until it has been heard.
        heard_steady = -math.inf if self.workers else clock.steady
        for name in enlist.without:
            self.workers.pop(name, None)
        for machine in enlist.machines:
            if machine.name not in self.workers or self.workers[machine.name].machine != machine:
                self.workers[machine.name] = Worker(machine, heard_steady=heard_steady)

    def replace_all(self, machines: list[Machine], clock: Clock) -> None:
        self.workers.clear()
        self.enlist(Enlist(machines), clock)

    def join(self, join: Join, clock: Clock) -> None:
        worker = self.workers.get(join.worker)
        if worker and worker.session != join.session:
            worker.session, worker.seq, worker.prefix, worker.heard_steady = join.session, 0, 0, clock.steady

    def end_sessions(self) -> None:
        for worker in self.workers.values():
            worker.session = None

    def end_partial_sessions(self, group_count: int) -> None:
        """Of the workers that read only some groups' series."""
        for worker in self.workers.values():
            if 0 < len(worker.groups) < group_count:
                worker.session = None

    def follow(self, groups: list[str], touched: Touched) -> None:
        """A new group has no past, so a worker takes it on within its session."""
        for zone in range(ZONES) if touched.groups_changed else ():
            placed = [w.groups for w in self.workers.values() if w.machine.zone == zone and w.groups]
            wanted, known = set(groups), {group for its in placed for group in its}
            for its in placed:
                for group in its.keys() - wanted:
                    del its[group]
            for group in groups if placed else ():
                if group not in known:
                    min(placed, key=len)[group] = None
            self.placements += 1
        for worker in self.workers.values():
            if any(new in worker.groups and old not in worker.groups for old, new in touched.regrouped):
                worker.session = None

    def hear(self, report: Report, clock: Clock) -> Worker | None:
        """The report's worker, unless the report is a repeat or comes from a session that has ended."""
        worker = self.workers.get(report.worker)
        if worker is None or worker.session != report.session or report.seq <= worker.seq:
            return None
        worker.seq, worker.prefix, worker.heard_steady = report.seq, report.prefix, clock.steady
        self.loads.update(report.loads)
        return worker

    def in_session(self, name: str, session: str) -> Worker | None:
        worker = self.workers.get(name)
        return worker if worker and worker.session == session else None

    def sessions(self, clock: Clock) -> dict[str, str]:
        """Of the workers that are voting."""
        return {name: w.session for name, w in self.workers.items() if w.session and w.is_voting(clock)}

    def place(self, groups: list[str], clock: Clock) -> None:
        """Gives each group a replica in each zone, and moves as few as it can."""
        self.loads = {group: self.loads.get(group, 0) for group in groups}
        # Half by traffic and half by head count, since incidents strike quiet groups too.
        usual = sum(self.loads.values()) // max(len(groups), 1) + 1
        weights = {group: load + usual for group, load in self.loads.items()}
        for zone in range(ZONES):
            workers = [worker for worker in self.workers.values() if worker.machine.zone == zone]
            placed = _balance(_able(workers, clock), weights) if workers else {}
            moves = [(worker, placed.get(worker.machine.name, {})) for worker in workers]
            moves = [(worker, new) for worker, new in moves if new.keys() != worker.groups.keys()]
            if any(worker.groups and worker.is_voting(clock) for worker, _ in moves):
                if self._is_settling(clock):
                    continue
                self.moved_steady = clock.steady
            for worker, new in moves:
                worker.groups, worker.session = new, None
                self.placements += 1

    def _is_settling(self, clock: Clock) -> bool:
        return clock.steady - self.moved_steady < TURN_S_MAX and any(
            worker.groups and not worker.is_voting(clock) and not worker.is_gone(clock)
            for worker in self.workers.values()
        )


def _able(workers: list[Worker], clock: Clock) -> list[Worker]:
    """A log member has the whole fleet's events to fold, so it reasons only if nobody else can.

    A zone that is gone altogether keeps its placement, for which its workers hold the beliefs.
    """
    up = [worker for worker in workers if not worker.is_gone(clock)]
    up = up or [worker for worker in workers if worker.groups] or workers
    return [worker for worker in up if not worker.machine.holds_log] or up


def _balance(workers: list[Worker], weights: dict[str, int]) -> dict[str, dict[str, None]]:
    placed = {w.machine.name: {group: None for group in w.groups if group in weights} for w in workers}
    carried = {name: sum(map(weights.__getitem__, groups)) for name, groups in placed.items()}
    fair, heaviest = sum(weights.values()) / len(workers), max(weights.values(), default=0)
    if max(carried.values()) > max(fair * IMBALANCE_MAX, fair + heaviest) or not all(carried.values()):
        for name, groups in placed.items():
            for group in sorted(groups, key=weights.__getitem__, reverse=True):
                if carried[name] - weights[group] / 2 > fair:
                    carried[name] -= weights[group]
                    del groups[group]
    homeless = weights.keys() - {group for groups in placed.values() for group in groups}
    for group in sorted(homeless, key=lambda group: (-weights[group], group)):
        name = min(carried, key=carried.__getitem__)
        placed[name][group] = None
        carried[name] += weights[group]
    return placed
