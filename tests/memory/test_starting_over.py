"""A real feeder lets go of its fleet each time that it loads another."""

import os
import signal

from galewatch.cluster.config import PROCESSES
from tests.cluster import running_cluster
from tests.programs import eventually

COUNTS_FLEETS = """
import gc, os, pathlib, sys, threading, time, weakref

def keep_counting():
    path, alive, loaded = pathlib.Path(os.environ["FLEETS"]), weakref.WeakSet(), 0
    while True:
        new = [one for one in gc.get_objects() if type(one).__name__ == "WorkerShares" and one not in alive]
        alive.update(new)
        loaded += len(new)
        del new
        path.with_suffix(".new").write_text(f"{loaded} {len(alive)}")
        path.with_suffix(".new").rename(path)
        time.sleep(0.2)

if {"replicas", "n1", "0"} <= set(sys.orig_argv):
    from galewatch.node import memory

    memory.COLLECT_EVERY_S, memory.COLLECTING_SHARE_MAX = 1, 1
    threading.Thread(target=keep_counting, daemon=True).start()
"""


def test_a_feeder_holds_one_fleet_however_often_its_gate_is_killed(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(COUNTS_FLEETS)
    (counts := tmp_path / "fleets").write_text("0 0")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("FLEETS", str(counts))
    monkeypatch.setenv(PROCESSES, "workers=2")

    def fleets():
        return dict(zip(("loaded", "alive"), map(int, counts.read_text().split()), strict=True))

    with running_cluster(tmp_path / "run") as cluster:
        eventually(lambda: fleets()["loaded"], "the feeder's first fleet")
        for _ in range(3):
            before = fleets()["loaded"]
            os.kill(cluster.process("n1", "gate"), signal.SIGKILL)
            eventually(lambda before=before: fleets()["loaded"] > before, "the feeder to start over")
            cluster.wait_ready()
        eventually(lambda: fleets()["alive"] == 1, "the old fleets to be freed")
