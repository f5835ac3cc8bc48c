"""When votes are enough, and when they are fresh."""

import pytest

from galewatch.gate import records
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.gate.rig import Rig

DRAIN = "drain_host", "h5"


@pytest.mark.parametrize(
    ("votes", "outcomes"),
    [
        ("y", []),
        ("yy", ["act"]),
        ("yn", []),
        ("yny", ["act"]),
        ("nnyy", []),
        ("nnyyy", ["act"]),
        ("nnn", []),
        ("nnnn", ["no_action"]),
    ],
)
def test_the_support_rule(rig, votes, outcomes):
    rig.vote(*DRAIN, ".....")
    rig.fail("h5")
    assert rig.vote(*DRAIN, votes) == outcomes


def test_one_replica_never_acts_however_often_it_votes(rig):
    rig.fail("h5")
    for _ in range(14):
        rig.vote(*DRAIN, "y")
        rig.wait(1)
    assert rig.outcomes(*DRAIN) == ["escalated"]
    assert list(rig.pages) == ["escalated drain_host"]
    assert rig.vote(*DRAIN, ".y") == ["escalated", "act"]


def test_early_votes_wait_for_the_premise_and_a_prefix_that_includes_it(rig):
    rig.send("hw_errors", 50, host="h5")
    assert rig.vote(*DRAIN, "yyyyy") == []
    before = rig.head
    rig.send("hw_errors", 50, 50, host="h5")
    assert rig.vote(*DRAIN, ".....", prefix=before + 1) == []
    assert rig.vote(*DRAIN, "..") == ["act"]
    assert rig.decisions[-1].reasoned_at < before < rig.decisions[-1].prefix


def test_early_dissent_counts_before_its_replica_has_reported(rig):
    rig.send("hw_errors", 50, host="h5")
    rig.vote(*DRAIN, "yynnn")
    rig.send("hw_errors", 50, 50, host="h5")
    assert rig.vote(*DRAIN, "..") == []


@pytest.mark.parametrize(
    ("entries", "age_s", "new_term", "fresh"),
    [(490, 5, True, True), (600, 1.9, False, True), (600, 2.1, False, False), (600, 0.3, True, False)],
)
def test_freshness(rig, entries, age_s, new_term, fresh):
    rig.fail("h5")
    rig.wait(0)
    prefix = rig.head
    rig.send("noise", *[0] * entries)
    rig.term += new_term
    rig.wait(age_s)
    assert rig.vote(*DRAIN, prefix=prefix) == ["act"] * fresh


@pytest.mark.parametrize("missed", ["nothing", "recovery", "flap", "burn_in"])
def test_a_lagging_vote_fails_exactly_when_it_missed_something_that_matters(rig, missed):
    rig.fail("h5")
    rig.wait(0)
    prefix = rig.head
    rig.send("noise", *[0] * 20_000)
    if missed in ("recovery", "flap"):
        rig.heal("h5")
    if missed == "flap":
        rig.fail("h5")
    if missed == "burn_in":
        rig.send("burn_in", 1, host="h5")
    rig.wait(0.33)
    assert ("act" in rig.vote(*DRAIN, prefix=prefix)) == (missed == "nothing")


def test_repeated_and_superseded_reports_count_for_nothing(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "n")
    report = records.unpack_record(rig.entries[-2].payload)
    rig.vote(*DRAIN, "y")
    rig.record(report)
    assert rig.vote(*DRAIN, " y") == ["act"]
    rig.fail("h15")
    rig.vote("drain_host", "h15", "y")
    rig.record(records.Join("n1", "successor"))
    assert rig.vote("drain_host", "h15", ".y") == []


def test_parameters_must_agree_within_the_tolerance():
    declared = b"\n  throttle_tenant:\n    params: {factor: {value: 0.5, tolerance: 0.1}}\n"
    rig = Rig(default_policy_text().replace(b"\n  throttle_tenant:\n", declared))
    rig.send("quota_used", 2, 2, 2, tenant="t1")
    assert rig.vote("throttle_tenant", "t1", "yy", params={"factor": 0.7}) == []
    rig.vote("throttle_tenant", "t1", "..y", params={"factor": 0.42})
    assert rig.vote("throttle_tenant", "t1", "...y", params={"factor": 0.56}) == ["act"]
    assert rig.last_act().params == {"factor": 0.5}


@pytest.fixture
def seconded():
    """A rig whose drains have a second group, and that group's name for `DRAIN`."""
    rig = Rig()
    rig.fail("h5")
    return rig, rig.gate.world.deciders(Need(*DRAIN))[1]


def test_a_second_group_votes_under_its_own_name(seconded):
    rig, second = seconded
    owner = rig.gate.world.owner(Need(*DRAIN))
    assert rig.vote(*DRAIN, "y") == []
    assert rig.vote(*DRAIN, ".y", second=second) == ["act"]
    assert [voter.replica for voter in rig.decisions[-1].supporters] == [f"{owner}/r1", f"{second}/r2"]
    assert owner != second


def test_one_worker_never_acts_though_it_runs_a_replica_of_both_groups(seconded):
    rig, second = seconded
    for _ in range(5):
        rig.vote(*DRAIN, "y")
        assert rig.vote(*DRAIN, "y", second=second) == []
        rig.wait(1)


def test_a_second_groups_dissent_counts(seconded):
    rig, second = seconded
    rig.vote(*DRAIN, "nn", second=second)
    assert rig.vote(*DRAIN, "yy") == []
    assert rig.vote(*DRAIN, "..y") == ["act"]


def test_no_other_group_has_a_vote(seconded):
    rig, second = seconded
    for group in set(rig.gate.world.groups) - {second}:
        assert rig.vote(*DRAIN, "yyyyy", second=group) == []
    rig.configure(default_policy_text().replace(b"second_group: true", b"second_group: false"))
    assert rig.vote(*DRAIN, "yyyyy", second=second) == []


def test_a_replicas_newest_answer_replaces_its_last(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "  nnn")
    for _ in range(5):
        assert rig.vote(*DRAIN, "yy") == []
    assert rig.vote(*DRAIN, "..y") == ["act"]
    assert rig.decisions[-1].reason == "the replicas are for it, 3 to 2"


def test_votes_about_a_blip_do_not_carry_the_next_incident(rig):
    rig.send("hw_errors", 50, 50, host="h5")
    rig.vote(*DRAIN, "yyyyy")
    rig.send("hw_errors", 0, 50, 50, 50, host="h5")
    assert rig.vote(*DRAIN, ".....") == []
    assert rig.vote(*DRAIN) == ["act"]


def test_an_undo_is_not_carried_by_votes_from_while_the_host_still_failed(rig):
    rig.fail("h5")
    rig.do(*DRAIN)
    rig.wait(31)
    rig.vote("undrain_host", "h5", "yyyyy")
    rig.heal("h5")
    assert rig.vote("undrain_host", "h5", ".....") == []


@pytest.mark.parametrize(("age_s", "outcome"), [(59, "act"), (61, "hold")])
def test_a_vote_lasts_a_minute_from_when_its_call_began(rig, age_s, outcome):
    rig.record(records.Hold("host", "h5", True))
    rig.fail("h5")
    rig.vote(*DRAIN, "yyyyy", began_s=8)
    rig.wait(age_s - 8)
    rig.record(records.Hold("host", "h5", False))
    assert rig.vote(*DRAIN, ".....")[-1] == outcome


def test_no_vote_survives_an_edit_of_its_condition(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "y")
    rig.configure(default_policy_text().replace(b"above: 10}", b"above: 11}"))
    assert rig.vote(*DRAIN, ".y") == []


@pytest.mark.parametrize(
    ("review", "outcomes"),
    [("yyynn", ["no_action"]), ("nnnny", ["no_action"]), ("yyyyn", ["act"]), ("yyy", ["act"])],
)
def test_overturning_a_dismissal_takes_four_fifths_or_all_that_are_alive(rig, review, outcomes):
    rig.configure(default_policy_text().replace(b"second_group: true", b"second_group: false"))
    rollback, params = ("rollback_deploy", "s4"), {"from": "v2", "to": "v1"}
    rig.bad_deploy("s4", "v2")
    rig.vote(*rollback, ".....")
    assert rig.vote(*rollback, "nnnnn", params=params) == ["no_action"]
    rig.wait(61)
    rig.vote(*rollback, "." * len(review))
    assert rig.vote(*rollback, review, params=params) == ["no_action", *outcomes]


def test_a_second_group_raises_the_bar_for_overturning_a_dismissal(seconded):
    rig, second = seconded
    rig.vote(*DRAIN, ".....")
    rig.vote(*DRAIN, "nnnn")
    assert rig.vote(*DRAIN, "yyyyy") == rig.vote(*DRAIN, "yy", second=second) == ["no_action"]
    assert rig.vote(*DRAIN, "..y", second=second) == ["no_action", "act"]


def test_a_dismissal_ends_with_its_episode(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, ".....")
    rig.vote(*DRAIN, "nnnnn")
    rig.heal("h5")
    rig.fail("h5")
    assert rig.vote(*DRAIN) == ["no_action", "act"]


def test_three_replicas_must_say_no_twice_to_dismiss(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "...")
    assert rig.vote(*DRAIN, "nnn") == []
    assert rig.vote(*DRAIN, "nnn") == ["no_action"]


def test_a_vote_counts_again_as_soon_as_its_silent_worker_reports(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "y")
    rig.wait(1.55)
    assert rig.vote(*DRAIN, " y") == []
    assert rig.vote(*DRAIN, ".") == ["act"]


def test_reports_with_stale_prefixes_cost_nothing_for_the_slots_that_await_fresh_ones(rig, monkeypatch):
    rig.fail("h5")
    rig.wait(0)
    stale = rig.head
    rig.send("noise", *[0] * 600)
    rig.wait(2.1)
    assert rig.vote(*DRAIN, "yyyyy", prefix=stale) == []
    looks = []
    monkeypatch.setattr(rig.gate.decider.slots, "consider", looks.append)
    rig.vote(*DRAIN, ".....", prefix=stale)
    assert looks == []
    monkeypatch.undo()
    assert rig.vote(*DRAIN, "..") == ["act"]


def test_reports_of_a_current_voter_cost_nothing_while_a_slot_awaits_a_late_one(rig, monkeypatch):
    rig.fail("h5")
    rig.wait(0)
    stale = rig.head
    rig.send("noise", *[0] * 600)
    rig.wait(2.1)
    assert rig.vote(*DRAIN, " y", prefix=stale) == rig.vote(*DRAIN, "y") == []
    looks = []
    monkeypatch.setattr(rig.gate.decider.slots, "consider", looks.append)
    rig.vote(*DRAIN, ".")
    assert looks == []
    monkeypatch.undo()
    assert rig.vote(*DRAIN, " .") == ["act"]


def test_voters_that_are_late_in_turn_carry_an_action_once_both_are_current(rig):
    rig.fail("h5")
    assert rig.vote(*DRAIN, "y") == []
    for votes in " y", ".", " .":
        rig.send("noise", *[0] * 600)
        rig.wait(2.1)
        assert rig.vote(*DRAIN, votes) == []
    assert rig.vote(*DRAIN, ".") == ["act"]
