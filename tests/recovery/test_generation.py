"""Which starts of the log begin a new generation, and that its stop comes before anything else."""

import msgspec
import pytest

from galewatch.gate.records import NewGeneration, unpack_record
from galewatch.log.entries import Kind
from galewatch.log.ledger.generation import MOVED, RESTORED
from galewatch.log.messages import Append
from tests.log.stage import MemoryDisk, Stage


def stopped_stage():
    stage = Stage.running()
    stage.write(b"history")
    stage.converge()
    stage.run(1)
    stage.lose_power(*stage.names)
    return stage


def restore(stage, names):
    for name in stage.names:
        stage.disks[name] = stage.disks[name].copy()
    for name in names:
        stage.witnesses[name] = MemoryDisk()


def move(stage, names):
    stage.start(*stage.names)
    for member in stage.members.values():
        member.state.configured = [
            msgspec.structs.replace(one, port=9000) if one.name in names else one
            for one in member.state.configured
        ]


def stops(log):
    return [(entry, unpack_record(entry.payload)) for entry in log if entry.kind == Kind.STOP]


@pytest.mark.parametrize("without_witness", ["", "a", "ab"])
def test_copied_disks_need_nobody_while_most_witnesses_vouch_for_them(without_witness):
    stage = stopped_stage()
    restore(stage, without_witness)
    stage.start(*stage.names)
    assert stops(stage.converge()) == []


@pytest.mark.parametrize("without_witness", ["abc", "cde", "abcde"])
def test_a_restore_opens_its_first_term_with_a_stop_and_only_that_term(without_witness):
    stage = stopped_stage()
    restore(stage, without_witness)
    stage.start(*stage.names)
    log = stage.converge()
    ((entry, record),) = stops(log)
    assert isinstance(record, NewGeneration) and record.cause == RESTORED and not record.machines
    assert log[entry.index - 2].term < entry.term
    assert {member.members.generation for member in stage.members.values()} == {record.generation}

    stage.run(1)
    stage.lose_power(*stage.names)
    stage.start(*stage.names)
    assert len(stops(stage.converge())) == 1


def test_a_leader_with_a_sound_disk_learns_of_the_restore_from_its_voters():
    stage = stopped_stage()
    for name in "cde":
        stage.disks[name], stage.witnesses[name] = stage.disks[name].copy(), MemoryDisk()
    stage.start(*stage.names)
    for name in "cde":
        stage.members[name]._election.tick = lambda: None
    assert len(stops(stage.converge())) == 1
    assert stage.leader in "ab"


def test_the_stop_survives_a_leader_that_dies_before_it_has_replicated_anything():
    stage = stopped_stage()
    restore(stage, stage.names)
    stage.hold = lambda _, message: isinstance(message, Append)
    stage.start(*stage.names)
    stage.until(lambda: stage.leader)
    first = stage.leader
    stage.kill(first)
    stage.held, stage.hold = [], lambda *_: False
    stage.disks[first] = MemoryDisk()
    stage.start(first)
    assert len(stops(stage.converge())) == 1


def test_a_copy_at_other_addresses_stops_once_and_logs_where_it_is():
    stage = stopped_stage()
    move(stage, "abc")
    ((_, record),) = stops(stage.converge())
    assert record.cause == MOVED
    assert [one.port for one in record.machines] == [9000, 9000, 9000, 0, 0]

    stage.lose_power(*stage.names)
    move(stage, "abc")
    assert len(stops(stage.converge())) == 1


def test_a_copy_of_a_healed_cluster_lists_a_successor_only_as_a_member():
    stage = stopped_stage()
    move(stage, "abc")
    for member in stage.members.values():
        member.state.configured[0] = member.state.configured[0].as_worker()
    ((_, record),) = stops(stage.converge())
    assert [(one.name, one.holds_log) for one in record.machines] == [(name, True) for name in "abcde"]


def test_a_minority_at_other_addresses_stops_nothing():
    stage = stopped_stage()
    move(stage, "ab")
    assert stops(stage.converge()) == []


@pytest.mark.parametrize("survivors_are_copies", [False, True])
def test_three_lost_machines_do_not_come_back_by_themselves(survivors_are_copies):
    stage = Stage.running()
    for _ in range(120):
        stage.write()
    stage.converge()
    stage.lose_power(*stage.names)
    if survivors_are_copies:
        restore(stage, stage.names)
    for name in "cde":
        stage.disks[name], stage.witnesses[name] = MemoryDisk(), MemoryDisk()
    for _ in range(2):
        stage.start(*stage.names)
        stage.run(15)
        assert not any(member.state.leader for member in stage.members.values())
        stage.lose_power(*stage.names)
