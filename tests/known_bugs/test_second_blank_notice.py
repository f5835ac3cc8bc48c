"""Two services send a deploy notice with no version within an hour."""

from galewatch.gate import records
from galewatch.ingest.collector import no_version
from tests.gate.pods import Web
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 502: all services share one key, which pages once an hour")
def test_502_a_page_names_each_service_whose_notice_named_no_version():
    web = Web()
    for service in "db", "web":
        web.record(records.Warn(*no_version(service)))
        web.wait(120)
    assert any("'web'" in page.summary for page in web.gate.memory.pages.listed.values())
