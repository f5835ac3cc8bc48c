"""When votes are enough, and when they are fresh."""

import msgspec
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
        ("yny", []),
        ("ynyy", ["act"]),
        ("nnyyy", ["act"]),
        ("nnn", []),
        ("nnnn", ["no_action"]),
    ],
)
def test_the_support_rule(rig, votes, outcomes):
    rig.fail("h5")
    assert rig.vote(*DRAIN, votes) == outcomes


def test_one_replica_never_acts_however_often_it_votes(rig):
    rig.fail("h5")
    for _ in range(14):
        rig.vote(*DRAIN, "y")
        rig.wait(1)
    assert rig.outcomes(*DRAIN) == ["escalated"]
    assert list(rig.gate.memory.totals.pages) == ["escalated drain_host h5"]
    assert rig.vote(*DRAIN, ".y") == ["escalated", "act"]


def test_a_bare_majority_carries_only_after_waiting(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "yny")
    rig.wait(3)
    assert rig.vote(*DRAIN, "...") == []
    rig.wait(0.4)
    assert rig.outcomes(*DRAIN) == ["act"]


def test_early_votes_wait_for_the_premise_and_a_prefix_that_includes_it(rig):
    assert rig.vote(*DRAIN, "yyyyy") == []
    before = rig.head
    rig.fail("h5")
    assert rig.vote(*DRAIN, ".....", prefix=before + 2) == []
    assert rig.vote(*DRAIN, "..") == ["act"]
    assert rig.decisions[-1].reasoned_at < before < rig.decisions[-1].prefix


def test_early_dissent_counts_before_its_replica_has_reported(rig):
    rig.vote(*DRAIN, "yynnn")
    rig.fail("h5")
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
    assert ("act" in rig.vote(*DRAIN, prefix=prefix, watches=["burn_in"])) == (missed == "nothing")


def test_a_review_is_not_a_new_throw_of_the_dice(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "nnnnn")
    rig.wait(61)
    assert rig.gate.slots.cases[Need(*DRAIN)].slot
    assert rig.vote(*DRAIN, "yynnn") == ["no_action", "no_action"]


def test_new_evidence_reopens_a_dismissal(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "nnnnn")
    assert rig.vote(*DRAIN, "yy", basis=rig.head) == ["no_action", "act"]


def test_repeated_and_superseded_reports_count_for_nothing(rig):
    rig.fail("h5")
    rig.vote(*DRAIN, "n")
    report = records.unpack_record(rig.entries[-1].payload)
    for _ in range(3):
        rig.record(report)
    assert rig.gate.slots.cases[Need(*DRAIN)].ballots[0].noes == 1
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
    assert rig.last_act().params == {"factor": pytest.approx(0.49)}


def test_a_vote_counts_again_as_soon_as_its_silent_worker_reports(rig):
    rig.fail("h5")
    rig.wait(3.4)
    rig.vote(*DRAIN, "y")
    rig.wait(1.55)
    rig.report(
        "n2", [msgspec.structs.replace(rig.gate.slots.cases[Need(*DRAIN)].ballots[0].latest, call="other")]
    )
    assert rig.outcomes(*DRAIN) == []
    assert rig.vote(*DRAIN, ".") == ["act"]


def test_a_dismissal_leaves_every_replica_free_to_notice_new_evidence(rig):
    rig.vote(*DRAIN, "nnnnn")
    rig.fail("h5")
    assert rig.vote(*DRAIN, ".....") == ["no_action"]
    assert rig.gate.slots.cases[Need(*DRAIN)].mood == "waiting"


@pytest.fixture
def seconded():
    """A rig whose drains have a second group, and that group's name for `DRAIN`."""
    policy = default_policy_text().decode().replace("    second_group: true\n", "")
    rig = Rig(policy.replace("  undrain_host:", "    second_group: true\n  undrain_host:").encode())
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
