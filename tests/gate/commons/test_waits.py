"""`wait_for`: one action at a time at a site, and only once its newest samples show that it is well again."""

import asyncio

import pytest

from galewatch.errors import InvalidInput
from galewatch.evidence.portrait import portray
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.dealer.members import matches_in_steps
from galewatch.gate.dealer.sites import inventory_in_steps, sizes
from galewatch.gate.view.listings import Selector
from galewatch.gateway.api.browse.search import find
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import parse_policy
from galewatch.policy.sites.replacing import before_and_after
from galewatch.policy.sites.stand_ins import STAND_IN, adding_stand_ins
from tests.gate.rig import Rig

POLICY = b"""format: 1
unknown_after_s: 1000
signals: {hw_errors: {of: host}, ceph: {of: site}, quota: {of: tenant}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  unwell: {signal: ceph, fires: {above: 1}, clears: {below: 1}}
  noisy: {signal: quota, fires: {above: 1}, clears: {below: 1}}
actions:
  drain: {target: host, when: [{condition: faulty, is: firing}]}
  undrain: {target: host, undoes: drain, when: [{condition: faulty, is: clear}]}
  throttle: {target: tenant, when: [{condition: noisy, is: firing}]}
rules:
  ceph_ok: {type: wait_for, actions: [drain], condition: unwell, pages_after_s: 100}
"""


class WaitRig(Rig):
    def __init__(self, policy=POLICY):
        super().__init__(policy)
        self.record(records.Change(records.pack_patch(adding_stand_ins([""]))))

    def ceph(self, *values):
        self.send("ceph", *values, tenant=STAND_IN)
        self.wait(0.01)

    def blocker(self, host="h9"):
        """Returns why the rule would block a drain now."""
        self.fail(host)
        self.wait(0.01)
        return self.gate.view.blockers.get(("drain", host))


@pytest.fixture
def rig():
    return WaitRig()


@pytest.mark.parametrize(
    ("values", "reason"),
    [
        ([], "unwell is unknown, since its signal has no recent samples"),
        ([0, 0], "the newest samples of unwell are not a whole healthy run"),
        ([0, 0, 0, 2], "the newest samples of unwell are not a whole healthy run"),
        ([0, 0, 0, 1], "the newest samples of unwell are not a whole healthy run"),
        ([0, 0, 0, 2, 0, 0], "the newest samples of unwell are not a whole healthy run"),
        ([2, 2, 2], "unwell is firing"),
    ],
)
def test_only_a_whole_healthy_run_of_the_newest_samples_lets_an_action_go(rig, values, reason):
    for value in values:
        rig.ceph(value)
    assert (rig.blocker(), rig.decisions[-1].reason) == ("ceph_ok", reason)
    rig.ceph(0, 0, 0)
    assert rig.vote("drain", "h9")[-1] == "act"


def test_the_next_action_waits_for_the_last_ones_end_and_for_a_run_after_that(rig):
    rig.ceph(0, 0, 0)
    rig.request("drain", "h1")
    assert rig.blocker() == "ceph_ok" and "is unfinished" in rig.decisions[-1].reason
    rig.finish()
    rig.ceph(0, 0)
    assert rig.blocker() == "ceph_ok"
    rig.ceph(0)
    assert rig.blocker() is None


def test_people_and_undos_never_wait_but_are_waited_for(rig):
    rig.ceph(0, 0, 0)
    rig.fail("h1")
    rig.do("drain", "h1")
    rig.ceph(2, 2, 2)
    assert rig.request("drain", "h2").outcome == "act"
    rig.finish()
    rig.heal("h1")
    assert rig.vote("undrain", "h1")[-1] == "act"
    rig.ceph(0, 0, 0)
    assert rig.blocker() == "ceph_ok"


def test_it_is_checked_again_at_the_claim(rig):
    rig.ceph(0, 0, 0)
    rig.fail("h1")
    rig.vote("drain", "h1")
    rig.ceph(2)
    rig.claim(action := rig.last_act())
    assert action.state == "cancelled" and "not a whole healthy run" in action.note


def test_needs_go_one_at_a_time_and_the_oldest_first(rig):
    for host in "h3", "h1", "h2":
        rig.blocker(host)
    rig.ceph(0, 0, 0)
    assert sorted(rig.gate.decider.cases.open) == [("drain", "h3")]


def test_a_need_pages_once_it_has_waited_with_no_action_ending(rig):
    rig.blocker()
    rig.wait(60)
    rig.request("drain", "h1")
    rig.finish()
    rig.wait(60)
    assert "ceph_ok drain" not in rig.pages
    rig.wait(41)
    assert "ceph_ok drain" in rig.pages


def test_the_page_ends_when_an_action_does_and_returns_only_after_another_whole_wait(rig):
    for host in "h7", "h8", "h9":
        rig.blocker(host)
    rig.wait(101)
    rig.ceph(0, 0, 0)
    rig.vote("drain", "h7")
    assert "ceph_ok drain" in rig.pages
    rig.finish()
    assert "ceph_ok drain" not in rig.pages
    rig.wait(99)
    assert "ceph_ok drain" not in rig.pages
    rig.wait(2)
    assert "ceph_ok drain" in rig.pages


@pytest.mark.parametrize(
    ("selector", "error"),
    [(("team!=web",), "forbidden"), (("site!=east", "id=~.+"), "forbidden"), (("site!=east",), None)],
)
def test_only_a_token_for_the_whole_site_retracts_its_samples(rig, selector, error):
    rig.ceph(2)
    order = records.Retract("ceph", {"tenant": STAND_IN}, Retraction([], 1, rig.head), scope=(selector,))
    assert rig.record(order).error == error


def test_a_stand_in_takes_no_hold_and_no_service_and_is_not_found(rig):
    assert rig.record(records.Hold("tenant", STAND_IN, True)).error == "invalid"
    service = {"id": "odd", "group": "g0", "tenant": STAND_IN, "version": "v1", "hosts": ["h1"]}
    assert "stands for a site" in rig.patch(services=[service]).message
    topology = rig.gate.world.topology
    tenants = list(topology.targets["tenant"])
    assert sum(matches_in_steps(topology, Selector(0, "tenant", ("id=~.+",)))) == len(tenants) - 1
    assert asyncio.run(find({"tenant": tenants}, "site", [], range(9))) == []


def test_a_new_rule_does_not_trust_samples_from_before_it():
    rig = WaitRig(POLICY[: POLICY.index(b"rules:")])
    rig.ceph(0, 0, 0)
    rig.request("drain", "h1")
    rig.finish()
    rig.configure(POLICY)
    assert rig.blocker() == "ceph_ok"


def test_a_stand_in_is_no_target():
    brake = b"  calm: {type: brake, actions: [drain], condition: noisy, min_healthy: 1, lifts_after_s: 0}\n"
    rig = WaitRig(POLICY + brake)
    topology = rig.gate.world.topology
    tenants = sorted(set(topology.targets["tenant"]) - {STAND_IN})
    for tenant in tenants:
        rig.send("quota", 0, 0, 0, tenant=tenant)
    rig.send("quota", 5, 5, 5, tenant=STAND_IN)
    rig.ceph(0, 0, 0)
    assert rig.blocker() is None and not rig.vote("throttle", STAND_IN)
    assert rig.record(records.Request("throttle", STAND_IN, rig.head)).error == "invalid"
    assert sizes(topology)[""][1] == len(tenants)
    assert STAND_IN.encode() not in b"".join(inventory_in_steps(topology, ""))
    replaced, _ = before_and_after(topology.inventory(), Inventory([], [], []), None, ())
    assert sorted(tenant.id for tenant in replaced.tenants) == tenants
    shown = [
        list(portray(rig.gate.observations, "tenant", name).conditions) for name in (STAND_IN, tenants[0])
    ]
    assert shown == [["unwell"], ["noisy"]]


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        (b"condition: unwell,", b"condition: faulty,", "about a host, and not a site"),
        (b"actions: [drain]", b"actions: [undrain]", "an undo, which never waits"),
        (b"actions: [drain]", b"actions: [drain, throttle]", "only one type of target"),
        (b"actions: [drain]", b"actions: [drian]", "not declared under actions"),
        (b"condition: noisy, is", b"condition: unwell, is", "about a site, not a tenant"),
        (b"{of: site}", b"{of: site, role: fact}", "has only samples"),
        (b"{of: site}", b"{of: site, metric: quota}", "reads the same metric for tenants"),
        (
            b"wait_for, actions: [drain], condition: unwell, pages_after_s: 100",
            b"brake, actions: [drain], condition: unwell, min_healthy: 1",
            "only `wait_for` can read",
        ),
    ],
)
def test_a_policy_that_misuses_a_site_is_refused(old, new, cause):
    with pytest.raises(InvalidInput, match=cause):
        parse_policy(POLICY.replace(old, new))
