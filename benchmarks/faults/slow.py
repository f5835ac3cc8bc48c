"""Storms in which one part is slow, to compare with the same part dead.

    GALEWATCH_PROCESSES=shards=2,workers=2 python benchmarks/faults/slow.py PARTS FAULTS [BENCH OPTION...]

Both are lists with commas, and each pair gets a run. A part is `leader` or `follower`, for a whole machine,
or one of `PROCESSES`, on the leader's machine. The fault begins 12 s before the storm, and lasts.

    none      The control.
    dead      It is killed, and so is each successor that its machine starts.
    starved   It runs for 25 ms in every 250.
    crawling  It runs for 5 ms in every 250, which is too little even for a part with little to do.
    a number  The machine's link carries so many Mbit/s. This needs `unshare -n`, `ip` and `tc`.

The last lines have each run's figures. Those that begin with `there` are of the struck machine's clients.
"""

import asyncio
import contextlib
import itertools
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import psutil
from rich.console import Console

from galewatch.cli.main import main
from galewatch_lab.bench import figures, report, run
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.scenarios import Plan, kill_for_good
from galewatch_lab.bench.usage import of_machines
from galewatch_lab.check.record import ActionRead, Batch, DecisionsRead, Fault, Patched, Record, write_seen
from galewatch_lab.check.report import render
from galewatch_lab.cli import bench

AHEAD_S, QUEUE_S = 12, 0.1
PERIOD_S, RUNNING_S = 0.25, {"starved": 0.025, "crawling": 0.005}
ADDRESSES = {f"n{number}": f"127.0.0.1{number}" for number in range(1, 6)}
PROCESSES = {role: (role, 0) for role in ("log", "gateway", "gate", "dealer", "commons", "executor")}
PROCESSES |= {"shard": ("shard", 1), "feeder": ("replicas", 0), "worker": ("replicas", 1)}
"""Each one's role and number. Where nothing is divided, `feeder` is the machine's only worker."""
SHOWN = "promises", "required", "missed", "late", "ttd_p50_s", "ttd_p99_s", "ack_p99_ms", "change_ack_p99_ms"
SHOWN += "leader_changes", "unscripted", "cores", "gauge_ms"


class Apart(LocalCluster):
    """Each machine has an address of its own, by which its traffic is shaped."""

    async def init(self, *arguments: Any) -> None:
        nodes = [word for name, host in ADDRESSES.items() for word in ("--node", f"{name}={host}:7100")]
        await super().init(*arguments[:-1], [*arguments[-1], *nodes])


def narrow(address: str, mbit: int) -> None:
    match = "filter add dev lo parent 1: protocol ip prio"
    lines = [
        "qdisc add dev lo root handle 1: htb default 0",
        f"{match} 1 u32 match ip src {address} match ip dst {address} flowid 1:0",
    ]
    for number, side in (1, "src"), (2, "dst"):
        shape = f"rate {mbit}mbit burst {mbit * 1000} cburst {mbit * 1000} quantum 1500"
        lines += [
            f"class add dev lo parent 1: classid 1:{number} htb {shape}",
            f"qdisc add dev lo parent 1:{number} bfifo limit {int(mbit * 1e6 / 8 * QUEUE_S)}",
            f"{match} {number + 1} u32 match ip {side} {address} flowid 1:{number}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def find(cluster: LocalCluster, machine: str, part: str) -> psutil.Process | None:
    for _, role, process in of_machines({machine: cluster.pid(machine)}):
        with contextlib.suppress(psutil.Error):
            if role == PROCESSES[part][0] and process.cmdline()[-1:] == [str(PROCESSES[part][1])]:
                return process
    return None


async def starve(freeze: Callable[[], None], resume: Callable[[], None], fault: str, end: float) -> None:
    while time.time() < end:
        freeze()
        await asyncio.sleep(PERIOD_S - RUNNING_S[fault])
        resume()
        await asyncio.sleep(RUNNING_S[fault])


async def strike_process(cluster: LocalCluster, machine: str, part: str, fault: str, end: float) -> None:
    if (process := await asyncio.to_thread(find, cluster, machine, part)) is None:
        raise RuntimeError(f"{machine} runs no {part}: set GALEWATCH_PROCESSES")
    while time.time() < end:
        with contextlib.suppress(psutil.NoSuchProcess):
            if process and fault == "dead":
                process.kill()
            elif process:
                await starve(process.suspend, process.resume, fault, end)
        await asyncio.sleep(PERIOD_S)
        process = await asyncio.to_thread(find, cluster, machine, part)


async def strike(
    part: str, fault: str, plan: Plan, cluster: LocalCluster, record: Path, start: float
) -> None:
    await asyncio.sleep(start + plan.workload.bursts[0].start_s - AHEAD_S - time.time())
    machine, began, end = await cluster.leader(), time.time(), start + plan.workload.end_s
    if part == "follower":
        machine = next(name for name in cluster.names if name != machine)
    (record / "struck").write_text(machine)
    if fault == "none":
        return
    if fault.isdecimal():
        narrow(ADDRESSES[machine], int(fault))
        await asyncio.sleep(end - time.time())
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    elif part in PROCESSES:
        await strike_process(cluster, machine, part, fault, end)
    elif fault == "dead":
        kill_for_good(cluster, record, machine)
    else:
        await starve(partial(cluster.freeze, machine), partial(cluster.resume, machine), fault, end)
    if machine in cluster.running:
        write_seen(record, "faults", [Fault("freeze", began, time.time(), [machine], detail=part)])


def seen_there(record: Record, machine: str) -> dict[str, str]:
    """How long the machine held requests, answered or not, and how late it showed decisions."""

    def p99(times_s: Iterable[float]) -> str:
        return f"{found.p99:.2f}" if (found := figures.spread(times_s)) else "-"

    first_seen, delays_s = dict[int, float](), dict[int, float]()
    for read in sorted(record.all(DecisionsRead), key=lambda read: read.returned):
        for decision in read.decisions:
            first = first_seen.setdefault(decision.number, read.returned)
            if read.machine == machine:
                delays_s.setdefault(decision.number, read.returned - first)
    calls = {
        "events": [answer for batch in record.all(Batch) for answer in batch.answers],
        "patches": [answer for patch in record.all(Patched) for answer in patch.answers],
        "reads": record.all(ActionRead),
    }
    seen = {"there_decisions_later_p99_s": p99(delays_s.values())}
    for name, every in calls.items():
        its = [call for call in every if call.machine == machine]
        seen[f"there_{name}_held_p99_s"] = p99(call.returned - call.invoked for call in its)
        seen[f"there_{name}_refused"] = f"{sum(call.status == 503 for call in its)}/{len(its)}"
    return seen


def run_one(part: str, fault: str, options: list[str]) -> tuple[bool, str]:
    """Whether the checker passed the run, and its figures."""
    outcome = False, "did not end"

    def conclude(record: Path, _: Path | None, program: Path | None) -> None:
        nonlocal outcome
        verdict, result = bench.check_run(record, program)
        Console(highlight=False).print(render(verdict))
        print(*report.processes(result), summary := report.summary_line(result), sep="\n", flush=True)
        pairs = [pair for pair in summary.split() if pair.partition("=")[0] in SHOWN]
        pairs += [f"load={result.cost.load_average:.0f}"] if result.cost else []
        pairs += map("=".join, seen_there(Record.load(record), (record / "struck").read_text()).items())
        outcome = result.passed, " ".join(pairs)

    sys.argv[1:] = ["bench", "storm", "--duration", "60", *options]
    struck = partial(run.run_local, faults=partial(strike, part, fault))
    kind = Apart if fault.isdecimal() else LocalCluster
    with (
        mock.patch.object(run, "LocalCluster", kind),
        mock.patch.multiple(bench, run_local=struck, bench_report=conclude),
        contextlib.suppress(SystemExit),
    ):
        main()
    return outcome


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    parts, faults, options = sys.argv[1].split(","), sys.argv[2].split(","), sys.argv[3:]
    named = {fault for fault in faults if not fault.isdecimal()}
    if unknown := {*parts} - {"leader", "follower", *PROCESSES} | named - {"none", "dead", *RUNNING_S}:
        sys.exit(f"There is no part or fault called {min(unknown)!r}.")
    if named != {*faults}:
        if [name for _, name in socket.if_nameindex()] != ["lo"]:
            sys.exit("This shapes the loopback, so run it under `unshare -n`.")
        subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_size", "3000"], check=True)
    outcomes = {pair: run_one(*pair, options) for pair in itertools.product(parts, faults)}
    for (part, fault), (_, line) in outcomes.items():
        print(f"part={part} fault={fault} {line}")
    sys.exit(not all(passed for passed, _ in outcomes.values()))
