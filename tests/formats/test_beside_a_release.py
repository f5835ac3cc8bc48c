"""Upgrades beside a real earlier release: one machine at a time from the one before, all at once from
older ones, and back from one that cannot finish."""

import asyncio
import itertools
import json
import os
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from tests.cluster import Cluster
from tests.formats import checks
from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port
from tests.formats.freeze_source import COMMIT, PACKAGE
from tests.formats.full_disk import start_with_no_room_for_seals
from tests.programs import eventually, released
from tests.system.repairs import drain, galewatch, is_stopped, kill_all

COMMITS = {
    "0.5.0": COMMIT,
    "0.6.0": "dab8d6b",
    "0.7.0": "e8d01a3",
    "0.8.0": "39ed4a0",
    "0.9.0": "7a7ddac6",
    "0.10.0": "7efb93b6",
}
PREVIOUS = "0.10.0"


@pytest.fixture
def folder(release, tmp_path, monkeypatch):
    with at_its_ports(f"{release}-killed", tmp_path) as unpacked:
        monkeypatch.chdir(unpacked)  # The archive's address leads there.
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


def terminate(cluster, name):
    os.kill(cluster.pid(name), signal.SIGTERM)
    os.waitid(os.P_PID, cluster.pid(name), os.WEXITED | os.WNOWAIT)
    cluster.kill(name)


@contextmanager
def under_load(cluster):
    """Sends numbered batches to one machine after another. It gives the values that were acknowledged."""
    acknowledged, is_over = [], threading.Event()

    def keep_sending():
        for number, name in enumerate(itertools.cycle(cluster.names), 1):
            if is_over.wait(0.02):
                return
            body = json.dumps({"ts": time.time(), "signal": "load", "host": "h0", "value": number}).encode()
            if cluster.http("POST", "/v1/events", body, on=name)[0] == 200:
                acknowledged.append(number)

    with ThreadPoolExecutor() as pool:
        sending = pool.submit(keep_sending)
        try:
            yield acknowledged
        finally:
            is_over.set()
        sending.result()


@pytest.mark.parametrize("release", [PREVIOUS])
def test_the_release_before_is_upgraded_one_machine_at_a_time_under_load(release, folder, target):
    told, drains = expected(folder), []
    with on(release, folder) as cluster:
        head = cluster.status()["head"]
        with under_load(cluster) as acknowledged:
            for name, host in zip(cluster.names, ("h25", "h35", "h48", "h58", "h65"), strict=True):
                terminate(cluster, name)
                cluster.start(name)
                cluster.usual = "n5" if name < "n3" else "n1"  # The release that decides serves.
                drains.append(drain(cluster, host))
            cluster.wait_ready()
        events = [line.get("event", {}) for line in cluster.lines(f"/v1/log?from={head}&limit=100000")]
        stored = Counter(event["value"] for event in events if event.get("signal") == "load")
        assert {stored[number] for number in acknowledged} == {1}
        checks.check_the_past(cluster, told)
        checks.check_tokens(cluster, told, release)
        assert not is_stopped(cluster) and all(one in cluster.decisions() for one in drains)
    check_that_it_decides_nothing(release, cluster, drains)
    check_that_no_action_ran_twice(folder, target)


@pytest.mark.parametrize("release", ["0.5.0", "0.8.0", "0.9.0"])
def test_an_older_release_is_upgraded_only_once_it_has_stopped_and_is_then_shut_out(release, folder, target):
    with on(release, folder) as cluster:
        terminate(cluster, "n1")
        files = {path: path.stat().st_mtime_ns for path in folder.glob("data/n1/**/*")}
        refusal = galewatch("node", folder, "n1")
        assert refusal.returncode and "Stop every machine" in refusal.stderr
        assert {path: path.stat().st_mtime_ns for path in folder.glob("data/n1/**/*")} == files
        cluster.usual = "n2"
        drains = [drain(cluster, "h25")]

        kill_all(cluster)
        with released(COMMITS[release]):
            cluster.start("n5")  # It has missed the upgrade.
        for name in cluster.names[:4]:
            cluster.start(name)
        eventually(lambda: cluster.status()["ready"], "the hand-over")
        drains.append(drain(cluster, "h35"))
        assert cluster.http("POST", "/v1/stop", b"{}", on="n5")[0] == 503 and not is_stopped(cluster)
        cluster.kill("n5")
        cluster.start("n5")
        cluster.wait_ready()
        checks.check_the_past(cluster, expected(folder))
    if release == "0.5.0":
        check_that_0_5_0_exits(cluster)
    else:
        check_that_it_decides_nothing(release, cluster, drains)
    check_that_no_action_ran_twice(folder, target)


def check_that_it_decides_nothing(release, cluster, drains):
    """One before 0.10.0 would take joined entries for damage, so it must not touch the log either."""

    def logs():
        return {path: path.read_bytes() for path in cluster.folder.glob("data/*/log/*.open*")}

    before = logs()
    try:
        with released(COMMITS[release]):
            for name in cluster.names:
                cluster.start(name)
        said(cluster, cluster.names, "the cluster has moved on to rules")
        assert cluster.http("GET", "/v1/decisions")[0] in (0, 503)
    finally:
        kill_all(cluster)
    assert release == PREVIOUS or logs() == before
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
    (broken / "sitecustomize.py").write_text(f"import os, sys\nif {PACKAGE!r} in sys.orig_argv: os._exit(3)")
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


@pytest.mark.parametrize("release", ["0.5.0", "0.7.0", PREVIOUS])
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
