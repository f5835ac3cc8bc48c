"""A trace keeps only the ends of each stretch of samples, which must cost no rollback that they allow."""

import random
from itertools import accumulate, pairwise

from galewatch.evidence.deploys.traces import Stretch
from galewatch.gate import records
from galewatch.native.layouts import CLEAR, FIRING
from tests.check.test_stories import Story
from tests.evidence.histories import outcome


def test_a_version_that_came_and_went_between_two_bad_samples_is_passed_over():
    story = Story()
    for value in 0.0, 0.0, 0.0, 0.1:
        story.wait(1)
        story.errors(value, 1)
    story.deploy("v2")
    story.deploy("v3")
    story.order(records.Stop(stopped=True))
    for _ in range(10):
        story.wait(1)
        story.errors(0.1, 1)
    story.deploy("v3")
    story.wait(1)
    story.order(records.Stop(stopped=False))
    assert story.taken() == [("rollback_deploy", "v1")]


def test_a_stretch_never_skips_a_period_that_has_one_of_its_samples():
    r, skipped = random.Random(157), 0
    for _ in range(5000):
        jitter = r.choice([0, 0.01, 0.5])
        dates = list(accumulate(1 + r.uniform(0, jitter) for _ in range(r.randint(2, 12))))
        gap_s = max(later - one for one, later in pairwise(dates))
        start = r.choice([r.choice(dates), r.uniform(0, dates[-1])])
        end = start + r.uniform(0.01, 1.5)
        if Stretch(dates[0], dates[-1], 1, gap_s, len(dates), FIRING, CLEAR).skips(start, end):
            assert not any(start <= ts < end for ts in dates)
            skipped += 1
    assert skipped > 300


def test_a_version_whose_run_was_cut_by_repeated_notices_and_then_merged_is_passed_over():
    assert outcome(846750) == "right"
