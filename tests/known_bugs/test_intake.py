"""What gateways take slowly, or not at all."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gateway.api import promql
from galewatch.gateway.intake.statements import UNBOOKED_SHARE, WORK_S
from galewatch.ingest import series
from galewatch.ingest.directory import Directory
from galewatch.ingest.queries import Element
from galewatch.ingest.series import SeriesReader
from galewatch.log.raft.ration import Ration
from galewatch.log.requests import Declined
from galewatch.policy.inventory import Inventory
from galewatch.policy.world import World
from tests.cluster import small_inventory
from tests.ingest.decoding import POLICY
from tests.ingest.test_series import count_reads, stored
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 796: a series whose labels found no room is read afresh for each bad sample")
def test_796_a_failing_series_is_read_once_although_healthy_ones_fill_the_room_for_labels(monkeypatch):
    monkeypatch.setattr(series, "PACKED_BYTES_MAX", 1)  # The first series fills it.
    reader = SeriesReader(POLICY, Directory())
    stored(reader, [0, 0], 1)
    reads = count_reads(reader, monkeypatch)
    for start in range(2, 7):
        stored(reader, [0, 50], start)
    assert len(reads) <= 1


@pytest.mark.parametrize(
    "more",
    [{}, pytest.param({"labels": {"disk": "sda"}}, marks=still_open("bug 796: lines.c reads no labels"))],
)
def test_796_a_healthy_line_of_json_becomes_no_python_object(more, monkeypatch):
    catalog = World.of(POLICY, msgspec.convert(small_inventory(), Inventory)).catalog
    index, decoded = SeriesIndex(catalog, POLICY.signals), []
    decode = index._decode
    monkeypatch.setattr(index, "_decode", lambda body: decoded.append(body) or decode(body))
    event = {"ts": 1_800_000_000, "signal": "hw_errors", "host": catalog.hosts[0], "value": 0, **more}
    index.rows_of_lines(msgspec.json.Encoder().encode_lines([event] * 100))
    assert not decoded


@still_open("bug 785: the ration of facts is the same for a fleet of any size")
def test_785_a_fact_for_each_of_600_000_subjects_can_be_scraped_every_15_s():
    book, booked_s = Ration().book, 600_000 / 15 * WORK_S["fact"] - UNBOOKED_SHARE
    assert not any(isinstance(book({"fact": booked_s}, second), Declined) for second in range(120))


@still_open("bug 795: only the leader sends queries")
def test_795_another_member_sends_a_query_that_the_leader_cannot(monkeypatch):
    signal = replace(POLICY.signals["hw_errors"], query="errors", every_s=1e-9)
    settings = SimpleNamespace(policy=SimpleNamespace(signals={"hw_errors": signal}, unknown_after_s=3600))
    batches = asyncio.Queue()

    async def nothing():
        pass

    async def status():
        return SimpleNamespace(leader="n1")

    def member(name):
        return SimpleNamespace(
            site=SimpleNamespace(machine=SimpleNamespace(name=name, holds_log=True)),
            settings=settings,
            log=SimpleNamespace(status=status),
            names=SimpleNamespace(load_directory=nothing),
            until_ready=nothing,
            catch_up=nothing,
        )

    async def ask(backend, *_):
        if backend.site.machine.name == "n1":
            raise TimeoutError
        return [Element({"host": "h1"}, (0, "50"))]

    async def first_batches():
        running = asyncio.gather(*(promql.Queries(member(f"n{n}"), None).run() for n in range(1, 6)))
        taken = [await batches.get() for _ in range(20)]
        running.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await running
        return taken

    monkeypatch.setattr(promql, "ask", ask)
    monkeypatch.setattr(promql, "next_beat", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(promql, "reader_of", lambda _: SeriesReader(POLICY, Directory()))
    monkeypatch.setattr(promql, "store", lambda *given: batches.put(given[-1]))
    assert any(50 in batch.value for batch in asyncio.run(asyncio.wait_for(first_batches(), 60)))
