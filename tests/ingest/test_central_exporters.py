"""Only `up` shows that an exporter reports on other hosts than its own."""

import random

import pytest

from galewatch.ingest.directory import Directory
from galewatch.ingest.series import SeriesReader
from tests.ingest.decoding import POLICY, Decoded
from tests.ingest.test_disputes import write

HOSTS = [f"h{number}" for number in range(12)]


@pytest.mark.parametrize("seed", range(30))
def test_a_series_blames_the_host_that_it_is_about_or_pages(seed):
    """Up to five scrapers each add their own host's name, and central exporters name the hosts they read."""
    draw, directory = random.Random(seed), Directory()
    directory.update(dict.fromkeys(HOSTS, ()), {})
    reader, key = SeriesReader(POLICY, directory), draw.choice(["host", "node"])
    scrapers, exporters = (draw.sample(HOSTS, draw.randint(1, 5)) for _ in range(2))
    scraped, reported = draw.sample(HOSTS, draw.randint(1, 12)), draw.sample(HOSTS, draw.randint(3, 12))
    sends_up = {host: draw.random() < 0.5 for host in HOSTS}
    added = [(f"job=gpu instance={host}:9400 {key}={by}", host) for host in scraped for by in scrapers]
    series = [(labels, labels if sends_up[host] else None, host, False) for labels, host in added]
    for exporter in exporters:
        target = f"job=ipmi instance={exporter}:9290"
        up = target if sends_up[exporter] else None
        series += [(f"{target} {key}={host}", up, host, sends_up[exporter]) for host in reported]
    for scrape in range(3):
        for labels, up, host, is_proven in draw.sample(series, len(series)):
            decoded = Decoded(write(reader, "hw_errors", labels, up))
            blamed = decoded.events[0].host
            assert blamed == host if is_proven else blamed in (host, None)
            assert blamed or scrape < 2 or "disputed hw_errors" in decoded.notices
