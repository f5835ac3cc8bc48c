"""Runs a plan against a cluster and leaves a record of it."""

import asyncio
import contextlib
import os
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Literal

import msgspec
import psutil

from galewatch.client.access import Access
from galewatch.cluster.config import ZONES
from galewatch.errors import InvalidInput, Unavailable
from galewatch.lab.bench.assignment import Share
from galewatch.lab.bench.limits import patience_s, within
from galewatch.lab.bench.load import Load
from galewatch.lab.bench.local import LocalCluster, statuses
from galewatch.lab.bench.scenarios import REASONER, Plan, inject_faults
from galewatch.lab.bench.target_process import Served, TargetMode, follow_rollbacks, target_process
from galewatch.lab.bench.usage import (
    Usage,
    combined,
    disk_bytes,
    gauge,
    measure,
    measure_processes,
    timer_delays,
)
from galewatch.lab.check.observe import Observer
from galewatch.lab.check.policy import REFERENCE, Policy
from galewatch.lab.check.record import Run, start_record, write_seen
from galewatch.lab.fleet.blame import Blame
from galewatch.lab.fleet.intent import scripted
from galewatch.lab.fleet.pager import MockPager
from galewatch.lab.fleet.script import Script

LEAD_IN_S = 1.0
DRAIN_S = 10.0
FOLLOWED_MAX = 5
"""One process reads every decision from each of these machines. With more, it would be the lag."""
CLOCK_ERROR_S = 0.05
"""How far apart the clocks of several load machines are taken to be."""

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

    @classmethod
    def load(cls, record: Path) -> "Timing":
        """With the usage of separate machines, if the output of `bench-usage` was put in `record/usage`."""
        try:
            timing = msgspec.json.decode((record / "bench.json").read_bytes(), type=cls)
            parts = [msgspec.json.decode(path.read_bytes(), type=Usage) for path in record.glob("usage/*")]
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInput(f"{record} is not a benchmark's record: {error}") from None
        for index in range(1, timing.shards):
            if not _shard_receipt(record, index).exists():
                raise InvalidInput(f"copy the files in shard {index + 1}'s record/seen to {record / 'seen'}")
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
    start_record(record, Run(1, inventory, mode.kind, members, pager=workload.dependencies, policy=policy))
    load = Load(
        workload,
        cluster.client,
        record,
        processes=processes,
        flood_per_s=plan.flood_per_s,
        columns=plan.columns,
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
                _send(load, start, target.url),
                faults(plan, cluster, record, start),
                measure(cluster, start, end),
                _watch_harness(load, target, start, end),
            )
            await _read_back(observer, plan, say)
    usage.disk_bytes, usage.gauge_s = disk_bytes(cluster), gauge_s
    Timing(1, plan, start, usage, 1, cluster.names, start_up_s, harness).save(record)


async def run_remote(
    plan: Plan,
    folder: Path,
    mode: TargetMode | None,
    processes: int,
    say: Say,
    *,
    client: Path,
    shard: Share,
    start: float | None,
    avoid_members: bool,
) -> None:
    """Send one shard of the load to a running cluster. The first shard also watches it, and is its target."""
    record, workload = folder / "record", plan.workload
    names = list(Access.load(client).urls)
    avoided = tuple(names[:ZONES]) if avoid_members else ()
    if not (followed := names[len(avoided) :][:FOLLOWED_MAX]):
        raise InvalidInput(f"--avoid-members leaves no machine: all those in {client} hold the log")
    await _require_fresh(client, names)
    inventory, clock_error_s = Script.of(workload).fleet.inventory(), CLOCK_ERROR_S * (shard.count > 1)
    start_record(record, Run(1, inventory, mode.kind if mode else "shadow", names[:ZONES], clock_error_s))
    load = Load(
        workload,
        client,
        record,
        processes=processes,
        shard=shard,
        flood_per_s=plan.flood_per_s,
        columns=plan.columns,
        drain_s=DRAIN_S,
        avoided=avoided,
    )
    async with load, contextlib.AsyncExitStack() as stack:
        target = None
        if mode and shard.index == 0:
            target = await stack.enter_async_context(target_process(record, mode))
        start = start or time.time() + LEAD_IN_S
        if start < time.time():
            raise InvalidInput(f"the start time passed {time.time() - start:.0f} s before the load was ready")
        say(f"Running {plan.scenario} for {workload.end_s:g} s, from Unix time {start:.1f}.")
        if shard.index > 0:
            await _send(load, start, f"http://{mode.host}:{mode.port}" if mode else None)
            _shard_receipt(record, shard.index).touch()
            return
        observer = await stack.enter_async_context(
            Observer(client, record, unfollowed={*names} - {*followed})
        )
        _, harness = await asyncio.gather(
            _send(load, start, target.url if target else None),
            _watch_harness(load, target, start, start + workload.duration_s),
        )
        if shard.count > 1:  # The log must be read after the slowest shard's last batch.
            await asyncio.sleep(start + workload.end_s + DRAIN_S - time.time())
        await _read_back(observer, plan, say)
    Timing(1, plan, start, None, shard.count, names, None, harness).save(record)


async def _send(load: Load, start: float, target_url: str | None) -> None:
    following = asyncio.create_task(follow_rollbacks(target_url, load.roll_back)) if target_url else None
    try:
        await load.run(start)
    finally:
        if following and not following.cancel():
            following.result()  # It ends only by an error.


async def _read_back(observer: Observer, plan: Plan, say: Say) -> None:
    say("Reading the log back.")
    async with within(patience_s(plan.workload, plan.flood_per_s), "reading the log back"):
        await observer.collect()


async def _watch_harness(load: Load, target: Served | None, start: float, end: float) -> Harness:
    pids = {"load": load.pids, "target": [target.pid] if target else [], "watcher": [os.getpid()]}
    processes = [("", role, psutil.Process(pid)) for role, some in pids.items() for pid in some]
    measuring = measure_processes(lambda: iter(processes), start, end)
    return Harness(*await asyncio.gather(measuring, timer_delays(start, end)))


def _shard_receipt(record: Path, index: int) -> Path:
    """Travels with a shard's files. Without them, its events in the log would look like a broken promise."""
    return record / "seen" / f"shard-{index + 1}.done"


async def _require_fresh(client: Path, names: list[str]) -> None:
    views = (await statuses(client, names)).values()
    if not any(view.ready for view in views):
        raise Unavailable(f"no machine in {client} is ready")
    if any(view.decisions for view in views):
        raise InvalidInput(f"the cluster of {client} has already made decisions: a benchmark needs a new one")
