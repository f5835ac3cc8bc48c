"""Runs one machine. No process's failure ends it, or any other process.

The supervisor also stands for the machine as a whole: it answers at the machine's address, which is how peers
tell it from a copy; it holds the local stop switch; and it stands down if the cluster was recovered
without it.

`pod` and `certificates` are imported only where they are used, since they would double its memory.
"""

import asyncio
import contextlib
import dataclasses
import logging
import os
import secrets
import signal
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from functools import partial
from typing import NoReturn

from galewatch.cluster.config import STARTED_WITH, LocalMachine, Port
from galewatch.log.archive import sightings
from galewatch.node import children
from galewatch.node.children import Child, ChildGroup
from galewatch.node.gate_parts import PartHost
from galewatch.node.lookout import WorkerRewindDetector
from galewatch.node.peers import ASK_EVERY_S, PeerMachines
from galewatch.node.role import can_be_promoted, look_for_successors, until_role_changes
from galewatch.node.stop_switch import StopSwitch
from galewatch.node.vouching import keep_vouching
from galewatch.recovery import install
from galewatch.recovery.lock import locked
from galewatch.trouble import Trouble
from galewatch.watchdog.watch import ChildWatch
from galewatch.wire import machine, releases
from galewatch.wire.rpc import Server
from galewatch_compat import old_folder
from galewatch_compat.from_0_4 import old_settings

log = logging.getLogger(__name__)

REMIND_EVERY_S = 60.0


async def serve(local_machine: LocalMachine) -> None:
    """Runs one machine until it is told to stop."""
    local_machine.data.mkdir(parents=True, exist_ok=True)
    os.environ[STARTED_WITH] = local_machine.fingerprint()
    with locked(local_machine.data):
        await releases.require_no_old_cluster(local_machine)
        install.prepare(local_machine)
        old_folder.check(local_machine)
        await look_for_successors(local_machine)
        await _until_signal(_supervise(dataclasses.replace(local_machine, instance=secrets.token_hex(8))))
        if local_machine.cluster.is_chart_worker(local_machine.machine.name):
            from galewatch.node import pod

            await pod.leave(local_machine)


async def _supervise(local_machine: LocalMachine) -> NoReturn:
    while True:
        await Supervisor(local_machine.in_present_role()).run()


async def serve_all(local_machines: list[LocalMachine]) -> None:
    """Runs several machines on this one. A machine that ends stays down, and the rest go on."""
    for local_machine in local_machines:
        old_folder.check(local_machine)

    async def run() -> None:
        async with asyncio.TaskGroup() as group:
            for local_machine in local_machines:
                group.create_task(children.run("machine", local_machine, ChildWatch()))

    await _until_signal(run())


class Supervisor:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine = local_machine
        roles = ["log", "gate"] * local_machine.machine.holds_log + ["replicas", "gateway"]
        self._child_groups = {role: ChildGroup(role, local_machine) for role in roles}
        self._child_groups["cache"] = ChildGroup("cache", local_machine, least=0)
        self._executor, self._paging = Child("executor", local_machine), Child("paging", local_machine)
        self._discovery = Child("discovery", local_machine)
        self._discovery_on, self._discovery_off = asyncio.Event(), asyncio.Event()
        self._server, self._peers, self._switch = (
            Server(local_machine),
            PeerMachines(local_machine),
            StopSwitch(local_machine),
        )
        self._part_host = PartHost(local_machine, self._server)
        self._lookout = WorkerRewindDetector(local_machine)
        self._expiry_warning = _expiry_warning(local_machine)
        self._superseded = local_machine.witness.with_name(f"{local_machine.machine.name}.superseded")
        """Where earlier releases noted that they stood down."""

    async def run(self) -> None:
        """Returns, with every child ended, once the machine has become a member or has stopped being one."""
        if self._local_machine.cluster.chart:
            from galewatch.node import pod

            await pod.until_name_leads_here(self._local_machine.machine)
        with contextlib.suppress(FileNotFoundError):
            self._server.generation = max(self._server.generation, int(self._superseded.read_text()))
        self._server.on(machine.STATUS, self._status)
        self._server.on(machine.DISCOVER, self._discover)
        self._server.on(machine.RUN, self._resize)
        self._server.on_question(machine.CAN_HOLD_LOG, lambda _: can_be_promoted(self._local_machine))
        self._server.on(sightings.LAST, self._lookout.tell)
        old_settings.serve(self._local_machine, self._server)
        new_role = until_role_changes(self._local_machine)
        await _first(self._server.serve(Port.SUPERVISOR), self._peers.watch(), self._take_part(), new_role)

    @property
    def _is_superseded(self) -> bool:
        return self._newest_generation > self._local_machine.cluster.generation

    @property
    def _newest_generation(self) -> int:
        return max(self._server.generation, self._peers.superseded_by)

    async def _take_part(self) -> NoReturn:
        while True:
            if self._is_superseded:
                # The port stays open, so that other old members learn of the recovery from this one.
                await _first(self._say_why_down(), self._until_superseded_is(False))
                log.warning(
                    "%s takes part again: that was a copy, at a retired address",
                    self._local_machine.machine.name,
                )
                self._switch = StopSwitch(self._local_machine)
            running = [self._clear_old_files(), self._discover_if_wanted(), self._run_children()]
            if self._local_machine.cluster.is_chart_worker(self._local_machine.machine.name):
                from galewatch.node import pod

                running.append(pod.stay_listed(self._local_machine))
            await _first(
                self._until_superseded_is(True), self._switch.serve(), self._part_host.serve(), *running
            )

    async def _until_superseded_is(self, wanted: bool) -> None:
        while not await self._peers.notifier.wait(lambda: self._is_superseded == wanted, ASK_EVERY_S):
            pass

    async def _say_why_down(self) -> NoReturn:
        while True:
            log.error(
                "%s stands down: the cluster was recovered without it, as generation %d. "
                "To take part again, start it from the recovered folder.",
                self._local_machine.machine.name,
                self._newest_generation,
            )
            await asyncio.sleep(REMIND_EVERY_S)

    async def _run_children(self) -> NoReturn:
        """A worker's start afresh in a new generation, since they may have read entries that are gone."""
        local_machine = self._local_machine
        while True:
            running = [child_group.keep_running() for child_group in self._child_groups.values()]
            lookout = [] if local_machine.machine.holds_log else [self._lookout.until_new_generation()]
            vouching = keep_vouching(local_machine, self._child_groups["replicas"])
            await _first(self._execute_unless_halted(), vouching, *running, *lookout)

    async def _clear_old_files(self) -> None:
        await old_folder.clear_once_converted(self._local_machine)
        await asyncio.Event().wait()  # A job that returns would end the machine.

    async def _execute_unless_halted(self) -> NoReturn:
        while True:
            await self._switch.clear.wait()
            await _first(self._executor.keep_running(), self._switch.halted.wait())
            if self._switch.halted.is_set():  # Most stops are logged before the executor has ended.
                await _first(self._paging.keep_running(), self._switch.clear.wait())

    async def _resize(self, wanted: tuple[str, int]) -> None:
        role, count = wanted
        self._child_groups[role].resize(count)

    async def _discover(self, wanted: bool) -> None:
        (self._discovery_off if wanted else self._discovery_on).clear()
        (self._discovery_on if wanted else self._discovery_off).set()

    async def _discover_if_wanted(self) -> NoReturn:
        while True:
            await self._discovery_on.wait()
            await _first(self._discovery.keep_running(), self._discovery_off.wait())
            self._discovery = Child(
                "discovery", self._local_machine
            )  # One that is not wanted is not failing.

    async def _status(self, _: None) -> machine.MachineStatus:
        running = [child for child_group in self._child_groups.values() for child in child_group.children]
        pager = self._executor if self._switch.clear.is_set() else self._paging
        of_children = [one for child in (*running, pager, self._discovery) for one in child.troubles]
        own = self._peers.trouble, self._switch.trouble, self._expiry_warning(datetime.now(UTC))
        troubles = [*of_children, *filter(None, own)]
        pages = not pager.is_down
        return machine.MachineStatus(
            troubles, pages, self._peers.unpaged, self._peers.roster, self._peers.sighting
        )


def _expiry_warning(local_machine: LocalMachine) -> Callable[[datetime], Trouble | None]:
    if not local_machine.cluster.tls:
        return lambda _: None
    from galewatch.cluster import certificates

    return partial(certificates.warning, local_machine.machine.name, certificates.expiry(local_machine))


async def _first(*jobs: Awaitable[object]) -> None:
    """Runs the jobs until one ends, and then cancels the others and waits for them."""
    tasks = [asyncio.ensure_future(job) for job in jobs]
    try:
        ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    ended.pop().result()


async def _until_signal(job: Awaitable[object]) -> None:
    signalled = asyncio.Event()
    for number in signal.SIGTERM, signal.SIGINT:
        asyncio.get_running_loop().add_signal_handler(number, signalled.set)
    await _first(job, signalled.wait())
