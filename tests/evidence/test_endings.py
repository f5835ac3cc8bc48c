"""Series that end, move, overflow or are sent again. Nothing but a healthy reading is a recovery."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, GAP, Origin, variant
from galewatch.native.table_layout import VARIANTS_MAX
from tests.evidence.stage import START, Stage, edited


def disk(name="sda", address="10.0.0.1", origin=Origin.SCRAPE):
    return variant(origin, {"disk": name}, scraper={"instance": address})


OLD, MOVED, OTHER = disk(), disk(address="10.0.0.2"), disk("sdb")


def scrape(stage, values, times=1, gap_s=1):
    for _ in range(times):
        stage.time += gap_s
        stage.append(
            [Event(stage.time, "hw_errors", host="h0", value=v) for v in values.values()], list(values)
        )
    return stage.state()


def test_a_series_that_ends_while_firing_is_unknown_at_once_and_lost_only_at_the_silence_limit():
    stage = Stage()
    scrape(stage, {OLD: 50, OTHER: 0}, times=3)
    assert scrape(stage, {OLD | ENDED: None, OTHER: 0}) == "unknown"
    assert [
        stage.observations.reading(stage.series(), "host_faulty", stage.time + s).may_resume
        for s in (119, 121)
    ] == [True, False]
    assert (scrape(stage, {OTHER: 0}, times=11, gap_s=10), stage.observations.lost_firing(stage.time)) == (
        "unknown",
        [],
    )
    assert (scrape(stage, {OTHER: 0}, gap_s=10), stage.observations.lost_firing(stage.time)) == (
        "unknown",
        [stage.series()],
    )


def test_a_failed_scrape_breaks_no_run():
    stage = Stage()
    states = [scrape(stage, {OLD: 50} if worked else {OLD | ENDED: None}) for worked in (1, 1, 0, 1, 0, 1)]
    assert states == ["clear", "clear", "unknown", "firing", "unknown", "firing"]


def test_a_late_sample_does_not_resume_a_series_and_a_late_marker_does_not_end_one():
    stage = Stage()
    scrape(stage, {OLD: 50}, times=3)
    stage.hardware(None, variant=OLD | ENDED, ago_s=2.5)
    assert stage.state() == "firing"
    scrape(stage, {OLD | ENDED: None})
    stage.hardware(50, variant=OLD, ago_s=1.5)
    assert stage.state() == "unknown"


def test_a_clear_series_that_ends_is_forgotten_and_a_host_whose_series_have_all_ended_is_silent():
    stage = Stage()
    scrape(stage, {OLD: 0, OTHER: 0}, times=3)
    assert (scrape(stage, {OLD | ENDED: None, OTHER: 0}), stage.observations.silent_hosts(stage.time)) == (
        "clear",
        set(),
    )
    assert (scrape(stage, {OTHER | ENDED: None}), stage.observations.silent_hosts(stage.time)) == (
        "unknown",
        {"h0"},
    )
    assert stage.observations.silence(stage.time)["hw_errors"] == (0, 1)


@pytest.mark.parametrize("how", ["ends first", "ends later", "ends long before", "falls silent later"])
@pytest.mark.parametrize(("value", "state"), [(0, "clear"), (50, "firing"), (5, None)])
def test_an_exporter_that_moves_takes_its_own_place_but_must_show_a_whole_run(how, value, state):
    stage = Stage()
    scrape(stage, {OLD: 50}, times=5)
    states = []
    if how in ("ends first", "ends long before"):
        scrape(stage, {OLD | ENDED: None})
    if how == "ends long before":
        stage.expire(after_s=200)
    states += [scrape(stage, {MOVED: value}), scrape(stage, {MOVED: value})]
    if how == "ends later":
        states.append(scrape(stage, {OLD | ENDED: None}, gap_s=0))
    assert "clear" not in states
    scrape(stage, {MOVED: value}, times=130 if how == "falls silent later" else 1)
    assert stage.state() == state if state else stage.state() != "clear"
    assert scrape(stage, {MOVED: value}, times=130) == (state or stage.state())
    assert stage.observations.lost_firing(stage.time) == []


@pytest.mark.parametrize(("healthy", "from_the_start"), [(OTHER, False), (MOVED, True)])
def test_no_series_takes_the_place_of_one_that_measured_something_else(healthy, from_the_start):
    stage = Stage()
    scrape(stage, {OLD: 50} | ({healthy: 0} if from_the_start else {}), times=4)
    scrape(stage, {OLD | ENDED: None})
    assert scrape(stage, {healthy: 0}, times=130) == "unknown"
    assert stage.observations.lost_firing(stage.time) == [stage.series()]


@pytest.mark.parametrize("count", [70, VARIANTS_MAX + 6, 3 * VARIANTS_MAX])
def test_series_past_the_bound_never_pass_for_a_recovery(count):
    stage, disks = Stage(), [disk(str(number)) for number in range(count)]
    assert scrape(stage, dict.fromkeys(disks, 50), times=5) == "firing"
    partly = dict.fromkeys(disks[:-6], 0) | dict.fromkeys(disks[-6:], 50)
    states = [scrape(stage, partly) for _ in range(9)]
    assert "clear" not in states and states[-1] == "firing"
    assert scrape(stage, dict.fromkeys(disks, 0), times=5) == (
        "clear" if count <= VARIANTS_MAX else "unknown"
    )


def test_a_series_is_known_again_once_it_has_long_had_room():
    stage = Stage()
    scrape(stage, {disk(str(number)): 0 for number in range(VARIANTS_MAX + 1)})
    assert scrape(stage, {disk("0"): 0}, times=12, gap_s=10) == "unknown"
    stage.expire()
    stage.notes.moves.clear()
    stage.expire(after_s=1)
    assert (stage.state(), stage.notes.moves, stage.rows()) == ("clear", [(stage.series(), stage.head)], 1)


@pytest.mark.parametrize(("gap_s", "each"), [(0.25, 1), (15, 1), (1, 400)])
def test_a_label_that_differs_on_every_bad_sample_is_reported(gap_s, each):
    stage, reported = Stage(), []
    for number in range(int(100 / gap_s)):
        scrape(stage, {disk(f"request {number} {n}"): 50 for n in range(each)}, gap_s=gap_s)
        reported.append(stage.observations.crowded(stage.time))
    assert (reported[0], reported[-1], stage.observations.crowded(stage.time + 121)) == (
        [],
        [stage.series()],
        [],
    )


@pytest.mark.parametrize(("gap_s", "samples_each"), [(1, 2), (15, 2), (60, 2), (15, 7)])
def test_a_label_that_changes_before_each_bad_run_is_whole_is_reported(gap_s, samples_each):
    stage, reported = Stage(edited(("above: 10}", f"above: 10}}, samples: {samples_each + 1}"))), []
    for number in range(600 // gap_s):
        assert scrape(stage, {disk(f"process {number // samples_each}"): 50}, gap_s=gap_s) == "clear"
        stage.expire()
        reported.append(bool(stage.observations.crowded(stage.time)))
    stage.restart()
    assert all(reported[300 // gap_s :]) and stage.observations.crowded(stage.time) == [stage.series()]
    assert stage.observations.crowded(stage.time + 250) == []


@pytest.mark.parametrize("first_goes_on", [False, True])
def test_long_runs_that_begin_in_turn_are_not_reported_as_such_a_label(first_goes_on):
    """Either three disks go bad one after another, or the label of one changes once."""
    stage = Stage(edited(("above: 10}", "above: 10}, samples: 100")))
    for number in range(30):
        disks = range(1 + min(number // 2, 2)) if first_goes_on else [min(number // 2, 1)]
        scrape(stage, {disk(f"disk {one}"): 50 for one in disks}, gap_s=15)
        assert stage.observations.crowded(stage.time) == []


def test_disks_that_all_begin_badly_are_not_reported_as_such_a_label():
    stage, disks = Stage(), {}
    for turn in range(5):
        disks |= {disk(f"{turn} {number}"): 50 for number in range(10)}
        scrape(stage, disks, gap_s=60)
        assert stage.observations.crowded(stage.time) == []


def test_a_flood_of_variants_takes_no_steps_in_python_and_pushes_out_no_real_series():
    stage = Stage()
    scrape(stage, {OLD: 0}, times=3)
    for turn in range(3):
        scrape(stage, {disk(f"{turn} {number}"): 50 for number in range(2000)} | {OLD: 50})
    assert (stage.state(), len(stage.notes.moves), stage.rows()) == ("firing", 2, VARIANTS_MAX)


@pytest.mark.parametrize(("ahead_s", "step_s"), [(-5, 0), (3600, 0), (3600, 1)])
@pytest.mark.parametrize("pause_s", [0, 10])
def test_rows_that_their_times_cannot_order_make_no_run_when_they_are_sent_again(ahead_s, step_s, pause_s):
    stage, values = Stage(), [51, 2, 3, 4, 5, 52, 53]
    rows = [
        Event(START + ahead_s + at * step_s, "hw_errors", host="h0", value=v) for at, v in enumerate(values)
    ]
    for _ in range(3):
        stage.append(rows)
        stage.time += pause_s
    assert (stage.notes.moves, stage.reading().run) == ([], 2)


def test_a_pair_half_an_interval_apart_needs_three_scrapes():
    stage = Stage(edited(scrape_s=15))
    states = [scrape(stage, {OLD: value}, times=2, gap_s=7.5) for value in (0, 0, 50, 50, 50)]
    assert states == ["clear"] * 4 + ["firing"]


@pytest.mark.parametrize(("copies", "gap_s"), [(2, 5), (5, 1), (15, 1)])
def test_a_sender_that_repeats_each_reading_needs_three_readings(copies, gap_s):
    stage = Stage(edited(scrape_s=copies * gap_s))
    values = 0.1, 0.3, 0.2, 0.4, 50, 0.1, 50, 60, 70
    states = [scrape(stage, {OLD: value}, times=copies, gap_s=gap_s) for value in values]
    assert states == ["clear"] * 8 + ["firing"]


def test_a_series_that_gateways_take_for_a_scrape_and_for_a_rule_is_one_and_is_a_rule():
    stage = Stage(edited(scrape_s=None))
    scraped, rule = (variant(origin, {"disk": "sda"}, "replica") for origin in (Origin.SCRAPE, Origin.RULE))
    states = [scrape(stage, {which: 50}, gap_s=10) for which in (scraped, rule, *[scraped] * 12)]
    assert (states.index("firing"), stage.rows()) == (12, 1)


def delta(stage, start, end, value):
    events = [
        Event(START + start, "hw_errors", host="h0"),
        Event(START + end, "hw_errors", host="h0", value=value),
    ]
    stage.time = max(stage.time, START + end)
    stage.append(events, [OLD | GAP, OLD])
    return stage.state()


def test_a_gap_between_a_delta_counters_points_is_a_reading_of_zero():
    stage = Stage()
    assert [delta(stage, start, start + 1, 50) for start in (0, 10, 20, 21, 22)] == ["clear"] * 4 + ["firing"]


def test_a_delta_that_comes_late_closes_its_gap():
    stage = Stage()
    assert [delta(stage, start, start + 1, 50) for start in (0, 2, 1)] == ["clear", "clear", "firing"]


def test_a_late_bad_sample_among_three_good_ones_after_silence_leaves_the_series_unknown():
    stage = Stage()
    stage.hardware(50, 50, 50)
    stage.time += 200
    stage.hardware(0, 0, 0)
    stage.hardware(50, ago_s=1.5, gap_s=0)
    assert stage.state() == "unknown"


@pytest.mark.parametrize("length", [3, 6])
@pytest.mark.parametrize("before", [0, 1, 9])
def test_a_notice_that_is_a_minute_late_leaves_what_one_in_time_would(before, length):
    stage = Stage(edited(("reset_by_deploy:", f"samples: {length}, reset_by_deploy:")))
    stage.errors(0, *[0.5] * before, gap_s=10)
    deployed = stage.time + 1
    stage.errors(*[0.5] * length, 0.03, 0.03, 0.03, gap_s=10)
    stage.deploy("v2", gap_s=0, ago_s=stage.time - deployed)
    reading = stage.reading(condition="service_errors")
    assert (reading.state, reading.dated) == ("firing", deployed + 9)


def test_a_late_notice_does_not_clear_a_series_that_has_since_come_back_from_silence():
    stage = Stage()
    stage.errors(0.5)
    stage.errors(0.5, gap_s=200)
    stage.deploy("v2", ago_s=60)
    assert stage.state(condition="service_errors") == "unknown"
