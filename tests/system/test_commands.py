"""`init`, `up` and `node`, as a user runs them."""

import asyncio
import json
import os
import signal
import subprocess
import sys

import psutil
import pytest

from galewatch.cluster.folder import write_file
from tests.cluster import QUICK, Cluster, samples, small_inventory
from tests.programs import eventually

GALEWATCH = sys.executable, "-m", "galewatch"


def init(tmp_path, *arguments):
    inventory = tmp_path / "inventory.json"
    inventory.write_text(json.dumps(small_inventory()))
    command = [*GALEWATCH, "init", tmp_path / "cluster", "--inventory", inventory, *arguments]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--nodes", "3"], "at least 5 machines"),
        (["--nodes", "5", "--name", "[east]"], "cannot name a cluster"),
        (["--node", "a=host"], "is not NAME=HOST:PORT"),
        ([f"--node=n{n}=127.0.0.1:{7000 + n}" for n in range(5)], "20 ports apart"),
        (["--nodes", "5", "--reasoner-median", "3", "--reasoner-p99", "1"], "at most its p99"),
        (["--nodes", "5", "--actuator", "ftp://example.test"], "actuator"),
        (["--nodes", "5", "--archive", "ftp://example.test/bucket"], "the archive must be"),
    ],
)
def test_init_names_the_cause_and_writes_nothing(tmp_path, arguments, cause):
    refused = init(tmp_path, *arguments)
    assert refused.returncode == 2 and cause in refused.stderr
    assert not (tmp_path / "cluster").exists()


def test_off_loopback_init_makes_certificates_and_never_overwrites(tmp_path):
    nodes = [f"--node=n{n}=m{n}.example.test:7100" for n in range(5)]
    assert init(tmp_path, *nodes).returncode == 0
    folder = tmp_path / "cluster"
    client = json.loads((folder / "client.json").read_text())
    assert (client["urls"]["n0"], client["ca"]) == ("https://m0.example.test:7100", "ca.pem")
    secrets = [folder / "ca.key", folder / "cluster.json", folder / "client.json", folder / "machines/n0.pem"]
    assert {path.stat().st_mode & 0o777 for path in secrets} == {0o600}
    assert "already holds a cluster" in init(tmp_path, *nodes).stderr


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_up_restarts_a_killed_process_and_takes_everything_with_it(tmp_path, ending):
    cluster = Cluster(tmp_path / "cluster")
    asyncio.run(cluster.init(small_inventory(), None, QUICK))
    up = psutil.Popen([*GALEWATCH, "up", cluster.folder], start_new_session=True)
    try:
        cluster.send(samples("hw_errors", 50, host="h5"), on="n1")
        for process in up.children(recursive=True):
            if "gate" in process.cmdline():
                process.kill()
        eventually(lambda: cluster.decisions(on="n2"), "a decision")
        processes = up.children(recursive=True)
        up.send_signal(ending)
        assert up.wait(60) == (0 if ending == signal.SIGTERM else -ending)
        eventually(lambda: not any(map(alive, processes)), "every process to end")
    except BaseException:
        os.killpg(up.pid, signal.SIGKILL)
        raise


def alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_init_makes_a_reasoner_that_does_not_err_and_keeps_passwords_out_of_cluster_json(tmp_path):
    assert init(tmp_path, "--nodes", "5", "--actuator", "http://ops:hunter2@127.0.0.1:9").returncode == 0
    written = (tmp_path / "cluster" / "cluster.json").read_text()
    assert json.loads(written)["reasoner"]["error"] == 0 and "hunter2" not in written


def test_a_replaced_file_is_synced_before_its_folder_is(tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.readlink(f"/proc/self/fd/{file}")))
    write_file(tmp_path / "cluster.json", b"{}")
    assert synced == [str(tmp_path / f"cluster.json.{os.getpid()}.draft"), str(tmp_path)]
