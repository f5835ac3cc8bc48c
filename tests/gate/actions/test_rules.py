"""Admissibility and compatibility, under the default policy."""

import itertools

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.view.overview import overview
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.cluster import small_inventory
from tests.gate.rig import Rig, policy_with

V2_TO_V1 = {"from": "v2", "to": "v1"}


def hanging(
    *rules, actions=("reboot: {target: host, when: [{condition: is_hung, is: firing}]}",), inventory=None
):
    """A rig with one more symptom of a host, and by default a remedy that has no undo."""
    condition = "is_hung: {signal: hung, fires: {above: 0.5}, clears: {below: 0.5}}"
    policy = policy_with(signals=["hung: {of: host}"], conditions=[condition], actions=actions, rules=rules)
    return Rig(policy, inventory)


def on_two_hosts():
    inventory = small_inventory()
    inventory["services"][0]["hosts"] = ["h0", "h20"]
    return inventory


def test_a_reversal_waits_out_the_hold_down_whatever_the_wall_clock_says(rig):
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.time += 3600
    rig.heal("h5")
    rig.wait(29.9)
    assert rig.vote("undrain_host", "h5") == ["hold_down"]
    rig.wait(0.2)
    assert rig.vote("undrain_host", "h5", "..") == ["hold_down", "act"]


def test_a_reversal_must_be_reasoned_after_the_outcome(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.vote("undrain_host", "h5", "yyyyy")
    rig.finish()
    rig.heal("h5")
    rig.wait(31)
    assert rig.vote("undrain_host", "h5", ".....") == []


def test_a_budget_is_taken_at_commit_and_returns_when_the_undrain_is_done(rig):
    rig.fail("h0", "h4", "h8")
    rig.do("drain_host", "h0")
    rig.vote("drain_host", "h4")
    assert rig.vote("drain_host", "h8")[-1] == "rack_budget"
    rig.heal("h0")
    rig.wait(31)
    assert rig.vote("undrain_host", "h0")[-1] == "act"
    undrain = rig.last_act()
    assert rig.vote("drain_host", "h8", "..")[-1] == "rack_budget"
    rig.finish(undrain)
    assert rig.vote("drain_host", "h8", "..")[-1] == "act"


def test_the_fleets_budget_pages_once(rig):
    hosts = [f"h{rack * 10 + place}" for rack in range(4) for place in (0, 5)]
    rig.fail(*hosts)
    assert [rig.vote("drain_host", host)[-1] for host in hosts] == ["act"] * 6 + ["fleet_budget"] * 2
    assert list(rig.pages) == ["fleet_budget the fleet"]


def test_a_service_keeps_its_last_host():
    rig = Rig(inventory=on_two_hosts())
    rig.fail("h0", "h20")
    assert [rig.vote("drain_host", host)[-1] for host in ("h0", "h20")] == ["act", "last_host"]


def test_a_rollback_and_a_drain_of_its_host_take_turns(rig):
    rig.fail("h5")
    rig.bad_deploy("s4", "v2")
    rig.vote("drain_host", "h5")
    assert rig.vote("rollback_deploy", "s4", params={"from": "v2", "to": "v1"}) == ["rollback_or_drain"]
    rig.finish()
    assert rig.vote("rollback_deploy", "s4", "..")[-1] == "act"


def test_rollbacks_go_to_the_restored_version_and_stop_after_three(rig):
    for version in "v2", "v3", "v4":
        rig.bad_deploy("s4", version)
        rig.do("rollback_deploy", "s4", params={"from": version, "to": "v1"})
        rig.errors("s4", 0)
        rig.wait(119)
        rig.vote("rollback_deploy", "s4", params={"from": "v1", "to": version})
        assert not rig.live
    rig.bad_deploy("s4", "v5")
    assert rig.vote("rollback_deploy", "s4", params={"from": "v5", "to": "v1"})[-1] == "attempts"
    assert list(rig.pages) == ["attempts rollback_deploy s4"]


def test_errors_need_a_fresh_deploy_and_a_majority(rig):
    rig.send("deploy", None, service="s4", text="v2", age_s=901)
    rig.send("deploy", None, service="s8", text="v2")
    for service, host in ("s4", "h4"), ("s4", "h5"), ("s8", "h8"):
        rig.send("error_rate", 1, 1, 1, service=service, host=host)
    for service in "s4", "s8":
        assert rig.vote("rollback_deploy", service, params={"from": "v2", "to": "v1"}) == []


def test_the_agent_never_undoes_an_operator(rig):
    rig.request("drain_host", "h5")
    rig.finish()
    rig.heal("h5")
    rig.fail("h15")
    rig.do("drain_host", "h15")
    rig.wait(31)
    assert rig.vote("undrain_host", "h5") == []
    rig.request("undrain_host", "h15")
    rig.finish()
    rig.wait(31)
    rig.fail("h15")
    assert rig.vote("drain_host", "h15")[-1] == "operator"
    rig.heal("h15")
    rig.fail("h15")
    assert rig.vote("drain_host", "h15")[-1] == "act"


def test_an_operators_repeat_is_merged_and_a_needless_undo_blocked(rig):
    assert rig.request("undrain_host", "h5").rule == "nothing_to_undo"
    assert [rig.request("drain_host", "h5").outcome for _ in range(2)] == ["act", "merged"]


def test_a_users_own_signal_condition_action_and_rule():
    rig = Rig(b"""
format: 1
signals: {free_gb: {of: host}}
conditions: {disk_low: {signal: free_gb, fires: {below: 5}, clears: {above: 20}, samples: 2}}
actions: {clean_disk: {target: host, when: [{condition: disk_low, is: firing}]}}
rules: {one_at_a_time: {type: budget, action: clean_disk, per: fleet, share: 0, at_least: 1}}
""")
    for host in "h1", "h2":
        rig.send("free_gb", 4, 3, host=host)
    assert [rig.vote("clean_disk", host)[-1] for host in ("h1", "h2")] == ["act", "one_at_a_time"]
    rig.finish()
    assert rig.vote("clean_disk", "h2", "..")[-1] == "one_at_a_time"
    rig.send("free_gb", 30, 31, host="h1")
    assert rig.vote("clean_disk", "h2", "..")[-1] == "act"


def test_events_packed_under_the_last_inventory_count_for_a_new_host(rig):
    old = rig.index()
    rig.fail("h5")
    rig.configure(default_policy_text(), small_inventory(50))
    rig.send("hw_errors", 50, 50, 50, host="h45", index=old)
    assert [rig.vote("drain_host", host) for host in ("h5", "h45")] == [["act"], ["act"]]


def test_the_stop_switch_cancels_what_is_not_claimed(rig):
    rig.fail("h5", "h15")
    rig.vote("drain_host", "h5")
    rig.claim(claimed := rig.last_act())
    rig.vote("drain_host", "h15")
    rig.record(records.Stop(True, author="ann"))
    assert (claimed.state, rig.last_act().state) == ("claimed", "cancelled")
    rig.record(records.Stop(False, author="ann"))
    assert rig.vote("drain_host", "h15") == ["act", "stop", "act"]


@pytest.mark.parametrize("freed_by", ["time", "a person"])
def test_a_drained_host_that_leaves_keeps_its_place_in_the_fleets_budget(freed_by):
    rig, drained = Rig(inventory=small_inventory(47)), ["h0", "h5", "h10", "h15", "h20", "h25", "h44"]
    rig.fail(*drained, "h33")
    for host in drained:
        rig.do("drain_host", host)
    assert rig.vote("drain_host", "h33")[-1] == "fleet_budget"
    inventory = small_inventory(40)
    inventory["hosts"] += [{"id": f"new{number}", "rack": "r9"} for number in range(7)]
    rig.configure(inventory=inventory)
    rig.wait(3590)
    rig.gate = Gate(rig.gate.checkpoint())
    rig.fail("h33")
    assert rig.vote("drain_host", "h33")[-1] == "fleet_budget"
    (departed,) = overview(rig.gate.view).departed
    assert departed.target == "h44"
    if freed_by == "time":
        rig.wait(11)
    else:
        assert rig.record(records.Resolve(departed.action, "done", author="ann")).error is None
    assert rig.vote("drain_host", "h33")[-1] == "act"


def test_shadows_do_not_hold_back_the_first_real_action(rig):
    rig.record(records.SetMode("drain_host", "shadow"))
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.record(records.SetMode("drain_host", "live"))
    assert rig.vote("drain_host", "h5") == ["act", "act"]
    assert [act.state for act in rig.acts.values()] == ["shadow", "pending"]


def test_two_hosts_of_one_service_exclude_each_other():
    rig = hanging("one_by_one: {type: exclusive, actions: [reboot, reboot]}")
    for host in "h5", "h7", "h20":
        rig.send("hung", 1, 1, 1, host=host)
    rig.vote("reboot", "h5")
    rig.claim(first := rig.last_act())
    assert [rig.vote("reboot", host)[-1] for host in ("h7", "h20")] == ["one_by_one", "act"]
    rig.result(first, "done")
    assert rig.vote("reboot", "h7", "..")[-1] == "act"


def test_an_action_with_no_undo_keeps_its_budget_and_needs_new_samples():
    rig = hanging("one: {type: budget, action: reboot, per: fleet, share: 0, at_least: 1}")
    for host in "h5", "h20":
        rig.send("hung", 1, 1, 1, host=host)
    rig.do("reboot", "h5")
    rig.wait(31)
    rig.send("hung", 1, 1, host="h5")
    assert (rig.vote("reboot", "h5"), rig.vote("reboot", "h20")) == (["act"], ["one"])
    rig.send("hung", 1, host="h5")
    rig.do("reboot", "h5")
    rig.send("hung", 0, 0, 0, host="h5")
    assert rig.vote("reboot", "h20") == ["one", "act"]


def test_rollbacks_are_capped_in_any_fifteen_minutes(rig):
    services = [f"s{number}" for number in range(0, 24, 4)]
    for service in services:
        rig.bad_deploy(service, "v2")
    for service in services[:4]:
        rig.do("rollback_deploy", service, params=V2_TO_V1)
        rig.errors(service, 0)
    assert [rig.vote("rollback_deploy", s, params=V2_TO_V1)[-1] for s in services[4:]] == [
        "rollback_budget"
    ] * 2
    assert list(rig.pages) == ["rollback_budget the fleet"]
    rig.wait(890)
    rig.bad_deploy("s30", "v2")
    assert rig.vote("rollback_deploy", "s30", params=V2_TO_V1) == ["rollback_budget"]
    rig.wait(11)
    assert rig.vote("rollback_deploy", "s30", "..") == ["rollback_budget", "act"]


def test_throttles_are_capped(rig):
    for tenant in "t0", "t1", "t2":
        rig.send("quota_used", 2, 2, 2, tenant=tenant)
    assert [rig.vote("throttle_tenant", f"t{n}")[-1] for n in range(3)] == ["act", "act", "throttle_budget"]


def test_a_freed_budget_wakes_the_oldest_and_no_other():
    rig = hanging("one: {type: budget, action: reboot, per: fleet, share: 0, at_least: 1}")
    hosts = ["h30", "h20", "h10", "h5"]
    rig.send("hung", 1, 1, 1, host=hosts[0])
    rig.do("reboot", hosts[0])
    for host in hosts[1:]:
        rig.send("hung", 1, 1, 1, host=host)
        rig.wait(0.1)
    for healed, host in itertools.pairwise(hosts):
        rig.send("hung", 0, 0, 0, host=healed)
        rig.wait(0.1)
        assert [need.target for need in rig.gate.decider.cases.open] == [host]
        rig.do("reboot", host)
    assert [rig.outcomes("reboot", host) for host in hosts[1:]] == [["one", "act"]] * 3


def test_a_host_that_has_fallen_silent_is_out_of_service():
    rig = Rig(inventory=on_two_hosts())
    rig.heal("h0")
    rig.wait(121)
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == ["last_host"]
    rig.send("latency_ms", 5, service="s0", host="h0")
    rig.wait(1)
    assert rig.vote("drain_host", "h20", "..") == ["last_host", "act"]


@pytest.mark.parametrize(("declared", "outcome"), [("", "last_host"), (", stays_in_service: true", "act")])
def test_any_kind_of_action_takes_a_host_out_of_service(declared, outcome):
    action = f"reboot: {{target: host, when: [{{condition: is_hung, is: firing}}]{declared}}}"
    rig = hanging(actions=[action], inventory=on_two_hosts())
    rig.send("hung", 1, 1, 1, host="h0")
    rig.do("reboot", "h0")
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == [outcome]


def test_two_ways_of_draining_share_a_racks_budget():
    rig = hanging("last_hung: {type: keep, action: reboot}")
    rig.send("hung", 1, 1, 1, host="h0")
    rig.do("reboot", "h0")
    rig.fail("h4", "h8")
    assert [rig.vote("drain_host", host)[-1] for host in ("h4", "h8")] == ["act", "rack_budget"]


def test_a_real_action_never_waits_for_a_shadow_of_another_kind():
    rig = hanging(inventory=on_two_hosts())
    rig.record(records.SetMode("reboot", "shadow"))
    for host in "h0", "h20":
        rig.send("hung", 1, 1, 1, host=host)
        assert rig.vote("reboot", host) == ["act"]
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == ["act"]


@pytest.mark.parametrize("ended_by", ["its undo", "a person"])
def test_a_drain_that_failed_half_way_keeps_its_host_out(ended_by):
    rig = Rig(inventory=on_two_hosts())
    rig.fail("h0", "h20")
    rig.vote("drain_host", "h0")
    rig.claim(act := rig.last_act())
    rig.result(act, "failed")
    assert rig.vote("drain_host", "h20") == ["last_host"]
    rig.heal("h0")
    rig.wait(31)
    if ended_by == "its undo":
        rig.do("undrain_host", "h0")
    else:
        assert rig.record(records.Resolve(act.id, "failed")).error is None
    assert rig.vote("drain_host", "h20") == ["last_host", "act"]


def test_no_vote_overrides_a_declared_look_alike(rig):
    rig.send("burn_in", 1, host="h5")
    rig.fail("h5")
    assert rig.vote("drain_host", "h5", "yyyyy") == ["unless"]
    assert rig.decisions[-1].outcome == "no_action"
    before = rig.head
    rig.send("burn_in", 0, host="h5")
    assert rig.vote("drain_host", "h5", ".....", prefix=before) == ["unless"]
    assert rig.vote("drain_host", "h5", "..") == ["unless", "act"]


def test_a_version_that_was_no_better_is_not_gone_back_to(rig):
    rig.errors("s4")
    rig.bad_deploy("s4", "v2")
    assert rig.vote("rollback_deploy", "s4", "yyyyy", params=V2_TO_V1) == ["unless"]


def test_a_persons_revert_is_not_rolled_back(rig):
    rig.bad_deploy("s4", "v2")
    rig.bad_deploy("s4", "v1")
    assert "act" not in rig.vote("rollback_deploy", "s4", "yyyyy", params={"from": "v1", "to": "v2"})


def test_a_rollback_goes_past_a_version_that_failed(rig):
    rig.bad_deploy("s4", "v2")
    rig.bad_deploy("s4", "v3")
    rig.do("rollback_deploy", "s4", params={"from": "v3", "to": "v1"})
    assert rig.last_act().known_bad == ("v2",)


def test_a_rate_on_the_same_parameters_allows_for_their_tolerance():
    params = "{to: {value: 5, tolerance: 1}}"
    action = f"scale: {{target: host, when: [{{condition: is_hung, is: firing}}], params: {params}}}"
    rig = hanging("once: {type: rate, times: 1, per_s: 3600, same_params: true}", actions=[action])
    rig.request("scale", "h5", params={"to": 4.5})
    rig.finish()
    rig.wait(31)
    assert [rig.request("scale", "h5", params={"to": to}).rule for to in (5.0, 9.0)] == ["once", None]


def test_a_new_host_under_an_old_name_is_not_drained_already(rig):
    rig.fail("h39")
    rig.do("drain_host", "h39")
    rig.configure(inventory=small_inventory(39))
    rig.configure(inventory=small_inventory(40))
    rig.fail("h39")
    assert rig.vote("drain_host", "h39") == ["act", "act"]


def test_a_kind_that_an_edit_adds_starts_in_shadow_mode(rig):
    rig.configure(default_policy_text().replace(b"throttle_tenant", b"limit_tenant"))
    rig.send("quota_used", 2, 2, 2, tenant="t1")
    rig.vote("limit_tenant", "t1")
    assert rig.last_act().state == "shadow"
    assert rig.gate.memory.controls.mode("drain_host") == "live"


def test_an_order_takes_effect_once_however_late_it_is_repeated(rig):
    stop, release = records.Stop(True, key="a"), records.Hold("host", "h5", False, key="b")
    assert rig.record(release).error == "invalid"
    for order in stop, records.Stop(False), records.Hold("host", "h5", True), stop, release:
        rig.record(order)
    assert (rig.gate.memory.controls.stop, list(rig.gate.memory.controls.holds)) == (None, ["host:h5"])


def test_a_dismissal_whose_votes_have_gone_behind_a_hold_gives_no_count(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5", ".....")
    rig.vote("drain_host", "h5", "nnnnn")
    rig.record(records.Hold("host", "h5", True))
    for name, worker in rig.gate.memory.roster.workers.items():
        withdrawal = records.Withdrawal(Need("drain_host", "h5"))
        rig.record(records.Report(name, "s", worker.seq + 1, rig.head, [withdrawal], []))
    rig.record(records.Hold("host", "h5", False))
    assert rig.outcomes("drain_host", "h5") == ["no_action", "hold", "no_action"]
    assert rig.decisions[-1].reason == "the replicas were against it, and have yet to review that"
