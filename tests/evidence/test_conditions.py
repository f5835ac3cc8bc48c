"""Which samples count towards a condition, and in what order."""

import math

import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.evidence.event import Event
from galewatch.evidence.frames.samples import Samples
from galewatch.native.fold import Fold
from tests.evidence.stage import START, Stage, edited, fleet


def test_a_reading_names_the_run_in_progress_and_then_the_run_that_fired():
    stage = Stage()
    _, first, _ = stage.hardware(0, 50, 50, gap_s=2)
    reading = stage.reading()
    assert (reading.state, reading.toward, reading.run, reading.run_began) == ("clear", "firing", 2, first)
    assert reading.interval_s == 2
    third, *_ = stage.hardware(50, 5, 5, 5, 5, 5)
    reading = stage.reading()
    assert (reading.state, reading.began, reading.since, reading.toward) == ("firing", first, third, None)


def test_a_repeated_row_is_one_sample():
    stage = Stage()
    stage.hardware(50, 50, 50, gap_s=0)
    assert (stage.state(), stage.reading().run) == ("clear", 1)


def test_a_file_that_is_sent_again_makes_no_run_of_its_end_and_its_start():
    stage, values = Stage(), [50, 5, 5, 5, 5, 50, 50]
    rows = [Event(START - 20 + at, "hw_errors", host="h0", value=value) for at, value in enumerate(values)]
    for _ in range(3):
        stage.append(rows)
    assert (stage.state(), stage.reading().run) == ("clear", 2)


def test_a_repeat_is_known_even_if_its_clock_is_ahead():
    stage = Stage()
    for _ in range(3):
        stage.time += 1
        stage.append([Event(START + 3600, "hw_errors", host="h0", value=50)])
    assert (stage.state(), stage.reading().run) == ("clear", 1)


def test_one_sample_from_a_wrong_clock_hides_no_later_ones():
    stage = Stage()
    stage.hardware(0, ago_s=-500)
    stage.hardware(50, 50, 50)
    assert stage.state() == "firing"
    stage.hardware(50, ago_s=-1e9)
    stage.time += 121
    assert stage.state() == "unknown"


def test_samples_out_of_order_make_no_run_that_never_happened():
    stage = Stage()
    for ago_s, value in (2, 0), (4, 0), (5, 50), (3, 50), (1, 50):
        stage.hardware(value, ago_s=ago_s, gap_s=0)
        assert stage.state() == "clear"


def test_a_late_sample_can_complete_a_run_or_break_one():
    stage = Stage()
    stage.hardware(50, 50, gap_s=2)
    (completed,) = stage.hardware(50, ago_s=1, gap_s=0)
    assert (stage.state(), stage.reading().since) == ("firing", completed)
    (broke,) = stage.hardware(0, ago_s=0.5, gap_s=0)
    assert (stage.state(), stage.reading().since) == ("clear", broke)


def test_samples_with_no_value_keep_nothing_firing():
    stage = Stage()
    stage.hardware(50, 50, 50)
    stage.hardware(*[None] * 13, gap_s=10)
    assert stage.state() == "unknown"
    assert stage.observations.lost_firing(stage.time) == [stage.series()]


def test_after_silence_a_series_is_unknown_until_a_whole_run():
    stage = Stage()
    stage.hardware(50, 50)
    assert stage.observations.next_silence(stage.series(), stage.time) == stage.time + 120
    (woke,) = stage.hardware(50, gap_s=121)
    assert (stage.state(), stage.observations.changed_at(stage.series())) == ("unknown", woke)
    stage.hardware(50, 50)
    assert stage.state() == "firing"


def test_silence_and_its_end_are_told_once_each_and_a_silent_row_is_dropped():
    stage = Stage()
    stage.hardware(0)
    stage.expire(after_s=120)
    stage.expire(after_s=0.5)
    assert (stage.notes.moves, stage.rows()) == ([(stage.series(), stage.head)], 0)
    assert (stage.state(), stage.observations.newest(stage.series())) == ("unknown", START + 1)
    stage.expire(after_s=500)
    woke, _, cleared, _ = stage.hardware(0, 0, 0, 0)
    assert [position for _, position in stage.notes.moves[1:]] == [woke, cleared]
    assert (stage.state(), stage.reading().since) == ("clear", cleared)


def test_only_changes_of_state_reach_python(monkeypatch):
    stage, stops, go = Stage(), [], Fold.go
    monkeypatch.setattr(Fold, "go", lambda fold: stops.append(why := go(fold)) or why)
    noise = [0, 50, 50, 5, 50, None, 0, 50, 50, 0] * 9
    stage.hardware(*noise, *[50] * 9, *[0, 0, 50, 5] * 9, *[0] * 3, *noise)
    assert (sum(map(bool, stops)), stage.state()) == (2, "clear")


def test_backfill_neither_fires_nor_clears():
    stage = Stage()
    stage.hardware(0)
    stage.hardware(50, 50, 50, host="h1")
    for host, value in ("h0", 50), ("h1", 0), ("h2", 50):
        stage.hardware(value, value, value, host=host, ago_s=3600)
    assert [stage.state(host) for host in ("h0", "h1", "h2")] == ["clear", "firing", "unknown"]


@pytest.mark.parametrize("length", [1, 3, 4, 7])
def test_the_newest_whole_run_advances_with_samples_that_agree_and_with_no_others(length):
    stage = Stage(edited(("clears: {below: 1}}", f"clears: {{below: 1}}, samples: {length}}}")))
    assert stage.observations.run_dated(stage.series(), "host_faulty") == -math.inf
    stage.hardware(*[50] * 30)
    dated = stage.time - length + 1
    assert stage.observations.run_dated(stage.series(), "host_faulty") == dated
    stage.hardware(*[5] * 30)
    assert (stage.state(), stage.observations.run_dated(stage.series(), "host_faulty")) == ("firing", dated)
    stage.hardware(*[0] * 30)
    # Healthy runs that are longer than the buffer are counted end to end.
    behind = stage.time - length + 1 - stage.observations.run_dated(stage.series(), "host_faulty")
    assert 0 <= behind < (length if length > 4 else 1)


def test_a_long_healthy_run_is_dated_only_if_it_was_whole():
    stage = Stage(edited(("clears: {below: 1}}", "clears: {below: 1}, samples: 6}")))
    stage.hardware(*[0, 0, 0, 0, 0, 5] * 5, 0, 0, 0)
    assert stage.observations.run_dated(stage.series(), "host_faulty") == -math.inf
    stage.restart()
    stage.hardware(0, 0, 0)
    assert stage.observations.run_dated(stage.series(), "host_faulty") == stage.time - 5


def test_silence_is_counted_by_signal_and_only_in_the_inventory():
    stage = Stage()
    for host in "h0", "h1", "h3":
        stage.hardware(0, host=host)
    stage.errors(0, 0, gap_s=100, hosts=["h0"])
    silence = stage.observations.silence(stage.time)
    assert (silence["hw_errors"], silence["error_rate"], silence["quota_used"]) == ((3, 3), (0, 1), (0, 0))
    assert stage.observations.silent_hosts(stage.time) == {"h1", "h3"}
    stage.edit(inventory=fleet(hosts=3))
    assert (
        stage.observations.silence(stage.time)["hw_errors"],
        stage.observations.silent_hosts(stage.time),
    ) == (
        (2, 2),
        {"h1"},
    )


@pytest.mark.parametrize("series", [-1, 10**6])
def test_a_series_beyond_the_catalog_is_refused(series):
    zeros = np.zeros(50)
    with pytest.raises(Malformed, match="beyond the catalog"):
        Stage().observations.fold(
            Samples(np.arange(50), np.array([0] * 49 + [series]), zeros, zeros, [(0, 0.0)], {})
        )
