"""The log beside etcd, on one host, one after the other. It needs `etcd` and `pip install grpcio`.

    taskset -c 0-15 python benchmarks/datapath/beside_etcd.py [top] [paced] [killed] [frozen]

Galewatch's side is `galewatch bench`, so the gate and all replicas run, and every promise is checked.
"""

import argparse
import json
import secrets
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import etcd

ETCD_IN_FLIGHT = (16, 64, 256, 1024)
"""Puts in flight. etcd's top rate is the best of these."""
ETCD_PROCESSES = 4


def top(options: argparse.Namespace) -> None:
    tries = {
        count: _etcd(options, processes=ETCD_PROCESSES, in_flight=count // ETCD_PROCESSES)
        for count in options.in_flight
    }
    best = max(tries.values(), key=lambda puts: puts.events)
    etcd_per_s = best.events / best.seconds
    _say(
        "top etcd",
        events_per_s=round(etcd_per_s),
        cpu_s_per_million=round(best.cpu_s / best.events * 1e6, 2),
        bytes_per_event=round(best.disk_bytes / best.events),
        **{f"with_{count}": round(puts.events / puts.seconds) for count, puts in tries.items()},
    )
    for form, flags in ("json", ["--rate=6000000"]), ("columns", ["--rate=8000000", "--columns"]):
        line, figures = _ours(options, "throughput", f"--duration={options.seconds}", *flags)
        _say(
            f"top {form}",
            events_per_s=line["events_per_s"],
            times_etcd=round(float(line["events_per_s"]) / etcd_per_s, 2),
            **_costs(line, figures),
        )


def paced(options: argparse.Namespace) -> None:
    puts = _etcd(options, processes=1, in_flight=10, events_per_s=60_000, seconds=2 * options.seconds)
    cpu_s_per_million = round(puts.cpu_s / puts.events * 1e6, 1)
    _say("paced etcd", ack_p99_ms=round(puts.ack_p99_ms, 1), cpu_s_per_million=cpu_s_per_million)
    line, figures = _ours(options, "ordinary", f"--duration={2 * options.seconds}")
    _say("paced json", ack_p99_ms=line["ack_p99_ms"], **_costs(line, figures))


def killed(options: argparse.Namespace) -> None:
    _gap(options, "killed", signal.SIGKILL)


def frozen(options: argparse.Namespace) -> None:
    _gap(options, "frozen", signal.SIGSTOP)


def _gap(options: argparse.Namespace, how: str, strike: signal.Signals) -> None:
    """Galewatch's leader is struck in a storm, at ten times the rate at which etcd's is."""
    puts = _etcd(options, processes=1, in_flight=10, events_per_s=60_000, strike=strike)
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
    cost = figures["cost"]
    return {
        "cpu_s_per_million": round(1e6 / float(line["events_per_cpu_s"]), 2),
        "bytes_per_event": round(cost["disk_bytes_per_event"], 1),
        **{name: line[name] for name in ("ready", "missed", "leader_changes", "promises")},
        **{
            f"{role}_cpu_s": round(spent, 1)
            for role, spent in cost["cpu_s_by_process"].items()
            if role != "node"
        },
    }


def _say(what: str, **figures: object) -> None:
    print(what, *(f"{name}={value}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    parts = {part.__name__: part for part in (top, paced, killed, frozen)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", default=list(parts))
    parser.add_argument("--etcd", default="etcd", help="the program")
    parser.add_argument("--in-flight", type=int, nargs="+", default=ETCD_IN_FLIGHT, help="etcd's puts")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    chosen = parser.parse_args()
    print(f"seed={chosen.seed}")
    for name in chosen.parts:
        parts[name](chosen)
