"""The checker's conditions, with the sieve before them, against a definition that skips and keeps nothing."""

import math
from contextlib import ExitStack, contextmanager
from unittest import mock

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from galewatch_lab.check.judge import judge
from galewatch_lab.check.reading.log import Log
from tests.check.scene import Scene

HOSTS = ["h0", "h5"]


def judged(counted, state):
    """The state after these samples, and whether the last of them leads away from it."""
    values = [5 if value is None else value for _, _, value, _ in counted]
    for run in zip(values, values[1:], values[2:], strict=False):
        state = "firing" if min(run) > 10 else "clear" if max(run) < 1 else state
    return state, any(
        (last > 10 and state != "firing") or (last < 1 and state != "clear") for last in values[-1:]
    )


def firing_after_each(entries, host):
    counted, state, before_silence, newest = [], "clear", None, 0
    for entry in entries:
        time, event = entry["time"], entry.get("event", {})
        dates = [date for date, _, value, _ in counted if value is not None]
        if dates and time - max(dates) > 120:
            now, is_turning = judged(counted, state)
            before_silence, newest = (counted, state) if now == "firing" or is_turning else None, max(dates)
            counted, state = [], "unknown"
        if (
            event.get("host") == host
            and time - event["ts"] <= 120
            and (counted or event["value"] is not None)
        ):
            if not counted and before_silence and min(event["ts"], time) <= newest + 120:
                counted, state = before_silence
            sample, last_four = (min(event["ts"], time), entry["position"]), counted[-4:]
            repeats = (event["value"], event["ts"]) in [each[2:] for each in last_four]
            if not repeats and (len(last_four) < 4 or sample > last_four[0][:2]):
                counted = sorted([*counted, (*sample, event["value"], event["ts"])])
        yield judged(counted, state)[0] == "firing"


@contextmanager
def without_backlogs():
    """The definition knows nothing of senders that are catching up. `test_backlogs.py` covers those."""
    with ExitStack() as stack:
        for module in "reading.sieve", "replay.events", "evidence.series":
            stack.enter_context(mock.patch(f"galewatch_lab.check.{module}.LATE_S", math.inf))
        yield


STEP = st.tuples(
    st.sampled_from(HOSTS),
    st.sampled_from([0, 0, 0, 5, 11, 11, 11, None]),
    st.sampled_from([1, 1, 2, 3, 20]),
    st.sampled_from([0] * 12 + [0.5, 40, 100, 130, -500, "again"]),
    st.sampled_from([0, 0, 1, 1, 30, 125]),
)


def played(steps):
    scene = Scene()
    for host, value, count, age, pause in steps:
        if age == "again":
            scene.send(*[entry["event"] for entry in scene.entries if "event" in entry][-count:])
        else:
            scene.hardware(host, *[value] * count, age=age)
        scene.tick(pause)
    return scene


@settings(max_examples=300)
@example([("h0", 11, 1, 0, 0), ("h0", 0, 1, 130, 125), ("h0", 11, 2, 0, 0)], 1)
@example(
    [
        ("h0", None, 1, 0, 0),
        ("h0", 0, 1, 130, 0),
        ("h0", 0, 2, 0, 0),
        ("h0", 0, 1, 0.5, 0),
        ("h0", 11, 3, 40, 0),
    ],
    1,
)
@given(st.lists(STEP, max_size=20), st.integers(1, 40))
def test_needs_open_where_the_definition_fires_however_the_log_is_paged(steps, page_entries):
    scene = played(steps)
    with without_backlogs():
        needs = judge(scene.record(page_entries)).needs
    for host in HOSTS:
        firing = [False, *firing_after_each(scene.entries, host)]
        onsets = [position for position in range(1, len(firing)) if firing[position] > firing[position - 1]]
        assert [need.position for need in needs if need.target == host] == onsets


@settings(max_examples=150)
@given(st.lists(STEP, max_size=20), st.integers(1, 40))
def test_the_sieve_changes_no_need_while_senders_catch_up(steps, page_entries):
    record = played(steps).record(page_entries)
    with mock.patch.object(
        Log, "_of_failed_or_vetoed_actions", lambda log, _: log.series.of_id({*HOSTS}, {"hw_errors"})
    ):
        unsieved = judge(record).needs
    assert judge(record).needs == unsieved


@pytest.mark.parametrize(("gap_s", "is_allowed"), [(25, True), (125, False)])
def test_samples_that_lag_make_a_run_only_if_they_follow_in_time_by_their_own_dates(gap_s, is_allowed):
    scene = Scene()
    for _ in range(3):
        scene.wait(gap_s)
        scene.hardware("h0", 11, age=100)
    scene.act("drain_host", "h0")
    assert (scene.judge().violations == []) == is_allowed
