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

LEAD_S = 4.0
"""A head start of this long hides nearly every call."""
DEPLOY_LEAD_S = 2.0
"""Less than for a symptom, since most deploys are healthy."""
DEPLOY_WATCHED_S = 10.0
INSTANCES_SAMPLED = 15


def due_in(need: Need, seen: Observations, time: float) -> float | None:
    """Seconds from the last sample until the premises would hold. None if it is too early to reason."""
    action = seen.world.policy.actions[need.kind]
    waits = [
        wait for premise in action.when if (wait := _premise_due_in(need, premise, seen, time)) is not None
    ]
    if len(waits) == len(action.when):
        return max(waits)
    if action.undoes is not None:
        return 0.0  # What is in force will be undone some day, and its hold-down is free time.
    if action.reverts_deploy_within_s is not None:
        return _deploy_due_in(need, action.when[0], seen, time)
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
            # A slow series still gives enough warning at its last sample but one.
            if left * cell.interval_s <= LEAD_S or left == 1:
                waits.append(left * cell.interval_s)
    # Half of the instances that it will take are a trend. The others' first bad samples are on their way.
    return max(sorted(waits)[:enough]) if waits and len(waits) * 2 >= enough else None


def _deploy_due_in(need: Need, premise: Premise, seen: Observations, time: float) -> float | None:
    """Where errors would give too little warning, the deploy itself must serve as one."""
    series, _ = series_of(need, premise, seen)
    newest = [seen.newest(one) for one in series[:INSTANCES_SAMPLED]]
    deploy, _ = seen.releases(need.target)
    if not newest or any(map(math.isnan, newest)) or time - deploy.ts > DEPLOY_WATCHED_S:
        return None
    # On average, a series' newest sample is half an interval old.
    interval_s = 2 * (max(deploy.ts, *newest) - statistics.median(newest))
    run_s = interval_s * (seen.world.policy.conditions[premise.condition].samples - 1)
    return run_s if run_s < DEPLOY_LEAD_S else None
