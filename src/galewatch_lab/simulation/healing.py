"""Members are lost for good, or only seem to be, and nobody gives an order.

Whatever strikes in the middle of it, each zone must end with one member, which the gates list as such.
A member that a majority has heard within the time allowed must never be replaced. The actuator has a rate
throughout, so that its queue loses its keepers too.
"""

import asyncio
import math

import msgspec

from galewatch.cluster.config import ZONES, Machine
from galewatch.gateway.api.machines import Listed
from galewatch.gateway.backend.settings import HEAL_AFTER, HEAL_AFTER_S_MIN, NEVER
from galewatch.log.ledger.ledger import Members
from galewatch_lab.simulation.changes import Changes
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.nemesis import RECOVERY_S
from galewatch_lab.simulation.system_stage import SystemStage
from galewatch_lab.simulation.timeline import Broken

AFTER_S = HEAL_AFTER_S_MIN
_SPARES_ZONES = 0, 0, 1


def add_spares(stage: SystemStage) -> None:
    """The first zone gets two, the second gets one, and the others get none."""
    del stage.configured[ZONES:]
    stage.fixed = {"workers": 1}  # Several on each of eight machines would make a run much dearer.
    stage.configured += [stage.new_machine(zone, holds_log=False) for zone in _SPARES_ZONES]


class Healing(Changes):
    async def lose_some_members(self) -> None:
        stage, timeline = self._stage, self._timeline
        stage.clients.regroups = False
        await stage.demand("an acknowledgement", lambda: stage.takes_orders, timeline.now + RECOVERY_S)
        await self._set(HEAL_AFTER, str(AFTER_S))
        await self._set("calls_per_s.actuator", "2")
        await self._nemesis.await_recovery()
        before = self._members
        other_scare = self._rng.choice([self._flap, self._black_out, self._lose_unspared])
        for scare in self._hide_from_a_minority, other_scare:
            await scare()
            if self._members != before:
                raise Broken(f"a member was replaced that was not lost, or had no spare: {self._members}")
            await self._nemesis.await_recovery()
        lost = [self._member_of(zone) for zone in self._rng.choice([[0], [0], [1], [0, 1]])]
        await stage.demand_end("healing", self._lose(lost), timeline.now + 4 * RECOVERY_S)
        await self._set(HEAL_AFTER, NEVER)

    @property
    def _members(self) -> Members:
        assert self._stage.audit.members
        return self._stage.audit.members

    def _member_of(self, zone: int) -> Host:
        (name,) = [voter.name for voter in self._members.voters if voter.zone == zone]
        return self._stage.network.hosts[name]

    async def _set(self, name: str, value: str) -> None:
        order = {"name": name, "value": value, "key": f"k{next(self._timeline.serials)}"}
        await self._stage.clients.order("POST", "settings", order)

    async def _cut_for(self, host: Host, others: list[Host], duration_s: float) -> None:
        links = _links(host, others)
        self._stage.network.cuts |= links
        await asyncio.sleep(duration_s)
        self._stage.network.cuts -= links

    async def _hide_from_a_minority(self) -> None:
        host = self._member_of(0)
        self._timeline.mark("healing: only a minority missed a member", host)
        others = [other for other in self._stage.log_hosts if other is not host]
        await self._cut_for(host, self._rng.sample(others, 2), 1.5 * AFTER_S)

    async def _flap(self) -> None:
        self._timeline.mark("healing: a link flapped", host := self._member_of(0))
        for _ in range(3):
            await self._cut_for(host, self._stage.hosts, AFTER_S / 2)
            await self._nemesis.await_recovery()
            await asyncio.sleep(2)

    async def _black_out(self) -> None:
        """Most members are down for long, and the last of them comes back a little late."""
        down = [self._member_of(zone) for zone in range(self._rng.choice([3, ZONES]))]
        self._timeline.mark("healing: most members were down")
        for host in down:
            self._switch_off(host)
        await asyncio.sleep(2 * AFTER_S)
        for host in down[1:]:
            self._bring_back(host)
        await asyncio.sleep(AFTER_S / 2)
        self._bring_back(down[0])

    async def _lose_unspared(self) -> None:
        self._timeline.mark("healing: a zone had no spare", host := self._member_of(ZONES - 1))
        self._switch_off(host)
        await asyncio.sleep(2 * AFTER_S)
        self._bring_back(host)

    async def _lose(self, lost: list[Host]) -> None:
        stage, timeline = self._stage, self._timeline
        for host in lost:
            how = self._rng.choice(["without power", "frozen", "cut off"])
            timeline.mark(f"healing: a member stays {how}", host)
            host.stays_down = True
            if how == "without power":
                host.lose_power()
            elif how == "frozen":
                self._pause(host, math.inf)
            else:
                stage.network.cuts |= _links(host, stage.hosts)
        await self._until(lambda: self._members.joining)
        await self._strike_in_mid_change(lost)

        def is_healed(listed: dict[str, Listed]) -> bool:
            members = [entry.machine for entry in listed.values() if entry.machine.holds_log]
            is_rid = not any(host.name in listed for host in lost)
            return is_rid and set(members) == set(self._members.machines)

        await self._until(lambda: not any(self._members.votes(host.name) for host in lost))
        await self._placed(is_healed)
        if sorted(member.zone for member in self._members.machines) != list(range(ZONES)):
            raise Broken(f"each zone should have one member: {self._members}")
        healed = self._members
        await asyncio.gather(*map(self._haunt, lost))
        if self._members != healed:
            raise Broken(f"a replaced member's return changed the members: {self._members}")

    async def _strike_in_mid_change(self, lost: list[Host]) -> None:
        learner = self._members.joining
        assert learner
        newcomer = self._stage.network.hosts[learner.name]
        await asyncio.sleep(self._rng.uniform(0, 3))
        if len(lost) > 1:  # A third member's failure would leave no majority.
            await self._crash("leader", self._leader(), 1)
        elif learner.zone == 0 and self._members.joining and self._timeline.chance(0.5):
            self._timeline.mark("healing: the spare was lost too", newcomer)
            self._switch_off(newcomer)
            await self._until(lambda: not self._members.joining and not self._members.leaving)
            await self._until(lambda: newcomer is not self._member_of(0))
            self._bring_back(newcomer)
            if learner.as_worker() not in (await self._listed()):
                await self._haunt(newcomer)
            await self._until(lambda: newcomer not in self._stage.log_hosts)
        elif self._timeline.chance(0.3):
            self._timeline.mark("healing: the member came back in mid-change", lost[0])
            self._bring_back(lost[0])
        else:
            await asyncio.gather(
                self._crash("newcomer", newcomer, 3), self._crash("leader", self._leader(), 3)
            )

    async def _listed(self) -> list[Machine]:
        listed = msgspec.convert(await self._stage.clients.order("GET", "machines"), list[Listed])
        return [entry.machine for entry in listed]

    async def _haunt(self, host: Host) -> None:
        """A replaced member comes back, with its disk or without, and is then switched off for good."""
        if not host.powered and self._timeline.chance(0.5):
            self._timeline.mark("healing: a replaced member came back wiped", host)
            host.wipe()
        self._stage.hosts.remove(host)
        self._bring_back(host)
        await asyncio.sleep(self._timeline.between(1, AFTER_S))
        self._switch_off(host)

    def _switch_off(self, host: Host) -> None:
        host.stays_down = True
        host.lose_power()

    def _bring_back(self, host: Host) -> None:
        self._stage.network.cuts -= _links(host, list(self._stage.network.hosts.values()))
        self._pause(host, 0)
        host.stays_down = False
        host.start()


def _links(host: Host, others: list[Host]) -> set[tuple[str, str]]:
    names = [other.name for other in others if other is not host]
    return {link for name in names for link in ((host.name, name), (name, host.name))}
