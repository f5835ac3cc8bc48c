"""The runner dies at each point of an attempt's life, and never runs that attempt again."""

import os
import re
import shutil
import subprocess

import psutil
import pytest

from galewatch.runner.process import MARK, birth_of, survivor_of
from tests.cluster import running_cluster, samples
from tests.programs import eventually
from tests.runner.rig import PASSWORD, kill

DIES = """
import os, signal
from galewatch.cli.main import main
from galewatch.runner.attempts import Attempts
from galewatch.runner.process import Process
from galewatch.runner.store import AttemptStore

def die(*_):
    os.kill(os.getpid(), signal.SIGKILL)

def after(function, when=lambda *_: True):
    return lambda *args: (result := function(*args), when(*args) and die(), result)[-1]

has_ended = lambda store, *_: store._db.execute("SELECT 1 FROM attempts WHERE state = 'done'").fetchone()
{}
main()
"""
POINTS = {
    "before the sync": ("AttemptStore.raise_fence = after(AttemptStore.raise_fence)", "void", 0),
    "between the sync and the start": ("Process.start = die", "unknown", 0),
    "between the start and the answer": ("Attempts._watch = die", "unknown", 1),
    "while it runs": ("Process.end = die", "unknown", 1),
    "between the exit and its sync": (
        "AttemptStore.update = after(AttemptStore.update, has_ended)",
        "unknown",
        1,
    ),
    "after that sync": ("AttemptStore._commit = after(AttemptStore._commit, has_ended)", "done", 1),
}


@pytest.mark.parametrize("point", POINTS)
def test_a_kill(unstarted, point):
    runner, (patch, state, runs) = unstarted, POINTS[point]
    runner.start(launch=("-c", DIES.format(patch)))
    runner.execute()
    assert runner.process.wait() == -9
    for _ in range(2):
        runner.start()
        assert runner.settle()["state"] == state
        assert runner.execute() == (409 if state == "void" else 202)
        assert state == "void" or runner.execute("late", fence=4) == 409
        runner.kill()
    runner.start()
    assert (runner.execute("next", fence=6), runner.ended("next")["state"]) == (202, "done")
    runner.began(runs + 1)
    assert sorted(run["request"]["id"] for run in runner.runs()) == ["a"] * runs + ["next"]


def test_the_next_runner_aborts_a_command_that_outlived_the_last(runner):
    runner.execute(params={"waits": True})
    pid = runner.began()["pid"]
    runner.settle()  # It is answered after the sync of the process's number.
    runner.kill(), runner.start()
    assert f"still running, as process {pid}" in runner.settle()["note"]
    assert runner.settle(abort="a stop")["state"] == "unknown"
    eventually(lambda: not birth_of(pid), "it to end")


def test_the_next_runner_aborts_work_that_outlived_its_script(unstarted):
    runner = unstarted
    script = 'sleep 60 >/dev/null 2>&1 & echo "[$$, $!]" > "$0"; while sleep 0.1; do echo waiting; done'
    runner.declare(job={"argv": ["/bin/sh", "-c", script, str(runner.record)]})
    runner.start(), runner.execute()
    leader, work = runner.began()
    runner.settle()  # It is answered after the sync of the process's number.
    runner.kill(), runner.start()
    eventually(lambda: not birth_of(leader), "the script to get SIGPIPE")
    assert f"still running, as process {work}" in runner.settle()["note"]
    assert birth_of(work)
    assert runner.settle(abort="a stop")["state"] == "unknown"
    eventually(lambda: not birth_of(work), "the work to end")
    assert "still running" not in runner.settle()["note"]


@pytest.mark.parametrize("mark", [None, "a/2", "a/1"])
def test_a_session_with_no_leader_is_an_attempts_only_by_its_mark(mark):
    """A stranger's daemon may have got the number that the attempt's session had."""
    script = "exec 3<&0; cat <&3 >/dev/null & echo $!"
    env = {"PATH": os.environ["PATH"]} | ({MARK: mark} if mark else {})
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["/bin/sh", "-c", script], env=env, start_new_session=True, **pipes) as leader:
        daemon = int(leader.stdout.readline())
        leader.wait()
        eventually(lambda: psutil.Process(daemon).cmdline() == ["cat"], "the daemon to begin")
        assert survivor_of(leader.pid, 1.0, "a/1") == (daemon if mark == "a/1" else None)
        assert survivor_of(os.getpid(), 1.0, "a/1") is None


@pytest.mark.skipif(not shutil.which("strace"), reason="this test needs strace")
def test_nothing_is_started_or_answered_before_its_sync(unstarted):
    """A power cut keeps only what was synced, so this order is all that a kill does not test."""
    runner, trace = unstarted, unstarted.folder / "trace"
    calls = "trace=pwrite64,fsync,fdatasync,execve,sendto,sendmsg"
    runner.start(under=["strace", "-f", "-y", "--seccomp-bpf", "-s", "200", "-e", calls, "-o", trace])
    (traced,) = psutil.Process(runner.process.pid).children()
    try:
        runner.settle("never sent"), runner.execute(), runner.began()
    finally:
        traced.kill()
    runner.process.wait()
    marks = {"w": r"pwrite64.*-wal>", "s": r"sync.*\) += 0$", "V": r"send.*\"void", "X": r"execve.*\"-S\""}
    lines = trace.read_text().partition("404 Not Found")[2].splitlines()
    order = "".join(mark for line in lines for mark, form in marks.items() if re.search(form, line))
    assert re.match(r"(w+s)+V(w+s)+X", order), order


def test_behind_a_cluster(unstarted, tmp_path):
    runner = unstarted
    script = 'echo "$1 $$" >> "$0"; [ "$1" != h11 ] || exec sleep 600; echo "no luck"; [ "$1" != h21 ]'
    runner.declare(drain_host={"argv": ["/bin/sh", "-c", script, str(runner.record), "{target}"]})
    runner.start()

    def ran():
        return [line.split() for line in runner.record.read_text().splitlines()]

    with running_cluster(tmp_path) as cluster:

        def drain(host):
            cluster.send(samples("hw_errors", 50, host=host))
            return cluster.decided("drain_host", host)

        def note(decision):
            return cluster.json("GET", f"/v1/actions/{decision['action']['id']}")["note"]

        url = f"http://:{PASSWORD}@127.0.0.1:{runner.port}"
        cluster.json("POST", "/v1/settings", {"name": "actuator", "value": url})
        assert cluster.ended(drain("h1")) == "done"
        slow = drain("h11")
        pid = int(eventually(lambda: ran()[1:], "the slow command")[0][1])
        runner.kill(), kill(pid), runner.start()
        assert cluster.ended(slow) == "unknown"
        assert note(slow) == "the runner was killed before the command's end was on record"
        cluster.kill(cluster.find_leader())
        failing = drain("h21")
        assert (cluster.ended(failing), note(failing)) == ("failed", "exit status 1: no luck")
    assert [host for host, _ in ran()] == ["h1", "h11", "h21"]
