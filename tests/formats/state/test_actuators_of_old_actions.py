"""Earlier releases did not record where an action in force went, and tending must know."""

import msgspec
import pytest

from galewatch.gate import checkpoint, records
from galewatch.gate.gate import Gate
from galewatch.gate.view.overview import overview
from galewatch_compat.steps import name_actuators
from tests.gate.rig import ACTUATOR, Rig


@pytest.mark.parametrize(
    ("founded_with", "present", "named"),
    [(None, ACTUATOR, ACTUATOR), (ACTUATOR, ACTUATOR, ACTUATOR), (ACTUATOR, "kubernetes:///new", "")],
)
def test_it_went_to_the_present_actuator_unless_there_was_another(founded_with, present, named):
    rig = Rig()
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.record(records.Setting("actuator", present))
    checkpoint.gather_deciders(state := msgspec.msgpack.decode(rig.gate.checkpoint()))
    del state["arbiter"]["targets"]["host:h5"]["in_force"]["drain_host"]["actuator"]
    state["memory"]["controls"]["founded_with"] = {"actuator": founded_with} if founded_with else {}

    name_actuators(state)
    assert [force.actuator for force in overview(Gate(msgspec.msgpack.encode(state)).view).in_force] == [
        named
    ]
