"""Where the rules changed from one version to the next. Old logs must still replay under the old ones."""

import pytest

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.cluster import small_inventory
from tests.gate.rig import Rig


@pytest.fixture(params=[1, 2])
def version(request, monkeypatch):
    monkeypatch.setattr(records, "RULES", request.param)
    return request.param


def roll_back(rig, bad, good):
    return rig.vote("rollback_deploy", "s5", params={"from": bad, "to": good})


def cancel_a_rollback(rig):
    rig.bad_deploy("s5", "v2")
    roll_back(rig, "v2", "v1")
    rig.record(records.Approve(rig.last_act().id, False))


@pytest.mark.parametrize("gap", ["silence", "new threshold"])
def test_a_veto_outlasts_a_spell_of_not_knowing(version, gap):
    rig = Rig()
    rig.fail("h15")
    rig.do("drain_host", "h15")
    rig.request("undrain_host", "h15", override_hold_down=True)
    rig.finish()
    rig.wait(200 if gap == "silence" else 31)
    if gap == "new threshold":
        rig.configure(default_policy_text().replace(b"above: 10}", b"above: 11}"))
    rig.fail("h15")
    assert rig.vote("drain_host", "h15")[-1] == {1: "act", 2: "operator"}[version]
    if version == 2:
        rig.send("hw_errors", 0, 0, 0, 50, 50, 50, host="h15")
        assert rig.vote("drain_host", "h15")[-1] == "act"


@pytest.mark.parametrize("deployed_again", [False, True])
def test_going_live_forgets_a_shadow_rollback(version, deployed_again):
    rig = Rig()
    rig.record(records.SetMode("rollback_deploy", "shadow"))
    rig.bad_deploy("s5", "v2")
    assert roll_back(rig, "v2", "v1") == ["act"]
    rig.record(records.SetMode("rollback_deploy", "live"))
    if deployed_again:
        rig.bad_deploy("s5", "v3")
    outcomes = roll_back(rig, "v3", "v2") if deployed_again else roll_back(rig, "v2", "v1")
    assert outcomes == ["act"] * version


def test_backfill_that_disagrees_suspends_a_series_until_a_fresh_run(version):
    rig = Rig()
    rig.fail("h5", "h15")
    rig.send("hw_errors", 50, 50, 50, host="h5", age_s=130)
    rig.send("hw_errors", 0, 0, 0, host="h15", age_s=130)
    assert rig.vote("drain_host", "h5") == ["act"]
    assert rig.vote("drain_host", "h15").count("act") == {1: 1, 2: 0}[version]
    rig.fail("h15")
    assert rig.vote("drain_host", "h15").count("act") == 1


def test_a_deploy_resets_an_instance_that_is_out_of_the_inventory(version):
    rig, without = Rig(), small_inventory()
    without["services"][5]["hosts"].remove("h5")
    rig.send("error_rate", 0.5, 0.5, 0.5, service="s5", host="h5")
    rig.configure(inventory=without)
    rig.send("deploy", None, service="s5", text="v2")
    rig.configure(inventory=small_inventory())
    rig.send("error_rate", 0.5, 0.5, 0.5, service="s5", host="h6")
    assert roll_back(rig, "v2", "v1") == {1: ["act"], 2: []}[version]


def test_a_service_deployed_while_out_of_the_inventory_returns_at_the_inventorys_version(version):
    rig, without, returned = Rig(), small_inventory(), small_inventory()
    del without["services"][5]
    returned["services"][5]["version"] = "v3"
    rig.send("deploy", None, service="s5", text="v2")
    rig.configure(inventory=without)
    rig.send("deploy", None, service="s5", text="v3")
    rig.configure(inventory=returned)
    rig.bad_deploy("s5", "v4")
    assert roll_back(rig, "v4", {1: "v2", 2: "v3"}[version]) == ["act"]


def test_an_approval_just_after_its_expiry_is_refused(version):
    rig = Rig()
    rig.record(records.SetMode("drain_host", "approve", 8))
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.time += 8.1
    answer = rig.record(records.Approve(rig.last_act().id, True))
    rig.wait(1)
    assert (answer.error, rig.last_act().state) == {1: (None, "pending"), 2: ("conflict", "cancelled")}[
        version
    ]


def test_a_vote_that_comes_after_the_commit_begins_no_case(version):
    rig = Rig()
    rig.fail("h5")
    assert rig.vote("drain_host", "h5", "yyy") == ["act"]
    assert len(rig.gate.slots.cases) == {1: 1, 2: 0}[version]


def test_a_slot_with_one_vote_sleeps_until_it_must_escalate(version):
    rig = Rig()
    rig.fail("h5")
    rig.vote("drain_host", "h5", "y")
    (case,) = rig.gate.slots.cases.values()
    assert case.wake_at - rig.time == pytest.approx({1: 0.25, 2: 13}[version], abs=0.002)
    rig.wait(13.01)
    assert rig.outcomes("drain_host", "h5") == ["escalated"]


def pending_drain():
    rig = Rig()
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    return rig, rig.last_act()


@pytest.mark.parametrize("outcome", ["unsent", "void"])
@pytest.mark.parametrize(("mode", "state"), [("shadow", "cancelled"), ("approve", "pending")])
def test_a_second_claim_obeys_a_mode_that_was_set_during_the_first(version, outcome, mode, state):
    rig, act = pending_drain()
    rig.claim(act)
    rig.record(records.SetMode("drain_host", mode))
    rig.result(act, outcome)
    rig.claim(act)
    assert act.state == {1: "claimed", 2: state}[version]


def test_an_action_that_is_made_to_wait_pages_and_needs_only_one_approval(version):
    rig, act = pending_drain()
    rig.record(records.SetMode("drain_host", "approve"))
    assert list(rig.gate.memory.totals.pages) == {1: [], 2: [f"approve {act.id}"]}[version]
    rig.record(records.Approve(act.id, True))
    rig.claim(act)
    rig.result(act, "unsent")
    rig.claim(act)
    assert act.state == "claimed"


def test_a_persons_shadow_action_does_not_lift_a_veto(version):
    rig, drain = pending_drain()
    rig.finish(drain)
    rig.heal("h5")
    rig.wait(31)
    assert rig.vote("undrain_host", "h5")[-1] == "act"
    rig.record(records.Approve(rig.last_act().id, False))
    rig.record(records.SetMode("undrain_host", "shadow"))
    assert rig.request("undrain_host", "h5").outcome == "act"
    rig.record(records.SetMode("undrain_host", "live"))
    before = rig.outcomes("undrain_host", "h5")
    assert rig.vote("undrain_host", "h5") == before + {1: ["act"], 2: []}[version]


@pytest.mark.parametrize(
    ("old", "new", "signal", "subject"),
    [
        (b"host_faulty", b"host_bad", "hw_errors", {}),
        (b"hw_errors", b"disk_errors", "disk_errors", {}),
        (b"hw_errors: {of: host}", b"hw_errors: {of: instance}", "hw_errors", {"service": "s15"}),
    ],
)
def test_a_condition_that_is_new_does_not_pass_for_a_recovery(version, old, new, signal, subject):
    rig = Rig()
    rig.fail("h15")
    rig.do("drain_host", "h15")
    rig.wait(31)
    rig.configure(default_policy_text().replace(old, new))
    assert rig.vote("undrain_host", "h15") == {1: ["act"], 2: []}[version]
    if version == 2:
        for service in ("s13", "s14", "s15") if subject else [None]:
            rig.send(signal, 0, 0, 0, host="h15", service=service)
        assert rig.vote("undrain_host", "h15") == ["act"]


@pytest.mark.parametrize("way", ["in two edits", "while the host is out of the inventory"])
def test_nor_does_one_that_an_undo_comes_to_rest_on_later(way):
    rig, text = Rig(), default_policy_text()
    rig.fail("h35")
    rig.do("drain_host", "h35")
    rig.wait(31)
    if way == "in two edits":
        twin = b"conditions:\n  host_bad: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}\n"
        rig.configure(text.replace(b"conditions:\n", twin))
    else:
        rig.configure(inventory=small_inventory(30))
    rig.configure(text.replace(b"host_faulty", b"host_bad"))
    rig.configure(inventory=small_inventory())
    assert rig.vote("undrain_host", "h35") == []
    rig.heal("h35")
    assert rig.vote("undrain_host", "h35") == ["act"]


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize("then", ["in force", "shadow", "undone", "retired"])
def test_a_kind_that_is_in_force_cannot_be_renamed(monkeypatch, rules, then):
    monkeypatch.setattr(records, "RULES", rules)
    rig = Rig()
    rig.fail("h35")
    if then == "shadow":
        rig.gate.memory.controls.connected = False  # As in a cluster with no actuator.
        rig.vote("drain_host", "h35")
    else:
        rig.do("drain_host", "h35")
    if then == "undone":
        rig.request("undrain_host", "h35", override_hold_down=True)
        rig.finish()
    if then == "retired":
        rig.configure(inventory=small_inventory(30))
    rig.configure(default_policy_text().replace(b"drain_host", b"cordon"))
    refused = (rules, then) == (3, "in force")
    assert ("drain_host" in rig.gate.world.policy.actions) == refused
    assert ("in force on the host h35" in list(rig.gate.memory.answers.values())[-1].message) == refused


def test_a_kind_in_force_that_lost_its_undo_under_rules_2_cannot_be_renamed_under_3(monkeypatch):
    monkeypatch.setattr(records, "RULES", 2)
    rig, no_undo = Rig(), default_policy_text().replace(b"    undoes: drain_host\n", b"")
    rig.fail("h35")
    rig.do("drain_host", "h35")
    rig.configure(no_undo)
    monkeypatch.setattr(records, "RULES", 3)
    rig.configure(no_undo.replace(b"drain_host", b"cordon"))
    assert "drain_host" in rig.gate.world.policy.actions


def test_the_edit_that_switches_to_rules_3_cannot_drop_the_undo_of_what_is_in_force(monkeypatch):
    monkeypatch.setattr(records, "RULES", 2)
    rig = Rig()
    rig.fail("h35")
    rig.do("drain_host", "h35")
    monkeypatch.setattr(records, "RULES", 3)
    rig.configure(default_policy_text().replace(b"    undoes: drain_host\n", b""))
    assert rig.gate.world.policy.undo_of("drain_host") == "undrain_host"
    rig.configure(default_policy_text().replace(b"undrain_host", b"uncordon"))
    assert rig.gate.world.policy.undo_of("drain_host") == "uncordon"


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize("above", [b"10", b"11"])
def test_a_condition_that_is_only_renamed_goes_on_firing(monkeypatch, rules, above):
    monkeypatch.setattr(records, "RULES", rules)
    rig = Rig()
    rig.fail("h15")
    rig.send("hw_errors", 50, 50, host="h25")
    renamed = default_policy_text().replace(b"host_faulty", b"host_bad")
    rig.configure(renamed.replace(b"above: 10}", b"above: %s}" % above))
    rig.send("hw_errors", 50, host="h25")
    acted = ["act" in rig.vote("drain_host", host) for host in ("h15", "h25")]
    assert acted == [(rules, above) == (3, b"10")] * 2


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize("mode", ["approve", "shadow"])
def test_a_kind_cannot_leave_its_mode_by_being_renamed(monkeypatch, rules, mode):
    monkeypatch.setattr(records, "RULES", rules)
    rig, renamed = Rig(), default_policy_text().replace(b" drain_host", b" cordon")
    rig.record(records.SetMode("drain_host", mode))
    rig.configure(renamed)
    assert ("cordon" in rig.gate.world.policy.actions) == (rules == 2)
    rig.record(records.SetMode("drain_host", "live"))
    rig.configure(renamed)
    assert "cordon" in rig.gate.world.policy.actions


def test_a_kind_cannot_be_renamed_under_an_unfinished_action():
    rig, renamed = Rig(), default_policy_text().replace(b"rollback_deploy", b"revert")
    rig.bad_deploy("s5", "v2")
    roll_back(rig, "v2", "v1")
    rig.configure(renamed)
    assert "is unfinished" in list(rig.gate.memory.answers.values())[-1].message
    rig.finish()
    rig.configure(renamed)
    assert "revert" in rig.gate.world.policy.actions


@pytest.mark.parametrize("rules", [2, 3])
@pytest.mark.parametrize("then", ["worse", "a retired instance recovers", "recovery"])
def test_only_a_recovery_ends_a_veto_whose_service_has_grown(monkeypatch, rules, then):
    monkeypatch.setattr(records, "RULES", rules)
    rig, inventory = Rig(), small_inventory()
    cancel_a_rollback(rig)
    hosts = inventory["services"][5]["hosts"] = [f"h{n}" for n in range(6, 12)]
    rig.configure(inventory=inventory)
    if then != "worse":
        rig.send("error_rate", 0, 0, 0, service="s5", host="h6" if then == "recovery" else "h5")
    for host in hosts:
        rig.send("error_rate", 0.5, 0.5, 0.5, service="s5", host=host)
    assert roll_back(rig, "v2", "v1")[-1] == ("act" if rules == 2 or then == "recovery" else "operator")


@pytest.mark.parametrize("rules", [3, 4])
@pytest.mark.parametrize("story", ["the edit comes first", "an added instance blips", "one instance flaps"])
def test_a_cancelled_rollback_stays_cancelled(monkeypatch, rules, story):
    monkeypatch.setattr(records, "RULES", rules)
    rig, inventory = Rig(), small_inventory()
    hosts = inventory["services"][5]["hosts"]
    hosts += ["h20", "h21", "h22"] * (story != "one instance flaps")
    rig.bad_deploy("s5", "v2")
    roll_back(rig, "v2", "v1")
    steps = [
        lambda: rig.record(records.Approve(rig.last_act().id, False)),
        lambda: rig.configure(None, inventory),
    ]
    for step in steps[:: -1 if story == "the edit comes first" else 1]:
        step()
    if story != "the edit comes first":
        rig.send("error_rate", 0.5, 0.5, 0.5, 0, 0, 0, service="s5", host=hosts[-1 if hosts[3:] else 0])
    for host in hosts:
        rig.send("error_rate", 0.5, 0.5, 0.5, service="s5", host=host)
    assert roll_back(rig, "v2", "v1")[-1] == {3: "act", 4: "operator"}[rules]
    assert list(rig.gate.memory.totals.pages) == {3: [], 4: ["vetoed rollback_deploy s5"]}[rules]


@pytest.mark.parametrize("rules", [3, 4])
def test_cancelling_the_rollback_of_one_deploy_says_nothing_of_the_next(monkeypatch, rules):
    monkeypatch.setattr(records, "RULES", rules)
    rig = Rig()
    rig.bad_deploy("s5", "v2")
    roll_back(rig, "v2", "v1")
    rig.bad_deploy("s5", "v3")
    rig.record(records.Approve(rig.last_act().id, False))
    assert roll_back(rig, "v3", "v2")[-1] == {3: "operator", 4: "act"}[rules]


@pytest.mark.parametrize("rules", [3, 4])
@pytest.mark.parametrize("recovered", [False, True])
def test_a_veto_ends_at_a_recovery_under_a_condition_that_is_new(monkeypatch, rules, recovered):
    monkeypatch.setattr(records, "RULES", rules)
    rig, act = pending_drain()
    rig.record(records.Approve(act.id, False))
    rig.configure(default_policy_text().replace(b"host_faulty", b"host_bad").replace(b": 10}", b": 11}"))
    if recovered:
        rig.heal("h5")
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == ("act" if recovered and rules == 4 else "operator")
    assert not rig.gate.memory.totals.pages


@pytest.mark.parametrize("rules", [3, 4])
@pytest.mark.parametrize("then", ["nothing", "a hold", "recovery"])
def test_a_kind_cannot_shed_a_veto_by_being_renamed(monkeypatch, rules, then):
    monkeypatch.setattr(records, "RULES", rules)
    rig, act = pending_drain()
    rig.record(records.Approve(act.id, False))
    if then == "a hold":
        rig.record(records.Hold("host", "h5", True))
    if then == "recovery":
        rig.heal("h5")
    rig.configure(default_policy_text().replace(b" drain_host", b" cordon"))
    refused = (rules, then) == (4, "nothing")
    assert ("drain_host" in rig.gate.world.policy.actions) == refused
    assert ("Put a hold on h5" in list(rig.gate.memory.answers.values())[-1].message) == refused


@pytest.mark.parametrize(("wait_s", "renamed"), [(890, False), (910, True)])
def test_a_rollbacks_veto_holds_up_a_rename_only_while_its_deploy_is_recent(wait_s, renamed):
    rig = Rig()
    cancel_a_rollback(rig)
    rig.wait(wait_s)
    rig.configure(default_policy_text().replace(b"rollback_deploy", b"revert"))
    assert ("revert" in rig.gate.world.policy.actions) == renamed


@pytest.mark.parametrize("rules", [3, 4])
def test_an_undo_that_takes_over_the_agents_own_is_a_veto_too(monkeypatch, rules):
    monkeypatch.setattr(records, "RULES", rules)
    rig, drain = pending_drain()
    rig.finish(drain)
    rig.heal("h5")
    rig.wait(31)
    assert rig.vote("undrain_host", "h5")[-1] == "act"
    rig.fail("h5")
    assert rig.request("undrain_host", "h5").outcome == "merged"
    rig.finish()
    rig.wait(31)
    assert rig.vote("drain_host", "h5")[-1] == {3: "act", 4: "operator"}[rules]


@pytest.mark.parametrize("rules", [1, 2, 3])
@pytest.mark.parametrize("away", [False, True])
def test_a_veto_from_earlier_rules_lasts_once_they_have_switched(monkeypatch, rules, away):
    monkeypatch.setattr(records, "RULES", rules)
    rig = Rig()
    cancel_a_rollback(rig)
    if away:
        rig.configure(inventory=small_inventory(4))
    monkeypatch.setattr(records, "RULES", 4)
    if not away:
        rig.configure(default_policy_text().replace(b"rollback_deploy", b"revert"))
        assert "revert" not in rig.gate.world.policy.actions
    rig.configure(inventory=small_inventory())
    for value in 0, 0.5:
        for host in "h5", "h6":
            rig.send("error_rate", value, value, value, service="s5", host=host)
    assert roll_back(rig, "v2", "v1")[-1] == "operator"
    rig.bad_deploy("s5", "v3")
    assert roll_back(rig, "v3", "v2")[-1] == "act"


def test_a_relapse_under_a_veto_pages_though_its_condition_is_new():
    rig = Rig()
    cancel_a_rollback(rig)
    assert (roll_back(rig, "v2", "v1")[-1], rig.gate.memory.totals.pages) == ("operator", {})
    rig.configure(default_policy_text().replace(b"service_errors", b"errors").replace(b"0.05", b"0.1"))
    for host in "h5", "h6":
        rig.send("error_rate", 0, 0, 0, 0.5, 0.5, 0.5, service="s5", host=host)
    assert roll_back(rig, "v2", "v1")[-1] == "operator"
    assert list(rig.gate.memory.totals.pages) == ["vetoed rollback_deploy s5"]


def test_a_veto_from_the_first_rules_lasts_though_its_undo_is_unfinished_at_the_switch(monkeypatch):
    monkeypatch.setattr(records, "RULES", 1)
    rig, drain = pending_drain()
    rig.finish(drain)
    rig.request("undrain_host", "h5", override_hold_down=True)
    monkeypatch.setattr(records, "RULES", 4)
    rig.configure(default_policy_text())
    rig.finish()
    rig.wait(130)
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == "operator"


@pytest.mark.parametrize("rules", [3, 4])
def test_a_vetoed_rollback_pages_even_for_a_single_instance(monkeypatch, rules):
    monkeypatch.setattr(records, "RULES", rules)
    inventory = small_inventory()
    inventory["services"][5]["hosts"] = ["h5"]
    rig = Rig(inventory=inventory)
    cancel_a_rollback(rig)
    rig.wait(130)
    rig.send("error_rate", 0.5, 0.5, 0.5, service="s5", host="h5")
    assert roll_back(rig, "v2", "v1")[-1] == "operator"
    assert ("vetoed rollback_deploy s5" in rig.gate.memory.totals.pages) == (rules == 4)
