"""A person's action is `merged` only into one that will have, or has, the effect that they asked for."""

import pytest

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.gate.rig import Rig


def running_drain(rig):
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.claim(act := rig.last_act())
    return act


@pytest.mark.parametrize("how", ["recovered", "stopped", "unknown"])
def test_it_is_not_merged_into_one_that_is_aborted_or_unknown(rig, how):
    act = running_drain(rig)
    if how == "recovered":
        rig.heal("h5")
    elif how == "stopped":
        rig.record(records.Stop(True))
    else:
        rig.result(act, "unknown")
    assert (rig.request("drain_host", "h5").outcome, act.by) == ("blocked", "agent")


def test_it_runs_if_an_undo_has_failed_part_way(rig):
    rig.result(running_drain(rig), "done")
    rig.request("undrain_host", "h5", override_hold_down=True)
    rig.claim(undo := rig.last_act())
    rig.result(undo, "failed")
    assert rig.request("drain_host", "h5", override_hold_down=True).outcome == "act"
    rig.finish()
    assert rig.request("drain_host", "h5").outcome == "merged"


def test_it_is_not_merged_into_one_with_other_parameters():
    declared = b"  throttle_tenant:\n    params: {allow: {value: 0.1, tolerance: 0.01}}\n"
    rig = Rig(default_policy_text().replace(b"  throttle_tenant:\n", declared))
    rig.send("quota_used", 2, 2, 2, tenant="t0")
    rig.vote("throttle_tenant", "t0", params={"allow": 0.1})
    act = rig.last_act()
    assert (rig.request("throttle_tenant", "t0", params={"allow": 0.9}).outcome, act.by) == (
        "blocked",
        "agent",
    )
    rig.finish(act)
    assert rig.request("throttle_tenant", "t0", params={"allow": 0.105}).outcome == "merged"
    own = rig.request("throttle_tenant", "t0", params={"allow": 0.9}, override_hold_down=True)
    assert own.action.params == {"allow": 0.9}
