"""Files that a starting member cannot read."""

import asyncio
import contextlib
import errno
import os

import pytest

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.log.server import process as server
from galewatch.log.settings import LogSettings
from galewatch.log.storage import disk
from tests.log.processes import Processes, Producer, eventually


def spoil(path, monkeypatch):
    """Reads of that file fail in this process, whatever it is called later."""
    held = os.open(path, os.O_RDONLY)

    def opening(name, mode):
        if os.path.samestat(os.stat(name), os.fstat(held)):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return open(name, mode)

    monkeypatch.setattr(disk, "open", opening, raising=False)
    return contextlib.closing(os.fdopen(held))


@pytest.fixture(autouse=True)
def leave_this_process_as_it_is(monkeypatch):
    monkeypatch.setattr(server.gc, "freeze", lambda: None)
    monkeypatch.setattr(server.sys, "setswitchinterval", lambda _: None)


@pytest.mark.parametrize(
    "file", ["data/n5/log/*.open", "data/n5/log/promises", "data/n5/log/snapshot", "witness/n5"]
)
def test_a_member_with_an_unreadable_file_is_repaired_by_its_peers(tmp_path, monkeypatch, file):
    async def scene():
        async with Processes(tmp_path, segment_entries=200) as cluster:
            producer = Producer(cluster.client("n5"), "p")
            await producer.send(115)  # Each is followed by a tick.

            async def has_begun_its_second_file():  # A majority may have answered without it.
                return any(cluster.data("n5").glob("*201.open"))

            await cluster.settled()
            await eventually(has_begun_its_second_file)
            cluster.stop("n5")
            await producer.send(1)

            async def is_whole():
                if running.done():
                    running.result()
                return not (await producer.client.status()).waiting_for

            with spoil(max(tmp_path.glob(file)), monkeypatch):
                running = asyncio.create_task(
                    server.serve(LocalMachine.load(tmp_path, "n5"), LogSettings(segment_entries=200))
                )
                await eventually(is_whole)
                await producer.check()
                running.cancel()
                await asyncio.wait([running])

    asyncio.run(scene())


def test_no_file_is_given_up_while_the_others_cannot_replace_it(tmp_path, monkeypatch):
    async def scene():
        async with Processes(tmp_path, size=3) as cluster:
            await Producer(cluster.client("n1"), "p").send(5)
            await cluster.settled()
        [file] = cluster.data("n1").glob("*.open")
        with spoil(file, monkeypatch), pytest.raises(Unavailable, match=r"cannot read .*no quorum"):
            await server.serve(LocalMachine.load(tmp_path, "n1"))
        assert file.exists()

    asyncio.run(scene())
