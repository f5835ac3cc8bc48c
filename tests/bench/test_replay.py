"""`benchmarks/replay`, on the log of a small storm on a real cluster."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def python(*arguments):
    command = [sys.executable, "-m", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, cwd=ROOT)


def replay(*arguments):
    run = python("benchmarks.replay", *arguments)
    assert run.returncode == 0, run.stderr
    return run.stdout


def test_a_recorded_storm_is_tiled_played_through_each_part_and_raced(tmp_path):
    quick = "--reasoner-median", 0.2, "--reasoner-p99", 0.8
    bench = python(
        "galewatch", "bench", "hard-storm", "--scale", 0.02, "--duration", 15, *quick, "--keep", tmp_path
    )
    assert "promises=" in bench.stdout, bench.stderr
    recorded, tiled = tmp_path / "cluster/data/n1/log", tmp_path / "tiled"
    replay("tile", recorded, 3, tiled)

    small, large = (json.loads(replay("play", log, "gate")) for log in (recorded, tiled))
    for count in "events", "patches":
        assert large["counts"][count] == 3 * small["counts"][count] > 0
    assert large["counts"]["decisions"] > 2 * small["counts"]["decisions"] > 0  # The copies share budgets.

    arbiter = json.loads(replay("play", tiled, "arbiter"))
    assert arbiter["digests"] == large["digests"]
    shard = json.loads(replay("play", tiled, "shard", "--of", 4, "--number", 1))
    assert shard["counts"]["decisions"] == large["counts"]["decisions"]
    worker = json.loads(replay("play", tiled, "worker", "--of", 2))
    assert all(part["costs"]["storm, ms a second"] > 0 for part in (arbiter, shard, worker))

    # A variant that decides otherwise is named, and a true copy is not.
    variant = shutil.copytree(ROOT / "src/galewatch", tmp_path / "variant/galewatch")
    with (variant / "gate/decider/decider.py").open("a") as source:
        source.write("\nDecider.consider_due = lambda self: None\n")
    said = replay("race", recorded, "gate", ROOT / "src", ROOT / "src", variant.parent).splitlines()
    assert [line.split()[0] for line in said if "DIFFERS in decisions" in line] == [str(variant.parent)]
