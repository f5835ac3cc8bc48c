"""With no `up`, a scraper's own host is never blamed, and a central exporter's word still counts."""

import random

import pytest
from galewatch.ingest.central_exporters import CentralExporters

from galewatch.ingest.directory import Directory
from galewatch.ingest.scrape_targets import LAPSES_AFTER_S
from galewatch.ingest.series import SeriesReader
from tests.ingest.decoding import POLICY, Decoded
from tests.ingest.test_disputes import write

HOSTS = [f"h{n}" for n in range(12)]


@pytest.mark.parametrize("seed", range(30))
def test_a_series_blames_the_host_that_it_is_about_or_pages(seed):
    draw, directory = random.Random(seed), Directory()
    directory.update(dict.fromkeys(HOSTS, ()), {})
    reader, key = SeriesReader(POLICY, directory), draw.choice(["host", "node"])
    scrapers, exporters = (draw.sample(HOSTS, draw.randint(1, 2)) for _ in range(2))
    scraped, reported = draw.sample(HOSTS, draw.randint(1, 12)), draw.sample(HOSTS, draw.randint(3, 12))
    series = [(f"job=gpu instance={host}:9400 {key}={by}", host) for host in scraped for by in scrapers]
    series += [(f"job=ipmi instance={by}:9290 {key}={host}", host) for host in reported for by in exporters]
    for scrape in range(3):
        for labels, host in draw.sample(series, len(series)):
            decoded = Decoded(write(reader, "hw_errors", labels))
            blamed = decoded.events[0].host
            assert blamed in (host, None)
            if "ipmi" in labels:
                assert (blamed or not scrape) and not decoded.notices
            elif scrape == 2:
                assert blamed or "disputed hw_errors" in decoded.notices


def test_a_scraper_that_moves_from_host_to_host_is_no_central_exporter():
    exporters = CentralExporters()
    assert not any(exporters.hear("gpu", "h0:9400", host, n * LAPSES_AFTER_S) for n, host in enumerate(HOSTS))
