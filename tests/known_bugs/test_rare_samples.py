"""A query's answer is dated by instant selectors, which look back only five minutes."""

import pytest

from galewatch.ingest.scrape_dates import AllEnded, Query
from tests.known_bugs.staging import given, with_control
from tests.runbooks.asking import START, serving


@pytest.fixture(scope="module")
def ask(tmp_path_factory):
    with serving(tmp_path_factory.mktemp("prometheus"), {'backup_ok{host="h0"}': [0]}) as ask:
        yield ask


@with_control("age_s", 60, 600, "2275: an element with no sample in five minutes is dropped")
def test_2275_a_range_that_finds_a_sample_gives_a_reading(ask, age_s):
    query, now = Query("last_over_time(backup_ok[1d])", 15, 120, None), START + age_s
    given(ask(query.text, now))
    try:
        measured = query.measurements(ask(query.with_dates(), now), now)
    except AllEnded:
        measured = []
    assert [(one.labels["host"], one.value) for one in measured] == [("h0", 0)]
