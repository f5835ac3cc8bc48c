"""An inventory that is kept by id, so that one instance can be changed and compared by itself. No IO."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import TypeVar

from msgspec import UNSET
from msgspec.structs import replace

from galewatch.discovery.handover import HandoverNotes
from galewatch.policy.inventory import (
    Host,
    Instance,
    Inventory,
    Patch,
    Removed,
    Service,
    Tenant,
    Update,
    hosts_of,
)
from galewatch.policy.schema import Target

Item = TypeVar("Item", Host, Tenant, Service, Instance)

UPDATED_FIELDS = "version", "rollout", "templates"
"""Those of a service that an `Update` can set."""


@dataclass
class Changed:
    """The ids of what may have changed, joined or left."""

    hosts: set[str] = field(default_factory=set)
    tenants: set[str] = field(default_factory=set)
    services: defaultdict[str, set[str]] = field(default_factory=lambda: defaultdict(set))
    """Each with the ids of its instances that may have."""


class InventoryTable:
    def __init__(self, inventory: Inventory | None = None) -> None:
        self.hosts: dict[str, Host] = {}
        self.tenants: dict[str, Tenant] = {}
        self.services: dict[str, Service] = {}
        """One that lists instances has none here. They are in `instances`."""
        self.instances: dict[str, dict[str, Instance]] = {}
        self.vouched_for: set[str] = set()
        """Services that the source says have no more instances than it lists, however few those are."""
        self.is_inferred = False
        """It is made from scrape targets, so a subject that has none just now may still exist."""
        self.scrape_intervals_s: dict[str, float] = {}
        """Of those targets, by job."""
        self.handover: HandoverNotes | None = None
        """What the next follower must know of those targets."""
        if inventory:
            self.apply(Patch(inventory.hosts, inventory.tenants, inventory.services))

    def inventory(self) -> Inventory:
        services = list(map(self.whole_service, self.services))
        return Inventory(list(self.hosts.values()), list(self.tenants.values()), services)

    def whole_service(self, name: str) -> Service:
        if name not in self.instances:
            return self.services[name]
        instances = tuple(self.instances[name].values())
        return replace(self.services[name], hosts=hosts_of(instances), instances=instances)

    def labels_of(self, of: Target, name: str) -> dict[str, str]:
        """As `Topology.labels_of`."""
        if of == "host":
            return self.hosts[name].labels | {"id": name, "rack": self.hosts[name].rack}
        if of == "tenant":
            return self.tenants[name].labels | {"id": name}
        service = self.services[name]
        return service.labels | {"id": name, "tenant": service.tenant, "group": service.group}

    def apply(self, patch: Patch) -> None:
        self.hosts.update((host.id, host) for host in patch.hosts)
        self.tenants.update((tenant.id, tenant) for tenant in patch.tenants)
        for service in patch.services:
            if service.instances is None:
                self.services[service.id] = service
                self.instances.pop(service.id, None)
            else:
                self.services[service.id] = replace(service, hosts=(), instances=())
                self.instances[service.id] = {instance.id: instance for instance in service.instances}
        for update in patch.updates:
            given = {name: value for name in UPDATED_FIELDS if (value := getattr(update, name)) is not UNSET}
            self.services[update.service] = replace(self.services[update.service], **given)
            self.instances[update.service].update((instance.id, instance) for instance in update.instances)
            _drop(self.instances[update.service], update.remove)
        _drop(self.hosts, patch.remove.hosts)
        _drop(self.tenants, patch.remove.tenants)
        _drop(self.services, patch.remove.services)
        _drop(self.instances, patch.remove.services)

    def patch_to(self, new: "InventoryTable", changed: Changed | None = None) -> Patch:
        """What would make it equal to `new`. With `changed`, nothing else is compared."""
        hosts, no_hosts = _differ(self.hosts, new.hosts, changed.hosts if changed else None)
        tenants, no_tenants = _differ(self.tenants, new.tenants, changed.tenants if changed else None)
        patch = Patch(hosts, tenants, remove=Removed(no_hosts, no_tenants))
        for name in sorted(changed.services) if changed else self.services | new.services:
            was, service = self.services.get(name), new.services.get(name)
            if service is None:
                if was:
                    patch.remove.services.append(name)
            elif was and (update := self._update_to(new, was, service, changed)):
                if update != Update(name):
                    patch.updates.append(update)
            elif was != service:
                patch.services.append(new.whole_service(name))
        return patch

    def _update_to(
        self, new: "InventoryTable", was: Service, service: Service, changed: Changed | None
    ) -> Update | None:
        """None if no `Update` can make the change."""
        name = service.id
        given = {
            field: value
            for field in UPDATED_FIELDS
            if (value := getattr(service, field)) != getattr(was, field)
        }
        if service.instances is None or replace(was, **given) != service:
            return None
        ids = changed.services[name] if changed else None
        instances, removed = _differ(self.instances[name], new.instances[name], ids)
        return Update(name, tuple(instances), tuple(removed), **given)


def _differ(
    old: Mapping[str, Item], new: Mapping[str, Item], ids: set[str] | None
) -> tuple[list[Item], list[str]]:
    """The items to put, and the ids to remove."""
    if ids is None and old == new:
        return [], []
    compared = {**old, **new} if ids is None else sorted(ids)
    different = [name for name in compared if old.get(name) != new.get(name)]
    return [new[name] for name in different if name in new], [name for name in different if name not in new]


def _drop(items: dict[str, Item] | dict[str, dict[str, Instance]], ids: Iterable[str]) -> None:
    for name in ids:
        items.pop(name, None)
