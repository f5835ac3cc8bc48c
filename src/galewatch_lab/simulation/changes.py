"""Changes of machines, one at a time, with crashes aimed at their very steps.

A storm makes such changes too, but rarely strikes in the milliseconds for which the log has six voters, and
demands nothing until it is over. Here each change must end with every zone voting for every group.
"""

import asyncio
import contextlib
import math
import shutil
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from galewatch.gate.state.roster import GONE_AFTER_S
from galewatch.gateway.api.machines import Listed, groups_voted_for
from galewatch_lab.simulation.clients import INVENTORY
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.nemesis import RECOVERY_S, Nemesis
from galewatch_lab.simulation.system_faults import address
from galewatch_lab.simulation.system_stage import SystemStage
from galewatch_lab.simulation.timeline import Broken

_GROUPS = len({service.group for service in INVENTORY.services})
_LOOK_EVERY_S = 0.001
_REQUEST_S = 0.1
_EXIT_S = 2.0

Condition = Callable[[], object]


class Changes:
    def __init__(self, stage: SystemStage, nemesis: Nemesis) -> None:
        self._stage, self._nemesis, self._timeline = stage, nemesis, stage.timeline
        self._rng = stage.timeline.rng

    async def make_some(self) -> None:
        stage, timeline = self._stage, self._timeline
        stage.clients.regroups = False
        await stage.demand("an acknowledgement", lambda: stage.takes_orders, timeline.now + RECOVERY_S)
        changes = [self._add, self._remove, self._replace, self._replace, self._heal, self._restart_all]
        for change in self._rng.sample(changes, 3):
            await self._nemesis.await_recovery()
            if timeline.chance(0.1):
                self._lose_history()
            await stage.demand_end(change.__name__.strip("_"), change(), timeline.now + 3 * RECOVERY_S)

    async def _add(self) -> Host:
        stage = self._stage
        machine = stage.new_machine(self._rng.randrange(2), holds_log=False)
        self._timeline.mark("change: add", host := stage.add_host(machine))
        host.stays_down = True
        host.lose_power()
        body = {"machine": address(machine), "zone": machine.zone}
        await asyncio.gather(
            self._command(lambda: stage.clients.order("POST", "machines", body), _REQUEST_S),
            self._crash("leader", self._leader(), _REQUEST_S),
        )
        host.stays_down = False
        host.start()
        await asyncio.gather(self._crash("newcomer", host, 6), self._crash("leader", self._leader(), 6))
        await self._placed(lambda listed: host.name in listed)
        return host

    async def _remove(self) -> None:
        stage, host = self._stage, await self._a_worker()
        self._timeline.mark("change: remove", host)
        await asyncio.gather(
            self._command(lambda: stage.clients.order("DELETE", f"machines/{host}"), _REQUEST_S),
            self._crash("leader", self._leader(), _REQUEST_S),
            self._crash("leaver", host, _REQUEST_S),
        )
        await asyncio.gather(stage.retire(host), self._placed(lambda listed: host.name not in listed))

    async def _replace(self) -> None:
        stage, timeline = self._stage, self._timeline
        old = self._leader() if timeline.chance(0.4) else self._rng.choice(stage.log_hosts)
        machine = stage.new_machine(stage.machines[old.name].zone, holds_log=True)
        timeline.mark("change: replace", f"{old} by {machine.name}")
        if timeline.chance(0.3):
            timeline.mark("change: the member had died")
            old.stays_down = True
            old.lose_power()
        new = stage.add_host(machine, instead_of=old)

        def reached(step: str) -> bool:
            """Whether some member has got that far, committed or not."""
            views = [host.member.members for host in stage.log_hosts if host.member and host is not new]
            if step == "a learner":
                return any(view.joining == machine or view.votes(new.name) for view in views)
            return any(view.votes(new.name) and (step == "six voters" or not view.leaving) for view in views)

        async def crash_at_a_step(who: str, host: Callable[[], Host]) -> None:
            step = self._rng.choice(["a learner", "six voters", "five again"])
            await self._until(lambda: reached(step))
            await self._crash(f"{who} at {step}", host(), self._rng.choice([0.002, 0.05, 0.5]))

        await asyncio.gather(
            self._command(lambda: stage.replace_member(old, machine), 2),
            crash_at_a_step("newcomer", lambda: new),
            crash_at_a_step("leaver", lambda: old),
            crash_at_a_step("leader", self._leader),
        )
        if old.stays_down and timeline.chance(0.5):
            timeline.mark("change: a replaced member came back")
            old.stays_down = False
            old.start()
        await asyncio.gather(
            stage.retire(old), self._placed(lambda listed: new.name in listed and old.name not in listed)
        )

    async def _heal(self) -> None:
        stage, host = self._stage, await self._a_worker()
        how = self._rng.choice(["without power", "frozen", "cut off"])
        self._timeline.mark(f"change: a worker stays {how}", host)
        links = {link for one in stage.hosts for link in ((one.name, host.name), (host.name, one.name))}
        links.remove((host.name, host.name))
        if how == "without power":
            host.stays_down = True
            host.lose_power()
        elif how == "frozen":
            self._pause(host, math.inf)
        else:
            stage.network.cuts |= links
        await self._crash("leader", self._leader(), GONE_AFTER_S + 5)
        await self._placed(lambda listed: not listed[host.name].groups)
        stage.network.cuts -= links
        self._pause(host, 0)
        host.stays_down = False
        host.start()
        await self._placed(lambda listed: listed[host.name].voting)

    async def _restart_all(self) -> None:
        stage, timeline = self._stage, self._timeline
        timeline.mark("change: rolling restart")
        unlucky = self._rng.choice(stage.hosts)
        for host in self._rng.sample(stage.hosts, len(stage.hosts)):
            if host is unlucky:
                bystander = self._rng.choice([one for one in stage.hosts if one is not host])
                await asyncio.gather(self._restart(host), self._crash("bystander", bystander, 0.1))
            else:
                led = host.member and host.member.leads
                await self._restart(host, must_hand_over=bool(led))
            await self._nemesis.await_recovery()
        await self._placed(lambda _: True)

    async def _restart(self, host: Host, must_hand_over: bool = False) -> None:
        stage = self._stage
        host.terminate()
        await stage.demand(f"{host} should end", lambda: not host.processes, self._timeline.now + _EXIT_S)
        if must_hand_over:
            self._timeline.mark("change: a leader handed over", host)
            if not any(one.member and one.member.leads for one in stage.log_hosts):
                raise Broken(f"{host} ended on SIGTERM without an heir")
        await asyncio.sleep(self._timeline.between(0.05, 3))
        host.start()

    def _lose_history(self) -> None:
        """On every member at once, so that there is nobody to copy the decisions from."""
        self._timeline.mark("fault: every decision history lost")
        for host in self._stage.log_hosts:
            assert host.checkpoints
            host.kill("gate")
            shutil.rmtree(host.checkpoints / "seals", ignore_errors=True)
            host.start()

    async def _a_worker(self) -> Host:
        workers = [host for host in self._stage.hosts if "log" not in host.programs]
        return self._rng.choice(workers) if workers else await self._add()

    def _leader(self) -> Host:
        hosts = self._stage.log_hosts
        return self._rng.choice([host for host in hosts if host.member and host.member.leads] or hosts)

    def _pause(self, host: Host, duration_s: float) -> None:
        for process in host.processes.values():
            process.pause(duration_s)

    async def _until(self, condition: Condition) -> None:
        while not condition():
            await asyncio.sleep(_LOOK_EVERY_S)

    async def _crash(self, who: str, host: Host, within_s: float) -> None:
        """Half of the time. It runs again when this returns."""
        if self._timeline.chance(0.5) and not host.stays_down:
            await asyncio.sleep(self._rng.uniform(0, within_s))
            self._timeline.mark(f"crash: {who}", host)
            self._rng.choice([host.lose_power, host.kill])()
            await asyncio.sleep(self._timeline.between(0.05, 5))
            host.start()

    async def _command(self, run: Callable[[], Coroutine[Any, Any, object]], within_s: float) -> None:
        """Half of the time it is killed, and run again later."""
        if self._timeline.chance(0.5):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(run(), self._timeline.between(0.001, within_s))
            self._timeline.mark("crash: the command")
            await asyncio.sleep(self._timeline.between(0.05, 5))
        await run()

    async def _placed(self, wanted: Callable[[dict[str, Listed]], object]) -> None:
        deadline = self._timeline.now + RECOVERY_S
        while True:
            listed = msgspec.convert(await self._stage.clients.order("GET", "machines"), list[Listed])
            voted = groups_voted_for(listed)
            if set(voted) == {_GROUPS} and wanted({m.machine.name: m for m in listed}):
                return
            if self._timeline.now > deadline or max(voted) > _GROUPS:
                raise Broken(f"each zone should have one voting replica of each group: {listed}")
            await asyncio.sleep(0.5)
