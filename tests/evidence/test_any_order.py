"""A rollback goes to the same version, in whichever order the evidence comes. See `histories.py`."""

from collections import Counter

import pytest

from tests.evidence.histories import ALL_LAGS, SHORT_LAGS, outcome, story


@pytest.mark.parametrize("first", range(0, 200, 50))
def test_with_lags_of_two_minutes_no_rollback_is_wrong_or_missed_in_silence(first):
    found = Counter(outcome(seed, ALL_LAGS) for seed in range(first, first + 50))
    assert (found["wrong"], found["silent"]) == (0, 0)
    assert found["right"] >= 49


@pytest.mark.parametrize("first", range(0, 200, 50))
def test_with_lags_of_seconds_every_rollback_is_right(first):
    for seed in range(first, first + 50):
        # A listed instance that has fallen silent may only be late, and is waited for.
        may_wait = any(stint.kind == "dies" for stint in story(seed).stints)
        assert outcome(seed, SHORT_LAGS) in ("right", *["late"] * may_wait), seed


@pytest.mark.parametrize("seeds", [range(50), range(50, 100), (3000065, 3000133, 3000449)])
def test_with_a_notice_that_names_no_version_no_rollback_is_wrong_or_missed_in_silence(seeds):
    assert {outcome(seed, has_hole=True) for seed in seeds} <= {"right", "late", "paged"}


ONCE_WRONG = 1266, 1976, 2310, 2356, 2394, 2778, 3310, 6642, 7784, 7931, 8938, 10091, 204113
ONCE_WRONG += 304436, 320501, 326297, 333215, 430092, 432042, 515623, 537622, 550584, 551690, 818322, 846750
BEHIND_AN_INVENTORY = 3517, 10575, 11459, 20093, 110713


@pytest.mark.parametrize("seed", ONCE_WRONG + BEHIND_AN_INVENTORY)
@pytest.mark.parametrize("lags", [SHORT_LAGS, ALL_LAGS])
def test_a_history_that_once_went_wrong_does_not(seed, lags):
    assert outcome(seed, lags) not in ("wrong", "silent")


@pytest.mark.parametrize("seed", [920004, 920014, 920060, 920077, 920087, 920141, 920173, 920237])
def test_silent_instances_lead_to_no_rollback_to_a_version_that_failed(seed):
    assert outcome(seed, has_silence=True) == "right"
