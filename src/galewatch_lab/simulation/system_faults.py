"""The faults that only the whole system can have."""

import asyncio
import contextlib
import shutil
from collections.abc import Iterator
from typing import TYPE_CHECKING
from unittest import mock

import msgspec

from galewatch.actuators.base import ActuatorReply, Attempt, Outcome, Permit
from galewatch.actuators.webhook import Webhook
from galewatch.cluster.config import ZONES, Machine
from galewatch_lab.simulation.clients import INVENTORY
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.process import Process, current
from galewatch_lab.simulation.stage import PORT, Fault
from galewatch_lab.simulation.timeline import Broken

if TYPE_CHECKING:
    from galewatch_lab.simulation.system_stage import SystemStage

TARGET_PORTS = PORT, PORT + 1
"""Two actuators for one fleet, of which neither knows what the other was sent."""
NAMED = "quotas"
NAMED_SETTING = f"actuator.{NAMED}"
_WAIT_FOR_A_CALL_S = 10.0


def named_url(port: int) -> str:
    """Its query is a credential, and shows which setting a call was made under."""
    return f"http://target:{port}?for={NAMED}"


def address(machine: Machine) -> str:
    return f"{machine.name}={machine.host}:{machine.port}"


def _fail(why: str) -> None:
    raise Broken(why)


class SystemFaults:
    def __init__(self, stage: "SystemStage") -> None:
        self._stage, self._timeline, self._rng = stage, stage.timeline, stage.timeline.rng
        self.ambush_share = self._rng.choice([0, 0.1, 0.4])
        self.retracts_premises = self._timeline.chance(0.25)
        """Otherwise only evidence that no action reads is retracted."""
        self.calls_begun = 0
        """Those that have passed their executor's last check. A pause may hold one up for long after that."""
        self._callers: list[Process] = []
        """The executors that are in a call."""
        self._change: asyncio.Task[object] | None = None

    def all(self) -> list[Fault]:
        return [
            self._add_or_remove_machine,
            self._cut_off_the_target,
            self._retract,
            self._move_the_actuator,
            self._start_a_twin,
        ]

    async def _add_or_remove_machine(self) -> None:
        stage = self._stage
        if self._change is not None and not self._change.done():
            return
        extra = [host for host in stage.hosts if "log" not in host.programs]
        if extra and self._timeline.chance(0.6):
            self._change = stage.spawn(self._remove(self._rng.choice(extra)))
        else:
            machine = stage.new_machine(self._rng.randrange(ZONES), holds_log=False)
            self._timeline.mark("fault: machine added", stage.add_host(machine))
            body = {"machine": address(machine), "zone": machine.zone}
            self._change = stage.spawn(stage.clients.order("POST", "machines", body))

    async def _remove(self, host: Host) -> None:
        self._timeline.mark("fault: machine removed", host)
        await self._stage.clients.order("DELETE", f"machines/{host}")
        await self._stage.retire(host)

    async def _cut_off_the_target(self) -> None:
        stage = self._stage
        self._timeline.mark("fault: target out of reach")
        links = [link for host in stage.hosts for link in ((host.name, "target"), ("target", host.name))]
        cut = {link for link in links if self._timeline.chance(0.6)}
        stage.network.cuts |= cut
        await asyncio.sleep(self._timeline.between(0.5, stage.fault_s_max))
        stage.network.cuts -= cut

    async def _move_the_actuator(self) -> None:
        """In mid-action if one comes soon. Its executor may die too, so that another must settle it."""
        stage, timeline = self._stage, self._timeline
        deadline = timeline.now + _WAIT_FOR_A_CALL_S
        while not self._callers and timeline.now < deadline:
            await asyncio.sleep(0.05)
        name, url = "actuator", f"http://target:{(port := self._rng.choice(TARGET_PORTS))}"
        if stage.names_an_actuator and timeline.chance(0.5):
            name, url = NAMED_SETTING, named_url(port)
        timeline.mark("fault: actuator moved" + " in mid-action" * bool(self._callers), url)
        if self._callers and timeline.chance(0.5):
            timeline.after(0, self._callers[0].host.crash, self._callers[0])
        order = {"name": name, "value": url, "key": f"k{next(timeline.serials)}"}
        await stage.clients.order("POST", "settings", order)

    async def _start_a_twin(self) -> None:
        """A copy of a whole machine, at another address. It may or may not know that it has moved."""
        stage, timeline = self._stage, self._timeline
        real = self._rng.choice(stage.log_hosts)
        twin = Host(f"{real}-twin-{next(timeline.serials)}", stage.network)
        timeline.mark("fault: twin started", twin)
        machine = stage.machines[real.name]
        if timeline.chance(0.5):
            machine = msgspec.structs.replace(machine, host=twin.name)
        twin.configured = [machine if one.name == real.name else one for one in real.configured]
        twin.outsider = True
        stage.equip(twin, machine)
        twin.disk.restore(real.disk.image())
        twin.witness.restore(real.witness.image())
        if stage.data(real).exists():
            shutil.copytree(stage.data(real), stage.data(twin))
        twin.start()
        try:
            await asyncio.sleep(timeline.between(2, 2 * stage.fault_s_max))
        finally:
            twin.stays_down = True
            timeline.after(0, twin.lose_power)

    async def _retract(self) -> None:
        rng, clients = self._rng, self._stage.clients
        host, tenant = rng.choice(INVENTORY.hosts[:8]).id, rng.choice(INVENTORY.tenants[:-1]).id
        subjects = [
            {"signal": "hw_errors", "host": host},
            {"signal": "burn_in", "host": host},
            {"signal": "quota_used", "tenant": tenant},
            {"signal": "launch", "tenant": tenant},
            {"signal": "error_rate", "service": rng.choice(INVENTORY.services).id},
        ]
        subject = (
            rng.choice(subjects) if self.retracts_premises else {"signal": "latency_ms", "service": "s0"}
        )
        if clients.head:
            first, last = sorted(
                [rng.randint(1, clients.head), rng.choice([rng.randint(1, clients.head), clients.head])]
            )
            self._timeline.mark("fault: evidence retracted", f"{subject} from {first} to {last}")
            retraction = {**subject, "first": first, "last": last}
            await clients.order("POST", "retractions", retraction, may_refuse="service" in subject)

    @contextlib.contextmanager
    def ambushing(self) -> Iterator[None]:
        """Freezes or kills executors between the claim and the call, and between the call and the result."""
        execute = Webhook.execute

        async def ambushed(webhook: Webhook, attempt: Attempt, permit: Permit) -> ActuatorReply:
            has_asked = False

            async def permitted_and_ambushed() -> None:
                nonlocal has_asked
                has_asked = True
                await permit()
                self.calls_begun += 1
                await self._ambush("before")  # After the last check, where it does the most harm.

            process = current()
            if process.host.outsider:
                self._timeline.after(0, _fail, f"an outsider acted: {process.host} sent {attempt.id}")
            is_named = self._stage.names_an_actuator and attempt.kind.endswith("_tenant")
            if is_named != (webhook._url().query.get("for") == NAMED):
                self._timeline.after(0, _fail, f"{attempt.kind} went to another kind's actuator")
            self._timeline.marks["executor: called a named actuator"] += is_named
            self._callers.append(process)
            try:
                reply = await execute(webhook, attempt, permitted_and_ambushed)
            finally:
                self._callers.remove(process)
            if not has_asked and reply.outcome not in (Outcome.UNSENT, Outcome.LOST):
                self._timeline.after(0, _fail, f"{attempt.id} was sent without its executor's last check")
            await self._ambush("after")
            return reply

        with mock.patch.object(Webhook, "execute", ambushed):
            yield

    async def _ambush(self, when: str) -> None:
        timeline, process = self._timeline, current()
        if timeline.chance(self.ambush_share / 2):
            if timeline.chance(0.6):
                timeline.mark(f"fault: executor paused {when} its call", process)
                process.pause(timeline.rng.uniform(1, 15))
            else:
                timeline.mark(f"fault: executor killed {when} its call", process)
                process.pause(float("inf"))
                timeline.after(0, process.host.crash, process)
            await asyncio.sleep(0)
