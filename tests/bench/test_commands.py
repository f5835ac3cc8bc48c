"""The commands as a user runs them, against real clusters."""

import asyncio
import json
import re
import shutil
import subprocess
import sys
import time

import msgspec
import pytest

from galewatch.cluster.config import ReasonerSettings
from galewatch.lab.bench.local import LocalCluster
from galewatch.lab.bench.ports import free_ports
from galewatch.lab.check.api import Inventory

GALEWATCH = (sys.executable, "-m", "galewatch")
FLEET = ("--scale", "0.02", "--seed", "2")


def galewatch(*arguments, cwd=None):
    return subprocess.run([*GALEWATCH, *map(str, arguments)], capture_output=True, text=True, cwd=cwd)


def last_line(run):
    """Every promise was kept, but that a busy host may have made an action late."""
    assert "promises=" in run.stdout, run.stdout + run.stderr
    line = dict(pair.split("=") for pair in run.stdout.splitlines()[-1].split())
    assert re.fullmatch(r"(NEED_MET:\d+)?", line.get("broken", "")), run.stdout
    assert (run.returncode, line["promises"]) == ((1, "BROKEN") if "broken" in line else (0, "kept"))
    return line


def test_a_local_run_through_a_killed_leader_and_churn_is_checked_and_measured(tmp_path):
    quick = ("--reasoner-median", 0.2, "--reasoner-p99", 0.8, "--reasoner-error", 0)
    run = galewatch(
        "bench",
        "leader-killed",
        *FLEET,
        *quick,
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


def test_shards_are_checked_together_and_not_without_each_other(tmp_path):
    inventory = msgspec.json.decode(galewatch("bench-inventory", *FLEET).stdout, type=Inventory)
    target = f"127.0.0.1:{free_ports(1)}"

    async def run_shards():
        async with LocalCluster(tmp_path / "cluster") as cluster:
            await cluster.init(inventory, f"http://{target}", ReasonerSettings(0.2, 0.8, 0))
            await cluster.start_all()
            common = ("bench", *FLEET, "--duration", 3, "--client", cluster.client, "--target", target)
            common += ("--start-at", time.time() + 12)
            return await asyncio.gather(
                *(
                    asyncio.to_thread(
                        galewatch, *common, "--shard", f"{n}/2", "--keep", tmp_path / f"shard{n}"
                    )
                    for n in (1, 2)
                )
            )

    for run in asyncio.run(run_shards()):
        assert run.returncode == 0, run.stderr
    record = tmp_path / "shard1" / "record"
    alone = galewatch("bench-report", record)
    assert alone.returncode == 2
    assert "shard 2" in alone.stderr
    shutil.copytree(tmp_path / "shard2" / "record" / "seen", record / "seen", dirs_exist_ok=True)
    assert last_line(galewatch("bench-report", record))["unscripted"] == "0"


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (("--shard", "3/2"), "is not I/N"),
        (("--shard", "1/2"), "need --client"),
        (("two-down", "--client", "c.json"), "needs a local cluster"),
        (("--client", "c.json", "--target", "nowhere"), "is not HOST:PORT"),
        (("--client", "missing.json", "--scale", "0.01"), "missing.json"),
        (("storm", "--duration", "5"), "does not fit"),
        (("--scale", "0.01", "--reasoner-median", "9"), "galewatch init failed"),
    ],
)
def test_a_wrong_command_line_names_its_cause_and_leaves_nothing(tmp_path, arguments, cause):
    run = galewatch("bench", *arguments, cwd=tmp_path)
    assert run.returncode == 2
    assert cause in run.stderr
    assert not list(tmp_path.iterdir())
