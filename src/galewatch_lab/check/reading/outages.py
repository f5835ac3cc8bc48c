"""When progress was owed, going by the faults that were injected."""

from itertools import pairwise

from galewatch_lab.check.reading.stamps import Stamp
from galewatch_lab.check.record import Fault, Record

LAG_SHARE = 0.1
MENDS_S = 2.0


class Outages:
    def __init__(self, record: Record, stamps: list[Stamp]) -> None:
        self.faults = record.all(Fault)
        wrong_clocks = [fault for fault in self.faults if fault.kind == "clock"]
        self._may_lag = [(fault.start, _mended(fault, stamps)) for fault in wrong_clocks]
        most = [fault for fault in wrong_clocks if 2 * fault.clocks > len(record.run.log_machines)]
        self.log_time_right_until = min((f.start for f in most if _misled(f, stamps)), default=float("inf"))
        """Log time never falls, so once a majority of clocks has led it astray it may stay so. From then on
        it cannot be compared with the times of faults. Wrong clocks that it withstood excuse nothing."""
        self._spans: list[tuple[float, float]] = []
        edges = sorted({time for fault in self.faults for time in (fault.start, fault.end)})
        for start, end in pairwise(edges):
            hurt = {
                name for fault in self.faults if fault.start <= start < fault.end for name in fault.machines
            }
            members = _members(record.run.log_machines, self.faults, start)
            if 2 * len(members - hurt) <= len(members):
                self._spans.append((start, end))

    def lag_allowed_s(self, time: float) -> float:
        """Fewer wrong clocks never move log time forwards. With members away too, they may slow it."""
        starts = (start for start, end in self._may_lag if start <= time <= end)
        return LAG_SHARE * (time - min(starts, default=time))

    def majority(self, start: float, end: float) -> bool:
        """Whether a majority was whole and connected throughout."""
        return not any(since < end and start < until for since, until in self._spans)

    def deadline(self, start: float, allowed_s: float) -> float:
        """The end of the first stretch of `allowed_s` from `start` on that had a majority throughout."""
        for since, until in self._spans:
            if since < start + allowed_s and start < until:
                start = until
        return start + allowed_s

    def touching(self, machine: str, start: float, end: float) -> list[Fault]:
        return [f for f in self.faults if machine in f.machines and f.start <= end and start <= f.end]


def _members(founders: list[str], faults: list[Fault], time: float) -> set[str]:
    members = set(founders)
    for change in sorted((fault for fault in faults if fault.start <= time), key=lambda fault: fault.start):
        if change.joins and change.leaves in members:
            members.add(change.joins)
            if change.end <= time:
                members.remove(change.leaves)
    return members


def _mended(fault: Fault, stamps: list[Stamp]) -> float:
    """When log time was first right again, or had to be."""
    return min([fault.end + MENDS_S, *(s.sent for s in stamps if s.sent > fault.end and not s.ahead_s)])


def _misled(fault: Fault, stamps: list[Stamp]) -> bool:
    """Whether log time was wrong at some stamp during the fault, or at the first one after it."""
    until = min((stamp.sent for stamp in stamps if stamp.sent > fault.end), default=fault.end)
    return any(stamp.ahead_s and fault.start <= stamp.answered and stamp.sent <= until for stamp in stamps)
