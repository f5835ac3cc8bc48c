"""Whatever a query's form, a dead host gives no reading and a live one does. A real Prometheus answers.

The exporter of `h0` stops at 300 s, that of `h1` at 720 s, and that of `h2` goes on. At 900 s, ranges find
the first's samples, and plain selectors the second's. `about` and `team` come from a central exporter.
So do `size`, `quota`, and each pod's `spare` disk, which has no `size`.
"""

import contextlib
import random

import pytest

from galewatch.evidence.conditions.labels import TARGETS
from galewatch.ingest.scrape_dates import AllEnded, Query
from galewatch.policy.promql_text import union_of
from galewatch.policy.schema import Threshold
from tests.runbooks.asking import START, measure, serving, with_dates

NOW = START + 901
OF_A_POD = [
    "rate(errors[20m])",
    "max_over_time(rate(errors[1m])[20m:1m])",
    "avg_over_time(errors[20m] offset 30s)",
    "rate(errors[20m]) or 0 * boot",
    "rate(missing[20m]) or rate(errors[20m])",
    "rate(errors[20m]) or 0 * (time() - boot)",
    "rate(errors[20m]) or on () vector(0)",
    "rate(errors[20m]) or on () 0 * sum(about)",
    "histogram_quantile(0.5, rate(took[20m]))",
    "sum by (pod) (rate(disk[20m]) and on (id) chosen)",
    'sum by (pod) (rate(disk[20m]) unless disk{id="spare"})',
]
DIVISIONS = [
    "rate(disk[20m]) / size",
    "size * rate(disk[20m]) * 2",
    "rate(disk[20m]) / (quota > 0)",
    "rate(disk[20m]) > bool size",
    "rate(disk[20m]) / rate(disk[10m] offset 30s) / size",
    "max_over_time(rate(disk[1m])[20m:1m]) / size",
    "max_over_time((disk / size)[20m:1m])",
    "(rate(missing[20m]) or rate(disk[20m])) / size",
    "(rate(missing[20m]) * on (pod) group_left () about or rate(disk[20m])) / size",
    "(rate(disk[20m]) or on () vector(0)) / size",
    "(rate(disk[20m]) unless missing) / size",
    "rate(disk[20m]) / size / scalar(count(about))",
    "sum by (pod, id) (rate(disk[20m])) / sum by (pod, id) (size)",
    "sum by (pod) (rate(disk[20m]) / size) / count by (pod) (about)",
    "rate(disk[20m]) / last_over_time(size[1h])",
    " + ".join(f'rate(disk{{other!="{n}"}}[20m])' for n in range(24)) + " + size",
]
KEEPING = [
    "-(%s) * 2",
    "abs(%s) >= 0",
    "topk(9, %s)",
    "sum by (LABEL) (%s)",
    "max without (other) (%s)",
    "(%s) or missing",
    "missing or (%s)",
    "(%s) / scalar(count(about))",
    "(%s) and on (LABEL) about",
    "(%s) * on (LABEL) group_left () about",
    "(%s) unless on (LABEL) (time() - boot < 600)",
    "max_over_time((%s)[2m:30s])",
    'label_replace(%s, "LABEL", "$1", "exported", "(.+)")',
]
NAMING = [
    "sum by (node) ((%s) * on (pod) group_left (node) about)",
    "sum without (pod) ((%s) * ignoring (node) group_left (node) about)",
    "max by (node) (about * on (pod) group_right (node) (%s))",
    "sum by (node) ((%s) * on (pod) group_right () about)",
    "count by (node) (about and on (pod) (%s))",
    'sum by (node) (label_replace(%s, "node", "h$1", "pod", "p(.*)"))',
    'sum by (node) (label_join(label_replace(%s, "pod", "h$1", "pod", "p(.*)"), "node", "", "pod"))',
]


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    history = {'chosen{id="own"}': [1] * 61}
    for n, scrapes in enumerate([21, 49, 61]):
        history[f'about{{pod="p{n}",node="h{n}"}}'] = history[f'team{{node="h{n}",of="t{n}"}}'] = [1] * 61
        history[f'disk{{pod="p{n}",id="spare"}}'] = range(61)
        history[f'size{{pod="p{n}",id="own"}}'] = history[f'quota{{pod="p{n}",id="own"}}'] = [1] * 61
        history[f'quota{{pod="p{n}",id="spare"}}'] = [0] * 61
        for series in "errors{", "boot{", 'took{le="1",', 'took{le="+Inf",', 'disk{id="own",':
            history[f'{series}pod="p{n}"}}'] = range(scrapes)
    with serving(tmp_path_factory.mktemp("prometheus"), history) as ask:
        yield ask


def generated(rng, text):
    for label, namings in ("pod", NAMING), ("node", ["sum by (of) ((%s) * on (node) group_left (of) team)"]):
        for form in rng.choices(KEEPING, k=rng.randrange(3)):
            text = form.replace("LABEL", label) % text
        if rng.random() < 0.3:
            break
        text = rng.choice(namings) % text
    return text


def fresh_hosts(ask, text):
    query = Query(text, 15, 120, None)
    measured = query.measurements(ask(with_dates(query), NOW), NOW)
    fresh = [one for one in measured if one.ts - one.span_s > NOW - 90]
    return {value[-1] for one in fresh for value in one.labels.values()}


def test_only_the_live_host_gives_new_readings(ask):
    texts = [generated(rng, rng.choice(OF_A_POD)) for rng in map(random.Random, range(400))]
    wrong = [(text, hosts) for text in texts if (hosts := fresh_hosts(ask, text)) != {"2"}]
    assert not wrong, f"{len(wrong)} are wrong, such as {sorted(wrong, key=lambda one: len(one[0]))[:8]}"


@pytest.mark.parametrize("seconds", [201, 451, 651, 751, 901])
def test_asking_in_two_steps_gives_the_same_measurements_and_spares_questions(ask, seconds):
    """At 201 s all series have one date, at 751 s some are older, and at 451 and 901 s some are overdue."""

    def measured(query, elements):
        with contextlib.suppress(AllEnded):
            return sorted(query.measurements(elements, now), key=lambda found: sorted(found.labels.items()))

    now, second_steps, thresholds = START + seconds, 0, frozenset(Threshold(above=n) for n in (0.15, 60, 90))
    mixed = ["sum(errors)", "sum(irate(errors[20m]))", "max_over_time(sum(errors)[5m:30s])", "disk / size"]
    rngs = map(random.Random, range(seconds, seconds + 30))
    for text in mixed + [generated(rng, rng.choice(OF_A_POD + mixed[3:])) for rng in rngs]:
        query = Query(text, 15, 120, None, thresholds)
        elements = ask(union_of(query.first_parts()), now)
        if further := query.further_parts(elements):
            second_steps += 1
            elements += ask(union_of(further), now)
        assert measured(query, elements) == measured(query, ask(with_dates(query), now)), text
    assert bool(second_steps) == (seconds not in (201, 651))


def test_the_targets_under_a_bad_sum_are_found_through_any_joins_and_relabellings(ask):
    wrong, found = [], 0
    for rng in map(random.Random, range(400)):
        text = generated(rng, f"sum by (pod) ({rng.choice(OF_A_POD)})")
        query = Query(text, 15, 120, None, fires_over_pods=frozenset([Threshold(above=-1e300)]))
        if query.questions_of_origin(ask(with_dates(query), NOW)):
            named = [sum_.labels[TARGETS] for sum_ in measure(ask, query, NOW)]
            found += 1
            wrong += [text] * (not all(named))
    assert found > 200 and not wrong


@pytest.mark.parametrize("number", range(len(DIVISIONS)))
def test_a_series_with_no_partner_dates_no_sum(ask, number):
    plain = f"sum by (pod) ({DIVISIONS[number]})"
    for text in plain, *(generated(random.Random(100 * number + n), plain) for n in range(8)):
        assert fresh_hosts(ask, text) == {"2"}, text


def test_the_questions_about_a_chain_of_ranges_grow_no_faster_than_it():
    def asked(count):
        chain = " + ".join(f"rate(errors_{n}[5m])" for n in range(count))
        return len(with_dates(Query(f"sum by (pod) ({chain})", 15, 120, None)))

    assert asked(32) < 2.1 * asked(16)
