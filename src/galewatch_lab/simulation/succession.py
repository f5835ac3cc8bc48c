"""Two members are lost at once, and the first newcomer dies at one step of its replacement.

The three sound members must go on deciding, and both zones must end up healed. One zone's worker has moved
beforehand, and the last to be promoted has a former member's name. No other machine gets a new folder.
"""

import asyncio
import shutil

import msgspec

from galewatch.cluster.config import PORTS_PER_MACHINE, Machine
from galewatch.gateway.backend.settings import HEAL_AFTER, NEVER
from galewatch.log.ledger.ledger import Members
from galewatch_lab.simulation.healing import AFTER_S, Healing
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.nemesis import RECOVERY_S
from galewatch_lab.simulation.system_faults import address

STEPS = 0, 1, 2
"""The learner is named, the leaver loses its vote, and the learner gets one."""
_MOVED_ZONE = 1
_CLOSE_LOOK_S = 0.002
"""A step may last only one round trip."""


class Succession(Healing):
    async def lose_a_newcomer(self) -> None:
        stage, timeline, step = self._stage, self._timeline, self._rng.choice(STEPS)
        stage.clients.regroups = False
        await stage.demand("an acknowledgement", lambda: stage.takes_orders, timeline.now + RECOVERY_S)
        await self._set(HEAL_AFTER, str(AFTER_S))
        await self._nemesis.await_recovery()
        await stage.demand_end("healing", self._lose_three(step), timeline.now + 6 * RECOVERY_S)
        await self._set(HEAL_AFTER, NEVER)

    async def _lose_three(self, step: int) -> None:
        stage = self._stage
        (worker,) = [one for one in stage.configured if one.zone == _MOVED_ZONE and not one.holds_log]
        await self._until(lambda: all((stage.data(host) / "roster.json").exists() for host in stage.hosts))
        await stage.clients.order("DELETE", f"machines/{worker.name}")
        self._lose_for_good(stage.network.hosts[worker.name])
        await self._add_elsewhere(worker)
        for host in (lost := [self._member_of(0), self._member_of(_MOVED_ZONE)]):
            self._lose_for_good(host)
        await self._kill_newcomer(step)
        await self._await_healing()
        await self._add_elsewhere(stage.machines[lost[1].name].as_worker())
        self._lose_for_good(self._member_of(_MOVED_ZONE))
        await self._await_healing()

    def _lose_for_good(self, host: Host) -> None:
        self._stage.hosts.remove(host)
        self._switch_off(host)

    async def _add_elsewhere(self, former: Machine) -> None:
        stage = self._stage
        machine = msgspec.structs.replace(former, port=former.port + PORTS_PER_MACHINE)
        self._timeline.mark("succession: a name is used at another address", machine.name)
        shutil.rmtree(stage.data(stage.network.hosts[machine.name]))
        stage.machines[machine.name] = machine
        await stage.clients.order("POST", "machines", {"machine": address(machine), "zone": machine.zone})
        stage.add_host(machine)
        stage.clients.find_at(machine)
        await self._placed(lambda listed: listed[machine.name].voting)

    async def _kill_newcomer(self, step: int) -> None:
        """It dies as soon as the leader has appended that step, and before anybody else has it."""
        stage, seen = self._stage, [self._members]
        while len(seen) <= 1 + step:
            await asyncio.sleep(_CLOSE_LOOK_S)
            views = [host.member.members for host in stage.log_hosts if host.member and host.member.leads]
            seen += [view for view in views if view not in seen]
        assert seen[1].joining
        self._switch_off(newcomer := stage.network.hosts[seen[1].joining.name])
        self._timeline.mark(f"succession: the newcomer died at step {step}", newcomer)
        await asyncio.sleep(1)
        order = self._set(HEAL_AFTER, str(AFTER_S))
        await stage.demand_end("an order without the newcomer", order, self._timeline.now + AFTER_S / 2)
        if self._timeline.chance(0.5):
            self._bring_back(newcomer)
        else:
            stage.hosts.remove(newcomer)

    async def _await_healing(self) -> None:
        def is_whole(members: Members) -> bool:
            running = {host.name for host in self._stage.hosts}
            return not members.leaving and {voter.name for voter in members.voters} <= running

        await self._until(lambda: is_whole(self._members))
        members = set(self._members.voters)
        await self._placed(lambda listed: members <= {entry.machine for entry in listed.values()})
