"""When a recovered cluster calls the members that it left behind."""

import pytest

from galewatch.cluster.config import Machine
from galewatch.executor.former_members import _rivals_in
from galewatch.gate import api, records
from galewatch.gate.gate import Gate
from tests.gate.rig import Rig

OLD = tuple(Machine(f"n{zone}", "old", 20 * zone + 20, zone, True) for zone in range(3))


def rivals(rig):
    controls = Gate(rig.gate.checkpoint()).memory.controls
    return _rivals_in(api.Settings(0, controls, [], 0, rig.gate.arbiter.outline.policy, ""))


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
    assert rivals(rig) == (OLD if it == "acts" else ())


@pytest.mark.parametrize("person", ["does nothing", "declines", "approves", "requests"])
@pytest.mark.parametrize("is_shared", [True, False])
def test_2392_a_kind_that_needs_approval_counts_once_a_person_lets_it_act(person, is_shared):
    (rig := Rig()).request("drain_host", "h25")  # What was ordered before the recovery does not count.
    rig.finish()
    for kind in rig.gate.arbiter.outline.policy.actions:
        rig.record(records.SetMode(kind, "approve"))
    rig.record(records.NewGeneration(7, "it was recovered", former_members=list(OLD)))
    if not is_shared:
        rig.record(records.Setting("actuator", "http://drill"))
    rig.record(records.Stop(False))
    if person == "requests":
        assert rig.request("drain_host", "h5").outcome == "act"
    else:
        rig.fail("h5")
        assert rig.vote("drain_host", "h5")[-1] == "act"
        if person != "does nothing":
            assert rig.record(records.Approve(rig.last_act().id, person == "approves")).error is None
    assert rivals(rig) == (OLD if is_shared and person in ("approves", "requests") else ())

    rig.record(records.NewGeneration(8, "it was recovered", former_members=list(OLD)))
    rig.record(records.Stop(False))
    assert not rivals(rig)
