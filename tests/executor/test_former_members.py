"""When a recovered cluster calls the members that it left behind."""

import pytest

from galewatch.cluster.config import Machine
from galewatch.executor.former_members import _rivals_in
from galewatch.gate import api, records
from galewatch.gate.gate import Gate
from tests.gate.rig import Rig

OLD = tuple(Machine(f"n{zone}", "old", 20 * zone + 20, zone, True) for zone in range(3))


@pytest.mark.parametrize("it", ["acts", "is stopped", "has another actuator", "is in shadow mode"])
def test_only_while_it_may_act_through_their_actuator(it):
    (rig := Rig()).record(records.NewGeneration(7, "it was recovered", former_members=list(OLD)))
    policy = rig.gate.arbiter.outline.policy
    if it != "is stopped":
        rig.record(records.Stop(False))
    if it == "has another actuator":
        rig.record(records.Setting("actuator", "http://drill"))
    for kind in policy.actions if it == "is in shadow mode" else ():
        rig.record(records.SetMode(kind, "shadow"))
    controls = Gate(rig.gate.checkpoint()).memory.controls
    assert _rivals_in(api.Settings(0, controls, [], 0, policy, "")) == (OLD if it == "acts" else ())
