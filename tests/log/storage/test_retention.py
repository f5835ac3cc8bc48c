"""Old segments are deleted, never too many, and are not missed."""

import asyncio
import math

import pytest

from galewatch.errors import InvalidInput
from galewatch.gate.gate import Gate
from galewatch.gate.history.files import Files
from galewatch.gate.history.rows import History
from galewatch.gate.history.snapshot import write
from galewatch.log import messages
from galewatch.log.ledger.retention import seconds_in
from galewatch.log.segment import Segment
from galewatch.log.storage.forecast import DAY_S, DiskForecast
from galewatch.recovery.backup import back_up
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import salvage
from tests.log.expiring import all_sealed, found_by_the_leader, make_due, order, say, seal
from tests.log.stage import MemoryDisk, Stage
from tests.recovery.test_backup import Mirror


@pytest.fixture
def stage():
    stage = Stage.running()
    fill(stage, 3)
    return stage


def fill(stage, segments):
    for _ in range(segments * stage.settings.segment_entries):
        stage.write()


def first_indexes(stage):
    stage.run(0.5)
    return {
        Segment.named(disk.ending(".segment")[0]).first_index if disk.ending(".segment") else None
        for disk in stage.disks.values()
    }


def troubles(stage):
    return {one.key for member in stage.members.values() for one in member.status().troubles}


@pytest.mark.parametrize("text", ["3599", "0", "-3600", "3600.5", "1h", "nan", "٣٦٠٠", "9" * 30])
def test_a_short_or_odd_setting_is_refused(text):
    with pytest.raises(InvalidInput, match="seconds from 3600"):
        seconds_in(text)


def test_the_leader_finds_the_newest_segment_that_is_old_enough_even_past_a_lost_one(stage):
    old = all_sealed(stage)
    stage.run(6)
    fill(stage, 3)
    seal(stage)
    seal(stage)
    assert asyncio.run(found_by_the_leader(stage)) is None, "it is off by default"
    say(stage, order(stage, 5))
    assert asyncio.run(found_by_the_leader(stage)) == asyncio.run(found_by_the_leader(stage, [50])) == old
    say(stage, old)
    assert first_indexes(stage) == {old.through.index + 1}


@pytest.mark.parametrize("seconds", [None, 1000])
def test_what_was_due_under_an_earlier_setting_stays(stage, seconds):
    late, due = order(stage, 1), make_due(stage)
    present = order(stage, seconds)
    for statement in due, late, due, present, due:
        say(stage, statement)
    assert first_indexes(stage) == {1}


def test_seals_from_before_the_horizon_are_forgotten(stage):
    seal(stage, "old")
    fill(stage, 1)
    say(stage, make_due(stage, "new"))
    attested = stage.members[stage.leader].store.ledger.attested
    assert [one.snapshot for one in attested.seals] == ["new", "new"] and attested.needs_a_seal


def test_nothing_expires_soon_after_a_restore(stage):
    stage.run(1)
    stage.kill(*stage.names)
    stage.witnesses.clear()
    stage.start(*stage.names)
    stage.converge()
    say(stage, make_due(stage))
    assert first_indexes(stage) == {1}


def test_members_that_restart_and_cannot_elect_miss_nothing(stage):
    say(stage, make_due(stage))
    assert first_indexes(stage) == {None}
    stage.lose_power(*stage.names)
    stage.hold = lambda _, message: isinstance(message, messages.RequestVote)
    stage.start(*stage.names)
    stage.run(12)
    assert first_indexes(stage) == {None} and not stage.leader and not troubles(stage)


def test_a_wiped_member_misses_nothing_before_it_has_read_of_the_deletion(stage):
    say(stage, make_due(stage))
    stage.run(2)
    stage.kill(wiped := stage.cast[1])
    stage.disks[wiped] = MemoryDisk()
    stage.start(wiped)
    store = stage.members[wiped].store
    stage.hold = lambda to, message: (
        to == wiped and isinstance(message, messages.Append) and store.snapshot.size
    )
    stage.run(5)
    assert store.snapshot.size and not store.expired.index and not troubles(stage)
    stage.release()
    stage.run(12)
    assert not stage.members[wiped].status().waiting_for and not troubles(stage)
    assert stage.members[wiped].status().fewest_copies == 5


def test_a_backup_has_no_hole_and_is_refused_without_a_seal(stage, tmp_path):
    (data := tmp_path / "data").mkdir()
    (data / "seals").mkdir()
    snapshot = write(Files(data), 1, 0, History(), Gate().capture().sections)
    say(stage, due := make_due(stage, snapshot))
    assert first_indexes(stage) == {None}
    Mirror(stage.disks["a"], data)
    back_up(data, tmp_path / "backup")
    found = salvage([Remains.read(tmp_path / "backup")])
    assert not found.holes and found.expired == due.through

    (data / "seals" / snapshot).unlink()
    with pytest.raises(InvalidInput, match="no seal"):
        back_up(data, tmp_path / "useless")
    with pytest.raises(InvalidInput):
        salvage([Remains.read(data)])


def watched(free_at, seconds):
    """The forecast at the end, and when it first alarmed."""
    forecast, alarmed_at = DiskForecast(), math.inf
    for now in range(0, seconds, 10):
        forecast.note(now, free_at(now))
        alarmed_at = min(alarmed_at, now if forecast.is_alarming else math.inf)
    return forecast, alarmed_at


def test_a_steady_fall_alarms_three_days_ahead():
    full_at = 3 * DAY_S + 7200
    forecast, alarmed_at = watched(lambda now: 1000 * (full_at - now), 10_010)
    assert (forecast.left_s, alarmed_at) == (full_at - 10_000, 7210)


def test_a_flood_alarms_within_minutes():
    assert 7200 < watched(lambda now: 10**6 * (1800 - max(0, now - 7200)), 9000)[1] < 7500


def test_one_large_file_is_no_trend():
    assert watched(lambda now: 10**10 if now < 5000 else 10**8, 10_000)[1] == math.inf


def test_segments_that_come_and_go_are_no_trend():
    """Each rise, taken alone, would fill the disk within a day."""
    forecast, alarmed_at = watched(lambda now: 3 * 10**9 - now % 900 * 35_000, 10_000)
    assert forecast.left_s == alarmed_at == math.inf


def test_a_member_whose_disk_fills_is_in_trouble_before_it_is_full():
    stage = Stage.running(1, idle_tick_s=1.0)
    for _ in range(32):
        stage.disks["a"].capacity -= 1 << 20
        stage.run(10)
    assert troubles(stage) == {"disk_filling"}
    assert stage.members["a"].status().disk_days_left == pytest.approx(9900 / DAY_S, rel=0.1)
