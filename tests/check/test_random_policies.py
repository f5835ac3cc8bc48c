"""The real gate and replicas, on random policies, as the checker judges them."""

from collections import Counter

import pytest

from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse


def test_every_declared_rule_holds_and_every_need_is_decided():
    judged = Counter()
    for seed in range(18):
        verdict = judge(rehearse(seed).record())
        assert verdict.violations == [], f"python -m tests.check.rehearsed {seed} {seed}"
        judged.update(verdict.judged)
    checks = (
        "COMPATIBLE ADMISSIBLE LOOK_ALIKE MAJORITY NEED_DECIDED LIMIT_PAGES BLOCKED_PAGES ONLY_LOOK_ALIKES"
    )
    assert min(judged[check] for check in checks.split()) >= 5


def test_the_same_holds_with_labelled_series_and_retractions():
    for seed in range(3):
        verdict = judge(rehearse(seed, labels=True).record())
        assert verdict.violations == [], f"python -m tests.check.rehearsed {seed} {seed} labels"
        assert verdict.judged["ADMISSIBLE"]


@pytest.mark.parametrize(
    ("seed", "instances"),
    [
        (9018, False),
        (9040, False),
        (9052, False),
        (9071, False),
        (9029, True),
        (9143, True),
        (9154, True),
        (9062, True),
        (9101, True),
    ],
)
def test_seeds_on_which_the_gate_and_the_checker_once_disagreed(seed, instances):
    assert judge(rehearse(seed, instances=instances).record()).violations == []
