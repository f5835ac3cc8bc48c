"""What is still wrong with the labels of telemetry."""

import asyncio

from galewatch.evidence.frames.label_book import LabelBook
from galewatch.gateway.api.scan import count_whole
from tests.ingest.test_stored_labels import Site, stored_by_0_8
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 2235: a sample that 0.8.0 stored expires with the earlier entry that has its labels")
def test_2235_a_sample_of_0_8_is_readable_for_its_whole_retention():
    stored_by_0_8(site := Site(), {"host": "h0", "device": "sdb"})
    site.readable_from = 2
    assert asyncio.run(count_whole(site, LabelBook(), [1])) == 1
