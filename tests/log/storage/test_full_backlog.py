"""Members that have been full for a while can still help to store a stop."""

import pytest

from galewatch.log.entries import FrameBatch, Kind
from tests.log.stage import Stage
from tests.log.storage.test_full_disks import fill, make_room


@pytest.mark.parametrize("lost", ["the leader", "a follower"])
@pytest.mark.parametrize("segment_bytes", [200_000, 1 << 20])
def test_two_members_that_have_missed_more_than_their_reserves_help_to_store_a_stop(lost, segment_bytes):
    stage = Stage.running(segment_entries=10_000, segment_bytes=segment_bytes)
    leader, *full, follower, _ = stage.cast
    fill(stage, *full)
    stage.run(2)
    for _ in range(150):
        stage.write(bytes(2500), [FrameBatch(1)])
        stage.run(0.02)
    stage.kill(gone := leader if lost == "the leader" else follower)
    stage.run(3)
    stop = stage.write(b"stop", kind=Kind.STOP)
    assert stage.answers[stage.barrier()].stop_index == stop.index
    make_room(stage)
    stage.start(gone)
    assert sum(entry.kind == Kind.EVENTS for entry in stage.converge()) == 150


@pytest.mark.parametrize("entries_since", [0, 100])
def test_they_help_even_if_the_snapshot_is_larger_than_the_reserve_for_entries(entries_since):
    """Bug 5026. With no entries since, no snapshot has had the producers yet when the disks fill."""
    stage = Stage.running()
    leader, *full, follower, _ = stage.cast
    for number in range(40):
        stage.write(b"rows", [FrameBatch(1, f"{number} {name:0200}", 1) for name in range(10)])
    for _ in range(entries_since):
        stage.write()
    stage.run(2)
    assert (stage.members[leader].store.snapshot.size > stage.settings.reserve_bytes) == bool(entries_since)
    fill(stage, *full)
    stage.run(2)
    for _ in range(150):
        stage.write(bytes(2500), [FrameBatch(1)])
        stage.run(0.02)
    stage.kill(follower)
    stage.run(3)
    stop = stage.write(b"stop", kind=Kind.STOP)
    assert stage.answers[stage.barrier()].stop_index == stop.index
