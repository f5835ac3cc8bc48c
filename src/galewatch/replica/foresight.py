"""How soon an action may become admissible, which is how much of a head start reasoning can get.

A reasoner call takes seconds, and a condition takes three samples. Reasoning during those samples, or during
a hold-down, leaves the votes standing when the slot opens. It also spends calls on symptoms that fade, so a
replica starts no earlier than it must. `journal/head-start.md` has what each trigger gains and costs.
"""

import math
import statistics
from typing import NamedTuple

from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import series_of
from galewatch.policy.schema import Premise
from galewatch.policy.world import Need

LEAD_S = 4.0
"""A head start of this long hides nearly every call."""
RUSH_S = 1.0
"""With no more warning than this, a first bad sample is all the confirmation that there is time for."""
BUSY_DEPLOY_LEAD_S = 1.0
"""If errors would give less warning than this, the deploy itself is the warning."""
DEPLOY_WATCHED_S = 10.0
INSTANCES_SAMPLED = 15


class Outlook(NamedTuple):
    due_s: float
    """Until the premises would hold, if things go on as they are."""
    firm: bool
    """Whether it is worth all five replicas' calls, and not only the first line's."""


def outlook(need: Need, seen: Observations, time: float) -> Outlook | None:
    """None if it is too early to reason."""
    action = seen.world.policy.actions[need.kind]
    outlooks = [found for premise in action.when if (found := _premise_outlook(need, premise, seen, time))]
    if len(outlooks) == len(action.when):
        return _slowest(outlooks)
    if action.undoes is not None:
        return Outlook(0.0, True)  # What is in force will be undone some day, and its hold-down is free time.
    if action.reverts_deploy_within_s is not None and _is_busy_deploy(need, action.when[0], seen, time):
        return Outlook(BUSY_DEPLOY_LEAD_S, False)
    return None


def _premise_outlook(need: Need, premise: Premise, seen: Observations, time: float) -> Outlook | None:
    series, enough = series_of(need, premise, seen)
    samples = seen.world.policy.conditions[premise.condition].samples
    leaning = []
    for one in series:
        cell = seen.cells.get((one, premise.condition))
        if seen.state(one, premise.condition, time)[0] == premise.state:
            leaning.append(Outlook(0.0, True))
        elif cell and cell.runs and cell.toward == premise.state:
            left, passed_s = samples - cell.run, min(max(time - seen.newest(one), 0.0), cell.interval_s)
            warning_s = left * cell.interval_s
            # A slow series still gives enough warning at its last sample but one.
            if warning_s <= LEAD_S or left == 1:
                leaning.append(Outlook(warning_s - passed_s, left == 1 or warning_s <= RUSH_S))
    # Half of the instances that it will take are a trend. The others' first bad samples are on their way.
    return _slowest(sorted(leaning)[:enough]) if leaning and len(leaning) * 2 >= enough else None


def _slowest(outlooks: list[Outlook]) -> Outlook:
    return Outlook(max(outlook.due_s for outlook in outlooks), all(outlook.firm for outlook in outlooks))


def _is_busy_deploy(need: Need, premise: Premise, seen: Observations, time: float) -> bool:
    series, _ = series_of(need, premise, seen)
    newest = [seen.newest(one) for one in series[:INSTANCES_SAMPLED]]
    deploy, _ = seen.releases(need.target)
    if not newest or any(map(math.isnan, newest)) or time - deploy.ts > DEPLOY_WATCHED_S:
        return False
    # On average, a series' newest sample is half an interval old.
    interval_s = 2 * (max(deploy.ts, *newest) - statistics.median(newest))
    warning_s = interval_s * (seen.world.policy.conditions[premise.condition].samples - 1)
    return warning_s < BUSY_DEPLOY_LEAD_S
