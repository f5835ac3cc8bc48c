"""A runbook beside the default policy, and the failing units that it is for.

A unit that is down is restarted, by its name. If that does not help, its host is rebooted.
"""

import asyncio
import itertools
import math
import time
from dataclasses import dataclass
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from galewatch.client.access import Access
from galewatch_lab.bench.courier import Courier
from galewatch_lab.check.api import Event, Inventory, batch_digest
from galewatch_lab.check.client import TIMEOUT_S, listings
from galewatch_lab.check.policy import (
    REFERENCE,
    Condition,
    HoldDown,
    Kind,
    Param,
    Premise,
    Rate,
    Signal,
    Threshold,
)
from galewatch_lab.check.record import Batch, Execute, write_seen

HOSTS = 12
UNITS = "web", "db"
SAMPLE_EVERY_S = 1.0
WELL_FOR_S, DOWN_FOR_S = 30.0, 60.0
"""A unit fails after the first on average, and recovers by itself after the second."""

_DOWN = [Premise("unit_down", "firing")]
STEPS = {
    "restart_unit": Kind(
        "host", _DOWN, params={"unit": Param(label="name")}, stays_in_service=True, settles_s=8
    ),
    "reboot_host": Kind("host", _DOWN, stays_in_service=True, settles_s=8, after="restart_unit"),
}
POLICY = replace(
    REFERENCE,
    signals=REFERENCE.signals | {"unit_failed": Signal("host", metric="unit_state", where=("state=failed",))},
    conditions=REFERENCE.conditions
    | {"unit_down": Condition("unit_failed", Threshold(above=0.5), Threshold(below=0.5), for_s=2.5)},
    actions=REFERENCE.actions | STEPS,
    rules={
        name: replace(rule, actions=(*REFERENCE.actions,)) if isinstance(rule, HoldDown | Rate) else rule
        for name, rule in REFERENCE.rules.items()
    },
)


def hosts_with_units(inventory: Inventory) -> list[str]:
    return [host.id for host in inventory.hosts[:HOSTS]]


@dataclass
class _Unit:
    host: str
    name: str
    fails_at: float = -math.inf
    recovers_at: float = -math.inf
    cure: str | None = None
    """The kind of action that ends this failure, if any does."""

    def is_down(self, now: float, random: Random) -> bool:
        if now >= self.recovers_at:
            self.fails_at = now + random.expovariate(1 / WELL_FOR_S)
            self.recovers_at, self.cure = self.fails_at + DOWN_FOR_S, random.choice([*STEPS, None])
        return now >= self.fails_at

    def undergo(self, call: Execute) -> None:
        is_its_cure = (call.kind, call.target, call.params.get("unit", self.name)) == (
            self.cure,
            self.host,
            self.name,
        )
        if is_its_cure and call.runs_until is not None and call.time >= self.fails_at:
            self.recovers_at = min(self.recovers_at, call.runs_until)


class Units:
    def __init__(self, inventory: Inventory, calls: list[Execute], seed: int) -> None:
        """`calls` grows as the target gets them."""
        self._units = [_Unit(host, name) for host in hosts_with_units(inventory) for name in UNITS]
        self._calls, self._undergone, self._random = calls, 0, Random(seed)

    async def run(self, client: Path, record: Path, start: float, end: float) -> None:
        access = Access.load(client)
        async with access.session(TIMEOUT_S) as session, asyncio.TaskGroup() as tasks:
            courier = Courier(session, access.urls, "units")
            work = [
                tasks.create_task(self._report(courier, record, start)),
                tasks.create_task(_follow(courier, client, access.urls)),
            ]
            await asyncio.sleep(end - time.time())
            for task in work:
                task.cancel()

    async def _report(self, courier: Courier, record: Path, due: float) -> None:
        for seq in itertools.count(1):
            await asyncio.sleep(due - time.time())
            events = self._samples(now := time.time())
            body, due = msgspec.json.Encoder().encode_lines(events), now + SAMPLE_EVERY_S
            batch = Batch("units", seq, now, len(events), batch_digest(body), [])
            try:
                await courier.deliver(seq, body, batch.answers)
            finally:
                write_seen(record, "units", [batch])

    def _samples(self, now: float) -> list[Event]:
        """Each unit has a series for either state, as systemd's exporter gives it."""
        for call, unit in itertools.product(self._calls[self._undergone :], self._units):
            unit.undergo(call)
        self._undergone, events = len(self._calls), []
        for unit in self._units:
            is_down = unit.is_down(now, self._random)
            for state, holds in ("failed", is_down), ("active", not is_down):
                labels = {"name": unit.name, "state": state}
                events.append(Event(now, "unit_state", host=unit.host, value=float(holds), labels=labels))
        return events


async def _follow(courier: Courier, client: Path, known: dict[str, str]) -> None:
    async for urls in listings(client):
        if urls != known:
            courier.follow(known := urls)
