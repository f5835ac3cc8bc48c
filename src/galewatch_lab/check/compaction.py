"""Makes decoded inventories and patches share their equal names and their empty parts.

A large fleet repeats each host's, group's and version's name many times, and those copies are most of its
memory. Nothing may change an inventory or a patch after this.
"""

from sys import intern
from typing import Any

from msgspec.structs import force_setattr

from galewatch_lab.check.api import Inventory, Patch, Removed

_NO_ITEMS: list[Any] = []
_NO_LABELS: dict[str, str] = {}
_NOTHING_REMOVED = Removed()


def compact(listing: Inventory | Patch) -> None:
    for host in listing.hosts:
        force_setattr(host, "id", intern(host.id))
        force_setattr(host, "rack", intern(host.rack))
        force_setattr(host, "aliases", host.aliases or _NO_ITEMS)
        force_setattr(host, "labels", host.labels or _NO_LABELS)
    for service in listing.services:
        force_setattr(service, "group", intern(service.group))
        force_setattr(service, "tenant", intern(service.tenant))
        force_setattr(service, "version", intern(service.version))
        force_setattr(service, "depends_on", service.depends_on or _NO_ITEMS)
        force_setattr(service, "labels", service.labels or _NO_LABELS)
        service.hosts[:] = map(intern, service.hosts)
        for instance in service.instances or ():
            force_setattr(instance, "host", intern(instance.host))
            force_setattr(instance, "version", instance.version and intern(instance.version))
    if isinstance(listing, Patch):
        force_setattr(listing, "hosts", listing.hosts or _NO_ITEMS)
        force_setattr(listing, "tenants", listing.tenants or _NO_ITEMS)
        force_setattr(listing, "updates", listing.updates or _NO_ITEMS)
        if listing.remove == _NOTHING_REMOVED:
            force_setattr(listing, "remove", _NOTHING_REMOVED)
