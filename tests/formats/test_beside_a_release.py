"""Upgrades beside a real earlier release: one machine at a time, and back from one that cannot finish."""

import asyncio
import os
import signal
from contextlib import contextmanager

import pytest

from tests.cluster import Cluster
from tests.formats import checks
from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port
from tests.formats.freeze_source import COMMIT, PACKAGE
from tests.formats.full_disk import start_with_no_room_for_seals
from tests.programs import eventually, released
from tests.system.repairs import drain, galewatch, is_stopped, kill_all

COMMITS = {"0.5.0": COMMIT, "0.6.0": "dab8d6b", "0.7.0": "e8d01a3"}


@pytest.fixture(params=COMMITS)
def release(request):
    return request.param


@pytest.fixture
def folder(release, tmp_path):
    with at_its_ports(f"{release}-killed", tmp_path) as unpacked:
        yield unpacked


@pytest.fixture
def target(folder):
    with later_target(expected(folder), target_port(folder)) as server:
        yield server


@contextmanager
def on(release, folder):
    cluster = Cluster(folder)
    try:
        with released(COMMITS[release]):
            asyncio.run(cluster.start_all())
        yield cluster
    finally:
        kill_all(cluster)


def said(cluster, names, words):
    outputs = [cluster.folder.with_name(f"{name}.log") for name in names]
    eventually(lambda: all(words in output.read_text() for output in outputs), f"{names} to say {words!r}")


def check_that_no_action_ran_twice(folder, target):
    calls = [body for path, body in target.calls if path == "/execute"]
    ids = [call["id"] for call in (*expected(folder)["executed"], *calls)]
    assert len(ids) == len(set(ids))


def test_a_running_cluster_is_upgraded_one_machine_at_a_time_and_the_old_release_then_refuses(
    release, folder, target
):
    told, drains = expected(folder), []
    with on(release, folder) as cluster:
        for name, host in zip(cluster.names, ("h25", "h35", "h48", "h58", "h65"), strict=True):
            os.kill(cluster.pid(name), signal.SIGTERM)
            os.waitid(os.P_PID, cluster.pid(name), os.WEXITED | os.WNOWAIT)
            cluster.kill(name)
            cluster.start(name)
            # The side that has three members serves.
            cluster.usual = "n5" if name < "n3" else "n1"
            drains.append(drain(cluster, host))
        cluster.wait_ready()
        checks.check_the_past(cluster, told)
        checks.check_tokens(cluster, told)
        assert not is_stopped(cluster) and all(one in cluster.decisions() for one in drains)
    if release == "0.5.0":
        check_that_0_5_0_exits(cluster)
    else:
        check_that_it_decides_nothing(release, cluster, drains)
    check_that_no_action_ran_twice(folder, target)


def check_that_it_decides_nothing(release, cluster, drains):
    try:
        with released(COMMITS[release]):
            for name in cluster.names:
                cluster.start(name)
        said(cluster, cluster.names, "the cluster has moved on to rules")
        assert cluster.http("GET", "/v1/decisions")[0] in (0, 503)
    finally:
        kill_all(cluster)
    with started(cluster.folder) as again:
        assert all(one in again.decisions() for one in drains)


def check_that_0_5_0_exits(cluster):
    folder = cluster.folder
    files = {path: path.stat().st_mtime_ns for path in folder.glob("data/**/*")}
    with released(COMMIT):
        for name in cluster.names:
            refusal = galewatch("node", folder, name)
            assert refusal.returncode and f"{name}/lock" in refusal.stderr
    assert {path: path.stat().st_mtime_ns for path in folder.glob("data/**/*")} == files


@contextmanager
def only_two_members(cluster, _monkeypatch):
    for name in "n1", "n2":
        cluster.start(name)
    eventually(lambda: all(cluster.http("GET", "/v1/status", on=name)[0] for name in cluster.running), "both")
    yield


@contextmanager
def a_converter_that_fails(cluster, monkeypatch):
    broken = cluster.folder.with_name("broken")
    broken.mkdir()
    (broken / f"{PACKAGE}.py").write_text("raise SystemExit(3)")
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(broken))
        for name in cluster.names:
            cluster.start(name)
    said(cluster, cluster.names, "the converter ended with status 3")
    yield


@contextmanager
def three_disks_that_take_no_snapshot(cluster, _monkeypatch):
    """The other two convert, and vote."""
    names = "n1", "n3", "n5"
    before = set(cluster.folder.glob("data/*/seals/snapshot-*"))
    for name in cluster.names:
        start_with_no_room_for_seals(cluster, name) if name in names else cluster.start(name)
    said(cluster, names, "No space left")
    eventually(lambda: len(set(cluster.folder.glob("data/n[24]/seals/snapshot-*.zst")) - before) >= 2, "two")
    yield


@pytest.mark.parametrize(
    ("release", "hindrance"),
    [
        ("0.5.0", only_two_members),
        ("0.5.0", a_converter_that_fails),
        ("0.5.0", three_disks_that_take_no_snapshot),
        ("0.6.0", three_disks_that_take_no_snapshot),
        ("0.7.0", three_disks_that_take_no_snapshot),
    ],
)
def test_after_an_upgrade_that_cannot_finish_the_old_release_serves_again(
    release, folder, target, hindrance, monkeypatch
):
    told, cluster, seals = expected(folder), Cluster(folder), set(folder.glob("data/n[1-4]/seals/*.zst"))
    released(COMMITS[release])  # Skips the test, if it must, before anything has started.
    try:
        with hindrance(cluster, monkeypatch):
            eventually(lambda: cluster.http("GET", "/v1/status")[0], "the gateway to listen")
            assert cluster.http("GET", "/v1/decisions")[0] == 503
            kill_all(cluster)
    finally:
        kill_all(cluster)
    assert seals <= set(folder.glob("data/*/seals/*"))

    with on(release, folder) as cluster:
        checks.check_what_every_release_answers(cluster, told)
        assert not is_stopped(cluster)
        later = drain(cluster, "h25")
    with started(folder) as cluster:  # What the first try left in the log must not count now.
        checks.check_the_past(cluster, told)
        assert later in cluster.decisions() and cluster.ended(later) == "done"
        drain(cluster, "h35")
    check_that_no_action_ran_twice(folder, target)


def test_this_releases_commands_read_a_cluster_that_the_old_one_still_serves(
    release, folder, target, tmp_path
):
    with on(release, folder) as cluster:
        acts = [one["number"] for one in cluster.decisions() if one["outcome"] == "act"]
        for words in ("status",), ("status", "--json"), ("decisions",), ("why", acts[0]):
            ran = galewatch(*words, "-c", folder)
            assert (ran.returncode, ran.stderr) == (0, ""), words
        assert galewatch("backup", folder / "data" / "n1", tmp_path / "backup").returncode == 0
    ran = galewatch("recover", folder, "--data", tmp_path / "backup", "--yes")
    assert ran.returncode == 0 and "Lost:" not in ran.stdout
