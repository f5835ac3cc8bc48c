"""Chooses faults from a seed, in rounds, and stays inside the faults that Galewatch promises to survive.

- A round is one change, one fault on many machines, or two faults that overlap on two different machines.
- The next round starts only when every machine is ready again.
- So any member may lose its data: a machine that is ready holds all that any other does.

The seed fixes the kinds, their order and their lengths. Which machine leads is up to the cluster.
"""

import asyncio
import itertools
import time
from collections.abc import Iterator, Sequence
from random import Random

from galewatch_lab.chaos.changes import CHANGES
from galewatch_lab.chaos.faults import INJECTORS, LOSES_DATA, MANY_MACHINES, Blow
from galewatch_lab.chaos.hangs import HANGS
from galewatch_lab.chaos.names import NAMES
from galewatch_lab.chaos.repairs import REPAIRS
from galewatch_lab.chaos.stage import Stage
from galewatch_lab.check.checks.live import REJOIN_S
from galewatch_lab.check.observe import Observer
from galewatch_lab.fleet.workload import Burst

HOLD_S = (1.0, 8.0)
STAGGER_S = 2.0
CALM_S = 1.0
ROUND_S = 10.0
"""A round is not started this close to an overload or to the end."""
KINDS = INJECTORS | NAMES | HANGS | CHANGES | REPAIRS
_ALONE = {*MANY_MACHINES, *HANGS, *CHANGES, *REPAIRS}


class Nemesis:
    def __init__(self, stage: Stage, observer: Observer, kinds: Sequence[str], seed: int) -> None:
        self._stage = stage
        self._observer = observer
        self._random = Random(seed)
        self._rounds = _rounds(kinds, Random(seed))

    async def run(self, start: float, duration_s: float, overloads: Sequence[Burst]) -> None:
        """Raises `Unavailable` if a machine exits by itself, or is not ready in time after a round."""
        for burst in overloads:
            await self._rounds_until(start + burst.start_s)
            if time.time() < start + burst.start_s + burst.length_s / 2:
                await self._fail_over_in(burst, start)
        await self._rounds_until(start + duration_s)

    async def _rounds_until(self, end: float) -> None:
        while time.time() + ROUND_S < end and (kinds := next(self._rounds, None)):
            await asyncio.sleep(CALM_S)
            await self._play(kinds)

    async def _fail_over_in(self, burst: Burst, start: float) -> None:
        stage = self._stage
        await asyncio.sleep(start + burst.start_s + burst.length_s / 3 - time.time())
        leader = await stage.cluster.leader()
        with stage.fault("overload and kill", [leader], f"{burst.factor:g} times the load"):
            stage.cluster.kill(leader)
            await asyncio.sleep(start + burst.end_s - time.time())
            stage.start(leader)
        await self._recover()

    async def _play(self, kinds: list[str]) -> None:
        leader = await self._stage.cluster.leader()
        struck: list[str] = []
        strikes = []
        for kind in kinds:
            random = Random(self._random.getrandbits(64))
            delay_s, hold_s = random.uniform(0, STAGGER_S), random.uniform(*HOLD_S)
            allowed = [name for name in self._targets(kind) if name not in struck]
            struck.append(leader if random.random() < 0.5 and leader in allowed else random.choice(allowed))
            blow = Blow(self._stage, self._observer, kind, struck[-1], hold_s, random)
            strikes.append(_strike(blow, delay_s))
        async with asyncio.TaskGroup() as tasks:
            for strike in strikes:
                tasks.create_task(strike)
        await self._recover()
        if LOSES_DATA.intersection(kinds):
            await asyncio.gather(*map(self._observer.reread_decisions, self._stage.cluster.names))

    def _targets(self, kind: str) -> list[str]:
        stage = self._stage
        return (
            stage.cluster.names if kind in _ALONE and kind != "twin" else stage.cluster.names + stage.workers
        )

    async def _recover(self) -> None:
        await self._stage.cluster.ready(REJOIN_S)


async def _strike(blow: Blow, delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    await KINDS[blow.kind](blow)


def _rounds(kinds: Sequence[str], random: Random) -> Iterator[list[str]]:
    """Deals from a shuffled deck, so that even a short run meets every kind before it repeats one."""
    small = [kind for kind in kinds if kind not in _ALONE]
    for turn in itertools.count() if kinds else ():
        random.shuffle(small)
        deck = [small[index : index + 2] for index in range(0, len(small), 2)]
        # Faults on many machines take long, so they come up in every other deck.
        deck += [[kind] for kind in kinds if kind in MANY_MACHINES and turn % 2 == 0]
        deck += [[kind] for kind in kinds if kind in HANGS | CHANGES | REPAIRS]
        yield from random.sample(deck, len(deck))
