"""Snapshots of all five members are put back. Whatever outlives them must tell that from a power cut."""

import asyncio
import shutil

import pytest

from tests.cluster import running_cluster, webhook
from tests.programs import eventually
from tests.system.repairs import drain, is_stopped, new_ports, put_back, succeeds


def generation(cluster):
    return cluster.status()["generation"]


def pages(cluster):
    return [page["summary"] for page in cluster.json("GET", "/v1/overview")["pages"]]


def take_snapshots(cluster, folder):
    for name in cluster.names:
        cluster.kill(name)
    shutil.copytree(cluster.folder, folder, ignore=shutil.ignore_patterns("n6"))


def stop_and_wait_for_its_sighting(cluster, folder, pattern):
    def kept():
        return [path.read_bytes() for path in folder.glob(pattern)]

    for reason in "first", "second":  # The first change may be from a look that had begun before.
        before = eventually(kept, "a sighting")
        cluster.json("POST", "/v1/stop", {"reason": reason})
        eventually(lambda before=before: kept() != before, "a sighting after the stop")


@pytest.mark.parametrize("outliver", ["its archive", "a running worker", "a restarted worker"])
def test_what_outlives_the_snapshots_stops_the_cluster_and_pages(tmp_path, outliver):
    (archive := tmp_path / "archive").mkdir()
    has_worker = "worker" in outliver
    extra = [] if has_worker else ["--archive", archive]
    with webhook() as target, running_cluster(tmp_path, actuator=target.url, extra=extra) as cluster:
        if has_worker:
            succeeds("machine", "add", f"n6=127.0.0.1:{new_ports(['n6'])['n6']}", "-c", cluster.folder)
            cluster.start("n6")
            cluster.wait_ready()
        sightings = (cluster.folder, "data/n6/sighting") if has_worker else (archive, "*/sighting-0")
        take_snapshots(cluster, tmp_path / "snapshots")
        asyncio.run(cluster.start_all())
        stop_and_wait_for_its_sighting(cluster, *sightings)
        assert generation(cluster) == 0, "a power cut was taken for a loss"

        for name in cluster.names if outliver == "a running worker" else cluster.running:
            cluster.kill(name)
        for name in cluster.names:
            put_back(tmp_path / "snapshots", cluster.folder, name)
        if outliver == "a restarted worker":
            cluster.start("n6")
        asyncio.run(cluster.start_all())
        first = eventually(lambda: generation(cluster), "a new generation")
        who = "n6" if has_worker else "its archive"
        assert is_stopped(cluster) and any(f"lost entries that {who} saw" in page for page in pages(cluster))

        succeeds("resume", "-c", cluster.folder)
        drain(cluster, "h1")
        cluster.wait_ready()
        assert generation(cluster) == first and not is_stopped(cluster)
