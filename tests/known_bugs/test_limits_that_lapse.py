"""Vetoes and rules that do not hold the agent back when the manual says that they do."""

from galewatch.gate import records
from tests.cluster import small_inventory
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control


@with_control("service", "stays", "leaves", "2410: a service's return passes for its next deploy")
def test_2410_a_rollbacks_veto_outlasts_its_services_absence(service):
    rig, params = Rig(), {"from": "v2", "to": "v1"}
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", params=params)
    rig.record(records.Approve(rig.last_act().id, False, author="ada"))
    given(rig.last_act().state == "cancelled")
    if service == "leaves":
        given(not rig.patch(remove={"services": ["s4"]}).error)
    rig.wait(2)
    given(not rig.patch(services=[small_inventory()["services"][4]]).error)
    rig.bad_deploy("s4", "v2")  # Its version is scraped.
    assert rig.vote("rollback_deploy", "s4", params=params)[-1] == "operator"
