"""What a fault works on: a local cluster in which each machine has its own folder and its own links."""

import asyncio
import contextlib
import shutil
import sys
import time
from asyncio.subprocess import PIPE, STDOUT
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from pathlib import Path

import psutil
from msgspec.structs import replace

from galewatch.client.access import Access
from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.config import Cluster, LocalMachine, ReasonerSettings, load_cluster
from galewatch.cluster.folder import write_cluster, write_json
from galewatch.errors import Unavailable
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.bench.usage import ROLES, of_machines
from galewatch_lab.chaos.disks import Disks
from galewatch_lab.chaos.network import Network
from galewatch_lab.check.api import Inventory
from galewatch_lab.check.record import Fault, write_seen

MEMBERS_ROLES = "log", "gate"
IN_FLIGHT_S = 0.1
"""Time for a fault to take hold: signals to be delivered, and bytes already past a proxy to arrive."""


class Stage:
    """`cluster.folder` is the operator's copy, and `cluster.names` has the log's members by zone."""

    def __init__(
        self,
        cluster: LocalCluster,
        network: Network,
        record: Path,
        announce: Callable[[Fault], None],
        own_disks: bool,
    ) -> None:
        """With `own_disks`, each machine's data is on a file system that can be filled."""
        self.cluster = cluster
        self.network = network
        self.machines: list[str] = []
        """All that are installed, running or not."""
        self.founding_workers = 0
        """How many machines the cluster began with besides the log's members."""
        self.groups = 0
        self.record = record
        self.disks, self._own_disks = Disks(), own_disks
        self.actuators: list[str] = []
        """The one in use comes first."""
        self._announce = announce
        cluster.client = cluster.folder.with_name("client.json")

    async def found(
        self,
        inventory: Inventory,
        actuators: list[str],
        pager: str,
        reasoner: ReasonerSettings,
        nodes: int,
        policy: Path | None,
    ) -> None:
        self.adopt(inventory)
        self.actuators = actuators
        self.founding_workers = nodes - len(self.cluster.names)
        addresses = dict([await self.new_machine() for _ in range(nodes)])
        options = [word for address in addresses.values() for word in ("--node", address)]
        options += ["--policy", str(policy)] if policy else []
        await self.cluster.init(inventory, actuators[0], reasoner, [*options, "--pager", pager])
        for name in addresses:
            self.install(name)
        await self.cluster.ready()

    def adopt(self, inventory: Inventory) -> None:
        """An edit may retire the last service of a group."""
        self.groups = len({service.group for service in inventory.services})

    @property
    def workers(self) -> list[str]:
        return self.others(self.cluster.names)

    def others(self, machines: Sequence[str]) -> list[str]:
        return [name for name in self.machines if name not in machines]

    def zone_mates(self, name: str) -> list[str]:
        zone = self.local_machine(name).machine.zone
        return [other for other in self.others([name]) if self.local_machine(other).machine.zone == zone]

    def other_members(self, machines: Sequence[str]) -> list[str]:
        return [name for name in self.cluster.names if name not in machines]

    async def new_machine(self) -> tuple[str, str]:
        """Its name, and its NAME=HOST:PORT."""
        name = f"n{len(self.network.hosts) + 1}"
        await self.network.attach(name)
        return name, self.address(name)

    def address(self, name: str) -> str:
        return f"{name}={self.network.proxies[name]}:{self.network.port}"

    def install(self, name: str) -> None:
        """Gives a machine its bundle, over any folder that it has, and starts it."""
        write_bundle(LocalMachine.load(self.cluster.folder, name), self._folder(name))
        self.copy_settings(name)
        if name not in self.machines:
            self.machines.append(name)
            if self._own_disks:
                self.disks.mount(name, self.data(name).parent)
        self._tell_clients()
        self.start(name)

    @contextlib.asynccontextmanager
    async def twin_of(self, name: str) -> AsyncIterator[str]:
        """Runs a copy of a machine's folder at another address, and gives its URL."""
        label, _ = await self.new_machine()
        host, copy = self.network.hosts[label], LocalCluster(self._folder(label) / "copy")
        with contextlib.suppress(shutil.Error):  # Files come and go while they are copied.
            await asyncio.to_thread(shutil.copytree, self._folder(name), copy.folder)
        write_json(copy.folder / "cluster.json", self._settings(self.network.proxies | {name: host}))
        async with copy:
            copy.start(name)
            yield f"http://{host}:{self.network.port}"
        shutil.rmtree(copy.folder)

    async def command(self, *words: str | Path) -> str:
        """Runs `galewatch`, and returns what it printed."""
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-m", "galewatch", *words, stdout=PIPE, stderr=STDOUT
        )
        output = (await process.communicate())[0].decode()
        if process.returncode:
            raise Unavailable(f"`galewatch {words[0]}` failed: {output[-2000:]}")
        return output

    def copy_settings(self, name: str) -> None:
        settings = self._settings(self.network.proxies | {name: self.network.hosts[name]})
        write_json(self._folder(name) / "cluster.json", settings)

    def put_operator_behind_proxies(self) -> None:
        write_cluster(self.cluster.folder, self._settings(self.network.proxies))

    def retire(self, name: str) -> None:
        if name in self.cluster.running:
            self.cluster.kill(name)
        self.machines.remove(name)
        self._tell_clients()
        self.disks.unmount(name)
        shutil.rmtree(self._folder(name))

    def start(self, name: str) -> None:
        self.cluster.start(name, self._folder(name))

    def local_machine(self, name: str) -> LocalMachine:
        return LocalMachine.load(self._folder(name), name)

    def data(self, name: str) -> Path:
        return self.local_machine(name).data

    def processes(self, name: str) -> dict[str, list[psutil.Process]]:
        """By role."""
        found = defaultdict(list)
        for _, role, process in of_machines({name: self.cluster.pid(name)}):
            found[role].append(process)
        return found

    def roles(self, name: str) -> list[str]:
        """Those that such a machine always has, and any other that it runs now."""
        usual = [role for role in ROLES if name in self.cluster.names or role not in MEMBERS_ROLES]
        return usual + sorted(self.processes(name).keys() - {*usual, "node", "other"})

    @contextlib.contextmanager
    def fault(
        self,
        kind: str,
        machines: Sequence[str],
        detail: str = "",
        cut_off: bool = False,
        joins: str | None = None,
        leaves: str | None = None,
    ) -> Iterator[None]:
        """Records a fault that lasts as long as the block. With `cut_off`, its machines have no quorum."""
        start, machines = time.time(), list(machines)
        yield
        end = time.time()
        span = (start + IN_FLIGHT_S, end) if cut_off else None
        fault = Fault(kind, start, end, machines, span, detail, joins=joins, leaves=leaves)
        write_seen(self.record, "faults", [fault])
        self._announce(fault)

    def _settings(self, hosts: dict[str, str]) -> Cluster:
        """Commands rewrite the operator's folder from the log, where the founder gave its own address."""
        cluster = load_cluster(self.cluster.folder)
        return replace(cluster, machines=[replace(one, host=hosts[one.name]) for one in cluster.machines])

    def _tell_clients(self) -> None:
        """They go round the proxies, and hear of a machine that was removed only once it is gone."""
        urls = {name: f"http://{self.network.hosts[name]}:{self.network.port}" for name in self.machines}
        access = Access(urls, load_cluster(self.cluster.folder).token)
        write_json(self.cluster.client, access)

    def _folder(self, name: str) -> Path:
        return self.cluster.folder.with_name(name)
