"""What shares a round, what may wait, and that nothing is acknowledged or read any earlier for it."""

import asyncio
import functools
import math
import time

import pytest

from galewatch.log.entries import Appended, Batch, Head, Kind
from galewatch.log.messages import Accepted, Heartbeat
from galewatch.log.server.batching import Door
from galewatch.log.settings import Settings
from tests.log.stage import Stage


def on_a_loop(test):
    return functools.wraps(test)(lambda: asyncio.run(test()))


def flowing():
    """Returns the stage, the two followers that get entries at once, and the two that get them later."""
    stage = Stage.running()
    stage.run(1)
    for _ in range(3):
        index = stage.write(b"events", [Batch(1)]).index
    quick = [name for name in stage.cast[1:] if stage.members[name].store.durable_index >= index]
    assert len(quick) == 2
    return stage, quick, [name for name in stage.cast[1:] if name not in quick]


def overhear(stage):
    heard = []
    stage.hold = lambda to, message: heard.append((to, message))
    return heard


def test_a_record_in_a_flow_of_events_goes_at_once_only_to_a_majority():
    stage, quick, _ = flowing()
    heard = overhear(stage)
    assert isinstance(stage.answers[stage.submit(b"record")], Appended)
    assert sorted(to for to, _ in heard if to != stage.leader) == quick


def test_a_record_in_a_lull_is_known_to_all_at_once():
    stage, _, _ = flowing()
    stage.run(0.02)
    index = stage.answers[stage.submit(b"record")].index
    assert {member.store.commit_index for member in stage.members.values()} == {index}


def test_the_other_followers_serve_entries_soon_and_sync_them_a_little_later():
    stage, _, others = flowing()
    index = stage.write(b"record").index
    stores = [stage.members[name].store for name in others]
    stage.run(0.02)
    assert all(store.commit_index == index for store in stores)
    stage.run(stage.settings.lazy_sync_s + 0.02)
    assert all(store.durable_index >= index for store in stores)


def test_entries_whose_sync_is_put_off_are_not_acknowledged():
    stage, _, others = flowing()
    stage.run(0.04)
    stage.write(b"record")
    heard = overhear(stage)
    index = stage.write(b"events", [Batch(1)]).index
    stage.barrier()
    assert all(stage.members[name].store.commit_index >= index for name in others)
    said = [message for _, message in heard if isinstance(message, Accepted) and message.sender in others]
    stage.lose_power(*others)
    stage.start(*others)
    for name in others:
        kept = stage.members[name].store.tail.last.index
        assert kept < index
        assert all(message.durable <= kept for message in said if message.sender == name)


def test_the_other_followers_step_in_at_the_next_beat_when_the_quick_ones_die():
    stage, quick, others = flowing()
    stage.kill(*quick)
    request = stage.submit(b"events", [Batch(1)])
    assert request not in stage.answers
    stage.run(stage.settings.beat_s)
    assert all(stage.members[name].store.durable_index >= stage.answers[request].index for name in others)


def test_the_commit_of_a_later_entry_confirms_a_read_with_no_heartbeat():
    stage, _, _ = flowing()
    leader, heard = stage.members[stage.leader], overhear(stage)
    last = leader.store.ledger.last
    leader.barrier(-1)
    stage.submit(b"events", [Batch(1)])
    assert stage.answers[-1] == Head(last.index, last.last)
    assert not any(isinstance(message, Heartbeat) for _, message in heard)
    assert all(member.store.commit_index >= last.index for member in stage.members.values())


def test_the_commit_of_an_earlier_entry_does_not_confirm_a_read():
    stage, _, _ = flowing()
    old = stage.leader
    stage.hold = lambda to, message: to == old and isinstance(message, Accepted)
    write = stage.submit(b"events", [Batch(1)])
    late, stage.held = stage.held, []
    stage.frozen = {old}
    stage.partition([old], [name for name in stage.names if name != old])
    stage.write(b"under the next leader")
    stage.frozen = set()
    read = stage.barrier(at=old)
    stage.held = late
    stage.release()
    assert isinstance(stage.answers[write], Appended)
    assert not isinstance(stage.answers.get(read), Head)


@on_a_loop
async def test_the_door_holds_what_can_wait_until_events_come_and_keeps_the_order():
    door, entered = Door(Settings()), []
    later = time.monotonic() + 3600
    door.write(lambda: entered.append("record"), later)
    door.read(lambda: entered.append("read"), later)
    assert not entered
    door.write(lambda: entered.append("events"))
    assert entered == ["record", "read", "events"]


@on_a_loop
async def test_the_door_opens_by_itself_when_no_events_come():
    door, entered = Door(Settings()), asyncio.Event()
    door.write(entered.set, time.monotonic() + 0.01)
    await asyncio.wait_for(entered.wait(), 60)


@on_a_loop
async def test_the_door_paces_writes_once_the_saved_rounds_are_spent_but_not_reads():
    door, entered = Door(Settings(round_gap_s=3600, rounds_saved_max=2)), []
    for number in range(5):
        door.write(lambda number=number: entered.append(number))
    door.read(lambda: entered.append("read"), -math.inf)
    assert entered == [0, 1, 2, "read"]


@pytest.mark.parametrize("trouble", ["handing over", "overloaded", "short of room"])
def test_a_round_is_ended_whatever_befalls_the_leader_after_it_opens(trouble):
    stage = Stage.running(uncommitted_bytes_max=4096)
    leader = stage.members[stage.leader]
    leader.append(-1, Kind.EVENTS, bytes(8192 if trouble == "overloaded" else 1), [Batch(1)])
    if trouble == "handing over":
        leader.hand_over()
    leader.store.reserve.short = trouble == "short of room"
    stage.settle()
    assert leader.store.tail.at(stage.answers[-1].index + 1).kind == Kind.TICK
