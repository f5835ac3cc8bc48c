"""A real Prometheus answers from a true history of scrapes. However it is asked, each scrape counts once."""

import random
from urllib.parse import urlencode

import pytest

from galewatch.errors import InvalidInput
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.scrape_dates import Query
from galewatch.policy.promql_text import parsed, written
from tests.monitoring import backfill, fetch, prometheus
from tests.runbooks.asking import with_dates
from tests.runbooks.gateway import Gateway

START, SEEDS = 1_700_006_400, range(12)
POLICY = """
signals: {errors: {of: host, query: '%s'}}
conditions: {bad: {signal: errors, fires: {above: 10}, clears: {below: 1}}}
"""
QUERIES = [
    'errors{seed="%d",instance="0"}',
    'sum by (host) (errors{seed="%d"})',
    'max without (instance) (errors{seed="%d"} * on (host) group_left (os) about)',
    'sum by (host) (label_replace(last_over_time(errors{seed="%d"}[5m]), "host", "$1", "host", "(.*)"))',
]
STEADY = {
    'a{host="h0",instance="x"}': 7,
    'a{host="h0",instance="y"}': 20,
    'a{host="h1",instance="z"}': 40,
    'b{host="h0",instance="x"}': 7,
    'size{host="h0",os="linux"}': 30,
    'took_bucket{host="h0",le="1"}': 11,
    'took_bucket{host="h0",le="+Inf"}': 11,
}
"""Each with the second of every minute at which it is scraped, for ten minutes."""


def history(seed):
    """The scrapes of each of a host's exporters. The first reads bad twice, and later for long, though with
    two healthy scrapes in the middle."""
    rng = random.Random(seed)
    gap_s = rng.choice([30, 60, 60])
    values = [0] * 5 + [50] * 2 + [0] * 5 + [50] * 7 + [0] * 2 + [50] * 3 + [0] * 8
    exporters = []
    for number in range(rng.randint(1, 4)):
        first = START + rng.uniform(0, gap_s)
        exporters.append(
            [(round(first + at * gap_s, 3), one * (not number)) for at, one in enumerate(values)]
        )
    return exporters


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    samples = [
        (ts, f'errors{{host="h0",seed="{seed}",instance="{number}"}} {value}')
        for seed in SEEDS
        for number, scrapes in enumerate(history(seed))
        for ts, value in scrapes
    ]
    samples += [(ts, 'about{host="h0",os="linux"} 1') for ts in range(START, START + 2100, 5)]
    samples += [(START + 60 * n + at, f"{series} {n}") for series, at in STEADY.items() for n in range(10)]
    folder = tmp_path_factory.mktemp("prometheus")
    backfill(folder, [f"{line} {ts}" for ts, line in sorted(samples)])
    with prometheus(folder, {}) as address:
        url = f"http://{address}/api/v1/query?"
        yield lambda text, ts: elements_of(fetch(url + urlencode({"query": text, "time": ts})))


def measure(ask, text, ts):
    query = Query(text, 15, 120, None)
    return query.measurements(ask(with_dates(query), ts), ts)


@pytest.mark.parametrize("seed", SEEDS)
def test_only_three_scrapes_in_a_row_change_the_state_however_answers_repeat_lag_and_fail(ask, seed):
    rng, text = random.Random(seed), QUERIES[seed % len(QUERIES)] % seed
    gateway, scrapes = Gateway(POLICY % text), [ts for ts, _ in history(seed)[0]]
    shift, now, changes = gateway.time - START, scrapes[1], []
    while (now := now + rng.uniform(0, 20)) < scrapes[-1]:
        gateway.time, asked_at = now + shift, now - rng.choice([0, 0, rng.uniform(0, 25)])
        if rng.random() < 0.05:
            gateway.take(decode_answer("errors", [], gateway.reader, gateway.time, "no answer"))
        if rng.random() < 0.05:
            gateway.restart()
        for _ in range(rng.randint(1, 3)):
            measured = measure(ask, text, asked_at)
            for one in measured:
                one.ts += shift
            gateway.take(decode_answer("errors", measured, gateway.reader, asked_at + shift))
            if (state := gateway.states()["bad"]) not in ("unknown", changes[-1][0] if changes else "clear"):
                changes.append((state, now))

    assert [state for state, _ in changes] == ["firing", "clear"]
    assert scrapes[14] <= changes[0][1] < scrapes[18] and scrapes[26] <= changes[1][1] < scrapes[30]


@pytest.mark.parametrize(
    ("text", "dates"),
    [
        ("a # a comment", [(7, 7), (20, 20), (40, 40)]),
        (r"-rate(a{instance=~`x|\d`}[5m]) * 2", [(7, 7)]),
        ('{__name__="b"}', [(7, 7)]),
        ("b offset 1m10s", [(17, 17)]),
        ("time() - b", [(7, 7)]),
        ("sum by (host) (a)", [(7, 20), (40, 40)]),
        ("sum(a) without (instance)", [(7, 20), (40, 40)]),
        ('count_values by (host) ("v", a)', [(7, 20), (40, 40)]),
        ('topk(5, a{host="h0"})', [(7, 7), (20, 20)]),
        ('label_replace(label_replace(b, "m", "$1", "__name__", "(.*)"), "n", "$1", "m", "(.*)")', [(7, 7)]),
        ("min without (instance) (a offset 1m)", [(7, 20), (40, 40)]),
        ("-2 ^ 2 * b ^ -1 - -b > bool -Inf", [(7, 7)]),
        ("quantile(0.5, b offset -1s500ms) atan2 1e-3", [(5.5, 5.5)]),
        ("max_over_time(b[5m:] offset 1m)", [(7, 7)]),
        ("a / b", [(7, 7)]),
        ("b / ignoring (instance, os) size", [(7, 30)]),
        ("a / on (host) group_left (os) size", [(7, 30), (20, 30)]),
        ("size >= on (host) group_right (os) a", [(7, 30), (20, 30)]),
        ("a and on (host) size", [(7, 30), (20, 30)]),
        ("a unless b", [(20, 20), (40, 40)]),
        ("missing or 0 * b", [(7, 7)]),
        ("b / scalar(size)", [(7, 30)]),
        ("max_over_time(rate(b[3m])[5m:1m])", [(7, 7)]),
        ("histogram_quantile(0.5, sum by (le, host) (rate(took_bucket[5m])))", [(11, 11)]),
        ('sum by (node) (label_replace(a, "node", "$1", "host", "(.*)"))', [(7, 20), (40, 40)]),
        ('sum by (node) (label_join(a + a, "node", "", "host"))', [(7, 20), (40, 40)]),
        ('sum by (host, kind) (label_replace(a, "kind", "ecc", "", ""))', [(7, 20), (40, 40)]),
    ],
)
def test_each_element_has_the_oldest_and_newest_scrape_behind_it(ask, text, dates):
    minute = START + 540
    measured = measure(ask, text, minute + 50)

    assert sorted((one.ts - one.span_s - minute, one.ts - minute) for one in measured) == dates
    assert len(answer := ask(text, minute + 50)) == len(dates)
    copy = written(parsed(text), lambda part, *_: f"({part})")
    assert sorted(map(repr, ask(copy, minute + 50))) == sorted(map(repr, answer))


@pytest.mark.parametrize("text", ['{__name__=~"a|b"}', 'absent(missing{host="h0"})', "b @ end()"])
def test_an_answer_that_cannot_be_dated_is_new_only_after_the_default_scrape_interval(ask, text):
    assert {(one.ts, one.span_s) for one in measure(ask, text, START + 590)} == {(START + 590, 60)}


def test_a_range_over_a_series_that_has_ended_is_no_reading(ask):
    assert ask("rate(b[1h])", START + 1200)
    with pytest.raises(InvalidInput, match="no longer scrapes"):
        measure(ask, "rate(b[1h]) * on (host) about", START + 1200)


def test_a_series_that_lingers_without_a_stale_marker_is_not_awaited_by_its_sum(ask):
    (one,) = measure(ask, 'sum(a{host="h0"})', START + 547 + 95)
    assert (one.ts, one.span_s) == (START + 560, 0)


def test_both_sides_of_an_or_are_one_series(ask):
    left, right = (measure(ask, text, START + 590) for text in ("b or 0 * b", "missing or 0 * b"))
    assert left[0].labels == right[0].labels
