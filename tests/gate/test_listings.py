"""The rows behind a count or a page are exactly those that it counts."""

import asyncio

import pytest

from galewatch.gate.gate import Gate
from galewatch.gate.history.files import Files
from galewatch.gate.pipeline.api import Epoch
from galewatch.gate.pipeline.local import LocalPipeline
from galewatch.gate.server.query_router import QueryRouter
from galewatch.gate.view.listings import ListingRequest, Row, listed
from tests.gate.rig import Rig

HOSTS = [f"h{number}" for number in range(30)]


def rig_with_a_rack_for_each_host():
    services = [{"id": "s", "group": "g", "tenant": "t", "hosts": ["h198", "h199"], "version": "v1"}]
    hosts = [{"id": f"h{number}", "rack": f"r{number}"} for number in range(200)]
    return Rig(inventory={"hosts": hosts, "tenants": [{"id": "t"}], "services": services})


@pytest.mark.parametrize("shards", [0, 3])
def test_pages_of_silent_series_run_through_every_shard(shards, tmp_path):
    rig = rig_with_a_rack_for_each_host()
    for host in HOSTS:
        rig.heal(host)
    rig.send("error_rate", 0, service="s", host="h198")
    rig.wait(100)
    rig.heal("h0")
    rig.wait(30)

    async def read_pages():
        gate = Gate(rig.gate.checkpoint(), shards=shards)
        pipeline = LocalPipeline(gate, Epoch(0, 0, []), Files(tmp_path))
        answering = asyncio.ensure_future(anext(pipeline.progress(None)))
        wanted = [ListingRequest(0, "silent", "", offset, 7) for offset in range(0, 42, 7)]
        pages = await asyncio.gather(*map(QueryRouter(pipeline).silent, wanted))
        answering.cancel()
        return pages

    pages = asyncio.run(read_pages())
    assert {page.total for page in pages} == {rig.gate.view.counts.silent_series} == {30}
    assert [len(page.rows) for page in pages] == [7, 7, 7, 7, 2, 0]
    assert {row for page in pages for row in page.rows} == {
        Row("service", "s", "error_rate on h198"),
        *(Row("host", host, "hw_errors") for host in HOSTS[1:]),
    }


def test_open_slots_are_listed_and_a_page_lists_more_targets_than_its_details_name():
    rig = rig_with_a_rack_for_each_host()
    rig.fail(*HOSTS)
    rig.vote("drain_host", "h0", "y....")
    deciding = listed(rig.gate.view, ListingRequest(0, "deciding", "", 0, 100))
    assert deciding.total == rig.gate.view.counts.open_slots
    assert set(deciding.rows) == {Row("host", host, "drain_host") for host in HOSTS}
    for _ in range(14):
        rig.vote("drain_host", "h0", ".....")
        rig.wait(1)
    page = listed(rig.gate.view, ListingRequest(0, "page", "escalated drain_host", 5, 100))
    assert (page.total, [row.target for row in page.rows]) == (30, sorted(HOSTS)[5:])
