"""Sightings in a bucket that refuses the keys, or some writes."""

import asyncio
import io
from types import SimpleNamespace

import pytest
from botocore.exceptions import ClientError

from galewatch.log import records
from galewatch.log.archive import archiver, object_store, sightings
from galewatch.log.archive.archive import Archive
from galewatch.log.archive_setting import Archives
from galewatch.log.entries import Head, Latest
from galewatch.log.settings import LogSettings


class Bucket:
    """Answers 403 to everything until it has refused so many calls, as with keys that are then mended."""

    exceptions = SimpleNamespace(ClientError=ClientError)

    def __init__(self, objects, refusals):
        self.objects, self._refusals, self.was_written = objects, refusals, False

    def head_object(self, **request):
        if self._refusals or request["Key"] not in self.objects:
            self._refuse()
        return {"ContentLength": len(self.objects[request["Key"]])}

    def get_object(self, **request):
        self.head_object(**request)
        return {"Body": io.BytesIO(self.objects[request["Key"]])}

    def put_object(self, **request):
        if self._refusals:
            self._refuse()
        self.objects[request["Key"]], self.was_written = request["Body"], True

    def _refuse(self):
        self._refusals = max(0, self._refusals - 1)
        raise ClientError({"ResponseMetadata": {"HTTPStatusCode": 403}}, "call")


class WriteOnceBucket(Bucket):
    """As under a retention policy. It takes so many new objects."""

    def __init__(self, room):
        super().__init__({"c/seen-by-n1": b"c"}, 0)
        self.room = room

    def put_object(self, **request):
        if request["Key"] in self.objects or not self.room:
            self._refuse()
        self.room -= 1
        super().put_object(**request)


class ShortLog:
    def __init__(self):
        self.causes = []

    async def barrier(self):
        return Head(1, 1, 0, Latest())

    async def entries(self, start, wait_s, max_bytes):
        return [SimpleNamespace(time=1.0)]

    async def begin_generation(self, generation, cause, above):
        self.causes.append(cause)

    def close(self):
        pass


def leaders_archiver(monkeypatch, bucket, log):
    monkeypatch.setattr(object_store, "_new_client", lambda _: bucket)
    monkeypatch.setattr(archiver, "LogClient", lambda _: log)
    for module in archiver, sightings:
        monkeypatch.setattr(module, "LOOK_EVERY_S", 0.01)
    local_machine = SimpleNamespace(
        cluster=SimpleNamespace(id="c", archive=None, originals_archives=[], drill=False),
        machine=SimpleNamespace(name="n1", zone=0),
    )
    ledger = SimpleNamespace(archives=Archives("s3://refusing", 1, created=True))
    member = SimpleNamespace(
        leads=True, members=SimpleNamespace(generation=0), store=SimpleNamespace(ledger=ledger)
    )
    return archiver.Archiver(local_machine, member, None, LogSettings(trouble_s=0), lambda _: None)


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.mark.parametrize("refusals", [0, 1, 2, 5])
def test_an_archive_that_refused_the_keys_at_first_shows_that_the_log_went_back(monkeypatch, refusals):
    seen = records.encode(sightings.Sighting("c", 0, 100, 2.0))
    bucket, log = Bucket({"c/sighting-0": seen, "c/seen-by-n1": b"c"}, refusals), ShortLog()

    async def look():
        looking = asyncio.create_task(leaders_archiver(monkeypatch, bucket, log).keep_looking_out())
        await until(lambda: log.causes or bucket.was_written or looking.done())
        looking.cancel()

    asyncio.run(look())
    assert log.causes


@pytest.mark.parametrize("is_write_once", [False, True])
def test_every_member_finds_the_newest_sighting(monkeypatch, is_write_once):
    bucket = WriteOnceBucket(room=40) if is_write_once else Bucket({"c/seen-by-n1": b"c"}, 0)
    monkeypatch.setattr(object_store, "_new_client", lambda _: bucket)
    writer, reader = (Archive(Archives("s3://retained", 1, created=True), "c", "n1") for _ in range(2))
    for number in range(40):
        writer.keep_sighting(0, b"%d" % number)
        assert reader.sighting(0) == b"%d" % number
    assert reader.sighting(1) == b""
    assert len(bucket.objects) == 1 + (40 if is_write_once else 1)


def test_an_archive_that_takes_no_sighting_is_a_trouble_until_it_does(monkeypatch):
    bucket = WriteOnceBucket(room=0)

    async def look():
        leaders = leaders_archiver(monkeypatch, bucket, ShortLog())
        looking = asyncio.create_task(leaders.keep_looking_out())
        await until(leaders.troubles)
        assert "takes no sighting" in leaders.troubles()[0].summary
        bucket.room = 1
        await until(lambda: bucket.was_written and not leaders.troubles())
        looking.cancel()

    asyncio.run(look())
