"""Whether one instance's samples leave it open how a version stood when it was replaced."""

import enum
import math
from itertools import pairwise, takewhile

from galewatch_lab.check.evidence.instances import LONG_AGO, Member, Moment
from galewatch_lab.check.evidence.stretch import Stretch, count_before, count_between
from galewatch_lab.check.policy import Condition

LATE_S, SCRAPE_S, MOMENT_S = 120.0, 15.0, 5.0
MOMENT_WAITED_S = 10.0


class Tells(enum.Enum):
    WELL = enum.auto()
    """It had a sample that was not bad, and no others are to come that could make a run."""
    FIRING = enum.auto()
    NOTHING = enum.auto()
    TOO_FEW = enum.auto()
    """All its samples were bad."""
    AWAITED = enum.auto()
    TOO_LATE = enum.auto()
    """It was listed so late that its first samples may have found no series."""
    BLURRED = enum.auto()
    """It has samples from before it was listed, or after it left. The checker does not follow those."""


def tells(
    member: Member, kept: Stretch, condition: Condition, start: Moment, end: Moment, time: float
) -> tuple[Tells, float]:
    """Also returns the log time up to which that holds, if all further samples are dated after `end` and
    follow one that is. If it is well by its later samples alone, then none of them may be bad either."""
    replaced = end.date
    end, (low, high) = min(end, member.left), condition.fires.interval
    samples, bad = kept.valued, kept.within((low, high))
    count = count_before(samples, end)
    before = samples[max(0, count - max(4, condition.samples)) : count]  # No earlier one matters.
    are_bad = [low < each.value < high for each in before]
    was_listed_late = start.date > -math.inf and member.joined.date + SCRAPE_S > replaced
    if not samples and member.was_ever_ready and -math.inf < start.date < replaced - MOMENT_S:
        if was_listed_late:
            return Tells.TOO_LATE, math.inf
        if time <= (until := member.joined.date + SCRAPE_S + LATE_S):
            return Tells.AWAITED, until
    if samples and not before and member.version and was_listed_late:  # Its later samples speak for it.
        return Tells.BLURRED if bad else Tells.WELL, math.inf
    if before and count == len(samples):
        last, gaps = before[-1].date, [b.date - a.date for a, b in pairwise(before[-4:])]
        gaps = gaps or [SCRAPE_S / condition.samples]  # One sample is good for a usual scrape.
        alike = len(list(takewhile(lambda is_bad: is_bad == are_bad[-1], reversed(are_bad))))
        is_steady = alike >= min(condition.samples, len(before)) and before[-1][:2] > start
        # How long it would have taken to send the samples that could change its state.
        needed_s = min(gaps) * max(0, condition.samples - alike)
        if end.date - last >= (max(gaps) * condition.samples if is_steady else needed_s) - 1e-6:
            was_well_lately = is_steady and not are_bad[-1] and end.date - last < MOMENT_S
            late_s = 0 if was_well_lately else max([SCRAPE_S, *gaps]) + LATE_S
            if time <= (until := max(last + late_s, end.date + (MOMENT_WAITED_S if was_well_lately else 0))):
                return Tells.AWAITED, until
    first = Moment(-math.inf, 0) if member.version and member.joined == LONG_AGO else start
    own, own_bad = count_between(samples, first, end), count_between(bad, first, end)
    return Tells.NOTHING if not own else Tells.TOO_FEW if own_bad == own else Tells.WELL, math.inf
