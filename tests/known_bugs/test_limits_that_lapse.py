"""Vetoes and rules that do not hold the agent back when the manual says that they do."""

from galewatch.gate import records
from tests.cluster import small_inventory
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control
from tests.runbooks.site import DRAINS, Site
from tests.runbooks.test_brakes import BRAKE, HOT, heat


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


@with_control("is_stopped", False, True, "2411: a brake waits only if it was the rule that blocked a need")
def test_2411_a_brake_waits_after_an_outage_that_a_stop_covered(is_stopped):
    site = Site(HOT + DRAINS + BRAKE)
    if is_stopped:
        site.order(records.Stop(True, key="1", author="ada"))
    heat(site, 10, 50, 50, 50, 50, 0, 0)
    heat(site, 5, 50, 0, 0, 0, 0, 0)
    given(not site.acted())
    if is_stopped:
        site.order(records.Stop(False, key="2", author="ada"))
    heat(site, 10, 50, 0, 0, 0, 0, 0)
    assert not site.acted()


@with_control("same_params", "false", "true", "2412: no parameters never count as equal")
def test_2412_a_rate_binds_a_kind_with_no_parameters_that_it_names(same_params):
    kinds = "actions: {reboot: {target: host, when: [{condition: bad, is: firing}]}}"
    rule = f"{{type: rate, actions: [reboot], times: 1, per_s: 3600, same_params: {same_params}}}"
    site = Site(f"{HOT}\n{kinds}\nrules: {{once: {rule}}}")
    heat(site, 40, 50)
    assert [one.outcome for one in site.decisions].count("act") == 1


TWO_DRAINS = """
signals: {heat: {of: host}, ecc: {of: host}}
conditions:
  warm: {signal: heat, fires: {above: 10}, clears: {below: 1}}
  hot: {signal: heat, fires: {above: 40}, clears: {below: 30}}
  ecc: {signal: ecc, fires: {above: 10}, clears: {below: 1}}
actions:
  drain_ecc: {target: host, when: [{condition: ecc, is: firing}]}
  undrain_ecc: {target: host, undoes: drain_ecc, when: [{condition: ecc, is: clear}]}
  drain_hot: {target: host, when: [{condition: warm, is: firing}, {condition: hot, is: firing}]}
  undrain_hot: {target: host, undoes: drain_hot, when: [{condition: warm, is: clear}]}
"""


@with_control("later", 50, 20, "2413: another cause stops counting once any of its premises is false")
def test_2413_an_undo_waits_until_all_of_another_drains_symptom_has_gone(later):
    site = Site(TWO_DRAINS)
    heat(site, 10, 50)
    site.report("ecc", 10, h0=50)
    given(len(site.acted()) == 2)
    heat(site, 10, later)
    site.report("ecc", 20, h0=0)
    assert "undrain_ecc h0" not in site.acted()


@with_control("kind", "drain_ecc", "drain_hot", "2414: a request merges despite another kind's running undo")
def test_2414_a_persons_drain_is_not_merged_into_one_that_is_being_lifted(kind):
    rig = Rig(f"format: 1{TWO_DRAINS}".encode())
    for signal, drain in ("heat", "drain_hot"), ("ecc", "drain_ecc"):
        rig.send(signal, 50, 50, 50, host="h0")
        rig.do(drain, "h0")
    for signal in "heat", "ecc":
        rig.send(signal, 0, 0, 0, host="h0")
    given(rig.vote("undrain_ecc", "h0")[-1] == "act")
    rig.claim(rig.last_act())
    rig.record(records.Request(kind, "h0", rig.gate.view.clock.position, key="1", author="ada"))
    given(rig.decisions[-1].by == "ada")
    assert rig.decisions[-1].outcome == "blocked"
