"""Taking evidence back: what a retraction does to conditions, for the gate and the replicas alike.

A condition's state rests on one run of samples. If a retraction takes any of them, the state stands only
if the samples that came after the range make such a run too. Otherwise it is unknown, which supports no
action, until new samples settle it. The fold keeps no samples, so the retraction carries those that it needs.
"""

from collections.abc import Sequence

import msgspec

from galewatch.evidence.observations import Cell, Observations, Precedent, State, leads_to
from galewatch.policy.schema import Condition

Reading = tuple[int, float]
"""A sample's position and value."""


class Retraction(msgspec.Struct, frozen=True):
    series: list[int]
    first: int
    last: int
    sequels: dict[int, list[Reading]] = {}
    """Each series' first few samples after `last`, less any that were retracted before."""

    def covers(self, position: int) -> bool:
        return self.first <= position <= self.last

    def takes(self, series: int, position: int) -> bool:
        return self.covers(position) and series in self.series

    def proof_left(self, series: int, proof: Sequence[int], condition: Condition, state: State) -> list[int]:
        """The proof itself if it is untouched, or else the first run that replaces it, or else nothing."""
        if not any(map(self.covers, proof)):
            return list(proof)
        run = [position for position in proof if position < self.first]
        for position, value in self.sequels.get(series, ()):
            run = [*run, position] if leads_to(condition, value) is state else []
            if len(run) >= condition.samples:
                return run
        return []


def retract(seen: Observations, retraction: Retraction, position: int) -> None:
    """Applies the retraction that the log holds at `position`."""
    policy = seen.world.policy
    for series in retraction.series:
        signal = seen.world.signal_of(series)
        if signal is not None and policy.signals[signal].role == "fact":
            # Only replicas remember what was said before. For the gate it is enough that the fact changed.
            seen.facts.pop(series, None)
            seen.revise(series, position)
        for name, condition in policy.conditions.items():
            if condition.signal == signal:
                _retract_from(
                    seen, seen.cells.get((series, name)) or Cell(series, name), retraction, position
                )


def _retract_from(seen: Observations, cell: Cell, retraction: Retraction, position: int) -> None:
    condition, was = seen.world.policy.conditions[cell.condition], cell.state
    # A clear condition keeps no proof, but its series knows where the run ended that last changed it.
    proof = cell.proof if was is not State.CLEAR else _run_ending(seen, cell, retraction, condition)
    left = retraction.proof_left(cell.series, proof, condition, was)
    runs = {
        source: kept
        for source, run in cell.runs.items()
        if (kept := [at for at in run if not retraction.covers(at)])
    }
    precedent = cell.precedent
    if precedent:
        run = retraction.proof_left(cell.series, precedent.proof, precedent.condition, State.FIRING)
        run = run or [at for at in precedent.proof if not retraction.covers(at)]
        precedent = Precedent(precedent.condition, run) if run else None
    if proof and not left:
        seen.settle(Cell(cell.series, cell.condition, State.UNKNOWN, position), was, position)
    elif was is State.FIRING and left != proof:
        seen.settle(msgspec.structs.replace(cell, since=left[-1], proof=left, runs=runs), was, position)
    elif (runs, precedent) != (cell.runs, cell.precedent):
        seen.settle(msgspec.structs.replace(cell, runs=runs, precedent=precedent), was, position)


def _run_ending(seen: Observations, cell: Cell, retraction: Retraction, condition: Condition) -> list[int]:
    """A position of the run that cleared the cell, inside the range if that run may reach into it."""
    cleared_at = seen.changed_at(cell.series)
    sequel = retraction.sequels.get(cell.series, ())
    if cleared_at < retraction.first or sum(at <= cleared_at for at, _ in sequel) >= condition.samples:
        return []
    if cleared_at > retraction.last and not any(at == cleared_at for at, _ in sequel):
        return []  # No sample cleared it: a deploy did.
    return [retraction.first]
