"""The scripts that replay public data, on a few made-up rows in the same formats."""

import json
import runpy
import sys
from pathlib import Path

EXAMPLES = Path(__file__).parents[2] / "examples"


def table(name, monkeypatch, capsys, *arguments):
    monkeypatch.setattr(sys, "argv", ["replay.py", *map(str, arguments)])
    runpy.run_path(str(EXAMPLES / name / "replay.py"), run_name="__main__")
    rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in capsys.readouterr().out.splitlines()]
    return {row[0]: row[1:] for row in rows}


def test_each_fault_of_a_trace_gets_one_fate(tmp_path, monkeypatch, capsys):
    faults = (
        ("a", 1, 9, "GPU"),
        ("a", 2, 3, "fan"),
        ("b", 4, 5, "GPU"),
        ("c", 8, 300, "GPU"),
        ("d", 320, 320, "GPU"),
    )
    events = [
        {"node_id": host, "event_time": day, "event_type": f"fault_{edge}", "fault_type": {"Class": what}}
        for host, start, end, what in faults
        for day, edge in ((start, "start"), (end, "end"))
    ]
    (tmp_path / "fault_trace.json").write_text(json.dumps(sorted(events, key=lambda e: e["event_time"])))
    found = table("infinitehbd", monkeypatch, capsys, tmp_path, "--rack-sizes", 400)
    assert [found[row] for row in ("Faults", "- drained at once", "Drains", "Undrains")] == [
        ["5"],
        *[["3"]] * 3,
    ]
    assert found["- began on a drained host"] == found["- missed: over in under 30 s"] == ["1"]


def test_actions_are_counted_inside_and_outside_the_labelled_windows(tmp_path, monkeypatch, capsys):
    for folder in "data/aws", "labels":
        (tmp_path / folder).mkdir(parents=True)
    rows = [f"2014-01-01 {n // 12:02}:{n % 12 * 5:02}:00,{900 if n in (10, 50) else 9}" for n in range(80)]
    (tmp_path / "data/aws/elb_request_count.csv").write_text("\n".join(["timestamp,value", *rows]))
    windows = {"aws/elb_request_count.csv": [["2014-01-01 00:30:00.000000", "2014-01-01 01:30:00.000000"]]}
    (tmp_path / "labels/combined_windows.json").write_text(json.dumps(windows))
    assert table("nab", monkeypatch, capsys, tmp_path)["All"] == ["1", "1", "2", "1", "2", "2"]
