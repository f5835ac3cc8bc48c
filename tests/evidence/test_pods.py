"""Pods that only telemetry names."""

import math

import pytest

from galewatch.evidence.deploys.traces import TraceStanding, traces_of, word_of
from galewatch.evidence.event import Event, pod_number
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from tests.evidence.stage import Stage, edited


def scrape(stage, times=1, gap_s=1, late_s=0, **values):
    """A value of None is a stale marker. Returns the state of each pod that counts."""
    for _ in range(times):
        stage.time += gap_s
        events = [
            Event(stage.time - late_s, "error_rate", "cart", "h0", value=value, instance=name)
            for name, value in values.items()
        ]
        marks = [ENDED * (value is None) for value in values.values()]
        variants = [variant(Origin.SCRAPE, {}, scraper={"pod": name}) for name in values]
        stage.append(events, list(map(int.__or__, variants, marks)))
    stage.expire()
    names = {pod_number(name): name for name in "abc"} | {0: "entry"}
    return {names[pod.pod]: pod.state for pod in pods(stage) if pod.counts}


def pods(stage):
    return stage.observations.pods(stage.series("error_rate"), "service_errors")


def test_each_pod_is_an_instance_in_the_place_of_its_hosts_entry():
    stage = Stage()
    assert [(pod.pod, pod.state, pod.counts) for pod in pods(stage)] == [(0, "clear", True)]
    assert scrape(stage, 3, a=0.5, b=0) == {"a": "firing", "b": "clear"}
    assert stage.state(condition="service_errors") == "firing"


@pytest.mark.parametrize("gap_s", [0.5, 15, 30])
def test_a_pod_counts_until_it_has_missed_three_scrapes_and_both_changes_are_told(gap_s):
    stage = Stage(edited(scrape_s=gap_s))
    scrape(stage, 5, gap_s, a=0.5, b=0)
    stage.notes.moves.clear()
    assert (scrape(stage, 3, gap_s, b=0), stage.notes.moves) == ({"a": "firing", "b": "clear"}, [])
    assert (scrape(stage, 1, gap_s / 10, b=0), len(stage.notes.moves)) == ({"b": "clear"}, 1)
    assert stage.state(condition="service_errors") == "clear"
    assert (scrape(stage, 1, gap_s / 10, a=0.5), len(stage.notes.moves)) == ({"a": "firing", "b": "clear"}, 2)


def test_a_pod_whose_samples_come_in_batches_goes_on_counting():
    stage = Stage()
    for batch in range(9):
        stage.expire(after_s=10)
        assert not batch or pods(stage)[0].pod
        for late_s in range(10, 0, -1):
            scrape(stage, gap_s=0, late_s=late_s, a=0)


def test_a_failed_scrape_leaves_a_pod_unknown_and_still_counted():
    stage = Stage()
    scrape(stage, 5, a=0.5, b=0)
    assert scrape(stage, a=0.5, b=None) == {"a": "firing", "b": "unknown"}
    assert scrape(stage, 3, a=0.5) == {"a": "firing"}


def test_a_host_whose_pods_have_gone_is_one_unknown_instance_and_keeps_no_rows():
    stage = Stage()
    scrape(stage, 5, a=0.5, b=0)
    assert scrape(stage, gap_s=130, c=None) == {"entry": "unknown"}
    assert [pod.pod for pod in pods(stage) if pod.lost] == [pod_number("a")]
    stage.expire(after_s=900)
    assert (stage.rows("service_errors"), stage.observations.lost_firing(stage.time)) == (0, [])
    assert not math.isnan(stage.observations.newest(stage.series("error_rate")))


@pytest.mark.parametrize("late_s", [0, 60])
def test_a_deploy_resets_every_pod_but_those_that_were_firing(late_s):
    stage = Stage()
    scrape(stage, a=0.5, b=0)
    scrape(stage, 2, a=0.5, b=0.5)
    moment = stage.time + 0.5, stage.head + 1
    scrape(stage, late_s, a=0.03, b=0.5)
    stage.observations._changes.reset([stage.series("error_rate")], moment, stage.head + 1)
    assert scrape(stage, a=0.03, b=0.5) == {"a": "firing", "b": "firing" if late_s else "clear"}
    table, slots = (
        stage.observations.tables.by_condition["service_errors"],
        stage.observations.tables.slots_of([stage.series("error_rate")]),
    )
    (traces,) = traces_of(table, slots).values()
    before = [word_of(one, table.rule, (0, 0), moment, True, ()).standing for one in traces]
    assert before == [TraceStanding.FAILING, TraceStanding.WELL]
    assert [pod.fired_ts < moment[0] for pod in pods(stage)] == [True, False]


@pytest.mark.parametrize("failing", [100, 200])
def test_more_pods_than_there_is_room_for_are_unknown_and_reported(failing):
    stage = Stage()
    for _ in range(5):
        stage.time += 1
        values = {f"pod{number}": 0.5 * (number >= 300 - failing) for number in range(300)}
        stage.append(
            [Event(stage.time, "error_rate", "cart", "h0", value=v, instance=n) for n, v in values.items()]
        )
    stage.expire()
    assert {pod.state for pod in pods(stage)} == {"unknown"}
    assert stage.observations.crowded(stage.time) == [stage.series("error_rate")]


@pytest.mark.parametrize(("more", "is_replaced"), [({"container": "app"}, True), ({}, False)])
def test_a_restarted_containers_series_replaces_that_of_its_last_life(more, is_replaced):
    """cAdvisor dates its own samples, so the old series gets no stale marker."""
    stage = Stage()
    for life, value in [("a", 0.5)] * 4 + [("b", 0)] * 15:
        stage.time += 15
        labels = {"pod": "cart-0", "id": f"/kubepods/{life}", "name": life} | more
        stage.append([Event(stage.time, "error_rate", "cart", "h0", value=value, labels=labels)])
    assert bool(stage.observations.lost_firing(stage.time)) != is_replaced
