"""A short run on real processes, through the public commands."""

import os
import subprocess
import sys
from pathlib import Path

import galewatch
from galewatch_lab.chaos.disasters import DISASTERS
from galewatch_lab.chaos.repairs import REPAIRS
from galewatch_lab.check.record import LogRead, Record, load_faults, read_page
from tests.chaos.planted_bugs import BUGS, PACKAGE
from tests.chaos.verdicts import kept


def galewatch_command(*arguments):
    return subprocess.run(
        [sys.executable, "-m", "galewatch", *map(str, arguments)],
        env=os.environ | {"PYTHONPATH": str(Path(galewatch.__file__).parents[1])},
        capture_output=True,
        text=True,
        timeout=400,
    )


def log_lines(record):
    return (line for page in Record.load(record).log for line in read_page(page).splitlines())


def test_promises_hold_through_faults_and_a_damaged_record_is_caught(tmp_path):
    faults = [word for kind in ("wipe", "isolate") for word in ("--fault", kind)]
    run = galewatch_command(
        "chaos", tmp_path, "--scale", 0.02, "--duration", 25, "--churn", 10, "--json", *faults
    )
    verdict = kept(run)
    assert verdict["faults"].keys() == {"wipe", "isolate"}
    assert verdict["judged"].keys() >= {
        "BATCH_KEPT",
        "RUNS_ONCE",
        "ADMISSIBLE",
        "MINORITY_REFUSES",
        "REJOINS",
        "SCRIPTED",
    }

    target = tmp_path / "seen" / "target.jsonl"
    target.write_text(target.read_text() * 2)
    check = galewatch_command("check", tmp_path, "--workers", 1)
    assert check.returncode == 1
    assert "RUNS_ONCE" in check.stdout.rpartition("Broken: P2 ")[2]


def test_promises_hold_while_a_member_is_replaced_and_its_successor_is_watched(tmp_path):
    options = "--scale", 0.02, "--duration", 15, "--seed", 6, "--fault", "replace member", "--json"
    run = galewatch_command("chaos", tmp_path, *options)
    verdict = kept(run)
    assert verdict["faults"].keys() >= {"replace member", "die"}
    assert any(read.machine == "n6" and read.count for read in Record.load(tmp_path).all(LogRead))


def test_promises_hold_across_a_clean_restart_and_while_a_gate_hangs_and_names_change(tmp_path):
    faults = [word for kind in ("restart all", "stale names") for word in ("--fault", kind)]
    run = galewatch_command("chaos", tmp_path, "--scale", 0.02, "--duration", 45, "--json", *faults)
    verdict = kept(run, Record.load(tmp_path))
    assert verdict["faults"].keys() == {"restart all", "stale names"}
    assert any(b"probe-" in line and b'"hw_errors"' in line for line in log_lines(tmp_path))


def test_promises_hold_on_more_machines_than_hold_the_log(tmp_path):
    faults = [word for kind in ("kill process", "isolate") for word in ("--fault", kind)]
    run = galewatch_command(
        "chaos", tmp_path, "--nodes", 7, "--scale", 0.02, "--duration", 15, "--json", *faults
    )
    assert kept(run)["faults"].keys() == {"kill process", "isolate"}
    record = Record.load(tmp_path)
    assert len(record.run.log_machines) == 5
    assert {read.machine for read in record.all(LogRead) if read.count} == {f"n{n}" for n in range(1, 8)}


def test_an_unknown_fault_is_refused_before_anything_starts(tmp_path):
    run = galewatch_command("chaos", tmp_path / "record", "--fault", "flood")
    assert run.returncode != 0
    assert "no fault is called 'flood'" in run.stderr
    assert not (tmp_path / "record").exists()


def test_promises_hold_beside_a_twin_and_across_a_moved_actuator_and_a_restore(tmp_path):
    faults = [word for kind in ("twin", "move actuator", "restore") for word in ("--fault", kind)]
    run = galewatch_command("chaos", tmp_path, "--scale", 0.02, "--duration", 35, "--json", *faults)
    verdict = kept(run)
    assert verdict["faults"].keys() >= {"twin", "move actuator"}
    assert [fault.kind for fault in load_faults(tmp_path / "disasters" / "faults.jsonl")] == ["restore"]


def test_each_repair_and_disaster_has_a_bug_that_can_still_be_planted():
    assert BUGS.keys() == REPAIRS.keys() | DISASTERS.keys()
    for bug in BUGS.values():
        assert (PACKAGE / bug.path).read_text().count(bug.right) == 1, bug


def test_a_ladder_with_label_parameters_keeps_its_order_through_faults(tmp_path):
    faults = [word for kind in ("kill", "restart all") for word in ("--fault", kind)]
    run = galewatch_command(
        "chaos", tmp_path, "--scale", 0.02, "--duration", 45, "--runbook", "--json", *faults
    )
    judged = kept(run, Record.load(tmp_path))["judged"]
    assert judged.keys() >= {"ROUTED", "IN_TURN", "OLDEST_FIRST", "OUTCOME", "NEED_MET", "SCRIPTED"}
