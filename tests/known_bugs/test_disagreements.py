"""Histories that the gate and the checker read differently."""

import pytest

from galewatch.lab.check.api import Instance, Patch, Service
from galewatch.lab.check.judge import judge
from tests.check.rehearsed import rehearse
from tests.check.test_stories import Story


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 620: the checker counts that deploy twice")
def test_620_a_late_notice_dates_a_version_that_the_inventory_told_of():
    assert judge(rehearse(108, rivals=True).record()).violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 622: see its entry in the journal")
@pytest.mark.parametrize(("seed", "option"), [(302, "instances"), (305, "instances"), (304, "blinks")])
def test_622_the_gate_and_the_checker_agree_on_verdicts_and_budgets(seed, option):
    assert judge(rehearse(seed, **{option: True}).record()).violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 624: silent instances dilute a verdict")
def test_624_a_version_that_failed_on_two_of_three_pods_is_not_gone_back_to():
    story = Story()

    def runs(version, *pods):
        instances = [Instance(pod, f"h{at}", version) for at, pod in enumerate(pods)]
        story.change(Patch(services=[Service("web", "g1", "t", [], "v1").listing(instances)]))

    def errors(value, *pods):
        story.samples("error_rate", value, 3, *({"service": "web", "instance": pod} for pod in pods))

    runs("v1", "a", "b", "c")
    story.wait(1)
    errors(0.0, "a", "b", "c")
    errors(0.5, "a", "b")
    errors(0.0, "c")
    story.deploy("v2")
    story.wait(2)
    runs("v2", "d", "e", "f")
    errors(0.5, "d", "e", "f")
    assert story.taken() == []
