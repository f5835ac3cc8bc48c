"""Restores, copies and `recover`, with real machines."""

import asyncio
import json
import shutil

from tests.cluster import Cluster, running_cluster, samples, webhook
from tests.programs import eventually
from tests.system.repairs import drain, galewatch, is_stopped, kill_all, move, new_ports, succeeds


def targets(target):
    return [call["target"] for call in target.executed]


def test_two_disks_become_a_stopped_cluster_and_the_lost_majority_stands_down(tmp_path):
    with webhook() as target, running_cluster(tmp_path / "old", actuator=target.url) as old:
        first = drain(old, "h1")
        data = [word for name in ("n1", "n2") for word in ("--data", old.folder / "data" / name)]
        assert "is in use" in galewatch("recover", old.folder, *data, "--yes").stderr
        kill_all(old)

        new = Cluster(tmp_path / "new" / "cluster")
        shutil.copytree(old.folder, new.folder, ignore=shutil.ignore_patterns("data", "witness"))
        kept = {
            one["name"]: one["port"]
            for one in json.loads((old.folder / "cluster.json").read_text())["machines"]
        }
        ports = {"n1": kept["n1"], "n2": kept["n2"]} | new_ports(["n6", "n7", "n8"])
        new.names, nodes = list(ports), [f"--node={name}=127.0.0.1:{port}" for name, port in ports.items()]
        assert galewatch("recover", new.folder, *data, *nodes, typed="n\n").returncode == 1
        assert not (new.folder / "recovered").exists()
        said = succeeds("recover", new.folder, *data, *nodes, "--take-over", typed="y\ny\n")
        assert "The log ends at position" in said and "May be lost" in said and "revoked" in said
        assert "opened at PagerDuty since then stays open" in said
        try:
            asyncio.run(new.start_all())
            assert not (new.folder / "recovered").exists()
            assert is_stopped(new) and new.status()["generation"] > 0
            assert new.decisions()[0] == first
            assert new.ask("GET", "/v1/head", token=old.access["token"])[0] == 401
            assert [one["machine"]["name"] for one in new.json("GET", "/v1/machines")] == new.names

            for name in "n3", "n4", "n5":
                old.start(name)
            for name in old.running:
                eventually(lambda: "stands down" in (tmp_path / "old" / f"{name}.log").read_text(), name)  # noqa: B023
                assert old.http("GET", "/v1/status", on=name)[0] == 0

            succeeds("resume", "-c", new.folder)
            second = drain(new, "h11")
        finally:
            kill_all(new)
        assert targets(target) == ["h1", "h11"]
        assert second["action"]["id"] != first["action"]["id"]
        assert target.executed[1]["fence"] > target.executed[0]["fence"]


def test_a_backup_is_recovered_over_newer_disks_and_only_the_operator_keeps_a_token(tmp_path):
    with webhook() as target, running_cluster(tmp_path, actuator=target.url) as cluster:
        drain(cluster, "h1")
        leaked = cluster.json("POST", "/v1/tokens", {"name": "leaked", "roles": ["read"]})["token"]
        kill_all(cluster)
        shutil.copytree(cluster.folder / "data" / "n3", tmp_path / "backup")
        asyncio.run(cluster.start_all())
        assert not is_stopped(cluster), "a plain restart needs nobody"
        forgotten, first_token = drain(cluster, "h11"), cluster.access["token"]
        token = cluster.json("POST", "/v1/tokens", {"name": "later", "roles": ["send", "admin"]})["token"]
        cluster.client.write_text(json.dumps(cluster.access | {"token": token}))
        for name in "leaked", "admin":
            cluster.json("POST", "/v1/tokens/revoke", {"name": name})
        kill_all(cluster)

        succeeds("recover", cluster.folder, "--data", tmp_path / "backup", "--yes")
        asyncio.run(cluster.start_all())
        assert is_stopped(cluster) and [one["subject"] for one in cluster.decisions()] == ["h1"]
        assert [cluster.ask("GET", "/v1/head", token=one)[0] for one in (leaked, first_token)] == [401, 401]
        assert list((cluster.folder / "data" / "n1").glob("before-*/log/promises"))
        succeeds("resume", "-c", cluster.folder)
        assert drain(cluster, "h21")["action"]["id"] != forgotten["action"]["id"]


def test_an_operator_who_has_lost_the_folder_regains_control_from_the_disks(tmp_path):
    with webhook() as target, running_cluster(tmp_path / "old", actuator=target.url) as old:
        assert (old.folder / "data" / "n1" / "seals").is_dir(), "a backup needs it from the start"
        first = drain(old, "h1")
        kill_all(old)

        new = Cluster(tmp_path / "new" / "cluster")
        data = [word for name in ("n1", "n2", "n3") for word in ("--data", old.folder / "data" / name)]
        succeeds("recover", new.folder, *data, "--yes")
        try:
            asyncio.run(new.start_all())
            assert is_stopped(new) and new.decisions()[0] == first
            succeeds("resume", "-c", new.folder)
            drain(new, "h11")
            succeeds("stop", "-c", new.folder)
            assert is_stopped(new)
        finally:
            kill_all(new)
        assert targets(target) == ["h1", "h11"]


def test_a_copy_of_all_five_and_a_restore_take_no_waiting_action(tmp_path):
    with webhook() as target, running_cluster(tmp_path / "real", actuator=target.url) as real:
        drain(real, "h1")
        with real.paused("executor", *real.names):
            real.send(samples("hw_errors", 50, host="h11"))
            waiting = real.decided("drain_host", "h11")
            for name in real.names:
                real.freeze(name)
            copy = Cluster(tmp_path / "copy" / "cluster")
            shutil.copytree(real.folder, copy.folder)
            for name in real.names:
                real.resume(name)
        assert real.ended(waiting) == "done"
        kill_all(real)

        shutil.rmtree(real.folder / "data")
        shutil.rmtree(real.folder / "witness")
        shutil.copytree(copy.folder / "data", real.folder / "data")
        move(copy.folder, new_ports(copy.names))
        for cluster in copy, real:
            try:
                asyncio.run(cluster.start_all())
                assert is_stopped(cluster) and cluster.status()["generation"] > 0
                assert cluster.json("GET", f"/v1/actions/{waiting['action']['id']}")["state"] == "claimed"
                succeeds("resume", "-c", cluster.folder)
                assert cluster.ended(waiting) == "done", "the target says so when it is asked to settle"
                drain(cluster, "h21" if cluster is copy else "h31")
            finally:
                kill_all(cluster)
        assert targets(target) == ["h1", "h11", "h21", "h31"]
        assert len({call["id"] for call in target.executed}) == 4
