"""Open bugs of a worker that has moved, and of an archive's keys. Each test asserts what is promised."""

import asyncio
import contextlib
import io
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest
from botocore.exceptions import ClientError

from galewatch.cluster import roster
from galewatch.cluster.config import Port
from galewatch.log import archiver, object_store, records, sightings
from galewatch.log.archive_setting import Archives
from galewatch.log.entries import Head, Latest
from galewatch.log.settings import Settings
from galewatch.wire import machine
from galewatch.wire.fanout import Fanout
from tests.system.test_peers import FOUNDERS, Scene


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@open_bug("bug 488: the folder's address for a name wins over the one under which it was added again")
def test_488_a_worker_that_was_added_again_elsewhere_is_asked_there(tmp_path):
    scene, tasks = Scene(tmp_path), []
    moved = msgspec.structs.replace(scene.machines["n6"], port=scene.machines["n7"].port)
    scene.machines["n6"], scene.sites["n6"] = moved, replace(scene.sites["n6"], machine=moved)
    roster.write(scene.sites["n1"], scene.listing(*FOUNDERS, "n6", index=5))

    async def is_heard():
        scene.answer(tasks, "n6")
        with contextlib.closing(Fanout(scene.sites["n1"], Port.SUPERVISOR)) as supervisors:
            for _ in range(20):
                if await supervisors.ask([moved], machine.STATUS, None):
                    return True
                await asyncio.sleep(0.1)
        return False

    assert asyncio.run(is_heard())


class Bucket:
    """Answers 403 to everything until it has refused so many uploads, as with keys that are then mended."""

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
            self._refusals -= 1
            self._refuse()
        self.objects[request["Key"]], self.was_written = request["Body"], True

    def _refuse(self):
        raise ClientError({"ResponseMetadata": {"HTTPStatusCode": 403}}, "call")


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


@pytest.mark.parametrize(
    "refusals", [0, pytest.param(1, marks=open_bug("bug 491: a 403 is taken for there being no sighting"))]
)
def test_491_an_archive_that_refused_the_keys_at_first_shows_that_the_log_went_back(monkeypatch, refusals):
    seen = records.encode(sightings.Sighting("c", 0, 100, 2.0))
    bucket, log = Bucket({"c/sighting-0": seen, "c/seen-by-n1": b"c"}, refusals), ShortLog()
    monkeypatch.setattr(object_store, "_new_client", lambda _: bucket)
    monkeypatch.setattr(archiver, "LogClient", lambda _: log)
    for module in archiver, sightings:
        monkeypatch.setattr(module, "LOOK_EVERY_S", 0.01)
    site = SimpleNamespace(
        cluster=SimpleNamespace(id="c", archive=None), machine=SimpleNamespace(name="n1", zone=0)
    )
    ledger = SimpleNamespace(archives=Archives("s3://refusing", 1, created=True))
    member = SimpleNamespace(
        leads=True, members=SimpleNamespace(generation=0), store=SimpleNamespace(ledger=ledger)
    )

    async def look():
        looking = asyncio.create_task(
            archiver.Archiver(site, member, None, Settings(), lambda _: None).keep_looking_out()
        )
        async with asyncio.timeout(60):
            while not (log.causes or bucket.was_written or looking.done()):
                await asyncio.sleep(0.01)
        looking.cancel()

    asyncio.run(look())
    assert log.causes
