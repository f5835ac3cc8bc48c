"""Admission's limits of lag, and a query behind a proxy that takes only GET."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.ingest.scrape_dates import Query
from tests.gateway.intake.test_admission import SERIES_AT_TEN_TIMES, twice_the_capacity
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug
from tests.runbooks.asking import START, serving
from tests.runbooks.test_query_proxies import fetched


@bug("1061: a window cannot tell a queue from a slow way to the gates")
@pytest.mark.parametrize(
    ("gateways", "series", "capacity"),
    [(1, 0, 3e5), (5, 0, 5e6), (6, SERIES_AT_TEN_TIMES, 3e6), (30, SERIES_AT_TEN_TIMES, 8e6)],
)
def test_1061_twice_the_capacity_keeps_gates_of_any_size_close_to_the_log(gateways, series, capacity):
    cluster = twice_the_capacity(gateways, series, capacity)
    assert cluster.worst_lag() < 1.25
    assert cluster.worst_lag(10) < 0.75


@with_control("selectors", 2, 16, "2422: the question about a join of ranges is longer than the query")
def test_2422_a_query_that_fits_a_url_passes_a_proxy_that_takes_only_get(tmp_path, selectors):
    terms = " + ".join(f'rate(errors{{job!="{number}{"x" * 300}"}}[1m])' for number in range(selectors))
    query, measured = Query(f"max by (host) ({terms})", 15, 120, None), []
    with serving(tmp_path, {'errors{host="h0"}': range(20)}) as ask:
        try:
            measured, _ = fetched(lambda sent: ask(sent, START + 155), ["GET"], query)
        except InvalidInput as error:
            given("answered 403 to a POST" in str(error))
    assert [one.labels["host"] for one in measured] == ["h0"]
