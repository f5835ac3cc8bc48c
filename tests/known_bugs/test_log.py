"""Bugs of the log that are still open."""

import pytest

from galewatch.log.entries import Appended, FrameBatch, Kind
from tests.log.stage import Stage
from tests.log.storage.test_full_disks import fill


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 235: log time comes back at a tenth of real time"
)
def test_235_log_time_is_right_again_soon_after_three_fast_clocks_are():
    stage = Stage.running()
    stage.skew = dict.fromkeys(stage.names[:3], 30)
    stage.run(1)
    stage.skew = {}
    stage.run(45)
    assert stage.converge()[-1].time == pytest.approx(stage.wall, abs=1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 235: a stop queues behind what does not fit"
)
def test_235_a_stop_is_stored_when_disks_fill_under_more_than_their_reserves():
    stage = Stage.running()
    fill(stage, *stage.names)
    stage.submit(bytes(2 * stage.settings.reserve_bytes))
    stop = stage.submit(b"stop", kind=Kind.STOP)
    stage.run(15)
    assert isinstance(stage.answers.get(stop), Appended)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 5360: a full disk's reserve cannot grow with the snapshot"
)
def test_5360_a_stop_is_stored_though_the_snapshot_has_grown_since_two_disks_filled():
    stage = Stage.running()
    _, *full, follower, _ = stage.cast
    fill(stage, *full)
    stage.run(2)
    for number in range(40):
        stage.write(b"rows", [FrameBatch(1, f"{number} {name:0200}", 1) for name in range(10)])
    for _ in range(150):
        stage.write(bytes(2500), [FrameBatch(1)])
    stage.kill(follower)
    stage.run(15)
    assert stage.leader, "the two full members cannot even vote"
    stop = stage.submit(b"stop", kind=Kind.STOP)
    stage.run(15)
    assert isinstance(stage.answers.get(stop), Appended)
