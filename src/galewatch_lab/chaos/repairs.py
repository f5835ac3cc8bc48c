"""Repairs and mistakes that must lose nothing: new disks, full disks, a twin, and an actuator that moves.

The checker judges most of what they could break. The rest raises `Unavailable` here.
"""

import asyncio
import base64
import contextlib
import shutil
import time
from functools import partial
from pathlib import Path

import msgspec

from galewatch.client import Client
from galewatch.client.access import Access
from galewatch.errors import Unavailable
from galewatch.log.settings import LogSettings
from galewatch_lab.bench.courier import Courier
from galewatch_lab.bench.local import not_ready
from galewatch_lab.chaos import faults
from galewatch_lab.chaos.faults import TEMPTATION_S, Blow, Injector
from galewatch_lab.chaos.stage import Stage
from galewatch_lab.check.api import Event, Stop, batch_digest
from galewatch_lab.check.checks.live import DECIDE_S, REFUSE_S, REJOIN_S
from galewatch_lab.check.client import TIMEOUT_S
from galewatch_lab.check.record import Batch, Execute, Settle, write_seen

SEGMENTS = 12
"""So many that copying them takes an empty member longer than starting does."""
_TEXT_BYTES = 30_000
_EVENTS_EACH = 50


async def wipe_in_turn(blow: Blow) -> None:
    """Replaces all five disks as the manual says: each as soon as the one before is ready."""
    stage = blow.stage
    await _lengthen_log(blow)
    for name in blow.random.sample(stage.cluster.names, len(stage.cluster.names)):
        held = _segments(stage, name).keys()
        with blow.recorded([name]):
            stage.cluster.kill(name)
            await asyncio.to_thread(shutil.rmtree, stage.data(name))
            stage.start(name)
        await stage.cluster.ready(REJOIN_S)
        # On one host copying is so quick that a member which is ready too soon seldom loses the race.
        if lacking := held - _segments(stage, name).keys():
            raise Unavailable(
                f"{name} said `ready` while it lacked {len(lacking)} of its {len(held)} segments"
            )


def _segments(stage: Stage, name: str) -> dict[str, int]:
    """The size of each sealed segment on a member's disk."""
    return {path.name: path.stat().st_size for path in stage.data(name).glob("log/*.segment")}


async def _lengthen_log(blow: Blow) -> None:
    """Sends text that does not compress, and that no condition reads."""
    stage, access = blow.stage, Access.load(blow.stage.cluster.client)
    held = sum(_segments(stage, blow.machine).values())
    producer = f"text-{blow.random.getrandbits(32):x}"
    async with access.session(TIMEOUT_S) as session:
        courier = Courier(session, access.urls, producer)
        for seq in range(
            1, 1 + (SEGMENTS * LogSettings().segment_bytes - held) // (_TEXT_BYTES * _EVENTS_EACH)
        ):
            texts = (base64.b64encode(blow.random.randbytes(_TEXT_BYTES)) for _ in range(_EVENTS_EACH))
            events = [Event(time.time(), "note", text=text.decode()) for text in texts]
            body = msgspec.json.Encoder().encode_lines(events)
            batch = Batch(producer, seq, time.time(), _EVENTS_EACH, batch_digest(body), [])
            try:
                await courier.deliver(seq, body, batch.answers)
            finally:
                write_seen(stage.record, producer, [batch])


async def full_disks(blow: Blow) -> None:
    victims = blow.with_others(blow.random.randrange(2))
    with blow.recorded(victims), blow.stage.disks.full(victims):
        await _expect_unready(blow.stage, victims)
        await asyncio.sleep(blow.hold_s)


async def full_cluster(blow: Blow) -> None:
    """All five disks are full, and one member restarts so. The stop switch must still work."""
    stage, observer = blow.stage, blow.observer
    reason = f"full {blow.random.getrandbits(32):x}"
    with blow.recorded(stage.machines), stage.disks.full(stage.cluster.names):
        stage.cluster.kill(blow.machine)
        stage.start(blow.machine)
        await _expect_unready(stage, stage.cluster.names)
        try:
            async with asyncio.timeout(DECIDE_S):
                await observer.insist(partial(observer.client.order, order=Stop(True, reason=reason)))
        except TimeoutError:
            raise Unavailable(
                f"with all its disks full, the cluster took no stop in {DECIDE_S:g} s"
            ) from None
        await asyncio.sleep(blow.hold_s)
    await stage.cluster.ready(REJOIN_S)
    await observer.insist(partial(observer.client.order, order=Stop(False, reason=f"{reason} ends")))


async def _expect_unready(stage: Stage, names: list[str]) -> None:
    await asyncio.sleep(REFUSE_S)
    if ready := set(names) - set(await not_ready(stage.cluster.client, names)):
        raise Unavailable(f"{' and '.join(sorted(ready))} said `ready` with a full disk")


async def twin(blow: Blow) -> None:
    """A copy of a machine starts at another address. Half of the time the real one restarts meanwhile."""
    stage = blow.stage
    with stage.fault(blow.kind, [], blow.machine):
        async with stage.twin_of(blow.machine) as url, asyncio.TaskGroup() as tasks:
            if blow.random.random() < 0.5:
                tasks.create_task(faults.kill(blow.as_kind("kill")))
            await _expect_no_quorum(Access({"twin": url}, Access.load(stage.cluster.client).token), blow)


async def _expect_no_quorum(access: Access, blow: Blow) -> None:
    statuses, end = set(), time.time() + TEMPTATION_S + blow.hold_s
    async with access.session(TIMEOUT_S) as session:
        while time.time() < end:
            with contextlib.suppress(OSError):
                async with session.get(f"{access.urls['twin']}/v1/head") as response:
                    statuses.add(response.status)
            await asyncio.sleep(0.25)
    if statuses != {503}:
        raise Unavailable(f"a twin of {blow.machine} should only refuse, but answered {sorted(statuses)}")


async def move_actuator(blow: Blow) -> None:
    """The new one knows nothing of the old one's attempts. A machine dies, and leaves some to be settled."""
    stage = blow.stage
    stage.actuators.reverse()
    async with asyncio.TaskGroup() as tasks, Client(stage.cluster.client, patience_s=REJOIN_S) as client:
        tasks.create_task(faults.kill(blow.as_kind("kill")))
        with stage.fault(blow.kind, [], stage.actuators[0]):
            order = {"name": "actuator", "value": stage.actuators[0]}
            await client.call("POST", "/v1/settings", order, repeatable=True)
    await asyncio.sleep(blow.hold_s)
    _expect_settled_where_sent(stage.record)


def _expect_settled_where_sent(record: Path) -> None:
    """The checker allows for a target that forgets. These do not, so `void` for what ran is the other's."""
    path = record / "seen" / "target.jsonl"
    calls = msgspec.json.Decoder(Execute | Settle).decode_lines(path.read_bytes()) if path.exists() else []
    ran = {(call.id, call.attempt) for call in calls if isinstance(call, Execute) and call.runs_until}
    for call in calls:
        if isinstance(call, Settle) and call.state == "void" and (call.id, call.attempt) in ran:
            raise Unavailable(f"an actuator was asked to settle an attempt that went to another: {call}")


FILLS_DISKS: dict[str, Injector] = {"full disks": full_disks, "full cluster": full_cluster}
REPAIRS = {"wipe in turn": wipe_in_turn, "twin": twin, "move actuator": move_actuator} | FILLS_DISKS
