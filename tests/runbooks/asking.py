"""A fold that is given a real Prometheus's answers about a history of scrapes."""

import contextlib
from urllib.parse import urlencode

from galewatch.ingest.backdated import Backdated
from galewatch.ingest.queries import decode_answer, elements_of
from galewatch.ingest.scrape_dates import AllEnded, Query
from galewatch.policy.promql_text import union_of
from tests.monitoring import backfill, fetch, prometheus
from tests.runbooks.gateway import Gateway

START = 1_700_006_400
POLICY = """
signals: {errors: {of: host, query: '%s'}}
conditions: {bad: {signal: errors, fires: {above: 40}, clears: {below: 30}}}
"""


@contextlib.contextmanager
def serving(folder, history, *options):
    """`history` has each series' values, 15 s apart from `START`. None is no sample."""
    samples = [(START + 15 * n, series, one) for series, its in history.items() for n, one in enumerate(its)]
    backfill(folder, [f"{series} {value} {ts}" for ts, series, value in sorted(samples) if value is not None])
    with prometheus(folder, {}, *options) as address:
        url = f"http://{address}/api/v1/query?"
        yield lambda text, ts: elements_of(fetch(url + urlencode({"query": text, "time": ts})))


def with_dates(query):
    return union_of(query.parts())


def measure(ask, query, now, behind_s=0):
    """Asks as a gateway does, of a server that answers as of `behind_s` ago."""
    elements = ask(with_dates(query), now - behind_s)
    if questions := query.questions_of_origin(elements):
        elements += ask(" or ".join(questions), now - behind_s)
    return query.measurements(elements, now)


def states(ask, text, seconds, lag_s=0, policy=POLICY, behind_s=0):
    """After each answer. Each sample reaches Prometheus `lag_s` after its date."""
    gateway, backdated, found = Gateway(policy % text), Backdated(), []
    query = Query.all_of(gateway.world.policy)["errors"]
    shift = gateway.time - START
    for now in range(START + 1, START + seconds, 15):
        follows = gateway.time
        gateway.time, measured = now + shift + lag_s, []
        with contextlib.suppress(AllEnded):
            measured = measure(ask, query, now, behind_s)
        for one in measured:
            one.ts += shift
        measured = backdated.redated(query, measured, gateway.time, follows)
        gateway.take(decode_answer("errors", measured, gateway.reader, gateway.time))
        found.append(gateway.states()["bad"])
    return found
