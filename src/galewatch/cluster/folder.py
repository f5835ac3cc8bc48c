"""Writes a cluster's folder: settings, secrets, certificates and `client.json`."""

import os
import re
import shutil
from itertools import combinations
from pathlib import Path

import msgspec
from yarl import URL

from galewatch.cluster.certificates import make_authority, make_identity
from galewatch.cluster.config import PORTS_PER_MACHINE, ZONES, Cluster, Machine
from galewatch.errors import InvalidInput

_ADDRESS = re.compile(
    r"(?P<name>\w[\w.-]{0,62})=(?:\[(?P<v6>[0-9a-fA-F:]+)\]|(?P<host>[\w.-]+)):(?P<port>\d{1,5})", re.A
)


def parse_machine(text: str, zone: int, holds_log: bool) -> Machine:
    match = _ADDRESS.fullmatch(text)
    if match is None:
        raise InvalidInput(
            f"{text!r} is not NAME=HOST:PORT, with a name of letters, digits, '_', '.' and '-'"
        )
    return Machine(match["name"], match["v6"] or match["host"], int(match["port"]), zone, holds_log)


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

    `client.json` gets `token`, or else the cluster's first.
    """
    check_machines(cluster.machines)
    folder.mkdir(parents=True, exist_ok=True)
    authority, authority_key = folder / "ca.pem", folder / "ca.key"
    if cluster.tls and not authority.exists():
        certificate, key = make_authority(cluster.id)
        write_file(authority_key, key)
        write_file(authority, certificate, mode=0o644)
    for machine in cluster.machines if cluster.tls else ():
        identity = folder / "machines" / f"{machine.name}.pem"
        if not identity.exists():
            identity.parent.mkdir(exist_ok=True)
            write_file(identity, make_identity(machine, authority.read_bytes(), authority_key.read_bytes()))
    scheme = "https" if cluster.tls else "http"
    client = {
        "urls": {
            m.name: f"{scheme}://{URL.build(host=m.host).host_subcomponent}:{m.port}"
            for m in cluster.machines
        },
        "token": token or cluster.token,
        "ca": authority.name if cluster.tls else None,
    }
    for name, contents in ("client.json", client), ("cluster.json", cluster):
        write_file(folder / name, msgspec.json.format(msgspec.json.encode(contents)) + b"\n")


def write_file(path: Path, contents: bytes, mode: int = 0o600) -> None:
    """Replaces the file in one step: a process may be reading it, and this one may be killed."""
    draft = path.with_name(f"{path.name}.draft")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(contents)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)


def copy_tree(source: Path, target: Path) -> None:
    """Copies a file or a folder, durably. The copy belongs to whoever runs this, and only they can read it."""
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
