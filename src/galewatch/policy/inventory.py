"""The fleet: hosts in racks, tenants, and services that run on hosts."""

import codecs
from collections.abc import Iterator, Sequence
from typing import Annotated

import msgspec

from galewatch.errors import InvalidInput

INVENTORY_BYTES_MAX = 256 << 20
_BATCH = 500
"""So many services stay in the cache while each of their fields is read."""

Id = Annotated[str, msgspec.Meta(min_length=1, max_length=1024)]


class Host(msgspec.Struct, frozen=True, gc=False):
    id: Id
    rack: Id


class Tenant(msgspec.Struct, frozen=True, gc=False):
    id: Id


class Service(msgspec.Struct, frozen=True, gc=False):
    id: Id
    group: Id
    tenant: Id
    hosts: tuple[Id, ...]
    version: Annotated[str, msgspec.Meta(max_length=1024)]


class Inventory(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    hosts: list[Host]
    tenants: list[Tenant]
    services: list[Service]

    def batches(self) -> Iterator[list[Service]]:
        return (self.services[at : at + _BATCH] for at in range(0, len(self.services), _BATCH))


class PackedInventory(msgspec.Struct, frozen=True):
    """The same MessagePack, with its services decoded a batch at a time. All at once they take 250 MB."""

    hosts: list[Host]
    tenants: list[Tenant]
    services: list[msgspec.Raw]

    def batches(self) -> Iterator[list[Service]]:
        for at in range(0, len(self.services), _BATCH):
            batch = msgspec.msgpack.encode(self.services[at : at + _BATCH])
            yield msgspec.msgpack.decode(batch, type=list[Service])


def parse_inventory(text: bytes) -> Inventory:
    if len(text) > INVENTORY_BYTES_MAX:
        raise InvalidInput(f"inventory: larger than the limit of {INVENTORY_BYTES_MAX} bytes")
    if not text.strip():
        raise InvalidInput("inventory: the file is empty")
    try:
        inventory = msgspec.json.decode(text.removeprefix(codecs.BOM_UTF8), type=Inventory)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInput(f"inventory: {error}") from None
    hosts, tenants = _ids("hosts", inventory.hosts), _ids("tenants", inventory.tenants)
    _ids("services", inventory.services)
    for number, service in enumerate(inventory.services):
        cause = None
        if service.tenant not in tenants:
            cause = f"tenant {service.tenant!r} is not listed under tenants"
        elif not hosts.issuperset(service.hosts):
            cause = f"host {min(set(service.hosts) - hosts)!r} is not listed under hosts"
        elif len(set(service.hosts)) < len(service.hosts):
            cause = "it lists a host twice"
        if cause:
            raise InvalidInput(f"inventory: services[{number}] ({service.id}): {cause}")
    return inventory


def _ids(section: str, items: Sequence[Host | Tenant | Service]) -> set[str]:
    seen: set[str] = set()
    for number, item in enumerate(items):
        if item.id in seen:
            raise InvalidInput(f"inventory: {section}[{number}]: the id {item.id!r} is used twice")
        seen.add(item.id)
    return seen
