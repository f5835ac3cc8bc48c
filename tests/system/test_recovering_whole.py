"""What `recover` must find beyond the log's entries: the machines that were added, and the settings' keys."""

import asyncio
import shutil
from contextlib import contextmanager

from galewatch.cluster.config import load_cluster
from tests.cluster import Cluster, running_cluster
from tests.formats.freeze_0_5_0 import next_seal
from tests.system.repairs import kill_all, new_ports, succeeds


@contextmanager
def from_bundles(tmp_path):
    """Each machine has a folder of its own, as on separate hosts."""
    with running_cluster(tmp_path) as cluster:
        kill_all(cluster)
        for name in cluster.names:
            succeeds("machine", "bundle", name, tmp_path / name, "-c", cluster.folder)
            cluster.start(name, tmp_path / name)
        cluster.wait_ready()
        yield cluster


def secrets_in(folder):
    return sorted(path.read_text().strip() for path in folder.glob("secrets/*"))


def test_added_machines_and_credentials_outlive_the_loss_of_dir_or_of_the_machines(tmp_path):
    ports = new_ports(["n6", "n7", "n8"])
    actuator, pager = (f"http://ana:hunter2@127.0.0.1:{ports['n8']}/{path}" for path in ("act", "page"))
    with from_bundles(tmp_path) as cluster:
        # One of each is in a seal, and the other only in the entries after it.
        succeeds("machine", "add", f"n6=127.0.0.1:{ports['n6']}", "-c", cluster.folder)
        succeeds("settings", "set", "actuator", actuator, "-c", cluster.folder)
        next_seal(cluster)
        succeeds("machine", "add", f"n7=127.0.0.1:{ports['n7']}", "-c", cluster.folder)
        succeeds("settings", "set", "pager", pager, "-c", cluster.folder)
    assert secrets_in(cluster.folder) == [actuator, pager]

    disks = [word for name in ("n1", "n2", "n3") for word in ("--data", tmp_path / name / "data" / name)]
    (again := tmp_path / "again").mkdir()
    shutil.copy(tmp_path / "n1" / "cluster.json", again)
    assert "is missing" not in succeeds("recover", again, *disks, "--yes")
    assert [one.name for one in load_cluster(again).machines] == [*Cluster(again).names, "n6", "n7"]
    assert secrets_in(again) == [actuator, pager]

    shutil.rmtree(cluster.folder / "secrets")
    backup = shutil.copytree(tmp_path / "n1" / "data" / "n1", tmp_path / "backups" / "today")
    said = succeeds("recover", cluster.folder, "--data", backup, "--yes")
    assert "so the actuator cannot be reached" in said and "so the pager cannot be reached" in said


def test_a_token_made_anew_under_an_old_key_is_not_the_revoked_one(tmp_path):
    def create(**more):
        return cluster.json("POST", "/v1/tokens", {"name": "job", "key": "fixed", **more})["token"]

    with running_cluster(tmp_path) as cluster:
        leaked = create(roles=["read"])
        assert create(roles=["read"]) == leaked
        cluster.json("POST", "/v1/tokens/revoke", {"name": "job"})
        new = create(roles=["admin"])
        assert [cluster.ask("GET", "/v1/tokens", token=one)[0] for one in (leaked, new)] == [401, 200]

        kill_all(cluster)
        succeeds("recover", cluster.folder, "--data", cluster.folder / "data" / "n1", "--yes")
        asyncio.run(cluster.start_all())
        newest = create(roles=["admin"])
        assert [cluster.ask("GET", "/v1/tokens", token=one)[0] for one in (new, newest)] == [401, 200]


def test_a_lost_dir_is_recovered_with_a_workers_newest_address(tmp_path):
    ports, again = new_ports(["old", "new"]), tmp_path / "again"
    again.mkdir()
    with running_cluster(tmp_path) as cluster:
        succeeds("machine", "add", f"n6=127.0.0.1:{ports['old']}", "-c", cluster.folder)
        shutil.copy(cluster.folder / "cluster.json", again)
        succeeds("machine", "remove", "n6", "-c", cluster.folder)
        succeeds("machine", "add", f"n6=127.0.0.1:{ports['new']}", "-c", cluster.folder)
    disks = [word for name in ("n1", "n2", "n3") for word in ("--data", cluster.folder / "data" / name)]
    succeeds("recover", again, *disks, "--yes")
    assert load_cluster(again).machines[-1].port == ports["new"]

    # That copy is now of a later generation than the disks, so its addresses are the newer.
    moved = [f"{one.name}={one.host}:{one.port}" for one in load_cluster(again).machines[:-1]]
    nodes = [word for one in (*moved, f"n6=127.0.0.1:{ports['old']}") for word in ("--node", one)]
    succeeds("recover", again, *disks, *nodes, "--yes")
    (again / "client.json").unlink()
    succeeds("recover", again, *disks, "--yes")
    assert load_cluster(again).machines[-1].port == ports["old"]
