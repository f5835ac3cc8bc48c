"""Sealed segments move to a folder or to a real S3 server, and only once they are safe there."""

import asyncio
import contextlib
import json
import os
import signal

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from galewatch.errors import InvalidInput, Malformed, Unavailable
from galewatch.log import archive
from galewatch.log.archive import Archive
from galewatch.log.segment import Span
from tests import programs
from tests.log.processes import Processes, Producer, eventually
from tests.log.stage import Stage

SMALL = {"segment_entries": 20, "segments_kept": 1, "archive_retry_s": 0.1}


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
def seaweed(tmp_path, monkeypatch):
    """The address of a bucket, and a context manager that runs its server."""
    weed = programs.conda("seaweedfs", "seaweedfs") / "weed"
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    for name, value in {
        "ACCESS_KEY_ID": "key",
        "SECRET_ACCESS_KEY": "secret",
        "EC2_METADATA_DISABLED": "true",
    }.items():
        monkeypatch.setenv(f"AWS_{name}", value)
    monkeypatch.setenv("no_proxy", "127.0.0.1")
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


def sealed_by_a_log_of(payload):
    stage = Stage.running(1)
    for _ in range(60):
        stage.write(payload)
    return stage.disks["a"], stage.members["a"].store.shelf.segments[0]


def test_a_damaged_object_is_replaced_but_another_logs_is_not(tmp_path):
    disk, local = sealed_by_a_log_of(b"ours")
    shelf, stored = Archive(str(tmp_path), "test", "a"), tmp_path / "test" / local.name
    marker = shelf.take(disk, local)
    stored.write_bytes(stored.read_bytes().replace(b"ours", b"rot!", 1))
    with pytest.raises(Unavailable, match="damaged in the archive"):
        shelf.read(marker, Span(1, None, 1000))
    shelf.take(disk, local)
    assert shelf.read(marker, Span(3, None, 1000))[0].payload == b"ours"
    with pytest.raises(Unavailable, match="another log's"):
        shelf.take(*sealed_by_a_log_of(b"else"))


def test_no_marker_is_left_unless_good_bytes_came_back(tmp_path, monkeypatch):
    disk, local = sealed_by_a_log_of(b"ours")
    with pytest.raises(Unavailable, match="No such file"):
        Archive(str(tmp_path / "not mounted"), "test", "a").take(disk, local)
    write = archive.Folder.write
    monkeypatch.setattr(
        archive.Folder, "write", lambda self, name, at, data: write(self, name, at, data[:-9])
    )
    with pytest.raises(Unavailable, match="did not give back"):
        Archive(str(tmp_path), "test", "a").take(disk, local)
    disk.flip(local.name, 50)
    with pytest.raises(Malformed):
        Archive(str(tmp_path), "test", "a").take(disk, local)
    assert not disk.ending(".archived")


@pytest.mark.parametrize(
    "address", ["relative", "ftp://host/x", "https://host", "s3://", "https://k:s@host/bucket"]
)
def test_a_wrong_address_is_refused(address):
    with pytest.raises(InvalidInput, match="archive"):
        archive.check_address(address)
