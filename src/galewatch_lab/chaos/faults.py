"""The faults. Each one strikes, holds, and leaves every machine running and connected."""

import asyncio
import contextlib
import os
import shutil
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

import msgspec
import psutil

from galewatch.client import Client
from galewatch.client.client import Rejected
from galewatch.errors import Unavailable
from galewatch_lab.chaos.network import Direction
from galewatch_lab.chaos.stage import IN_FLIGHT_S, Stage
from galewatch_lab.check.observe import Observer

_STAND_INS = 10
"""For a service that an edit has retired."""
TEMPTATION_S = 10.0
"""Long enough for a machine to start and for an election to be held."""
MAJORITY_ALONE_S = 20.0
"""Longer than the 15 s in which three machines must decide without the other two."""


@dataclass(frozen=True)
class Blow:
    stage: Stage
    observer: Observer
    kind: str
    machine: str
    hold_s: float
    random: Random

    def recorded(
        self, machines: Sequence[str] = (), detail: str = "", cut_off: bool = False
    ) -> contextlib.AbstractContextManager[None]:
        return self.stage.fault(self.kind, machines or [self.machine], detail, cut_off)

    def as_kind(self, kind: str) -> "Blow":
        return replace(self, kind=kind)

    def process(self, role: str) -> psutil.Process | None:
        """Any of the machine's that has this role."""
        return self.random.choice(self.stage.processes(self.machine).get(role) or [None])

    def with_others(self, count: int) -> list[str]:
        return [self.machine, *self.random.sample(self.stage.other_members([self.machine]), count)]


Injector = Callable[[Blow], Awaitable[None]]
Tamper = Callable[[Path], object]


# Machines and processes


async def kill(blow: Blow) -> None:
    await _restart(blow, lambda data: None)


async def pause(blow: Blow) -> None:
    with blow.recorded():
        blow.stage.cluster.freeze(blow.machine)
        await asyncio.sleep(blow.hold_s)
        blow.stage.cluster.resume(blow.machine)


async def pause_process(blow: Blow) -> None:
    roles = [role for role in blow.stage.roles(blow.machine) if role != "executor"]
    await _pause_role(blow, blow.random.choice(roles), blow.hold_s)


async def pause_executor(blow: Blow) -> None:
    """Held long enough for another executor to take over, so that this one wakes with a stale claim."""
    await _pause_role(blow, "executor", 2.5 * blow.hold_s)


async def kill_process(blow: Blow) -> None:
    role = blow.random.choice(blow.stage.roles(blow.machine))
    if process := blow.process(role):
        with blow.recorded(detail=role):
            process.kill()
            await asyncio.sleep(blow.hold_s)


async def _pause_role(blow: Blow, role: str, hold_s: float) -> None:
    if process := blow.process(role):
        with blow.recorded(detail=role):
            process.suspend()
            await asyncio.sleep(hold_s)
            if process.is_running():
                process.resume()


async def _restart(blow: Blow, tamper: Tamper) -> None:
    with blow.recorded():
        await _restart_with(blow, tamper, blow.hold_s / 2)


async def _restart_with(blow: Blow, tamper: Tamper, down_s: float = 0.0) -> None:
    blow.stage.cluster.kill(blow.machine)
    await asyncio.sleep(down_s)
    await asyncio.to_thread(tamper, blow.stage.data(blow.machine))
    blow.stage.start(blow.machine)


# Links


async def isolate(blow: Blow) -> None:
    await _cut(blow, both_ways([blow.machine], blow.stage.others([blow.machine])), cut_off=True)


async def deafen(blow: Blow) -> None:
    await _cut(blow, [(peer, blow.machine) for peer in blow.stage.others([blow.machine])], cut_off=True)


async def mute(blow: Blow) -> None:
    await _cut(blow, [(blow.machine, peer) for peer in blow.stage.others([blow.machine])], cut_off=True)


async def cut_link(blow: Blow) -> None:
    """Where a zone has several machines, half of the cuts fall between them, and so between a gate's
    parts."""
    _, peer = blow.with_others(1)
    if (same_zone := blow.stage.zone_mates(blow.machine)) and blow.random.random() < 0.5:
        peer = blow.random.choice(same_zone)
    await _cut(blow, both_ways([blow.machine], [peer]), detail=f"to {peer}")


async def leave_one_link(blow: Blow) -> None:
    pair = blow.with_others(1)
    await _cut(blow, both_ways([blow.machine], blow.stage.others(pair)), detail=f"to {pair[1]}")


async def split(blow: Blow) -> None:
    minority = blow.with_others(1)
    await _cut(blow, both_ways(minority, blow.stage.others(minority)), minority, cut_off=True)


def both_ways(side: Sequence[str], other_side: Sequence[str]) -> list[Direction]:
    return [direction for a in side for b in other_side for direction in ((a, b), (b, a))]


async def _cut(
    blow: Blow,
    directions: list[Direction],
    machines: Sequence[str] = (),
    detail: str = "",
    cut_off: bool = False,
) -> None:
    with blow.stage.network.cut(directions), blow.recorded(machines, detail, cut_off):
        await asyncio.sleep(blow.hold_s)
        if blow.random.random() < 0.5:
            blow.stage.network.reset(directions)


# Disks


async def wipe(blow: Blow) -> None:
    await _restart(blow, shutil.rmtree)


async def flip_bits(blow: Blow) -> None:
    def tamper(data: Path) -> None:
        for path in _some_files(data, blow.random):
            with path.open("r+b") as file:
                offset = file.seek(blow.random.randrange(path.stat().st_size))
                flipped = file.read(1)[0] ^ (1 << blow.random.randrange(8))
                file.seek(offset)
                file.write(bytes([flipped]))

    await _restart(blow, tamper)


async def truncate(blow: Blow) -> None:
    def tamper(data: Path) -> None:
        for path in _some_files(data, blow.random):
            os.truncate(path, blow.random.randrange(path.stat().st_size))

    await _restart(blow, tamper)


async def roll_back(blow: Blow) -> None:
    with blow.recorded():
        restore = await _take_image(blow)
        await asyncio.sleep(blow.hold_s)
        await _restart_with(blow, restore)


async def _take_image(blow: Blow) -> Tamper:
    """Copies the data folder at one instant, as a disk snapshot would. Returns what restores it."""
    image = blow.stage.data(blow.machine).with_name("image")
    blow.stage.cluster.freeze(blow.machine)
    await asyncio.sleep(IN_FLIGHT_S)
    await asyncio.to_thread(shutil.copytree, blow.stage.data(blow.machine), image)
    blow.stage.cluster.resume(blow.machine)

    def restore(data: Path) -> None:
        shutil.rmtree(data)
        image.rename(data)

    return restore


def _some_files(data: Path, random: Random) -> list[Path]:
    files = sorted(path for path in data.rglob("*") if path.is_file() and path.stat().st_size)
    return random.sample(files, random.randint(1, len(files))) if files else []


# Beliefs


async def retract(blow: Blow) -> None:
    """Ends every worker's session. No action reads `latency_ms`, so the right answers stay the same."""
    cluster = blow.stage.cluster
    inventory = msgspec.json.decode((cluster.folder / "inventory.json").read_bytes())
    services = [service["id"] for service in inventory["services"]]
    drawn = blow.random.choice(services)
    with blow.stage.fault(blow.kind, [], drawn), contextlib.suppress(Unavailable):
        async with Client(cluster.client, patience_s=TEMPTATION_S) as client:
            for service in drawn, *services[:_STAND_INS]:
                wanted = {"signal": "latency_ms", "service": service, "first": 1}
                try:
                    await client.call("POST", "/v1/retractions", wanted)
                    return
                except Rejected as refusal:
                    if "the inventory has no series" not in str(refusal):
                        raise
            raise AssertionError("edits have retired every service that was tried")


# The whole cluster


async def kill_majority(blow: Blow) -> None:
    stage, victims = blow.stage, blow.with_others(2)
    with blow.recorded(stage.machines, " ".join(victims), cut_off=True):
        for name in victims:
            stage.cluster.kill(name)
        await asyncio.sleep(blow.hold_s)
    for name in victims:
        stage.start(name)


async def kill_all(blow: Blow) -> None:
    """Kills all at one instant, and keeps two members down until the rest have had time to decide."""
    stage, late = blow.stage, blow.with_others(1)
    with stage.fault("stay down", late):
        with blow.recorded(stage.machines):
            for stop in (stage.cluster.freeze, stage.cluster.kill):
                for name in stage.machines:
                    stop(name)
            await asyncio.sleep(blow.hold_s / 4)
        for name in stage.others(late):
            stage.start(name)
        await asyncio.sleep(MAJORITY_ALONE_S)
        for name in late:
            stage.start(name)


async def restart_all(blow: Blow) -> None:
    """Stops every machine cleanly, and starts them all again."""
    stage = blow.stage
    with blow.recorded(stage.machines):
        await asyncio.gather(*map(stage.cluster.stop, stage.machines))
        await asyncio.sleep(blow.hold_s / 4)
        for name in stage.machines:
            stage.start(name)


async def forget(blow: Blow) -> None:
    """One of the three machines that hold some entries loses them, and meets the two that never had them.

    Those three are a majority. If they elect a leader, acknowledged evidence is lost.
    """
    stage, network = blow.stage, blow.stage.network
    holders = blow.with_others(2)
    behind = stage.other_members(holders)
    wiped = blow.random.random() < 0.5
    tamper = shutil.rmtree if wiped else await _take_image(blow)
    with network.cut(both_ways(behind, holders[1:])):
        with network.cut(both_ways(behind, holders[:1])), stage.fault("split", behind, cut_off=True):
            await asyncio.sleep(blow.hold_s / 2)
            network.reset(both_ways(behind, holders))
        detail = f"{blow.machine} {'wiped' if wiped else 'rolled back'}, with {' '.join(behind)}"
        with network.cut(both_ways(holders[:1], holders[1:])), blow.recorded(stage.machines, detail):
            await _restart_with(blow, tamper)
            await asyncio.sleep(TEMPTATION_S)


ONE_MACHINE: dict[str, Injector] = {
    "kill": kill,
    "pause": pause,
    "kill process": kill_process,
    "pause process": pause_process,
    "pause executor": pause_executor,
    "isolate": isolate,
    "deafen": deafen,
    "mute": mute,
    "cut link": cut_link,
    "leave one link": leave_one_link,
    "retract": retract,
}
ONE_DISK: dict[str, Injector] = {
    "wipe": wipe,
    "flip bits": flip_bits,
    "truncate": truncate,
    "roll back": roll_back,
}
MANY_MACHINES: dict[str, Injector] = {
    "split": split,
    "kill majority": kill_majority,
    "kill all": kill_all,
    "restart all": restart_all,
    "forget": forget,
}
LOSES_DATA = {*ONE_DISK, "forget", "wipe in turn"}
INJECTORS = ONE_MACHINE | ONE_DISK | MANY_MACHINES
