"""Writes a cluster's folder: settings, secrets, certificates and `client.json`."""

import os
import re
import secrets
import shutil
from itertools import combinations
from pathlib import Path

import msgspec
from yarl import URL

from galewatch.cluster.config import (
    PORTS_PER_MACHINE,
    ZONES,
    Cluster,
    LocalMachine,
    Machine,
    Port,
    ReasonerSettings,
)
from galewatch.errors import InvalidInput
from galewatch.json_text import decode_written

_ADDRESS = re.compile(
    r"(?P<name>\w[\w.-]{0,62})=(?:\[(?P<v6>[0-9a-fA-F:]+)\]|(?P<host>[\w.-]+)):(?P<port>\d{1,5})", re.A
)
_REASONERS_SINCE_0_6_0 = "calls", "models"


class _Client(msgspec.Struct):
    token: str


def parse_machine(text: str, zone: int, holds_log: bool) -> Machine:
    match = _ADDRESS.fullmatch(text)
    if match is None:
        raise InvalidInput(
            f"{text!r} is not NAME=HOST:PORT, with a name of letters, digits, '_', '.' and '-'"
        )
    return Machine(match["name"], match["v6"] or match["host"], int(match["port"]), zone, holds_log)


def parse_machines(addresses: list[str]) -> list[Machine]:
    """Zones are dealt out in turn, and the first machine of each holds the log."""
    return [parse_machine(text, number % ZONES, number < ZONES) for number, text in enumerate(addresses)]


def check_machines(machines: list[Machine]) -> None:
    if len(machines) < ZONES:
        raise InvalidInput(f"a cluster needs at least {ZONES} machines, and {len(machines)} were given")
    for machine in machines:
        if not 1 <= machine.port <= 65536 - PORTS_PER_MACHINE:
            raise InvalidInput(f"{machine.name}: the port must be from 1 to {65536 - PORTS_PER_MACHINE}")
        if machine.host in ("0.0.0.0", "::"):
            raise InvalidInput(f"{machine.name}: give the address at which the other machines reach it")
    for one, other in combinations(machines, 2):
        if one.name == other.name:
            raise InvalidInput(f"two machines are named {one.name}")
        if one.host == other.host and abs(one.port - other.port) < PORTS_PER_MACHINE:
            raise InvalidInput(
                f"{one.name} and {other.name} share a host: put them {PORTS_PER_MACHINE} ports apart"
            )


def write_cluster(folder: Path, cluster: Cluster, token: str | None = None) -> None:
    """Writes the settings and `client.json`, and makes whichever certificates are missing.

    `client.json` gets `token`, or else keeps the one that it has, or else gets the cluster's first.
    """
    check_machines(cluster.machines)
    folder.mkdir(parents=True, exist_ok=True)
    if (folder / "ca.key").exists() or not (folder / "ca.pem").exists():
        prepare_certificates(folder, cluster)
    write_client(folder, cluster, token or client_token(folder, cluster))
    write_settings(folder, cluster)


def write_settings(folder: Path, cluster: Cluster) -> None:
    """Writes `cluster.json`. A release refuses a field that it lacks, and the operator may go back to one."""
    fields = msgspec.to_builtins(cluster)
    for name in _REASONERS_SINCE_0_6_0:
        if getattr(cluster.reasoner, name) == getattr(ReasonerSettings(), name):
            del fields["reasoner"][name]
    write_json(folder / "cluster.json", fields)


def write_client(folder: Path, cluster: Cluster, token: str) -> None:
    client = {
        "urls": {m.name: gateway_url(cluster, m) for m in cluster.machines},
        "token": token,
        "ca": "ca.pem" if cluster.tls else None,
    }
    write_json(folder / "client.json", client | ({"drill": cluster.drill_number} if cluster.drill else {}))


def gateway_url(cluster: Cluster, machine: Machine) -> str:
    host = URL.build(host=machine.host).host_subcomponent
    return f"{'https' if cluster.tls else 'http'}://{host}:{machine.port + Port.HTTP}"


def client_token(folder: Path, cluster: Cluster) -> str:
    """The operator's token, as far as this folder knows it. A bundle does not."""
    path = folder / "client.json"
    try:
        return decode_written(path.read_bytes(), _Client).token if path.exists() else cluster.token
    except msgspec.DecodeError as error:
        raise InvalidInput(f"{path}: {error}") from None


def prepare_certificates(folder: Path, cluster: Cluster, renew: bool = False) -> bool:
    """Gives each machine a valid certificate for its address, or with `renew` a fresh one in any case.

    If that takes the authority's key, and the folder has none, it makes a new authority and returns True.
    """
    local_machines = [
        LocalMachine(folder, cluster, machine, folder) for machine in cluster.key_holders if cluster.tls
    ]
    # Every process imports this module, and the library behind certificates would cost each of them 8 MB.
    from galewatch.cluster import certificates

    wanting = [
        local_machine for local_machine in local_machines if renew or not certificates.is_fit(local_machine)
    ]
    if not wanting:
        return False
    authority, key = wanting[0].authority, folder / "ca.key"
    (folder / "machines").mkdir(parents=True, exist_ok=True)
    if new := not (authority.exists() and key.exists()):
        trusted, key_pem = certificates.make_authority(f"{cluster.id} {secrets.token_hex(4)}")
        write_file(key, key_pem)
        write_file(authority, trusted, mode=0o644)
    elif renew or certificates.has_expired(authority.read_bytes()):
        write_file(
            authority, certificates.renew_authority(authority.read_bytes(), key.read_bytes()), mode=0o644
        )
    if new or renew:
        (folder / "ca.old.pem").unlink(missing_ok=True)  # That ends any rotation that was under way.
    for local_machine in local_machines if new else wanting:
        made = certificates.make_identity(
            local_machine.machine, authority.read_bytes(), key.read_bytes(), local_machine.aliases
        )
        write_file(local_machine.identity, made)
    return new


def write_json(path: Path, contents: object) -> None:
    write_file(path, msgspec.json.format(msgspec.json.encode(contents)) + b"\n")


def write_file(path: Path, contents: bytes, mode: int = 0o600) -> None:
    """Replaces the file in one step: a process may be reading it, and this one may be killed."""
    draft = path.with_name(f"{path.name}.{os.getpid()}.draft")  # Machines may share the folder.
    try:
        with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            file.write(contents)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    sync(path.parent)


def copy_tree(source: Path, target: Path) -> None:
    """Copies a file or a folder, durably. Only whoever runs this can read the copy."""
    if source.is_dir():
        target.mkdir(mode=0o700, exist_ok=True)
        for path in source.iterdir():
            copy_tree(path, target / path.name)
    else:
        target.touch(mode=0o600)
        shutil.copyfile(source, target)
    sync(target)


def sync(path: Path) -> None:
    """Makes a file's bytes, or the names in a folder, survive a power cut."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
