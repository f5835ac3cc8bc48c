"""`for_s`, `out_of`, and the run that `clears` may have of its own."""

import random

import pytest

from galewatch.evidence.frames.variants import Origin, variant
from tests.evidence.stage import Stage, edited
from tests.runbooks.site import DRAINS, Site

BAD, BETWEEN, WELL = 50, 5, 0


def stage_with(fields="samples: 3", clears="", scrape_s=1):
    return Stage(
        edited(("clears: {below: 1}}", f"clears: {{below: 1, {clears}}}, {fields}}}"), scrape_s=scrape_s)
    )


def site_with(fields):
    condition = f"{{signal: heat, fires: {{above: 10}}, {fields}}}"
    return Site(f"signals: {{heat: {{of: host}}}}\nconditions: {{bad: {condition}}}{DRAINS}")


def states_by_the_manual(samples, count, for_s, out_of, clears_count, clears_for_s):
    state, cleared = "clear", 0
    for end in range(1, len(samples) + 1):
        ts, value = samples[end - 1]
        start = next((at + 1 for at in reversed(range(end)) if samples[at][1] != value), 0)
        run, span_s = end - start, ts - samples[start][0]
        if value == BAD and out_of:
            if sum(one == BAD for _, one in samples[max(cleared, end - out_of) : end]) >= count:
                state = "firing"
        elif value == BAD and run >= count and span_s >= for_s:
            state = "firing"
        elif value == WELL and state == "firing" and run >= clears_count and span_s >= clears_for_s:
            state, cleared = "clear", end
        yield state


@pytest.mark.parametrize("seed", range(60))
def test_the_fold_follows_the_manual_through_restarts(seed):
    rng = random.Random(seed)
    count, own_count, own_s = (
        rng.choice([1, 2, 3, 7]),
        rng.choice([None, 1, 2, 9]),
        rng.choice([None, None, 0, 6]),
    )
    out_of, for_s = (rng.choice([7, 10, 64]), 0) if seed % 2 else (None, rng.choice([0, 3, 20]))
    stage = stage_with(
        f"samples: {count}, for_s: {for_s}, out_of: {out_of or 'null'}",
        f"samples: {own_count or 'null'}, for_s: {'null' if own_s is None else own_s}",
    )
    samples, states = [], []
    while len(samples) < 600:
        for value in [rng.choice([BAD, BAD, WELL, WELL, BETWEEN])] * rng.choice([1, 1, 2, 3, 12, 70]):
            stage.hardware(value, gap_s=rng.choice([0.25, 1, 4]))
            samples.append((stage.time, value))
            states.append(stage.state())
        stage.restart()
    clearing = own_count or out_of or count, for_s if own_s is None else own_s
    assert states == list(states_by_the_manual(samples, count, for_s, out_of, *clearing))


def test_the_clock_alone_completes_no_span():
    stage = stage_with("for_s: 15")
    stage.hardware(*[BAD] * 60, gap_s=0.01)
    stage.expire(60)
    assert stage.state() == "clear"


@pytest.mark.parametrize("gap_s", [1, 10])
def test_the_newest_whole_run_of_a_span_is_dated_within_one_gap(gap_s):
    stage = stage_with("for_s: 20")
    stage.hardware(*[BAD] * 50, gap_s=gap_s)
    assert 20 <= stage.time - stage.reading().dated <= 20 + gap_s


def test_a_late_healthy_sample_breaks_a_span():
    stage = stage_with("for_s: 20")
    stage.hardware(*[BAD] * 21)
    assert stage.state() == "firing"
    stage.hardware(WELL, gap_s=0, ago_s=1.5)
    assert stage.state() == "clear"


def test_a_retracted_sample_is_not_one_of_the_bad():
    stage = stage_with("out_of: 20")
    first, *_ = stage.hardware(BAD, WELL, BAD, *[WELL] * 6)
    stage.retract([stage.series()], first, first)
    stage.hardware(BAD)
    assert stage.state() == "clear"
    stage.hardware(BAD)
    assert stage.state() == "firing"


def test_bad_samples_from_before_a_deploy_do_not_count_after_it():
    stage = Stage(edited(("reset_by_deploy: true", "reset_by_deploy: true, out_of: 20")))
    stage.errors(1, 0, 1, *[0] * 6)
    stage.deploy("v2")
    stage.errors(1, 0, 1)
    assert stage.state(condition="service_errors") == "clear"
    stage.errors(0, 1)
    assert stage.state(condition="service_errors") == "firing"


@pytest.mark.parametrize(
    ("origin", "gaps_s"), [(Origin.SCRAPE, (14, 1)), (Origin.SCRAPE, (9, 6)), (Origin.RULE, (3,) * 5)]
)
def test_copies_of_one_reading_are_one_of_the_bad(origin, gaps_s):
    stage, states = stage_with("out_of: 40", scrape_s=15), []
    for value in WELL, WELL, WELL, BAD, WELL, BAD, WELL, BAD:
        for gap_s in gaps_s:
            stage.hardware(value, gap_s=gap_s, variant=variant(origin, {"job": "node"}))
        states.append(stage.state())
    assert states == ["clear"] * 7 + ["firing"]


@pytest.mark.parametrize("gap_s", [0.5, 15])
def test_the_votes_stand_when_a_long_span_is_whole(gap_s):
    site = site_with("clears: {below: 1, for_s: 30}, for_s: 150")
    site.report("heat", 180, gap_s, h1=BAD)
    site.report("heat", 60, gap_s, h1=WELL)
    assert site.acted() == pytest.approx({"drain h1": 150 + gap_s, "undrain h1": 210 + gap_s}, abs=0.2)
    assert min(site.calls) >= 145


def test_the_votes_stand_when_enough_of_the_last_samples_are_bad():
    site = site_with("clears: {below: 1}, out_of: 10")
    for value in BAD, WELL, BAD, WELL, BAD, *[WELL] * 11:
        site.report("heat", 3, 3, h1=value)
    assert site.acted() == pytest.approx({"drain h1": 15, "undrain h1": 45}, abs=0.2)
