"""The commands as a user runs them, against real clusters."""

import asyncio
import json
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from galewatch.cluster.config import ReasonerSettings
from galewatch.lab.bench.local import LocalCluster
from galewatch.lab.bench.ports import free_ports
from galewatch.lab.check.api import Inventory
from galewatch.lab.check.record import Execute, Record, load_faults, read_page

GALEWATCH = (sys.executable, "-m", "galewatch")
FLEET = ("--scale", "0.02", "--seed", "2")
QUICK = ("--reasoner-median", 0.2, "--reasoner-p99", 0.8, "--reasoner-error", 0)


def galewatch(*arguments, cwd=None):
    return subprocess.run([*GALEWATCH, *map(str, arguments)], capture_output=True, text=True, cwd=cwd)


def last_line(run):
    """Every promise was kept."""
    assert "promises=" in run.stdout, run.stdout + run.stderr
    line = dict(pair.split("=") for pair in run.stdout.splitlines()[-1].split())
    assert (run.returncode, line["promises"]) == (0, "kept"), run.stdout
    return line


def test_a_local_run_through_a_killed_leader_and_churn_is_checked_and_measured(tmp_path):
    run = galewatch(
        "bench",
        "leader-killed",
        *FLEET,
        *QUICK,
        "--duration",
        15,
        "--churn",
        20,
        "--json",
        "out.json",
        cwd=tmp_path,
    )
    line = last_line(run)
    assert line["missed"] == "0"
    assert int(line["required"]) >= 10
    assert int(line["leader_changes"]) >= 1
    figures = json.loads((tmp_path / "out.json").read_text())
    assert figures["change_ack"]["count"] > 200
    assert figures["change_ack"]["max"] is not None, "a change was never acknowledged"
    assert figures["cost"]["cpu_s_by_process"].keys() >= {"log", "gate", "replicas", "executor", "gateway"}
    assert [path.name for path in tmp_path.iterdir()] == ["out.json"]


def test_a_larger_cluster_with_tls_loses_a_whole_zone(tmp_path):
    options = ("--nodes", 10, "--tls", "--duration", 15, "--keep", tmp_path, "--json", tmp_path / "out.json")
    line = last_line(galewatch("bench", "zone-killed", *FLEET, *QUICK, *options))
    assert line["missed"] == "0"
    killed = [int(fault.machines[0][1:]) for fault in load_faults(tmp_path / "record/seen/faults.jsonl")]
    assert killed == [killed[0], killed[0] + 5]
    assert "https://" in (tmp_path / "cluster/client.json").read_text()
    figures = json.loads((tmp_path / "out.json").read_text())
    peaks = figures["cost"]["peaks"]
    assert (peaks["log"]["processes"], peaks["node"]["processes"]) == (5, 10)
    assert figures["harness"]["cpu_s"].keys() == {"load", "target", "watcher"}
    assert int(line["zone_rss_mb"]) > int(line["rss_mb"])


def test_separate_machines_with_tls_are_loaded_by_two_shards_and_checked_only_with_every_part(tmp_path):
    inventory = msgspec.json.decode(
        galewatch("bench-inventory", *FLEET, "--rollouts", 1).stdout, type=Inventory
    )
    target, duration = f"127.0.0.1:{free_ports(1)}", ("--duration", 15)

    async def run_all():
        async with LocalCluster(tmp_path / "cluster", nodes=6) as cluster:
            await cluster.init(inventory, f"http://{target}", ReasonerSettings(0.2, 0.8, 0))
            cluster.use_tls()
            await cluster.start_all()
            timing = (*duration, "--start-at", time.time() + 25)
            common = ("bench", "storm", *FLEET, "--rollouts", 1, "--client", cluster.client, *timing)
            commands = [
                (*common, "--target", target, "--shard", f"{n}/2", "--keep", tmp_path / f"shard{n}")
                for n in (1, 2)
            ] + [("bench-usage", name, cluster.pid(name), *timing) for name in cluster.names]
            with ThreadPoolExecutor(len(commands)) as pool:
                return list(pool.map(lambda command: galewatch(*command), commands))

    runs = asyncio.run(run_all())
    for run in runs:
        assert run.returncode == 0, run.stderr
    record, seen_by_second = tmp_path / "shard1/record", tmp_path / "shard2/record/seen"
    assert_refused(record, "shard 2")
    shutil.copytree(seen_by_second, record / "seen", dirs_exist_ok=True)
    (record / "usage").mkdir()
    for number, run in enumerate(runs[2:]):
        if number == 5:
            assert_refused(record, "needs one file for each of n1, n2")
        (record / "usage" / f"{number}.json").write_text(run.stdout)
    line = last_line(galewatch("bench-report", record))
    assert line["unscripted"] == "0"
    assert float(line["cores"]) > 0

    # Whichever shard sends a service's samples or its patches, a rollback replaces its instances.
    loaded = Record.load(record)
    rolled_back = {call.target for call in loaded.all(Execute) if call.kind == "rollback_deploy"}
    log = b"".join(map(read_page, loaded.log)).decode()
    assert len(rolled_back) >= 4
    assert set(re.findall(r'"id":"(s-\d+)-back-0"', log)) == rolled_back
    assert set(re.findall(r'"instance":"(s-\d+)-back-0"', log)) == rolled_back


def assert_refused(record, cause):
    run = galewatch("bench-report", record)
    assert (run.returncode, cause in run.stderr) == (2, True), run.stderr


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (("--shard", "3/2"), "is not I/N"),
        (("--shard", "1/2"), "need --client"),
        (("two-down", "--client", "c.json"), "needs a local cluster"),
        (("--client", "c.json", "--target", "nowhere"), "is not HOST:PORT"),
        (("--client", "missing.json", "--scale", "0.01"), "missing.json"),
        (("--client", "c.json", "--nodes", "10"), "shape a new cluster"),
        (("storm", "--duration", "5"), "does not fit"),
        (("--scale", "0.01", "--reasoner-median", "9"), "galewatch init failed"),
    ],
)
def test_a_wrong_command_line_names_its_cause_and_leaves_nothing(tmp_path, arguments, cause):
    run = galewatch("bench", *arguments, cwd=tmp_path)
    assert run.returncode == 2
    assert cause in run.stderr
    assert not list(tmp_path.iterdir())
