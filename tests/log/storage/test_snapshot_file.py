"""A large snapshot is written over several seals, and the file always holds the ledger of the newest."""

import random

import pytest

from galewatch.log.entries import FrameBatch, Kind
from galewatch.log.ledger import ledger
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.storage.survey import SNAPSHOT
from tests.log.stage import Stage, matching_marks

PRODUCERS_MAX = 40


def joining_stage():
    stage = Stage.running(3, segment_entries=8, producers_in_snapshot_part=4, producers_max=PRODUCERS_MAX)
    for mark in matching_marks():
        stage.write(mark, kind=Kind.MARK)
    stage.until(lambda: stage.members[stage.leader].store.ledger.may_join)
    return stage


def on_disk(stage, name):
    return bytes(stage.disks[name].files[SNAPSHOT].synced)


def folded(entries):
    whole = Ledger(PRODUCERS_MAX)
    for entry in entries:
        whole.apply(entry)
    return whole.snapshot()


def send_in_turn(stage, seq, producers=PRODUCERS_MAX):
    return [stage.write(b"rows", [FrameBatch(1, f"p{number}", seq, seq)]) for number in range(producers)]


@pytest.mark.parametrize("seed", range(4))
def test_the_file_equals_a_fold_of_the_log_through_bars_evictions_and_crashes(seed):
    stage, rng, last_seqs, updated = joining_stage(), random.Random(seed), {}, 0
    for turn in range(300):
        producer = f"p{rng.randrange(PRODUCERS_MAX + 10)}"
        seq = last_seqs.get(producer, 0) + 1
        batch = ledger.bar(producer, seq, turn) if rng.random() < 0.1 else FrameBatch(2, producer, seq, turn)
        last_seqs[producer] = seq - (not stage.write(b"rows", [batch]).verdicts[0].count)
        if rng.random() < 0.03:
            stage.lose_power(name := rng.choice([name for name in stage.names if name != stage.leader]))
            stage.start(name)
        if turn % 20 == 19:
            log = stage.converge()
            for name in stage.names:
                restored, update_at, end = Ledger.read(on_disk(stage, name), PRODUCERS_MAX)
                assert restored.snapshot() == folded(e for e in log if e.index <= restored.last.index)
                updated += update_at < end
    assert updated > 10


def test_a_seal_writes_a_small_share_of_a_large_snapshot_and_updates_do_not_pile_up():
    stage, sizes, written = joining_stage(), [], []
    for seq in range(1, 41):
        send_in_turn(stage, seq)
    disk, whole = stage.disks["a"], len(stage.members["a"].store.ledger.snapshot())
    write = disk.write

    def counted(name, offset, data):
        written.append(len(data) * name.startswith(SNAPSHOT))
        write(name, offset, data)

    disk.write = counted
    for seq in range(41, 47):
        send_in_turn(stage, seq)
        sizes.append(disk.size(SNAPSHOT))
    seals = 6 * PRODUCERS_MAX // 8
    assert sum(written) < seals * whole / 2 and max(sizes) < 2 * whole


@pytest.mark.parametrize("steps_done", range(12))
def test_a_crash_at_any_step_of_a_seal_forgets_no_batch(steps_done):
    stage = joining_stage()
    answers = send_in_turn(stage, 1)
    stage.converge()
    name = next(name for name in stage.names if name != stage.leader)
    stage.stalled.add(name)
    send_in_turn(stage, 2, producers=12)
    for _ in range(steps_done + 3):
        stage.step_disk(name)
    stage.lose_power(name)
    stage.stalled.clear()
    stage.start(name)
    assert stage.members[name].store.promises.doubt is None
    assert stage.members[name].store.ledger.last.index <= answers[-1].index + 12
    log = stage.converge()
    assert stage.members[name].store.ledger.snapshot() == folded(log)


def test_a_disk_that_has_lost_an_update_is_in_doubt():
    stage = joining_stage()
    send_in_turn(stage, 1)
    stage.converge()
    stage.kill("a")
    _, update_at, end = Ledger.read(on_disk(stage, "a"), PRODUCERS_MAX)
    assert update_at < end
    stage.disks["a"].truncate(SNAPSHOT, end - 1)
    stage.stalled.add("a")
    stage.start("a")
    assert stage.members["a"].store.promises.doubt is not None
    stage.stalled.clear()
    log = stage.converge()
    assert stage.members["a"].store.ledger.snapshot() == folded(log)


def test_until_the_log_joins_records_a_snapshot_is_the_one_record_that_0_9_reads():
    stage = Stage.running(3, segment_entries=8, producers_in_snapshot_part=4)
    send_in_turn(stage, 1)
    assert on_disk(stage, "a") == Ledger.restore(on_disk(stage, "a"), PRODUCERS_MAX).snapshot()
