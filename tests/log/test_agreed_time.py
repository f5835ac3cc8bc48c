"""No minority of wrong clocks moves log time, steady time, or the time that dates evidence."""

from random import Random
from types import SimpleNamespace

import pytest

from galewatch.log.agreed_clock import AgreedClock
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
