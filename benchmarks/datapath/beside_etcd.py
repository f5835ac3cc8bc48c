"""The log beside etcd, on one host, one after the other. It needs `etcd` and `pip install grpcio`.

    taskset -c 0-15 python benchmarks/datapath/beside_etcd.py top --rounds 3
    taskset -c 0-15 python benchmarks/datapath/beside_etcd.py paced killed frozen --rounds 3

In each round etcd runs and then Galewatch, on a fresh seed. Galewatch's side is `galewatch bench`, so the
gate and all replicas run, and a broken promise stops the script. The last lines give all rounds' figures.
"""

import argparse
import json
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import etcd

ETCD_IN_FLIGHT = (1024, 2048, 4096)
"""Puts in flight. etcd's top rate is the best of these. With 8,192 it answers that they are too many."""
ETCD_PROCESSES = 4
ROLES = "gateway", "log", "gate", "replicas"
FLOODS = {"json": ["--rate=10000000"], "columns": ["--rate=12000000", "--columns"]}

_said: dict[str, dict[str, list[object]]] = defaultdict(lambda: defaultdict(list))


def top(options: argparse.Namespace) -> None:
    """etcd's first run on a fresh host is slow, so one that does not count goes first."""
    _etcd(options, seconds=5, processes=ETCD_PROCESSES, in_flight=max(options.in_flight) // ETCD_PROCESSES)
    tries = {
        count: _etcd(options, processes=ETCD_PROCESSES, in_flight=count // ETCD_PROCESSES)
        for count in options.in_flight
    }
    best = max(tries.values(), key=lambda puts: puts.events)
    etcd_per_s = best.events / best.seconds
    _say(
        "top etcd",
        million_per_s=round(etcd_per_s / 1e6, 2),
        cpu_s_per_million=round(best.cpu_s / best.events * 1e6, 2),
        bytes_per_event=round(best.disk_bytes / best.events),
        **{f"with_{count}": round(puts.events / puts.seconds / 1e6, 2) for count, puts in tries.items()},
    )
    for form in options.forms:
        line, figures = _ours(options, "throughput", f"--duration={options.seconds}", *FLOODS[form])
        _say(
            f"top {form}",
            million_per_s=round(float(line["events_per_s"]) / 1e6, 2),
            times_etcd=round(float(line["events_per_s"]) / etcd_per_s, 2),
            **_costs(line, figures),
        )


def paced(options: argparse.Namespace) -> None:
    puts = _etcd(options, processes=1, in_flight=10, events_per_s=60_000)
    cpu_s_per_million = round(puts.cpu_s / puts.events * 1e6, 1)
    p50_ms, p99_ms = (round(puts.ack_ms(share), 1) for share in (0.5, 0.99))
    _say("paced etcd", ack_p50_ms=p50_ms, ack_p99_ms=p99_ms, cpu_s_per_million=cpu_s_per_million)
    line, figures = _ours(options, "ordinary", f"--duration={options.seconds}")
    p50_ms = round(1000 * figures["ingested"]["ack"]["p50"], 1)
    _say("paced json", ack_p50_ms=p50_ms, ack_p99_ms=line["ack_p99_ms"], **_costs(line, figures))


def killed(options: argparse.Namespace) -> None:
    _gap(options, "killed", signal.SIGKILL)


def frozen(options: argparse.Namespace) -> None:
    _gap(options, "frozen", signal.SIGSTOP)


def _gap(options: argparse.Namespace, how: str, strike: signal.Signals) -> None:
    """Galewatch's leader is struck in a storm, at ten times the rate at which etcd's is."""
    puts = _etcd(options, processes=1, in_flight=10, events_per_s=60_000, strike=strike, seconds=10)
    _say(f"{how} etcd", gap_s=round(puts.gap_s, 2))
    line, _ = _ours(options, f"leader-{how}", "--duration=15")
    _say(f"{how} json", **{name: line[name] for name in ("gap_s", "leader_changes", "promises")})


def _etcd(options: argparse.Namespace, seconds: float | None = None, **load) -> etcd.Puts:
    with tempfile.TemporaryDirectory(dir=".") as folder:
        return etcd.measure(options.etcd, Path(folder), seconds or options.seconds, **load)


def _ours(options: argparse.Namespace, *arguments: str) -> tuple[dict[str, str], dict]:
    with tempfile.NamedTemporaryFile() as report:
        command = [sys.executable, "-m", "galewatch", "bench", *arguments, f"--seed={options.seed}"]
        run = subprocess.run([*command, f"--json={report.name}"], capture_output=True, text=True)
        if run.returncode:
            sys.exit(run.stdout + run.stderr)
        return dict(pair.split("=") for pair in run.stdout.splitlines()[-1].split()), json.load(report)


def _costs(line: dict[str, str], figures: dict) -> dict[str, object]:
    cost, total = figures["cost"], 1e6 / float(line["events_per_cpu_s"])
    by_role = cost["cpu_s_by_process"]
    return {
        "cpu_s_per_million": round(total, 2),
        **{role: round(total * by_role[role] / sum(by_role.values()), 2) for role in ROLES},
        "bytes_per_event": round(cost["disk_bytes_per_event"], 1),
        **{name: line[name] for name in ("ready", "missed", "leader_changes", "promises")},
    }


def _say(what: str, **figures: object) -> None:
    print(what, *(f"{name}={value}" for name, value in figures.items()), flush=True)
    for name, value in figures.items():
        _said[what][name].append(value)


if __name__ == "__main__":
    parts = {part.__name__: part for part in (top, paced, killed, frozen)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", default=list(parts))
    parser.add_argument("--etcd", default="etcd", help="the program")
    parser.add_argument("--in-flight", type=int, nargs="+", default=ETCD_IN_FLIGHT, help="etcd's puts")
    parser.add_argument("--forms", nargs="*", choices=FLOODS, default=list(FLOODS), help="for top")
    parser.add_argument("--seconds", type=float, default=20, help="of each top and paced run")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="the first round's")
    chosen = parser.parse_args()
    if unknown := set(chosen.parts) - set(parts):
        parser.error(f"no such part: {', '.join(sorted(unknown))}")
    for _ in range(chosen.rounds):
        began = time.monotonic()
        for name in chosen.parts:
            parts[name](chosen)
        _say("round", seed=chosen.seed, took_s=round(time.monotonic() - began))
        chosen.seed += 1
    if chosen.rounds > 1:
        print()
        for what, figures in _said.items():
            print(what, *(f"{name}={','.join(map(str, values))}" for name, values in figures.items()))
