"""A condition with `any`."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.deploys import census
from galewatch.evidence.event import Event
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, Site, policy_of

EITHER = """
signals: {heat: {of: host}, ecc: {of: host}}
conditions:
  bad: {any: [hot, flaky]}
  hot: {signal: heat, fires: {above: 10}, clears: {below: 1}}
  flaky: {signal: ecc, fires: {above: 10}, clears: {below: 1}}
"""


@pytest.mark.parametrize(
    ("heat", "ecc", "state"),
    [
        ("bad", "well", "firing"),
        ("silent", "bad", "firing"),
        ("never", "bad", "firing"),
        ("well", "well", "clear"),
        ("never", "well", "clear"),
        ("well", "silent", "unknown"),
        ("never", "silent", "unknown"),
    ],
)
def test_it_fires_with_one_member_and_is_clear_only_with_all_that_have_reported(heat, ecc, state):
    gateway = Gateway(EITHER)
    for wanted, value, pause_s in ("silent", 0, 200), ("well", 0, 0), ("bad", 50, 0):
        for signal in [signal for signal, its in (("heat", heat), ("ecc", ecc)) if its == wanted] * 3:
            gateway.sample("lines", signal, value)
        gateway.expire(pause_s)
    assert gateway.states()["bad"] == state


@pytest.mark.parametrize("narrow_max", [16, 0])
def test_an_undo_waits_for_every_member_and_the_votes_stand_ready(narrow_max, monkeypatch):
    monkeypatch.setattr(census, "NARROW_SERIES_MAX", narrow_max)
    site = Site(EITHER + DRAINS)
    for heat, ecc in [(0, 50)] * 4 + [(50, 50)] * 4 + [(50, 0)] * 6 + [(0, 0)] * 6:
        site.report("ecc", 3, 3, h1=ecc, h2=ecc)
        site.send([Event(site.time, "heat", host="h1", value=heat)])
    expected = {"drain h1": 9, "drain h2": 9, "undrain h2": 33, "undrain h1": 51}
    assert site.acted() == pytest.approx(expected, abs=0.2)


@pytest.mark.parametrize("pod", [None, "pod"])
def test_instances_that_fail_in_different_ways_add_up(pod):
    action = "actions: {restart: {target: service, when: [{condition: bad, is: firing}]}}"
    site = Site(EITHER.replace("of: host", "of: instance") + action)
    failing = {("cart", "h0", "heat"), ("cart", "h2", "ecc"), ("blog", "h0", "heat"), ("blog", "h0", "ecc")}
    for _ in range(6):
        site.wait(1)
        site.send(
            [
                Event(
                    site.time,
                    signal,
                    service,
                    host,
                    value=50 * ((service, host, signal) in failing),
                    instance=its,
                )
                for service in ("cart", "blog")
                for host in ("h0", "h2", "h4")
                for signal, its in (("heat", None), ("ecc", pod))
            ]
        )
    assert list(site.acted()) == ["restart cart"]


def test_splitting_a_condition_into_members_is_no_recovery():
    whole = (
        "signals: {all: {of: host}}\nconditions: {bad: {signal: all, fires: {above: 10}, clears: {below: 1}}}"
    )
    gateway = Gateway(whole + DRAINS)
    for _ in range(3):
        gateway.sample("lines", "all", 50)
    gateway.edit(policy_of(EITHER + DRAINS))
    assert gateway.states()["bad"] == "unknown"


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("[hot, flaky]", "[]", "conditions.bad.any: name at least one"),
        ("[hot, flaky]", "[cold, flaky]", r"conditions.bad.any\[0\]: 'cold' is not declared"),
        ("[hot, flaky]", "[hot, bad]", r"conditions.bad.any\[1\]: bad has `any` itself"),
        ("[hot, flaky]", "[hot], samples: 3", "conditions.bad.samples: `any` takes the place"),
        ("ecc: {of: host}", "ecc: {of: tenant}", r"any\[1\]: flaky is about a tenant, and hot about a host"),
        ("signal: ecc, ", "", "conditions.flaky.signal: this field is required"),
        (
            "drain: {target: host, when",
            "drain: {target: host, reverts_deploy_within_s: 9, when",
            "each member",
        ),
    ],
)
def test_one_that_cannot_work_is_refused(old, new, message):
    with pytest.raises(InvalidInput, match=message):
        policy_of((EITHER + DRAINS).replace(old, new))
