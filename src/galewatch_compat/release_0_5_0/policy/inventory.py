"""The fleet: hosts in racks, tenants, and services that run on hosts. A patch changes some of it."""

import codecs
from collections.abc import Sequence
from typing import Annotated, TypeVar

import msgspec

from galewatch_compat.release_0_5_0.errors import InvalidInput
from galewatch_compat.release_0_5_0.policy.schema import Target

INVENTORY_BYTES_MAX = 256 << 20

Id = Annotated[str, msgspec.Meta(min_length=1, max_length=1024)]


class Host(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    id: Id
    rack: Id
    aliases: Annotated[tuple[Id, ...], msgspec.Meta(max_length=64)] = ()
    """Other names and addresses that telemetry may give it."""


class Tenant(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    id: Id
    by_label: bool = False
    """A label gave it to Kubernetes namespaces, so its id need not be a namespace's name."""


class Service(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    id: Id
    group: Id
    tenant: Id
    hosts: tuple[Id, ...]
    version: Annotated[str, msgspec.Meta(max_length=1024)]
    depends_on: Annotated[tuple[Id, ...], msgspec.Meta(max_length=1000)] = ()
    aliases: dict[Id, Id] = {}
    """What telemetry may call its instances (`namespace/pod`, or `address:port`), each with its host."""
    gone: tuple[Id, ...] = ()
    """Those of its hosts where it has stopped, which stay listed until a successor joins."""


class Inventory(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    hosts: list[Host]
    tenants: list[Tenant]
    services: list[Service]


class Removed(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    hosts: list[Id] = []
    tenants: list[Id] = []
    services: list[Id] = []


class Patch(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Each item adds or replaces the one with its id. Removing what is not there does nothing."""

    hosts: list[Host] = []
    tenants: list[Tenant] = []
    services: list[Service] = []
    remove: Removed = msgspec.field(default_factory=Removed)

    def items(self) -> dict[Target, Sequence[Host | Tenant | Service]]:
        return {"host": self.hosts, "tenant": self.tenants, "service": self.services}

    def removed(self) -> dict[Target, dict[str, None]]:
        """Services first, since they refer to the others."""
        remove = self.remove
        return {
            "service": dict.fromkeys(remove.services),
            "host": dict.fromkeys(remove.hosts),
            "tenant": dict.fromkeys(remove.tenants),
        }

    @classmethod
    def between(cls, old: Inventory, new: Inventory) -> "Patch":
        (hosts, no_hosts), (tenants, no_tenants) = (
            _differ(old.hosts, new.hosts),
            _differ(old.tenants, new.tenants),
        )
        services, no_services = _differ(old.services, new.services)
        return cls(hosts, tenants, services, Removed(no_hosts, no_tenants, no_services))


Item = TypeVar("Item", Host, Tenant, Service)
Parsed = TypeVar("Parsed", Inventory, Patch)


def _differ(old: list[Item], new: list[Item]) -> tuple[list[Item], list[str]]:
    left = {item.id: item for item in old}
    return [item for item in new if left.pop(item.id, None) != item], list(left)


def parse_inventory(text: bytes) -> Inventory:
    inventory = _decode(text, Inventory)
    ids = _checked_ids(Patch(inventory.hosts, inventory.tenants, inventory.services))
    for number, service in enumerate(inventory.services):
        cause = None
        if service.tenant not in ids["tenant"]:
            cause = f"tenant {service.tenant!r} is not listed under tenants"
        elif not ids["host"].issuperset(service.hosts):
            cause = f"host {min(set(service.hosts) - ids['host'])!r} is not listed under hosts"
        if cause:
            raise InvalidInput(f"inventory: services[{number}] ({service.id}): {cause}")
    return inventory


def parse_patch(text: bytes) -> Patch:
    """Finds whatever is wrong with it that does not depend on the inventory."""
    patch = _decode(text, Patch)
    ids = _checked_ids(patch)
    for of, removed in patch.removed().items():
        if both := ids[of].intersection(removed):
            raise InvalidInput(f"inventory: the {of} {min(both)!r} is both given and removed")
    return patch


def _decode(text: bytes, shape: type[Parsed]) -> Parsed:
    if len(text) > INVENTORY_BYTES_MAX:
        raise InvalidInput(f"inventory: larger than the limit of {INVENTORY_BYTES_MAX} bytes")
    if not text.strip():
        raise InvalidInput("inventory: the file is empty")
    try:
        return msgspec.json.decode(text.removeprefix(codecs.BOM_UTF8), type=shape)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInput(f"inventory: {error}") from None


def _checked_ids(patch: Patch) -> dict[Target, set[str]]:
    ids: dict[Target, set[str]] = {}
    for of, items in patch.items().items():
        seen = ids[of] = set()
        for number, item in enumerate(items):
            if item.id in seen:
                raise InvalidInput(f"inventory: {of}s[{number}]: the id {item.id!r} is used twice")
            seen.add(item.id)
            if isinstance(item, Service) and len(set(item.hosts)) < len(item.hosts):
                raise InvalidInput(f"inventory: services[{number}] ({item.id}): it lists a host twice")
            if isinstance(item, Service) and (away := set(item.aliases.values()).difference(item.hosts)):
                cause = f"an alias is on {min(away)!r}, which is not one of its hosts"
                raise InvalidInput(f"inventory: services[{number}] ({item.id}): {cause}")
            if isinstance(item, Service) and item.gone and (away := set(item.gone).difference(item.hosts)):
                cause = f"it is gone from {min(away)!r}, which is not one of its hosts"
                raise InvalidInput(f"inventory: services[{number}] ({item.id}): {cause}")
    return ids
