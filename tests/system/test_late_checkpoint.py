"""A machine that began to read the whole log takes a peer's checkpoints once they come within reach."""

import os
import shutil
import time

from tests.cluster import running_cluster, samples
from tests.programs import eventually

# In place of days of evidence: a checkpoint is far ahead sooner, and n1 never gets through the old entries.
LONG_LOG = """
import asyncio, os, pathlib, sys
from galewatch import checkpoints
from galewatch.log.client import LogClient

checkpoints.REPLAY_POSITIONS_MAX, checkpoints.EVERY_S = 1000, 1.0
read = LogClient.entries

async def entries(self, from_index, *limits):
    role = next((role for role in ("gate", "replicas") if role in sys.orig_argv), None)
    if role and "n1" in sys.orig_argv and 1 <= from_index < int(os.environ.get("OLD_ENTRIES", 0)):
        pathlib.Path(__file__).with_name(f"{role} began").touch()
        await asyncio.sleep(1)
        return (await read(self, from_index, *limits))[: from_index == 1]
    return await read(self, from_index, *limits)

LogClient.entries = entries
"""


def saved_again(files):
    since = time.time()
    eventually(lambda: all(path.exists() and path.stat().st_mtime > since for path in files), "checkpoints")


def test_the_gate_and_then_the_replicas_borrow_from_peers_that_come_up_late(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(LONG_LOG)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    with running_cluster(tmp_path) as cluster:
        cluster.send(samples("hw_errors", 50, host="h5"))
        cluster.decided("drain_host", "h5")
        cluster.send(samples("hw_errors", 0, 5000, host="h0"))
        old_entries, decisions = cluster.status()["gate"]["index"], cluster.decisions()
        data = cluster.folder / "data"
        files = [data / name / role / "checkpoint" for name in ("n2", "n3") for role in ("gate", "replicas")]
        for _ in range(2):  # The first may have been captured earlier.
            saved_again(files)

        with cluster.paused("replicas", "n2", "n3"):
            with cluster.paused("gate", "n2", "n3"):
                for name in "n1", "n4", "n5":
                    cluster.kill(name)
                for role in "gate", "replicas":
                    shutil.rmtree(data / "n1" / role)
                monkeypatch.setenv("OLD_ENTRIES", str(old_entries))
                cluster.start("n1")
                eventually((tmp_path / "gate began").exists, "the gate to begin at the first entry")
            eventually(
                lambda: (cluster.status("n1").get("gate") or {}).get("index", 0) >= old_entries,
                "the gate to take a checkpoint",
            )
            eventually((tmp_path / "replicas began").exists, "the replicas to begin at the first entry")
        eventually(lambda: cluster.status("n1")["ready"], "the replicas to take a checkpoint")

        assert cluster.decisions(on="n1")[: len(decisions)] == decisions
        with cluster.paused("replicas", "n3"):  # Nothing commits now without n1's vote.
            cluster.send(samples("hw_errors", 50, host="h15"))
            cluster.decided("drain_host", "h15")
