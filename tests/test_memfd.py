import asyncio
import os

import pytest

from galewatch.gate.children.board import ProgressBoard
from galewatch.runner.process import Process


@pytest.fixture(autouse=True)
def python_without_memfd_create(monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)


def test_a_gates_processes_share_a_board():
    descriptor = ProgressBoard.create(2)
    ProgressBoard(descriptor).reach(1, 7, 2.5)
    assert ProgressBoard(descriptor).place(1) == (7, 2.5)
    assert not os.get_inheritable(descriptor)
    os.close(descriptor)


def test_a_command_gets_its_input():
    async def run():
        return await (await Process.start(["cat"], b"request")).end()

    assert asyncio.run(run()) == (0, "request")
