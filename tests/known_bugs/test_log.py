"""Bugs of the log that are still open."""

import contextlib

import pytest

from galewatch.errors import Unavailable
from galewatch.log.entries import Appended, Batch, Kind
from tests.log.stage import Stage
from tests.log.test_archive import archive_at
from tests.log.test_full_disks import fill
from tests.log.test_overload import FRAME, MBIT, with_links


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 226: one host's members share any folder")
def test_226_members_on_one_host_do_not_take_a_bare_mount_point_for_an_archive(tmp_path):
    (mount_point := tmp_path / "never-mounted").mkdir()
    members, passed = list("abcde"), []
    for name in members:
        with contextlib.suppress(Unavailable):
            archive_at(mount_point, name).check(members)
            passed.append(name)
    assert not passed


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 335: the leader tells modest senders only by a frame's size",
)
def test_335_a_modest_frame_of_100_kb_is_not_declined_behind_bulky_ones():
    stage = with_links(40)
    for _ in range(10):
        stage.submit(FRAME, [Batch(1)])
    modest = stage.submit(bytes(100_000), [Batch(10_000)])
    stage.until(lambda: modest in stage.answers, 60)
    assert isinstance(stage.answers[modest], Appended)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 350: only commits that are over 1 s late count as sluggish",
)
def test_350_a_leader_with_a_narrow_link_gives_way_though_senders_wait_for_their_answers():
    stage = with_links(1000)
    narrow, in_flight = stage.leader, []
    stage.bytes_per_s[narrow] = 6 * MBIT
    for _ in range(600):
        if stage.leader != narrow:
            break
        in_flight = [request for request in in_flight if request not in stage.answers]
        if len(in_flight) < 12:
            in_flight.append(stage.submit(bytes(15_000), [Batch(1)]))
        stage.run(0.025)
    assert stage.leader != narrow
