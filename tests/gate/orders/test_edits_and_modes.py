"""What a person has said outlasts edits, silence and changes of mode, and no edit passes for a recovery."""

import pytest

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.cluster import small_inventory

DEFAULT = default_policy_text()
RENAMED = DEFAULT.replace(b" drain_host", b" cordon")


def roll_back(rig, bad="v2", good="v1"):
    return rig.vote("rollback_deploy", "s5", params={"from": bad, "to": good})


def cancel(rig):
    return rig.record(records.Approve(rig.last_act().id, False, author="ann"))


@pytest.fixture
def drain(rig):
    """It is pending."""
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    return rig.last_act()


# Modes


@pytest.mark.parametrize("deployed_again", [False, True])
def test_going_live_forgets_a_shadow_rollback(rig, deployed_again):
    rig.record(records.SetMode("rollback_deploy", "shadow"))
    rig.bad_deploy("s5", "v2")
    assert roll_back(rig) == ["act"]
    rig.record(records.SetMode("rollback_deploy", "live"))
    if deployed_again:
        rig.bad_deploy("s5", "v3")
    assert roll_back(rig, "v3" if deployed_again else "v2")[-1] == "act"
    assert rig.last_act().state == "pending"


def test_an_approval_just_after_its_expiry_is_refused(rig, drain):
    rig.record(records.SetMode("drain_host", "approve", 8))
    rig.time += 8.1
    assert (rig.record(records.Approve(drain.id, True)).error, drain.state) == ("conflict", "cancelled")


@pytest.mark.parametrize("outcome", ["unsent", "void"])
@pytest.mark.parametrize(("mode", "state"), [("shadow", "cancelled"), ("approve", "pending")])
def test_a_second_claim_obeys_a_mode_that_was_set_during_the_first(rig, drain, outcome, mode, state):
    rig.claim(drain)
    rig.record(records.SetMode("drain_host", mode))
    rig.result(drain, outcome)
    rig.claim(drain)
    assert drain.state == state


def test_an_action_that_is_made_to_wait_pages_and_needs_only_one_approval(rig, drain):
    rig.record(records.SetMode("drain_host", "approve"))
    assert list(rig.pages) == [f"approve {drain.id}"]
    rig.record(records.Approve(drain.id, True))
    rig.claim(drain)
    rig.result(drain, "unsent")
    rig.claim(drain)
    assert drain.state == "claimed"


@pytest.mark.parametrize("mode", ["live", "approve", "shadow"])
def test_a_kind_that_is_renamed_is_never_live(rig, mode):
    rig.record(records.SetMode("drain_host", mode))
    assert rig.configure(RENAMED).error is None
    assert rig.gate.memory.controls.mode("cordon") == "shadow"


# Vetoes


@pytest.mark.parametrize("gap", ["silence", "new threshold"])
def test_a_veto_outlasts_a_spell_of_not_knowing(rig, drain, gap):
    rig.finish(drain)
    rig.request("undrain_host", "h5", override_hold_down=True)
    rig.finish()
    rig.wait(200 if gap == "silence" else 31)
    if gap == "new threshold":
        rig.configure(DEFAULT.replace(b"above: 10}", b"above: 11}"))
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == "operator"
    rig.send("hw_errors", 0, 0, 0, 50, 50, 50, host="h5")
    assert rig.vote("drain_host", "h5")[-1] == "act"


def test_a_persons_shadow_action_does_not_lift_a_veto(rig, drain):
    rig.finish(drain)
    rig.heal("h5")
    rig.wait(31)
    assert rig.vote("undrain_host", "h5")[-1] == "act"
    cancel(rig)
    rig.record(records.SetMode("undrain_host", "shadow"))
    assert rig.request("undrain_host", "h5").outcome == "act"
    rig.record(records.SetMode("undrain_host", "live"))
    rig.heal("h5")
    assert (rig.vote("undrain_host", "h5")[-1], rig.live) == ("operator", {})


@pytest.mark.parametrize("added", [[], ["h20", "h21", "h22"]])
def test_a_cancelled_rollback_stays_cancelled_when_one_instance_flaps(rig, added):
    inventory = small_inventory()
    hosts = inventory["services"][5]["hosts"]
    hosts += added
    rig.bad_deploy("s5", "v2")
    roll_back(rig)
    cancel(rig)
    rig.configure(None, inventory)
    rig.send("error_rate", 0.5, 0.5, 0.5, 0, 0, 0, service="s5", host=hosts[-1 if added else 0])
    rig.errors("s5", instances=len(hosts))
    assert roll_back(rig)[-1] == "operator"


def test_a_person_who_cancels_what_an_edit_has_just_cancelled_is_told_so(rig):
    inventory = small_inventory()
    inventory["services"][5]["hosts"] += ["h20", "h21", "h22"]
    rig.bad_deploy("s5", "v2")
    roll_back(rig)
    rig.configure(None, inventory)
    assert (rig.last_act().state, cancel(rig).error) == ("cancelled", "conflict")


def test_cancelling_the_rollback_of_one_deploy_says_nothing_of_the_next(rig):
    rig.bad_deploy("s5", "v2")
    roll_back(rig)
    rig.bad_deploy("s5", "v3")
    cancel(rig)
    assert roll_back(rig, "v3")[-2:] == ["act", "act"]


@pytest.mark.parametrize("recovered", [False, True])
def test_a_veto_ends_at_a_recovery_under_a_condition_that_is_new(rig, drain, recovered):
    cancel(rig)
    rig.configure(DEFAULT.replace(b"host_faulty", b"host_bad").replace(b": 10}", b": 11}"))
    if recovered:
        rig.heal("h5")
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == ("act" if recovered else "operator")


@pytest.mark.parametrize("then", ["nothing", "a hold", "recovery"])
def test_a_kind_cannot_shed_a_veto_by_being_renamed(rig, drain, then):
    cancel(rig)
    if then == "a hold":
        rig.record(records.Hold("host", "h5", True, author="ann"))
    if then == "recovery":
        rig.heal("h5")
        rig.wait(0)
    assert bool(rig.configure(RENAMED).error) == (then == "nothing")


def test_an_undo_that_takes_over_the_agents_own_is_a_veto_too(rig, drain):
    rig.finish(drain)
    rig.heal("h5")
    rig.wait(31)
    assert rig.vote("undrain_host", "h5")[-1] == "act"
    rig.claim(undo := rig.last_act())
    rig.fail("h5")
    assert rig.request("undrain_host", "h5").outcome == "merged"
    rig.result(undo, "done")
    rig.wait(31)
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == "operator"


# Edits


@pytest.mark.parametrize(
    ("old", "new", "signal", "services"),
    [
        (b"host_faulty", b"host_bad", "hw_errors", [None]),
        (b"hw_errors", b"disk_errors", "disk_errors", [None]),
        (b"hw_errors: {of: host}", b"hw_errors: {of: instance}", "hw_errors", ["s3", "s4", "s5"]),
    ],
)
def test_a_condition_that_is_new_does_not_pass_for_a_recovery(rig, drain, old, new, signal, services):
    rig.finish(drain)
    rig.wait(31)
    rig.configure(DEFAULT.replace(old, new))
    assert rig.vote("undrain_host", "h5") == []
    for service in services:
        rig.send(signal, 0, 0, 0, host="h5", service=service)
    assert rig.vote("undrain_host", "h5") == ["act"]


def test_nor_does_one_that_an_undo_comes_to_rest_on_later(rig, drain):
    rig.finish(drain)
    rig.wait(31)
    twin = b"conditions:\n  host_bad: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}\n"
    rig.configure(DEFAULT.replace(b"conditions:\n", twin))
    rig.configure(DEFAULT.replace(b"host_faulty", b"host_bad"))
    assert rig.vote("undrain_host", "h5") == []
    rig.heal("h5")
    assert rig.vote("undrain_host", "h5") == ["act"]


def test_a_condition_that_is_only_renamed_goes_on_firing(rig):
    rig.fail("h15")
    rig.send("hw_errors", 50, 50, host="h25")
    rig.configure(DEFAULT.replace(b"host_faulty", b"host_bad"))
    rig.send("hw_errors", 50, host="h25")
    assert [rig.vote("drain_host", host) for host in ("h15", "h25")] == [["act"]] * 2


@pytest.mark.parametrize("then", ["in force", "shadow", "undone", "retired"])
def test_a_kind_that_is_in_force_cannot_be_renamed(rig, then):
    rig.fail("h35")
    if then == "shadow":
        rig.record(records.SetMode("drain_host", "shadow"))
        rig.vote("drain_host", "h35")
    else:
        rig.do("drain_host", "h35")
    if then == "undone":
        rig.heal("h35")
        rig.request("undrain_host", "h35", override_hold_down=True)
        rig.finish()
    if then == "retired":
        rig.configure(inventory=small_inventory(30))
    answer = rig.configure(DEFAULT.replace(b"drain_host", b"cordon"))
    assert ("in force on the host h35" in answer.message) == bool(answer.error) == (then == "in force")


def test_the_undo_of_what_is_in_force_can_be_renamed_and_not_dropped(rig, drain):
    rig.finish(drain)
    assert "nothing could undo it" in rig.configure(DEFAULT.replace(b"    undoes: drain_host\n", b"")).message
    rig.configure(DEFAULT.replace(b"undrain_host", b"uncordon"))
    assert rig.gate.world.policy.undo_of("drain_host") == "uncordon"


@pytest.mark.parametrize("state", ["pending", "in force", "vetoed", "undone"])
def test_3261_a_signal_keeps_its_of_while_an_action_or_a_veto_awaits_its_recovery(rig, state):
    """Under the new `of`, nothing would say which series had fired, so a healthy one could clear the host."""
    rig.configure(DEFAULT.replace(b"hw_errors: {of: host", b"hw_errors: {of: instance"))
    rig.send("hw_errors", 99, 99, 99, service="s5", host="h5")
    for service in "s3", "s4":
        rig.send("hw_errors", 99, 99, 99, service=service, host="h5")
    assert rig.vote("drain_host", "h5") == ["act"]
    if state == "vetoed":
        cancel(rig)
    elif state != "pending":
        rig.finish()
    if state == "undone":
        rig.wait(31)
        for service in "s3", "s4", "s5":
            rig.send("hw_errors", 0, 0, 0, service=service, host="h5")
        assert rig.vote("undrain_host", "h5") == ["act"]
        rig.finish()
    answer = rig.configure(DEFAULT)
    assert ("changes the `of` of hw_errors" in answer.message) == bool(answer.error) == (state != "undone")


@pytest.mark.parametrize("new_name", [b"host_faulty", b"disk_faulty"])
@pytest.mark.parametrize("of", [b"host", b"instance"])
def test_a_condition_reads_no_other_sort_of_signal_while_an_action_awaits_its_recovery(
    rig, drain, of, new_name
):
    edited = DEFAULT.replace(b"signal: hw_errors", b"signal: disk_errors").replace(b"host_faulty", new_name)
    edited = edited.replace(
        b"  hw_errors: {of: host", b"  disk_errors: {of: %s}\n  hw_errors: {of: host" % of
    )
    rig.finish(drain)
    answer = rig.configure(edited)
    assert (
        ("disk_errors in place of hw_errors" in answer.message) == bool(answer.error) == (of == b"instance")
    )


def test_a_deploy_resets_an_instance_that_is_out_of_the_inventory(rig):
    without = small_inventory()
    without["services"][5]["hosts"].remove("h5")
    rig.send("error_rate", 0.5, 0.5, 0.5, service="s5", host="h5")
    rig.configure(inventory=without)
    rig.send("deploy", None, service="s5", text="v2")
    rig.configure(inventory=small_inventory())
    rig.send("error_rate", 0.5, 0.5, 0.5, service="s5", host="h6")
    assert roll_back(rig) == []


def test_a_service_deployed_while_out_of_the_inventory_returns_at_the_inventorys_version(rig):
    without, returned = small_inventory(), small_inventory()
    del without["services"][5]
    returned["services"][5]["version"] = "v3"
    rig.send("deploy", None, service="s5", text="v2")
    rig.configure(inventory=without)
    rig.send("deploy", None, service="s5", text="v3")
    rig.configure(inventory=returned)
    rig.bad_deploy("s5", "v4")
    assert roll_back(rig, "v4", "v3") == ["act"]
