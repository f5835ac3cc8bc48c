"""Who reasons for whom: the machines, their workers' sessions, and the groups placed on each.

A machine's replicas processes are numbered from 0, and each is a worker here. The first has the machine's own
name, and says how many there are. The others are named as in `n6#2`.

Invariants:
- In each zone a group is placed on at most one worker, and only that worker's current session votes for it.
- Moving a group ends its workers' sessions, so a replaced replica cannot vote beside its successor.
- A group that moves is silent while its new worker loads beliefs. So zones take turns, and a group loses one
  voice at a time however many machines come or go at once.
- In a large fleet a move makes its workers load afresh, for minutes. So loading never causes a move: a worker
  keeps its groups while it shows progress, and a zone that is loading is not balanced.
- A worker is blamed for not voting only while another of its zone is current. Else none would do better.
"""

import heapq
import math
from collections import ChainMap, Counter
from collections.abc import Collection

import msgspec

from galewatch.cluster.config import PROCESSES_MAX, ZONES, Machine
from galewatch.cluster.workers import worker_name
from galewatch.gate.records import Enlist, Join, Report
from galewatch.gate.state.clock import Clock
from galewatch.policy.topology import Touched

SILENT_AFTER_S = 1.5
"""A worker this quiet is not waited for."""
GONE_AFTER_S = 20.0
"""A worker this quiet loses its groups, if its zone has another."""
STUCK_AFTER_S, STUCK_FOR_S = 60.0, 600.0
"""A worker that is heard for the first without voting loses them too. It may be its groups that it cannot
bear, so it is given none for the second."""
LOADS_MAX, LOADING_S_MAX = 3, 600.0
"""Each step of a worker's loading starts that time afresh, unless it has begun more often than the first, as
in a crash loop. After the second, a worker no longer says that it is loading."""
RESIZING_S_MAX = 10.0
"""After one machine has added workers, its zone waits so long for the others to do the same."""
SHORT_FOR_S = 2.0
"""If a group has been silent in most zones for so long, its silent workers are taken to be gone."""
TURN_S_MAX = 60.0
"""The longest that a zone's move waits for the workers of the last move to vote again, unless they load."""
IMBALANCE_MAX = 1.25
"""Groups move for balance only when a worker carries this many times its fair share."""
CREW_MAX = 1 + PROCESSES_MAX["workers"]
"""Where a log member has several workers, its first replicas process only feeds them."""


def replica_name(group: str, zone: int) -> str:
    return f"{group}/r{zone + 1}"


def group_of(replica: str) -> str:
    return replica.rpartition("/")[0]


def zone_of(replica: str) -> int:
    return int(replica.rpartition("/r")[2]) - 1


class RosterWorker(msgspec.Struct):
    machine: Machine
    session: str | None = None
    seq: int = 0
    prefix: int = 0
    heard_steady: float = 0
    groups: dict[str, None] = {}
    """An ordered set."""
    load: int = 0
    peak_load: int = 0
    """The sum of its groups' loads, and the greatest."""
    mute_steady: float = math.inf
    """Since when it has been heard, and has neither voted nor got further with loading."""
    number: int = 0
    is_loading: bool = False
    """It lacks its beliefs about some of its groups. With no prefix, it lacks all."""
    is_awaited: bool = False
    """Its process should be starting, and has yet to be heard."""
    joins: int = 0
    """Counts its sessions since it last voted, or was given other groups."""
    resized_steady: float = -math.inf
    """For a machine's first worker: when it added others, if its zone has not been placed since."""
    progress: int = 0
    advanced_steady: float = -math.inf
    """Its count of steps as last reported, and when that last rose."""
    vouched_steady: float = -math.inf
    """When its supervisor last found it starting, and at work."""

    def weigh(self, loads: dict[str, int]) -> None:
        own = [load for group, load in loads.items() if group in self.groups]
        self.load, self.peak_load = sum(own), max(own, default=0)

    @property
    def is_starting(self) -> bool:
        """Whether it has no beliefs yet, and is on its way to them."""
        return self.is_awaited or (self.is_loading and not self.prefix)

    def is_heard(self, clock: Clock) -> bool:
        return clock.steady - self.heard_steady < SILENT_AFTER_S

    def is_gone(self, clock: Clock) -> bool:
        return clock.steady - self.heard_steady >= GONE_AFTER_S

    def is_stuck(self, clock: Clock) -> bool:
        return clock.steady - self.mute_steady >= STUCK_AFTER_S

    def is_advancing(self, clock: Clock) -> bool:
        return clock.steady - self.advanced_steady < STUCK_AFTER_S

    def is_vouched_for(self, clock: Clock) -> bool:
        return clock.steady - self.vouched_steady < SILENT_AFTER_S

    def note_progress(self, report: Report, clock: Clock) -> None:
        if report.progress > self.progress:
            self.advanced_steady = clock.steady
            if report.is_loading and self.groups and self.joins <= LOADS_MAX:
                self.mute_steady = clock.steady
        self.progress = report.progress

    def hear(self, prefix: int, clock: Clock, is_loading: bool, is_excused: bool) -> None:
        """If it `is_excused`, the time since it was last heard does not count towards being stuck."""
        if not prefix:
            if is_excused:
                self.mute_steady += clock.steady - self.heard_steady
            self.mute_steady = min(self.mute_steady, clock.steady)
        elif self.groups or not 0 <= clock.steady - self.mute_steady - STUCK_AFTER_S < STUCK_FOR_S:
            self.mute_steady, self.joins = math.inf, 0
        self.prefix, self.heard_steady = prefix, clock.steady
        self.is_loading, self.is_awaited = is_loading, False

    def await_start(self, clock: Clock) -> None:
        """Its process is about to start, so its silence counts only from now. It gets that respite once."""
        if not (self.is_heard(clock) or self.is_awaited):
            self.prefix, self.heard_steady, self.is_awaited = 0, clock.steady - SILENT_AFTER_S, True

    def is_voting(self, clock: Clock) -> bool:
        """A worker that is still catching up reports prefix 0."""
        return bool(self.session and self.prefix) and self.is_heard(clock)


class Roster(msgspec.Struct):
    workers: dict[str, RosterWorker] = {}
    loads: dict[str, int] = {}
    """Each group's, as last reported. 0 until it has been."""
    moved_steady: float = -math.inf
    placements: int = 0
    """Counts the changes to any worker's groups, and to any machine's crew."""
    short_steady: float = math.inf
    """Since when some group has been silent in most zones."""
    current_steady: dict[int, float] = {}
    """By zone: when any of its workers, even an idle one, last reported a fresh prefix."""

    @property
    def machines(self) -> list[Machine]:
        return [worker.machine for worker in self.workers.values() if not worker.number]

    def in_zone(self, zone: int) -> list[RosterWorker]:
        return [worker for worker in self.workers.values() if worker.machine.zone == zone]

    def crew(self, machine: str) -> list[RosterWorker]:
        """A machine's workers, in order."""
        crew: list[RosterWorker] = []
        while worker := self.workers.get(worker_name(machine, len(crew))):
            crew.append(worker)
        return crew

    def groups_on(self, machine: str) -> Collection[str]:
        placed = [worker.groups for worker in self.crew(machine)]
        return placed[0] if len(placed) == 1 else ChainMap(*placed)

    def share_of(self, machine: Machine) -> float:
        """The part of its zone's groups that it should be ready for. Until they are placed, that goes by the
        machines that have joined."""
        zone = self.in_zone(machine.zone)
        holders = {worker.machine for worker in zone if worker.groups}
        if machine.holds_log:
            return float(machine in holders)
        holders = holders or {worker.machine for worker in zone if worker.session}
        return 1 / len({holder for holder in holders if not holder.holds_log} | {machine})

    def enlist(self, enlist: Enlist, clock: Clock) -> None:
        # Founders are expected at once. A later machine gets no group until it has been heard.
        heard_steady = -math.inf if self.workers else clock.steady
        for name in enlist.without:
            self._dismiss(name)
        for machine in enlist.machines:
            if machine.name not in self.workers or self.workers[machine.name].machine != machine:
                self._dismiss(machine.name)
                self.workers[machine.name] = RosterWorker(machine, heard_steady=heard_steady)

    def replace_all(self, machines: list[Machine], clock: Clock) -> None:
        self.workers.clear()
        self.enlist(Enlist(machines), clock)

    def join(self, join: Join, clock: Clock) -> None:
        worker = self.workers.get(join.worker)
        if worker is None or worker.session == join.session:
            return
        if not worker.is_heard(clock):
            self._await_others(worker, clock)
        is_excused = not self._is_current(worker.machine.zone, clock)
        worker.session, worker.seq, worker.joins = join.session, 0, worker.joins + (not is_excused)
        worker.hear(0, clock, worker.is_starting, is_excused)
        if not worker.number and 0 < join.crew != len(self.crew(join.worker)):
            self._resize(worker, min(join.crew, CREW_MAX), clock)

    def _await_others(self, started: RosterWorker, clock: Clock) -> None:
        """The first of a machine or a zone to start must not be given the groups of those that follow."""
        zone = self.in_zone(started.machine.zone)
        awaited = [] if started.number else self.crew(started.machine.name)
        if not any(worker.is_heard(clock) for worker in zone):
            awaited += [worker for worker in zone if worker.groups]
        for worker in awaited:
            if worker is not started:
                worker.await_start(clock)

    def _resize(self, first: RosterWorker, size: int, clock: Clock) -> None:
        """Groups are placed as soon as they may be, since the first worker loads nothing until then."""
        machine, former_size = first.machine, len(self.crew(first.machine.name))
        groups = [group for worker in self.in_zone(machine.zone) for group in worker.groups]
        self._dismiss(machine.name, size)
        self.placements += 1
        for number in range(former_size, size):
            new = RosterWorker(machine, heard_steady=clock.steady, number=number, is_awaited=True)
            self.workers[worker_name(machine.name, number)], first.resized_steady = new, clock.steady
        if groups:
            self.place(groups, clock)

    def _dismiss(self, machine: str, keep: int = 0) -> None:
        for worker in self.crew(machine)[keep:]:
            del self.workers[worker_name(machine, worker.number)]

    def end_sessions(self) -> None:
        for worker in self.workers.values():
            worker.session = None

    def follow(self, touched: Touched) -> None:
        """A new group has no past, so a worker takes it on within its session."""
        for zone in range(ZONES) if touched.groups_changed else ():
            placed = [w.groups for w in self.workers.values() if w.machine.zone == zone and w.groups]
            for group in touched.dropped_groups:
                self.loads.pop(group, None)
                for groups in placed:
                    groups.pop(group, None)
            for group in touched.new_groups if placed else ():
                min(placed, key=len)[group] = None
            self.placements += 1

    def hear(self, report: Report, clock: Clock) -> RosterWorker | None:
        """The report's worker, unless the report is a repeat or comes from a session that has ended."""
        if (worker := self.workers.get(report.worker)) is None:
            return None
        if not report.session:
            worker.vouched_steady = clock.steady
            return None
        is_excused = not self._is_current(zone := worker.machine.zone, clock)
        if report.is_cut_off and not is_excused:  # Gates do answer, so it is as good as silent.
            return None
        if worker.session is None:  # It is alive, though its gate has yet to tell it of the end.
            worker.hear(0, clock, report.is_loading and not report.prefix, is_excused)
        if worker.session != report.session or report.seq <= worker.seq:
            return None
        worker.seq = report.seq
        worker.hear(report.prefix, clock, report.is_loading, is_excused)
        if not report.prefix:
            worker.note_progress(report, clock)
        elif clock.is_fresh(report.prefix):
            self.current_steady[zone] = clock.steady
        if report.loads:
            self.loads.update(report.loads)
            worker.weigh(report.loads)
        return worker

    def _is_current(self, zone: int, clock: Clock) -> bool:
        return clock.steady - self.current_steady.get(zone, -math.inf) < SILENT_AFTER_S

    def in_session(self, name: str, session: str) -> RosterWorker | None:
        worker = self.workers.get(name)
        return worker if worker and worker.session == session else None

    def sessions(self, clock: Clock) -> dict[str, str]:
        """Of the workers that are voting."""
        return {name: w.session for name, w in self.workers.items() if w.session and w.is_voting(clock)}

    def give_up_on_silent(self, clock: Clock) -> bool:
        """Call it about once a second. Returns whether groups must be placed now, for decisions to go on.

        After a pause of the log every worker seems silent. So it is the shortage that must last, and not the
        silence.
        """
        silent = [w for w in self.workers.values() if w.groups and not self._shows_life(w, clock)]
        is_short = len(silent) > ZONES // 2 and (
            max(Counter(group for worker in silent for group in worker.groups).values()) > ZONES // 2
        )
        self.short_steady = min(self.short_steady, clock.steady) if is_short else math.inf
        if clock.steady - self.short_steady < SHORT_FOR_S:
            return False
        heard = {worker.machine.zone for worker in self.workers.values() if worker.is_heard(clock)}
        replaceable = [worker for worker in silent if worker.machine.zone in heard]
        for worker in replaceable:
            worker.heard_steady = min(worker.heard_steady, clock.steady - GONE_AFTER_S - 1)
        return bool(replaceable)

    def _shows_life(self, worker: RosterWorker, clock: Clock) -> bool:
        """A worker that starts or loads may be too busy to speak for seconds, so its supervisor vouches.
        Until it has a process, it lives by its machine's first worker, which is about to ask for one."""
        if worker.is_heard(clock) or worker.is_vouched_for(clock):
            return True
        first = self.workers[worker.machine.name]
        is_unborn = worker.is_awaited and worker.vouched_steady < worker.heard_steady
        return is_unborn and not first.prefix and (first.is_heard(clock) or first.is_vouched_for(clock))

    def place(self, groups: list[str], clock: Clock) -> None:
        """Gives each group a replica in each zone, and moves as few as it can.

        It looks at the groups one by one only for a zone whose totals show that some must move.
        """
        weights: dict[str, int] = {}
        are_weighed = all(self.loads.values())
        for zone in range(ZONES):
            if not (workers := self.in_zone(zone)) or self._must_wait(workers, len(groups), clock):
                continue
            for worker in workers:
                worker.resized_steady = -math.inf
            if _is_in_order(workers, able := _able(workers, clock), len(groups), are_weighed):
                continue
            weights = weights or self._weights(groups)
            placed = dict(zip(map(id, able), _balance(able, weights), strict=True))
            moves = [(worker, placed.get(id(worker), {})) for worker in workers]
            moves = [(worker, new) for worker, new in moves if new.keys() != worker.groups.keys()]
            if any(worker.groups and worker.is_voting(clock) for worker, _ in moves):
                if self._is_settling(clock):
                    continue
                self.moved_steady = clock.steady
            for worker, new in moves:
                worker.groups, worker.session = new, None
                worker.joins = 0
                self.placements += 1
            for worker in workers:
                worker.weigh({group: self.loads[group] for group in worker.groups})

    def _must_wait(self, zone: list[RosterWorker], group_count: int, clock: Clock) -> bool:
        """Returns whether a zone's workers are about to change, or are loading the groups that they have.
        Groups that have lost their worker never wait. Nor does a machine that comes back before anybody has
        loaded its groups, since the others may be unable to bear them."""
        present = [worker for worker in zone if not worker.is_gone(clock)]
        is_placed = any(worker.groups for worker in zone)
        if is_placed and sum(len(worker.groups) for worker in present) < group_count:
            return False
        if (resized_steady := max(worker.resized_steady for worker in zone)) > -math.inf:
            firsts = (worker for worker in present if not (worker.number or worker.machine.holds_log))
            are_all_resized = all(worker.resized_steady > -math.inf for worker in firsts)
            return not are_all_resized and clock.steady - resized_steady < RESIZING_S_MAX
        holders = [worker for worker in present if worker.groups]
        has_newcomer = not {w.machine for w in _able(zone, clock)} <= {worker.machine for worker in holders}
        if has_newcomer and not any(worker.prefix for worker in holders):
            return False
        return any(worker.is_starting and not worker.is_stuck(clock) for worker in holders)

    def _weights(self, groups: list[str]) -> dict[str, int]:
        self.loads = {group: self.loads.get(group, 0) for group in groups}
        usual = _usual_load(sum(self.loads.values()), len(groups))
        return {group: load + usual for group, load in self.loads.items()}

    def _is_settling(self, clock: Clock) -> bool:
        moved_s = clock.steady - self.moved_steady
        return any(
            moved_s < (LOADING_S_MAX if worker.is_starting and not worker.is_stuck(clock) else TURN_S_MAX)
            for worker in self.workers.values()
            if worker.groups
            and (worker.is_loading or not worker.is_voting(clock))
            and not worker.is_gone(clock)
        )


def _able(workers: list[RosterWorker], clock: Clock) -> list[RosterWorker]:
    """A log member has the whole fleet's events to fold, so it reasons only if nobody else can. Its first
    process feeds any others, and so comes last of all.

    A zone that is gone altogether keeps its placement, for which its workers hold the beliefs. And if half
    of it advances but does not catch up, on several machines, it is overloaded, and the rest could not bear
    their groups.
    """
    up = [worker for worker in workers if not worker.is_gone(clock)]
    slow = [worker for worker in up if worker.is_stuck(clock) and worker.is_advancing(clock)]
    is_overloaded = 2 * len(slow) >= len(up) and len({worker.machine for worker in slow}) > 1
    up = [w for w in up if not w.is_stuck(clock) or (is_overloaded and w.is_advancing(clock))] or up
    up = up or [worker for worker in workers if worker.groups] or workers
    return [w for w in up if not w.machine.holds_log] or [worker for worker in up if worker.number] or up


def _usual_load(total: int, group_count: int) -> int:
    """Added to each group's: work goes half by traffic and half by head count, as incidents strike all."""
    return total // max(group_count, 1) + 1


def _is_lopsided(carried: Collection[int], heaviest: int) -> bool:
    fair = sum(carried) / len(carried)
    return max(carried) > max(fair * IMBALANCE_MAX, fair + heaviest)


def _is_in_order(
    workers: list[RosterWorker], able: list[RosterWorker], group_count: int, are_weighed: bool
) -> bool:
    """Whether a zone's able workers have all the groups between them, and a fair share each. Until all groups
    `are_weighed`, whoever reported first would seem to carry everything, so only their number counts."""
    counts = [len(worker.groups) for worker in able]
    if not sum(counts) == sum(len(worker.groups) for worker in workers) == group_count:
        return False
    usual = _usual_load(sum(worker.load for worker in able), group_count)
    carried = [worker.load + usual * len(worker.groups) for worker in able]
    has_idle = not all(counts) and max(counts) > 1
    if not are_weighed:
        return not (has_idle or _is_lopsided(counts, 1))
    return not (has_idle or _is_lopsided(carried, usual + max(worker.peak_load for worker in able)))


def _balance(workers: list[RosterWorker], weights: dict[str, int]) -> list[dict[str, None]]:
    """Each worker's groups."""
    placed = [{group: None for group in worker.groups if group in weights} for worker in workers]
    carried = [sum(map(weights.__getitem__, groups)) for groups in placed]
    fair, heaviest = sum(weights.values()) / len(workers), max(weights.values(), default=0)
    if _is_lopsided(carried, heaviest) or not all(carried):
        for at, groups in enumerate(placed):
            for group in sorted(groups, key=weights.__getitem__, reverse=True):
                if carried[at] - weights[group] / 2 > fair:
                    carried[at] -= weights[group]
                    del groups[group]
    homeless = weights.keys() - {group for groups in placed for group in groups}
    lightest = sorted((load, at) for at, load in enumerate(carried))
    for group in sorted(sorted(homeless), key=weights.__getitem__, reverse=True):
        load, at = lightest[0]
        placed[at][group] = None
        heapq.heapreplace(lightest, (load + weights[group], at))
    return placed
