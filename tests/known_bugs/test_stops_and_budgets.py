"""Open bugs of stops, vetoes and budgets. Each test asserts what is promised."""

import asyncio
import threading

import pytest

from galewatch.actuators.base import Outcome
from galewatch.gate import records
from galewatch.log.entries import Kind
from galewatch.node import stop_switch
from tests.executor.test_core import Scene
from tests.gate.rig import Rig
from tests.gate.test_budgets import bare_hosts, budget, policy
from tests.system.test_halt_note import Machine


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("bug 445: the halt is written to the disk before the stop is sent")
def test_445_a_local_stop_is_logged_while_the_disk_is_stalled(tmp_path, monkeypatch):
    class Logging(Machine):
        async def append(self, *arguments, **options):
            await super().append(*arguments, **options)
            is_logged.set()

    def stalled(*_):
        logged_meanwhile.append(is_logged.wait(5))

    async def scenario(switch):
        await switch._stop("")
        await switch.clear.wait()

    is_logged, logged_meanwhile = threading.Event(), []
    machine = Logging(tmp_path, monkeypatch)
    machine.has_quorum = True
    monkeypatch.setattr(stop_switch.HaltNote, "write", stalled)
    machine.run(scenario)
    assert all(logged_meanwhile)


@known("bug 446: a machine that is halted gives a further stop the key of the first")
def test_446_a_second_local_stop_counts_after_the_first_was_resumed(tmp_path, monkeypatch):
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
    assert rig.gate.memory.controls.stop


@known("bug 448: the abort of an open call waits for a record that a full log does not take")
def test_448_a_stop_on_full_disks_aborts_a_blocking_call(monkeypatch):
    def answer(_, call, __):
        return call.verb != "execute" and Outcome.RUNNING

    scene = Scene().run(answer, 2)
    scene.rig.record(records.Stop(True))
    monkeypatch.setattr(scene.rig, "record", lambda _: None)
    assert scene.run(answer, 30).calls("abort")


@known("bug 449: a need that passes through the stop's queue loses its age")
def test_449_room_that_comes_free_during_a_stop_goes_to_the_oldest():
    rig = Rig(policy(budget("fleet", 0)), bare_hosts())
    rig.fail("h9")
    rig.wait(1)
    rig.record(records.Stop(True))
    rig.fail("h3")
    rig.wait(1)
    rig.configure(policy(budget("fleet", 1)))
    rig.record(records.Stop(False))
    for host in "h3", "h9":
        rig.vote("drain_host", host)
    assert [act.target for act in rig.live.values()] == ["h9"]


@known("bug 450: a place in a timed budget runs out while its action waits")
def test_450_actions_that_wait_for_approval_keep_their_timed_budget():
    rig = Rig(policy(budget("fleet", 1, ", within_s: 20")), bare_hosts())
    rig.record(records.SetMode("drain_host", "approve", 900))
    for host in "h3", "h9":
        rig.fail(host)
        rig.vote("drain_host", host)
        rig.wait(21)
    rig.record(records.SetMode("drain_host", "live", 900))
    for act in list(rig.live.values()):
        rig.claim(act)
    assert [act.state for act in rig.live.values()] == ["claimed"]


@known("bug 451: halted gates do not notice that a symptom has gone")
def test_451_a_healthy_run_while_the_gates_are_halted_ends_a_veto():
    rig = Rig()
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.wait(31)
    rig.request("undrain_host", "h5")
    rig.finish()
    for _ in range(3):
        rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, b"not a frame", 3)))
    rig.heal("h5")
    rig.wait(31)
    rig.fail("h5")
    rig.record(records.Stop(False))
    assert not rig.gate.memory.controls.holds
