"""Several scrapers with no replica label. Their interval is declared or assumed, and never inferred."""

import random

import pytest

from galewatch.evidence.conditions.silence import crowded
from tests.evidence.stage import START
from tests.runbooks.gateway import Gateway
from tests.runbooks.test_counter_resets import send

LIMITS = "fires: {above: 5}, clears: {below: 1}"


def gateway_with(scrape_s, signal="", condition=""):
    return Gateway(
        f"scrape_interval_s: {scrape_s or 'null'}\n"
        f"signals: {{errors: {{of: host, metric: errors_count, {signal}}}}}\n"
        f"conditions: {{bad: {{signal: errors, {LIMITS}, {condition}}}}}\n"
    )


def scrape(gateway, at_s, value):
    send(gateway, "start_timestamp", START + at_s, value)
    return gateway.states()["bad"]


def scrapers(draw):
    """Their interval, the policy's, and the times of twenty scrapes by each of one to five."""
    interval_s = draw.choice([1, 4, 15, 30, 60])
    count, are_even = draw.randint(1, 5), draw.random() < 0.5  # Even phases look like one faster scraper.
    phases_s = [interval_s * (number / count if are_even else draw.random()) for number in range(count)]
    times_s = sorted(round(phase_s + interval_s * turn, 3) for phase_s in phases_s for turn in range(20))
    return interval_s, draw.choice([interval_s, interval_s, None]), times_s


@pytest.mark.parametrize("condition", ["", "out_of: 5"])
@pytest.mark.parametrize("seed", range(40))
def test_two_bad_scrapes_never_fire_and_three_always_do(seed, condition):
    interval_s, declared_s, times_s = scrapers(draw := random.Random(seed))
    gateway, blip_s, fault_s = gateway_with(declared_s, "", condition), draw.uniform(1, 2), 14
    for at_s in times_s:
        scrapes = at_s / interval_s
        is_bad = blip_s <= scrapes < blip_s + 1.8 or scrapes >= fault_s
        state = scrape(gateway, at_s, 50 * is_bad + draw.random() / 2)
        if scrapes < fault_s + 1.8:
            assert state == "clear"
        elif scrapes >= fault_s + 3 and interval_s == (declared_s or 60):
            assert state == "firing"


@pytest.mark.parametrize("seed", range(40))
def test_a_rate_is_the_true_one_or_has_no_value(seed):
    """A steady counter restarts once. Each scrape reads it a little after its date, so scrapes cross."""
    interval_s, declared_s, times_s = scrapers(draw := random.Random(seed))
    gateway, per_s = gateway_with(declared_s, f"rate_s: {4 * interval_s}"), draw.choice([0.5, 20])
    restart_s = draw.uniform(8, 10) * interval_s
    for at_s in times_s:
        read_s = at_s + draw.uniform(0, 0.3) * interval_s
        if at_s <= restart_s <= read_s:  # The restart broke the scrape off.
            continue
        state = scrape(gateway, at_s, per_s * (read_s - (restart_s if read_s > restart_s else -(10**6))))
        if (rate := gateway.value()) is not None and declared_s:
            assert 0.5 < rate / per_s < 1.15
        assert state != "firing" or per_s > 5
    if declared_s:
        assert state == ("firing" if per_s > 5 else "clear")


@pytest.mark.parametrize(("scrape_s", "rate"), [(15, pytest.approx(100 / 60, rel=0.25)), (None, None)])
def test_a_counters_first_burst_does_not_count_twice_when_its_samples_cross(scrape_s, rate):
    gateway, at_s = gateway_with(scrape_s, "rate_s: 60"), 0
    for gap_s, value in [*[(0.5, 0), (14.5, 0)] * 5, (15, 100), (0.5, 0), (14.5, 100)]:
        scrape(gateway, at_s := at_s + gap_s, value)
    assert gateway.value() == rate


@pytest.mark.parametrize("scrape_s", [15, None])
def test_a_counter_that_restarts_between_all_scrapes_has_its_true_rate_or_pages(scrape_s):
    gateway = gateway_with(scrape_s, "rate_s: 60")
    for turn in range(16):
        scrape(gateway, 15 * turn, 300 - turn)
    assert gateway.value() == (pytest.approx(19, abs=0.5) if scrape_s else None)
    assert bool(crowded(gateway.observations.tables, gateway.time)) != bool(scrape_s)


@pytest.mark.parametrize(
    ("route", "labels", "wait_s"),
    [
        ("lines", {}, 20),
        ("otlp", {}, 20),
        ("remote_write", {"prometheus_replica": "a"}, 20),
        ("otlp", {"job": "node"}, 120),
        ("remote_write", {}, 120),
    ],
)
def test_only_a_scraper_with_no_replica_label_waits_for_lack_of_an_interval(route, labels, wait_s):
    gateway, states = gateway_with(None), []
    for _ in range(15):
        gateway.sample(route, "errors_count", 50, 10, **labels)
        states.append(gateway.states()["bad"])
    assert 10 * states.index("firing") == wait_s


@pytest.mark.parametrize("seed", range(20))
def test_the_newest_run_that_a_repeat_or_an_undo_rests_on_holds_three_scrapes(seed):
    interval_s, _, times_s = scrapers(random.Random(seed))
    gateway = gateway_with(interval_s)
    for at_s in times_s:
        if scrape(gateway, at_s, 50) == "firing":
            assert 1.85 <= (START + at_s - gateway.reading("h0", "bad").dated) / interval_s <= 4
