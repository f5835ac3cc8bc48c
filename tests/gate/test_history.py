"""The decision history comes back by itself, whatever happened to every copy of it."""

import asyncio
import contextlib
import sqlite3
from types import SimpleNamespace

import pytest

from galewatch import checkpoints
from galewatch.errors import Malformed, Unavailable
from galewatch.gate.gate import Gate
from galewatch.gate.history import recompute
from galewatch.gate.history.reader import Historian
from galewatch.gate.history.store import History, remove
from tests.cluster import running_cluster, samples, webhook
from tests.gate.rig import Rig
from tests.programs import eventually


def garble_the_header(path):
    path.write_bytes(b"x" * 100 + path.read_bytes()[100:])


def garble_the_pages(path):
    content = path.read_bytes()
    path.write_bytes(content[:4096] + b"\xff" * (len(content) - 4096))


def flip_bits_in_rows(path):
    content = path.read_bytes()
    assert b'"subject":"h10"' in content and b'"state":"done"' in content
    path.write_bytes(content.replace(b'"subject":"h10"', b'"subject":"h11"').replace(b'"done"', b'"dona"'))


def cut_short(path):
    path.write_bytes(path.read_bytes()[:6000])


def test_a_history_that_is_lost_or_damaged_on_all_five_is_recomputed_while_deciding_goes_on(tmp_path):
    with webhook() as target, running_cluster(tmp_path, actuator=target.url) as cluster:

        def drain(host):
            cluster.send(samples("hw_errors", 50, host=host))
            assert cluster.ended(cluster.decided("drain_host", host)) == "done"

        def saved(name):
            sealed = checkpoints.read_sealed(cluster.folder / "data" / name / "gate/checkpoint")
            return Gate(checkpoints.unseal(sealed)).clock.position if sealed else 0

        drain("h0")
        drain("h10")
        decisions, head = cluster.decisions(), cluster.status()["head"]
        paths = [f"/v1/actions/{d['action']['id']}" for d in decisions if d["action"]]
        actions = [cluster.json("GET", path) for path in paths]
        eventually(lambda: min(map(saved, cluster.names)) >= head, "checkpoints past the decisions")
        harms = flip_bits_in_rows, garble_the_header, garble_the_pages, cut_short, remove
        for name, harm in zip(cluster.names, harms, strict=True):
            cluster.kill(name)
            path = cluster.folder / "data" / name / "gate/history.sqlite"
            with contextlib.closing(sqlite3.connect(path)) as database:
                database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            harm(path)
        asyncio.run(cluster.start_all())

        cluster.send(samples("hw_errors", 50, host="h20"))
        eventually(lambda: "h20" in [call["target"] for call in target.executed], "a new action")
        for name in cluster.names:
            eventually(
                lambda on=name: cluster.decisions(on=on)[: len(decisions)] == decisions, "the old ones"
            )
            assert [cluster.json("GET", path, on=name) for path in paths] == actions
            eventually(lambda on=name: cluster.status(on)["gate"]["history_complete"], "a whole history")
        assert [call["target"] for call in target.executed] == ["h0", "h10", "h20"]
        said = "".join((tmp_path / f"{name}.log").read_text() for name in cluster.names)
        assert "whole again" in said and "rebuilding the gate" not in said


def test_recomputed_decisions_must_end_on_the_gates_digest(rig, tmp_path):
    rig.fail("h0")
    rig.do("drain_host", "h0")
    goal = SimpleNamespace(index=rig.gate.clock.index, decisions=1, hash=rig.gate.memory.totals.digest)
    rig.fail("h10")
    rig.do("drain_host", "h10")

    async def entries(first, *_):
        return rig.entries[first - 1 :]

    path, log = tmp_path / "history", SimpleNamespace(entries=entries)
    asyncio.run(recompute.fold(log, goal, path))
    (row,) = History(path).rows(range(1, 3))
    assert b'"h0"' in row.decision and b'"done"' in row.action
    goal.hash = rig.gate.memory.totals.digest
    with pytest.raises(Malformed, match="hash to"):
        asyncio.run(recompute.fold(log, goal, tmp_path / "other"))


def test_slow_peers_do_not_put_off_recomputing(tmp_path, monkeypatch):
    rig, asked = Rig(), []
    rig.request("drain_host", "h5")

    async def frozen(*_):
        asked.append(await asyncio.sleep(0.05))
        raise Unavailable("no answer")

    async def recompute(_):
        raise EOFError

    monkeypatch.setattr("galewatch.gate.history.reader.PATIENCE_S", 0.04)
    monkeypatch.setattr("galewatch.gate.history.reader.RETRY_S", 0)
    monkeypatch.setattr(Historian, "_recompute", recompute)
    (tmp_path / "gate").mkdir()
    site = SimpleNamespace(data=tmp_path, machine=SimpleNamespace(zone=0))
    gates = SimpleNamespace(peers=lambda: [SimpleNamespace(call=frozen)])
    with pytest.raises(EOFError):
        asyncio.run(Historian(site, gates, rig.gate).keep_filling())
    assert len(asked) == 1
