"""One failure makes one page, at just the receivers that its members' pages would have reached."""

import msgspec
from msgspec.structs import replace

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.incidents import IncidentState
from galewatch.gate.state.leftovers import UNRECORDED
from galewatch.policy.parse import parse_policy
from tests.gate.incidents.racks import POLICY, RACKS, RackRig, host_entry

A = RACKS["a"]
INCIDENT, BUDGET = "incident 1", "rack_budget racks"


def awaiting_approval(*hosts):
    rig = RackRig()
    for team in "db", "web", "other":
        rig.receiver(team, f"team={team}")
    rig.record(records.SetMode("drain", "approve"))
    fail(rig, *hosts)
    return rig


def fail(rig, *hosts):
    rig.ail("hw_errors", *hosts)
    rig.vote_for_all()


def approvals(rig, *hosts):
    return {f"approve {act.id}" for act in rig.live.values() if act.target in hosts}


def hand_over(rig):
    for _ in range(2):
        rig.deliver()
        rig.wait(1)


def test_members_pages_go_as_the_incidents_and_an_outsiders_goes_alone():
    rig = awaiting_approval(*A, "b0")
    assert rig.at() == rig.at("db") == {INCIDENT, *approvals(rig, "b0")}
    assert (rig.at("web"), rig.at("other")) == ({INCIDENT}, set())
    page = rig.pages[INCIDENT]
    assert page.summary.startswith("Incident 1: 8 of 8 hosts of the rack a are failing. Approve drain of a0")
    assert page.details["pages"] == "approve, rack_budget"
    assert not rig.gate.memory.pages.leftovers.by_id  # Nothing else was ever open, so nothing is resolved.


def test_an_incident_that_replaces_nothing_pages_nobody():
    rig = RackRig()
    rig.ail("unit_failed", *A)
    rig.run_all()
    assert rig.incidents() and not rig.pages


def test_a_shared_page_goes_as_itself_just_where_it_names_an_outsider():
    rig = awaiting_approval(*A)
    hand_over(rig)
    rig.patch(hosts=[host_entry(f"b{number}", "c", "other") for number in range(6)])
    fail(rig, "b6", "b7")  # The rack b now has room for one drain.
    assert BUDGET in rig.at() & rig.at("web") and BUDGET not in rig.at("db")
    rig.cure("b6", "b7")
    hand_over(rig)
    assert rig.at() == rig.at("web") == {INCIDENT}


def test_a_budget_that_blocks_two_racks_at_once_is_one_page():
    rig = RackRig()
    fail(rig, *A, *RACKS["b"])
    assert len(rig.incidents()) == 2 and list(rig.pages) == [BUDGET] == list(rig.at())


def test_a_page_that_was_sent_is_resolved_only_once_the_incidents_has_been_taken():
    rig = awaiting_approval(*A[:2])
    rig.deliver()
    fail(rig, *A[3:6])
    rig.wait(5)
    assert rig.at("db") == {INCIDENT, *approvals(rig, *A[:2])}
    rig.deliver(lambda page, name: name == "pager")
    rig.wait(1)
    assert rig.at() == {INCIDENT} and len(rig.at("db")) == 3
    hand_over(rig)
    assert rig.at("db") == {INCIDENT}


def test_at_the_close_what_still_stands_is_taken_before_the_incident_resolves():
    rig = awaiting_approval(*A)
    hand_over(rig)
    rig.cure(*A[1:])
    assert (rig.at("db"), rig.at("web")) == ({INCIDENT}, set())
    rig.scrape(61)
    rig.wait(5)
    assert rig.at() == rig.at("db") == {INCIDENT, *approvals(rig, "a0")}
    hand_over(rig)
    assert rig.at() == rig.at("db") == approvals(rig, "a0")


def test_it_is_raised_again_for_a_new_kind_of_page_and_not_for_one_more_of_a_kind():
    rig = awaiting_approval(*A[:6])
    hand_over(rig)
    first = rig.pages[INCIDENT]
    fail(rig, *A[6:])
    rig.scrape(70)
    assert rig.pages[INCIDENT].number == first.number and "8 of 8" in rig.pages[INCIDENT].summary
    rig.ail("unit_failed", "a7")
    rig.run_all("refused")
    rig.wait(1)
    again = rig.pages[INCIDENT]
    assert (
        "failed restart" in again.details["pages"] and again.owed == ("receiver.web",) and not again.delivered
    )
    assert [name for name in first.incidents if first.incidents[name] != again.incidents[name]] == [
        "receiver.web"
    ]


def test_an_action_that_is_unknown_or_half_done_pages_alone():
    rig = RackRig()
    rig.ail("hw_errors", *A)
    rig.vote_for_all()
    for act, outcome in zip(acts := rig.runnable(), ("unknown", "failed", "refused"), strict=False):
        rig.claim(act)
        rig.result(act, outcome)
    assert rig.at() == {INCIDENT, f"unknown {acts[0].id}", "failed drain a1"}


def test_a_member_that_moves_to_another_team_takes_the_incidents_page_along():
    rig = awaiting_approval(*A)
    rig.patch(hosts=[host_entry("a0", team="other")])
    rig.wait(1)
    assert rig.at("other") == {INCIDENT}


def test_a_receiver_that_routes_by_labels_is_told_again_once_they_no_longer_fit_every_member():
    rig = RackRig()
    rig.receiver("all", type="alertmanager")
    fail(rig, *A[3:])
    assert rig.pages[INCIDENT].labels == {"rack": "a", "team": "web", "kind": "drain", "page": "incident"}
    fail(rig, "a0")
    for _ in range(2):
        rig.scrape(11)
    assert "team" not in rig.pages[INCIDENT].labels


def test_the_standing_pages_of_an_earlier_release_are_neither_resolved_nor_sent_again(monkeypatch):
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr("galewatch.gate.commons.incidents.OPENS_AT_HOSTS", 99)
        rig = awaiting_approval(*A)
        rig.deliver()
    memory = rig.gate.memory
    for key, page in rig.pages.items():
        memory.pages.listed[key] = replace(page, generation=UNRECORDED)
    memory.incidents, standing = IncidentState(), rig.pages
    rig.gate = Gate(rig.gate.checkpoint())
    rig.gate.decider.review_all()  # An upgraded gate hears every status afresh.
    hand_over(rig)
    assert rig.incidents()[0].failing == 8 and rig.pages == standing


def test_pages_carry_the_failing_values_the_runbook_and_the_highest_severity():
    drain = b"drain: {target: host, runbook_url: 'https://wiki/drain', severity: info, when"
    policy = POLICY.replace(b" drain: {target: host, when", b" " + drain)
    rig = RackRig(policy.replace(b"restart: {target", b"restart: {severity: error, target"))
    rig.record(records.SetMode("drain", "approve"))
    rig.ail("probe", "b0")
    fail(rig, *A)
    facts = {"values": "hw_errors=50", "runbook_url": "https://wiki/drain", "severity": "info"}
    for key in INCIDENT, BUDGET, *approvals(rig, "a0"):
        assert facts.items() <= rig.pages[key].details.items()
    rig.ail("unit_failed", "a7")
    rig.run_all("refused")
    rig.scrape(11)
    assert rig.pages[INCIDENT].details["severity"] == "error"
    assert rig.pages["failed replace s0"].details["values"] == "probe=50"


def test_a_policy_with_no_runbook_or_severity_is_logged_as_the_last_release_reads_it():
    encoded = msgspec.msgpack.encode(parse_policy(POLICY))
    assert b"runbook_url" not in encoded and b"severity" not in encoded
