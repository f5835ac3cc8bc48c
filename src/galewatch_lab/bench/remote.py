"""Runs a plan against a cluster on other machines, from one load machine or several.

The first load machine also watches the cluster, plays its actuator, and ends up with the whole record.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable
from pathlib import Path

import msgspec

from galewatch.client.access import Access
from galewatch.cluster.config import ZONES
from galewatch.errors import InvalidInput
from galewatch_lab.bench.assignment import Share
from galewatch_lab.bench.limits import within
from galewatch_lab.bench.load import Load
from galewatch_lab.bench.local import statuses
from galewatch_lab.bench.meeting import START, Meeting, Start
from galewatch_lab.bench.run import FOLLOWED_MAX, Say, Timing, read_back, send, watch_harness
from galewatch_lab.bench.scenarios import Plan
from galewatch_lab.bench.target_process import TargetMode, target_process
from galewatch_lab.check.api import Inventory
from galewatch_lab.check.clocks import Clock, Offset
from galewatch_lab.check.observe import Observer
from galewatch_lab.check.record import DELIVERY_S_MAX, Run, start_record, write_whole
from galewatch_lab.check.sent import read_sets
from galewatch_lab.check.slices.replaying import replaying
from galewatch_lab.fleet.script import Script

LEAD_IN_S = 3.0
"""Time for every machine to learn of the start, and for the load to connect."""
DRAIN_S = 10.0
CLOCK_READ_EVERY_S = 5.0


class Remote(msgspec.Struct, frozen=True):
    """Where the cluster is, and this load machine's part in the run."""

    client: Path
    shard: Share
    meeting: Meeting | None
    target: TargetMode | None
    """None for a cluster in shadow mode."""
    avoid_members: bool

    @property
    def machines(self) -> list[str]:
        return list(Access.load(self.client).urls)

    @property
    def avoided(self) -> tuple[str, ...]:
        return tuple(self.machines[:ZONES]) if self.avoid_members else ()


async def run_first(plan: Plan, record: Path, remote: Remote, processes: int, say: Say) -> None:
    """Starts the run once the cluster and all load machines are ready, and completes the record."""
    names, mode, others = remote.machines, remote.target, range(2, remote.shard.count + 1)
    if not (followed := names[len(remote.avoided) :][:FOLLOWED_MAX]):
        raise InvalidInput(f"--avoid-members leaves no machine: all those in {remote.client} hold the log")
    inventory, target_kind = Script.of(plan.workload).fleet.inventory(), mode.kind if mode else "shadow"
    start_record(
        record, Run(1, inventory, target_kind, names[:ZONES], log=plan.log, load_machines=remote.shard.count)
    )
    del inventory
    async with _load(plan, record, remote, processes) as load, contextlib.AsyncExitStack() as stack:
        target = await stack.enter_async_context(target_process(record, mode)) if mode else None
        say("Waiting until every machine is ready.")
        for number in others:
            await _delivery(record / f"meeting/ready-{number}")
        await _await_fresh_cluster(remote.client, names)
        start = Start(time.time() + LEAD_IN_S, plan.workload.duration_s, _description(plan, remote))
        write_whole(record / START, msgspec.json.encode(start))
        say(f"Running {plan.scenario} for {plan.workload.end_s:g} s, from Unix time {start.time:.1f}.")
        async with Observer(remote.client, record, unfollowed={*names} - {*followed}) as observer:
            _, harness = await asyncio.gather(
                send(load, start.time, target.url if target else None),
                watch_harness(load, target, start.time, start.time + start.duration_s),
            )
            for number in others:  # The log must be read after the slowest shard's last batch.
                await _delivery(record / f"meeting/done-{number}")
            await read_back(observer, plan, say)
    say("The record is complete. Only the load machines are needed from here on.")
    Timing(1, plan, start.time, None, remote.shard.count, names, None, harness).save(record)


async def run_other(plan: Plan, record: Path, remote: Remote, processes: int, say: Say) -> None:
    """Sends one shard of the load, and delivers what it saw to the first load machine."""
    meeting, mode, number = remote.meeting, remote.target, remote.shard.index + 1
    assert meeting is not None
    start_record(record, Run(1, Inventory([], [], []), "shadow", []))
    async with _load(plan, record, remote, processes) as load:
        say("Waiting until every machine is ready.")
        await asyncio.to_thread(meeting.put, f"meeting/ready-{number}", b"")
        start = await asyncio.to_thread(meeting.await_start)
        if start.plan != (own := _description(plan, remote)):
            raise InvalidInput(f"the first load machine runs {start.plan}, and this one {own}")
        say(f"Running {plan.scenario} for {plan.workload.end_s:g} s, from Unix time {start.time:.1f}.")
        offsets = await _clock_offsets_during(
            send(load, start.time, f"http://{mode.host}:{mode.port}" if mode else None), meeting
        )
    seen = sorted(record.glob("seen/*.jsonl"))
    clock = Clock(number, [path.stem for path in seen], offsets)
    write_whole(record / f"clocks/{number}.json", msgspec.json.encode(clock))
    for path in *seen, *record.glob("sent/*.json"), *record.glob("clocks/*"):
        await asyncio.to_thread(meeting.put, str(path.relative_to(record)), path.read_bytes())
    await asyncio.to_thread(meeting.put, f"meeting/done-{number}", b"")


async def _clock_offsets_during(sending: Awaitable[None], meeting: Meeting) -> list[Offset]:
    """Measures before and after, and meanwhile too, since a clock may be set and then set back."""
    offsets = [await asyncio.to_thread(meeting.clock_offset)]
    task = asyncio.ensure_future(sending)
    try:
        ended = False
        while not ended:
            ended = bool((await asyncio.wait([task], timeout=CLOCK_READ_EVERY_S))[0])
            offsets.append(await asyncio.to_thread(meeting.clock_offset))
        task.result()
    finally:
        task.cancel()
    return offsets


def replay_for_first(record: Path, meeting: Meeting, workers: int) -> None:
    """Replays the slices of this machine's own events, each as soon as the first load machine has cut it."""
    sets = read_sets(record)
    with replaying(record, workers) as begin:
        for sent in sets:
            begin(sent, meeting.get(f"slices/{sent.name}"))
    for sent in sets:
        meeting.put(f"replayed/{sent.name}", (record / "replayed" / sent.name).read_bytes())


def _load(plan: Plan, record: Path, remote: Remote, processes: int) -> Load:
    return Load(
        plan.workload,
        remote.client,
        record,
        processes=processes,
        shard=remote.shard,
        flood_per_s=plan.flood_per_s,
        columns=plan.columns,
        drain_s=DRAIN_S,
        avoided=remote.avoided,
        keeps_evidence=plan.log == "outline",
    )


def _description(plan: Plan, remote: Remote) -> str:
    return f"{plan} in {remote.shard.count} shards"


async def _delivery(path: Path) -> None:
    """Waits without holding up the tasks that watch the cluster."""
    async with within(DELIVERY_S_MAX, f"the wait for {path}"):
        while not path.exists():
            await asyncio.sleep(0.2)


async def _await_fresh_cluster(client: Path, names: list[str]) -> None:
    async with within(DELIVERY_S_MAX, f"the wait for all machines in {client} to be ready"):
        views = await statuses(client, names)
        while sum(view.ready for view in views.values()) < len(names):
            await asyncio.sleep(1)
            views = await statuses(client, names)
    if any(view.decisions for view in views.values()):
        raise InvalidInput(f"the cluster of {client} has already made decisions: a benchmark needs a new one")
