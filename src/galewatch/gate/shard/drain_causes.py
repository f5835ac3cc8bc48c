"""Which other reasons to keep a host drained, or a tenant throttled, still stand when one of them has gone.

A policy may have several kinds of drain, such as one for heat and one for ECC errors. Any of their undos
returns the host, so each must wait for all the causes. This reads their evidence. The arbiter adds what
depends on actions and modes (`decider/effects.py`).
"""

from itertools import filterfalse

from galewatch.evidence.conditions.conditions import State
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.premises import Premises
from galewatch.gate.need_status import DrainCause, Persistence
from galewatch.policy.world import Need


def other_causes(undo: Premises) -> tuple[DrainCause, ...]:
    """The rivals of the kind that this undoes, whose symptoms stand on its target."""
    rivals = undo.observations.world.rivals.get(undo.action.undoes or "", ())
    others = (Need(kind, undo.need.target) for kind in rivals)
    suspects = filterfalse(undo.observations.tables.plainly_lacks_symptom, others)
    found = ((need.kind, _persistence(Premises(need, undo.observations, undo.time))) for need in suspects)
    return tuple(DrainCause(kind, persistence) for kind, persistence in found if persistence is not None)


def _persistence(drain: Premises) -> Persistence | None:
    """A symptom is the `firing` premises, and stands only while all of them do."""
    symptom = [census for census in drain.censuses if census.premise.state == "firing"]
    if not symptom:
        return Persistence.FIRES if drain.symptoms() else None
    each = [_persistence_of(census, drain) for census in symptom]
    return None if None in each else max(filter(None, each))


def _persistence_of(census: Census, drain: Premises) -> Persistence | None:
    if (count := census.agreeing) >= census.enough:
        return Persistence.FIRES
    observations, owing, resolved = drain.observations, 0, 0
    tables = observations.tables.of_members(census.premise.condition)
    for series, instances in census.instances.items():
        if any(table.owing.item(observations.tables.slots.item(series)) for table in tables):
            owing += sum(one.state is State.UNKNOWN for one in instances)
        elif observations.recovery_is_unproven(series, drain.time, census.premise.condition):
            resolved += len(instances)
    if count + owing >= census.enough:
        return Persistence.OWES_A_RUN
    return Persistence.UNPROVEN if count + owing + resolved >= census.enough else None
