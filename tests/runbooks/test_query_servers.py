"""Where servers differ from plain Prometheus 2. VictoriaMetrics is real, and is asked about a past moment."""

import asyncio
import time
from urllib.parse import urlencode

import pytest
from yarl import URL

from galewatch.actuators.http import Caller
from galewatch.actuators.prometheus import GET_BYTES_MAX, QUERY_BYTES_MAX
from galewatch.errors import InvalidInput
from galewatch.evidence.clusters import HIDDEN_CLUSTER, SEVERAL
from galewatch.evidence.sums import LIVE_SERIES
from galewatch.gateway.api import promql
from galewatch.ingest.queries import elements_of
from galewatch.ingest.scrape_dates import NOW, TAG, Element, Query
from tests.ingest.decoding import STALE, write_request
from tests.monitoring import fetch, victoria_metrics
from tests.programs import eventually
from tests.runbooks.asking import with_dates

BEGAN = int(time.time()) - 600
ASKED_AT = BEGAN + 100


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    history = [
        ("present", {"host": "h0"}, [1] * 100),
        ("fault", {"host": "h0"}, [1] * 50 + [STALE]),
        ("disk", {"host": "h0", "id": "ended"}, [0] * 50 + [STALE]),
        ("disk", {"host": "h0", "id": "live"}, [2] * 100),
        ("dotted", {"host.name": "h0"}, [3] * 100),
        *(("shared", {"host": "h0", "k8s_cluster_name": name}, [4] * 100) for name in "ab"),
    ]
    with victoria_metrics(tmp_path_factory.mktemp("victoria")) as address:
        fetch(f"http://{address}/api/v1/write", write_request(*history, start=BEGAN))
        url = f"http://{address}/api/v1/query?" + urlencode({"query": "shared", "time": ASKED_AT})
        eventually(
            lambda: fetch(f"http://{address}/internal/force_flush") or elements_of(fetch(url)), "samples"
        )
        yield URL(f"http://{address}?time={ASKED_AT}&nocache=1")


def ask(server, query):
    async def fetched():
        try:
            return await promql.fetch(caller := Caller(), server, query)
        finally:
            await caller.close()

    (measured,) = query.measurements(asyncio.run(fetched()), ASKED_AT)
    return measured


def of_host(text):
    return Query(text, 15, 120, None, host_labels=frozenset(["host"]))


@pytest.mark.parametrize(
    ("text", "value"),
    [
        ("fault or 0 * present", 0),
        ("sum by (host) (disk)", 2),
        ('sum by (host) (label_replace(dotted, "host", "$1", "host.name", "(.*)"))', 3),
    ],
)
def test_a_value_is_dated_by_its_last_scrape_despite_stale_markers_and_dotted_names(server, text, value):
    measured = ask(server, of_host(text))
    assert (measured.value, measured.ts, measured.span_s) == (value, BEGAN + 99, 0)
    assert measured.labels.get(LIVE_SERIES, "1") == "1"


def test_a_query_whose_questions_outgrow_the_servers_limit_is_answered(server):
    query = of_host("max by (host) (" + " + ".join(f'present{{a!="{n}{"x" * 99}"}}' for n in range(20)) + ")")
    assert len(with_dates(query)) > 2 * QUERY_BYTES_MAX
    assert (ask(server, query).value, ask(server, query).ts) == (20, ASKED_AT - promql.SETTLED_S)


def test_a_long_query_over_a_series_that_has_ended_is_dated_by_the_live_one(server):
    query = of_host(f'sum by (host) (disk{{a!="{"x" * 1500}"}})')
    assert len(with_dates(query)) > GET_BYTES_MAX
    measured = ask(server, query)
    assert (measured.value, measured.ts, measured.span_s) == (2, ASKED_AT - promql.SETTLED_S, 0)


def test_an_error_keeps_its_cause_although_the_server_first_quotes_the_query(server):
    with pytest.raises(InvalidInput, match="duplicate"):
        ask(server, of_host(f'present{{a!="{"x" * 400}"}} * on (host) shared'))


def test_two_clusters_under_a_sum_are_seen(server):
    assert ask(server, of_host("sum by (host) (shared)")).labels[HIDDEN_CLUSTER] == SEVERAL


def test_the_labels_of_a_metrics_type_part_no_value_from_its_date():
    """These are the elements that Prometheus 3.5 gives with `--enable-feature=type-and-unit-labels`."""
    elements = [
        Element({"__name__": "failed", "__type__": "gauge", "__unit__": "units", "host": "h0"}, (0, "1")),
        Element({TAG: "newest 0", "host": "h0"}, (0, "995")),
        Element({TAG: NOW}, (0, "1000")),
    ]
    (measured,) = Query("failed", 15, 120, None).measurements(elements, 1000)
    assert (measured.labels, measured.ts) == ({"__name__": "failed", "host": "h0"}, 995)
