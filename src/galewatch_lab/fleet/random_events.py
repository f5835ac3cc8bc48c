"""Seeded events for any policy and a small inventory, with the flaws of real telemetry.

Series fail alone and together, flap, fall silent and come back. Samples come late, twice, from a wrong clock
or with no value. Deploys are announced late and again, and people revert them.
"""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from galewatch_lab.check.api import Event, Inventory
from galewatch_lab.check.fleet import as_patch, names_in
from galewatch_lab.check.policy import Owner, Policy
from galewatch_lab.fleet.random_policy import LEVELS

Span = tuple[float, float]


class Arrival(NamedTuple):
    time: float
    event: Event


def random_events(random: Random, policy: Policy, inventory: Inventory, span: Span) -> list[Arrival]:
    """In order of arrival, between two Unix times."""
    flaws = random.choice([0, 0.01, 0.05])
    outages = {
        host.id: _spans(random, span, 900, (20, 2 * policy.unknown_after_s)) for host in inventory.hosts
    }
    deploys = {
        service.id: [start for start, _ in _spans(random, span, 110, (0, 0))]
        for service in inventory.services
    }
    arrivals: list[Arrival] = []
    for name, signal in policy.signals.items():
        rising = any(
            each.signal == name and each.fires.above is not None for each in policy.conditions.values()
        )
        incidents: dict[str | None, list[Span]] = {}
        for subject in _subjects(inventory, signal.of):
            service, host = subject.get("service"), subject.get("host")
            readings: Iterator[tuple[float, float | None, str | None]]
            if signal.role == "deploy":
                readings = _deploys(random, deploys[subject["service"]])
            elif signal.role == "fact":
                readings = (
                    (at, random.choice([0, 0, 1, 2]), None) for at, _ in _spans(random, span, 150, (0, 0))
                )
            else:
                if service and service not in incidents:
                    bad = [at for at in deploys[service] if random.random() < 0.5]
                    incidents[service] = [(at, at + random.uniform(10, 120)) for at in bad]
                    incidents[service] += _spans(random, span, 400, (10, 100))
                failing = _spans(
                    random, span, 400 if service else 130, (3, 40 if signal.of == "site" else 130)
                )
                failing += [each for each in incidents.get(service, []) if random.random() < 0.85]
                silent = outages.get(host or "", []) + _spans(random, span, 2000, (20, 150))
                readings = _samples(random, span, failing, silent, rising, flaws)
            for time, value, text in readings:
                number = None if value is None else float(value)
                for delay_s, ts in _deliveries(random, time, flaws if signal.role == "sample" else 4 * flaws):
                    event = Event(ts, name, service, host, subject.get("tenant"), number, text)
                    arrivals.append(Arrival(time + delay_s, event))
    return sorted(
        (arrival for arrival in arrivals if arrival.time < span[1]), key=lambda arrival: arrival.time
    )


def with_holes(random: Random, arrivals: list[Arrival]) -> list[Arrival]:
    """Some deploy notices lose their versions. A repeat of one may then fill its hole."""
    return [
        Arrival(time, replace(event, text=None) if event.text and random.random() < 0.25 else event)
        for time, event in arrivals
    ]


def _subjects(inventory: Inventory, of: Owner) -> list[dict[str, str]]:
    return {
        "host": [{"host": host.id} for host in inventory.hosts],
        "tenant": [{"tenant": tenant.id} for tenant in inventory.tenants],
        "site": [{"tenant": stand_in} for stand_in in map(str, names_in(as_patch(inventory), "site"))],
        "service": [{"service": service.id} for service in inventory.services],
        "instance": [
            {"service": each.id, "host": host} for each in inventory.services for host in each.hosts
        ],
    }[of]


def _spans(random: Random, within: Span, mean_gap_s: float, length_s: Span) -> list[Span]:
    spans, time = [], within[0]
    while (time := time + random.expovariate(1 / mean_gap_s)) < within[1]:
        spans.append((time, time := time + random.uniform(*length_s)))
    return spans


def _deploys(random: Random, times: list[float]) -> Iterator[tuple[float, None, str]]:
    """Most are of a new version. The rest name the current one again, or go back to the one before."""
    versions = ["v0"]
    for number, time in enumerate(times, 1):
        versions.append(random.choice(versions[-2:]) if random.random() < 0.25 else f"v{number}")
        yield time, None, versions[-1]


def _samples(
    random: Random, span: Span, failing: list[Span], silent: list[Span], rising: bool, flaws: float
) -> Iterator[tuple[float, float | None, None]]:
    period_s, time = random.choice([1.5, 3, 8]), span[0]
    while (time := time + period_s * random.uniform(0.9, 1.1)) < span[1]:
        if not any(start <= time < end for start, end in silent):
            bad = any(start <= time < end for start, end in failing)
            value = random.randint(0, LEVELS) if random.random() < 0.06 else LEVELS * (bad == rising)
            yield time, None if random.random() < flaws / 2 else value, None


def _deliveries(random: Random, time: float, flaws: float) -> list[tuple[float, float]]:
    """How late each copy of an event arrives, and the `ts` that it bears."""
    ts = time + random.choice([2, 700]) if random.random() < flaws / 2 else time
    delay_s = random.choice([2, 6, 20, 140]) * random.random() if random.random() < flaws else 0.01
    repeats = [(delay_s + random.uniform(0, 5), ts)] * random.randint(1, 2) if random.random() < flaws else []
    return [(delay_s, ts), *repeats]
