"""What a retraction does to facts and conditions."""

from collections.abc import Sequence

from msgspec.structs import replace

from galewatch_compat.release_0_5_0.evidence.conditions import State, leads_to
from galewatch_compat.release_0_5_0.migrate.old_gate.observations import Cell, Observations
from galewatch_compat.release_0_5_0.migrate.old_gate.records import Retraction
from galewatch_compat.release_0_5_0.policy.schema import Condition


def retract(seen: Observations, retraction: Retraction, position: int) -> None:
    policy = seen.world.policy
    for series in retraction.series:
        signal = seen.world.signal_of(series)
        if signal is not None and policy.signals[signal].role == "fact":
            seen.facts.pop(series, None)
            seen.changed[series] = position
        for name, condition in policy.conditions.items():
            if condition.signal == signal:
                _retract_from(
                    seen, seen.cells.get((series, name)) or Cell(series, name), retraction, position
                )


def _retract_from(seen: Observations, cell: Cell, retraction: Retraction, position: int) -> None:
    condition, was = seen.world.policy.conditions[cell.condition], cell.state
    proof = cell.proof if was is not State.CLEAR else _run_ending(seen, cell, retraction, condition)
    left = _proof_left(retraction, cell, proof, condition)
    runs = {
        source: kept
        for source, run in cell.runs.items()
        if (kept := [at for at in run if not retraction.covers(at)])
    }
    if proof and not left:
        seen.settle(Cell(cell.series, cell.condition, State.UNKNOWN, position), was, position)
    elif was is State.FIRING and left != proof:
        seen.keep(replace(cell, since=left[-1], proof=left, runs=runs))
    else:
        seen.keep(replace(cell, runs=runs))


def _proof_left(retraction: Retraction, cell: Cell, proof: Sequence[int], condition: Condition) -> list[int]:
    """The proof itself if it is untouched, or else the first run that replaces it, or else nothing."""
    if not any(map(retraction.covers, proof)):
        return list(proof)
    run = [position for position in proof if position < retraction.first]
    for position, value in retraction.sequels.get(cell.series, ()):
        run = [*run, position] if leads_to(condition, value) is cell.state else []
        if len(run) >= condition.samples:
            return run
    return []


def _run_ending(seen: Observations, cell: Cell, retraction: Retraction, condition: Condition) -> list[int]:
    """A position of the run that cleared the cell, inside the range if that run may reach into it."""
    cleared_at = seen.changed_at(cell.series)
    sequel = retraction.sequels.get(cell.series, ())
    if cleared_at < retraction.first or sum(at <= cleared_at for at, _ in sequel) >= condition.samples:
        return []
    if cleared_at > retraction.last and not any(at == cleared_at for at, _ in sequel):
        return []  # No sample cleared it: a deploy did.
    return [retraction.first]
