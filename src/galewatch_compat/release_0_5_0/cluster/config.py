"""What every process knows before it has read the log: `cluster.json` and where things are."""

import enum
import hashlib
import ipaddress
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.errors import InvalidInput

ZONES = 5
PORTS_PER_MACHINE = 20
STARTED_WITH = "GALEWATCH_STARTED_WITH"
"""A variable that gives a machine's processes its `fingerprint` from before any of them started."""
INSTANCE = "GALEWATCH_INSTANCE"
"""A variable that gives a machine's processes its `Site.instance`."""


class Port(enum.IntEnum):
    """A process's offset from its machine's port."""

    HTTP = 0
    LOG = 1
    GATE = 2
    REPLICAS = 3
    EXECUTOR = 4
    SUPERVISOR = 5
    DISCOVERY = 6


class Machine(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    host: str
    port: int
    zone: int
    holds_log: bool

    @property
    def on_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


class ReasonerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    median_s: float = 2.0
    p99_s: float = 8.0
    error: float = 0.05
    correlation: float = 0.0
    seed: int = 0


class Cluster(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    format: Literal[1]
    id: str
    machines: list[Machine]
    token: str
    """The first bearer token, with every role. Empty where `token_digest` stands for it."""
    secret: str
    """What one process shows another when it connects. Clients never see it."""
    tls: bool
    reasoner: ReasonerSettings = ReasonerSettings()
    actuator: str | None = None
    pager: str | None = None
    archive: str | None = None
    inventory: str | None = None
    divergence_max: int = 16
    """A worker whose lasting beliefs are wrong about more series than this is silent until it is repaired."""
    token_digest: str = ""
    generation: int = 0
    """The one that `recover` began when it last rewrote this folder. The log may be in a later one."""

    def __post_init__(self) -> None:
        if not (self.token or self.token_digest):
            raise ValueError("it needs `token` or `token_digest`")

    @property
    def lineage(self) -> str:
        """Names one history. Data folders and witnesses carry it, so none from before a recovery is used."""
        return f"{self.id}-{self.generation}" if self.generation else self.id

    @property
    def first_token_digest(self) -> str:
        return self.token_digest or token_digest(self.token)

    @property
    def log_machines(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.holds_log]

    def recovered_in(self, folder: Path) -> Path:
        return folder / "recovered" / str(self.generation)

    def machine(self, name: str) -> Machine:
        for machine in self.machines:
            if machine.name == name:
                return machine
        raise InvalidInput(
            f"no machine is named {name!r}: there are {', '.join(m.name for m in self.machines)}"
        )


def token_digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def load_cluster(folder: Path) -> Cluster:
    path = folder / "cluster.json"
    try:
        return msgspec.json.decode(path.read_bytes(), type=Cluster)
    except FileNotFoundError:
        raise InvalidInput(f"{path} does not exist: run `galewatch init {folder}` first") from None
    except msgspec.DecodeError as error:
        raise InvalidInput(f"{path}: {error}") from None


@dataclass(frozen=True)
class Site:
    """One machine's place in its cluster. Each of the machine's processes starts from this alone."""

    folder: Path
    cluster: Cluster
    machine: Machine
    data: Path
    instance: str = ""
    """Random, and new at each start of the machine. It is empty in a tool that is no part of one."""

    @classmethod
    def load(cls, folder: Path, name: str, data: Path | None = None) -> "Site":
        cluster = load_cluster(folder)
        data = data or folder / "data" / name
        return cls(folder, cluster, cluster.machine(name), data, os.environ.get(INSTANCE, ""))

    def locate(self, machine: Machine) -> Machine:
        """This folder's address for a machine wins over the one in the log."""
        return next((listed for listed in self.cluster.machines if listed.name == machine.name), machine)

    @property
    def witness(self) -> Path:
        """A file outside the data folder, so that restoring that folder from a copy does not restore it."""
        return self.folder / "witness" / self.machine.name

    @property
    def recovered(self) -> Path:
        return self.cluster.recovered_in(self.folder)

    @property
    def pending_recovery(self) -> Path:
        """Exists from `recover` until this machine has taken what that left for it."""
        return self.recovered / "pending" / self.machine.name

    @property
    def roster(self) -> Path:
        """Machines that the log lists and this folder does not, for processes that do not read the log."""
        return self.data / "roster.json"

    @property
    def authority(self) -> Path:
        return self.folder / "ca.pem"

    @property
    def identity(self) -> Path:
        """This machine's private key and certificate."""
        return self.folder / "machines" / f"{self.machine.name}.pem"

    def fingerprint(self) -> str:
        """Changes when the folder's certificates for this machine do."""
        files = (self.authority, self.identity) if self.cluster.tls else ()
        return hashlib.sha256(b"".join(path.read_bytes() for path in files)).hexdigest()
