"""Runs a plan against a cluster and leaves a record of it."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from pathlib import Path
from typing import Literal

import msgspec

from galewatch.client.access import Access
from galewatch.cluster.config import ZONES
from galewatch.errors import InvalidInput, Unavailable
from galewatch.lab.bench.load import Load
from galewatch.lab.bench.local import LocalCluster, statuses
from galewatch.lab.bench.scenarios import REASONER, Plan, inject_faults
from galewatch.lab.bench.sender import Share
from galewatch.lab.bench.usage import Usage, disk_bytes, gauge, measure
from galewatch.lab.check.observe import Observer
from galewatch.lab.check.record import Run, start_record, write_seen
from galewatch.lab.fleet.blame import Blame
from galewatch.lab.fleet.intent import scripted
from galewatch.lab.fleet.inventory import Fleet
from galewatch.lab.fleet.pager import MockPager
from galewatch.lab.fleet.script import Script
from galewatch.lab.fleet.target import MockTarget

LEAD_IN_S = 1.0
DRAIN_S = 10.0
FOLLOWED_MAX = 10
"""One process reads every decision from each of these machines. With more, it would be the lag."""
CLOCK_ERROR_S = 0.05
"""How far apart the clocks of several load machines are taken to be."""

Say = Callable[[str], None]


class Timing(msgspec.Struct, frozen=True):
    """What the benchmark adds to a record, as `bench.json`."""

    format: Literal[1]
    plan: Plan
    start: float
    usage: Usage | None
    shards: int = 1

    def save(self, record: Path) -> None:
        write_seen(record, "script", [scripted(script := Script(self.plan.workload))])
        if self.plan.workload.dependencies:
            write_seen(record, "outages", Blame(script).excuses(self.start))
        (record / "bench.json").write_bytes(msgspec.json.encode(self))

    @classmethod
    def load(cls, record: Path) -> "Timing":
        try:
            timing = msgspec.json.decode((record / "bench.json").read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            raise InvalidInput(f"{record} is not a benchmark's record: {error}") from None
        for index in range(1, timing.shards):
            if not _shard_receipt(record, index).exists():
                raise InvalidInput(f"copy the files in shard {index + 1}'s record/seen to {record / 'seen'}")
        return timing


class TargetMode(msgspec.Struct, frozen=True):
    host: str = "127.0.0.1"
    port: int = 0
    settles: bool = True
    accepts_early: bool = False


async def run_local(
    plan: Plan, folder: Path, mode: TargetMode, processes: int, say: Say, program: Path | None = None
) -> None:
    """Start a cluster in `folder`, of this build or of `program`, and write `folder/record`."""
    record, workload = folder / "record", plan.workload
    inventory = Fleet.of(workload).inventory()
    cluster = LocalCluster(folder / "cluster", program)
    kind: Literal["settles", "cannot_settle"] = "settles" if mode.settles else "cannot_settle"
    start_record(record, Run(1, inventory, kind, cluster.names, pager=workload.dependencies))
    gauge_s = gauge()
    async with (
        MockTarget(record, **msgspec.structs.asdict(mode)) as target,
        MockPager(record, workload.seed) as pager,
        cluster,
    ):
        say(f"Starting {ZONES} machines for {len(inventory.services):,} services.")
        await cluster.init(
            inventory, target.url, plan.reasoner or REASONER, ["--pager", pager.url] * workload.dependencies
        )
        await cluster.start_all()
        async with (
            Load(
                workload,
                cluster.client,
                record,
                processes=processes,
                flood_per_s=plan.flood_per_s,
                columns=plan.columns,
            ) as load,
            Observer(cluster.client, record) as observer,
        ):
            say(f"Running {plan.scenario} for {workload.end_s:g} s.")
            start, target.on_rollback = time.time() + LEAD_IN_S, load.roll_back
            _, _, usage = await asyncio.gather(
                load.run(start),
                inject_faults(plan, cluster, record, start),
                measure(cluster, start, start + workload.duration_s),
            )
            say("Reading the log back.")
            await observer.collect()
    usage.disk_bytes, usage.gauge_s = disk_bytes(cluster), gauge_s
    Timing(1, plan, start, usage).save(record)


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
    inventory = Fleet.of(workload).inventory()
    names = list(Access.load(client).urls)
    avoided = tuple(names[:ZONES]) if avoid_members else ()
    if not (followed := names[len(avoided) :][:FOLLOWED_MAX]):
        raise InvalidInput(f"--avoid-members leaves no machine: all those in {client} hold the log")
    await _require_fresh(client, names)
    kind: Literal["settles", "cannot_settle", "shadow"] = (
        "shadow" if mode is None else "settles" if mode.settles else "cannot_settle"
    )
    start_record(record, Run(1, inventory, kind, names[:ZONES], CLOCK_ERROR_S if shard.count > 1 else 0))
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
        start = start or time.time() + LEAD_IN_S
        if start < time.time():
            raise InvalidInput(f"the start time passed {time.time() - start:.0f} s before the load was ready")
        say(f"Running {plan.scenario} for {workload.end_s:g} s, from Unix time {start:.1f}.")
        if shard.index > 0:
            await load.run(start)
            _shard_receipt(record, shard.index).touch()
            return
        if mode is not None:
            target = await stack.enter_async_context(MockTarget(record, **msgspec.structs.asdict(mode)))
            if shard.count == 1:  # The other shards could not be told.
                target.on_rollback = load.roll_back
        observer = await stack.enter_async_context(
            Observer(client, record, unfollowed={*names} - {*followed})
        )
        await load.run(start)
        if shard.count > 1:  # The log must be read after the slowest shard's last batch.
            await asyncio.sleep(start + workload.end_s + DRAIN_S - time.time())
        say("Reading the log back.")
        await observer.collect()
    Timing(1, plan, start, None, shard.count).save(record)


def _shard_receipt(record: Path, index: int) -> Path:
    """Travels with a shard's files. Without them, its events in the log would look like a broken promise."""
    return record / "seen" / f"shard-{index + 1}.done"


async def _require_fresh(client: Path, names: list[str]) -> None:
    views = (await statuses(client, names)).values()
    if not any(view.ready for view in views):
        raise Unavailable(f"no machine in {client} is ready")
    if any(view.decisions for view in views):
        raise InvalidInput(f"the cluster of {client} has already made decisions: a benchmark needs a new one")
