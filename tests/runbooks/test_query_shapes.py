"""Queries whose answers have no fresh scrape behind them, or not only fresh ones."""

import random

import pytest

from galewatch.ingest.backdated import Backdated
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement, Query
from tests.runbooks.asking import POLICY, serving, states
from tests.runbooks.gateway import Gateway

HISTORY = {
    "stuck": [50] * 5,
    'beat{host="h0"}': [1] * 3,
    'load{host="h0",id="a"}': [0] * 20,
    'load{host="h0",id="b"}': [0, 0, 50],
    'heat{host="h0",id="a"}': [50] * 20,
    'heat{host="h0",id="b"}': [0],
    "errs": [0, 0, 0, 5000],
    'backup_age{host="h0"}': [50],
}


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    with serving(tmp_path_factory.mktemp("prometheus"), HISTORY) as ask:
        yield ask


def test_or_vector_0_recovers_but_not_within_one_scrape_interval(ask):
    found = states(ask, 'label_replace(sum(stuck) or vector(0), "host", "h0", "", "")', 600)
    assert found[4] == "firing" and "clear" not in found[4:30] and found[-1] == "clear"


def test_a_range_over_an_ended_series_is_not_taken_for_the_constant_beside_it(ask):
    assert "firing" not in states(ask, 'max_over_time(load{id="b"}[1h]) or vector(0)', 700)


@pytest.mark.parametrize(("metric", "fires"), [("load", False), ("heat", True)])
@pytest.mark.parametrize(
    "text", ["max by (host) (%s)", "sum by (host) (%s)", "-sum without (id) (-%s) * 1.5"]
)
def test_an_ended_series_neither_makes_a_run_nor_hides_a_live_ones(ask, text, metric, fires):
    assert ("firing" in states(ask, text % metric, 280)) == fires


def test_an_ended_series_that_changes_no_verdict_does_not_silence_its_sum(ask):
    assert set(states(ask, "sum by (host) (load) / 10", 280)) == {"clear"}


@pytest.mark.parametrize("function", ["irate", "increase"])
def test_the_last_scrape_of_an_ended_series_does_not_pass_for_a_constant(ask, function):
    text = f'label_replace(sum({function}(errs[10m])) or vector(0), "host", "h0", "", "")'
    found = states(ask, text, 1000)
    assert "firing" not in found and found[-1] == "clear"


@pytest.mark.parametrize("text", ["last_over_time(%s[20m])", "max by (host) (max_over_time(%s[20m]))"])
def test_a_rare_sample_counts_once_and_stands_for_as_long_as_the_range_holds_it(ask, text):
    assert set(states(ask, text % "backup_age", 1190)) == {"clear"}
    found = states(ask, text % "backup_age", 1300, policy=POLICY.replace("fires:", "samples: 1, fires:"))
    assert found == ["firing"] * 80 + ["unknown"] * 7


@pytest.mark.parametrize("text", ["time() - timestamp(beat)", "time() - max by (host) (heat{id=`b`})"])
def test_the_age_of_a_series_that_has_stopped_fires(ask, text):
    assert "firing" in states(ask, text, 290)


@pytest.mark.parametrize("text", ['heat{id="a"}', 'sum by (host) (heat{id="a"})'])
def test_samples_that_are_dated_three_minutes_back_fire(ask, text):
    assert states(ask, text, 150, lag_s=180)[-1] == "firing"


@pytest.mark.parametrize("seed", range(12))
def test_a_backdated_sample_counts_once_whoever_asks(seed):
    rng, query, gateway = random.Random(seed), Query("cloud", 15, 120, None), Gateway(POLICY % "cloud")
    start, lag_s, askers = gateway.time, rng.uniform(0, 230), [Backdated(), Backdated()]
    values, fired, follows = [0, 0, 0, 50, 50, 0, 0, 0, 0, *[50] * 9], [], 0
    while (number := int((gateway.time - start) // 60)) < len(values):
        if rng.random() < 0.3 and number < 9:
            askers.reverse()
        sample = Measurement({"host": "h0"}, values[number], start + 60 * number - lag_s, 0)
        measured, follows = askers[0].redated(query, [sample], gateway.time, follows), gateway.time
        gateway.take(decode_answer("errors", measured, gateway.reader, gateway.time))
        fired += [number] * (gateway.states()["bad"] == "firing")
        gateway.time += rng.uniform(10, 20)
    assert 11 <= fired[0] <= 13
