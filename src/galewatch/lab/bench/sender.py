"""One load process. It reads its `Job`, says that it is ready, reads the start time, and sends.

Each further line of its input is a `Rollback`.
"""

import asyncio
import contextlib
import gc
import random
import sys
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from galewatch.client import Client
from galewatch.client.access import Access
from galewatch.errors import InvalidInput
from galewatch.lab.bench.changer import Changer
from galewatch.lab.bench.courier import ColumnCourier, Courier, PatchCourier
from galewatch.lab.bench.producer import Flooder, Producer
from galewatch.lab.check.client import listings
from galewatch.lab.check.record import write_seen
from galewatch.lab.fleet.churn import Change, Churn
from galewatch.lab.fleet.feed import Feed
from galewatch.lab.fleet.script import Script
from galewatch.lab.fleet.workload import Workload

PRODUCERS = 10
"""For each unit of scale."""
PRODUCERS_MIN = 5
FLOODERS = 40
REQUEST_TIMEOUT_S = 5.0


class Share(msgspec.Struct, frozen=True):
    """One of `count` equal shares, from 0."""

    index: int = 0
    count: int = 1

    def of(self, items: list[int]) -> list[int]:
        return items[self.index :: self.count]


class Job(msgspec.Struct, frozen=True):
    workload: Workload
    flood_per_s: float
    columns: bool
    drain_s: float
    client: str
    record: str
    shard: Share
    process: Share
    avoided: tuple[str, ...] = ()


class Rollback(msgspec.Struct, frozen=True):
    service: str
    version: str
    time: float
    """When its instances are replaced."""


def producers(job: Job, script: Script, churn: Churn) -> Iterator[Producer | Changer]:
    """This process's producers. A subject belongs to one producer, whatever the shards and processes."""
    for lane in job.process.of(job.shard.of(list(range(len(churn.lanes))))):
        yield Changer(lane, churn.lanes[lane], job.workload.end_s)
    paced = max(PRODUCERS_MIN, round(PRODUCERS * job.workload.scale))
    flooders = FLOODERS * job.shard.count if job.flood_per_s else 0
    # Dealt out like cards, busiest first. The flood gets the subjects to which nothing happens.
    rank = script.series.subject_rate.argsort(kind="stable")[::-1].argsort()
    owner = rank % paced
    if flooders:
        idle = np.ones(len(owner), np.bool_)
        idle[script.series.subject[list(script.bad)]] = False
        idle[[mark.subject for mark in script.marks]] = False
        idle[script.fleet.hosts] = False  # Their zeros would repeat, and leave three spikes in a row.
        owner[idle] = paced + rank[idle] % flooders
    for number in job.process.of(job.shard.of(np.unique(owner).tolist())):
        make_feed = partial(
            Feed, script, owner == number, number, churn, text=number < paced or not job.columns
        )
        if number < paced:
            yield Producer(number, job.workload, make_feed, number / paced)
        else:
            offset = (number - paced) / flooders
            yield Flooder(number, job.workload, make_feed, offset, job.flood_per_s / flooders)


async def _follow_rollbacks(
    script: Script, churn: Churn, mine: list[Producer | Changer], start: float
) -> None:
    """A service is rolled back once, and only one that has a rollout takes any notice."""
    rolling = {script.fleet.names[service]: service for service in script.rollouts}
    lines = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        rollback = msgspec.json.decode(line, type=Rollback)
        if (service := rolling.pop(rollback.service, None)) is None:
            continue
        lane, patch = churn.rollback(service, rollback.version)
        for producer in mine:
            if isinstance(producer, Producer):
                producer.roll_back(service, rollback.time - start)
            elif producer.number == lane:
                producer.overrule(Change(rollback.time - start, patch))


async def send(job: Job, script: Script, churn: Churn, mine: list[Producer | Changer], start: float) -> None:
    access = Access.load(Path(job.client))
    couriers: list[tuple[int, Courier]] = []
    following = asyncio.create_task(_follow_machines(job, access.urls, couriers))
    reacting = asyncio.create_task(_follow_rollbacks(script, churn, mine, start))
    with contextlib.suppress(TimeoutError):  # What is still unanswered then stays so in the record.
        async with (
            access.session(REQUEST_TIMEOUT_S) as session,
            asyncio.timeout(start + job.workload.end_s + job.drain_s - time.time()),
            asyncio.TaskGroup() as tasks,
        ):
            for producer in mine:
                if job.columns and isinstance(producer, Flooder):
                    tasks.create_task(_send_columns(job, producer, start))
                else:
                    kind = PatchCourier if isinstance(producer, Changer) else Courier
                    courier = kind(session, _preference(job, access.urls, producer.number), producer.name)
                    couriers.append((producer.number, courier))
                    tasks.create_task(producer.run(courier, start))
    following.cancel()
    reacting.cancel()


async def _follow_machines(job: Job, known: dict[str, str], couriers: list[tuple[int, Courier]]) -> None:
    async for urls in listings(Path(job.client)):
        if urls != known:
            known = urls
            for number, courier in couriers:
                courier.follow(_preference(job, urls, number))


async def _send_columns(job: Job, flooder: Flooder, start: float) -> None:
    async with Client(job.client) as client:
        series = await client.series(flooder.feed.names())
        await flooder.run(ColumnCourier(client, flooder.name, series), start)


def _preference(job: Job, urls: dict[str, str], number: int) -> dict[str, str]:
    """Producers start evenly spread. Each falls back in its own order, to spread a dead machine's load."""
    machines = [name for name in urls if name not in job.avoided]
    home = machines.pop(number % len(machines))
    random.Random(number).shuffle(machines)
    return {machine: urls[machine] for machine in [home, *machines]}


def main() -> None:
    job = msgspec.json.decode(input(), type=Job)
    script = Script(job.workload)
    churn = Churn(script)
    mine = list(producers(job, script, churn))
    gc.freeze()
    print("ready", flush=True)
    try:
        uvloop.run(send(job, script, churn, mine, float(input())))
    except* InvalidInput as errors:
        sys.exit(str(errors.exceptions[0]))
    for producer in mine:
        write_seen(Path(job.record), producer.name, producer.batches())


if __name__ == "__main__":
    main()
