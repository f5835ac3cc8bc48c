"""Carries a series' bad samples across an edit, to tell whether it was failing before a deploy.

A new or redefined condition needs a whole run to fire, and a deploy may come sooner. A precedent makes no
action admissible, so the gate keeps none.
"""

from msgspec import msgpack
from msgspec.structs import replace

from galewatch.evidence.observations import Cell, Observations, Precedent, State
from galewatch.policy.schema import Condition, Policy


def rollback_signals(policy: Policy) -> dict[str, str]:
    """Each condition that a rollback rests on, and its signal."""
    return {
        premise.condition: policy.conditions[premise.condition].signal
        for action in policy.actions.values()
        if action.reverts_deploy_within_s
        for premise in action.when
    }


def hand_down(old: Observations, new: Observations) -> None:
    """To each condition on a rollback's signal that the edit has made, redefined or put under a rollback."""
    before, now = old.world.policy, new.world.policy
    rested_on, rests_on = rollback_signals(before), rollback_signals(now)
    for name, condition in now.conditions.items():
        is_new = before.conditions.get(name) != condition or (name in rests_on and name not in rested_on)
        if not is_new or condition.signal not in rests_on.values():
            continue
        forerunners = _forerunners(name, condition, before)
        found = [
            (series, bad)
            for (series, of), cell in old.cells.items()
            if of in forerunners and (bad := bad_samples(cell, before.conditions[of]))
        ]
        # Of two for one series, the nearer to a whole run stays. Every replica must break a tie alike.
        for series, bad in sorted(found, key=lambda pair: (-pair[1].lacking, msgpack.encode(pair[1]))):
            if new.world.signal_of(series):
                new.presume(series, name, bad)


def _forerunners(name: str, condition: Condition, before: Policy) -> list[str]:
    """Itself, and what it most likely replaces of those that watch its signal the same way."""
    conditions, way = before.conditions, (condition.signal, condition.fires.above is None)
    peers = [peer for peer, one in conditions.items() if (one.signal, one.fires.above is None) == way]
    likely = [peer for peer in peers if peer in rollback_signals(before)] or peers
    replaced = [] if name in likely else [peer for peer in likely if conditions[peer] == condition] or likely
    return [peer for peer in peers if peer == name or peer in replaced]


def bad_samples(cell: Cell, condition: Condition) -> Precedent | None:
    """The cell's unbroken bad samples across edits, with a threshold that they all meet."""
    if cell.state is State.FIRING:
        return Precedent(condition, cell.proof)
    run = max(cell.runs.values(), key=len) if cell.runs and cell.toward is State.FIRING else []
    if cell.precedent is None:
        return Precedent(condition, list(run)) if run else None
    earlier, fires = cell.precedent.condition, condition.fires
    earlier = replace(earlier, samples=min(earlier.samples, condition.samples))
    if fires.met_by(earlier.fires.above or earlier.fires.below or 0):  # The laxer of the two.
        earlier = replace(earlier, fires=fires)
    return Precedent(earlier, sorted({*cell.precedent.proof, *run})[: earlier.samples])
