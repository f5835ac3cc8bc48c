"""The commands as a user runs them, against real clusters."""

import json
import subprocess
import sys

import pytest

from galewatch_lab.check.record import load_faults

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


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (("--shard", "3/2"), "is not I/N"),
        (("--shard", "1/2"), "need --client"),
        (("--client", "c.json", "--shard", "1/2"), "needs --meet"),
        (("--read-back", "0.1", "--program", sys.executable), "needs this build"),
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
