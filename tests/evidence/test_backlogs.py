"""An exporter with no stale markers restarts while its samples are held up past the silence limit."""

import random

import pytest

from tests.evidence.stage import Stage
from tests.evidence.test_debts import scrape
from tests.evidence.test_successors import BAD, GOOD


def is_paid(old_until_s, new_from_s, order=sorted):
    """Both times count from the start of a backlog of ten minutes."""
    stage = Stage()
    scrape(stage, {BAD: 50}, times=5)
    stage.expire(after_s=600)
    old = [(at_s, BAD, 50) for at_s in range(10, old_until_s + 1, 10)]
    for at_s, variant, value in order(old + [(at_s, GOOD, 0) for at_s in range(new_from_s, 600, 10)]):
        scrape(stage, {variant: value}, gap_s=0, ago_s=600 - at_s)
    stage.restart()
    is_clear = scrape(stage, {GOOD: 0}, times=15, gap_s=10) == "clear"
    assert stage.observations.lost_firing(stage.time) == ([] if is_clear else [stage.series()])
    return is_clear


@pytest.mark.parametrize(("old_until_s", "new_from_s"), [(0, 10), (200, 230), (470, 500)])
def test_an_exporter_that_restarts_during_a_backlog_is_followed(old_until_s, new_from_s):
    assert is_paid(old_until_s, new_from_s)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("old_until_s", "new_from_s"), [(200, 100), (0, 200), (200, 400)])
def test_one_that_began_beside_it_or_long_after_pays_nothing_in_any_order(old_until_s, new_from_s, seed):
    order = (lambda each: random.Random(seed).sample(each, len(each))) if seed else sorted
    assert not is_paid(old_until_s, new_from_s, order)
