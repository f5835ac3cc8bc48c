"""Prints a row for each file that `galewatch bench --json` wrote, in this release or an older one.

    python benchmarks/tabulate.py RUN.json ...

A time is p50/p99/max. `new_hosts` and `drains` are times to decision, and end with how many there were.
"""

import json
import math
import sys
from pathlib import Path


def times(spread: dict | None, form: str = ".2f", factor: int = 1, counted: bool = False) -> str:
    if spread is None:
        return "-"
    values = (math.inf if spread[name] is None else spread[name] * factor for name in ("p50", "p99", "max"))
    return "/".join(format(value, form) for value in values) + f"({spread['count']})" * counted


def row(run: dict) -> dict[str, object]:
    decided, ingested, cost = run["decided"], run["ingested"], run["cost"]
    return {
        "promises": ",".join(run["broken"]) or "kept",
        "missed": f"{decided['missed']}/{decided['required']}",
        "wrong": f"{decided['wrong']}/{decided['look_alikes']}",
        "late": f"{decided['late_share'] or 0:.3f}",
        "no_cause": decided["unscripted"],
        "decision_s": times(decided["time"]),
        "peak_s": times(decided["time_at_peak"]),
        "fast_s": times(decided["time_on_fast_series"]),
        "new_hosts_s": times(decided.get("time_on_new_hosts"), counted=True),
        "drains_s": times(decided["time_by_kind"].get("drain_host"), counted=True),
        "calls": f"{run['reasoner_calls_per_required'] or 0:.2f}",
        "cores": f"{sum(cost['cpu_s_by_process'].values()) / run['plan']['workload']['duration_s']:.2f}",
        "events_per_s": round(ingested["events_per_s"]),
        "events_per_cpu_s": round(cost["events_per_cpu_s"]),
        "ready": f"{run['ready_share']:.4f}",
        "change_ms": times(run.get("change_ack"), ".0f", 1000),
        "ack_ms": times(ingested["ack"], ".0f", 1000),
        "gap_s": f"{ingested['longest_gap_s']:.2f}",
        "prefix_ms": times(decided["prefix_age"], ".0f", 1000),
        "elections": run["leader_changes"],
        "rss_mb": round(cost["peak_rss_bytes"] / 1e6),
        "busiest": f"{cost.get('busiest_thread')}:{cost.get('busiest_thread_share', 0):.2f}",
        "gauge_ms": round(1000 * (cost.get("gauge_s") or 0)),
        "disk_bytes": f"{cost['disk_bytes_per_event']:.1f}",
    }


if __name__ == "__main__":
    paths = [Path(name) for name in sys.argv[1:]]
    rows = {path.stem: row(json.loads(path.read_text())) for path in paths if path.exists()}
    print("run", *next(iter(rows.values()), {}))
    for path in paths:
        print(path.stem, *rows.get(path.stem, {"": "did not finish"}).values())
