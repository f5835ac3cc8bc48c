"""When an incident opens and closes, who its members are, and how they are counted."""

from galewatch.evidence.causes import Culprit
from galewatch.gate import records
from galewatch.gate.commons import incidents
from galewatch.gate.shard import symptom_checks
from galewatch.gate.view.listings import ListingRequest, listed
from galewatch.policy.parse import default_policy_text
from tests.gate.incidents.racks import POLICY, RACKS, WITH_A_SERVICE_KIND, RackRig, host_entry
from tests.gate.rig import Rig, refolded

A, B = RACKS["a"], RACKS["b"]


def states(rig):
    return [(found.id, found.scope.rack, found.state, found.failing) for found in rig.incidents()]


def test_it_opens_at_five_hosts_of_one_rack_and_closes_a_minute_after_fewer_than_two():
    rig = RackRig()
    rig.ail("hw_errors", *A[:3], *B[:4])
    rig.ail("unit_failed", *A[:4])  # A host counts once, whatever ails it.
    assert states(rig) == []
    rig.ail("unit_failed", A[4])
    rig.ail("hw_errors", A[7])
    assert states(rig) == [(1, "a", "open", 6)] and rig.members() == [*A[:5], A[7]]
    rig.cure(*A[1:])
    rig.scrape(50)
    rig.ail("hw_errors", A[1])
    rig.scrape(50)
    rig.cure(A[1])
    rig.scrape(59)
    assert states(rig) == [(1, "a", "open", 1)]
    rig.scrape(2)
    assert states(rig) == [(1, "a", "closed", 1)]
    rig.ail("hw_errors", *A)
    assert states(rig) == [(2, "a", "open", 8), (1, "a", "closed", 0)]
    assert refolded(rig.entries, lambda: 1) == rig.gate.checkpoint()


def test_a_host_that_has_fired_and_fallen_silent_is_still_failing():
    rig = RackRig()
    rig.ail("hw_errors", *A)
    rig.silent.update(A)
    for _ in range(8):
        rig.scrape(100)
    assert not rig.gate.decider.cases.status("drain", "a0").symptoms
    assert states(rig) == [(1, "a", "open", 8)]


def test_shadows_and_hosts_that_a_kind_does_not_select_count_for_nothing():
    rig = RackRig(
        POLICY.replace(b"drain: {target: host, when", b"drain: {target: host, select: [team=web], when")
    )
    rig.record(records.SetMode("drain", "shadow"))
    rig.ail("hw_errors", *A)
    assert states(rig) == []
    rig.record(records.SetMode("drain", "approve"))
    assert rig.members() == A[3:]
    rig.record(records.SetMode("drain", "shadow"))
    assert states(rig) == [(1, "a", "open", 0)]


def test_it_keeps_its_id_through_edits_and_follows_hosts_that_move_or_leave():
    rig = RackRig()
    rig.ail("hw_errors", *A[:6], *B[:4])
    rig.configure(POLICY.replace(b"share: 0.5", b"share: 0.25"))
    rig.patch(hosts=[host_entry("a4", "b")], remove={"hosts": ["a5"]})
    rig.wait(1)
    assert [(found.id, found.failing, found.of) for found in rig.incidents()] == [(2, 5, 9), (1, 4, 6)]


def test_the_counts_say_what_was_done_what_waits_and_what_is_blocked():
    rig = RackRig()
    rig.record(records.SetMode("drain", "approve"))
    rig.ail("hw_errors", *A[:7])
    rig.vote_for_all()
    rig.order("approve", "drain", at_most=1)
    rig.run_all()
    (found,) = rig.incidents()
    assert (found.failing, found.of, found.acted, found.awaiting_approval) == (7, 8, 1, 3)
    assert (found.blocked, found.acted_by_kind) == ({"rack_budget": 3}, {"drain": 1})
    rows = listed(rig.gate.view, ListingRequest(0, "incident", "1", 0, 9)).rows
    assert [(row.state, row.note) for row in rows[::3]] == [
        ("failing", "drain is in force"),
        ("awaits approval", "drain awaits approval"),
        ("blocked", "blocked by rack_budget"),
    ]


def test_a_service_is_a_member_while_it_fails_only_on_the_incidents_hosts():
    rig = RackRig()
    rig.ail("probe", "a0", "a1", "b1", "b2")
    rig.ail("hw_errors", *A)
    assert rig.members() == [*A, "s0"] and rig.incidents()[0].services == 1
    rig.ail("probe", "c0")
    assert rig.incidents()[0].services == 0
    rig.cure("b1")
    assert rig.members() == [*A, "s0", "s1"] and rig.incidents()[0].services == 1


def test_a_service_joins_when_the_replicas_blame_the_rack_and_the_outage_has_no_page_of_its_own():
    rig = Rig()
    rig.fail(*(f"h{number}" for number in range(5)))
    rig.bad_deploy("s6", "v2")
    rig.vote("rollback_deploy", "s6", "nnnnn", cause=Culprit("rack", "r0"))
    assert (1, "service:s6") in rig.gate.memory.incidents.members
    assert not rig.pages["outage rack r0"].for_pager and "outage" in rig.pages["incident 1"].details["pages"]


def test_only_the_newest_closed_incidents_and_those_on_hold_are_remembered(monkeypatch):
    monkeypatch.setattr(incidents, "CLOSED_MAX", 1)
    rig = RackRig()
    for number in range(4):
        rig.ail("hw_errors", *A)
        number or rig.hold()
        rig.cure()
        rig.scrape(61)
    assert [found.id for found in rig.incidents()] == [4, 1]
    assert {member.incident for member in rig.gate.memory.incidents.members} == {1, 4}
    assert "forgotten" in rig.order("approve", "drain", incident=2).message


def test_a_service_that_fails_as_a_whole_is_a_member_while_only_the_incidents_hosts_fail_it():
    rig = RackRig(WITH_A_SERVICE_KIND)
    rig.record(records.SetMode("replace", "shadow"))
    rig.record(records.SetMode("bounce", "approve"))
    rig.ail("hw_errors", *A)
    rig.ail("probe", "a0")
    rig.vote_for_all()
    (key,) = (f"approve {act.id}" for act in rig.live.values() if act.kind == "bounce")
    assert "s0" in rig.members() and key not in rig.at() and "incident 1" in rig.at()
    rig.ail("probe", "b0")
    rig.wait(1)
    assert rig.incidents()[0].services == 0 and key in rig.at()
    rig.cure("b0")
    assert rig.incidents()[0].services == 1


def test_a_service_with_too_many_failing_instances_to_list_is_no_member(monkeypatch):
    monkeypatch.setattr(symptom_checks, "FAILING_INSTANCES_MAX", 0)
    rig = RackRig(WITH_A_SERVICE_KIND)
    rig.record(records.SetMode("replace", "shadow"))
    rig.ail("hw_errors", *A)
    rig.ail("probe", "a0")
    assert rig.members() == A


def test_a_service_whose_errors_are_put_down_to_the_rack_joins_wherever_else_it_fails():
    policy = default_policy_text().replace(
        b"\nactions:\n",
        b"\nactions:\n  bounce: {target: service, when: [{condition: service_errors, is: firing}]}\n",
    )
    rig = Rig(policy)
    rig.fail(*(f"h{number}" for number in range(5)))
    rig.bad_deploy("s6", "v2")
    rig.wait(0.01)
    assert rig.gate.memory.incidents.failures["bounce", "s6"] == ("h6", "h7")
    assert (1, "service:s6") not in rig.gate.memory.incidents.members
    rig.vote("rollback_deploy", "s6", "nnnnn", cause=Culprit("rack", "r0"))
    assert (1, "service:s6") in rig.gate.memory.incidents.members


def test_a_signal_of_a_whole_service_names_no_host():
    """Bug 3560."""
    policy = WITH_A_SERVICE_KIND.replace(b"signals: {", b"signals: {slo: {of: service}, ")
    policy = policy.replace(b"dead, is: firing, on_more_than: 0", b"burning, is: firing")
    burning = b"  burning: {signal: slo, fires: {above: 10}, clears: {below: 1}}\n"
    rig = RackRig(policy.replace(b"actions:\n", burning + b"actions:\n"))
    rig.ail("hw_errors", *A)
    rig.send("slo", 50, 50, 50, service="s0")
    rig.wait(0.01)
    assert ("bounce", "s0") in rig.gate.decider.cases.open and rig.members() == A
