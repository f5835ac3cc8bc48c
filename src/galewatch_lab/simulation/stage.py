"""What the two kinds of run share: machines on a network, and the steps from founding to the last check."""

import abc
import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

from galewatch.cluster.config import ZONES, Machine
from galewatch.errors import Malformed
from galewatch.log import segment
from galewatch.log.entries import Entry
from galewatch.log.ranges import Ranges
from galewatch.log.segment import Segment, Span
from galewatch.log.settings import LogSettings
from galewatch_lab.simulation.audit import Audit
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.network import Network
from galewatch_lab.simulation.timeline import Broken, Timeline

T = TypeVar("T")
Fault = Callable[[], Coroutine[Any, Any, None]]

PORT = 7000
PROGRESS_S = 15.0
_LOOK_EVERY_S = 0.05


class Stage(abc.ABC):
    storm_s: float
    """How long faults keep coming."""
    fault_gap_s: float
    fault_s_max: float

    def __init__(self, timeline: Timeline) -> None:
        self.timeline = timeline
        self.network = Network(timeline)
        self.audit = Audit(self.network)
        self.outside = Host("outside", self.network)
        """Where clients run. It never fails."""
        self.machines: dict[str, Machine] = {}
        """Every machine that there has been."""
        self.configured = [self.new_machine(zone, holds_log=True) for zone in range(ZONES)]
        """The machines in the operator's copy of the cluster's folder."""
        self.hosts: list[Host] = []
        """The machines that are in service."""
        self.lost: Ranges = []
        """The entries that no backup held."""
        rng = timeline.rng
        # Small limits make a short run seal segments, send snapshots, fill windows and share rounds.
        self.settings = LogSettings(
            beat_s=0.05,
            round_s=rng.choice([LogSettings.round_s, 0.08]),
            rounds_saved_max=rng.choice([0, LogSettings.rounds_saved_max]),
            lull_s=0.1,
            segment_entries=rng.choice([8, 24, 64, 400]),
            message_bytes=rng.choice([2048, 1 << 20]),
            window_bytes=rng.choice([16 << 10, 16 << 20]),
            tail_s=0,
            scrub_s=0.1,
            piece_bytes=rng.choice([2048, 1 << 20]),
            reserve_bytes=64 << 10,
            margin_bytes=64 << 10,
        )

    @property
    def log_hosts(self) -> list[Host]:
        return [host for host in self.hosts if "log" in host.programs]

    @property
    def takes_orders(self) -> bool:
        return True

    def new_machine(self, zone: int, holds_log: bool) -> Machine:
        number = len(self.machines) + 1
        machine = self.machines[f"n{number}"] = Machine(
            f"n{number}", f"127.0.0.{number}", PORT, zone, holds_log
        )
        return machine

    def add_host(self, machine: Machine, instead_of: Host | None = None) -> Host:
        leaving = (machine.name, instead_of and instead_of.name)
        if machine not in self.configured:
            self.configured = [*(one for one in self.configured if one.name not in leaving), machine]
        host = Host(machine.name, self.network, machine.host)
        host.configured, host.hurt = self.configured, machine.holds_log
        self.hosts.append(host)
        self.equip(host, machine)
        host.start()
        return host

    async def retire(self, old: Host) -> None:
        """It runs on for a while. It may never hear that it has been removed, and must disturb nobody."""
        self.hosts.remove(old)
        self.configured = [machine for machine in self.configured if machine.name != old.name]
        for host in self.hosts:
            # One that is being replaced keeps its copy: `node` would refuse a folder that leaves it out.
            if any(machine.name == host.name for machine in self.configured):
                host.configured = self.configured
        await asyncio.sleep(self.timeline.between(0.05, self.fault_s_max))
        old.stays_down = True
        old.lose_power()

    def spawn(self, work: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
        """A task whose failure ends the run."""
        task = asyncio.create_task(work)
        task.add_done_callback(lambda task: task.cancelled() or task.result())
        return task

    async def demand(self, what: str, holds: Callable[[], object], deadline: float) -> None:
        while not holds():
            if self.timeline.now > deadline:
                views = [
                    f"{host}: {host.member.status().waiting_for or 'ready' if host.member else 'down'}"
                    for host in self.log_hosts
                ]
                raise Broken(f"no progress: {what} ({'; '.join(views)})")
            await asyncio.sleep(_LOOK_EVERY_S)

    async def demand_end(self, what: str, work: Coroutine[Any, Any, T], deadline: float) -> T:
        task = self.spawn(work)
        await self.demand(what, task.done, deadline)
        return task.result()

    def read(self, host: Host, index: int) -> list[Entry]:
        """Committed entries from one member, checked against the audit's."""
        span, member = Span(index, None, 1 << 20), host.member
        found = member and member.read(span)
        entries = found if isinstance(found, list) else []
        if member and isinstance(found, Segment):
            try:
                entries = segment.read(partial(host.disk.read, found.name), host.disk.size(found.name), span)
            except (Malformed, OSError) as error:
                member.found_damage(found, str(error))
        for entry in entries:
            self.audit.compare(host, entry)
        return entries

    @abc.abstractmethod
    def equip(self, host: Host, machine: Machine) -> None:
        """Gives a new machine its programs."""

    @abc.abstractmethod
    async def open(self) -> None:
        """Starts the clients."""

    @abc.abstractmethod
    async def replace_member(self, old: Host, new: Machine) -> None:
        """Returns when it is done, however long that takes."""

    @abc.abstractmethod
    async def demand_progress(self, healed: list[Host]) -> None:
        """Only these machines have been healed, just now."""

    @abc.abstractmethod
    async def close(self) -> None:
        """Stops the clients, and judges what they saw. Every machine has been healed."""

    def own_faults(self) -> list[Fault]:
        return []
