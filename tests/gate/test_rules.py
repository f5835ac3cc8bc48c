"""Admissibility and compatibility, under the default policy."""

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.cluster import small_inventory
from tests.gate.rig import Rig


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
    assert list(rig.gate.memory.totals.pages) == ["fleet_budget the fleet"]


def test_a_service_keeps_its_last_host():
    inventory = small_inventory()
    inventory["services"][0]["hosts"] = ["h0", "h20"]
    rig = Rig(inventory=inventory)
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
        rig.wait(119)
        rig.vote("rollback_deploy", "s4", params={"from": "v1", "to": version})
        assert not rig.gate.actions.live
    rig.bad_deploy("s4", "v5")
    assert rig.vote("rollback_deploy", "s4", params={"from": "v5", "to": "v1"})[-1] == "attempts"
    assert list(rig.gate.memory.totals.pages) == ["attempts rollback_deploy s4"]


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


def test_a_drained_host_that_leaves_the_inventory_frees_its_budget():
    rig, drained = Rig(inventory=small_inventory(47)), ["h0", "h5", "h10", "h15", "h20", "h25", "h44"]
    rig.fail(*drained, "h33")
    for host in drained[1:]:
        rig.do("drain_host", host)
    rig.do("drain_host", "h0")
    assert rig.vote("drain_host", "h33")[-1] == "fleet_budget"
    inventory = small_inventory(40)
    inventory["hosts"] += [{"id": f"new{number}", "rack": "r9"} for number in range(7)]
    rig.configure(inventory=inventory)
    assert rig.vote("drain_host", "h33")[-1] == "act"


def test_shadows_do_not_hold_back_the_first_real_action(rig):
    rig.record(records.SetMode("drain_host", "shadow"))
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.record(records.SetMode("drain_host", "live"))
    assert rig.vote("drain_host", "h5") == ["act", "act"]
    assert [act.state for act in rig.acts.values()] == ["shadow", "pending"]
