"""What is acknowledged reads back with its labels. Otherwise it is refused, or the read fails."""

import asyncio
import json
import random
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from galewatch.backtest import reread
from galewatch.errors import Expired, Unavailable
from galewatch.evidence.frames import frame as frames
from galewatch.evidence.frames.frame import Detail, Frame, pack_frame
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.gateway.api import events, why_target
from galewatch.gateway.api.browse import samples
from galewatch.gateway.api.scan import Sought, scan
from galewatch.gateway.http.http import BACKEND
from galewatch.ingest import limits, otlp
from galewatch.ingest.directory import Directory
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.series import SeriesReader
from galewatch.log.entries import Entry, FrameBatch, Kind
from tests.ingest.decoding import attributes, metrics, write_request
from tests.runbooks.gateway import Gateway

POLICY = """
signals:
  disk: {of: host}
  root: {of: host, metric: disk, where: [device=sda]}
  errors: {of: host, metric: errors_total, rate_s: 60}
  oom: {of: host, metric: log, pattern: Out of memory, within_s: 300}
  panic: {of: host, metric: log, pattern: panic, within_s: 300}
  hang: {of: host, metric: log, pattern: hung, within_s: 300}
conditions:
  full: {signal: disk, fires: {above: 0.5}, clears: {below: 0.5}}
  hung: {signal: hang, fires: {above: 0.5}, clears: {below: 0.5}, samples: 1}
"""


class Site(Gateway):
    """It is its own backend and log. Positions before `readable_from` raise `failure`."""

    def __init__(self):
        super().__init__(POLICY)
        self.readable_from, self.failure, self.log_readers = 1, Expired, asyncio.Semaphore()
        self.log = SimpleNamespace(entries_at=self._entries_at, status=self._status)
        self.names = SimpleNamespace(catalog=self._catalog, catalog_of=self._catalog)

    async def _catalog(self, _):
        return self.world.catalog

    async def _status(self):
        return SimpleNamespace(expired=SimpleNamespace(position=self.readable_from - 1))

    async def _entries_at(self, position, _):
        if position < self.readable_from:
            raise self.failure("out of reach")
        return [one for one in self.entries if one.first <= position <= one.last]

    def decode(self, route, records, metric="disk"):
        """Each record is its labels, and a value or a text."""
        self.time += 1
        if route == "remote_write":
            body = write_request(*((metric, labels, [value]) for labels, value in records), start=self.time)
            return decode_remote_write(body, self.reader, None)
        at = {"timeUnixNano": round(self.time * 1e9)}
        if route == "otlp":
            points = [at | {"asDouble": value, "attributes": attributes(**its)} for its, value in records]
            body = metrics({"name": metric, "gauge": {"dataPoints": points}})
            return otlp.decode_metrics(json.dumps(body).encode(), self.reader, as_json=True)
        lines = [
            at | {"body": {"stringValue": str(text)}, "attributes": attributes(**its)}
            for its, text in records
        ]
        body = {"resourceLogs": [{"scopeLogs": [{"logRecords": lines}]}]}
        return otlp.decode_logs(json.dumps(body).encode(), self.reader, as_json=True, now=self.time)

    def append(self, batches, payload, skipped=()):
        counts = [len(rows.series) for rows in batches]
        first, count = self.head + 1, sum(one for at, one in enumerate(counts) if at not in skipped)
        place = first, 1, first, count, self.time, self.time
        self.entries.append(Entry(*place, Kind.EVENTS, list(map(FrameBatch, counts)), list(skipped), payload))
        self.head += count

    async def page(self, **query):
        query = {name.rstrip("_"): str(value) for name, value in query.items()}
        request = SimpleNamespace(app={BACKEND: self}, query=query, headers={}, transport=True)
        return [json.loads(line) for line in bytes((await events.get_log(request)).body).splitlines()]

    async def in_log(self, position, _):
        return (await self.page(from_=position, limit=1))[0]["event"].get("labels")

    async def in_samples(self, position, signal):
        sought = Sought(signal, "host", {"host": {"h0", "h1"}})
        (found,) = [one async for step in scan(self, sought, position, position, 1) for one in step]
        return (await samples._lines(self, [found._replace(value=0)]))[0].labels

    async def in_portrait(self, position, _):
        await why_target._add_labels(self, [view := SimpleNamespace(labels=None, position=position)])
        return view.labels


@pytest.fixture
def site(monkeypatch):
    site = Site()
    monkeypatch.setattr(events, "authorize", lambda *_: None)
    monkeypatch.setattr(events, "head_of", lambda _: SimpleNamespace(position=site.head))
    return site


@pytest.mark.parametrize("seed", range(8))
def test_every_kept_event_has_its_labels_whatever_has_expired_or_is_out_of_reach(site, seed):
    draw, acknowledged = random.Random(seed), []

    def request():
        route, metric = draw.choice(["remote_write", "otlp", "logs"]), draw.choice(["disk", "errors_total"])
        sent = [
            {"host": draw.choice(["h0", "h1"]), "device": draw.choice(["sda", "sdb", "sdé"])}
            for _ in range(draw.randint(1, 4))
        ]
        collected = site.decode(route, [(labels, draw.choice([0, 0, 1])) for labels in sent], metric)
        if route == "logs":
            rows = [("oom", its) for its in sent] + [(one, its) for its in sent for one in ("panic", "hang")]
        elif metric == "disk":
            rows = [("disk", its) for its in sent] + [("root", its) for its in sent if its["device"] == "sda"]
        else:
            rows = [("errors", its) for its in sent]
        name = "log" if route == "logs" else metric
        return collected, [(one, its | ({} if one == name else {"__name__": name})) for one, its in rows]

    async def story():
        for _ in range(25):
            if draw.random() < 0.1:
                site.reader = SeriesReader(site.world.policy, Directory())
            requests = [request() for _ in range(3)]
            batches, skipped = [one.rows(site.index, Directory()) for one, _ in requests], [draw.randrange(3)]
            site.append(batches, pack_frame(batches), skipped)
            for collected, rows in (one for at, one in enumerate(requests) if at not in skipped):
                collected.labelling.confirm(len(acknowledged) + 1)
                acknowledged.extend(rows)
            site.readable_from = draw.choice(site.entries[-3:]).first
            site.failure = draw.choice([Expired, Unavailable])
            for position in range(site.readable_from, site.head + 1):
                signal, labels = acknowledged[position - 1]
                for read in site.in_log, site.in_samples, site.in_portrait:
                    assert await read(position, signal) == labels

    asyncio.run(story())


@pytest.mark.parametrize("route", ["remote_write", "otlp", "logs"])
@pytest.mark.parametrize(("count", "length"), [(100, 50_000), (2, 100_000)])
def test_a_request_with_megabytes_of_labels_keeps_them_all(site, route, count, length):
    sent = [{"host": "h0", "device": str(n), "note": "x" * length} for n in range(count)]
    site.take(collected := site.decode(route, [(labels, n % 2) for n, labels in enumerate(sent)]))
    stored = [one["event"].get("labels", {}) for one in asyncio.run(site.page(limit=count))]
    assert not collected.rejected
    assert all(labels.items() <= its.items() for labels, its in zip(sent, stored, strict=True))


@pytest.mark.parametrize("value", [0, 1])
def test_a_record_whose_labels_find_no_room_is_left_out_with_its_copies_and_counted_once(
    site, value, monkeypatch
):
    records = [({"host": "h0", "device": "sda", "note": str(n) * 1000}, value) for n in range(5)]
    site.take(site.decode("otlp", records))
    monkeypatch.setattr(limits, "EXPANDED_BYTES_MAX", 5000)
    monkeypatch.setattr("galewatch.ingest.collector._ROOM_IF_DECLARED", 5000)
    collected = site.decode("otlp", records)
    assert (collected.count, len(collected.series), collected.rejected) == (2, 4, 3)
    assert "send smaller batches" in collected.complaint


def test_copies_for_further_patterns_do_not_use_up_a_senders_limits(site, monkeypatch):
    monkeypatch.setattr(limits, "EVENTS_MAX", 10)
    monkeypatch.setattr(limits, "EXPANDED_BYTES_MAX", 13_000)
    monkeypatch.setattr("galewatch.ingest.collector._ROOM_IF_DECLARED", 13_000)
    texts = [*(str(n) * 1000 for n in range(9)), "hung"]
    site.take(collected := site.decode("logs", [({"host": "h0"}, text) for text in texts]))
    assert (collected.count, collected.rejected, site.states()["hung"]) == (10, 0, "firing")
    assert [one["event"]["text"] for one in asyncio.run(site.page(limit=10))] == texts
    monkeypatch.setattr(limits, "ROWS_MAX", 29)
    with pytest.raises(limits.TooLarge, match="for every signal that reads it"):
        site.decode("logs", [({"host": "h0"}, "line")] * 10)


def stored_by_0_8(site, labels):
    """Position 1 has the labels, and 2 points at it. Position 3 is today's."""
    rows = site.decode("remote_write", [(labels, 0)]).rows(site.index, Directory())
    for details, place in ([Detail(0, None, labels)], -1), ([], 1):
        stored = frames._stored.decode(pack_frame([replace(rows, details=details, label_table=b"")]))
        pointing = replace(stored, labelled_at=frames._compressed(np.array([place])))
        site.append([rows], msgspec.msgpack.encode(msgspec.structs.astuple(pointing)[:-1]))
    site.append([rows], pack_frame([rows]))


@pytest.mark.parametrize("failure", [Expired, Unavailable])
def test_a_sample_of_0_8_reads_with_its_labels_or_not_at_all(site, failure):
    stored_by_0_8(site, labels := {"host": "h0", "device": "sdb"})

    async def story():
        for read in site.in_log, site.in_samples, site.in_portrait:
            assert await read(2, "disk") == labels
        site.readable_from, site.failure = 2, failure
        for read in site.in_log, site.in_samples:
            with pytest.raises(Unavailable) as raised:
                await read(2, "disk")
            assert raised.type is failure
        assert await site.in_portrait(2, "disk") is None

    asyncio.run(story())


def test_the_log_starts_after_the_samples_of_0_8_whose_labels_have_expired_and_a_trial_doubts_them(site):
    stored_by_0_8(site, {"host": "h0", "device": "sdb"})
    site.readable_from = 2
    assert [one["position"] for one in asyncio.run(site.page(limit=1))] == [3]
    edited = Gateway(POLICY.replace("device=sda", "device=sdb"))
    rereader = reread.Rereader(site.world, Directory(), edited.world.policy, edited.index, LabelBook())
    (rows,) = rereader.batches(site.entries[2])
    assert rows.series.tolist() == [edited.series("disk"), edited.series("root")] and not rereader.doubts
    rereader.batches(site.entries[1])
    assert "without its metric's name and labels" in rereader.doubts["disk"]


def test_a_gate_decodes_no_labels_of_a_healthy_series(site):
    site.take(site.decode("remote_write", [({"host": "h0", "device": "sda"}, 0)]))
    assert not Frame(site.entries[0]).has_details
