"""Upgrades a cluster under load from the last release, a machine at a time, as docs/upgrading.md says.

    python -m benchmarks.faults.upgrade OLD/bin/galewatch [WAY]

    straight       zone by zone: its log member, and then its other machines
    members-first  every log member, and 20 s later the other machines
    members-last   the other way round
    half-done      left for 20 s with two zones upgraded, and again with three
    one-down       the same, while the last member is dead.
    member-killed  an upgraded member that does not lead is killed in the hand-over
    leader-killed  the leader is killed in the hand-over, and an upgraded member too if it is not one
    back           two zones are upgraded and go back, and then all are upgraded
    back-late      three members are upgraded, but are stopped before they agree, and go back

Exits with 1 if a promise is broken, a decision takes over 15 s, or none comes for 15 s.
"""

import asyncio
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from benchmarks.faults.under_load import options, recorded, run
from galewatch.cluster.config import ZONES
from galewatch_lab.bench.local import READY_WITHIN_S, LocalCluster, statuses
from galewatch_lab.bench.run import Layout
from galewatch_lab.bench.scenarios import Plan

WAYS = (
    "straight",
    "members-first",
    "members-last",
    "half-done",
    "one-down",
    "member-killed",
    "leader-killed",
    "back",
    "back-late",
)
BETWEEN_ZONES_S = 3.0
POLL_S = 0.05
LEFT_S = 20.0
RESTART_S = 1.0
"""As in `deploy/galewatch@.service`."""
FENCED_S = 0.3
"""From when three members wait for a hand-over until the log shows it."""
WAITING = "it waits for a hand-over"
CONVERTED = "converted the earlier release's state"


class Upgrade:
    def __init__(self, old: Path, way: str, after_s: float) -> None:
        self._old, self._way, self._after_s = old, way, after_s

    async def steps(self, _: Plan, cluster: LocalCluster, record: Path, start: float) -> None:
        self._cluster, self._record, self._start = cluster, record, start
        await asyncio.sleep(start + self._after_s - time.time())
        with recorded(record, start, "backup"):
            await cluster.command(
                "backup", cluster.folder / "data" / "n5", cluster.folder.with_name("backup")
            )
        await (self._role_by_role() if self._way.startswith("members-") else self._zone_by_zone())
        with recorded(record, start, "wait until all are ready"):
            await cluster.ready()

    async def _role_by_role(self) -> None:
        members, others = self._cluster.names[:ZONES], self._cluster.names[ZONES:]
        first, last = (members, others) if self._way == "members-first" else (others, members)
        await self._restart(first)
        await asyncio.sleep(LEFT_S)
        await self._restart(last)

    async def _zone_by_zone(self) -> None:
        first, second, third, *rest = map(self._cluster.zone_of, self._cluster.names[:ZONES])
        if self._way in ("back", "back-late"):
            await self._try_and_go_back([*first, *second], third[0])
        await self._restart(first)
        await asyncio.sleep(BETWEEN_ZONES_S)
        await self._restart(second)
        await self._leave_half_done()
        await self._restart(third[:1])
        await asyncio.gather(self._restart(third[1:]), self._strike([first[0], second[0], third[0]]))
        await self._leave_half_done()
        for zone in rest:
            await self._restart(zone)
            await asyncio.sleep(BETWEEN_ZONES_S)

    async def _restart(self, names: list[str], program: Path | None = None) -> None:
        for name in names:
            with recorded(self._record, self._start, "go back" if program else "upgrade", name):
                await self._cluster.stop(name)
                self._cluster.use(program)
                self._cluster.start(name)

    async def _leave_half_done(self) -> None:
        if self._way == "half-done":
            await asyncio.sleep(LEFT_S)
        elif self._way == "one-down":
            await self._kill_for(LEFT_S, self._cluster.names[ZONES - 1], self._old)

    async def _try_and_go_back(self, names: list[str], third: str) -> None:
        await self._restart(names)
        await asyncio.sleep(LEFT_S / 2)
        if self._way == "back-late":
            await self._restart([third])
            await self._until_said(WAITING, self._cluster.names[:3], all)
            await asyncio.sleep(FENCED_S)
            names = [third, *names]
        await asyncio.gather(*(self._restart([name], self._old) for name in names))
        with recorded(self._record, self._start, "wait until the old release is ready"):
            await self._cluster.ready()

    async def _strike(self, members: list[str]) -> None:
        """As soon as one member has converted the old state, and so before three can have agreed on it."""
        if not self._way.endswith("killed"):
            return
        cluster = self._cluster
        leader = None
        async with asyncio.timeout(READY_WITHIN_S):
            while not leader:
                views = await statuses(cluster.client, members, within_s=3)
                leader = next((view.leader for view in views.values() if view.leader), None)
                await asyncio.sleep(POLL_S)
        await self._until_said(CONVERTED, members, any)
        victims = [leader] if self._way == "leader-killed" else []
        if set(victims).isdisjoint(members):
            victims.append(next(one for one in members if one != leader))
        await asyncio.gather(
            *(self._kill_for(RESTART_S, one, None if one in members else self._old) for one in victims)
        )

    async def _kill_for(self, seconds: float, name: str, program: Path | None) -> None:
        with recorded(self._record, self._start, "kill", name):
            self._cluster.kill(name)
            await asyncio.sleep(seconds)
            self._cluster.use(program)
            self._cluster.start(name)

    async def _until_said(self, words: str, names: list[str], by: Callable[[Iterable[bool]], bool]) -> None:
        outputs = [self._cluster.folder.with_name(f"{name}.log") for name in names]
        async with asyncio.timeout(READY_WITHIN_S):
            while not by(words in output.read_text() for output in outputs):
                await asyncio.sleep(POLL_S)


if __name__ == "__main__":
    parser = options(__doc__, duration_s=120)
    parser.add_argument("old", type=Path, help="The earlier release's galewatch.")
    parser.add_argument("way", nargs="?", choices=WAYS, default=WAYS[0])
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--after", type=float, default=40, help="Seconds of load before the upgrade begins.")
    given = parser.parse_args()
    steps = Upgrade(given.old, given.way, given.after).steps
    # The checker wants an outcome for every action, and releases up to 0.7.0 give none.
    run(given, Layout(given.nodes, program=given.old), steps, unjudged=["OUTCOME"])
