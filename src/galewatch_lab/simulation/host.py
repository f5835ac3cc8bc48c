"""A simulated machine: its power, clocks, disks and processes."""

import shutil
from collections.abc import Callable
from pathlib import Path

from galewatch.cluster.config import Cluster, Machine
from galewatch.log.raft.member import Member
from galewatch.log.storage.survey import DAMAGED
from galewatch_lab.simulation.disk import Drive, SimulatedDisk
from galewatch_lab.simulation.network import Network
from galewatch_lab.simulation.process import Process
from galewatch_lab.simulation.streams import Listener
from galewatch_lab.simulation.timeline import EPOCH

Program = Callable[[Process], object]


class Host:
    """It is also the `Clock` of its log member."""

    def __init__(self, name: str, network: Network, address: str = "") -> None:
        self.name, self.network, self.timeline = name, network, network.timeline
        network.hosts[name] = network.addresses[address or name] = self
        self.configured: list[Machine] = []
        """The machines in its copy of the cluster's folder."""
        self.cluster: Cluster | None = None
        """The rest of that copy."""
        self.instance = ""
        self.drive = Drive(self.timeline)
        self.disk, self.witness = SimulatedDisk(self.drive), SimulatedDisk(self.drive)
        self.checkpoints: Path | None = None
        """The rest of its data folder, which is made of real files."""
        self.programs: dict[str, Program] = {}
        self._added: set[str] = set()
        self.processes: dict[str, Process] = {}
        self.listeners: dict[int, Listener] = {}
        self.member: Member | None = None
        self.powered = False
        self.boots = 0
        self.booted_at = 0.0
        self.clock_error_s = 0.0
        self.stays_down = False
        self.outsider = False
        """It is a twin, or was left out of a recovery. What it does is no part of the cluster's history."""
        self.is_later = False
        """It has `later_release.py` installed, which each process runs from its next start."""
        self._stopping = False
        self.hurt = True
        """Its disk may lack something that it acknowledged, or has yet to be filled."""

    def __str__(self) -> str:
        return self.name

    def monotonic(self) -> float:
        return self.timeline.now - self.booted_at

    def time(self) -> float:
        return EPOCH + self.timeline.now + self.clock_error_s

    @property
    def rotten(self) -> bool:
        """Files that the member has set aside do not count."""
        return any(file.rot and not name.endswith(DAMAGED) for name, file in self.disk.files.items())

    @property
    def whole(self) -> bool:
        """Its member has caught up, holds every segment, and has replaced every damaged file."""
        member = self.member
        return (
            member is not None
            and member.ready
            and member.store.promises_saved
            and member.status().waiting_for is None
            and not self.rotten
        )

    def start(self) -> None:
        """Starts whatever is not running."""
        if self.stays_down:
            return
        self._stopping = False
        if not self.powered:
            self.powered, self.boots = True, self.boots + 1
            self.booted_at = self.timeline.now - self.timeline.between(10, 100_000)
        for role in self.programs:
            self._launch(role)

    def add(self, role: str, program: Program) -> None:
        """Starts a further process for the supervisor. The next supervisor will know nothing of it."""
        self.programs[role] = program
        self._added.add(role)
        self.timeline.after(0, self._launch, role)

    def _launch(self, role: str) -> None:
        if role in self.programs and not (role in self.processes or self.stays_down or self._stopping):
            process = self.processes[role] = Process(self, role)
            process.call_soon(self.programs[role], process)

    def kill(self, *roles: str) -> None:
        """The other processes end with their supervisor."""
        for role in roles if roles and "machine" not in roles else list(self.processes):
            self._end(role)

    def _end(self, role: str) -> None:
        if role in self.processes:
            self.processes.pop(role).kill()
        if role == "log":
            self.member = None
        while role == "machine" and self._added:
            self.programs.pop(self._added.pop(), None)

    def terminate(self) -> None:
        """SIGTERM to each process. The supervisor then starts none again."""
        self._stopping = True
        for role, process in list(self.processes.items()):
            if process.on_sigterm:
                process.call_soon(process.on_sigterm)
            else:
                self._end(role)

    def lose_power(self) -> None:
        self.powered = False
        self.kill()
        self.disk.lose_power()
        self.witness.lose_power()

    def crash(self, process: Process) -> None:
        """Ends one process, which its supervisor starts again."""
        if process.alive:
            self.kill(process.role)
            self.timeline.after(self.timeline.between(0.01, 1.0), self._restart)

    def _restart(self) -> None:
        if not self._stopping:
            self.start()

    def interrupt(self, process: Process) -> None:
        self.timeline.mark("disk: crashed between two steps", self.name)
        self.crash(process)
        if self.timeline.chance(0.7):
            self.lose_power()

    def wipe(self) -> None:
        self.disk.restore({})
        if self.checkpoints is not None:
            shutil.rmtree(self.checkpoints, ignore_errors=True)
