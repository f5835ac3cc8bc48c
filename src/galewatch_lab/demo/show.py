"""Runs the demo: a real cluster under a simulated fleet, recorded for the checker like a benchmark."""

import asyncio
import contextlib
import time
from pathlib import Path

import aiohttp
import msgspec
from msgspec.structs import replace
from rich.console import Console
from rich.live import Live
from rich.text import Text

from galewatch.client.access import Access
from galewatch_lab.bench.load import Load
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.run import LEAD_IN_S, Timing
from galewatch_lab.bench.scenarios import REASONER, Plan, Scenario
from galewatch_lab.check.observe import Observer
from galewatch_lab.check.record import Fault, Run, start_record, write_seen
from galewatch_lab.demo import view
from galewatch_lab.demo.scene import Scene, Why
from galewatch_lab.fleet.script import Incident, Script
from galewatch_lab.fleet.target import MockTarget
from galewatch_lab.fleet.workload import Workload

INCIDENTS_PER_S = 1.0
SPOTLIGHT_S = 6.0
DOWN_S = 10.0
REFRESH_S = 0.25


def demo_workload(cores: int, seed: int, scale: float | None, duration_s: float) -> Workload:
    """Five machines share this host, so the fleet grows with the cores that are left after two."""
    scale = scale or min(1.0, max(0.025, (cores - 2) / 20))
    return Workload(seed, scale, duration_s, incidents_per_s=INCIDENTS_PER_S, showcase=True)


async def run_demo(workload: Workload, folder: Path, console: Console) -> None:
    """Leaves a benchmark's record in `folder/record`."""
    script, record, cluster = Script(workload), folder / "record", LocalCluster(folder / "cluster")
    inventory, reasoner = script.fleet.inventory(), replace(REASONER, seed=workload.seed)
    start_record(record, Run(1, inventory, "settles", cluster.names))
    async with MockTarget(record) as target, cluster:
        console.print(f"Starting five machines to watch {len(inventory.services):,} services.")
        await cluster.init(inventory, target.url, reasoner)
        await cluster.start_all()
        async with (
            Load(workload, cluster.client, record) as load,
            Observer(cluster.client, record) as observer,
        ):
            start = time.time() + LEAD_IN_S
            scene = Scene(
                script, start, cluster.names, target.executes, observer.statuses, observer.decisions
            )
            await _Show(scene, cluster, record, console).play(load)
            console.print("Reading the log back.")
            await observer.collect()
    Timing(1, Plan(Scenario.LEADER_KILLED, workload, reasoner), start, None).save(record)


def _fullness(why: Why) -> tuple[int, int]:
    return len(why.last_votes), why.decision.number


class _Show:
    """On a terminal it redraws the whole scene. Anywhere else it prints what changed, line by line."""

    def __init__(self, scene: Scene, cluster: LocalCluster, record: Path, console: Console) -> None:
        self._scene = scene
        self._cluster = cluster
        self._record = record
        self._console = console
        self._access = Access.load(cluster.client)
        self._whys: dict[int, Why] = {}
        self._shown: set[int] = set()
        self._shown_until = 0.0
        self._failover: Why | None = None

    async def play(self, load: Load) -> None:
        async with self._access.session(timeout_s=2) as session:
            story = asyncio.gather(load.run(self._scene.start), self._kill_the_leader())
            display = asyncio.gather(self._move_spotlight(session), self._draw())  # Ends only by failing.
            try:
                done, _ = await asyncio.wait([story, display], return_when=asyncio.FIRST_COMPLETED)
                done.pop().result()
            finally:
                story.cancel()
                display.cancel()
                await asyncio.gather(story, display, return_exceptions=True)
        fullest = max(self._of_one_group(), key=_fullness, default=None)
        for title, why in {
            "The decision that the leader's death interrupted:": self._failover,
            "The decision on which the most replicas had voted:": fullest,
        }.items():
            if why is not None:
                self._console.print(title, view.spotlight(self._scene, why, lines_each=3), sep="\n")

    def _of_one_group(self) -> list[Why]:
        """The spotlight has room for five replicas, and so for no second group."""
        return [
            why
            for why in self._whys.values()
            if len({vote.replica.rpartition("/")[0] for vote in why.votes}) == 1
        ]

    async def _move_spotlight(self, session: aiohttp.ClientSession) -> None:
        """Every few seconds, to the action with the most votes that has not had its turn."""
        while True:
            for decision in list(self._scene.decisions):
                wanted = decision.outcome == "act" and decision.number not in self._whys
                if wanted and (why := await self._why(session, decision.number)):
                    self._whys[decision.number] = why
            unseen = [why for why in self._of_one_group() if why.decision.number not in self._shown]
            if unseen and time.time() > self._shown_until:
                self._feature(max(unseen, key=_fullness))
            await asyncio.sleep(REFRESH_S)

    async def _kill_the_leader(self) -> None:
        scene, cluster = self._scene, self._cluster
        incident = scene.script.incidents[0]  # The sudden one: the replicas have only just begun to reason.
        await asyncio.sleep(scene.start + incident.due_s + 0.1 - time.time())
        leader = await cluster.leader()
        killed_at = time.time()
        cluster.kill(leader)
        scene.killed = leader
        self._announce(f"Killed the leader, {leader}, during the {incident.story} of {scene.name(incident)}.")

        while time.time() < killed_at + DOWN_S:
            await asyncio.sleep(REFRESH_S)
            decision = scene.decision_on(incident)
            if (
                self._failover is None
                and decision
                and decision.time > killed_at
                and decision.number in self._whys
            ):
                self._failover = self._whys[decision.number]
                self._feature(self._failover)
                self._announce(
                    f"Killed the leader, {leader}. {await cluster.leader()} took over, and "
                    f"{scene.name(incident)} was decided {decision.time - killed_at:.1f} s later."
                )

        cluster.start(leader)
        scene.killed = None
        self._announce(f"Started {leader} again. It must catch up before it answers.")
        await cluster.ready()
        write_seen(self._record, "faults", [Fault("kill", killed_at, time.time(), [leader])])
        self._announce(f"{leader} has caught up.")

    async def _draw(self) -> None:
        scene, console = self._scene, self._console
        if console.is_terminal:
            with Live(console=console, screen=True, auto_refresh=False) as live:
                while True:
                    live.update(view.screen(scene, time.time(), console.height), refresh=True)
                    await asyncio.sleep(REFRESH_S)
        told: set[Incident] = set()
        while True:
            for incident in scene.script.incidents:
                decision = scene.decision_on(incident)
                if (
                    incident not in told
                    and decision
                    and (decision.outcome != "act" or scene.executions(decision))
                ):
                    told.add(incident)
                    console.print(Text("  ").join(view.incident_cells(scene, incident, time.time())))
            await asyncio.sleep(REFRESH_S)

    def _feature(self, why: Why) -> None:
        self._scene.spotlight = why
        self._shown.add(why.decision.number)
        self._shown_until = time.time() + SPOTLIGHT_S

    def _announce(self, text: str) -> None:
        self._scene.caption = text
        if not self._console.is_terminal:
            self._console.print(Text(text))

    async def _why(self, session: aiohttp.ClientSession, number: int) -> Why | None:
        """None if no machine answers just now. The next refresh asks again."""
        ready = [name for name, status in self._scene.statuses.items() if status and status.ready]
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            if ready:
                url = f"{self._access.urls[min(ready)]}/v1/decisions/{number}/why"
                async with session.get(url, raise_for_status=True) as response:
                    return msgspec.json.decode(await response.read(), type=Why)
        return None
