"""Disasters that lose acknowledged history, each followed by the manual's way back.

The checker knows only one history, so these come after its record is complete, under a load of their own, and
are judged here. Each raises `Unavailable` unless all of this holds:

- What the disks that were left had, and whatever `recover` says that it kept, is still there.
- Nothing is sent to the target until a person resumes, and then the cluster acts again.
- No action runs twice, no id is used again, and every target's fences still rise.
"""

import asyncio
import contextlib
import itertools
import re
import shutil
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from pathlib import Path
from random import Random
from typing import NoReturn

import msgspec

from galewatch.client import Client, Producer
from galewatch.client.access import Access
from galewatch.errors import Unavailable
from galewatch_lab.chaos.faults import TEMPTATION_S, both_ways
from galewatch_lab.chaos.stage import Stage
from galewatch_lab.check.checks.live import REJOIN_S
from galewatch_lab.check.record import Execute

ROUND_S = 0.1
NOTES_EACH = 500
SURGE_S = 4
"""Each tenant in turn surges for this long, a new one every second."""
SYNCED_S = 1.0
"""By then every member has on its disk what was acknowledged."""
FILE_GAP_S = 0.3
BATCHES_READ = 200


class Traffic:
    """Keeps the agent throttling tenants, and remembers where each batch was stored."""

    def __init__(self, tenants: list[str]) -> None:
        self.stored: dict[int, str] = {}
        """The text of each batch's first event, by its position."""
        self._tenants = tenants
        self._serials = itertools.count()

    async def run(self, access: Path) -> NoReturn:
        async with Client(access, patience_s=2) as client:
            producer = Producer(client)
            while True:
                await asyncio.sleep(ROUND_S)
                text = f"batch {next(self._serials)}"
                with contextlib.suppress(Unavailable):
                    await producer.flush()  # What an outage left queued.
                    self.stored[(await producer.send(self._events(text))).first] = text

    def _events(self, text: str) -> list[dict[str, object]]:
        now = time.time()
        events: list[dict[str, object]] = [{"ts": now, "signal": "note", "text": text}] * NOTES_EACH
        for number, tenant in enumerate(self._tenants):
            value = 3.0 if (int(now) - number) % len(self._tenants) < SURGE_S else 0.4
            events.append({"ts": now, "signal": "quota_used", "tenant": tenant, "value": value})
            if value > 1:
                events.append({"ts": now, "signal": "launch", "tenant": tenant, "value": 0})
        return events


class Disasters:
    def __init__(self, stage: Stage, calls: list[Execute], tenants: list[str], seed: int) -> None:
        """`calls` is where the targets list the requests that they get."""
        self._stage, self._calls, self._random = stage, calls, Random(seed)
        self._tenants, self._traffic = tenants, Traffic(tenants)
        self._killed_at, self._safe = 0.0, 0
        self._stored_at_kill: dict[int, str] = {}
        self._backups = stage.cluster.folder.with_name("backups")

    async def run(self, kinds: list[str]) -> None:
        async with Client(self._stage.cluster.client, patience_s=REJOIN_S) as client:
            # The agent never undoes an operator's throttles, which may fill a small fleet's budget.
            for tenant in {call.target for call in self._calls} & set(self._tenants):
                await client.act("unthrottle_tenant", tenant, override_hold_down=True)
        async with asyncio.TaskGroup() as tasks:
            sending = tasks.create_task(self._traffic.run(self._stage.cluster.client))
            for kind in kinds:
                with self._stage.fault(kind, self._stage.machines):
                    await self._survive(DISASTERS[kind])
            sending.cancel()

    async def restore(self) -> int:
        """Every disk is lost, and `recover` is given one member's backup."""
        name = self._random.choice(self._stage.cluster.names)
        await self._back_up([name])
        self._lose_every_disk()
        return await self._recover([self._backups / name], [])

    async def restore_by_hand(self) -> int:
        """Every member gets its own backup, and loses its witness."""
        stage = self._stage
        await self._back_up(stage.cluster.names)
        self._lose_every_disk()
        for name in stage.cluster.names:
            await asyncio.to_thread(shutil.copytree, self._backups / name, stage.data(name))
        for name in stage.machines:
            stage.start(name)
        return 0

    async def lose_majority(self) -> int:
        """Three members go on alone for a while and vanish. The other two are recovered. The three return."""
        stage, network = self._stage, self._stage.network
        lost = self._random.sample(stage.cluster.names, 3)
        old = Access.load(stage.cluster.client)
        with network.cut(both_ways(lost, stage.others(lost))):
            await self._an_action("the majority")
            self._kill_all()
            network.reset(both_ways(lost, stage.others(lost)))
        end = await self._recover([stage.data(name) for name in stage.other_members(lost)], lost)
        access = self._backups.with_name("old-client.json")
        access.write_bytes(msgspec.json.encode(Access({name: old.urls[name] for name in lost}, old.token)))
        await stage.cluster.ready(REJOIN_S)
        for name in lost:
            stage.start(name)
        tempting = asyncio.create_task(Traffic(self._tenants).run(access))  # From senders that were not told.
        await asyncio.sleep(2 * TEMPTATION_S)
        tempting.cancel()
        for name in lost:
            stage.cluster.kill(name)
        return end

    async def _survive(self, disaster: Callable[["Disasters"], Awaitable[int]]) -> None:
        async with Client(self._stage.cluster.client, patience_s=REJOIN_S) as client:
            await self._an_action("the cluster")
            safe = self._safe = (await client.call("GET", "/v1/head"))["position"]
            decisions = [one for one in await client.decisions(limit=100_000) if one["position"] <= safe]
            await asyncio.sleep(SYNCED_S)
            end = await disaster(self)
            await self._stage.cluster.ready(REJOIN_S)
            await asyncio.sleep(TEMPTATION_S)
            if early := [call for call in self._calls if call.time > self._killed_at + SYNCED_S]:
                raise Unavailable(f"the target was called before anybody resumed: {early[0]}")
            if 0 < end < safe:
                raise Unavailable(f"`recover` kept {end} positions, but its disks had {safe}")
            await self._expect_kept(client, max(safe, end))
            if await client.decisions(limit=len(decisions)) != decisions:
                raise Unavailable(f"the decisions up to position {safe} have changed")
            await self._stage.command("resume", "--cluster", self._stage.cluster.client)
            await self._an_action("the resumed cluster")
        _expect_once(self._calls)

    async def _expect_kept(self, client: Client, end: int) -> None:
        stored = sorted(item for item in self._stored_at_kill.items() if item[0] <= end)
        for position, text in stored[-BATCHES_READ:]:
            (entry,) = await client.log(position, 1)
            if entry.get("event", {}).get("text") != text:
                raise Unavailable(f"{text} was stored at position {position}, which now holds {entry}")

    async def _an_action(self, who: str) -> None:
        known, deadline = len(self._calls), time.time() + REJOIN_S
        while not any(call.runs_until for call in self._calls[known:]):
            if time.time() > deadline:
                raise Unavailable(f"{who} took no action in {REJOIN_S:g} s")
            await asyncio.sleep(ROUND_S)

    async def _back_up(self, names: list[str]) -> None:
        """Returns once the cluster has taken an action that the backups know nothing of."""
        shutil.rmtree(self._backups, ignore_errors=True)
        for name in names:
            data = self._stage.data(name)
            for path in (path for part in ("log", "seals") for path in _shuffled(data / part, self._random)):
                copy = self._backups / name / path.relative_to(data)
                copy.parent.mkdir(parents=True, exist_ok=True)
                with contextlib.suppress(FileNotFoundError):
                    await asyncio.to_thread(shutil.copyfile, path, copy)
                await asyncio.sleep(FILE_GAP_S * (path.suffix in ("", ".open")))
        await self._an_action("the cluster")

    def _kill_all(self) -> None:
        for name in self._stage.machines:
            self._stage.cluster.kill(name)
        self._killed_at, self._stored_at_kill, self._traffic.stored = time.time(), self._traffic.stored, {}

    def _lose_every_disk(self) -> None:
        self._kill_all()
        for name in self._stage.machines:
            local_machine = self._stage.local_machine(name)
            shutil.rmtree(local_machine.data)
            local_machine.witness.unlink(missing_ok=True)

    async def _recover(self, sources: list[Path], lost: list[str]) -> int:
        """New machines take the places of the `lost`. Returns where `recover` says that the log ends."""
        stage, names = self._stage, self._stage.cluster.names
        for old in lost:
            names[names.index(old)], _ = await stage.new_machine()
            stage.machines.remove(old)
        nodes = [f"--node={stage.address(name)}" for name in (*names, *stage.workers)]
        said = await stage.command(
            "recover", stage.cluster.folder, *(f"--data={s}" for s in sources), *nodes, "--take-over", "--yes"
        )
        for name in *names, *stage.workers:
            stage.install(name)
        if lost:  # The survivors were cut off, so their log's end may never have been committed.
            certain = int(re.findall(r"acknowledged after position (\d+)", said)[0])
            self._stored_at_kill = {
                position: text
                for position, text in self._stored_at_kill.items()
                if position <= max(certain, self._safe)
            }
        return int(re.findall(r"The log ends at position (\d+)", said)[0])


def _shuffled(folder: Path, random: Random) -> list[Path]:
    paths = sorted(folder.iterdir())
    return random.sample(paths, len(paths))


def _expect_once(calls: list[Execute]) -> None:
    effects = Counter(call.id for call in calls if call.runs_until)
    meanings: dict[str, tuple[str, str]] = {}
    fences: dict[str, tuple[int, str]] = {}
    for call in calls:
        fence, holder = fences.get(call.target, (call.fence, call.id))
        if effects[call.id] > 1 or meanings.setdefault(call.id, (call.kind, call.target)) != (
            call.kind,
            call.target,
        ):
            raise Unavailable(f"an action ran twice, or its id was used again: {call}")
        if call.attempt == 1 and call.id != holder and call.fence <= fence:
            raise Unavailable(f"{call.target} had had fence {fence} from {holder}, and then got {call}")
        fences[call.target] = max((fence, holder), (call.fence, call.id))


DISASTERS: dict[str, Callable[[Disasters], Awaitable[int]]] = {
    "restore": Disasters.restore,
    "restore by hand": Disasters.restore_by_hand,
    "lose majority": Disasters.lose_majority,
}
