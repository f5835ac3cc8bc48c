"""Who reasons for whom: the machines, their workers' sessions, and the groups placed on each.

Invariant: in each zone a group is placed on one worker, and only that worker's current session votes for
it. Any change to a worker's groups ends its session, so a replaced replica cannot vote beside its successor.
"""

import msgspec

from galewatch.cluster.config import ZONES, Machine
from galewatch.gate.clock import Clock
from galewatch.gate.records import Enlist, Join, Report

SILENT_AFTER_S = 1.5
"""A worker this quiet is not waited for."""
GONE_AFTER_S = 20.0
"""A worker this quiet loses its groups, if its zone has another."""
IMBALANCE_MAX = 1.5
"""Groups move for balance only when a worker carries this many times its fair share."""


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

    def is_voting(self, clock: Clock) -> bool:
        """A worker that is still catching up reports prefix 0."""
        return bool(self.session and self.prefix) and self.is_heard(clock)


class Roster(msgspec.Struct):
    workers: dict[str, Worker] = {}
    loads: dict[str, int] = {}

    def enlist(self, enlist: Enlist, clock: Clock) -> None:
        for name in enlist.without:
            self.workers.pop(name, None)
        for machine in enlist.machines:
            if machine.name not in self.workers or self.workers[machine.name].machine != machine:
                self.workers[machine.name] = Worker(machine, heard_steady=clock.steady)

    def join(self, join: Join, clock: Clock) -> None:
        worker = self.workers.get(join.worker)
        if worker and worker.session != join.session:
            worker.session, worker.seq, worker.prefix, worker.heard_steady = join.session, 0, 0, clock.steady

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

    def replicas_voting(self, group: str, clock: Clock) -> int:
        return sum(group in worker.groups and worker.is_voting(clock) for worker in self.workers.values())

    def place(self, groups: list[str], clock: Clock) -> None:
        """Gives each group a replica in each zone, and moves as few as it can."""
        self.loads = {group: self.loads.get(group, 0) for group in groups}
        for zone in range(ZONES):
            workers = [worker for worker in self.workers.values() if worker.machine.zone == zone]
            up = [worker for worker in workers if clock.steady - worker.heard_steady < GONE_AFTER_S]
            # A log member has the whole fleet's events to fold, so it reasons only if nobody else can.
            able = [worker for worker in up if not worker.machine.holds_log] or up or workers[:1]
            placed = self._balanced(able) if able else {}
            for worker in workers:
                assigned = placed.get(worker.machine.name, {})
                if assigned.keys() != worker.groups.keys():
                    worker.groups, worker.session = assigned, None

    def _balanced(self, workers: list[Worker]) -> dict[str, dict[str, None]]:
        weights = {group: load + 1 for group, load in self.loads.items()}
        placed = {w.machine.name: {group: None for group in w.groups if group in weights} for w in workers}
        carried = {name: sum(map(weights.__getitem__, groups)) for name, groups in placed.items()}
        fair = sum(weights.values()) / len(workers)
        heaviest = max(weights.values())
        if max(carried.values()) > max(fair * IMBALANCE_MAX, fair + heaviest) or not all(carried.values()):
            for name, groups in placed.items():
                for group in sorted(groups, key=weights.__getitem__):
                    if carried[name] - weights[group] >= fair:
                        carried[name] -= weights[group]
                        del groups[group]
        homeless = weights.keys() - {group for groups in placed.values() for group in groups}
        for group in sorted(homeless, key=lambda group: (-weights[group], group)):
            name = min(carried, key=carried.__getitem__)
            placed[name][group] = None
            carried[name] += weights[group]
        return placed
