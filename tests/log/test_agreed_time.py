"""No minority of wrong clocks moves log time, steady time, or the time that dates evidence."""

from random import Random
from types import SimpleNamespace

import pytest

from galewatch.log.agreed_clock import AgreedClock
from galewatch.log.raft.pace import ClockPace
from tests.log.stage import Stage


def set_rate(stage, name, rate):
    clock, began = stage.members[name].state.clock, stage.now
    clock.monotonic = lambda: began + (stage.now - began) * rate
    clock.time = lambda: stage.wall + (stage.now - began) * (rate - 1) + stage.skew.get(name, 0)


@pytest.mark.parametrize("seed", range(8))
def test_two_clocks_that_race_and_step_move_no_time(seed):
    stage, random = Stage.running(), Random(seed)
    leader, other = stage.cast[:2]
    set_rate(stage, leader, random.uniform(1.2, 2))
    set_rate(stage, other, random.uniform(0.5, 2))
    stage.run(5)
    began = stage.converge()[-1].steady - stage.now
    for _ in range(5):
        stage.skew = {name: random.choice([0, -200, 3, 3600]) for name in (leader, other)}
        stage.run(4)
        assert stage.members[stage.leader].agreed_time == pytest.approx(stage.wall, abs=0.1)
    last = stage.converge()[-1]
    assert last.time == pytest.approx(stage.wall, abs=0.1)
    assert last.steady - stage.now == pytest.approx(began, abs=0.5)


def test_one_slow_clock_dates_nothing_even_with_two_members_down():
    stage = Stage.running()
    leader, *others = stage.cast
    stage.kill(*others[:2])
    stage.skew = {leader: -200}
    stage.run(10)
    assert stage.members[leader].agreed_time == pytest.approx(stage.wall, abs=1)


@pytest.mark.parametrize(("error_s", "expected"), [(0, 1010.1), (-60, 1010), (60, 1010.25)])
def test_a_wrong_clock_is_held_within_the_time_that_the_leaders_answer_took(error_s, expected):
    now = 5.25
    clock = AgreedClock(SimpleNamespace(monotonic=lambda: now, time=lambda: now + 994.85 + error_s))
    clock.hear(1000, asked_at=5)
    now += 10
    clock.hear(0, asked_at=now)
    assert clock.time() == pytest.approx(expected)


@pytest.mark.parametrize("whose", [0, 1])
def test_one_slow_clock_holds_back_no_time_while_two_members_stay_down(whose):
    stage = Stage.running()
    leader, *_ = cast = stage.cast
    stage.kill(*cast[3:])
    stage.skew = {cast[whose]: -200}
    stage.run(60)
    assert stage.members[leader].agreed_time == pytest.approx(stage.wall, abs=0.1)
    assert stage.members[leader].times[0] == pytest.approx(stage.wall, abs=0.1)


def test_two_fast_clocks_move_no_time_while_two_members_stay_down():
    stage = Stage.running()
    leader, other, _, *down = stage.cast
    stage.kill(*down)
    stage.skew = {leader: 200, other: 200}
    stage.run(60)
    assert stage.members[leader].times[0] == pytest.approx(stage.wall, abs=0.1)


def test_a_leader_finds_the_true_pace_over_links_of_30_ms_while_it_races_and_afterwards():
    pace, own = ClockPace(), 0.0
    for rate, beats in (5, range(200)), (1, range(200, 250)):
        for beat in beats:
            own += rate / 10
            for name in "bcde":
                pace.note(name, beat / 10 + 0.015, own, own + 0.03 * rate)
        assert pace.rate * rate == pytest.approx(1, abs=0.01 if rate > 1 else 0.03)


def test_a_rate_that_all_monotonic_clocks_share_is_taken_as_it_is():
    stage = Stage.running()
    for member in stage.members.values():
        member.state.clock.time = lambda began=stage.wall: began + (stage.wall - began) / 2
    began = stage.converge()[-1].steady - stage.now
    stage.run(20)
    assert stage.converge()[-1].steady - stage.now == pytest.approx(began, abs=0.5)
