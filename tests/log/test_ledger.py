"""What the log itself remembers of the entries, across elections, restarts and snapshots."""

from galewatch.gate.records import Hold
from galewatch.log.entries import Kind
from galewatch.log.ledger import restraints
from galewatch.log.ledger.orders import pack_record
from galewatch.log.messages import AppendAccepted
from tests.log.stage import Stage


def head(stage):
    request = stage.barrier()
    stage.until(lambda: request in stage.answers)
    return stage.answers[request]


def test_each_term_opens_with_random_bytes():
    stage = Stage.running()
    for _ in range(3):
        leader = stage.leader
        stage.kill(leader)
        stage.write()
        stage.start(leader)
        log = stage.converge()
    eras = {entry.term: entry.payload for entry in log if entry.kind == Kind.TICK and entry.payload}
    assert eras.keys() == {entry.term for entry in log}
    assert len(set(eras.values())) == len(eras) == 4


def test_a_mark_keeps_its_payload_and_takes_no_position():
    stage = Stage.running()
    index = stage.write(b"mark", kind=Kind.MARK).index
    mark, following = stage.converge()[index - 1 : index + 1]
    assert (mark.payload, mark.count, mark.first) == (b"mark", 0, following.first)


def test_the_newest_stop_outlives_snapshots_and_restarts():
    stage = Stage.running()
    assert head(stage).stop_index == 0
    stage.write(kind=Kind.STOP)
    newest = stage.write(kind=Kind.STOP).index
    for _ in range(120):
        stage.write()
    stage.lose_power(*stage.names)
    stage.start(*stage.names)
    stage.until(lambda: stage.leader)
    assert head(stage).stop_index == newest


def test_the_head_names_the_newest_hold_on_a_target_through_snapshots_and_restarts():
    stage = Stage.running()
    held = stage.write(pack_record(Hold("host", "h1", True)), kind=Kind.RECORD).index
    stage.write(pack_record(Hold("host", "h2", True)), kind=Kind.RECORD)
    assert restraints.newest_on(head(stage), "h1", "a-1") == held
    for _ in range(120):
        stage.write()
    stage.lose_power(*stage.names)
    stage.start(*stage.names)
    stage.until(lambda: stage.leader)
    assert restraints.newest_on(head(stage), "h1", "a-1") == held


def test_a_new_leaders_first_read_knows_a_stop_that_it_had_not_seen_commit():
    stage = Stage.running()
    stage.hold = lambda to, message: isinstance(message, AppendAccepted)
    stage.submit(kind=Kind.STOP)
    stage.run(0.04)
    stop = stage.members[stage.leader].store.tail.last
    stage.kill(stage.leader)
    stage.until(lambda: stage.leader)
    request = stage.barrier()
    stage.held = [(to, message) for to, message in stage.held if to in stage.members]
    stage.release()
    stage.until(lambda: request in stage.answers)
    assert (stop.kind, stop.index) == (Kind.STOP, stage.answers[request].stop_index)
