"""A query's answer has no `up`, so its series themselves must show a central exporter."""

import pytest

from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.scrape_dates import Measurement
from galewatch.ingest.series import SeriesReader
from tests.ingest.decoding import Decoded
from tests.runbooks.site import policy_of

HOSTS = [f"h{number}" for number in range(12)]


def blamed(pairs):
    """By a gateway's first answer, for each pair of `instance` and `host`."""
    (directory := Directory()).update({host: [] for host in HOSTS}, {}, {})
    reader = SeriesReader(policy_of("signals: {heat: {of: host, query: heat}}\nconditions: {}"), directory)
    labels = [{"job": "ipmi", "instance": f"{address}:9290", "host": host} for address, host in pairs]
    answer = Decoded(decode_answer("heat", [Measurement(one, 50, 1e9, 0) for one in labels], reader, 1e9))
    return [event.host for event in answer.events[:-1]], list(answer.notices)


@pytest.mark.parametrize("count", [3, 11])
def test_each_host_of_a_central_exporter_gets_its_reading(count):
    assert blamed(("h11", host) for host in HOSTS[:count]) == (HOSTS[:count], [])


def test_a_scraper_that_adds_its_own_host_is_not_blamed():
    assert blamed((address, "h11") for address in HOSTS[:5]) == ([None] * 5, ["disputed heat"])
