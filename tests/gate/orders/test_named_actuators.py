"""A kind goes to the actuator that it names, and is in shadow mode while that is unset."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.gate.commons.fleet_orders import ACTUATORS_MAX
from galewatch.gate.gate import Gate
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.gate.rig import ACTUATOR, Rig

SCRIPTS = "http://scripts"


def naming(kind, actuator="scripts"):
    line = f"\n  {kind}:\n"
    return default_policy_text().decode().replace(line, f"{line}    actuator: {actuator}\n").encode()


def drain(rig):
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == "act"
    return rig.last_act()


def test_a_kind_is_in_shadow_until_its_own_actuator_is_set_and_then_goes_only_there():
    rig = Rig(naming("drain_host"))
    assert drain(rig).state == "shadow"
    assert rig.gate.memory.controls.mode("throttle_tenant") == "live"
    rig.record(records.Setting("actuator.scripts", SCRIPTS))
    rig.record(records.Setting("actuator", None))
    rig.gate = Gate(rig.gate.checkpoint())
    assert rig.vote("drain_host", "h5")[-1] == "act"
    rig.claim(act := rig.last_act(), actuator=ACTUATOR)
    assert act.state == "pending"
    rig.claim(act, actuator=SCRIPTS)
    assert (act.state, act.actuator) == ("claimed", SCRIPTS)
    controls = rig.gate.memory.controls
    assert controls.actuator_for(rig.gate.world.policy.undo_of("drain_host")) == SCRIPTS
    assert controls.mode("throttle_tenant") == "shadow"


def test_unsetting_it_cancels_what_is_pending():
    rig = Rig(naming("drain_host"))
    rig.record(records.Setting("actuator.scripts", SCRIPTS))
    act = drain(rig)
    rig.record(records.Setting("actuator.scripts", None))
    assert (act.state, act.note) == ("cancelled", "drain_host is now in shadow mode")
    assert "actuator.scripts" not in rig.gate.memory.controls.settings


def test_a_policy_that_gives_a_kind_a_set_actuator_ends_its_pretence():
    rig = Rig(naming("drain_host"))
    assert drain(rig).state == "shadow"
    rig.configure(default_policy_text())
    assert rig.vote("drain_host", "h5")[-1] == "act"
    assert rig.last_act().state == "pending"


@pytest.mark.parametrize(("is_claimed", "state"), [(False, "cancelled"), (True, "claimed")])
def test_a_policy_that_names_an_unset_one_leaves_only_a_claimed_action(is_claimed, state):
    act = drain(rig := Rig())
    if is_claimed:
        rig.claim(act)
    rig.configure(naming("drain_host"))
    assert (act.state, act.actuator) == (state, ACTUATOR * is_claimed)


def test_their_number_is_bounded():
    rig = Rig()
    for number in range(ACTUATORS_MAX):
        answer = rig.record(records.Setting(f"actuator.a{number}", SCRIPTS))
    assert "which is the limit" in answer.message
    assert len(rig.gate.memory.controls.actuators) == ACTUATORS_MAX


@pytest.mark.parametrize(
    ("text", "said"),
    [
        (naming("unthrottle_tenant"), r"unthrottle_tenant\.actuator: an undo goes to"),
        (naming("drain_host", "http://x"), r"actions\.drain_host: .*\$\.actuator"),
    ],
)
def test_a_wrong_name_is_refused(text, said):
    with pytest.raises(InvalidInput, match=said):
        parse_policy(text)
