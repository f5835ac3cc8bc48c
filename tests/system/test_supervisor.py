"""Failing processes, twins, bundles and the local stop switch, with real machines."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import time
from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from galewatch.cluster import certificates
from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.config import LocalMachine, load_cluster
from galewatch.cluster.folder import prepare_certificates, write_cluster
from galewatch.node import children
from tests.cluster import QUICK, Cluster, running_cluster, small_inventory, webhook
from tests.programs import eventually
from tests.system.repairs import drain, galewatch, is_stopped, kill_all, move, new_ports, succeeds, troubled


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with webhook() as target, running_cluster(tmp_path_factory.mktemp("five"), actuator=target.url) as five:
        yield five


def test_restarts_slow_down_but_never_end_and_a_sound_run_clears_the_count():
    backoff = children.Backoff()
    waits = [backoff.ended(now) for now in range(2000)]
    assert waits[:8] == [0.5, 0.5, 0.5, 1, 2, 4, 8, 8] and waits[-1] == 8
    backoff.started(3000)
    assert (backoff.ends(3001), backoff.ends(3000 + children.SOUND_RUN_S)) == (2000, 0)
    assert backoff.ended(4000) == 0.5


def test_a_process_that_keeps_failing_is_a_trouble_and_the_rest_of_its_machine_runs_on(cluster):
    log, ended = cluster.process("n2", "log"), set()

    def crash():
        with contextlib.suppress(LookupError, OSError):
            ended.add(pid := cluster.process("n2", "replicas"))
            os.kill(pid, signal.SIGKILL)
        return len(ended) > children.FAILING_ENDS

    eventually(crash, "several ends")
    troubled(cluster, "n2", "n2's replicas process has ended")
    assert cluster.process("n2", "log") == log
    cluster.wait_ready()


def test_a_twin_is_refused_even_while_the_real_machine_is_down(cluster, tmp_path):
    twin = Cluster(tmp_path / "twin")
    cluster.freeze("n3")
    shutil.copytree(cluster.folder / "data" / "n3", twin.folder / "data" / "n3")
    cluster.resume("n3")
    shutil.copytree(
        cluster.folder, twin.folder, ignore=shutil.ignore_patterns("data", "witness"), dirs_exist_ok=True
    )
    move(twin.folder, new_ports(["n3"]))
    try:
        twin.start("n3")
        troubled(twin, "n3", "is a second n3")
        cluster.kill("n3")
        drain(cluster, "h1")
        assert twin.http("GET", "/v1/head", on="n3")[0] == 503
        assert not twin.status("n3")["ready"]
        cluster.start("n3")
        cluster.wait_ready()
    finally:
        kill_all(twin)


def test_a_second_start_at_the_same_address_is_refused(cluster, tmp_path):
    refused = galewatch("node", cluster.folder, "n1", "--data", tmp_path)
    assert refused.returncode == 1 and "already in use" in refused.stderr
    assert cluster.status("n1")["node"] == "n1"


def test_the_local_switch_wants_the_secret_and_halts_a_machine_that_has_no_quorum(cluster, tmp_path):
    succeeds("machine", "bundle", "n1", tmp_path / "bundle", "-c", cluster.folder)
    settings = json.loads((tmp_path / "bundle" / "cluster.json").read_text())
    (tmp_path / "cluster.json").write_text(json.dumps(settings | {"secret": "a guess"}))
    assert "another secret" in galewatch("stop", "--local", "-c", tmp_path).stderr
    assert not is_stopped(cluster)

    for name in cluster.names[1:]:
        cluster.kill(name)
    halted = galewatch("stop", "--local", "-c", tmp_path / "bundle")
    assert halted.returncode == 1 and "the other machines may still act" in halted.stderr
    cluster.kill("n1")
    cluster.start("n1")
    troubled(cluster, "n1", "was told to stop the agent")
    with pytest.raises(LookupError):
        cluster.process("n1", "executor")

    for name in cluster.names[1:]:
        cluster.start(name)
    eventually(lambda: is_stopped(cluster), "the stop to be logged")
    eventually(
        lambda: b"was told to stop" not in cluster.http("GET", "/v1/status", on="n1")[1], "the halt to end"
    )
    succeeds("resume", "--placed-by", "the owner of n1", "-c", cluster.folder)
    drain(cluster, "h11")


def test_bundles_run_and_can_be_stopped_and_renewed_after_their_certificates_expire(tmp_path, monkeypatch):
    cluster = Cluster(tmp_path / "cluster")
    asyncio.run(cluster.init(small_inventory(), None, QUICK))
    monkeypatch.setattr(certificates, "LIFETIME", timedelta(days=1))
    write_cluster(cluster.folder, msgspec.structs.replace(load_cluster(cluster.folder), tls=True))
    token, began = cluster.access["token"], time.monotonic()

    def start_from_bundles():
        for name in cluster.names:
            write_bundle(LocalMachine.load(cluster.folder, name), tmp_path / name)
            cluster.start(name, tmp_path / name)
        cluster.wait_ready()

    try:
        start_from_bundles()
        start_s = time.monotonic() - began
        keys = [path.name for path in (tmp_path / "n1").glob("**/*.pem") if b"PRIVATE" in path.read_bytes()]
        assert keys == ["n1.pem"] and not (tmp_path / "n1" / "ca.key").exists()
        assert not any(token in path.read_text() for path in (tmp_path / "n1").glob("*.json"))
        assert "machine renew" in galewatch("status", "-c", cluster.folder).stdout
        (tmp_path / "empty.json").write_text(
            json.dumps(cluster.access | {"token": "", "ca": "cluster/ca.pem"})
        )
        assert "token is wrong" in galewatch("decisions", "-c", tmp_path / "empty.json").stderr

        # These must outlast a start, however slow this host is.
        kill_all(cluster)
        monkeypatch.setattr(certificates, "LIFETIME", timedelta(seconds=10 + 3 * start_s))
        prepare_certificates(cluster.folder, load_cluster(cluster.folder), renew=True)
        expires = certificates.expiry(LocalMachine.load(cluster.folder, "n1"))
        start_from_bundles()
        time.sleep(max(0, (expires - datetime.now(UTC)).total_seconds() + 2))
        assert "Stopped." in succeeds("stop", "--local", "-c", tmp_path / "n2")

        succeeds("machine", "renew", "-c", cluster.folder)
        kill_all(cluster)
        start_from_bundles()
        said = galewatch("status", "-c", cluster.folder).stdout
        assert "the owner of n" in said and "machine renew" not in said
    finally:
        kill_all(cluster)
