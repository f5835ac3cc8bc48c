"""Applies the first inventory, or a piece of it, by columns. Its subjects are new, and get the next slots.

Invariant: the topology comes out as if `Patcher` had applied it. Optional fields go through `Patcher`'s code.
"""

from collections.abc import Iterable, Sequence
from itertools import chain, compress, repeat
from operator import attrgetter

import numpy as np
import xxhash

from galewatch.policy.inventory import Host, Patch, Service, Tenant
from galewatch.policy.patching.instances import give_aliases
from galewatch.policy.patching.patcher import NO_EXTRAS, NO_GROUP, Patcher, extras_of
from galewatch.policy.schema import Target
from galewatch.policy.topology import NO_INSTANCES


class FirstPatcher(Patcher):
    __slots__ = ()

    def apply(self, patch: Patch, new_groups: Iterable[str] = ()) -> None:
        self._topology.complete_snapshots()
        groups = dict.fromkeys(chain(new_groups, map(attrgetter("group"), patch.services)))
        groups_before = len(self._topology.groups)
        for group in groups if groups or groups_before else [NO_GROUP]:
            self._add_group(group)
        for slot, tenant in zip(self._add("tenant", patch.tenants), patch.tenants, strict=True):
            if tenant != Tenant(tenant.id):
                self._set_traits("tenant", slot, tenant)
                self._put_tenant(tenant)
        self._add_hosts(patch.hosts)
        self._add_services(patch.services)
        if groups_before == 1 and self._touched.new_groups:
            self._choose_missing_seconds()

    def _add(self, of: Target, items: Sequence[Host | Tenant | Service]) -> range:
        names, touched = list(map(attrgetter("id"), items)), self._touched
        touched.joined[of].extend(slots := self._topology.slots.take_next(of, names))
        self._targets[of].add_all(np.arange(slots.start, slots.stop))
        touched.described |= (targets := dict.fromkeys(zip(repeat(of), names)))
        if of != "service":
            touched.given |= targets
            drawn = np.fromiter(map(xxhash.xxh3_64_intdigest, map(str.encode, names)), np.uint64)
            self._choose_deciders(of, _span(slots), drawn)
        return slots

    def _add_hosts(self, hosts: list[Host]) -> None:
        topology, racks = self._topology, [host.rack for host in hosts]
        topology.racks.put_all((slots := self._add("host", hosts)).start, racks)
        topology.ready_in_rack.update(racks)
        self._touched.racks |= dict.fromkeys(racks)
        for slot, host in zip(slots, hosts, strict=True):
            if host != Host(host.id, host.rack):
                self._set_traits("host", slot, host)
                self._put_host(host)
        self._touched.host_readiness.clear()  # It is only for hosts that were there before.

    def _add_services(self, services: list[Service]) -> None:
        topology, touched, span = (
            self._topology,
            self._touched,
            _span(slots := self._add("service", services)),
        )
        groups, tenants = [service.group for service in services], [service.tenant for service in services]
        topology.columns["group"][span] = np.fromiter(
            map(topology.group_numbers.__getitem__, groups), np.int64
        )
        topology.columns["tenant"][span] = self._targets["tenant"].slots_of(tenants)
        topology.tenants_services.toggle(list(zip(topology.service_tenants[span], slots, strict=True)))
        touched.described |= dict.fromkeys(zip(repeat("tenant"), tenants))
        topology.versions.put_all(slots.start, [service.version for service in services])
        starts = self._add_instances(slots, services)
        for slot, service, start in zip(slots, services, starts, strict=True):
            if extras_of(service) != NO_EXTRAS:
                self._set_traits("service", slot, service)
                self._set_extras(slot, service)
            if service.instances is not None:
                topology.listed.put(slot, True)
                for instance_slot, instance in enumerate(service.instances, start):
                    if instance.aliases:
                        aliases = dict.fromkeys(instance.aliases, instance.host)
                        give_aliases(topology, service.id, instance_slot, aliases, touched)
                for instance in service.instances:
                    touched.renamed[service.id, instance.id] = None
        if not topology.is_brief:
            with_instances = compress(slots, topology.instances["service"].counts.data[span])
            touched.old_census = dict.fromkeys(with_instances, NO_INSTANCES)

    def _add_instances(self, service_slots: range, services: list[Service]) -> Iterable[int]:
        """Returns each service's first slot."""
        topology = self._topology
        places = [
            service.hosts if service.instances is None else [instance.host for instance in service.instances]
            for service in services
        ]
        counts = np.fromiter(map(len, places), np.int64)
        starts, total = counts.cumsum() - counts, int(counts.sum())
        hosts = self._targets["host"].slots_of(list(chain.from_iterable(places)))
        listed = [instance for service in services for instance in service.instances or ()]
        rows = np.flatnonzero(np.array([bool(service.instances) for service in services]).repeat(counts))
        ids, readiness = [""] * total, bytearray([True]) * total
        versions: list[str | None] = [None] * total
        for row, instance in zip(rows.data, listed, strict=True):
            ids[row], readiness[row], versions[row] = instance.id, instance.ready, instance.version
        for service, start in zip(services, starts.data, strict=True):
            if service.gone and service.instances is None:
                gone = set(service.gone)
                for row, host in enumerate(service.hosts, start):
                    readiness[row] = host not in gone
        owners = np.arange(service_slots.start, service_slots.stop).repeat(counts)
        span = _span(slots := topology.slots.take_next_instances(owners, hosts, ids))
        topology.columns["rank"][span] = np.arange(total) - starts.repeat(counts)
        topology.columns["ready"][span] = readiness
        topology.instance_versions.put_all(slots.start, versions)
        self._touched.joined["instance"].extend(slots)
        topology.placement.follow(self._touched.joined["instance"], [])
        return memoryview(starts + slots.start)


def _span(slots: range) -> slice:
    return slice(slots.start, slots.stop)
