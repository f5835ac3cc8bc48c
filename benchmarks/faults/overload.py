"""More load than a cluster can take, for a minute.

    python benchmarks/faults/overload.py --cores 2 --scale 0.1 --events 3000000
    python benchmarks/faults/overload.py --cores 2 --scale 0.1 --incidents 60 --patches 600

The cluster is confined to so many of this process's cores, and the load has the rest. Meanwhile a person
stops the agent twice, for 3 s. The last lines say what was offered and taken, how long any request was held,
how soon each stop was obeyed, and how soon every machine was current again.
"""

import argparse
import asyncio
import math
import os
import sys
import time
from pathlib import Path
from unittest import mock

from msgspec.structs import replace
from rich.console import Console

from galewatch.client.access import Access
from galewatch_lab.bench import figures, report, run
from galewatch_lab.bench.assignment import processes_needed
from galewatch_lab.bench.limits import within
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.scenarios import REASONER, Plan, Scenario, make_plan
from galewatch_lab.bench.target_process import TargetMode
from galewatch_lab.check.api import Stop
from galewatch_lab.check.client import TIMEOUT_S, RecordingClient
from galewatch_lab.check.record import Batch, Execute, OrderSent, Patched, Record, StatusRead, write_seen
from galewatch_lab.check.report import render
from galewatch_lab.cli.bench import check_run, run_until_signalled, workspace

DURATION_S, AFTERWARDS_S = 60.0, 35.0
STOPS_AT_S, STOPPED_S = (25.0, 50.0), 3.0


class Confined(LocalCluster):
    cores: frozenset[int]

    def start(self, name: str, folder: Path | None = None) -> None:
        own = os.sched_getaffinity(0)
        os.sched_setaffinity(0, self.cores)
        super().start(name, folder)
        os.sched_setaffinity(0, own)


async def stop_and_resume(plan: Plan, cluster: LocalCluster, record: Path, start: float) -> None:
    """Then it keeps the cluster watched until it should be current again."""
    access = Access.load(cluster.client)
    async with access.session(TIMEOUT_S) as session:
        client = RecordingClient(access, session)
        for at_s, machine in zip(STOPS_AT_S, cluster.names, strict=False):
            for stopped in True, False:
                await asyncio.sleep(start + at_s - time.time() if stopped else STOPPED_S)
                order = Stop(stopped, reason=f"{'stop' if stopped else 'resume'} at {at_s:g} s")
                async with within(5 * DURATION_S, order.reason):
                    while (await client.order(machine, order)).status != 200:
                        await asyncio.sleep(0.05)
    write_seen(record, "person", client.seen)
    await asyncio.sleep(start + overload_ends_s(plan) + AFTERWARDS_S - time.time())


def overload_ends_s(plan: Plan) -> float:
    """A flood ends with the run proper, but patches go on through its tail."""
    return plan.workload.duration_s if plan.flood_per_s else plan.workload.end_s


def overload_figures(timing: run.Timing, record: Record) -> dict[str, object]:
    start, end, shown = timing.start, timing.start + overload_ends_s(timing.plan), dict[str, object]()
    for name, sent in ("events", record.all(Batch)), ("patches", record.all(Patched)):
        tries = [answer for one in sent for answer in one.answers]
        stored = {one.first: one for one in tries if one.status == 200}.values()
        held = figures.spread(one.returned - one.invoked for one in tries)
        taken = sum(one.count for one in stored if one.returned <= start + DURATION_S)
        shown[f"{name}_taken_per_s"] = round(taken / DURATION_S)
        shown[f"{name}_refused"] = f"{sum(one.status == 503 for one in tries)}/{len(tries)}"
        shown[f"{name}_held_p50_p99_max_s"] = held and f"{held.p50:.2f},{held.p99:.2f},{held.max:.2f}"
    answered_s, last_call_s, resumed_s = [], [], []
    for at_s in STOPS_AT_S:
        stops, resumes = (
            [one for one in record.all(OrderSent) if one.order.reason == f"{verb} at {at_s:g} s"]
            for verb in ("stop", "resume")
        )
        sent_at = stops[0].invoked
        answered_s.append(stops[-1].returned - sent_at)
        resumed_s.append(resumes[-1].returned - resumes[0].invoked)
        calls = [call.time for call in record.all(Execute) if call.time < resumes[0].invoked]
        last_call_s.append(max([sent_at, *calls]) - sent_at)
    shown["stop_answered_s"] = ",".join(f"{each:.2f}" for each in answered_s)
    shown["last_call_after_stop_s"] = ",".join(f"{each:.2f}" for each in last_call_s)
    shown["resume_answered_s"] = ",".join(f"{each:.2f}" for each in resumed_s)
    watched_until = end + AFTERWARDS_S
    reads = [read for read in record.all(StatusRead) if read.invoked < watched_until]
    unready_until = max([end, *(read.returned for read in reads if not (read.view and read.view.ready))])
    shown["current_after_s"] = (
        round(unready_until - end, 1) if unready_until < watched_until - 2 else math.inf
    )
    return shown


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cores", type=int, required=True, help="for the five machines together")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--events", type=float, default=0, help="a second, with a flood of healthy ones")
    parser.add_argument("--incidents", type=float, help="a second")
    parser.add_argument("--patches", type=float, help="a second")
    parser.add_argument("--keep", type=Path, help="work in this new folder, and keep it")
    given, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    if not 0 < given.cores < len(cores):
        parser.error(f"--cores must leave the load some of these {len(cores)}")
    Confined.cores = frozenset(cores[: given.cores])
    os.sched_setaffinity(0, cores[given.cores :])
    plan = make_plan(
        Scenario.ORDINARY,
        seed=given.seed,
        scale=given.scale,
        reasoner=replace(REASONER, seed=given.seed),
        duration_s=DURATION_S,
        changes_per_s=given.patches,
        rollouts=0 if given.events else None,  # A flood keeps to no rollout's schedule.
    )
    workload = replace(plan.workload, incidents_per_s=given.incidents)
    flood_per_s = max(0, given.events - workload.event_rate)
    plan = replace(plan, workload=workload, flood_per_s=flood_per_s)
    processes = min(len(cores) - given.cores, processes_needed(workload, flood_per_s))
    with workspace(given.keep, Path.cwd()) as folder:
        with mock.patch.object(run, "LocalCluster", Confined):
            run_until_signalled(
                run.run_local(plan, folder, TargetMode(), processes, print, faults=stop_and_resume)
            )
        os.sched_setaffinity(0, cores)
        verdict, result = check_run(record := folder / "record")
        shown = overload_figures(run.Timing.load(record), Record.load(record))
        if not (result.passed or given.keep):
            print(f"The record is kept in {record.rename(f'{folder}-record')}.")
    Console(highlight=False).print(render(verdict))
    print(*report.processes(result), report.summary_line(result), sep="\n")
    print(
        f"offered_per_s: events={workload.event_rate + flood_per_s:.0f} patches={workload.changes_per_s:g}",
        f"incidents={workload.incident_rate:g}",
    )
    print(*(f"{name}={value}" for name, value in shown.items()))
    sys.exit(not result.passed)


if __name__ == "__main__":
    main()
