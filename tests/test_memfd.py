import asyncio
import os

import pytest

from galewatch import memfd
from galewatch.runner.process import Process
from galewatch.watchdog import pulse


@pytest.fixture(autouse=True)
def python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)


def test_a_parent_sees_its_childs_pulse():
    os.ftruncate(descriptor := memfd.create("pulse"), pulse.BYTES)
    pulse.Pulse(descriptor).beat()
    assert pulse.Pulse(descriptor).beats == 1
    assert not os.get_inheritable(descriptor)
    os.close(descriptor)


def test_a_command_gets_its_input():
    async def run():
        return await (await Process.start(["cat"], b"request", "a/1")).end()

    assert asyncio.run(run()) == (0, "request")
