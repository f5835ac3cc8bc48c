"""Applies one patch, item by item."""

from collections.abc import Iterable
from operator import attrgetter
from typing import Any, TypeVar

import numpy as np
import xxhash
from msgspec import UNSET

from galewatch.policy.catalog import BLANK
from galewatch.policy.inventory import Host, Patch, Rollout, Service, Tenant, Update
from galewatch.policy.patching.instances import give_aliases, place_service, place_update
from galewatch.policy.schema import Target
from galewatch.policy.sites.names import UNNAMED
from galewatch.policy.source_labels import SITE
from galewatch.policy.topology import EXTRAS, TARGETS, Topology, Touched, shared

NO_GROUP = "default"
"""It reasons about hosts and tenants while there is no service."""

extras_of = attrgetter(*EXTRAS)
NO_EXTRAS = extras_of(Service("", "", "", (), ""))

Key = TypeVar("Key")


class Patcher:
    """Applies one patch that has passed `check_references`, once the catalog has room for it."""

    __slots__ = "_catalog", "_of_tenants", "_targets", "_topology", "_touched"

    def __init__(self, topology: Topology, touched: Touched) -> None:
        self._topology, self._touched = topology, touched
        self._catalog, self._targets = topology.catalog, topology.targets
        self._of_tenants: list[tuple[int, int]] = []
        """Each tenant with a service that it has gained or lost. Their lists are changed last."""

    def apply(self, patch: Patch, new_groups: Iterable[str] = ()) -> None:
        """A slice is told the `new_groups`, since it has all the fleet's and only some of its services."""
        topology, touched, groups_before = self._topology, self._touched, len(self._topology.groups)
        remove = patch.remove
        for group in new_groups:
            self._add_group(group)
        for service in patch.services:
            if service.group not in topology.group_numbers:
                self._add_group(service.group)
        if not topology.groups:
            self._add_group(NO_GROUP)
        for tenant in patch.tenants:
            self._put_tenant(tenant)
        for host in patch.hosts:
            self._put_host(host)
        for service in patch.services:
            self._put_service(service)
        for update in patch.updates:
            self._update(update)
        if remove.services or remove.hosts or remove.tenants:
            self._remove_all(patch)
        if self._of_tenants:
            topology.tenants_services.toggle(self._of_tenants)
        if groups_before == 1 and touched.new_groups:
            self._choose_missing_seconds()

    def _relabel(self, of: Target, slot: int) -> None:
        """Call it before one of the labels of a target that stays is changed."""
        name = self._catalog.names(of)[slot]
        self._touched.relabelled.setdefault((of, name), self._topology.labels_of(of, name))
        self._touch(of, slot)

    def _touch(self, of: Target, slot: int) -> None:
        self._touched.described[target := (of, self._catalog.names(of)[slot])] = None
        if of != "service":
            self._touched.given[target] = None

    # Targets

    def _put(self, of: Target, item: Host | Tenant | Service) -> int:
        topology, name = self._topology, item.id
        if (slot := self._targets[of].get(name)) is None:
            slot = topology.slots.take(of, name, self._touched.named)
            self._targets[of].add(slot)
            self._touched.joined[of].append(slot)
            self._touch(of, slot)
            if of != "service":
                self._choose_deciders(of, slot, xxhash.xxh3_64_intdigest(name.encode()))
        else:
            topology.undo_logs[of].keep(slot)
            if item.labels != topology.labels[of].get(name, {}):
                self._relabel(of, slot)
        self._set_traits(of, slot, item)
        return slot

    def _set_traits(self, of: Target, slot: int, item: Host | Tenant | Service) -> None:
        topology, name = self._topology, self._catalog.names(of)[slot]
        if item.labels != topology.labels[of].get(name, {}):
            _set(topology.labels[of], name, shared(item.labels))
            topology.sites.place(of, slot, item.labels.get(SITE, UNNAMED))
        if item.protected != (name in topology.protected[of]):
            _set(topology.protected[of], name, item.protected)
            self._touch(of, slot)
        if item.unlisted != (name in topology.unlisted[of]):
            _set(topology.unlisted[of], name, item.unlisted)
            self._touch(of, slot)
            self._touched.relisted.add(of)

    def _remove_all(self, patch: Patch) -> None:
        for of, names in patch.removed().items():
            for name in names:
                if name in self._targets[of]:
                    self._remove(of, name)

    def _remove(self, of: Target, name: str) -> None:
        topology, slot = self._topology, self._targets[of][name]
        topology.undo_logs[of].keep(slot)
        if of == "service":
            topology.versions[slot], nothing = "", Service(name, "", "", (), "")
            self._set_extras(slot, nothing)
            self._set_tenant(slot, BLANK)
            place_service(topology, slot, nothing, self._touched, is_move=False)
        elif of == "host":
            self._place_host(slot, "", True)
            self._set_host_aliases(name, ())
        else:
            topology.tenants_by_label.pop(name, None)
        self._targets[of].remove(name)
        topology.protected[of].pop(name, None)
        topology.unlisted[of].pop(name, None)
        if topology.labels[of].pop(name, None):
            topology.sites.place(of, slot, UNNAMED)
        for column in topology.deciders(of):
            column[slot] = BLANK
        topology.slots.retire(of, slot)
        self._touched.left[of].append(slot)
        self._touch(of, slot)

    def _put_tenant(self, tenant: Tenant) -> None:
        self._put("tenant", tenant)
        _set(self._topology.tenants_by_label, tenant.id, tenant.by_label)

    def _put_host(self, host: Host) -> None:
        if host.unlisted != (host.id in self._topology.unlisted["host"]):
            self._touched.racks[host.rack] = None
        self._place_host(self._put("host", host), host.rack, host.ready)
        self._set_host_aliases(host.id, host.aliases)

    def _place_host(self, slot: int, rack: str, ready: bool) -> None:
        """A host that is not in the inventory has no rack."""
        topology, name = self._topology, self._catalog.hosts[slot]
        old_rack, was_ready = topology.racks[slot], name not in topology.unready_hosts
        if (old_rack, was_ready) == (rack, ready):
            return
        if old_rack and rack and old_rack != rack:
            self._relabel("host", slot)
        topology.racks[slot] = rack
        if _set(topology.unready_hosts, name, not ready) and old_rack and rack:
            self._touched.host_readiness.append(name)
        self._touch("host", slot)
        for its, change in (old_rack, -was_ready), (rack, int(ready)):
            if its:
                _set(topology.ready_in_rack, its, topology.ready_in_rack[its] + change)
                self._touched.racks[its] = None

    def _set_host_aliases(self, host: str, aliases: Iterable[str]) -> None:
        for owner in self._topology.aliases.of_hosts.give(host, dict.fromkeys(aliases, "")):
            self._touched.realiased["host", owner] = None

    # Services

    def _put_service(self, service: Service) -> None:
        topology, touched, name = self._topology, self._touched, service.id
        slot, tenant = self._targets["service"].get(name, BLANK), self._targets["tenant"][service.tenant]
        is_new = slot == BLANK
        has_extras = extras_of(service) != NO_EXTRAS or (not is_new and topology.may_have_extras[slot])
        if is_new or has_extras:
            slot = self._put("service", service)
        else:
            topology.undo_logs["service"].keep(slot)
        if is_new:
            topology.versions[slot] = service.version
        elif topology.versions[slot] != service.version:
            self._set_version(slot, service.version)
        old, group = topology.service_groups[slot], topology.group_numbers[service.group]
        if old != group or tenant != topology.service_tenants[slot]:
            if not is_new:
                self._relabel("service", slot)
                if old != group:
                    touched.regrouped.append((topology.groups[old], service.group))
            topology.service_groups[slot] = group
            self._set_tenant(slot, tenant)
        topology.moves.forget(slot)
        if has_extras:
            self._set_extras(slot, service)
        place_service(topology, slot, service, touched, not is_new)

    def _set_extras(self, slot: int, service: Service) -> None:
        """The optional fields that hosts and tenants do not have."""
        topology = self._topology
        topology.may_have_extras[slot] = extras_of(service) != NO_EXTRAS
        self._touched.has_new_details |= topology.depends_on.get(slot, ()) != service.depends_on
        topology.set_depends_on(slot, service.depends_on)
        self._set_templates(slot, service.templates)
        for table, value, bears_on_actions in (
            (topology.gone, service.gone, False),
            (topology.version_by_label, service.version_by_label, False),
            (topology.namespaces, service.namespace, False),
            (topology.unconfirmed, service.unconfirmed, True),
            (topology.redundant, service.redundant, True),
            (topology.pools, service.pool, True),
        ):
            if (value or slot in table) and _set(table, slot, value) and bears_on_actions:
                self._touch("service", slot)
        if service.rollout or slot in topology.rollouts:
            self._set_rollout(slot, service.rollout)
        if service.aliases or service.id in topology.aliases.of_services.held:
            give_aliases(topology, service.id, service.id, service.aliases, self._touched)

    def _update(self, update: Update) -> None:
        self._topology.moves.forget(slot := self._targets["service"][update.service])
        self._topology.undo_logs["service"].keep(slot)
        if update.version is not UNSET:
            self._set_version(slot, update.version)
        if update.rollout is not UNSET:
            self._set_rollout(slot, update.rollout)
        if update.templates is not UNSET:
            self._set_templates(slot, update.templates)
        place_update(self._topology, slot, update, self._touched)

    def _set_templates(self, service: int, templates: dict[str, str]) -> None:
        topology = self._topology
        if list(templates.items()) != list(topology.templates.get(service, {}).items()):
            _set(topology.templates, service, templates)
            topology.may_have_extras[service] |= bool(templates)
            self._touched.has_new_details = True

    def _set_version(self, service: int, version: str) -> None:
        versions = self._topology.versions
        if versions[service] != version:
            self._touched.old_versions[self._catalog.services[service]] = versions[service]
            versions[service] = version

    def _set_rollout(self, service: int, rollout: Rollout | None) -> None:
        if _set(self._topology.rollouts, service, rollout):
            self._topology.may_have_extras[service] |= bool(rollout)
            self._touched.rollouts.append(service)

    def _set_tenant(self, service: int, tenant: int) -> None:
        if (old := self._topology.service_tenants[service]) != tenant:
            self._topology.service_tenants[service] = tenant
            for one in old, tenant:
                if one != BLANK:
                    self._of_tenants.append((one, service))
                    self._touched.described["tenant", self._catalog.tenants[one]] = None

    # Groups

    def _add_group(self, group: str) -> None:
        topology = self._topology
        if group not in topology.group_numbers:
            topology.group_numbers[group] = len(topology.groups)
            topology.groups.append(group)
            self._touched.new_groups.append(group)

    def _choose_deciders(self, of: Target, slot: int | slice, drawn: Any) -> None:
        """Any group may act on a host or a tenant. Each keeps its own, so no other change moves it.

        `drawn` is the hash of its name, or an array of those.
        """
        (owners, seconds), count = self._topology.deciders(of), len(self._topology.groups)
        owners[slot] = owner = drawn % count
        seconds[slot] = (owner + 1 + (drawn >> 32) % max(count - 1, 1)) % count

    def _choose_missing_seconds(self) -> None:
        """While there was one group, nobody could second it."""
        groups = self._topology.groups
        self._topology.complete_snapshots()
        for of in TARGETS:
            owners, seconds = self._topology.deciders(of)
            for slot in (
                np.flatnonzero((owners == seconds) & (owners != BLANK)).tolist() if of != "service" else ()
            ):
                seconds[slot] = 1 + slot % (len(groups) - 1)
                self._touch(of, slot)
        self._touched.regrouped += [(groups[0], group) for group in groups[1:]]


def _set(table: dict[Key, Any], key: Key, value: object) -> bool:
    """For what few subjects have: an empty value takes no room. Returns whether it changed."""
    old = table.get(key)
    if value:
        table[key] = value
    elif old is not None:
        del table[key]
    return (old or None) != (value or None)
