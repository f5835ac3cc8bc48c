"""A service that leaves the inventory and returns has not been deployed again."""

import pytest

from galewatch.gate import records
from tests.cluster import small_inventory
from tests.gate.rig import Rig


def vote(rig, version="v2"):
    return rig.vote("rollback_deploy", "s4", params={"from": version, "to": "v1"})


def leave_and_return(rig, version="v1"):
    assert not rig.patch(remove={"services": ["s4"]}).error
    rig.wait(2)
    assert not rig.patch(services=[small_inventory()["services"][4] | {"version": version}]).error


@pytest.fixture
def rig():
    rig = Rig()
    rig.bad_deploy("s4", "v2")
    rig.wait(10)
    assert vote(rig) == ["act"]
    return rig


@pytest.mark.parametrize("listed", ["v1", "v2"])
def test_a_veto_stands_until_another_version_is_deployed(rig, listed):
    rig.record(records.Approve(rig.last_act().id, False, author="ada"))
    for version in listed, "v1":
        leave_and_return(rig, version)
        rig.bad_deploy("s4", "v2")  # Its version is scraped.
    assert vote(rig)[-1] == "operator"
    rig.wait(1)
    rig.bad_deploy("s4", "v3")
    assert vote(rig, "v3")[-1] == "act" and not rig.gate.memory.controls.holds


@pytest.mark.parametrize("ends_first", [True, False])
@pytest.mark.parametrize(("age_s", "rollbacks"), [(12, 1), (0, 2)])
def test_a_rollback_is_repeated_for_a_new_deploy_and_not_for_a_resent_notice(
    rig, ends_first, age_s, rollbacks
):
    rig.claim(act := rig.last_act())
    if ends_first:
        rig.result(act, "done")
    leave_and_return(rig)
    if not ends_first:
        rig.result(act, "done")
    rig.wait(1)
    rig.send("deploy", None, service="s4", text="v2", age_s=age_s)
    rig.errors("s4")
    assert vote(rig).count("act") == rollbacks


def test_a_rollback_is_forgotten_if_its_service_stays_away(rig):
    rig.finish()
    rig.patch(remove={"services": ["s4"]})
    rig.wait(31 * 86_400)
    assert not rig.gate.decider.targets.states
