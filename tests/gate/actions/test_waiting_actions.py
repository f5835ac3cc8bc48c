"""An action that waits is judged again, and one that gets nowhere pages once."""

import pytest

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.gate.rig import Rig, policy_with

BACK = {"from": "v2", "to": "v1"}


def pending_rollback(rig):
    rig.record(records.SetMode("rollback_deploy", "approve"))
    rig.bad_deploy("s4", "v2")
    assert rig.vote("rollback_deploy", "s4", params=BACK) == ["act"]
    return rig.last_act()


def test_a_pending_rollback_ends_with_its_window_and_the_deploy_pages():
    rig = Rig(default_policy_text().replace(b"reverts_deploy_within_s: 900", b"reverts_deploy_within_s: 100"))
    rig.errors("s4", 0, instances=3)
    act = pending_rollback(rig)
    for _ in range(3):
        assert act.state == "pending"
        rig.errors("s4")
        rig.wait(35)
    assert (act.state, list(rig.pages)) == ("cancelled", ["deploy too old"])


def test_a_pending_rollback_ends_when_late_samples_show_that_the_old_version_was_no_better(rig):
    rig.wait(10)
    hosts = rig.gate.world.topology["s4"].hosts
    rig.record(records.SetMode("rollback_deploy", "approve"))
    rig.send("error_rate", 0, 0, 0, service="s4", host=hosts[0], age_s=9)
    act = pending_rollback(rig)
    for host in hosts:
        rig.send("error_rate", 0.5, 0.5, 0.5, service="s4", host=host, age_s=5)
    rig.wait(1)
    assert (act.state, act.note) == ("cancelled", "the old version is no better")


def test_a_pending_action_ends_when_an_edit_changes_its_parameters():
    def policy(allow):
        declared = f"  throttle_tenant:\n    params: {{allow: {{value: {allow}}}}}\n".encode()
        return default_policy_text().replace(b"  throttle_tenant:\n", declared)

    rig = Rig(policy(0.1))
    rig.send("quota_used", 2, 2, 2, tenant="t0")
    rig.vote("throttle_tenant", "t0", params={"allow": 0.1})
    rig.configure(policy(0.5))
    assert rig.last_act().state == "cancelled"


def test_a_remedy_that_is_repeated_in_vain_pages():
    text = policy_with(
        actions=["restart: {target: service, when: [{condition: service_errors, is: firing}]}"]
    )
    rig = Rig(text)
    for _ in range(2):
        rig.errors("s4")
        rig.do("restart", "s4")
        rig.wait(31)
    assert list(rig.pages) == ["no better restart"]


def test_a_target_that_keeps_turning_an_action_away_is_one_page(rig):
    rig.request("drain_host", "h5")
    act = rig.last_act()
    for _ in range(15):
        rig.claim(act)
        rig.result(act, "void")
        rig.wait(8)
    assert rig.gate.memory.pages.raised == 1
    rig.claim(act)
    rig.result(act, "started")
    rig.wait(1)
    assert not rig.pages


def test_an_unknown_action_is_running_again_once_its_target_says_so(rig):
    rig.request("drain_host", "h5")
    rig.claim(act := rig.last_act())
    rig.result(act, "started")
    rig.record(records.Result(act.id, act.attempt, "e", "unknown", "404"))
    rig.result(act, "started")
    assert (act.state, act.note, rig.pages) == ("claimed", "", {})


def test_a_change_of_detail_does_not_restart_the_time_for_which_an_action_is_held_up(rig):
    rig.request("drain_host", "h5")
    rig.claim(act := rig.last_act())
    for ready in range(4):
        note = f"blocked: waiting for web-1; {ready} are ready"
        rig.record(records.Result(act.id, act.attempt, "e", "running", note))
        rig.wait(20)
    assert list(rig.pages) == [f"held up {act.id}"]
    rig.record(records.Result(act.id, act.attempt, "e", "running", "blocked: waiting for web-2; 3 are ready"))
    assert not rig.pages


def test_time_in_which_the_target_was_down_does_not_count_against_the_attempt_that_runs(rig):
    rig.request("drain_host", "h5")
    rig.claim(act := rig.last_act())
    rig.record(records.Result(act.id, act.attempt, "e", "unsent", "cannot connect"))
    rig.wait(590)
    rig.claim(act)
    rig.result(act, "started")
    rig.wait(590)
    assert (act.abort, act.note) == ("", "")
    rig.wait(11)
    assert act.abort


@pytest.mark.parametrize("edit", [(b"times: 3", b"times: 1"), (b"seconds: 30", b"seconds: 3600")])
def test_a_claim_heeds_a_rate_or_a_hold_down_that_came_after_the_commit(rig, edit):
    for kind in "drain_host", "undrain_host":
        rig.request(kind, "h5", override_hold_down=True)
        rig.finish()
    rig.wait(31)
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == "act"
    rig.configure(default_policy_text().replace(*edit))
    rig.claim(act := rig.last_act())
    assert act.state == "cancelled"


def test_a_first_pager_gets_the_pages_that_stand(rig):
    rig.record(records.SetMode("drain_host", "approve"))
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    for url, is_sent_again in ("http://pager", True), ("http://pager/rotated", False):
        (page,) = rig.pages.values()
        rig.record(records.Paged([page.number]))
        rig.record(records.Setting("pager", url))
        assert rig.pages[page.key].delivered != is_sent_again
