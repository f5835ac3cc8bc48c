"""A drained host whose condition is unknown: the page says whether it is silent, or only undecided."""

import pytest

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.policy.parse import default_policy_text

SILENT, UNSETTLED = "silent under drain_host", "unsettled under drain_host"


def report(rig, value, seconds):
    """Returns every page about the drain that stood meanwhile."""
    seen = set()
    for _ in range(seconds // 5):
        rig.send("hw_errors", value, host="h5")
        rig.wait(5)
        seen |= standing(rig)
    return seen


def standing(rig):
    return rig.pages.keys() & {SILENT, UNSETTLED}


def raise_threshold(rig):
    rig.configure(default_policy_text().replace(b"above: 10}", b"above: 20}"))


def retract_all(rig):
    rig.record(records.Retract("hw_errors", {"host": "h5"}, Retraction([], 1, rig.head, rig.time)))


@pytest.fixture(autouse=True)
def drained(rig):
    report(rig, 12, 50)
    rig.do("drain_host", "h5")


@pytest.mark.parametrize("unsettle", [raise_threshold, retract_all])
def test_a_host_that_reports_between_the_thresholds_is_not_called_silent(rig, unsettle):
    unsettle(rig)
    assert report(rig, 5, 50) == set()
    assert report(rig, 5, 150) == {UNSETTLED}
    report(rig, 50, 15)
    assert not standing(rig)


def test_the_page_follows_the_host_into_silence_and_back(rig):
    raise_threshold(rig)
    report(rig, 12, 70)
    rig.wait(121)
    assert standing(rig) == {SILENT}
    report(rig, 12, 40)
    assert SILENT not in standing(rig)
    report(rig, 12, 70)
    assert standing(rig) == {UNSETTLED}
