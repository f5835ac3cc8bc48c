"""Where one wrong clock still moves the cluster's time."""

import pytest

from galewatch.log.raft.pace import Pace
from tests.log.stage import Stage


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2375: log time caps the agreed time")
def test_2375_one_slow_clock_does_not_hold_back_the_agreed_time_while_two_members_stay_down():
    stage = Stage.running()
    leader, slow, _, *down = stage.cast
    stage.kill(*down)
    stage.skew = {slow: -200}
    stage.run(60)
    assert stage.members[leader].agreed_time - stage.wall == pytest.approx(0, abs=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2376: a round trip inflates each rate")
def test_2376_a_fast_leader_finds_the_true_pace_over_links_of_30_ms():
    pace, rate = Pace(), 5
    for beat in range(200):
        for name in "bcde":
            asked_at = beat / 10
            pace.note(name, asked_at + 0.015, asked_at * rate, (asked_at + 0.03) * rate)
    assert pace.rate * rate < 1.02
