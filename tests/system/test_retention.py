"""`retention_s` on real machines, at its real minimum. Only the clocks are the test's."""

import asyncio
import contextlib
import json
import os
import shutil
from pathlib import Path

from galewatch.cluster.config import LocalMachine
from galewatch.log.client import LogClient
from galewatch.log.entries import Kind
from galewatch.log.storage.tail import SEGMENT_END
from tests.cluster import running_cluster, samples, webhook
from tests.log import processes
from tests.programs import eventually
from tests.system.repairs import galewatch, kill_all, succeeds


class Clocks:
    def __init__(self, folder):
        self._folder, self.ahead_s = folder, 0
        self.leap(0)
        shutil.copy(Path(__file__).with_name("leaping_time.py"), folder / "sitecustomize.py")

    def leap(self, seconds):
        self.ahead_s += seconds
        (self._folder / "next").write_text(str(self.ahead_s))
        (self._folder / "next").rename(self._folder / "ahead")


def ask_the_log(cluster, question):
    async def ask():
        with contextlib.closing(LogClient(LocalMachine.load(cluster.folder, "n1"))) as log:
            return await processes.eventually(lambda: question(log))

    return asyncio.run(ask())


def end_segments(cluster, clocks, count):
    """And waits until two seals have passed them."""
    for _ in range(count):
        index = ask_the_log(cluster, lambda log: log.append(Kind.MARK, SEGMENT_END, resend=True)).index

    def is_sealed():
        clocks.leap(20)
        return ask_the_log(cluster, lambda log: log.attested(0)).needed_after > index

    eventually(is_sealed, "two seals", gap_s=1)


def drain(cluster, clocks, host):
    cluster.send([one | {"ts": one["ts"] + clocks.ahead_s} for one in samples("hw_errors", 50, host=host)])
    decision = cluster.decided("drain_host", host)
    assert cluster.ended(decision) == "done"
    return decision


def test_old_evidence_goes_and_all_else_outlasts_a_wipe_and_a_recovery(tmp_path, monkeypatch):
    (archive := tmp_path / "archive").mkdir()
    clocks = Clocks(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    def first_segments():
        return [*tmp_path.glob(f"archive/*/{1:016}-*"), *tmp_path.glob(f"cluster/data/*/log/{1:016}-*")]

    def assert_all_else_stays():
        for name in cluster.names:
            status, body = cluster.ask("GET", f"/v1/log?from={old['position']}", on=name)
            assert (status, json.loads(body)["error"]) == (410, "expired")
            assert cluster.decisions(on=name)[0] == old and not cluster.status(name)["troubles"]
        assert [one["target"] for one in cluster.json("GET", "/v1/controls")["holds"]] == ["h30"]
        assert "h1" in [one["target"] for one in cluster.json("GET", "/v1/overview")["in_force"]]
        assert cluster.json("GET", "/v1/retractions")[0]["host"] == "h2"

    with (
        webhook() as target,
        running_cluster(tmp_path, actuator=target.url, extra=["--archive", archive]) as cluster,
    ):
        here = "-c", cluster.folder
        old = drain(cluster, clocks, "h1")
        succeeds("hold", "h30", *here)
        cluster.json("POST", "/v1/retractions", {"signal": "hw_errors", "host": "h2", "first": 1})
        assert "from 3600" in galewatch("settings", "set", "retention_s", "59m", *here).stderr
        an_hour = {"name": "retention_s", "value": "3600"}
        cluster.json("POST", "/v1/settings", an_hour, headers={"Idempotency-Key": "first"})
        end_segments(cluster, clocks, 7)
        eventually(lambda: list(archive.glob("*/*.segment")), "a segment in the archive")

        succeeds("settings", "set", "retention_s", "1d", *here)
        cluster.json("POST", "/v1/settings", an_hour, headers={"Idempotency-Key": "first"})
        clocks.leap(7200)
        end_segments(cluster, clocks, 1)
        eventually(lambda: ask_the_log(cluster, LogClient.status).retention.seconds == 86_400, "the setting")
        young = drain(cluster, clocks, "h11")
        end_segments(cluster, clocks, 1)
        assert cluster.lines("/v1/log?limit=1")[0]["position"] == 1, "a late copy of an order changes nothing"

        succeeds("settings", "set", "retention_s", "3600", *here)
        eventually(lambda: not first_segments(), "the first segment to leave the disks and the archive")
        assert_all_else_stays()
        assert old["position"] < cluster.lines("/v1/log?limit=1")[0]["position"] < young["position"]
        assert "samples are gone" in succeeds("why", old["number"], *here)
        why = cluster.json("GET", f"/v1/decisions/{young['number']}/why")
        assert (
            not why["expired"] and why["policy"] == "its own" and why["evidence"][0]["series"][0]["samples"]
        )
        (tmp_path / "policy.yaml").write_text(cluster.json("GET", "/v1/policy")["text"])
        assert "expired" in succeeds("policy", "test", tmp_path / "policy.yaml", "--last", 86_400, *here)
        cluster.json("POST", "/v1/retractions", {"signal": "hw_errors", "host": "h3", "first": 1, "last": 2})

        cluster.kill("n2")
        shutil.rmtree(cluster.folder / "data" / "n2")
        cluster.start("n2")
        cluster.wait_ready()
        assert_all_else_stays()

        succeeds("backup", cluster.folder / "data" / "n2", tmp_path / "backup")
        kill_all(cluster)
        assert "Lost:" not in succeeds("recover", cluster.folder, "--data", tmp_path / "backup", "--yes")
        asyncio.run(cluster.start_all())
        assert_all_else_stays()
        succeeds("resume", *here)
        drain(cluster, clocks, "h21")
        assert b"galewatch_disk_left_seconds" in cluster.ask("GET", "/metrics")[1]
