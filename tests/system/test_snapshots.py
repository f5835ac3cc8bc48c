"""Snapshots of all five members are put back. Whatever outlives them must tell that from a power cut."""

import asyncio
import contextlib
import shutil
import socket
import threading
import time

import pytest

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Port
from galewatch.gate.state.clock import DOWN_S
from galewatch.log import records
from galewatch.log.archive import sightings
from galewatch.log.archive.sightings import Sighting
from galewatch.wire import machine
from galewatch.wire.rpc import Server
from tests.cluster import running_cluster, samples, webhook
from tests.operations.stage import running_target
from tests.programs import eventually
from tests.system.repairs import drain, is_stopped, kill_all, new_ports, put_back, succeeds


def generation(cluster):
    return cluster.status()["generation"]


def pages(cluster):
    return [page["summary"] for page in cluster.json("GET", "/v1/overview")["pages"]]


def add_worker(cluster):
    succeeds("machine", "add", f"n6=127.0.0.1:{new_ports(['n6'])['n6']}", "-c", cluster.folder)
    cluster.start("n6")
    cluster.wait_ready()
    return LocalMachine.load(cluster.folder, "n6")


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
            add_worker(cluster)
        kept = (cluster.folder, "data/n6/sighting-0") if has_worker else (archive, "*/sighting-0")
        take_snapshots(cluster, tmp_path / "snapshots")
        asyncio.run(cluster.start_all())
        stop_and_wait_for_its_sighting(cluster, *kept)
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


@contextlib.contextmanager
def worker_whose_lookout_is_late(local_machine, seen):
    """It tells what it saw if it is asked, and never gets round to looking for itself."""

    async def serve():
        server = Server(local_machine)
        server.on(sightings.LAST, lambda _: asyncio.sleep(0, seen))
        server.on(machine.STATUS, lambda _: asyncio.sleep(0, machine.MachineStatus()))
        serving = asyncio.create_task(server.serve(Port.SUPERVISOR))
        await asyncio.to_thread(ended.wait)
        serving.cancel()

    def is_listening():
        with socket.socket() as probe:
            return not probe.connect_ex(
                (local_machine.machine.host, local_machine.machine.port + Port.SUPERVISOR)
            )

    ended = threading.Event()
    (thread := threading.Thread(target=lambda: asyncio.run(serve()))).start()
    try:
        eventually(is_listening, "the worker")
        yield
    finally:
        ended.set()
        thread.join()


def test_no_action_gets_ahead_of_a_workers_memory_and_a_dead_worker_prevents_none(tmp_path):
    with webhook() as target, running_cluster(tmp_path, actuator=target.url) as cluster:
        worker = add_worker(cluster)
        members = [LocalMachine.load(cluster.folder, name) for name in cluster.names if name != "n6"]
        eventually(lambda: all(worker.machine in roster.read(one).machines for one in members), "rosters")
        kill_all(cluster)
        asyncio.run(cluster.start_all())
        drain(cluster, "h1")

        kill_all(cluster)
        with worker_whose_lookout_is_late(worker, Sighting(worker.cluster.id, 0, 10**9, 1.0)):
            asyncio.run(cluster.start_all())
            cluster.send(samples("hw_errors", 50, host="h21"))
            eventually(lambda: generation(cluster) or target.executed[1:], "a generation or an action")
        assert [call["target"] for call in target.executed] == ["h1"] and is_stopped(cluster)


def test_a_worker_that_saw_a_generation_in_the_future_begins_only_one(tmp_path):
    with running_cluster(tmp_path) as cluster:
        worker, future = add_worker(cluster), int(time.time()) + 10**6
        cluster.kill("n6")
        (kept := worker.data / "sighting-0").write_bytes(
            records.encode(Sighting(worker.cluster.id, future, 1, 1.0))
        )
        cluster.start("n6")
        first = eventually(lambda: generation(cluster), "a new generation")
        assert first > future
        eventually(lambda: sightings.unpack(kept.read_bytes()).generation == first, "its sighting")


def test_a_webhooks_fence_stops_the_cluster_before_it_repeats_an_action(tmp_path):
    with running_target() as target, running_cluster(tmp_path, actuator=target.url) as cluster:
        take_snapshots(cluster, tmp_path / "snapshots")
        asyncio.run(cluster.start_all())
        drain(cluster, "h7")
        kill_all(cluster)
        for name in cluster.names:
            put_back(tmp_path / "snapshots", cluster.folder, name)
        asyncio.run(cluster.start_all())

        cluster.send(samples("hw_errors", 50, host="h7"))
        eventually(lambda: generation(cluster) or target.effects[1:], "a generation or a second drain")
        assert (len(target.effects), len(target.rejected), is_stopped(cluster)) == (1, 1, True)
        assert any("refused the fence of drain_host of h7" in page for page in pages(cluster))

        succeeds("resume", "-c", cluster.folder)
        eventually(
            lambda: cluster.send(samples("hw_errors", 50, host="h7")) and target.effects[1:], "a new drain"
        )
        assert len(target.rejected) == 1 and not is_stopped(cluster)


def test_with_nothing_that_outlives_the_snapshots_a_person_is_told_of_the_gap(tmp_path):
    with running_cluster(tmp_path) as cluster:
        take_snapshots(cluster, tmp_path / "snapshots")
        asyncio.run(cluster.start_all())
        cluster.json("POST", "/v1/stop")
        time.sleep(DOWN_S + 1)  # What is lost lasted longer than a failover.
        kill_all(cluster)
        for name in cluster.names:
            put_back(tmp_path / "snapshots", cluster.folder, name)
        asyncio.run(cluster.start_all())
        assert any("put back from snapshots" in page for page in pages(cluster))
