"""One failure that still makes several pages."""

from galewatch.gate import records
from galewatch.gate.shard import symptom_checks
from tests.gate.incidents.racks import RACKS, WITH_A_SERVICE_KIND, RackRig
from tests.gate.incidents.test_grouped_pages import awaiting_approval, hand_over
from tests.known_bugs.staging import given, with_control

A = RACKS["a"]


@with_control("racks", "a", "abc", "3704: an incident is of one rack")
def test_3704_racks_that_fail_together_are_one_incident(racks):
    rig = awaiting_approval(*(host for rack in racks for host in RACKS[rack]))
    hand_over(rig)
    given("incident 1" in rig.at())
    assert len([key for key in rig.at() if key.startswith("incident")]) == 1


@with_control("listed_max", 1, 0, "3705: a service with too many failing instances to list is no member")
def test_3705_a_service_that_fails_only_in_the_rack_has_no_page_of_its_own(listed_max, monkeypatch):
    monkeypatch.setattr(symptom_checks, "FAILING_INSTANCES_MAX", listed_max)
    rig = RackRig(WITH_A_SERVICE_KIND)
    rig.record(records.SetMode("replace", "shadow"))
    rig.record(records.SetMode("bounce", "approve"))
    rig.ail("hw_errors", *A)
    rig.ail("probe", "a0")
    rig.vote_for_all()
    given(any(act.kind == "bounce" for act in rig.live.values()))
    assert rig.at() == {"incident 1"}


@with_control("outcome", "done", "refused", "3706: a refusal's page outlasts the incident that replaced it")
def test_3706_nobody_is_paged_when_an_incidents_hosts_have_all_recovered(outcome):
    rig = RackRig()
    rig.ail("unit_failed", *A)
    rig.run_all(outcome)
    hand_over(rig)
    given(rig.at() <= {"incident 1"})
    rig.cure()
    rig.scrape(61)
    hand_over(rig)
    given(rig.incidents()[0].state == "closed")
    assert not [key for key in rig.at() if key.startswith("failed restart")]
