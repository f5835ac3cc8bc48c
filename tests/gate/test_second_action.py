"""An action that fails on a target where one of its kind is in force takes nothing from that one."""

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from tests.gate.rig import Rig


def test_a_drain_stays_in_force_after_a_second_has_failed_and_been_resolved():
    declared = b"  drain_host:\n    params: {grace_s: {value: 300}}\n"
    rig = Rig(default_policy_text().replace(b"  drain_host:\n", declared))
    rig.request("drain_host", "h5")
    rig.finish()
    rig.request("drain_host", "h5", params={"grace_s": 0}, override_hold_down=True)
    rig.claim(second := rig.last_act())
    rig.result(second, "failed")
    rig.record(records.Resolve(second.id, "failed"))
    assert rig.request("undrain_host", "h5", override_hold_down=True).outcome == "act"
