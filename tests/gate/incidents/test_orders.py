"""Orders that name an incident, and retries."""

import pytest

from galewatch.gate import records
from galewatch.gate.view.listings import ListingRequest, listed
from galewatch.log.entries import RESTRAINT_PLACES, Kind
from galewatch.log.ledger import restraints
from tests.gate.incidents.racks import POLICY, RACKS, RackRig, host_entry
from tests.gate.rig import refolded

A = RACKS["a"]
DB = (("team=db",),)


def awaiting_approval(*hosts):
    rig = RackRig(POLICY.replace(b"share: 0.5", b"share: 1"))
    rig.record(records.SetMode("drain", "approve"))
    rig.ail("hw_errors", *hosts)
    rig.vote_for_all()
    return rig


def approved(rig):
    return [act.target for act in rig.runnable()]


def at_the_ladders_end(*hosts, policy=POLICY):
    rig = RackRig(policy)
    rig.ail("unit_failed", *hosts)
    for _ in range(2):
        rig.run_and_settle()
    assert "no better reboot" in rig.pages
    return rig


def test_an_approval_covers_members_that_waited_at_its_prefix_and_a_resent_one_no_more():
    rig = awaiting_approval(*A[:5], "b0")
    prefix = rig.head
    rig.ail("hw_errors", A[5])
    rig.vote_for_all()
    for _ in range(2):
        answer = rig.order("approve", "drain", at_most=2, key="k")
        assert (answer.covered, answer.left, approved(rig)) == (2, 4, A[:2])
    assert rig.order("approve", "drain", prefix=prefix).targets == tuple(A[2:5])
    assert rig.order("approve", "drain", incident=2).error == "not_found"
    assert rig.order("approve", "drian").error == "invalid"


def test_an_action_that_began_to_await_approval_after_the_prefix_is_not_covered():
    rig = RackRig()
    rig.ail("hw_errors", *A)
    rig.vote_for_all()
    prefix = rig.head
    rig.record(records.SetMode("drain", "approve"))
    assert (rig.order("approve", "drain", prefix=prefix).covered, rig.order("approve", "drain").covered) == (
        0,
        4,
    )


def test_a_cancel_vetoes_each_as_a_single_one_would_and_a_scope_narrows_it():
    rig = awaiting_approval(*A)
    assert rig.order("cancel", "drain", scope=DB).targets == tuple(A[:3])
    rig.vote_for_all()
    assert [act.target for act in rig.live.values()] == A[3:]
    assert rig.incidents()[0].blocked == {"operator": 3}
    assert (
        listed(rig.gate.view, ListingRequest(0, "blocked", "", 0, 1)).rows[0].note == "drain, by ada's veto"
    )


def test_a_hold_covers_a_later_member_before_anything_is_decided_and_outlasts_the_close():
    rig = RackRig()
    rig.ail("hw_errors", *A[:5])
    rig.run_all()
    assert rig.hold().error is None and rig.hold(incident=2).error == "not_found"
    rig.ail("unit_failed", "a7", "b7")
    rig.ail("probe", "a0", "b1")
    rig.run_all()
    assert rig.outcomes("restart", "a7") == rig.outcomes("replace", "s0") == ["hold"]
    assert (rig.taken("restart"), rig.taken("replace")) == (["b7"], ["s1"])
    rig.cure()
    rig.scrape(61)
    rig.run_all()
    assert rig.incidents()[0].state == "closed" and not rig.taken("undrain")
    assert refolded(rig.entries, lambda: 1) == rig.gate.checkpoint()
    rig.hold(False)
    rig.run_all()
    assert rig.taken("undrain") == A[:4] and not rig.gate.decider._memory.held_members


def test_a_scoped_hold_covers_its_own_members_at_each_moment():
    rig = awaiting_approval(*A)
    rig.hold(scope=DB)
    assert [act.target for act in rig.live.values()] == A[3:]
    rig.patch(hosts=[host_entry("a7", team="db"), host_entry("a0", team="web")])
    rig.vote_for_all()
    assert {act.target for act in rig.live.values()} == {"a0", *A[3:7]}


@pytest.mark.parametrize(
    "order", [records.Hold("host", "", True, incident=1), records.IncidentOrder(1, "cancel", "drain", 1)]
)
def test_an_executor_checks_again_before_any_call_after_an_order_that_holds_an_incident_back(order):
    entry = RackRig().entry(Kind.RECORD, records.pack_record(order))
    assert restraints.after((0,) * RESTRAINT_PLACES, entry) == (entry.index,) * RESTRAINT_PLACES


def test_a_retry_takes_the_last_step_once_and_no_other():
    rig = at_the_ladders_end("a0")
    assert "was reboot, and not restart" in rig.retry("restart", "a0").message
    assert [rig.retry("reboot", host).error for host in ("a1", "nobody")] == ["conflict", "invalid"]
    assert rig.retry("reboot", "a0", scope=(("team=web",),)).error == "forbidden"
    for _ in range(3):
        assert rig.retry("reboot", "a0", key="once").error is None
        rig.run_and_settle()
    assert (rig.taken("restart"), rig.taken("reboot")) == (["a0"], ["a0", "a0"])
    assert {act.by for act in rig.acts.values()} == {"agent"} and "no better reboot" in rig.pages


def test_a_retry_is_refused_while_the_step_settles_or_if_it_was_judged_after_the_prefix():
    rig = RackRig()
    rig.ail("unit_failed", "a0")
    rig.run_and_settle()
    rig.run_all()
    assert "still settling" in rig.retry("reboot", "a0").message
    prefix = rig.head
    rig.run_and_settle()
    assert "after position" in rig.retry("reboot", "a0", prefix).message


def test_the_ladder_goes_on_from_the_outcome_of_a_refused_step_that_is_retried():
    rig = RackRig()
    rig.ail("unit_failed", "a0")
    rig.run_and_settle("refused")
    rig.run_and_settle()
    assert not rig.taken("reboot") and rig.retry("restart", "a0").error is None
    for _ in range(3):
        rig.run_and_settle()
    assert (rig.taken("restart"), rig.taken("reboot")) == (["a0", "a0"], ["a0"])


def test_rules_and_vetoes_bind_a_retry_and_it_lapses_with_the_episode():
    rig = at_the_ladders_end("a0", "a1", policy=POLICY.replace(b"[replace]", b"[reboot]"))
    rig.record(records.Hold("host", "a1", True, "reboot"))
    for host in "a0", "a1":
        rig.retry("reboot", host)
    rig.run_and_settle()
    assert len(rig.taken("reboot")) == 2 and "attempts reboot a0" in rig.pages
    assert rig.pages["no better reboot"].details["target"] == "a1"
    rig.cure()
    assert not any(state.retried for state in rig.gate.view.targets.values())


def test_a_half_done_drain_is_retried_within_its_own_place_in_the_budget():
    rig = RackRig()
    rig.ail("hw_errors", *A)
    rig.run_and_settle("failed")
    assert rig.incidents()[0].halted_by_kind == {"drain": 4}
    assert rig.order("retry", "drain", at_most=3).targets == tuple(A[:3])
    for _ in range(2):
        rig.run_and_settle()
    assert rig.taken("drain") == A[:4] + A[:3] and rig.incidents()[0].halted_by_kind == {"drain": 1}
    assert rig.retry("drain", "a0").error == "conflict"


def test_a_retry_of_an_incident_covers_only_the_members_whose_ladders_have_halted():
    rig = at_the_ladders_end(*A[:5], "b0")
    rig.ail("unit_failed", A[5])
    rig.run_and_settle()
    assert rig.order("retry", "restart").covered == 0  # Its ladder goes on by itself.
    assert rig.order("retry", "reboot").targets == tuple(A[:5])
    assert rig.order("retry", "reboot").covered == 0


def test_a_key_that_is_resent_from_a_login_with_other_groups_covers_nothing_more():
    rig = RackRig()
    rig.record(records.SetMode("restart", "approve"))
    rig.ail("unit_failed", *RACKS["a"])
    rig.vote_for_all()
    scopes = (("team=db",),), (("team=db",), ("team=web",)), None
    answers = {rig.order("approve", "restart", at_most=2, key="k", scope=scope).targets for scope in scopes}
    assert len(answers) == 1 and len(rig.runnable()) == 2


@pytest.mark.parametrize("what", [{"target": "a0"}, {"select": ("rack=a",)}, {"incident": 1}], ids=str)
def test_a_teams_hold_on_a_host_covers_every_instance_there(what):
    """Bug 3707. The hosts a0 to a2 are db's, and every service is web's."""
    rig = RackRig()
    rig.ail("unit_failed", *RACKS["a"])
    hold = records.Hold(**{"of": "host", "target": "", "held": True, "scope": (("team=db",),)} | what)
    rig.record(hold)
    rig.ail("probe", "a0", "a3")
    rig.vote_for_all()
    assert rig.taken("replace") == ["s3"]


def test_a_scoped_hold_on_a_host_does_not_replace_its_authors_wider_one():
    rig = RackRig()
    for scope in None, (("team=db",),):
        rig.record(records.Hold("host", "a0", True, author="ada", scope=scope))
    rig.ail("probe", "a0")
    rig.vote_for_all()
    assert rig.taken("replace") == []


def test_a_refused_retry_of_a_kind_that_is_no_step_names_no_ladder():
    rig = RackRig()
    rig.ail("unit_failed", "a0")
    rig.run_and_settle()
    assert "has taken no drain of a0 that failed" in rig.retry("drain", "a0").message
