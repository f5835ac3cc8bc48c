"""Follows the log with a gate in several processes. It deals passes ahead of their outcomes."""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, NoReturn

from galewatch.gate import api
from galewatch.gate.children.api import WRITE_PARTS, Run, SealWanted
from galewatch.gate.children.processes import ChildProcesses, ChildReplies
from galewatch.gate.history.cadence import NewPeriod
from galewatch.gate.history.files import Files
from galewatch.gate.history.repair import Repair
from galewatch.gate.history.snapshot import Written
from galewatch.gate.server.confirmer import StartOver
from galewatch.gate.server.fold import ApplyProgress, Failed, Pass
from galewatch.gate.server.follower import GateFollower
from galewatch.gate.server.query_router import MultiProcessQueryRouter
from galewatch.gate.server.suspects import Suspects
from galewatch.log.client import LogClient

PASS_POSITIONS_MAX, PASS_RECORDS_MAX = 200_000, 128
"""Each pass costs every process a wake-up, so a round should mostly be one."""
PASSES_UNDER_WAY_MAX = 16
"""Shards can be so far apart, which evens out their lumpy work. It also bounds every queue between parts."""
SEALS_UNDER_WAY_MAX = 2
SEAL_WAIT_S = 30.0
PROMPT_S = 0.5


class PartDown(StartOver):
    """One of the gate's processes has failed, and no entry is to blame."""


class _UnderWay(NamedTuple):
    one: Pass
    dealt_at: float
    then: list[Callable[[], None]]


class MultiProcessFollower(GateFollower):
    def __init__(
        self,
        child_processes: ChildProcesses,
        progress: ApplyProgress,
        log: LogClient,
        files: Files,
        repair: Repair,
        suspects: Suspects,
    ) -> None:
        progress.positions_max, progress.records_max = PASS_POSITIONS_MAX, PASS_RECORDS_MAX
        super().__init__(progress, MultiProcessQueryRouter(child_processes), log, files, repair, suspects)
        self._child_processes = child_processes
        self._under_way: deque[_UnderWay] = deque()
        self._writing: list[ChildReplies[Written]] = []
        self._behind_since: float | None = None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(super().run())
            tasks.create_task(self._await_a_child_failure())

    async def _await_a_child_failure(self) -> NoReturn:
        child_failure = await self._child_processes.child_failure()
        if (child_failure.hang and not child_failure.hang.has_spun) or not self._under_way:
            raise PartDown(child_failure.cause)
        indexes = range(self._under_way[0].one.indexes.start, self._under_way[-1].one.indexes.stop)
        raise Failed(
            indexes, child_failure.cause, self.fold.view.has_waiting, has_died=not child_failure.has_raised
        )

    async def _hand_on(self, one: Pass) -> None:
        """A suspect is under way by itself, so that a failure can be laid to it."""
        fold, under_way, first = self.fold, self._under_way, one.entries[0].index
        room = 1 if fold.is_alone(first) or fold.is_alone(first - 1) else PASSES_UNDER_WAY_MAX
        while not await self.notifier.wait(lambda: len(under_way) < room, api.WAIT_S):
            pass
        for seal in self._writing if self._suspects.has_ended_a_part(first) else ():
            await seal.wait(SEAL_WAIT_S)  # Writing it may be what takes too much memory.
        self._child_processes.deal(Run(fold.to_fold(one), fold.is_set_aside(first)))
        under_way.append(_UnderWay(one, time.monotonic(), []))
        if one.period:
            await self._seal_if_due(one.period, one.entries[-1].index)

    async def _seal_if_due(self, period: NewPeriod, index: int) -> None:
        child_processes = self._child_processes
        fleet_series = await self.query_router.fleet_series()
        self._writing = [one for one in self._writing if not one.have_come]
        if self.fold.is_seal_due(period, index, fleet_series) and len(self._writing) < SEALS_UNDER_WAY_MAX:
            self._writing.append(
                written := child_processes.ask(
                    child_processes.everyone, WRITE_PARTS, SealWanted(index, fleet_series)
                )
            )
            self._once_status(
                lambda: self._sealer.offer(
                    self.fold.candidate(period.number, fleet_series)._replace(others=written.all)
                )
            )

    def _once_status(self, call: Callable[[], None]) -> None:
        """Calls it when the view stands after the last pass that has been dealt."""
        if self._under_way:
            self._under_way[-1].then.append(call)
        else:
            call()

    async def _keep_applying(self) -> NoReturn:
        while True:
            outcome, (one, dealt_at, then) = await self._child_processes.outcome(), self._under_way[0]
            with self._folding(one):
                output = self.fold.take(one, partial(self.fold.view.take, outcome))
            is_prompt = (
                time.monotonic() - dealt_at < PROMPT_S and len(self._under_way) <= PASSES_UNDER_WAY_MAX // 2
            )
            self._behind_since = None if is_prompt else self._behind_since or dealt_at
            self._under_way.popleft()
            self._publish(output)
            for call in then:
                call()
            if self._under_way:
                await asyncio.sleep(0)

    def parts(self) -> list[api.PartStatus]:
        """The gate's delay is laid to the part before which the most positions wait."""
        dealer, *shards, _ = parts = self._child_processes.parts()
        if self._under_way:
            dealt, folded = self._under_way[-1].one.entries[-1].last, min(one.position for one in shards)
            upstream = dealt, *[dealer.position] * len(shards), folded
            waiting = {one.name: before - one.position for one, before in zip(parts, upstream, strict=True)}
            slowest = max(parts, key=lambda one: (not one.is_running, waiting[one.name]))
            behind_s = time.monotonic() - (self._behind_since or self._under_way[0].dealt_at)
            slowest.behind_s = round(behind_s, 1) if behind_s > PROMPT_S else 0
        return parts
