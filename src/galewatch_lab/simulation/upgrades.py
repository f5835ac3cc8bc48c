"""An upgrade to a later release (`later_release.py`), under load and faults, in each way that one is made."""

import asyncio

from galewatch_lab.simulation.disasters import Disasters
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.nemesis import RECOVERY_S, Nemesis
from galewatch_lab.simulation.system_stage import SystemStage


class Upgrades:
    def __init__(self, stage: SystemStage, nemesis: Nemesis) -> None:
        self._stage, self._nemesis, self._timeline = stage, nemesis, stage.timeline
        self._rng = stage.timeline.rng

    async def make_one(self) -> None:
        """The storm that follows meets a hand-over that is still under way."""
        stage, timeline = self._stage, self._timeline
        await self._nemesis.await_recovery()
        await stage.demand("an acknowledgement", lambda: stage.takes_orders, timeline.now + RECOVERY_S)
        await asyncio.sleep(timeline.between(0.1, 20))
        way = self._rng.choice(self.WAYS)
        timeline.mark(f"upgrade: {way.__name__.strip('_').replace('_', ' ')}")
        await stage.demand_end("the upgrade", way(self), timeline.now + 4 * RECOVERY_S)
        stage.is_upgraded = True

    async def _live(self) -> None:
        nemesis = self._nemesis
        for host in self._rng.sample(self._stage.hosts, len(self._stage.hosts)):
            self._restart(host, is_later=True)
            await asyncio.sleep(self._timeline.between(0.05, 3))
            if self._timeline.chance(0.3):
                await self._rng.choice([nemesis.kill, nemesis.pause, nemesis.hand_over, nemesis.isolate])()

    async def _after_going_back(self) -> None:
        """Three members put up the fence, and one returns to today's release before it has offered a seal."""
        stage, timeline = self._stage, self._timeline
        three = self._rng.sample(stage.log_hosts, 3)
        for host in three:
            self._restart(host, is_later=True)
        while not any(
            host.member and host.member.store.ledger.attested.is_fenced for host in stage.log_hosts
        ):
            await asyncio.sleep(0.001)
        self._restart(three[0], is_later=False)
        await asyncio.sleep(timeline.between(1, 5))
        ledgers = [host.member.store.ledger.attested for host in stage.log_hosts if host.member]
        if not any(attested.taken_over_at for attested in ledgers):
            await stage.clients.order("GET", "controls")
            await stage.clients.read_decisions()
            timeline.mark("upgrade: today's release went on after a fence")
        await self._live()

    async def _stopped(self) -> None:
        for host in self._stage.hosts:
            host.terminate()
        await asyncio.sleep(self._timeline.between(3, 6))
        self._start_all()

    async def _killed(self) -> None:
        for host in self._stage.hosts:
            self._rng.choice([host.lose_power, host.kill])()
        await asyncio.sleep(self._timeline.between(0.1, 6))
        self._start_all()

    async def _from_a_backup(self) -> None:
        def upgrade() -> None:
            for host in self._stage.hosts:
                host.is_later = True

        await Disasters(self._stage, self._nemesis).recover_from_backups(once_halted=upgrade)

    def _start_all(self) -> None:
        for host in self._stage.hosts:
            self._restart(host, is_later=True)

    def _restart(self, host: Host, is_later: bool) -> None:
        host.kill()
        host.is_later = is_later
        host.start()

    WAYS = _live, _after_going_back, _stopped, _killed, _from_a_backup
