"""Turns a stored world of 0.5.0 into today's. It works on plain data, and knows both layouts by heart."""

from typing import Any

import msgspec
import numpy as np
import zstandard

from galewatch.policy.aliases import Owners
from galewatch.policy.catalog import BLANK


def world_from_0_5_0(packed: bytes) -> bytes:
    """Both are as `World.pack` makes them."""
    policy, topology, version = msgspec.msgpack.decode(zstandard.decompress(packed))
    host_aliases = topology.get("host_aliases", {})
    topology["host_aliases"] = _owned({host: dict.fromkeys(its, "") for host, its in host_aliases.items()})
    topology["service_aliases"] = _owned(topology.get("service_aliases", {}))
    topology["columns"] |= {name: np.array(its, "<i4").tobytes() for name, its in _columns(topology).items()}
    return zstandard.compress(msgspec.msgpack.encode((policy, topology, version)), 1)


def _owned(claims: dict[str, dict[str, str]]) -> dict[str, dict[str, str]]:
    """0.5.0 stored them in the order in which they were last given, and promised an alias to the last."""
    owners = Owners[str]({})
    for owner, aliases in claims.items():
        owners.give(owner, aliases)
    return owners.held


def _columns(topology: dict[str, Any]) -> dict[str, list[int]]:
    catalog = topology["catalog"]
    gone = {(service, host) for service, hosts in topology.get("gone", {}).items() for host in hosts}
    places = zip(catalog["instance_services"], catalog["instance_hosts"], strict=True)
    return {
        "ready": [
            host != BLANK and (service, catalog["hosts"][host]) not in gone for service, host in places
        ],
    }
