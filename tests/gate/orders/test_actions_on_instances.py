"""A person's action on an instance is checked against the inventory (bug 2631)."""

import pytest

from galewatch.gate import records
from tests.gate.incidents.racks import RackRig
from tests.runbooks.test_items import CRASHING, Fleet
from tests.runbooks.test_own_series import crashes

PAY = (("team=pay",),)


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


def unlisted():
    return Fleet(f"replace: {{{CRASHING}}}")


def outcome_of(site, answer):
    return answer.error or site.decisions[answer.decision - 1].outcome


@pytest.mark.parametrize("value", [0, 1])
def test_an_unlisted_pod_is_where_its_samples_put_it(value):
    """Bugs 3145 and 5025."""
    site = unlisted()
    site.order(records.Hold("host", "h0", True))
    crashes(site, 10, "pod", a=value)
    assert "its samples come from h0" in site.act("replace", "cart", instance="a", host="h2").message
    assert outcome_of(site, site.act("replace", "cart", instance="a", host="h0")) == "blocked"


@pytest.mark.parametrize(("held", "outcome"), [("h0", "blocked"), ("h1", "act")])
def test_a_pod_that_nothing_places_may_be_on_any_of_its_services_hosts(held, outcome):
    site = unlisted()
    site.order(records.Hold("host", held, True))
    assert outcome_of(site, site.act("replace", "cart", instance="b", host="h2")) == outcome


def test_a_hold_on_another_host_does_not_cover_a_pod_that_its_samples_place():
    site = unlisted()
    site.order(records.Hold("host", "h2", True))
    crashes(site, 10, "pod", a=0)
    assert outcome_of(site, site.act("replace", "cart", instance="a", host="h0")) == "act"


@pytest.mark.parametrize(
    ("pod", "scope", "error"),
    [("s0-a", PAY, "invalid"), ("s0-a", None, "invalid"), ("unseen", PAY, "forbidden"), ("own", PAY, None)],
)
def test_a_request_cannot_name_another_services_instance(pod, scope, error):
    """Bug 5042."""
    rig = RackRig()
    pay = {"id": "pay", "group": "g", "tenant": "t", "version": "v1", "labels": {"team": "pay"}}
    rig.patch(services=[pay | {"hosts": ["a0", "a1"]}])
    rig.send("probe", 0, service="pay", host="a0", instance="own")
    request = records.Request("replace", "pay", rig.head, {"instance": pod, "host": "a0"}, scope=scope)
    assert rig.record(request).error == error
    assert rig.taken("replace") == ["pay"] * (error is None)
