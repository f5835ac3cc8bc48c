"""The load driver against stand-in machines that share one list of batches."""

import asyncio
import json
import time
from collections import defaultdict
from contextlib import asynccontextmanager

import aiohttp
import msgspec
import numpy as np
import pytest
from aiohttp import web

from galewatch.errors import InvalidInput, Unavailable
from galewatch_lab.bench.assignment import Share
from galewatch_lab.bench.courier import Courier
from galewatch_lab.bench.load import Load
from galewatch_lab.bench.producer import Producer
from galewatch_lab.check.api import batch_digest
from galewatch_lab.check.record import Batch
from galewatch_lab.fleet.feed import Feed
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Workload

WORKLOAD = Workload(scale=0.01, duration_s=2, incidents_per_s=5)


@asynccontextmanager
async def machines(stored, **behaviours):
    """Each behaviour is an HTTP status, or "frozen"."""

    async def events(request):
        behaviour, body = behaviours[request.match_info["name"]], await request.read()
        if behaviour == "frozen":
            await asyncio.sleep(3600)
        if behaviour == 200:
            stored.setdefault((request.query["producer"], int(request.query["seq"])), body)
        return web.json_response({"first": 1, "count": body.count(b"\n")}, status=behaviour)

    app = web.Application(client_max_size=4 << 20)
    app.add_routes([web.post("/{name}/v1/events", events)])
    runner = web.AppRunner(app, shutdown_timeout=0.01)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    try:
        yield {name: f"http://127.0.0.1:{runner.addresses[0][1]}/{name}" for name in behaviours}
    finally:
        await runner.cleanup()


def deliver_two(**behaviours):
    async def deliver():
        tries = [], []
        async with machines({}, **behaviours) as urls, aiohttp.ClientSession() as session:
            courier = Courier(session, urls, "p")
            for seq, answers in enumerate(tries, 1):
                await courier.deliver(seq, b"{}\n", answers)
        return [{answer.machine: answer.status for answer in answers} for answers in tries]

    return asyncio.run(deliver())


def test_a_batch_passes_frozen_and_refusing_machines_and_every_try_is_recorded():
    first, second = deliver_two(n1="frozen", n2=503, n3=200)
    assert first == {"n1": 0, "n2": 503, "n3": 200}
    assert second["n3"] == 200


def test_a_refusal_that_no_retry_can_cure_is_an_error():
    with pytest.raises(InvalidInput, match="refused with 401"):
        deliver_two(n1=401, n2=200)


def send(folder, shards, status=200, **options):
    """Send the workload as if it had started long ago, so that it all goes out at once."""

    async def run():
        stored = {}
        async with machines(stored, n1=status, n2=status) as urls:
            (folder / "seen").mkdir(parents=True)
            (folder / "client.json").write_text(json.dumps({"urls": urls, "token": "t", "ca": None}))
            for index in range(shards):
                shard = Share(index, shards)
                async with Load(WORKLOAD, folder / "client.json", folder, shard=shard, **options) as load:
                    await load.run(start)
        return stored

    start = float(int(time.time() - WORKLOAD.end_s))
    stored = asyncio.run(run())
    lines = b"".join(path.read_bytes() for path in (folder / "seen").iterdir())
    return start, stored, msgspec.json.Decoder(Batch).decode_lines(lines)


def by_series(start, stored):
    series = defaultdict(list)
    for (producer, _), body in sorted(stored.items()):
        for event in map(json.loads, body.splitlines()):
            ts, value = round(event.pop("ts") - start, 3), event.pop("value", None)
            series[str(event)].append((producer.rsplit("-", 1)[0], ts, value))
    return series


def test_shards_and_processes_together_send_the_same_events_as_one(tmp_path):
    start, stored, _ = send(tmp_path / "one", shards=1)
    whole = by_series(start, stored)
    start, stored, _ = send(tmp_path / "many", shards=2, processes=2)
    assert sum(map(len, whole.values())) == pytest.approx(WORKLOAD.event_rate * WORKLOAD.end_s, rel=0.02)
    assert by_series(start, stored) == whole


def test_an_avoided_machine_is_sent_nothing(tmp_path):
    _, _, batches = send(tmp_path, shards=1, avoided=("n1",))
    assert {answer.machine for batch in batches for answer in batch.answers} == {"n2"}


def test_the_record_describes_the_bytes_that_were_sent(tmp_path):
    _, stored, batches = send(tmp_path, shards=1, flood_per_s=100_000)
    assert any(batch.producer.startswith("flood") for batch in batches)
    assert {(batch.producer, batch.seq): (batch.count, batch.digest) for batch in batches} == {
        key: (body.count(b"\n"), batch_digest(body)) for key, body in stored.items()
    }


def test_a_batch_that_was_never_acknowledged_is_still_recorded():
    async def give_up():
        script = Script(WORKLOAD)
        producer = Producer(0, WORKLOAD, Feed(script, np.ones(len(script.fleet.names), bool), 0), 0)
        stored, refused = {}, asyncio.Event()
        tracing = aiohttp.TraceConfig()

        async def on_answer(*_):
            refused.set()

        tracing.on_request_end.append(on_answer)
        async with (
            machines(stored, n1=503) as urls,
            aiohttp.ClientSession(trace_configs=[tracing]) as session,
        ):
            task = asyncio.create_task(producer.run(Courier(session, urls, producer.name), time.time()))
            await refused.wait()
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
        return list(producer.batches())

    (batch,) = asyncio.run(give_up())
    assert batch.count > 0
    assert batch.answers
    assert all(answer.status != 200 for answer in batch.answers)


def test_a_load_process_that_is_refused_fails_the_run(tmp_path):
    with pytest.raises(Unavailable, match="refused with 400"):
        send(tmp_path, shards=1, status=400)
