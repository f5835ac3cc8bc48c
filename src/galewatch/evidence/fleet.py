"""The little that a fold of some partitions must know of the whole fleet.

Every few seconds of log time, each shard surveys its own slice. The dealer merges the surveys, and all go
by the result until the next. So do the workers, which get it in their updates. A fold that has the whole
fleet and no dealer *stands alone*, and also takes surveys of its own.

Invariant: the merged view does not depend on how partitions were shared out. So each field is a count by
partition, a union or a maximum.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from functools import reduce

import msgspec
import numpy as np

from galewatch.evidence.conditions.arrivals import Arrivals
from galewatch.policy.schema import Policy, Target

SURVEY_EVERY_S_MAX, SURVEY_EVERY_S_MIN = 5.0, 0.25
SURVEYS_PER_WAIT = 20
"""In the shortest wait of a policy that rests on them."""
SLOT, SIGN = np.dtype("<i4"), np.dtype("<f8")
HeldUp = dict[str, dict[Target, dict[str, float]]]
"""By signal and target."""


class FleetView(msgspec.Struct, frozen=True, omit_defaults=True):
    counts: dict[str, dict[int, int]] = {}
    """By partition: its services, its instances, and how much of each ration it wants. None is zero."""
    further_rows: dict[str, int] = {}
    """By signal: the rows that are not the first of their series."""
    awaited: dict[Target, bytes] = {}
    """The rising slots of the hosts and tenants whose signs of life matter. All slices have the same."""
    signs: dict[Target, bytes] = {}
    """The sign of life of each of those. See `conditions/signs_of_life.py`."""
    arrivals: dict[str, Arrivals] = {}
    """By `entry_at` of a condition that has `silent_for_s`, and a site."""
    is_late: bool = False
    """It is shared some rounds after it was taken. See `gate/dealer/surveys.py`."""
    held_up: HeldUp = {}
    """The dealer adds this: when each target's heartbeats were last kept out. See `gate/state/holdups.py`."""


class PendingSurvey(msgspec.Struct, frozen=True):
    """The shards have been asked for it, and do not go by it yet."""

    due_at: float
    has_signs: bool
    view: FleetView | None = None
    """None while the answers are on their way."""
    is_backed_up: bool = False
    """As in the shards' answers."""


def survey_every_s(policy: Policy) -> float:
    wait_s = min(policy.unknown_after_s, policy.resolved_for_s or policy.unknown_after_s)
    wait_s = min([wait_s, *(one.silent_for_s for one in policy.conditions.values() if one.silent_for_s)])
    return min(max(wait_s / SURVEYS_PER_WAIT, SURVEY_EVERY_S_MIN), SURVEY_EVERY_S_MAX)


def is_due(policy: Policy, before: float, time: float) -> bool:
    """Whether a survey falls between two log times."""
    every_s = survey_every_s(policy)
    return before // every_s != time // every_s


def surveyed(ask_shards: Callable[[dict[Target, bytes]], Sequence[FleetView]]) -> FleetView:
    """Returns the view of the whole fleet. If a shard awaits signs of life, all are then asked for those."""
    view = merged(ask_shards({}))
    return merged(ask_shards(view.awaited)) if view.awaited else view


def _union(slots: Iterable[bytes]) -> bytes:
    return np.unique(np.frombuffer(b"".join(set(slots)), SLOT)).tobytes()


def merged(views: Sequence[FleetView]) -> FleetView:
    """Of one survey from each shard, all taken at one position."""
    first = views[0]
    if len(views) == 1:
        return first
    awaited_sorts = sorted({of for view in views for of in view.awaited})
    return FleetView(
        {
            name: dict(sorted(sum((Counter(one.counts[name]) for one in views), Counter[int]()).items()))
            for name in first.counts
        },
        {signal: sum(one.further_rows[signal] for one in views) for signal in first.further_rows},
        {of: _union(view.awaited.get(of, b"") for view in views) for of in awaited_sorts},
        {
            of: reduce(np.maximum, (np.frombuffer(view.signs[of], SIGN) for view in views)).tobytes()
            for of in first.signs
        },
        {
            entry: max(view.arrivals.get(entry, Arrivals()) for view in views)
            for entry in sorted({entry for view in views for entry in view.arrivals})
        },
    )
