"""What each way in costs: the same events as JSON Lines, remote write and OTLP, to five local machines.

    python benchmarks/telemetry.py [--rate 60000] [--seconds 30] [--backlog]

The load is open-loop, and a request's latency counts from when it was due. Every series of the full fleet
reports a healthy value in turn, so this measures the cost of evidence, not of decisions.
"""

import argparse
import asyncio
import functools
import gzip
import itertools
import random
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cramjam
import msgspec
import numpy as np
from opentelemetry.proto.metrics.v1.metrics_pb2 import MetricsData

from galewatch.client.access import Access
from galewatch.ingest.remote_write import WriteRequest
from galewatch_lab.bench.local import LocalCluster, statuses
from galewatch_lab.bench.usage import measure
from galewatch_lab.fleet.inventory import Fleet

BATCH = 2000  # Prometheus's default.
PROMETHEUS_SHARDS = 50  # Its default `max_shards`.
WARM_UP_S = 3
HEALTHY_BELOW = {"error_rate": 0.015, "latency_ms": 280, "hw_errors": 0, "quota_used": 0.95}


@functools.cache
def fleet():
    inventory = Fleet(scale=1, seed=1).inventory()
    series = [("hw_errors", {"host": host.id}) for host in inventory.hosts]
    series += [("quota_used", {"tenant": tenant.id}) for tenant in inventory.tenants]
    for service in inventory.services:
        for host in service.hosts:
            series += [(name, {"service": service.id, "host": host}) for name in ("error_rate", "latency_ms")]
    random.Random(1).shuffle(series)
    return inventory, series


def samples(number, start, rate):
    series, values = fleet()[1], random.Random(number)
    for index in range(number * BATCH, (number + 1) * BATCH):
        name, labels = series[index % len(series)]
        yield name, labels, round(start + index / rate, 3), round(values.random() * HEALTHY_BELOW[name], 4)


def as_json_lines(batch):
    events = [{"ts": ts, "signal": name, **labels, "value": value} for name, labels, ts, value in batch]
    return msgspec.json.Encoder().encode_lines(events)


def as_remote_write(batch):
    request = WriteRequest()
    for name, labels, ts, value in batch:
        series = request.timeseries.add()
        added = {
            "instance": f"{labels.get('host', 'billing')}:9100",
            "job": "fleet",
            "prometheus_replica": "a",
        }
        for key, text in sorted({"__name__": name, **labels, **added}.items()):
            series.labels.add(name=key, value=text)
        series.samples.add(timestamp=round(ts * 1000), value=value)
    return bytes(cramjam.snappy.compress_raw(request.SerializeToString()))


def otlp_message(batch):
    data = MetricsData()
    resource = data.resource_metrics.add()
    for key, text in {"telemetry.sdk.name": "opentelemetry", "deployment.environment": "prod"}.items():
        resource.resource.attributes.add(key=key).value.string_value = text
    scope = resource.scope_metrics.add()
    points = {name: scope.metrics.add(name=name).gauge.data_points for name in HEALTHY_BELOW}
    for name, labels, ts, value in batch:
        point = points[name].add(time_unix_nano=round(ts * 1000) * 10**6, as_double=value)
        for key, text in labels.items():
            point.attributes.add(key=key).value.string_value = text
    return data


def as_otlp(batch):
    return gzip.compress(otlp_message(batch).SerializeToString(), 1)


AGENT = "Prometheus/3.5.0"
PROTOBUF = {"Content-Type": "application/x-protobuf"}
FORMATS = {
    "JSON Lines": (as_json_lines, "/v1/events", {}),
    "remote write": (
        as_remote_write,
        "/api/v1/write",
        PROTOBUF | {"Content-Encoding": "snappy", "User-Agent": AGENT},
    ),
    "OTLP protobuf": (as_otlp, "/v1/metrics", PROTOBUF | {"Content-Encoding": "gzip"}),
}


def encode(name, start, rate, number):
    return FORMATS[name][0](samples(number, start, rate))


async def run(name, bodies, rate, cluster):
    access = Access.load(cluster.client)
    urls, (_, path, headers) = list(access.urls.values()), FORMATS[name]
    latencies, resends = np.zeros(len(bodies)), 0

    async def send(number):
        nonlocal resends
        due = start + number * BATCH / rate
        await asyncio.sleep(due - time.time())
        while True:
            async with session.post(
                urls[number % 5] + path, data=bodies[number], headers=headers
            ) as response:
                if response.status != 503:
                    response.raise_for_status()
                    break
            resends += 1
            await asyncio.sleep(0.1)
        latencies[number] = time.time() - due

    before = max(status.head for status in (await statuses(cluster.client, cluster.names)).values())
    start = time.time() + 1
    end = start + len(bodies) * BATCH / rate
    async with access.session(timeout_s=60) as session:
        usage, *_ = await asyncio.gather(
            measure(cluster, start + WARM_UP_S, end), *map(send, range(len(bodies)))
        )
    stored = max(status.head for status in (await statuses(cluster.client, cluster.names)).values()) - before
    if stored < len(bodies) * BATCH:
        raise SystemExit(
            f"{name}: {len(bodies) * BATCH} events were acknowledged, but the log grew by {stored}"
        )

    seconds, cpu_s = end - start - WARM_UP_S, sum(usage.cpu_s.values())
    p50, p99 = np.percentile(latencies[int(WARM_UP_S * rate / BATCH) :], [50, 99]) * 1000
    print(
        f"{name:14} {len(bodies) * BATCH / (end - start + latencies[-1]):7,.0f} events/s  "
        f"ack p50 {p50:.0f} ms, p99 {p99:.0f} ms  resends {resends}  cores {cpu_s / seconds:.2f} "
        f"(gateways {usage.cpu_s['gateway'] / seconds:.2f})  {rate * seconds / cpu_s:,.0f} events/CPU-s"
    )


async def replay_an_hour(rate, seconds):
    """Prometheus replays through one URL, as fast as its shards get answers."""

    async def keep_sending(until):
        while time.time() < until:
            async with session.post(url + path, data=next(bodies), headers=headers) as response:
                answers[response.status] += 1
            await asyncio.sleep(0.03 * (response.status == 503))

    (_, path, headers), began = FORMATS["remote write"], time.time() - 3600
    every = [encode("remote write", began, rate, number) for number in range(len(fleet()[1]) // BATCH)]
    with tempfile.TemporaryDirectory() as folder:
        async with LocalCluster(Path(folder) / "cluster") as cluster:
            await cluster.init(fleet()[0], actuator=None)
            await cluster.start_all()
            access, bodies, answers = Access.load(cluster.client), itertools.cycle(every), Counter()
            url = access.urls["n1"]
            async with access.session(timeout_s=60) as session:
                while answers[204] < len(every):  # The first sight of a series costs more.
                    await asyncio.gather(*(keep_sending(time.time() + 1) for _ in range(4)))
                answers.clear()
                await asyncio.gather(*(keep_sending(time.time() + seconds) for _ in range(PROMETHEUS_SHARDS)))
    per_s = answers[204] * BATCH / seconds
    print(f"{per_s:,.0f} samples/s, with {answers[503]} refusals.", end=" ")
    print(
        f"An hour takes {60 * rate / (per_s - rate):.1f} minutes." if per_s > rate else "It never catches up."
    )


async def compare(rate, seconds):
    for name in FORMATS:
        with tempfile.TemporaryDirectory() as folder:
            async with LocalCluster(Path(folder) / "cluster") as cluster:
                await cluster.init(fleet()[0], actuator=None)
                await cluster.start_all()
                # Encode first, so that it cannot slow the load. Samples are late by as long as it takes.
                numbers = range((seconds + WARM_UP_S) * rate // BATCH)
                with ProcessPoolExecutor(4) as pool:
                    bodies = list(pool.map(functools.partial(encode, name, time.time(), rate), numbers))
                await run(name, bodies, rate, cluster)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rate", type=int, default=60_000, help="events a second")
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--backlog", action="store_true", help="time a sender that replays an hour")
    options = parser.parse_args()
    asyncio.run((replay_an_hour if options.backlog else compare)(options.rate, options.seconds))
