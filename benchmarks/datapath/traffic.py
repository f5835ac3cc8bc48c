"""Producers and followers for `surface.py`, in their own processes, and the check of what they were told."""

import asyncio
import contextlib
import itertools
import random
import resource
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from galewatch.client import Client
from galewatch.client.access import Access
from galewatch_lab.bench.courier import Courier
from galewatch_lab.fleet.inventory import Fleet

BATCHES_READ_BACK = 200
EVENTS_RENDERED = 50_000
"""By each process. It sends these again and again, under new numbers."""

_WORDS = [
    "upstream",
    "connect",
    "timeout",
    "reset",
    "peer",
    "retry",
    "budget",
    "exhausted",
    "request",
    "served",
    "cache",
    "miss",
    "shard",
    "slow",
]


@dataclass(frozen=True)
class Traffic:
    producers: int
    batch: int
    every_s: float = 0.0
    """0 is as fast as the cluster answers."""
    worded: bool = False
    """Whether each event has 200 bytes of text and labels."""
    hot: tuple[float, float] | None = None
    """If set, the busiest service sends half of the events, with error rates in this range."""


@dataclass(frozen=True)
class Sent:
    bodies: list[bytes]
    acks: np.ndarray
    """For each batch: its body's number, first position, count, scheduled time and acknowledged time."""


def send(client: Path, fleet: Fleet, traffic: Traffic, mine: range, start: float, seconds: float) -> Sent:
    _, files_max = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(files_max, 65536), files_max))
    access, bodies, acks = Access.load(client), _render(fleet, traffic, start), []

    async def produce(number: int) -> None:
        machines = list(access.urls.items())
        urls = dict(machines[number % len(machines) :] + machines[: number % len(machines)])
        async with access.session(30) as session:
            courier = Courier(session, urls, f"p{number}-{start}")
            for seq in itertools.count(1):
                due = start + (seq - 1 + number / traffic.producers) * traffic.every_s
                due = due if traffic.every_s else max(start, time.time())
                if due >= start + seconds:
                    return
                await asyncio.sleep(due - time.time())
                answers, body = [], random.randrange(len(bodies))
                await courier.deliver(seq, bodies[body], answers)
                answer = next(answer for answer in answers if answer.status == 200)
                acks.append((body, answer.first, answer.count, due, answer.returned))

    async def produce_all() -> None:
        await asyncio.gather(*map(produce, mine))

    uvloop.run(produce_all())
    return Sent(bodies, np.array(acks))


def follow(client_json: Path, followers: int, after: int, until: float) -> list[list[tuple[dict, float]]]:
    """Each follower's decisions, with the time at which it saw each."""

    async def follow_one() -> list[tuple[dict, float]]:
        seen = []
        with contextlib.suppress(TimeoutError):
            async with Client(client_json) as client, asyncio.timeout(until - time.time()):
                async for decision in client.follow(after):
                    seen.append((decision, time.time()))
        return seen

    async def follow_all() -> list[list[tuple[dict, float]]]:
        return await asyncio.gather(*(follow_one() for _ in range(followers)))

    return uvloop.run(follow_all())


def _render(fleet: Fleet, traffic: Traffic, start: float) -> list[bytes]:
    busiest = fleet.instances(fleet.services[int(fleet.popularity.argmax())])
    events = []
    for number in range(EVENTS_RENDERED):
        hot = traffic.hot if number % 2 else None
        instance = random.choice(busiest) if hot else random.randrange(len(fleet.instance_host))
        event = {
            "ts": round(start + number / 60_000, 3),
            "service": fleet.names[fleet.instance_service[instance]],
            "host": fleet.names[fleet.instance_host[instance]],
            "signal": "error_rate",
            "value": round(random.uniform(*hot or (0, 0.015)), 4),
        }
        if traffic.worded:
            event["text"] = " ".join(random.choices(_WORDS, k=30))[:140]
            event["labels"] = {
                "region": "eu-north-1",
                "pod": f"web-{instance}",
                "trace": random.randbytes(8).hex(),
            }
        events.append(event)
    cuts = range(0, len(events) - traffic.batch + 1, traffic.batch)
    return [msgspec.json.Encoder().encode_lines(events[cut : cut + traffic.batch]) for cut in cuts]


async def check(client: Client, traffic: Traffic, sent: list[Sent]) -> None:
    """No two batches share a position, each has its count, and a sample reads back as it was sent."""
    acks = np.concatenate([part.acks for part in sent])
    first, count = acks[acks[:, 1].argsort(), 1:3].T
    assert (count == traffic.batch).all(), "a batch was acknowledged with the wrong count"
    assert (first[1:] >= (first + count)[:-1]).all(), "two batches share a position"
    for _ in range(min(BATCHES_READ_BACK, 200_000 // traffic.batch)):
        part = random.choice(sent)
        body, position = map(int, random.choice(part.acks)[:2])
        stored = [entry["event"] for entry in await client.log(position, traffic.batch)]
        assert stored == msgspec.json.Decoder().decode_lines(part.bodies[body]), f"wrong events at {position}"
