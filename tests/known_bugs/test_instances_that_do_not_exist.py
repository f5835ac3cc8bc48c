"""A person's action on an instance is not checked against the inventory."""

from galewatch.gate import records
from tests.known_bugs.staging import given, with_control
from tests.runbooks.test_items import CRASHING, Fleet


def cart():
    site = Fleet(f"replace: {{{CRASHING}}}")
    site.place(a="h0", b="h2")
    return site


def is_taken(site, **params):
    answer = site.act("replace", "cart", **params)
    return not answer.error and site.decisions[answer.decision - 1].outcome == "act"


@with_control("host", "h0", "nowhere", "bug 2631: `act` takes an instance's host on trust")
def test_an_instance_is_acted_on_only_on_a_host_that_exists(host):
    assert is_taken(cart(), instance="a", host=host) == (host == "h0")


@with_control("host", "h0", "h2", "bug 2631: `act` takes an instance's host on trust")
def test_the_hold_on_an_instances_host_binds_whatever_host_is_named(host):
    site = cart()
    given(not site.order(records.Hold("host", "h0", True)).error)
    assert not is_taken(site, instance="a", host=host)
