"""When progress was owed, going by the faults that were injected."""

from itertools import pairwise

from galewatch.check.record import Fault, Record


class Outages:
    def __init__(self, record: Record) -> None:
        self.faults = record.all(Fault)
        self.clocks_right_until = min(
            (f.start for f in self.faults if f.kind == "clock"), default=float("inf")
        )
        """After this, log time need not be Unix time, and cannot be compared with the times of faults."""
        members = set(record.run.log_machines)
        self._spans: list[tuple[float, float]] = []
        edges = sorted({time for fault in self.faults for time in (fault.start, fault.end)})
        for start, end in pairwise(edges):
            hurt = {
                name for fault in self.faults if fault.start <= start < fault.end for name in fault.machines
            }
            if 2 * len(members - hurt) <= len(members):
                self._spans.append((start, end))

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
