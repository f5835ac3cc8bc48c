"""The real gate and replicas, on random policies, as the checker judges them."""

from collections import Counter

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
