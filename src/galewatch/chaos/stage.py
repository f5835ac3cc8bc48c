"""What a fault works on: a local cluster in which each machine has its own folder and its own links."""

import contextlib
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec
import psutil

from galewatch.bench.local import LocalCluster
from galewatch.chaos.network import Network
from galewatch.check.record import Fault, write_seen
from galewatch.cluster.config import Site

IN_FLIGHT_S = 0.1
"""Time for a fault to take hold: signals to be delivered, and bytes already past a proxy to arrive."""


class Stage:
    def __init__(
        self, cluster: LocalCluster, network: Network, record: Path, announce: Callable[[Fault], None]
    ) -> None:
        self.cluster = cluster
        self.network = network
        self._record = record
        self._announce = announce
        for name in cluster.names:
            shutil.copytree(cluster.folder, self._folder(name))
            (self._folder(name) / "cluster.json").write_bytes(msgspec.json.encode(network.seen_from(name)))

    def start(self, name: str) -> None:
        self.cluster.start(name, self._folder(name))

    def data(self, name: str) -> Path:
        return Site.load(self._folder(name), name).data

    def others(self, machines: Sequence[str]) -> list[str]:
        return [name for name in self.cluster.names if name not in machines]

    def process(self, name: str, role: str) -> psutil.Process | None:
        with contextlib.suppress(psutil.Error):
            for child in psutil.Process(self.cluster.pid(name)).children():
                if role in child.cmdline():
                    return child
        return None

    @contextlib.contextmanager
    def fault(
        self, kind: str, machines: Sequence[str], detail: str = "", cut_off: bool = False
    ) -> Iterator[None]:
        """Records a fault that lasts as long as the block. With `cut_off`, its machines have no quorum."""
        start = time.time()
        yield
        end = time.time()
        span = (start + IN_FLIGHT_S, end) if cut_off else None
        fault = Fault(kind, start, end, list(machines), span, detail)
        write_seen(self._record, "faults", [fault])
        self._announce(fault)

    def _folder(self, name: str) -> Path:
        return self.cluster.folder.with_name(name)
