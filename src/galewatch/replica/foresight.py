"""How soon an action may become admissible, which is how much of a head start reasoning can get.

A reasoner call takes seconds, and a condition takes three samples. Reasoning during those samples, or during
a hold-down, leaves the votes standing when the slot opens. It also spends calls on symptoms that fade, so a
replica starts no earlier than it must. `journal/head-start.md` has what each trigger gains and costs.
"""

import math
import statistics

from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import series_of
from galewatch.policy.schema import Premise
from galewatch.policy.world import Need

LEAD_S = 5.0
"""A head start of this long hides nearly every call."""
BUSY_DEPLOY_LEAD_S = 2.5
"""If errors would give less warning than this, the deploy itself is the warning."""
DEPLOY_WATCHED_S = 10.0
INSTANCES_SAMPLED = 15


def symptoms_due_in(need: Need, seen: Observations, time: float) -> float | None:
    """Seconds until the premises would hold, if things go on as they are. None if it is too early to reason."""
    action = seen.world.policy.actions[need.kind]
    waits = [_premise_due_in(need, premise, seen, time) for premise in action.when]
    if None not in waits:
        return max(wait for wait in waits if wait is not None)
    if action.undoes is not None:
        return 0.0  # What is in force will be undone some day, and its hold-down is free time.
    if action.reverts_deploy_within_s is not None:
        return _busy_deploy_due_in(need, action.when[0], seen, time)
    return None


def _premise_due_in(need: Need, premise: Premise, seen: Observations, time: float) -> float | None:
    series, enough = series_of(need, premise, seen)
    samples = seen.world.policy.conditions[premise.condition].samples
    waits = []
    for one in series:
        cell = seen.cells.get((one, premise.condition))
        if seen.state(one, premise.condition, time)[0] == premise.state:
            waits.append(0.0)
        elif cell and cell.runs and cell.toward == premise.state:
            left = samples - cell.run
            wait_s = left * cell.interval_s
            # A slow series still gives enough warning at its last sample but one.
            if wait_s <= LEAD_S or left == 1:
                waits.append(wait_s)
    # Half of the instances that it will take are a trend. The others' first bad samples are on their way.
    return max(sorted(waits)[:enough]) if waits and len(waits) * 2 >= enough else None


def _busy_deploy_due_in(need: Need, premise: Premise, seen: Observations, time: float) -> float | None:
    series, _ = series_of(need, premise, seen)
    newest = [seen.newest(one) for one in series[:INSTANCES_SAMPLED]]
    deploy, _ = seen.releases(need.target)
    if not newest or any(map(math.isnan, newest)) or time - deploy.ts > DEPLOY_WATCHED_S:
        return None
    # On average, a series' newest sample is half an interval old.
    interval_s = 2 * (max(deploy.ts, *newest) - statistics.median(newest))
    warning_s = interval_s * (seen.world.policy.conditions[premise.condition].samples - 1)
    return warning_s if warning_s < BUSY_DEPLOY_LEAD_S else None
