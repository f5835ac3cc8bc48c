"""What is still wrong with the labels of telemetry."""

import asyncio

from galewatch.evidence.frames.label_book import LabelBook
from galewatch.gateway.api.scan import count_whole
from tests.gateway.test_leaving_pods import reviewed
from tests.ingest.test_disputes import blamed, new_reader, write
from tests.ingest.test_stored_labels import Site, stored_by_0_8
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 2235: a sample that 0.8.0 stored expires with the earlier entry that has its labels")
def test_2235_a_sample_of_0_8_is_readable_for_its_whole_retention():
    stored_by_0_8(site := Site(), {"host": "h0", "device": "sdb"})
    site.readable_from = 2
    assert asyncio.run(count_whole(site, LabelBook(), [1])) == 1


@still_open("bug 2236: a large fleet's gateway learns which pods have left only when it is about to page")
def test_2236_a_large_fleets_terminating_pod_is_not_counted_as_unmatched():
    assert reviewed("old", has_directory=False)[0] == 0


@still_open("bug 2237: with no `up`, these labels are also those of a central exporter on h7")
def test_2237_a_scrapers_host_is_not_blamed_for_an_exporter_with_a_port_of_its_own():
    reader = new_reader()
    assert blamed(lambda: write(reader, "hw_errors", "job=gpu instance=h7:9400 host=h0")) != "h0"
