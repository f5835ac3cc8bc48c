"""Every kind of process hangs for good, under load."""

import os
import subprocess
import sys

from galewatch_lab.check.record import Fault, Record
from tests.chaos.test_chaos import kept

SOONER = """
from galewatch.watchdog import pulse

pulse.USUAL, pulse.HEAVY = (one._replace(blocked_s=16) for one in (pulse.USUAL, pulse.HEAVY))
"""
"""A hang still outlasts the 15 s in which a decision is due."""


def test_each_kind_of_process_that_hangs_is_replaced_and_paged_and_promises_hold(tmp_path):
    (tmp_path / "sitecustomize.py").write_text(SOONER)
    options = "--scale", "0.02", "--duration", "110", "--overload", "1", "--fault", "hang", "--json"
    run = subprocess.run(
        [sys.executable, "-m", "galewatch", "chaos", record := tmp_path / "record", *options],
        env=os.environ
        | {"PYTHONPATH": str(tmp_path), "GALEWATCH_PROCESSES": "shards=1,deciders=2,workers=2,gateways=2"},
        capture_output=True,
        text=True,
        timeout=600,
    )
    assert kept(run)["judged"].keys() >= {"SLOT_CLOSES", "NEED_DECIDED", "REJOINS"}
    assert {fault.detail for fault in Record.load(record).all(Fault)} == {
        *("log", "gate", "dealer", "shard #1", "decider #1", "commons", "executor"),
        *("replicas", "replicas #1", "cache", "gateway", "gateway #1"),
    }
    pages = (record / "seen" / "pager.jsonl").read_text()
    for process in "log", "gate", "worker", "gateway", "executor", "cache":
        assert f"trouble {process}_silent" in pages
