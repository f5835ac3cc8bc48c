"""Runs a plan against a new cluster on this host, and leaves a record of it."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal

import msgspec
import psutil

from galewatch.cluster.config import ZONES
from galewatch.errors import InvalidInput
from galewatch_lab.bench.limits import patience_s, within
from galewatch_lab.bench.load import Load
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.scenarios import REASONER, Plan, inject_faults
from galewatch_lab.bench.target_process import Served, TargetMode, follow_rollbacks, target_process
from galewatch_lab.bench.usage import (
    Usage,
    combined,
    disk_bytes,
    gauge,
    measure,
    measure_processes,
    timer_delays,
)
from galewatch_lab.check.observe import Observer
from galewatch_lab.check.policy import REFERENCE, Policy
from galewatch_lab.check.record import Run, start_record, write_seen
from galewatch_lab.fleet.blame import Blame
from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.intent import scripted
from galewatch_lab.fleet.pager import MockPager
from galewatch_lab.fleet.script import Script

LEAD_IN_S = 1.0
FOLLOWED_MAX = 5
"""One process reads every decision from each of these machines. With more, it would be the lag."""

Say = Callable[[str], None]
Faults = Callable[[Plan, LocalCluster, Path, float], Awaitable[None]]
"""Runs beside the load. It is given the record's folder, and the Unix time at which the load starts."""


class Harness(msgspec.Struct, frozen=True):
    """What the benchmark's own processes did, on the machine that timed the decisions."""

    usage: Usage
    watcher_delays_s: list[float]
    """How late a timer rang in the process that times decisions. A decision may be seen that much late."""


class Timing(msgspec.Struct, frozen=True):
    """What the benchmark adds to a record, as `bench.json`."""

    format: Literal[1]
    plan: Plan
    start: float
    usage: Usage | None
    shards: int = 1
    machines: list[str] = []
    """In the order in which they were dealt to the zones."""
    start_up_s: float | None = None
    """From the machines' first start until all were ready."""
    harness: Harness | None = None

    def save(self, record: Path) -> None:
        write_seen(record, "script", [scripted(script := Script.of(self.plan.workload))])
        if self.plan.workload.dependencies:
            write_seen(record, "outages", Blame(script).excuses(self.start))
        (record / "bench.json").write_bytes(msgspec.json.encode(self))
        Churn.of.cache_clear()  # At a hundred times it takes 7 GB, which the checker needs next.

    @classmethod
    def load(cls, record: Path) -> "Timing":
        """With the usage of separate machines, if `bench-usage` has delivered that."""
        try:
            timing = msgspec.json.decode((record / "bench.json").read_bytes(), type=cls)
            parts = [msgspec.json.decode(path.read_bytes(), type=Usage) for path in record.glob("usage/*")]
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInput(f"{record} is not a benchmark's record: {error}") from None
        if not parts:
            return timing
        if (measured := sorted(name for part in parts for name in part.rss_bytes)) != sorted(timing.machines):
            raise InvalidInput(
                f"{record / 'usage'} has {', '.join(measured)}, "
                f"and needs one file for each of {', '.join(timing.machines)}"
            )
        return msgspec.structs.replace(timing, usage=combined(parts))


class Layout(msgspec.Struct, frozen=True):
    """A cluster on this host."""

    nodes: int = ZONES
    tls: bool = False
    program: Path | None = None
    """Another build's `galewatch`."""
    policy: Path | None = None

    def checked_policy(self) -> Policy:
        """The checker's own reading of it."""
        try:
            return msgspec.json.decode(self.policy.read_bytes(), type=Policy) if self.policy else REFERENCE
        except msgspec.DecodeError as error:
            raise InvalidInput(
                f"{self.policy} is not a JSON policy that the checker knows: {error}"
            ) from None


_USUAL_LAYOUT = Layout()


async def run_local(
    plan: Plan,
    folder: Path,
    mode: TargetMode,
    processes: int,
    say: Say,
    layout: Layout = _USUAL_LAYOUT,
    faults: Faults = inject_faults,
) -> None:
    """Start a cluster in `folder`, and write `folder/record`."""
    record, workload = folder / "record", plan.workload
    inventory = Script.of(workload).fleet.inventory()
    cluster = LocalCluster(folder / "cluster", layout.program, layout.nodes)
    members, policy = cluster.names[:ZONES], layout.checked_policy()
    run = Run(1, inventory, mode.kind, members, pager=workload.dependencies, policy=policy, log=plan.log)
    start_record(record, run)
    load = Load(
        workload,
        cluster.client,
        record,
        processes=processes,
        flood_per_s=plan.flood_per_s,
        columns=plan.columns,
        keeps_evidence=plan.log == "outline",
    )
    gauge_s = gauge()
    async with (
        target_process(record, mode) as target,
        MockPager(record, workload.seed) as pager,
        load,
        cluster,
    ):
        say(f"Starting {layout.nodes} machines for {len(inventory.services):,} services.")
        extra = ["--pager", pager.url] * workload.dependencies
        extra += ["--policy", str(layout.policy)] if layout.policy else []
        await cluster.init(inventory, target.url, plan.reasoner or REASONER, extra)
        if layout.tls:
            cluster.use_tls()
        began = time.time()
        await cluster.start_all()
        start_up_s = time.time() - began
        async with Observer(cluster.client, record, unfollowed=cluster.names[FOLLOWED_MAX:]) as observer:
            say(f"Running {plan.scenario} for {workload.end_s:g} s.")
            start = time.time() + LEAD_IN_S
            end = start + workload.duration_s
            _, _, usage, harness = await asyncio.gather(
                send(load, start, target.url),
                faults(plan, cluster, record, start),
                measure(cluster, start, end),
                watch_harness(load, target, start, end),
            )
            await read_back(observer, plan, say)
    usage.disk_bytes, usage.gauge_s = disk_bytes(cluster), gauge_s
    Timing(1, plan, start, usage, 1, cluster.names, start_up_s, harness).save(record)


async def send(load: Load, start: float, target_url: str | None) -> None:
    following = asyncio.create_task(follow_rollbacks(target_url, load.roll_back)) if target_url else None
    try:
        await load.run(start)
    finally:
        if following and not following.cancel():
            following.result()  # It ends only by an error.


async def read_back(observer: Observer, plan: Plan, say: Say) -> None:
    say("Reading the log back.")
    async with within(patience_s(plan.workload, plan.flood_per_s), "reading the log back"):
        await observer.collect(plan.read_back)


async def watch_harness(load: Load, target: Served | None, start: float, end: float) -> Harness:
    pids = {"load": load.pids, "target": [target.pid] if target else [], "watcher": [os.getpid()]}
    processes = [("", role, psutil.Process(pid)) for role, some in pids.items() for pid in some]
    measuring = measure_processes(lambda: iter(processes), start, end)
    return Harness(*await asyncio.gather(measuring, timer_delays(start, end)))
