"""Open bugs of a worker that has moved. Each test asserts what is promised."""

import asyncio
import contextlib
from dataclasses import replace

import msgspec
import pytest

from galewatch.cluster import roster
from galewatch.cluster.config import Port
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
