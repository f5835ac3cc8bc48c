"""Real children that hang in each way, under a supervisor's `Child`."""

import asyncio
import os
import signal
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest

from galewatch.cluster.config import LocalMachine
from galewatch.gate.records import Report, unpack_record
from galewatch.node import vouching
from galewatch.node.children import Child, ChildGroup
from galewatch.watchdog import pulse, watch
from tests.cluster import QUICK, Cluster, small_inventory
from tests.gate.server.test_part_processes import has_ended
from tests.programs import PATIENCE_S, eventually

IMPOSTOR = """
import asyncio, os, signal, sys, time, types
from galewatch.watchdog import pulse

async def serve(local_machine):
    with open(local_machine.data / "pids", "a") as pids:
        print(os.getpid(), file=pids)
    {}

sys.modules["galewatch.executor.server"] = types.SimpleNamespace(serve=serve, __spec__=None)
"""
STRICT = "pulse.limit_to(pulse.Limits(0.5, 0.5))\n    "


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("watched") / "cluster")
    asyncio.run(cluster.init(small_inventory(), None, QUICK))
    return cluster.folder


@pytest.fixture
def local_machine(folder, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setattr(watch, "LOOK_EVERY_S", 0.05)
    (tmp_path / "pids").touch()
    return LocalMachine.load(folder, "n1", tmp_path)


def pids(local_machine):
    return list(map(int, (local_machine.data / "pids").read_text().split()))


def supervise(local_machine, body, is_over):
    """Runs an executor whose work is `body`, and returns its troubles once `is_over` says so of them."""

    async def scenario():
        running = asyncio.create_task((child := Child("executor", local_machine)).keep_running())
        async with asyncio.timeout(PATIENCE_S):
            while not is_over(troubles := child.troubles):
                await asyncio.sleep(0.01)
        running.cancel()
        await asyncio.wait([running])
        return troubles

    (local_machine.data / "sitecustomize.py").write_text(IMPOSTOR.format(body))
    return asyncio.run(scenario())


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        (STRICT + "os.kill(os.getpid(), signal.SIGSTOP)", "has not run for 0.5 s"),
        (STRICT + "time.sleep(10_000)", "has not run for 0.5 s"),
        (STRICT + "while True: time.sleep(0.2)", "has not run for 0.5 s"),
        (STRICT + "while True: pass", "has spent 0.5 s of CPU time on one step"),
        (STRICT + "sum(range(10**15))", "has spent 0.5 s of CPU time on one step"),
        ("pulse.ASLEEP_S_MAX = 0.5; pulse.vital(); await asyncio.Future()", "has a task that no longer runs"),
    ],
    ids=["stopped", "blocked", "polling", "spinning", "spinning in C", "dead task"],
)
def test_a_child_that_hangs_is_replaced_and_is_a_trouble(local_machine, body, cause):
    trouble = supervise(local_machine, body, lambda _: len(pids(local_machine)) > 1)[-1]
    assert trouble.key == "executor_silent" and trouble.summary.startswith(f"n1's executor process {cause}")


def test_a_child_that_gets_no_core_is_left_alone(local_machine):
    """In three times its limit for being blocked, it gets about 3% of a core."""
    core = max(os.sched_getaffinity(0))
    body = f"""os.sched_setaffinity(0, [{core}]); pulse.limit_to(pulse.Limits(1, 60)); os.nice(15)
    until = time.monotonic() + 3
    while time.monotonic() < until: pass
    pulse.limit_to(pulse.USUAL); (local_machine.data / "done").touch(); await asyncio.Future()"""
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as hog:
        try:
            os.sched_setaffinity(hog.pid, [core])
            assert not supervise(
                local_machine, body, lambda troubles: troubles or (local_machine.data / "done").exists()
            )
        finally:
            hog.kill()


def test_a_start_that_is_taken_for_a_hang_gets_longer_each_time(local_machine, monkeypatch):
    monkeypatch.setattr(watch, "START_LIMITS", pulse.Limits(0.5, 120))
    body = 'time.sleep(1.5); (local_machine.data / "done").touch(); await asyncio.Future()'
    supervise(local_machine, body, lambda _: (local_machine.data / "done").exists())


def test_a_child_that_hangs_ends_with_its_parent(local_machine):
    (local_machine.data / "sitecustomize.py").write_text(IMPOSTOR.format("sum(range(10**15))"))
    child = [
        sys.executable,
        "-m",
        "galewatch.node",
        "executor",
        str(local_machine.folder),
        "n1",
        str(local_machine.data),
    ]
    program = f"import subprocess; subprocess.Popen({child}, stdin=subprocess.PIPE).wait()"
    with subprocess.Popen([sys.executable, "-c", program]) as parent:
        try:
            hung = psutil.Process(*eventually(lambda: pids(local_machine), "the child to start"))
        finally:
            parent.kill()
    try:
        eventually(lambda: has_ended(hung), "the child to end")
    finally:
        if not has_ended(hung):
            hung.send_signal(signal.SIGKILL)


@pytest.mark.parametrize(
    ("body", "goes_on"),
    [
        ("while True: pass", True),
        ("os.kill(os.getpid(), signal.SIGSTOP)", False),
        ("pulse.say_starting(False)\n    while True: pass", False),
    ],
    ids=["too busy to speak", "stopped", "started"],
)
def test_a_supervisor_vouches_only_for_a_child_that_is_at_work_on_its_start(
    local_machine, monkeypatch, body, goes_on
):
    monkeypatch.setattr(vouching, "VOUCH_EVERY_S", 0.01)
    told = []

    async def append(_, record, **__):
        told.append(unpack_record(record))

    async def scenario():
        group = ChildGroup("executor", local_machine)
        jobs = [
            *map(asyncio.create_task, [group.keep_running(), vouching.keep_vouching(local_machine, group)])
        ]
        async with asyncio.timeout(PATIENCE_S):
            while not (told and pids(local_machine) and group.children[0].is_starting == goes_on):
                await asyncio.sleep(0.01)
        count = len(told)
        await asyncio.sleep(10 * watch.LOOK_EVERY_S)
        has_gone_on = len(told) > count + 2
        os.kill(pids(local_machine)[0], signal.SIGKILL)
        for job in jobs:
            job.cancel()
        await asyncio.wait(jobs)
        return has_gone_on

    monkeypatch.setattr(vouching, "LogClient", lambda _: SimpleNamespace(append=append, close=lambda: None))
    (local_machine.data / "sitecustomize.py").write_text(IMPOSTOR.format(body))
    assert asyncio.run(scenario()) == goes_on
    assert told[0] == Report("n1", "", 0, 0)
