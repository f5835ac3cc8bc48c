"""One load process. It reads its `Job`, says that it is ready, reads the start time, and sends.

The job is pickled, and holds only this process's share of the fleet. Each line after the start time is a
`Rollback`.
"""

import asyncio
import contextlib
import gc
import io
import pickle
import random
import sys
import time
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from galewatch.client import Client
from galewatch.client.access import Access
from galewatch.errors import InvalidInput
from galewatch_lab.bench.changer import Changer
from galewatch_lab.bench.courier import ColumnCourier, Courier, PatchCourier
from galewatch_lab.bench.producer import Flooder, Producer
from galewatch_lab.check.api import Patch
from galewatch_lab.check.client import listings
from galewatch_lab.check.record import write_seen
from galewatch_lab.check.sent import SentSet, write_excerpts, write_set
from galewatch_lab.fleet.churn import Change

REQUEST_TIMEOUT_S = 5.0
CONNECT_AHEAD_S, CONNECTIONS_EACH = 1.0, 3


class Job(msgspec.Struct, frozen=True):
    producers: list[Producer]
    changers: list[Changer]
    give_up_s: float
    """Seconds into the run. What is still unanswered then stays so in the record."""
    columns: bool
    client: Path
    record: Path
    avoided: tuple[str, ...]
    keeps_evidence: bool
    """Whether it leaves a sender's set in the record, because the log will not be read back whole."""


class Rollback(msgspec.Struct, frozen=True):
    """A service's instances are replaced. One producer sends their samples, and one lane the patch."""

    service: int
    time_s: float
    producer: int
    lane: int
    patch: Patch


async def _follow_rollbacks(job: Job) -> None:
    producers = {producer.number: producer for producer in job.producers}
    changers = {changer.number: changer for changer in job.changers}
    lines = asyncio.StreamReader(limit=1 << 24)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async for line in lines:
        rollback = msgspec.json.decode(line, type=Rollback)
        if producer := producers.get(rollback.producer):
            producer.roll_back(rollback.service, rollback.time_s)
        if changer := changers.get(rollback.lane):
            changer.overrule(Change(rollback.time_s, rollback.patch))


async def send(job: Job, start: float) -> None:
    access = Access.load(job.client)
    couriers: list[tuple[int, Courier]] = []
    following = asyncio.create_task(_follow_machines(job, access.urls, couriers))
    reacting = asyncio.create_task(_follow_rollbacks(job))
    with contextlib.suppress(TimeoutError):
        async with (
            access.session(REQUEST_TIMEOUT_S) as session,
            asyncio.timeout(start + job.give_up_s - time.time()),
            asyncio.TaskGroup() as tasks,
        ):
            await _connect(session, [access.urls[name] for name in _preference(job, access.urls, 0)], start)
            for producer in _senders(job):
                if job.columns and isinstance(producer, Flooder):
                    tasks.create_task(_send_columns(job, producer, start))
                else:
                    kind = PatchCourier if isinstance(producer, Changer) else Courier
                    courier = kind(session, _preference(job, access.urls, producer.number), producer.name)
                    couriers.append((producer.number, courier))
                    tasks.create_task(producer.run(courier, start))
    following.cancel()
    reacting.cancel()


async def _connect(session: aiohttp.ClientSession, urls: list[str], start: float) -> None:
    """Real producers have long been connected. Handshakes would make the first second's batches late."""

    async def ask(url: str) -> None:
        with contextlib.suppress(aiohttp.ClientError):
            async with session.get(f"{url}/v1/head") as response:
                await response.read()

    await asyncio.sleep(start - CONNECT_AHEAD_S - time.time())
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(start - time.time()):
            await asyncio.gather(*map(ask, urls * CONNECTIONS_EACH))


def _senders(job: Job) -> list[Producer | Changer]:
    return [*job.changers, *job.producers]


async def _follow_machines(job: Job, known: dict[str, str], couriers: list[tuple[int, Courier]]) -> None:
    async for urls in listings(job.client):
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
    job: Job = pickle.load(sys.stdin.buffer)
    gc.freeze()
    print("ready", flush=True)
    try:
        # Unbuffered, so that no rollback is read along with it.
        uvloop.run(send(job, float(io.FileIO(sys.stdin.fileno(), closefd=False).readline())))
    except* InvalidInput as errors:
        sys.exit(str(errors.exceptions[0]))
    for producer in _senders(job):
        write_seen(job.record, producer.name, producer.batches())
    if job.keeps_evidence and job.producers:
        for producer in job.producers:
            write_excerpts(job.record, producer.name, producer.excerpts())
        subjects = [subject for producer in job.producers for subject in producer.feed.stirring]
        names = [producer.name for producer in job.producers]
        write_set(job.record, SentSet(names[0], subjects, names))


if __name__ == "__main__":
    main()
