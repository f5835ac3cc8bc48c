"""A person's action on an instance is checked against the inventory (bug 2631)."""

import pytest

from galewatch.gate import records
from tests.runbooks.test_items import CRASHING, Fleet
from tests.runbooks.test_own_series import crashes


@pytest.fixture
def site():
    site = Fleet(f"replace: {{{CRASHING}}}")
    site.place(a="h0", b="h2")
    return site


@pytest.mark.parametrize(("instance", "host"), [("a", "nowhere"), ("a", "h2"), ("nobody", "h0"), ("", "h0")])
def test_one_that_is_not_on_that_host_is_refused(site, instance, host):
    answer = site.act("replace", "cart", instance=instance, host=host)
    assert answer.message == f"params: cart has no instance {instance!r} on {host!r}"


@pytest.mark.parametrize("is_held", [False, True])
def test_one_on_its_true_host_is_taken_unless_that_is_held(site, is_held):
    if is_held:
        site.order(records.Hold("host", "h0", True))
    answer = site.act("replace", "cart", instance="a", host="h0")
    assert site.decisions[answer.decision - 1].outcome == ("blocked" if is_held else "act")


@pytest.mark.parametrize(("pod", "outcome"), [("a", "blocked"), ("b", "act")])
def test_a_hold_covers_an_unlisted_pod_whose_samples_put_it_on_that_host(pod, outcome):
    """Bug 3145."""
    site = Fleet(f"replace: {{{CRASHING}}}")
    site.order(records.Hold("host", "h0", True))
    crashes(site, 10, "pod", a=1)
    answer = site.act("replace", "cart", instance=pod, host="h2")
    assert site.decisions[answer.decision - 1].outcome == outcome
