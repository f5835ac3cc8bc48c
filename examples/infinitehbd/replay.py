"""Replays InfiniteHBD's 348 days of host faults under the default policy, and prints a table.

    python examples/infinitehbd/replay.py FOLDER_WITH_fault_trace.json

The trace is from github.com/stepfun-ai/InfiniteHBD-Trace (Apache-2.0): Shou et al., InfiniteHBD, SIGCOMM
2025. It says when each fault began and ended, and has no metrics, racks or services. So those are made up:

- A host reports `hw_errors` every 10 s: 50 while it has a fault, and otherwise 0. Only the three samples
  after each change are sent, since the rest change nothing, and `unknown_after_s` is raised to match.
- The 400 hosts are dealt into racks at random, and each runs one instance of one service.
"""

import argparse
import json
import math
import random
import statistics
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy

HOSTS = 400
DAY_S = 86_400
SAMPLE_EVERY_S = 10
SAMPLES = 3
LAG_S = SAMPLES * SAMPLE_EVERY_S
"""The longest that a condition trails the truth."""


class Fault(NamedTuple):
    host: str
    start: float
    end: float


def read_faults(folder):
    faults, begun = [], defaultdict(list)
    for event in json.loads((folder / "fault_trace.json").read_bytes()):
        key, at = (event["node_id"], *event["fault_type"].values()), event["event_time"] * DAY_S
        if event["event_type"] == "fault_start":
            begun[key].append(at)
        else:
            faults.append(Fault(event["node_id"], begun[key].pop(0), at))
    return faults + [Fault(key[0], start, math.inf) for key, starts in begun.items() for start in starts]


def make_inventory(faults, rack_size):
    hosts = sorted({fault.host for fault in faults})
    hosts += [f"faultless-{number}" for number in range(HOSTS - len(hosts))]
    random.Random(0).shuffle(hosts)
    return Inventory(
        [Host(host, f"rack-{number // rack_size}") for number, host in enumerate(hosts)],
        [Tenant("research")],
        [Service("training", "gpu", "research", tuple(hosts), "v1")],
    )


def is_faulty(faults, host, start, end):
    return any(fault.host == host and fault.start <= end and start < fault.end for fault in faults)


def replay(faults, rack_size):
    policy = msgspec.structs.replace(parse_policy(default_policy_text()), unknown_after_s=1000 * DAY_S)
    rehearsal = Rehearsal(
        policy, make_inventory(faults, rack_size), start=0, reasoner=ReasonerSettings(error=0.05)
    )
    reporting = defaultdict(set)
    for host, *changes in faults:
        for change in filter(math.isfinite, changes):
            for step in range(SAMPLES):
                reporting[(math.ceil(change / SAMPLE_EVERY_S) + step) * SAMPLE_EVERY_S].add(host)
    for at, hosts in sorted(reporting.items()):
        rehearsal.run_until(at)
        rehearsal.send(
            [Event(at, "hw_errors", host=h, value=50 * is_faulty(faults, h, at, at)) for h in sorted(hosts)]
        )
    rehearsal.run_until(rehearsal.time + 7200)
    return rehearsal


def fate(fault, decisions):
    """What became of one fault, and how long after its start the drain committed."""
    own = [decision for decision in decisions if decision.subject == fault.host]
    before = [d.kind for d in own if d.outcome == "act" and d.time <= fault.start]
    during = [d for d in own if d.kind == "drain_host" and fault.start < d.time <= fault.end + LAG_S]
    drain = next((d for d in during if d.outcome == "act"), None)
    if before[-1:] == ["drain_host"]:
        return "began on a drained host", None
    if drain:
        waited = any(d.outcome == "blocked" and d.number < drain.number for d in during)
        return "drained after a rule held it back" if waited else "drained at once", drain.time - fault.start
    if fault.end - fault.start < LAG_S:
        return f"missed: over in under {LAG_S} s", None
    refusals = [d for d in own if d.kind == "drain_host" and d.time <= fault.end]
    return "missed: blocked until it ended" if refusals and refusals[
        -1
    ].outcome == "blocked" else "missed: other", None


FATES = (
    "drained at once",
    "drained after a rule held it back",
    "began on a drained host",
    f"missed: over in under {LAG_S} s",
    "missed: blocked until it ended",
    "missed: other",
)


def measure(faults, rack_size):
    started = time.monotonic()
    rehearsal = replay(faults, rack_size)
    took_s, decisions = time.monotonic() - started, rehearsal.decisions
    fates = [fate(fault, decisions) for fault in faults]
    counts, delays = Counter(name for name, _ in fates), [s for name, s in fates if name == FATES[0]]
    drains, undrains = (
        [d for d in decisions if d.action and d.kind == k] for k in ("drain_host", "undrain_host")
    )
    blocked = Counter(d.rule for d in decisions if d.outcome == "blocked")
    return {
        "Faults": len(faults),
        **{f"- {name}": counts[name] for name in FATES},
        "Drains": len(drains),
        f"- with no fault in the {LAG_S} s before": sum(
            not is_faulty(faults, d.subject, d.time - LAG_S, d.time) for d in drains
        ),
        "Undrains": len(undrains),
        f"- during a fault over {LAG_S} s old": sum(
            any(f.host == d.subject and f.start + LAG_S < d.time < f.end for f in faults) for d in undrains
        ),
        "Blocked decisions": blocked.total(),
        **{
            f"- {rule}": blocked[rule]
            for rule in ("rack_budget", "fleet_budget", "hold_down", "attempts", "unfinished")
        },
        "Dismissed or escalated": sum(d.outcome in ("no_action", "escalated") for d in decisions),
        "Pages": len(rehearsal.pages),
        "Fault to drain, if at once: median (s)": f"{statistics.median(delays):.0f}",
        "Fault to drain, if at once: longest (s)": f"{max(delays):.0f}",
        "Time to replay (s)": f"{took_s:.0f}",
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rack-sizes", type=int, nargs="+", default=[8, 20, 40])
    options = parser.parse_args()
    faults = read_faults(options.folder)
    columns = [measure(faults, size) for size in options.rack_sizes]
    print("| |", " | ".join(f"racks of {size}" for size in options.rack_sizes), "|")
    print("|---" + "|--:" * len(columns) + "|")
    for row in columns[0]:
        print(f"| {row} |", " | ".join(str(column[row]) for column in columns), "|")


if __name__ == "__main__":
    main()
