import contextlib
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from tests.cluster import running_cluster, webhook
from tests.programs import eventually

ALL = "n1", "n2", "n3", "n4", "n5"


@contextlib.contextmanager
def planting(folder):
    shutil.copy(Path(__file__).with_name("planted.py"), folder / "sitecustomize.py")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        yield


@pytest.fixture(scope="module", params=[0, 2], ids=["one process", "two shards"])
def shards(request):
    return request.param


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, shards):
    """Its gates seal every second, and put four rows in a chunk."""
    folder = tmp_path_factory.mktemp("seals")
    (folder / "archive").mkdir()
    options = "--archive", folder / "archive"
    with (
        mock.patch.dict(os.environ, GALEWATCH_PROCESSES=f"shards={shards}"),
        planting(folder),
        webhook() as target,
        running_cluster(folder, actuator=target.url, extra=options) as running,
    ):
        running.target, running.plants = target, folder
        yield running


def order(cluster, target, reason="", kind="drain_host"):
    prefix = cluster.json("GET", "/v1/head")["position"]
    fields = {"kind": kind, "target": target, "prefix": prefix, "reason": reason, "override_hold_down": True}
    return {"key": os.urandom(8).hex(), **fields}


def decide(cluster, target, reason="", kind="drain_host", on=None):
    return cluster.json("POST", "/v1/actions", order(cluster, target, reason, kind), on=on)


def gate_of(cluster, name):
    return cluster.status(name)["gate"] or {}


def await_seal(cluster):
    """One that covers all that has happened so far, and that every running gate has passed."""
    head = cluster.json("GET", "/v1/head")["position"]
    for name in set(ALL).intersection(cluster.running):
        eventually(lambda on=name: gate_of(cluster, on).get("saved_position", 0) > head, "a seal")
        eventually(lambda on=name: gate_of(cluster, on).get("history_complete"), "a whole history")


@contextlib.contextmanager
def stopped(cluster, *names):
    for name in names:
        cluster.kill(name)
    yield
    for name in names:
        cluster.start(name)
    cluster.wait_ready()
