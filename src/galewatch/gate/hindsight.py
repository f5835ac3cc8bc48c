"""Puts vetoes right when the gate's record of recoveries turns out to be wrong or incomplete.

These need both the evidence and the arbiter's vetoes. They run only at a retraction and at the end of a halt.
"""

from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises
from galewatch.evidence.recoveries import has_recovered_since
from galewatch.evidence.retraction import Retraction
from galewatch.gate.arbiter.arbiter import Arbiter
from galewatch.gate.shard.watches import is_recovery
from galewatch.gate.state.memory import Memory
from galewatch.gate.state.pages import Cause


def restore_vetoes(retraction: Retraction, seen: Observations, arbiter: Arbiter, memory: Memory) -> None:
    """Brings back each veto whose recovery is retracted, unless other samples show one."""
    world = seen.world
    needs = {need for one in retraction.series if world.present[one] for need in world.needs_reading(one)}
    for need in sorted(needs):
        if (ended := arbiter.vetoes.ended(need)) is None:
            continue
        found = Premises(need, seen, memory.clock.time)
        series = {one for census in found.censuses for one in census.instances}
        # An earlier retraction may have taken the recovery, and this one the run that stood in for it.
        taken = [one for one in memory.retractions.values() if not series.isdisjoint(one.series)]
        is_undermined = retraction in taken and any(one.overlaps(ended.positions) for one in taken)
        if is_undermined and not (is_recovery(found) or has_recovered_since(found, ended.since, taken)):
            arbiter.vetoes.restore(ended)


def review_unwatched_vetoes(seen: Observations, arbiter: Arbiter, memory: Memory) -> None:
    """After a halt in which the gates could not look for recoveries.

    A veto ends if the evidence still shows a recovery. Where the symptom is there and it shows none, a person
    is told, since the veto may be holding back the action for a new fault.
    """
    for need, since in arbiter.vetoes.awaited().items():
        if not seen.world.knows(need):
            continue
        found = Premises(need, seen, memory.clock.time)
        if has_recovered_since(found, since, memory.retractions.values()):
            arbiter.vetoes.end_by_recovery(need)
        elif found.symptoms():
            summary = (
                f"{need.kind} is vetoed on {need.target}, and the halted gates may have missed a recovery."
                f" If its symptom is a new one, run `galewatch release {need.target} --kind {need.kind}`"
            )
            arbiter.pages.notify(
                Cause(f"unwatched {need.kind} {need.target}", summary, {"target": need.target})
            )
