"""`rate_s` and `pattern`."""

import random

import pytest

from tests.runbooks.gateway import ROUTES, Gateway
from tests.runbooks.site import policy_of

RATE = """
scrape_interval_s: 0.5
signals: {errors: {of: host, metric: errors_total, rate_s: 60}}
conditions: {bad: {signal: errors, fires: {above: 5}, clears: {below: 1}}}
"""
PATTERN = """
signals: {kills: {of: host, metric: log, pattern: 'Out of mem(ory)?', within_s: 300}}
conditions: {bad: {signal: kills, fires: {above: 2}, clears: {below: 1}, samples: 1}}
"""
KILL = "kernel: Out of memory: killed process 7"


def count(gateway, *values, route="remote_write", gap_s=15, **how):
    for value in values:
        gateway.sample(route, "errors_total", value, gap_s, **how)


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("gaps_s", [[0.5, 1], [15], [7, 8, 9], [1, 14, 16], [1, 5, 50, 110]])
def test_a_rate_is_since_the_newest_sample_that_is_old_enough_or_one_a_little_older(route, gaps_s):
    rng, gateway, counter, total, past = random.Random(1), Gateway(RATE), 10**6, 0, []
    for step in range(250):
        increase = rng.randrange(1, 500)
        counter = increase if increase < counter and rng.random() < 0.05 else counter + increase
        count(gateway, counter, route=route, gap_s=rng.choice(gaps_s))
        total += increase
        old = [(gateway.time - ts, then) for ts, then in past if gateway.time - ts >= 60]
        allowed = [(total - then) / age_s for age_s, then in old if age_s <= 75 or age_s == old[-1][0]]
        assert gateway.value() in (list(map(pytest.approx, allowed)) or [None])
        past.append((gateway.time, total))
        if step % 40 == 0:
            gateway.restart()
    assert not gateway.notices


def test_a_counter_that_rests_at_a_high_value_is_clear_and_each_device_has_its_own():
    gateway = Gateway(RATE)
    for _ in range(10):
        count(gateway, 10**9, device="a")
        count(gateway, 7, gap_s=0, device="b")
    assert (gateway.value(), gateway.states()) == (0, {"bad": "clear"})


def test_a_rate_has_no_value_for_one_window_after_a_silence():
    gateway = Gateway(RATE)
    count(gateway, *range(0, 10_000, 1000))
    count(gateway, 9000, gap_s=130)
    count(gateway, 9000, 9000, 9000)
    assert gateway.states() == {"bad": "unknown"}
    count(gateway, 9000, 9000, 9000)
    assert gateway.states() == {"bad": "clear"}


def test_a_late_or_repeated_sample_is_no_reset():
    gateway = Gateway(RATE.replace("below: 1}", "below: 1}, samples: 1"))
    count(gateway, *range(10**6, 10**6 + 10))
    for back in 1, 2, 1.5, 0:
        count(gateway, 10**6 + 9 - back, gap_s=0, ago_s=15 * back)
    count(gateway, 10**6 + 10)
    assert (gateway.value(), gateway.notes.moves) == (pytest.approx(1 / 15), [])


@pytest.mark.parametrize("before", [0, 2, 8])
@pytest.mark.parametrize("ahead_s", [20, 700])
def test_one_sample_dated_ahead_does_not_hide_those_after_it(before, ahead_s):
    gateway, values = Gateway(RATE), range(0, 150 * (before + 9), 150)
    count(gateway, *values[:before])
    count(gateway, values[before], ago_s=-ahead_s)
    assert gateway.value() == (pytest.approx(10) if before > 4 and ahead_s > 60 else None)
    count(gateway, *values[before + 1 :])
    assert (gateway.value(), gateway.states()) == (pytest.approx(10), {"bad": "firing"})


def test_a_copy_of_a_sample_that_was_dated_ahead_is_no_reset():
    gateway = Gateway(RATE.replace("below: 1}", "below: 1}, samples: 1"))
    count(gateway, *range(10**6, 10**6 + 8))
    count(gateway, 10**6 + 8, ago_s=-700)
    count(gateway, 10**6 + 9)
    count(gateway, 10**6 + 8, gap_s=0, ago_s=-685)
    count(gateway, *range(10**6 + 10, 10**6 + 16))
    assert gateway.value() == pytest.approx(1 / 15)
    assert not gateway.notes.moves


def test_a_clock_that_stays_fast_has_rates_and_its_late_copies_are_no_resets():
    gateway = Gateway(RATE)
    for step in range(20):
        count(gateway, 10**6 + step, ago_s=-700)
        count(gateway, 10**6 + step - 6.5, gap_s=0, ago_s=-700 + 6.5 * 15)
    assert (gateway.value(), gateway.notes.moves) == (pytest.approx(1 / 15), [])


def test_no_rate_rests_on_a_retracted_sample():
    gateway = Gateway(RATE)
    count(gateway, *[10**6] * 9, 10**9)
    wrong = gateway.head
    count(gateway, 10**6, 10**6, 10**6)
    assert gateway.states() == {"bad": "firing"}
    gateway.retract([gateway.series("errors")], wrong, wrong)
    for _ in range(8):
        assert gateway.states() != {"bad": "firing"}
        count(gateway, 10**6)
    assert (gateway.value(), gateway.states()) == (0, {"bad": "clear"})


def test_counters_that_find_no_room_leave_their_host_unknown_and_are_reported():
    gateway = Gateway(RATE)
    for _ in range(6):
        for cpu in range(257):
            count(gateway, 0, gap_s=15 * (cpu == 0), cpu=str(cpu))
    assert gateway.states() == {"bad": "unknown"}
    assert gateway.observations.crowded(gateway.time) == [gateway.series("errors")]


def test_only_a_rate_reads_a_running_total_and_no_rate_reads_a_delta():
    both = RATE.replace("errors_total, rate_s: 60}", "m, rate_s: 1}, m: {of: host}")
    both = both.replace(
        "conditions: {", "conditions: {high: {signal: m, fires: {above: 5}, clears: {below: 1}}, "
    )
    for temporality, fired, notice in (2, "bad", "otlp_totals"), (1, "high", "otlp_rates"):
        gateway = Gateway(both)
        for value in range(100, 600, 100):
            gateway.sample("otlp", "m", value, sum_of=temporality)
        assert gateway.states() == {"bad": "clear", "high": "clear"} | {fired: "firing"}
        assert list(gateway.notices) == [notice]


@pytest.mark.parametrize("route", ["lines", "otlp"])
def test_a_pattern_counts_a_subjects_matches_in_its_window_whatever_their_labels(route):
    rng, gateway, matches = random.Random(2), Gateway(PATTERN), []
    for step in range(300):
        texts = [rng.choice([KILL, "all is well", "all is well"]) for _ in range(rng.choice([1, 1, 3]))]
        gateway.log(route, *texts, gap_s=rng.choice([1, 20, 50, 150]), request=str(step))
        matches += [gateway.time] * texts.count(KILL)
        assert gateway.value() == sum(gateway.time - ts < 300 for ts in matches)
        gateway.expire()
        if step % 40 == 0:
            gateway.restart()


@pytest.mark.parametrize("route", ["lines", "otlp"])
def test_a_request_that_is_sent_again_adds_no_match(route):
    gateway = Gateway(PATTERN)
    for ago_s in range(4):
        gateway.log(route, KILL, KILL, ago_s=ago_s)
    gateway.log(route, "all is well")
    assert (gateway.value(), gateway.states()) == (2, {"bad": "clear"})


def test_matches_that_found_no_room_make_no_recovery_under_a_higher_threshold():
    gateway = Gateway(PATTERN)
    gateway.log("lines", *[KILL] * 200)
    gateway.edit(policy_of(PATTERN.replace("above: 2", "above: 100")))
    gateway.log("lines", "all is well")
    assert (gateway.value(), gateway.states()) == (None, {"bad": "unknown"})
    gateway.log("lines", *[KILL] * 110)
    assert gateway.states() == {"bad": "firing"}


@pytest.mark.parametrize("edit", [("(ory)?", "|OOM"), ("300", "290"), ("kills", "deaths")])
def test_an_edit_of_a_pattern_is_no_recovery_until_a_whole_window_has_been_counted(edit):
    gateway = Gateway(PATTERN)
    gateway.log("lines", *[KILL] * 5)
    gateway.edit(policy_of(PATTERN.replace(*edit)))
    for _ in range(7):
        gateway.log("lines", "all is well", gap_s=40)
        assert gateway.states() == {"bad": "unknown"}
        gateway.restart()
    gateway.log("lines", "all is well", gap_s=40)
    assert gateway.states() == {"bad": "clear"}


@pytest.mark.parametrize(("text", "state"), [(KILL, "firing"), ("all is well", "clear")])
def test_after_an_edit_of_a_pattern_a_subject_that_goes_on_as_before_is_known_at_once(text, state):
    gateway = Gateway(PATTERN)
    gateway.log("lines", *[text] * 3)
    gateway.edit(policy_of(PATTERN.replace("(ory)?", "|OOM")))
    gateway.log("lines", *[text] * 3)
    assert gateway.states() == {"bad": state}


def test_an_edit_of_a_pattern_does_not_fire_a_condition_on_too_few_matches():
    policy = PATTERN.replace("{above: 2}, clears: {below: 1}", "{below: 1}, clears: {above: 1}")
    gateway = Gateway(policy)
    gateway.log("lines", *[KILL] * 3)
    gateway.edit(policy_of(policy.replace("(ory)?", "|OOM")))
    for state in "unknown", "unknown", "firing":
        gateway.log("lines", "something else", gap_s=110)
        assert gateway.states() == {"bad": state}


@pytest.mark.parametrize(("before_s", "after_s"), [(20, 0), (55, 0), (100, 0), (0, -55), (50, 20)])
def test_a_senders_clock_that_steps_forwards_lowers_no_rate(before_s, after_s):
    gateway, rates = Gateway(RATE.replace("above: 5", "above: 9").replace("below: 1", "below: 9")), set()
    count(gateway, *range(0, 1500, 150), ago_s=before_s)
    for value in range(1500, 3000, 150):
        count(gateway, value, ago_s=after_s)
        rates.add(gateway.value())
        assert gateway.states() != {"bad": "clear"}
    assert rates - {None} == {10} and gateway.states() == {"bad": "firing"}


def test_a_backlog_with_a_missing_sample_keeps_its_rate():
    gateway = Gateway(RATE)
    count(gateway, *range(0, 1500, 150), ago_s=30)
    count(gateway, 1350 + 330, gap_s=0)
    assert gateway.value() == pytest.approx(10.5)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("batch", [2, 5])
def test_a_sender_that_batches_uneven_samples_keeps_its_rate(batch, seed):
    rng, gateway = random.Random(seed), Gateway(RATE)
    for turn in range(40):
        gaps_s = [rng.uniform(1, 20) for _ in range(batch)]
        for n in range(batch):
            count(gateway, turn * batch + n, gap_s=0 if n else sum(gaps_s), ago_s=sum(gaps_s[n + 1 :]))
        assert turn < 8 or gateway.value()
