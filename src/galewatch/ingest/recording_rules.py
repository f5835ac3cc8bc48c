"""Tells a recording rule from a scrape, where its name does not.

A rule that runs more often than the scrape repeats one reading, so its runs must span more time. Remote write
does not say which series are rules, but there are three signs of one:

- It lacks `job` or `instance`, which every scrape adds.
- It keeps a beat of its own. A scrape gives one timestamp to all its samples and to its target's `up`.
- Where `up` is not sent: it keeps one beat for several targets. Prometheus spreads their scrapes apart.

A rule's timestamps are a whole interval apart to the millisecond, which a late scrape's are not. To take a
scrape for a rule only delays an action. Each machine goes by the requests that it has seen itself.
"""

from collections.abc import Hashable, Iterable
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.frames.variants import Origin
from galewatch.ingest.series import SAMPLED, UP, Traits
from galewatch.native.library import Floats, Integers
from galewatch.policy.sites.names import entry_at

KEYS_MAX = 200_000
TIMES_KEPT = 4
TRUSTED_MS = 600_000
"""For this long, a target's last `up` says when it is scraped."""
JITTER_MS = 2
"""Prometheus puts a scrape that is no later than this exactly on its schedule."""
BEAT_MS = 100
"""Every interval that people choose is a multiple of this."""

Times = tuple[int, ...]
"""The last few timestamps of something, in order, in milliseconds."""


class _Timeline(dict[Hashable, Times]):
    def note(self, key: Hashable, at: int) -> Times:
        if key not in self and len(self) >= KEYS_MAX:
            self.clear()
        self[key] = times = tuple(sorted({*self.get(key, ()), at})[-TIMES_KEPT:])
        return times


class RuleDetector:
    def __init__(self) -> None:
        self._scrapes = _Timeline()
        """Of each target's `up`."""
        self._unscraped = _Timeline()
        """Of a target's samples of one metric that were out of step with its `up`."""
        self._shared = _Timeline()
        """Of a metric's samples that several targets had at once."""

    def hear_up(self, labels: dict[str, str], ts: float, site: str = "") -> None:
        """Of a sample that came to another gateway."""
        if (job := labels.get("job")) and (address := labels.get("instance")):
            self._scrapes.note(hash((entry_at(job, site), address)), round(min(max(ts, 0), 1e12) * 1000))

    def mark(self, variants: Integers, traits: Traits, ts: Floats) -> None:
        """Changes the origin in the variants of those rows that are rules."""
        are_rules = self.are_rules(traits, ts)
        variants[are_rules] = variants[are_rules] & ~Origin.SCRAPE | Origin.RULE

    def are_rules(self, traits: Traits, ts: Floats) -> NDArray[np.bool_]:
        """For each row of a request from Prometheus."""
        flags, targets, metrics = traits["flags"], traits["target"], traits["metric"]
        ms, is_sampled = np.rint(ts.clip(0, 1e12) * 1000).astype(np.int64), flags & SAMPLED != 0
        is_up = (flags & UP != 0) & (targets != 0)
        scrapes = set(zip(targets[is_up].tolist(), ms[is_up].tolist(), strict=True))
        for target, at in scrapes:
            self._scrapes.note(target, at)

        are_rules: NDArray[np.bool_] = is_sampled & (targets == 0)
        lacks_up = is_sampled & (targets != 0)
        rows = np.flatnonzero(lacks_up) if self._scrapes else np.empty(0, np.int64)
        for row, target, at in zip(rows.tolist(), targets[rows].tolist(), ms[rows].tolist(), strict=True):
            if (target, at) in scrapes:
                lacks_up[row] = False
            elif (times := self._scrapes.get(target)) and at - times[-1] < TRUSTED_MS:
                lacks_up[row] = False
                are_rules[row] = self._keeps_own_beat((target, metrics.item(row)), at, times)
        rows = np.flatnonzero(lacks_up)
        rows = rows[np.argsort(metrics[rows])]
        for its in np.split(rows, np.flatnonzero(np.diff(metrics[rows])) + 1) if len(rows) else ():
            are_rules[its] = self._keeps_shared_beat(metrics.item(its[0]), targets[its], ms[its])
        return are_rules

    def _keeps_own_beat(self, series: Hashable, at: int, scrapes: Times) -> bool:
        """One sample out of step proves nothing: its `up` may come in the next request."""
        if _is_in_step(at, scrapes):
            return False
        others = [time for time in self._unscraped.note(series, at) if time != at][-1:]
        return any(_share_a_beat([time, at]) and not _is_in_step(time, scrapes) for time in others)

    def _keeps_shared_beat(self, metric: int, targets: Integers, ms: Integers) -> bool:
        if (ms % BEAT_MS != ms[0] % BEAT_MS).any():
            return False
        times = np.unique(ms)[-TIMES_KEPT:].tolist()
        if len(np.unique(targets[ms == times[-1]])) > 1:
            for at in times:
                self._shared.note(metric, at)
        shared = self._shared.get(metric, ())[-3:]
        return len(shared) == 3 and _share_a_beat([*shared, *times])


def _share_a_beat(times: Iterable[int]) -> bool:
    return len({time % BEAT_MS for time in times}) == 1


def _is_in_step(at: int, scrapes: Times) -> bool:
    """A gateway may see only some scrapes, so any whole number of seconds from one is in step too."""
    interval = min([1000, *(later - earlier for earlier, later in pairwise(scrapes))])
    return any((at - time + JITTER_MS) % interval <= 2 * JITTER_MS for time in scrapes)
