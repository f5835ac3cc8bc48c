"""Sealed segments move to a folder or to a real S3 server, and only once they are safe there."""

import asyncio
import base64
import contextlib
import hashlib
import json
import os
import shutil
import signal
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import InvalidInput, Malformed, Unavailable
from galewatch.log import api
from galewatch.log.archive import archive, object_store
from galewatch.log.archive.archive import Archive
from galewatch.log.archive_setting import ArchiveChange, Archives
from galewatch.log.segment import Segment, Span
from galewatch.log.storage.disk import Folder, read_file
from galewatch.wire.rpc import Link
from tests import programs
from tests.log.processes import Processes, Producer, eventually
from tests.log.stage import Stage

SMALL = {"segment_entries": 20, "segments_kept": 1, "archive_retry_s": 0.1, "trouble_s": 0.5}


def oldest_is_archived(cluster):
    def check():
        folders = [cluster.data(name) for name in cluster.running]
        return all([file.suffix for file in folder.glob(f"{1:016}-*")] == [".archived"] for folder in folders)

    return asyncio.to_thread(check)


def test_a_folder_takes_old_segments_and_an_emptied_member_reads_them_there(tmp_path):
    async def scene():
        (tmp_path / "archive").mkdir()
        async with Processes(tmp_path, size=3, archive=str(tmp_path / "archive"), **SMALL) as cluster:
            producer = Producer(cluster.client("n1"), "p")
            await producer.send(150)
            await eventually(lambda: oldest_is_archived(cluster))
            cluster.stop("n1")
            cluster.data("n1").rename(tmp_path / "lost")
            cluster.start("n1")
            await cluster.settled()
            assert await oldest_is_archived(cluster)
            await producer.check()

    asyncio.run(scene())


@pytest.fixture
def aws_keys(monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in {
        "ACCESS_KEY_ID": "key",
        "SECRET_ACCESS_KEY": "secret",
        "EC2_METADATA_DISABLED": "true",
    }.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    monkeypatch.setenv("no_proxy", "127.0.0.1")


@pytest.fixture
def seaweed(tmp_path, aws_keys):
    """The address of a bucket, and its server's process."""
    weed = programs.conda("seaweedfs", "seaweedfs") / "weed"
    folder = tmp_path / "seaweed"
    folder.mkdir()
    identity = {
        "name": "test",
        "credentials": [{"accessKey": "key", "secretKey": "secret"}],
        "actions": ["Admin"],
    }
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
    options = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
    ports = {}
    while len(set(ports.values())) < len(options):
        ports = {option: programs.free_port() for option in options}
    command = [weed, "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
    command += [
        "-master.volumeSizeLimitMB=16",
        "-volume.max=32",
        "-s3",
        "-s3.config=s3.json",
        "-s3.port.iceberg=0",
    ]
    command += [f"-{option}={port}" for option, port in ports.items()]
    endpoint = f"http://127.0.0.1:{ports['s3.port']}"
    client = boto3.client("s3", endpoint_url=endpoint, config=Config(retries={"total_max_attempts": 1}))

    def ready():
        with contextlib.suppress(BotoCoreError, ClientError):
            if not client.list_buckets()["Buckets"]:
                client.create_bucket(Bucket="evidence")
            return client.put_object(Bucket="evidence", Key="ready", Body=b"x")

    with programs.running(command, folder / "log", ready) as process:
        yield f"{endpoint}/evidence/logs", process


def test_s3_takes_old_segments_and_its_outage_loses_nothing(tmp_path, seaweed):
    address, server = seaweed

    async def scene():
        async with Processes(tmp_path, size=1, archive=address, **SMALL) as cluster:
            producer = Producer(cluster.client("n1"), "p")
            await producer.send(100)
            await eventually(lambda: oldest_is_archived(cluster))
            await producer.check()

            server.send_signal(signal.SIGSTOP)
            before = len(producer.stored)
            await producer.send(100)
            with pytest.raises(Unavailable):
                await producer.client.entries(1)
            assert await producer.client.entries_at(producer.stored[before].first, 1)
            assert len(list(cluster.data("n1").glob("*.segment"))) >= 5

            server.send_signal(signal.SIGCONT)
            await eventually(
                lambda: asyncio.to_thread(lambda: len(list(cluster.data("n1").glob("*.segment"))) == 1)
            )
            await producer.check()

    asyncio.run(scene())

    bucket = object_store.connect(address, "cluster", "a")
    bucket.put("expired", b"x")
    for _ in range(2):  # Every member deletes it.
        bucket.delete("expired")
        assert bucket.size("expired") is None


def sealed_by_a_log_of(payload):
    stage = Stage.running(1)
    for _ in range(60):
        stage.write(payload)
    return stage.disks["a"], stage.members["a"].store.sealed_segments.segments[0]


def archive_at(address, machine="a"):
    created = Archive(Archives(str(address)), "test", machine)
    created.create()
    return created


def test_a_damaged_object_is_replaced_but_another_historys_is_left_alone(tmp_path):
    disk, local = sealed_by_a_log_of(b"ours")
    sealed_segments = archive_at(tmp_path)
    marker = sealed_segments.take(disk, local)
    stored = tmp_path / "test" / marker.object_name
    stored.write_bytes(stored.read_bytes().replace(b"ours", b"rot!", 1))
    with pytest.raises(Unavailable, match="damaged in the archive"):
        sealed_segments.read(marker, Span(1, None, 1000))
    sealed_segments.take(disk, local)
    other_disk, namesake = sealed_by_a_log_of(b"else")
    assert namesake == local
    sealed_segments.take(other_disk, namesake)
    other_marker = Segment.named(*other_disk.ending(".archived"))
    assert sealed_segments.read(marker, Span(3, None, 1000))[0].payload == b"ours"
    assert sealed_segments.read(other_marker, Span(3, None, 1000))[0].payload == b"else"


def test_a_copy_of_the_cluster_leaves_the_plain_names_to_the_original(tmp_path):
    disk, local = sealed_by_a_log_of(b"copy")
    marker = archive_at(tmp_path).take(disk, local)
    assert [file.name for file in (tmp_path / "test").iterdir()] == [marker.object_name] != [local.name]


def test_two_copies_that_upload_one_segment_at_once_do_not_overwrite_each_other(tmp_path, monkeypatch):
    (our_disk, ours), (their_disk, theirs) = sealed_by_a_log_of(b"ours"), sealed_by_a_log_of(b"else")
    our_archive, their_archive, markers = archive_at(tmp_path), archive_at(tmp_path), []

    def keep_after_ours(name, data):
        markers.append(our_archive.take(our_disk, ours))
        Archive.keep(their_archive, name, data)

    monkeypatch.setattr(their_archive, "keep", keep_after_ours)
    their_archive.take(their_disk, theirs)
    assert our_archive.read(markers[0], Span(3, None, 1000))[0].payload == b"ours"


def test_no_marker_is_left_unless_good_bytes_came_back(tmp_path, monkeypatch):
    disk, local = sealed_by_a_log_of(b"ours")
    write = Folder.write
    monkeypatch.setattr(Folder, "write", lambda self, name, at, data: write(self, name, at, data[:-9]))
    with pytest.raises(Unavailable, match="did not give back"):
        archive_at(tmp_path).take(disk, local)
    disk.flip(local.name, 50)
    with pytest.raises(Malformed):
        archive_at(tmp_path).take(disk, local)
    assert not disk.ending(".archived")


def test_a_folder_that_the_other_members_do_not_share_is_no_archive(tmp_path):
    members = list("abc")
    with pytest.raises(Unavailable, match="b, c cannot be seen to use"):
        archive_at(tmp_path, "a").check(members)
    archive_at(tmp_path, "b").check(members)


def troubles_are(cluster, *keys):
    async def check():
        statuses = [await cluster.client(name).status() for name in cluster.running]
        return all(tuple(trouble.key for trouble in status.troubles) == keys for status in statuses)

    return eventually(check)


def test_a_mount_that_goes_away_is_a_trouble_and_nothing_lands_under_it(tmp_path):
    async def scene():
        mount = tmp_path / "archive"
        mount.mkdir()
        async with Processes(tmp_path, size=3, archive=str(mount), **SMALL) as cluster:
            producer = Producer(cluster.client("n1"), "p")
            await producer.send(100)
            await eventually(lambda: oldest_is_archived(cluster))
            for name in cluster.names:
                cluster.stop(name)
            mount.rename(tmp_path / "unmounted")
            mount.mkdir()
            for name in cluster.names:
                cluster.start(name)
            await producer.send(100)
            await troubles_are(cluster, "archive_failing")
            assert not list(mount.iterdir())
            (tmp_path / "unmounted").rename(mount)
            await troubles_are(cluster)
            await producer.check()

    asyncio.run(scene())


def test_a_peers_disk_is_read_before_the_archive(tmp_path):
    async def scene():
        (tmp_path / "archive").mkdir()
        async with Processes(tmp_path, size=3, archive=str(tmp_path / "archive"), **SMALL) as cluster:
            client = cluster.client("n1")
            await Producer(client, "p").send(100)
            await eventually(lambda: oldest_is_archived(cluster))
            await eventually(
                lambda: asyncio.to_thread(lambda: len(list(cluster.data("n1").glob("*.segment"))) == 1)
            )
            (tmp_path / "archive").rename(tmp_path / "away")
            newest = Segment.named(max(cluster.data("n1").glob("*.archived")).name)
            link = Link(LocalMachine.load(tmp_path, "n1"), cluster.cluster.machines[0], Port.LOG)
            read = api.ReadLog(Span(newest.first_index, None, 1000), 0)
            assert (await eventually(lambda: link.call(api.READ, read, 5)))[0].index == newest.first_index
            link.close()

    asyncio.run(scene())


def test_an_archive_is_added_and_then_moved_and_the_old_one_may_go(tmp_path):
    async def scene():
        old, new = tmp_path / "old", tmp_path / "new"
        old.mkdir()
        new.mkdir()
        async with Processes(tmp_path, size=3, **SMALL) as cluster:
            client = cluster.client("n1")
            producer = Producer(client, "p")
            await producer.send(150)
            await client.set_archive(str(old), first := (await client.barrier()).position)
            await eventually(lambda: oldest_is_archived(cluster))
            await client.set_archive(str(new), first + 20)
            await cluster.client("n2").set_archive(str(old), first + 10)
            await producer.send(50)

            async def moved():
                archives = (await client.status()).archives
                return archives.current == str(new) and archives.gathered

            await eventually(moved)
            shutil.rmtree(old)
            cluster.stop("n1")
            shutil.rmtree(cluster.data("n1"))
            cluster.start("n1")
            await cluster.settled()
            await producer.check()
            await troubles_are(cluster)

    asyncio.run(scene())


def test_a_setting_that_was_read_earlier_or_an_address_that_never_worked_changes_nothing():
    archives = Archives()
    for change in [
        ("set", "/a", 1),
        ("created", "/a", 1),
        ("set", "/typo", 5),
        ("set", "/b", 9),
        ("set", "/a", 7),
    ]:
        archives = archives.after(ArchiveChange(*change))
    assert archives == Archives("/b", 9, created=False, gathered=False, former=["/a"])
    back = archives.after(ArchiveChange("set", "/a", 12))
    assert back == Archives("/a", 12, created=False, gathered=False, former=["/a"])
    assert back.after(ArchiveChange("set", "/c", 15)).former == ["/a"]


class _StrictBucket(BaseHTTPRequestHandler):
    """What S3 documents for a bucket under Object Lock, and a caller without s3:ListBucket."""

    protocol_version = "HTTP/1.1"

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        sound = self.headers["Content-MD5"] == base64.b64encode(hashlib.md5(body).digest()).decode()
        if sound:
            self.server.objects[self.path] = body
        self.answer(200 if sound else 400, b"")

    def do_GET(self):
        body = self.server.objects.get(self.path)
        self.answer(403 if body is None else 200, body or b"")

    do_HEAD = do_GET

    def answer(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body if self.command == "GET" else b"")


def test_s3_needs_no_list_permission_and_may_be_under_object_lock(aws_keys):
    with ThreadingHTTPServer(("127.0.0.1", 0), _StrictBucket) as server:
        server.objects = {}
        threading.Thread(target=server.serve_forever, daemon=True).start()
        bucket = archive_at(f"http://127.0.0.1:{server.server_port}/evidence")
        disk, local = sealed_by_a_log_of(b"ours")
        bucket.check(["a"])
        assert bucket.fetch(bucket.take(disk, local).object_name) == read_file(disk, local.name)
        server.shutdown()


def test_expired_keys_are_a_failure_of_the_archive_and_renewed_ones_are_found(aws_keys, monkeypatch):
    monkeypatch.setattr(object_store, "RECONNECT_EVERY_S", 0)
    monkeypatch.setenv("AWS_CREDENTIAL_EXPIRATION", "2020-01-01T00:00:00Z")
    with ThreadingHTTPServer(("127.0.0.1", 0), _StrictBucket) as server:
        server.objects = {}
        threading.Thread(target=server.serve_forever, daemon=True).start()
        bucket = archive_at(f"http://127.0.0.1:{server.server_port}/evidence")
        with pytest.raises(Unavailable, match="expired"):
            bucket.check(["a"])
        monkeypatch.delenv("AWS_CREDENTIAL_EXPIRATION")
        bucket.check(["a"])
        assert len(server.objects) == 1
        server.shutdown()


@pytest.mark.parametrize(
    "address", ["relative", "ftp://host/x", "https://host", "s3://", "https://k:s@host/bucket"]
)
def test_a_wrong_address_is_refused(address):
    with pytest.raises(InvalidInput, match="archive"):
        archive.check_address(address)
