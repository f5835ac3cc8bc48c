"""Queries that a real Prometheus answers well, and that go wrong when their answers are dated."""

from urllib.parse import urlencode

import pytest

from galewatch.errors import InvalidInput
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.scrape_dates import Query
from tests.monitoring import backfill, fetch, prometheus
from tests.runbooks.gateway import Gateway

START = 1_700_006_400
POLICY = """
signals: {errors: {of: host, query: '%s'}}
conditions: {bad: {signal: errors, fires: {above: 40}, clears: {below: 30}}}
"""


def still_open(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def states(folder, text, history, seconds):
    """After each answer. `history` has each series' values, 15 s apart from `START`."""
    samples = [(START + 15 * n, series, one) for series, its in history.items() for n, one in enumerate(its)]
    backfill(folder, [f"{series} {value} {ts}" for ts, series, value in sorted(samples)])
    gateway, query, found = Gateway(POLICY % text), Query(text, 15, 120, None), []
    shift = gateway.time - START
    with prometheus(folder, {}) as address:
        for now in range(START + 1, START + seconds, 15):
            body = fetch(
                f"http://{address}/api/v1/query?" + urlencode({"query": query.with_dates(), "time": now})
            )
            gateway.time, measured = now + shift, query.measurements(elements_of(body), now)
            for one in measured:
                one.ts += shift
            gateway.take(decode_answer("errors", measured, gateway.reader, gateway.time))
            found.append(gateway.states()["bad"])
    return found


@still_open("bug 2270: an element that rests on no selector is dropped, and fails the query", InvalidInput)
def test_2270_or_vector_0_recovers(tmp_path):
    text = 'label_replace(sum(stuck) or vector(0), "host", "h0", "", "")'
    found = states(tmp_path, text, {"stuck": [50] * 5}, 600)
    assert "firing" in found and found[-1] == "clear"


@still_open("bug 2271: a lingering series is no longer awaited, but its value still counts")
def test_2271_the_last_scrape_of_an_ended_series_makes_no_run(tmp_path):
    history = {'load{host="h0",id="a"}': [0] * 20, 'load{host="h0",id="b"}': [0, 0, 50]}
    assert "firing" not in states(tmp_path, "max by (host) (load)", history, 300)


@still_open("bug 2272: a series' age is dated at its last sample, so it is never a new reading")
def test_2272_the_age_of_a_heartbeat_fires(tmp_path):
    assert "firing" in states(tmp_path, "time() - timestamp(beat)", {'beat{host="h0"}': [1] * 3}, 300)


@still_open("bug 2273: samples that an exporter dates over `unknown_after_s` back make no run")
def test_2273_samples_that_are_dated_three_minutes_back_fire(tmp_path):
    """Such an exporter's newest sample is always 180 s old. Prometheus is asked as it stood then."""
    gateway, query = Gateway(POLICY % "cloud"), Query("cloud", 15, 120, None)
    shift = gateway.time - START
    backfill(tmp_path, [f'cloud{{host="h0"}} 50 {START + 15 * n}' for n in range(10)])
    with prometheus(tmp_path, {}) as address:
        for ts in range(START, START + 150, 15):
            body = fetch(
                f"http://{address}/api/v1/query?" + urlencode({"query": query.with_dates(), "time": ts})
            )
            (one,) = query.measurements(elements_of(body), ts)
            one.ts, gateway.time = one.ts + shift, ts + shift + 180
            gateway.take(decode_answer("errors", [one], gateway.reader, gateway.time))
    assert gateway.states()["bad"] == "firing"


@still_open("bug 2274: the parser's panic is no `Exception`, and nothing catches it")
def test_2274_a_duration_that_the_parser_panics_on_is_left_to_prometheus():
    text = "max_over_time(errors[1e30])"
    try:
        sent = Query(text, 15, 120, None).with_dates()
    except BaseException as error:
        sent = repr(error)
    assert sent == text
