"""Archive settings that no gateway has checked: cluster.json's, and those in a snapshot of 0.6.0."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.log.archive.archiver import Archiver
from galewatch.log.archive_setting import ArchiveChange, Archives
from tests.log.stage import Stage


@pytest.mark.parametrize(
    ("address", "is_used"),
    [
        ("s3://bucket/a", True),
        ("s3://bucket/a?key=hunter2", False),
        ("https://me:hunter2@host/bucket", False),
    ],
)
def test_an_address_with_a_key_is_neither_logged_nor_shown(address, is_used, caplog):
    async def scene():
        stage, proposed = Stage.running(3), []
        member, machine = stage.members[stage.leader], SimpleNamespace(name=stage.leader, zone=0)
        local_machine = SimpleNamespace(
            cluster=SimpleNamespace(id="test", archive=address, originals_archives=[], drill=False),
            machine=machine,
        )
        archiver = Archiver(
            local_machine, member, stage.disks[stage.leader], member.state.settings, proposed.append
        )
        running = asyncio.create_task(archiver.run())
        for _ in range(5):
            await asyncio.sleep(0)
        running.cancel()
        assert bool(proposed) == is_used
        assert "hunter2" not in f"{archiver.archive.archives} {caplog.text}"

    asyncio.run(scene())


@pytest.mark.parametrize("gathered", [True, False])
def test_an_archive_that_0_6_0_finished_with_may_be_gone_by_the_next_move(gathered):
    old = {"current": "/second", "position": 5, "created": True, "gathered": gathered, "former": ["/first"]}
    moved = msgspec.convert(old, Archives).after(ArchiveChange("set", "/third", 9))
    assert moved.drained == ["/first"] * gathered
