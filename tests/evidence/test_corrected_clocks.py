"""A fast clock that is put right gives the same dates as a lagging copy of what it sent before."""

import random

import pytest

from galewatch.evidence.event import Event
from tests.evidence.stage import Stage


@pytest.mark.parametrize("still_ahead_s", [-1, 0, 0.5])
@pytest.mark.parametrize(("gap_s", "count"), [(0.5, 7), (15, 4)])
def test_a_clock_that_was_long_fast_is_soon_heard_once_it_is_put_right(gap_s, count, still_ahead_s):
    stage = Stage()
    stage.hardware(*[0] * round(150 / gap_s), gap_s=gap_s, ago_s=-110)
    for _ in range(count):
        stage.hardware(50, gap_s=gap_s, ago_s=-still_ahead_s)
        stage.restart()
    assert stage.state() == "firing"


@pytest.mark.parametrize("seed", range(20))
def test_a_stream_of_copies_that_lags_by_the_clocks_error_makes_no_run(seed):
    """The copies go on after the originals have stopped, and no three originals in a row are bad."""
    stage, draw, arrivals = Stage(), random.Random(seed), []
    lag_s = draw.uniform(27, 36)
    for turn in range(92):
        sent = stage.time + turn
        event = Event(sent + 30, "hw_errors", host="h0", value=50 * (turn % 3 < 2))
        arrivals += [(sent + delay_s + draw.uniform(0, 0.9), event) for delay_s in (0, lag_s)]
    for stage.time, event in sorted(arrivals):
        stage.append([event])
    assert stage.notes.moves == []
