"""A local stop that the log cannot take outlasts a restart, on a full disk too."""

import asyncio
import errno
import os
import threading
from types import SimpleNamespace

import pytest

from galewatch.cluster import local_stop
from galewatch.errors import Unavailable
from galewatch.gate import records
from galewatch.node import stop_switch
from tests.gate.rig import Rig


class Machine:
    """Its log is down at first. A full disk refuses new files, and lets old ones be written over."""

    def __init__(self, folder, monkeypatch):
        self.is_full, self.has_quorum, self.logged = False, False, []
        self.local_machine = SimpleNamespace(
            witness=folder / "witness/n1",
            cluster=SimpleNamespace(id=str(folder)),
            machine=SimpleNamespace(name="n1", host="localhost", port=1),
        )
        write_file = stop_switch.write_file

        def write_unless_full(*arguments):
            if self.is_full:
                raise OSError(errno.ENOSPC, "No space left on device")
            write_file(*arguments)

        monkeypatch.setattr(stop_switch, "write_file", write_unless_full)
        monkeypatch.setattr(stop_switch, "LogClient", lambda _: self)
        monkeypatch.setattr(stop_switch, "LOGGED_WITHIN_S", 0.01)
        monkeypatch.setattr(stop_switch, "SAVED_WITHIN_S", 30)
        monkeypatch.setattr(stop_switch, "RETRY_S", 0.01)

    async def append(self, _, record, resend):
        if not self.has_quorum:
            raise Unavailable("no quorum")
        self.logged.append(records.unpack_record(record))

    async def connect(self):
        self.has_started.set()

    def close(self):
        pass

    def run(self, scenario):
        async def started():
            self.has_started, switch = asyncio.Event(), stop_switch.StopSwitch(self.local_machine)
            serving = asyncio.create_task(switch.serve())
            try:
                async with asyncio.timeout(30):
                    await self.has_started.wait()
                    await switch._tried.wait()
                    result = await scenario(switch)
                    await switch._tried.wait()
                    return result
            finally:
                serving.cancel()

        return asyncio.run(started())

    @property
    def would_start_halted(self):
        return stop_switch.StopSwitch(self.local_machine).halted.is_set()


@pytest.mark.parametrize("reason", ["", "ends\0", "\U0001f6d1" * local_stop.REASON_MAX], ids=len)
def test_a_halt_on_a_disk_that_has_filled_up_is_logged_after_a_restart(tmp_path, monkeypatch, reason):
    async def stop(switch):
        machine.is_full = True
        return await switch._stop(reason)

    machine = Machine(tmp_path, monkeypatch)
    for turn in 1, 2:
        machine.has_quorum = False
        assert machine.run(stop).outcome == "halted"
        assert machine.would_start_halted
        machine.has_quorum = True
        machine.run(lambda switch: switch.clear.wait())
        assert [(stop.stopped, stop.reason) for stop in machine.logged] == [(True, reason)] * turn
        assert not machine.would_start_halted


def test_a_halt_that_cannot_be_saved_says_so_and_is_saved_once_there_is_room(tmp_path, monkeypatch):
    async def scenario(switch):
        assert "No space" in (await switch._stop("")).unsaved
        machine.is_full = False
        while (await switch._stop("")).unsaved:
            pass

    machine = Machine(tmp_path, monkeypatch)
    machine.is_full = True
    machine.run(scenario)
    assert machine.would_start_halted


def test_the_note_is_the_record_alone_as_earlier_releases_read_it(tmp_path, monkeypatch):
    machine = Machine(tmp_path, monkeypatch)
    machine.run(lambda switch: switch._stop("a reason"))
    assert records.unpack_record((tmp_path / "witness/n1.halted").read_bytes()).reason == "a reason"


@pytest.mark.parametrize("has_quorum", [True, False])
def test_a_stalled_disk_holds_up_neither_the_halt_nor_the_stop(tmp_path, monkeypatch, has_quorum):
    async def scenario(switch):
        monkeypatch.setattr(stop_switch, "SAVED_WITHIN_S", 0.01)
        monkeypatch.setattr(stop_switch, "LOGGED_WITHIN_S", 20 if has_quorum else 0.01)
        monkeypatch.setattr(os, "fsync", lambda _: finished.append(thawed.wait(25)))
        answer = await switch._stop("")
        seen = answer.outcome, bool(answer.unsaved), switch.halted.is_set(), list(finished)
        thawed.set()
        return seen

    machine, thawed, finished = Machine(tmp_path, monkeypatch), threading.Event(), []
    machine.has_quorum = has_quorum
    assert machine.run(scenario) == (
        ("stopped", False, False, []) if has_quorum else ("halted", True, True, [])
    )


def test_a_second_stop_counts_though_the_first_was_logged_unheard_and_lifted(tmp_path, monkeypatch):
    class Deaf(Machine):
        async def append(self, kind, record, resend):
            rig.record(records.unpack_record(record))
            await super().append(kind, record, resend)

    async def scenario(switch):
        await switch._stop("first")
        while not rig.gate.memory.controls.stop:
            await asyncio.sleep(0)
        rig.record(records.Stop(False))
        await switch._stop("second")
        machine.has_quorum = True
        await switch.clear.wait()

    rig, machine = Rig(), Deaf(tmp_path, monkeypatch)
    machine.run(scenario)
    assert rig.gate.memory.controls.stop.reason == "second"
