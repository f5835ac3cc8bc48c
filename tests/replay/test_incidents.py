"""The script that replays incidents with a known cause, on one made-up incident in the same format."""

import gzip
import json
import subprocess
import sys
from pathlib import Path

SCRIPT = Path(__file__).parents[2] / "examples/incidents/replay.py"


def test_the_cause_is_rolled_back_and_its_dependant_is_not(tmp_path):
    graph, fault_ts = {"front": ["store"], "store": [], "other": []}, 1_000_000
    described = {
        "period_s": 60,
        "services": [{"id": name, "depends_on": its} for name, its in graph.items()],
        "normal": [[0, fault_ts]],
        "incidents": [{"fault_ts": fault_ts, "until_ts": fault_ts + 240, "cause": "store"}],
    }
    rows = [
        f"{ts},{name},latency_ms,{900 if ts > fault_ts and name != 'other' else 20}\n"
        for ts in range(fault_ts - 570, fault_ts + 240, 60)
        for name in graph
    ]
    (folder := tmp_path / "made-up").mkdir()
    (folder / "set.json").write_text(json.dumps(described))
    (folder / "samples.csv.gz").write_bytes(
        gzip.compress("".join(["ts,service,signal,value\n", *rows]).encode())
    )
    command = [sys.executable, SCRIPT, tmp_path, "--workers", "1"]
    total = subprocess.run(
        command, capture_output=True, text=True, check=True, timeout=120
    ).stdout.splitlines()[-1]
    assert " ".join(total.split()) == (
        "all cause named in 100% of 1 incidents;"
        " innocent rolled back 0 of 1 ( 0 undecided); guilty missed 0 of 1"
    )
