"""What the tests of repairs do as an operator would."""

import json
import shutil
import subprocess
import sys

from galewatch.cluster.config import PORTS_PER_MACHINE, ZONES
from galewatch_lab.bench.ports import free_ports
from tests.cluster import samples
from tests.programs import eventually


def galewatch(*words, typed=""):
    command = [sys.executable, "-m", "galewatch", *map(str, words)]
    return subprocess.run(command, capture_output=True, text=True, input=typed, timeout=120)


def succeeds(*words, typed=""):
    done = galewatch(*words, typed=typed)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def new_ports(names):
    first = free_ports(ZONES * PORTS_PER_MACHINE)
    return {name: first + number * PORTS_PER_MACHINE for number, name in enumerate(names)}


def move(folder, ports):
    """Edits a copy of a cluster's folder, so that these machines are at other ports."""
    settings, client = (json.loads((folder / name).read_text()) for name in ("cluster.json", "client.json"))
    for machine in settings["machines"]:
        machine["port"] = ports.get(machine["name"], machine["port"])
        client["urls"][machine["name"]] = f"http://127.0.0.1:{machine['port']}"
    (folder / "cluster.json").write_text(json.dumps(settings))
    (folder / "client.json").write_text(json.dumps(client))


def drain(cluster, host):
    """Makes a host faulty, and returns the decision once its drain is done."""
    cluster.send(samples("hw_errors", 50, host=host))
    decision = cluster.decided("drain_host", host)
    assert cluster.ended(decision) == "done"
    return decision


def is_stopped(cluster):
    return cluster.json("GET", "/v1/controls")["stop"] is not None


def troubled(cluster, name, words):
    """Waits until a machine's status has a trouble with these words in it."""
    return eventually(lambda: words in cluster.http("GET", "/v1/status", on=name)[1].decode(), words)


def kill_all(cluster):
    for name in cluster.running:
        cluster.kill(name)


def put_back(snapshot, folder, name):
    """One machine's files. A snapshot keeps the inode by which a member knows its folder, so that stays."""
    for path in (folder / "data" / name).rglob("*"):
        if path.is_file() and path.name != "identity":
            path.unlink()
    but_identity = shutil.ignore_patterns("identity")
    shutil.copytree(snapshot / "data" / name, folder / "data" / name, dirs_exist_ok=True, ignore=but_identity)
    shutil.copy(snapshot / "witness" / name, folder / "witness" / name)
