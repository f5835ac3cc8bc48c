"""How soon an action may become admissible, which is how much of a head start reasoning can get.

A reasoner call takes seconds, and a condition takes three samples. A vote counts if its call began after the
first of them, so reasoning during the other two leaves the votes standing when the slot opens. It also spends
calls on symptoms that fade, so a replica starts no earlier than it must. `journal/honest-votes.md` has the
numbers.
"""

from typing import NamedTuple

from galewatch.evidence.premises import Premises

LEAD_S = 4.0
"""A head start of this long hides nearly every call."""


class Forecast(NamedTuple):
    due_s: float
    """From the last sample until the premises would hold."""
    began: int
    """Where the episode will have begun, if it goes on like this."""


def forecast(found: Premises) -> Forecast | None:
    """None if it is too early to reason."""
    seen, due_s, began = found.seen, 0.0, 0
    for census in found.censuses:
        premise, enough = census.premise, census.enough
        samples = seen.world.policy.conditions[premise.condition].samples
        coming = [(0.0, one.since, one.began) for one in found.witnesses(census)]
        for series in census.instances:
            for reading in seen.pods(series, premise.condition):
                if reading.toward == premise.state and census.is_on_version(series, reading):
                    left = samples - reading.run
                    # A slow series still gives enough warning at its last sample but one.
                    if left * reading.interval_s <= LEAD_S or left == 1:
                        coming.append((left * reading.interval_s, _NOT_YET, reading.run_began))
        if len(coming) < enough:
            return None
        first = sorted(coming)[:enough]
        due_s, began = max(due_s, first[-1][0]), max(began, *(position for _, _, position in first))
    return Forecast(due_s, began)


_NOT_YET = 2**63
