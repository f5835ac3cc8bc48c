"""A leader takes no more than it can commit, and one that is slow gives way."""

import pytest

from galewatch.log import api
from galewatch.log.entries import Appended, BatchStored, FrameBatch, Kind
from galewatch.log.messages import Append
from galewatch.log.requests import Declined
from tests.log.slow_stage import SlowStage
from tests.log.stage import Stage

MBIT = 125_000
FRAME = bytes(2_000_000)


def with_links(mbit, **settings):
    stage = SlowStage.running(segment_entries=10_000, **settings)
    stage.bytes_per_s = dict.fromkeys(stage.names, mbit * MBIT)
    return stage


def seconds_to_store(stage, *arguments, **options):
    began, request = stage.now, stage.submit(*arguments, **options)
    stage.until(lambda: request in stage.answers, 60)
    assert isinstance(stage.answers[request], Appended), stage.answers[request]
    return stage.now - began


def test_bulky_senders_wait_or_are_declined_and_the_rest_goes_on():
    stage = with_links(100)
    leader, requests = stage.leader, []
    for _ in range(8):
        requests += [stage.submit(FRAME, [FrameBatch(1)]) for _ in range(10)]
        assert seconds_to_store(stage, b"modest", [FrameBatch(1)]) < 1
        assert seconds_to_store(stage, b"stop", kind=Kind.STOP) < 1
    stage.until(lambda: all(request in stage.answers for request in requests))
    answers = [stage.answers[request] for request in requests]
    stored = [answer for answer in answers if isinstance(answer, Appended)]
    assert all(answer in stored or answer.overloaded for answer in answers)
    assert len(stored) == sum(entry.payload == FRAME for entry in stage.log(leader)) >= 12
    assert stage.leader == leader


def test_bulky_senders_move_the_lead_at_most_once_and_the_rest_goes_on():
    """A leader cannot tell that other links are no wider. Like the client, this resends after a change."""
    stage = with_links(100, segment_bytes=4 << 20)
    term, resent = stage.members["a"].state.term, 0
    for _ in range(8):
        for _ in range(10):
            stage.submit(FRAME, [FrameBatch(1)])
        for batches, kind in ([FrameBatch(1)], Kind.EVENTS), ((), Kind.STOP):
            began, request = stage.now, stage.submit(b"small", batches, kind=kind)
            stage.until(lambda request=request: request in stage.answers)
            if isinstance(stage.answers[request], Declined):
                resent += 1
                stage.write(b"small", batches, kind)
            assert stage.now - began < 1
    assert resent <= 1
    assert stage.members["a"].state.term <= term + 1


def test_a_frame_that_was_slow_to_commit_is_followed_by_a_gap_for_decisions():
    stage = with_links(20)
    tail = stage.members[stage.leader].store.tail

    def frames():
        return sum(entry.payload == FRAME for entry in tail.between(tail.base_index, tail.last.index))

    assert seconds_to_store(stage, FRAME, [FrameBatch(1)]) > 1.5
    stage.submit(FRAME, [FrameBatch(1)])
    stage.run(0.9)
    assert frames() == 1
    stage.run(0.5)
    assert frames() == 2


def test_a_burst_that_the_links_can_carry_is_not_declined():
    stage = with_links(10_000)
    requests = [stage.submit(FRAME, [FrameBatch(1)]) for _ in range(30)]
    stage.run(1)
    assert all(isinstance(stage.answers[request], Appended) for request in requests)


def test_a_small_batch_does_not_overtake_its_producers_large_one():
    stage = with_links(100)
    payloads = FRAME, FRAME, b"small"
    requests = [
        stage.submit(payload, [FrameBatch(1, "p", seq, seq)]) for seq, payload in enumerate(payloads, 1)
    ]
    stage.run(3)
    assert all(isinstance(stage.answers[request].verdicts[0], BatchStored) for request in requests)


def test_frames_that_wait_are_declined_when_the_leader_changes():
    stage = with_links(100)
    leader, *others = stage.cast
    stage.partition([leader], others)
    _, waiting = (stage.submit(FRAME, [FrameBatch(1)]) for _ in range(2))
    stage.run(1)
    assert isinstance(stage.answers[waiting], Declined)


def test_a_stop_is_taken_however_much_is_uncommitted():
    stage = Stage.running(uncommitted_bytes_max=10_000)
    stage.stalled = set(stage.names)
    stage.submit(bytes(20_000))
    stop = stage.submit(kind=Kind.STOP)
    stage.stalled = set()
    stage.settle()
    assert isinstance(stage.answers[stop], Appended)


@pytest.mark.parametrize("hung", [(1, 2, 3), (0, 1, 2), (0, 1, 2, 3, 4)])
def test_a_large_entry_earns_no_patience_while_no_majority_of_disks_writes(hung):
    stage = Stage.running()
    cast = stage.cast
    stage.stalled = {cast[nth] for nth in hung}
    stage.submit(FRAME, [FrameBatch(1)])
    stage.run(1)
    assert stage.members[cast[0]].commit_overdue_s < 0
    stage.run(1.3)
    assert stage.members[cast[0]].commit_overdue_s >= api.PATIENCE_S


def send_for(stage, seconds):
    for _ in range(round(seconds / 0.1)):
        if stage.leader:
            stage.submit(bytes(15_000), [FrameBatch(1)])
        stage.run(0.1)


def test_a_leader_with_a_narrow_link_gives_way():
    stage = with_links(1000)
    narrow = stage.leader
    stage.bytes_per_s[narrow] = 1.5 * MBIT
    send_for(stage, 7)
    assert stage.leader != narrow
    assert seconds_to_store(stage) < 0.1


@pytest.mark.parametrize(("cause", "changes"), [("links", 3), ("disks", 0)])
def test_leaders_change_seldom_when_all_are_slow(cause, changes):
    stage = with_links(1.5 if cause == "links" else 1000)
    stage.sync_s = dict.fromkeys(stage.names, 0.6 * (cause == "disks"))
    term = stage.members["a"].state.term
    send_for(stage, 60)
    assert stage.members["a"].state.term <= term + changes


@pytest.mark.parametrize("leap_s", [3, 600, -600])
@pytest.mark.parametrize("whose", [0, 1])
def test_a_leap_of_one_members_monotonic_clock_moves_neither_of_the_logs_times(whose, leap_s):
    stage = Stage.running()
    leader, member = stage.leader, stage.members[stage.cast[whose]]
    member.state.clock.monotonic = lambda: stage.now + leap_s
    stage.skew = {member.state.name: leap_s}
    if not member.leads:
        stage.kill(leader)
    stage.run(2)
    stage.write()
    last = stage.log(stage.leader)[-1]
    assert last.time == pytest.approx(stage.wall, abs=0.01)
    assert stage.now - 3 < last.steady <= stage.now


def test_a_large_frame_of_modest_senders_is_not_declined_behind_bulky_ones():
    stage = with_links(40)
    for _ in range(10):
        stage.submit(FRAME, [FrameBatch(1)])
    modest = stage.submit(bytes(100_000), [FrameBatch(10_000)], is_modest=True)
    stage.until(lambda: modest in stage.answers, 60)
    assert isinstance(stage.answers[modest], Appended)


def send_twelve_at_a_time(stage, seconds):
    in_flight = []
    for _ in range(round(seconds / 0.025)):
        in_flight = [request for request in in_flight if request not in stage.answers]
        if stage.leader and len(in_flight) < 12:
            in_flight.append(stage.submit(bytes(15_000), [FrameBatch(1)]))
        stage.run(0.025)


@pytest.mark.parametrize(("mbit", "gives_way"), [(6, True), (10, True), (50, False)])
def test_a_leader_whose_link_is_full_gives_way_though_senders_wait_for_their_answers(mbit, gives_way):
    stage = with_links(1000)
    narrow = stage.leader
    stage.bytes_per_s[narrow] = mbit * MBIT
    send_twelve_at_a_time(stage, 8)
    assert (stage.leader != narrow) == gives_way


def test_each_heir_that_does_no_better_stays_longer_than_the_last():
    """With trials that all lasted 2 s, there would be nine changes."""
    stage = with_links(6, heirs_trial_s=2)
    stage.bulk = Append  # So every race is won.
    term = stage.members["a"].state.term
    send_twelve_at_a_time(stage, 40)
    assert term < stage.members["a"].state.term <= term + 4


def test_a_turn_of_a_full_leader_looks_into_none_of_the_frames_that_wait():
    class Batches(list):
        looks = 0

        def __iter__(self):
            Batches.looks += 1
            return super().__iter__()

    stage = Stage.running(3)
    stage.frozen = set(stage.names) - {stage.leader}
    requests = [stage.submit(bytes(30_000), Batches([FrameBatch(1, "p", seq)])) for seq in range(1, 100)]
    Batches.looks = 0
    stage.run(0.1)
    assert not Batches.looks and not any(request in stage.answers for request in requests)
    stage.frozen = set()
    stage.until(lambda: requests[-1] in stage.answers)
    assert [stage.answers[request].verdicts[0].count for request in requests] == [1] * 99
