"""However a true history of deploys is delayed, repeated and relabelled, a version that was good is never
called bad, nor a bad one good. It may be unknown. `histories.py` writes the histories."""

import math
import random
from collections import Counter

import pytest

from galewatch.evidence.deploys.releases import changes
from galewatch.evidence.frames.variants import Origin, variant
from tests.evidence.histories import ALL_LAGS, SAMPLE_LAG_S_MAX, Fold, arrivals, story


class Relabelled(Fold):
    """From some date on, another server scrapes a host's samples."""

    def __init__(self, told, r):
        super().__init__(told)
        start, end = told.stints[0].start, told.stints[-1].start
        self._moves_at = [r.choice([math.inf, r.uniform(start, end)]) for _ in range(told.width)]

    def sample(self, now, signal, turn, host, ts, value):
        super().sample(now, signal, turn, host, ts, value)
        if signal != "alert":
            scraper = {"job": "new" if ts >= self._moves_at[host] else "old"}
            row = self.waiting.pop()
            self.waiting.append((*row[:3], variant(Origin.SCRAPE, {"route": "/"}, None, scraper), *row[4:]))


def with_repeats(arrived, r):
    """Some samples and notices are sent again, as after a lost answer."""
    share = r.choice([0, 0.1, 1])
    again = [
        (max(time, min(time + r.uniform(0, 20), what[3 * (kind == "sample")] + SAMPLE_LAG_S_MAX)), kind, what)
        for time, kind, what in arrived
        if kind in ("sample", "notice") and r.random() < share
    ]
    return sorted(arrived + again, key=lambda event: event[0])


def truth(stint):
    if stint.kind in ("mute", "brief"):
        return "unproven"
    is_good = stint.is_retracted or (stint.kind in ("good", "heals") and stint.has_healed)
    return "good" if is_good else "bad"


def call(verdict):
    def are_its(failures):
        return any(
            one.version in (None, verdict.version) and verdict.start <= one.came_by for one in failures
        )

    if are_its(verdict.failing):
        return "bad"
    return "good" if verdict.heard and not are_its(verdict.doubted) else "unknown"


def calls(seed):
    """Each replaced version's truth, and what it was called at every second once all orders had come."""
    told, r = story(seed), random.Random(f"never cross {seed}")
    arrived, told_at = arrivals(told, ALL_LAGS, r)
    fold, second = Relabelled(told, r), math.floor(arrived[0][0])
    # The fold knows of no rollback, so it has no verdict that ends at one.
    kinds = [*(one.kind for one in told.stints), "restored"]
    found = {one.version: (truth(one), []) for one in told.stints[: kinds.index("restored") - 1]}
    for time, kind, what in with_repeats(arrived, r):
        if time > told.stints[-1].start + 300:
            break
        while second + 1 <= time:
            second += 1
            if fold.waiting or second >= told_at:
                fold.step(second)
            for notice in changes(fold.observations.notices("s"))[: len(found)] if second >= told_at else ():
                if notice.before and notice.before.version in found:
                    found[notice.before.version][1].append(call(notice.before))
        getattr(fold, kind)(time, *what)
    return [one for one in found.values() if one[1]]


CROSSED = {"good": "bad", "bad": "good", "unproven": "good"}


@pytest.mark.parametrize("first", range(5700, 5780, 40))
def test_no_verdict_crosses_between_good_and_bad(first):
    is_decided = Counter()
    for seed in range(first, first + 40):
        for true, called in calls(seed):
            assert CROSSED[true] not in called, seed
            is_decided[called[-1] == true] += true != "unproven"
    assert is_decided[True] >= max(40, 0.95 * is_decided.total())
