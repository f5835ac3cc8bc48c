"""The executor's process: drives `Executor` against the gate and the actuators, and runs the paging."""

import asyncio
import contextlib
import logging
import secrets
import time
from functools import partial
from typing import NoReturn

from msgspec.structs import replace

from galewatch.actuators import api as executor_api
from galewatch.actuators import wall_time
from galewatch.actuators.base import ActuatorReply, Lease, Outcome
from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Malformed, Unavailable
from galewatch.executor import lease
from galewatch.executor.core import ActuatorCall, Executor
from galewatch.executor.forgotten import recognise, report_refusal
from galewatch.executor.former_members import FormerMembers
from galewatch.executor.health import MachineHealth
from galewatch.executor.paging import Paging
from galewatch.executor.probes import probe_all, probe_sites
from galewatch.executor.queue_service import QueueService
from galewatch.executor.settings import ExecutorSettings
from galewatch.executor.stranded import Stranded
from galewatch.executor.targets import OpenActuators
from galewatch.executor.tending import ActionReconciler
from galewatch.executor.view import ExecutorView
from galewatch.gate import api, work
from galewatch.gate.client import GateClient
from galewatch.gate.records import Claim, Result, Steps, role_of
from galewatch.log.client import LogClient
from galewatch.notifier import Notifier
from galewatch.trouble import Trouble
from galewatch.watchdog import pulse
from galewatch.wire.rpc import Server

log = logging.getLogger(__name__)

STEP_EVERY_S = 0.1
STOPS_EVERY_S = 1.0
LOSSES_EVERY_S = 0.5
TIME_EVERY_S = 5.0
LEASE_S = 2.0
"""A call to `execute` begins to leave within this long of the last check for new orders, or never."""


async def serve(local_machine: LocalMachine) -> None:
    await ExecutorServer(local_machine).run()


class ExecutorServer:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine = local_machine
        self._log = LogClient(local_machine)
        self._gates = GateClient(local_machine, self._log)
        self._core = Executor(local_machine.machine, secrets.token_hex(8))
        self._tasks = asyncio.TaskGroup()
        recognises = partial(recognise, local_machine.cluster.id, self._log, self._gates)
        self._targets = OpenActuators(local_machine.folder, self._tasks, recognises, self._core.hear_start)
        self._settings = ExecutorSettings(local_machine, self._log)
        self._health = MachineHealth(local_machine, self._log, self._gates)
        self._paging = Paging(local_machine, self._log, self._gates, self._settings)
        self._view = ExecutorView(local_machine.machine.name, self._log, self._gates)
        self._stranded = Stranded()
        self._tending = ActionReconciler(self._log, self._gates, self._view, self._settings, self._targets)
        self._queues = QueueService(
            local_machine, self._gates, self._core, lambda: self._targets.usable, self._tell
        )
        self._notifier, self._news = Notifier(), False
        self._posted = Notifier()
        self._outbox: dict[str, Claim | Result] = {}
        self._zones: list[int] = []
        self._watched: dict[str, str] | None = None

    async def run(self) -> None:
        wall_time.clock.set(self._log.median_clock.time)
        server = Server(self._local_machine)
        server.on(executor_api.TROUBLES, self._tell_troubles)
        server.on(executor_api.CREDENTIALS, self._settings.give_credentials)
        server.on(executor_api.KEEP_CREDENTIALS, self._settings.keep_credentials)
        server.on(executor_api.PROBE, partial(probe_all, self._local_machine.folder))
        server.on(executor_api.PROBE_SITES, partial(probe_sites, self._local_machine.folder))
        self._queues.serve_on(server)
        async with self._tasks:
            self._tasks.create_task(server.serve(Port.EXECUTOR))
            for vital_job in (
                self._view.follow(lambda: self._core.actions, self._see),
                self._keep_stepping(),
                self._keep_posting(),
                self._watch_for_stops(),
                self._report_losses(),
                self._paging.follow_gate(self._core.turn),
                self._paging.follow_machine(self._troubles),
                self._stranded.watch(self._drained_through),
                self._paging.keep_sending(self._tasks),
            ):
                pulse.vital(self._tasks.create_task(vital_job))
            for job in (  # These may wait long for a disk, or for another system.
                self._tending.run(self._core.turn),
                self._settings.keep_applied(),
                self._keep_time(),
                self._queues.keep_announcing(),
                self._queues.keep_seeking_keepers(),
                self._paging.watch_peers(),
                self._paging.keep_saving(),
                self._paging.keep_resolving(),
            ):
                self._tasks.create_task(job)
            if self._local_machine.cluster.generation:
                self._tasks.create_task(FormerMembers(self._local_machine, self._log, self._gates).watch())

    def _see(self, told: work.ExecutorWork) -> None:
        if told.sites is not None or told.zones != self._zones:
            self._zones, self._watched = told.zones, None
        told = replace(told, sites=self._settings.sites) if told.sites is None else told
        self._core.see(told, time.monotonic())
        self._settings.see(told)
        self._core.limits.set_rates(self._settings.rates)
        wanted = {actuator: set[str]() for actuator in self._watched_sites()} | self._core.actuators
        self._targets.keep(wanted, self._settings.actuators)
        self._paging.paged_index = told.paged_index
        self._tell()

    def _watched_sites(self) -> dict[str, str]:
        """Returns the sites that this zone probes while idle, by actuator. Others open on demand."""
        if self._watched is None:
            self._watched = {
                site.actuator: site.name
                for site in self._settings.sites.values()
                if site.actuator and not self._core.turn(site.setting)
            }
        return self._watched

    def _drained_through(self) -> dict[str, str]:
        """Returns the actuators in which this machine looks for stranded pods, each with its site."""
        if not self._local_machine.machine.holds_log:
            return {}
        settings = self._settings.actuators.items()
        return {value: "" for name, value in settings if role_of(name) == "actuator"} | self._watched_sites()

    def _tell(self) -> None:
        self._news = True
        self._notifier.notify()

    async def _keep_stepping(self) -> NoReturn:
        await self._queues.learn_of_queues()
        while True:
            rest_s = min(max(self._core.rest_s(time.monotonic()), STEP_EVERY_S), api.WAIT_S)
            await self._notifier.wait(lambda: self._news, rest_s)
            self._news = False
            records, calls = self._core.step(time.monotonic(), self._targets.usable)
            self._outbox.update({record.action: record for record in records})
            self._posted.notify()
            for call in calls:
                self._tasks.create_task(self._call(call))
            self._queues.start_asking(self._tasks)
            await asyncio.sleep(self._view.gap_s)

    async def _keep_posting(self) -> NoReturn:
        """One entry at a time, and at the gate's pace: records sent again must not bury a gate that lags."""
        while True:
            if await self._posted.wait(lambda: self._outbox, api.WAIT_S):
                steps, self._outbox = list(self._outbox.values()), {}
                with contextlib.suppress(Unavailable):
                    appended = await self._gates.append(Steps(steps) if len(steps) > 1 else steps[0])
                    await self._gates.ask(api.REACH, appended.index)

    async def _watch_for_stops(self) -> NoReturn:
        while True:
            await asyncio.sleep(STOPS_EVERY_S)
            with contextlib.suppress(Unavailable, Malformed):
                if self._core.has_running and (stop := await self._view.unapplied_stop()):
                    self._core.hear_stop(stop.as_reason, time.monotonic())
                    self._tell()

    async def _keep_time(self) -> NoReturn:
        """Each barrier tells the agreed time, of which a machine loses track while it is suspended."""
        while True:
            with contextlib.suppress(Unavailable):
                await self._log.barrier()
            await asyncio.sleep(TIME_EVERY_S)

    async def _report_losses(self) -> NoReturn:
        while True:
            await asyncio.sleep(LOSSES_EVERY_S)
            if act := self._core.showing_loss:
                await report_refusal(self._log, act)

    async def _call(self, call: ActuatorCall) -> None:
        # Settling can carry an action forward, as it does a drain, so it too needs the permit.
        attempt, permit = call.attempt, partial(self._permit, call)
        reply = (
            await self._targets.call(call, permit)
            if self._core.still_wants(call)
            else ActuatorReply(Outcome.UNSENT)
        )
        if call.verb == "execute":
            what = f"{attempt.kind} {attempt.target} ({attempt.id}, attempt {attempt.attempt})"
            log.info("%s: %s %s", what, reply.outcome, reply.note)
        self._core.learn(call, reply, time.monotonic())
        self._tell()

    async def _permit(self, call: ActuatorCall) -> Lease | None:
        attempt = call.attempt
        objection, host = partial(self._objection, call), str(attempt.params.get("host", ""))
        checked = await self._view.confirm(attempt.target, attempt.id, objection, host)
        return partial(lease.until, checked + LEASE_S) if call.verb == "execute" else None

    async def _objection(self, call: ActuatorCall) -> str | None:
        return None if self._core.still_wants(call) else "the action has been aborted, taken over or ended"

    async def _troubles(self) -> list[Trouble]:
        of_others = await self._health.troubles(self._settings.discovers)
        return [*of_others, *self._targets.troubles(), *self._stranded.troubles, *self._paging.troubles]

    async def _tell_troubles(self, _: None) -> executor_api.Troubles:
        return self._paging.trouble_pages.told
