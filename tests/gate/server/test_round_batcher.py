"""Under a steady load two rounds share a pass, and nothing that somebody waits for is put off."""

import pytest

from galewatch.gate import records
from galewatch.gate.api import CaseQuestion
from galewatch.gate.server.round_batcher import PATCHES_FOR_A_PASS, RoundBatcher
from galewatch.log.entries import Entry, Kind
from galewatch.policy.world import Need

REPORT, PATCH = records.Report("n1", "s", 1, 1), records.Change(b"", None, 0)
CLAIM, RESULT = records.Claim("a-1", 1, "e", 0), records.Result("a-1", 1, "e", "done")
DRAIN = Need("drain_host", "h1")
VOTE = records.Report("n1", "s", 1, 1, proposals=[records.Proposal(DRAIN, "1.1", True, {}, 1, 0, "")])


class Rounds:
    def __init__(self, events=2400):
        """The next round is the first of its pass."""
        self.questions = {}
        self.round_batcher, self.index, self.position, self.steady = (
            RoundBatcher(25_000, self.questions),
            0,
            0,
            0.001,
        )
        for _ in range(4):
            self.is_folded(events=events)

    def is_folded(self, *held, events=2400, lasts_s=0.04):
        self.steady += lasts_s
        entries, packed = [], [(Kind.RECORD, 1, records.pack_record(one)) for one in held]
        for kind, count, payload in (Kind.EVENTS, events, b""), *packed, (Kind.TICK, 1, b""):
            entries.append(
                Entry(self.index + 1, 1, self.position + 1, count, 0, self.steady, kind, [], [], payload)
            )
            self.index, self.position = self.index + 1, self.position + count
        self.round_batcher.add(entries)
        return self.round_batcher.is_due and bool(self.round_batcher.take())


def test_routine_rounds_go_two_to_a_pass():
    rounds = Rounds()
    assert [rounds.is_folded(REPORT, PATCH, RESULT) for _ in range(6)] == [False, True] * 3


def test_a_round_with_many_patches_has_a_pass_of_its_own():
    rounds = Rounds()
    assert all(rounds.is_folded(*[PATCH] * PATCHES_FOR_A_PASS) for _ in range(4))


def test_nothing_waits_under_a_light_load():
    rounds = Rounds(events=100)
    assert all(rounds.is_folded(events=100) for _ in range(4))


@pytest.mark.parametrize("record", [records.Setting("pager", None), records.Join("n1", "s")])
def test_an_order_or_a_join_is_folded_at_once(record):
    assert Rounds().is_folded(record)


def test_so_is_a_patch_for_which_the_leader_ended_a_round_early():
    assert Rounds().is_folded(PATCH, lasts_s=0.005)
    assert not Rounds().is_folded(lasts_s=0.005)


@pytest.mark.parametrize(
    ("report", "question", "may_decide"),
    [
        (VOTE, CaseQuestion(DRAIN, open=True), True),
        (REPORT, CaseQuestion(DRAIN, open=True, mood="settled"), True),
        (REPORT, CaseQuestion(DRAIN, open=True), False),
        (VOTE, CaseQuestion(DRAIN, mood="settled"), False),
        (VOTE, CaseQuestion(Need("drain_host", "h2"), open=True), False),
    ],
)
def test_so_is_a_report_if_it_may_decide(report, question, may_decide):
    rounds = Rounds()
    rounds.questions[question.need] = question
    assert rounds.is_folded(report) == may_decide


def test_the_beat_stays_at_every_second_round_when_each_is_folded():
    rounds, beats = Rounds(), []
    rounds.questions[DRAIN] = CaseQuestion(DRAIN, open=True)
    rounds.round_batcher.reaches_a_beat(rounds.index)
    for _ in range(6):
        assert rounds.is_folded(VOTE)
        assert not rounds.round_batcher.reaches_a_beat(rounds.index - 1)
        beats.append(rounds.round_batcher.reaches_a_beat(rounds.index))
    assert beats == [False, True] * 3


@pytest.mark.parametrize("claim", [CLAIM, records.Steps([RESULT, CLAIM])])
def test_so_is_a_claim_while_claims_are_few(claim):
    rounds = Rounds()
    assert [rounds.is_folded(claim) for _ in range(6)] == [True, True, False, True, False, True]


def test_so_is_a_large_round():
    assert Rounds().is_folded(events=25_000)


def test_so_is_the_small_rest_of_a_storms_round_that_took_two_reads():
    assert Rounds(events=30_000).is_folded(PATCH, events=1000)


@pytest.mark.parametrize(("events", "is_due"), [(100, True), (2400, False), (30_000, False)])
def test_marks_between_two_rounds_get_a_pass_of_their_own_only_under_a_light_load(events, is_due):
    rounds = Rounds(events)
    mark = Entry(rounds.index + 1, 1, rounds.position + 1, 0, 0, rounds.steady, Kind.MARK, [], [], b"")
    rounds.round_batcher.add([mark])
    assert rounds.round_batcher.is_due == is_due
    rounds.round_batcher.hurry(mark.index)
    assert rounds.round_batcher.is_due


def test_a_caller_ends_the_wait_whether_it_comes_before_its_entry_or_after():
    early, late = Rounds(), Rounds()
    assert not early.round_batcher.hurry(early.index + 1)
    assert early.is_folded()
    folded = late.index
    assert not (late.is_folded() or late.round_batcher.hurry(folded))
    assert late.round_batcher.hurry(folded + 1)
    assert late.round_batcher.is_due
