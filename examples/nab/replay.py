"""Replays NAB's CloudWatch series under `policy.yaml`, and prints what it did beside the labelled anomalies.

    python examples/nab/replay.py FOLDER_WITH_data_AND_labels

The series and their anomaly windows are from github.com/numenta/NAB (MIT, Numenta Inc.). Its labellers marked
anomalies, not the right action. Each file becomes one host, and its name chooses its signal.
"""

import argparse
import csv
import json
from collections import defaultdict
from datetime import UTC, datetime
from pathlib import Path

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.policy.inventory import Host, Inventory
from galewatch.policy.parse import parse_policy

SIGNALS = {
    "rds_cpu": "db_cpu_percent",
    "cpu": "cpu_percent",
    "grok_asg": "cpu_percent",
    "disk_write": "disk_write_bytes",
    "network": "network_in_bytes",
    "request_count": "requests",
    "request_latency": "request_latency",
}
"""By the first of these that a file's name contains."""


def seconds(text):
    return datetime.fromisoformat(text).replace(tzinfo=UTC).timestamp()


def read_series(folder):
    """Events by their time, and each host's anomaly windows."""
    labels = json.loads((folder / "labels/combined_windows.json").read_bytes())
    events, windows = defaultdict(list), {}
    for path in sorted(folder.glob("data/*/*.csv")):
        if signal := next((SIGNALS[part] for part in SIGNALS if part in path.stem.lower()), None):
            windows[path.stem] = [[*map(seconds, pair)] for pair in labels[f"{path.parent.name}/{path.name}"]]
            for row in csv.DictReader(path.read_text().splitlines()):
                at = seconds(row["timestamp"])
                events[at].append(Event(at, signal, host=path.stem, value=float(row["value"])))
    return events, windows


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--policy", type=Path, default=Path(__file__).with_name("policy.yaml"))
    options = parser.parse_args()
    policy, (events, windows) = parse_policy(options.policy.read_bytes()), read_series(options.folder)
    inventory = Inventory([Host(host, "aws") for host in windows], [], [])
    rehearsal = Rehearsal(policy, inventory, min(events), ReasonerSettings(error=0.05))
    for at, batch in sorted(events.items()):
        rehearsal.run_until(at)
        rehearsal.send(batch)
    rehearsal.run_until(rehearsal.time + 60)

    rows = {}
    for host, spans in windows.items():
        own = [decision for decision in rehearsal.decisions if decision.subject == host]
        taken = [d.time for d in own if d.action and not policy.actions[d.kind].undoes]
        rows[host] = [
            len(spans),
            sum(any(start <= at <= end for at in taken) for start, end in spans),
            len(taken),
            sum(not any(start <= at <= end for start, end in spans) for at in taken),
            sum(d.outcome == "act" for d in own) - len(taken),
            sum(d.outcome == "blocked" for d in own),
        ]
    rows["All"] = [*map(sum, zip(*rows.values(), strict=True))]
    print("| Series | Windows | With an action | Actions | Outside a window | Undos | Blocked |")
    print("|---" + "|--:" * 6 + "|")
    for host, row in rows.items():
        print(f"| {host} |", " | ".join(map(str, row)), "|")


if __name__ == "__main__":
    main()
