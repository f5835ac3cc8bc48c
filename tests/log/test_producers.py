"""A producer's numbered batches are stored once, in order."""

from galewatch.errors import MAY_BE_FORGOTTEN
from galewatch.log.entries import BatchStored, FrameBatch
from galewatch.log.ledger import dormant
from galewatch.log.messages import AppendAccepted
from galewatch.log.requests import Declined
from tests.log.stage import Stage


def batch(seq, producer="p", digest=0):
    return FrameBatch(10, producer, seq, digest)


def verdict(stage, *args, **kwargs):
    return stage.write(b"rows", [batch(*args, **kwargs)]).verdicts[0]


def test_a_repeat_gets_the_original_answer_across_snapshots_and_failover():
    stage = Stage.running()
    original = verdict(stage, 1, digest=2**64 - 1)
    for _ in range(120):
        stage.write()
    leader = stage.leader
    stage.lose_power(*stage.names)
    stage.start(*(name for name in stage.names if name != leader))
    repeat = stage.write(b"rows", [batch(1, digest=2**64 - 1)])
    assert repeat.verdicts == [original]
    entry = stage.converge()[repeat.index - 1]
    assert (entry.count, entry.skipped, entry.payload) == (0, [0], b"")


def test_exactly_the_last_64_batches_are_remembered():
    stage = Stage.running(1)
    stored = [verdict(stage, seq) for seq in range(1, 71)]
    assert [verdict(stage, seq) for seq in range(7, 71)] == stored[6:]
    assert [verdict(stage, seq).code for seq in (6, 0, -1, 72)] == ["too_old", "too_old", "too_old", "gap"]
    assert verdict(stage, 70, digest=1).code == "conflict"
    assert verdict(stage, 2, producer="new").code == "gap"
    assert isinstance(verdict(stage, 71), BatchStored)


def test_batches_of_one_frame_are_judged_one_by_one():
    stage = Stage.running(1)
    answer = stage.write(b"rows", [batch(1), batch(3), FrameBatch(5), batch(1), batch(2)])
    one, gap, unnumbered, repeat, two = answer.verdicts
    assert (gap.code, repeat) == ("gap", one)
    assert (unnumbered, two) == (BatchStored(one.first + 10, 5), BatchStored(one.first + 15, 10))
    assert stage.log("a")[answer.index - 1].skipped == [1, 3]
    assert verdict(stage, 2) == two


def test_a_repeat_of_an_uncommitted_batch_is_not_answered_until_it_commits():
    stage = Stage.running()
    a, *others = stage.cast
    stage.partition([a], others)
    requests = [stage.submit(b"rows", [batch(1)]) for _ in range(2)]
    stage.run(1)
    assert not set(requests) & set(stage.answers)
    stage.heal()
    stage.converge()
    assert all(isinstance(stage.answers[request], Declined) for request in requests)
    assert verdict(stage, 2).code == "gap"


def test_a_new_leader_counts_the_uncommitted_batches_that_it_inherits():
    stage = Stage.running()
    a, *others = stage.cast
    stage.cut = {(name, a) for name in others}
    stage.submit(b"rows", [batch(1)])
    stage.kill(a)
    stage.hold = lambda to, message: isinstance(message, AppendAccepted)
    stage.until(lambda: stage.leader)
    stage.submit(b"rows", [batch(1)])
    stage.release()
    assert [entry.count for entry in stage.converge() if entry.batches] == [10, 0]


def test_the_producer_that_has_been_silent_longest_keeps_only_its_number():
    stage = Stage.running(1, producers_max=2)
    stored = [verdict(stage, seq, producer) for seq, producer in [(1, "p"), (1, "q"), (2, "p"), (1, "r")]]
    assert verdict(stage, 1, "p") == stored[0]
    assert [verdict(stage, seq, "q").code for seq in (1, 3)] == ["too_old", "gap"]
    assert isinstance(next_batch := verdict(stage, 2, "q"), BatchStored)
    assert verdict(stage, 2, "q") == next_batch
    assert verdict(stage, 1, "q").code == "too_old"


def test_a_dormant_producers_first_batch_is_not_stored_again_after_snapshots_and_failover():
    stage = Stage.running(producers_max=2)
    for seq, name in [*((1, name) for name in "pqr"), (2, "p"), *((1, name) for name in "st")]:
        assert isinstance(verdict(stage, seq, name), BatchStored)
    for _ in range(120):
        stage.write()
    leader = stage.leader
    stage.lose_power(*stage.names)
    stage.start(*(name for name in stage.names if name != leader))
    assert [verdict(stage, *sent).code for sent in [(1, "p"), (2, "p"), (1, "q")]] == ["too_old"] * 3


def test_the_table_of_dormant_producers_is_bounded_and_drops_the_oldest(monkeypatch):
    monkeypatch.setattr(dormant, "BUCKETS", 1)
    table, names = {}, [f"p{number}" for number in range(dormant.PRODUCERS_IN_BUCKET_MAX + 1)]
    for last, name in enumerate(names, 1):
        dormant.keep(table, name, last)
    assert [dormant.last_number(table, name) for name in names] == [0, *range(2, len(names) + 1)]


def test_a_gap_says_whether_the_log_can_have_forgotten_the_producer():
    stage, said = Stage.running(1, producers_max=2), []
    for name in "pqr":
        said.append(MAY_BE_FORGOTTEN in verdict(stage, 2, producer=name).message)
        verdict(stage, 1, producer=name)
    assert said == [False, False, True]
    assert MAY_BE_FORGOTTEN in verdict(stage, 2, producer="unknown").message
    assert MAY_BE_FORGOTTEN not in verdict(stage, 3, producer="r").message
