"""What every process knows before it has read the log: `cluster.json` and where things are."""

import enum
import hashlib
import ipaddress
import os
import re
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from galewatch.errors import InvalidInput
from galewatch.json_text import decode_written

ZONES = 5
PORTS_PER_MACHINE = 20
ROSTER = "roster.json"
STARTED_WITH = "GALEWATCH_STARTED_WITH"
"""A variable that gives a machine's processes its `fingerprint` from before any of them started."""
INSTANCE = "GALEWATCH_INSTANCE"
"""A variable that gives a machine's processes its `LocalMachine.instance`."""
PROCESSES = "GALEWATCH_PROCESSES"
"""A variable that gives a machine's processes its `--processes`."""
PROCESSES_MAX = {"shards": 64, "deciders": 64, "workers": 8, "gateways": 6}


class Port(enum.IntEnum):
    """A process's offset from its machine's port."""

    HTTP = 0
    LOG = 1
    GATE = 2
    REPLICAS = 3
    EXECUTOR = 4
    SUPERVISOR = 5
    DISCOVERY = 6
    FIRST_GATEWAY = 7
    PARTS = 8
    CACHE = 9
    WORKER_1, WORKER_2, WORKER_3, WORKER_4, WORKER_5, WORKER_6, WORKER_7, WORKER_8 = range(12, 20)


def parse_processes(text: str) -> dict[str, int]:
    """Reads a list such as `workers=4,gateways=2`. A gate with 0 shards is one process."""
    fixed = {}
    for part in filter(None, text.split(",")):
        kind, _, count = part.strip().partition("=")
        if kind not in PROCESSES_MAX:
            raise InvalidInput(f"--processes takes {', '.join(PROCESSES_MAX)}, and not {kind!r}")
        least, most = int(kind != "shards"), PROCESSES_MAX[kind]
        if count not in map(str, range(least, most + 1)):
            raise InvalidInput(f"--processes takes from {least} to {most} {kind}, and not {count!r}")
        fixed[kind] = int(count)
    return fixed


class Machine(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    host: str
    port: int
    zone: int
    holds_log: bool

    def as_member(self) -> "Machine":
        return msgspec.structs.replace(self, holds_log=True)

    def as_worker(self) -> "Machine":
        return msgspec.structs.replace(self, holds_log=False)

    @property
    def on_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


class Chart(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The names that one release of the Helm chart in `deploy/` gives its pods.

    Its workers come and go, so no folder lists them. Each one's name says where it is, and all share one key.
    """

    namespace: str
    release: str
    port: int

    @classmethod
    def parse(cls, text: str, port: int) -> "Chart":
        match = re.fullmatch(r"([a-z0-9][a-z0-9-]{0,62})(?<!-)/([a-z][a-z0-9-]{0,39})(?<!-)", text)
        if match is None:
            raise InvalidInput(
                f"{text!r} is not NAMESPACE/RELEASE: each is lower-case letters, digits and '-',"
                " and the release starts with a letter and has at most 40"
            )
        return cls(match[1], match[2], port)

    @classmethod
    def of(cls, machines: list[Machine]) -> "Chart | None":
        """The release whose members are these log machines, if there is one."""
        members = [one for one in machines if one.holds_log]
        match = re.fullmatch(r"[^.]+\.([^.]+)-member\.([^.]+)\.svc", members[0].host)
        chart = match and cls(match[2], match[1], members[0].port)
        return (
            chart if chart and {one.host for one in chart.members} == {one.host for one in members} else None
        )

    @property
    def service(self) -> str:
        """The host name that leads to any machine that is ready."""
        return f"{self.release}.{self.namespace}.svc"

    @property
    def members(self) -> list[Machine]:
        names = (f"{self.release}-member-{zone}" for zone in range(ZONES))
        return [
            Machine(name, self._host(name, "member"), self.port, zone, True)
            for zone, name in enumerate(names)
        ]

    @property
    def any_worker(self) -> Machine:
        """Stands for all the workers, in their certificate and their bundle."""
        return Machine(f"{self.release}-worker", self._host("*", "worker"), self.port, 0, False)

    def worker(self, name: str) -> Machine | None:
        match = re.fullmatch(rf"{self.release}-worker-([0-9]{{1,9}})", name)
        return match and Machine(name, self._host(name, "worker"), self.port, int(match[1]) % ZONES, False)

    def _host(self, pod: str, role: str) -> str:
        return f"{pod}.{self.release}-{role}.{self.namespace}.svc"


Calls = Literal["eager", "moderate", "thrifty"]


class ModelSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    url: str
    """The base of an OpenAI-compatible API, or `python:NAME` for an entry point."""
    name: Annotated[str, msgspec.Meta(max_length=200)] = ""
    """It may be left out if the server has only one."""
    timeout_s: Annotated[float, msgspec.Meta(gt=0, le=45)] = 20.0
    calls_at_once: Annotated[int, msgspec.Meta(ge=1, le=1000)] = 16
    tokens_per_hour: Annotated[int, msgspec.Meta(ge=1, le=10**12)] | None = None
    """This and `calls_at_once` are for each machine. With None, the budget follows the fleet's size."""
    output_tokens_max: Annotated[int, msgspec.Meta(ge=16, le=100_000)] = 1000


class ReasonerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    median_s: float = 2.0
    p99_s: float = 8.0
    error: float = 0.0
    """How often it errs on purpose. Only benchmarks and the demo want that."""
    correlation: float = 0.0
    seed: int = 0
    calls: Calls = "eager"
    """Trades reasoner calls for speed."""
    models: tuple[ModelSettings, ...] = ()
    """For the zones in turn. With none, the stand-in reasons, and the first five fields describe it."""


def check_cluster_name(name: str) -> None:
    if not re.fullmatch(r"\w[\w .-]{0,39}", name):
        raise InvalidInput(
            f"{name!r} cannot name a cluster: use 1 to 40 letters, digits, spaces, '.', '_' and '-'"
        )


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
    # These are written only if they were given, since earlier releases refuse a field that they lack.
    prometheus: str | msgspec.UnsetType = msgspec.UNSET
    shadow: bool | msgspec.UnsetType = msgspec.UNSET
    """The first policy's kinds start in shadow mode."""
    chart: Chart | msgspec.UnsetType = msgspec.UNSET
    name: str | msgspec.UnsetType = msgspec.UNSET
    """Every page begins with it."""
    drill: bool | msgspec.UnsetType = msgspec.UNSET
    """`recover` began this generation as a drill."""
    originals_archives: list[str] | msgspec.UnsetType = msgspec.UNSET
    """A drill only reads these. The log cannot say so, since a member archives before it has read the log."""
    originals_signs: list[str] | msgspec.UnsetType = msgspec.UNSET
    """The objects by which a drill knows an archive of its original under any other address."""
    alertname: Literal["shared", "per_page"] | msgspec.UnsetType = msgspec.UNSET
    """How alerts are named for an Alertmanager whose receiver does not say. A cluster from 0.9.0 or earlier
    lacks it, and keeps the shared name that its routes match."""

    def __post_init__(self) -> None:
        if not (self.token or self.token_digest):
            raise ValueError("it needs `token` or `token_digest`")
        if isinstance(self.name, str):
            check_cluster_name(self.name)

    @property
    def lineage(self) -> str:
        """Names one history. Data folders and witnesses carry it, so none from before a recovery is used."""
        return f"{self.id}-{self.generation}" if self.generation else self.id

    @property
    def drill_number(self) -> int:
        """Tells a drill from its original, whose number is 0, and from other drills.

        One that 0.10.0 made, which noted no signs, has 0 too, since that is what its clients say.
        """
        return self.generation if self.drill and self.originals_signs else 0

    @property
    def first_token_digest(self) -> str:
        return self.token_digest or token_digest(self.token)

    @property
    def log_machines(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.holds_log]

    @property
    def key_holders(self) -> list[Machine]:
        """One for each key and bundle."""
        named = [machine for machine in self.machines if not self.is_chart_worker(machine.name)]
        return [*named, self.chart.any_worker] if self.chart else named

    def is_chart_worker(self, name: str) -> bool:
        return bool(self.chart and self.chart.worker(name))

    def recovered_in(self, folder: Path) -> Path:
        return folder / "recovered" / str(self.generation)

    def machine(self, name: str) -> Machine:
        for machine in self.machines:
            if machine.name == name:
                return machine
        if self.chart and (worker := self.chart.worker(name)):
            return worker
        raise InvalidInput(
            f"no machine is named {name!r}: there are {', '.join(m.name for m in self.machines)}"
        )


def parse_lineage(lineage: str) -> tuple[str, int]:
    """The cluster's id, and the generation that its last `recover` began, or 0."""
    cluster, _, generation = lineage.partition("-")
    return cluster, int(generation or 0)


def token_digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def load_cluster(folder: Path) -> Cluster:
    path = folder / "cluster.json"
    try:
        return decode_written(path.read_bytes(), Cluster)
    except FileNotFoundError:
        raise InvalidInput(f"{path} does not exist: run `galewatch init {folder}` first") from None
    except msgspec.DecodeError as error:
        raise InvalidInput(f"{path}: {error}") from None


@dataclass(frozen=True)
class LocalMachine:
    """One machine's place in its cluster. Each of the machine's processes starts from this alone."""

    folder: Path
    cluster: Cluster
    machine: Machine
    data: Path
    instance: str = ""
    """Random, and new at each start of the machine. It is empty in a tool that is no part of one."""
    number: int = 0
    """Which of the machine's processes of its role this one is."""
    fixed: dict[str, int] = field(default_factory=dict, hash=False)
    """How many processes of some kinds the operator has asked for. `sizing.py` chooses the rest."""

    @classmethod
    def load(cls, folder: Path, name: str, data: Path | None = None, number: int = 0) -> "LocalMachine":
        cluster = load_cluster(folder)
        data = data or folder / "data" / name
        fixed = parse_processes(os.environ.get(PROCESSES, ""))
        instance = os.environ.get(INSTANCE, "")
        return cls(folder, cluster, cluster.machine(name), data, instance, number, fixed).in_present_role()

    def in_present_role(self) -> "LocalMachine":
        """Healing may have made a member of a machine that the folder calls a worker, and may undo that."""
        if self.machine in self.cluster.log_machines:
            return self
        machine = self.machine.as_member() if self.promotion.exists() else self.machine.as_worker()
        return replace(self, machine=machine)

    @property
    def promotion(self) -> Path:
        """Exists while this worker is a member of the log. A recovery chooses the members afresh."""
        return self.witness.with_name(f"{self.machine.name}.member-of-{self.cluster.lineage}")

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
        return self.data / ROSTER

    @property
    def authority(self) -> Path:
        return self.folder / "ca.pem"

    @property
    def identity(self) -> Path:
        """This machine's private key and certificate."""
        chart = self.cluster.chart
        holder = chart.any_worker if chart and chart.worker(self.machine.name) else self.machine
        return self.folder / "machines" / f"{holder.name}.pem"

    @property
    def aliases(self) -> list[str]:
        """The other host names by which clients may reach this machine."""
        return [self.cluster.chart.service] if self.cluster.chart else []

    def fingerprint(self) -> str:
        """Changes when the folder's certificates for this machine do."""
        files = (self.authority, self.identity) if self.cluster.tls else ()
        return hashlib.sha256(b"".join(path.read_bytes() for path in files)).hexdigest()
