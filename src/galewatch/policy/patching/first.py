"""Applies a catalog's first patch by columns. It holds a whole inventory, while later ones are limited.

Invariant: the topology comes out as if `Patcher` had applied it. Optional fields go through `Patcher`'s code.
"""

import sys
from collections.abc import Iterable, Sequence
from itertools import chain, compress, repeat
from operator import attrgetter

import msgspec
import numpy as np
import xxhash

from galewatch.policy.inventory import Host, Patch, Service, Tenant
from galewatch.policy.patching.instances import give_aliases
from galewatch.policy.patching.patcher import NO_GROUP, Patcher, extras_of
from galewatch.policy.schema import Target
from galewatch.policy.topology import NO_INSTANCES


class FirstPatcher(Patcher):
    __slots__ = ()

    def apply(self, patch: Patch, new_groups: Iterable[str] = ()) -> None:
        groups = dict.fromkeys(chain(new_groups, map(attrgetter("group"), patch.services)))
        groups_before = len(self._topology.groups)
        for group in _copies(groups) if groups or groups_before else [NO_GROUP]:
            self._add_group(group)
        self._add("tenant", patch.tenants)
        for slot, tenant in enumerate(patch.tenants):
            if tenant != Tenant(tenant.id):
                self._set_traits("tenant", slot, tenant)
                self._put_tenant(tenant)
        self._add_hosts(patch.hosts)
        self._add_services(patch.services)
        if groups_before == 1 and self._touched.new_groups:
            self._choose_missing_seconds()

    def _add(self, of: Target, items: Sequence[Host | Tenant | Service]) -> None:
        names, touched = _copies(map(attrgetter("id"), items)), self._touched
        self._topology.slots.take_first(of, names)
        touched.joined[of].extend(range(len(names)))
        self._targets[of].update(zip(names, touched.joined[of], strict=True))
        touched.described |= (targets := dict.fromkeys(zip(repeat(of), names)))
        if of != "service":
            touched.given |= targets
            drawn = np.fromiter(map(xxhash.xxh3_64_intdigest, map(str.encode, names)), np.uint64)
            self._choose_deciders(of, slice(len(names)), drawn)

    def _add_hosts(self, hosts: list[Host]) -> None:
        topology, racks = self._topology, _interned([host.rack for host in hosts])
        self._add("host", hosts)
        topology.racks[: len(hosts)] = racks
        topology.ready_in_rack.update(racks)
        self._touched.racks |= dict.fromkeys(racks)
        for slot, host in enumerate(hosts):
            if host != Host(host.id, host.rack):
                self._set_traits("host", slot, host)
                self._put_host(host)
        self._touched.host_readiness.clear()  # It is only for hosts that were there before.

    def _add_services(self, services: list[Service]) -> None:
        topology, touched, count = self._topology, self._touched, len(services)
        self._add("service", services)
        for field, numbers in ("group", topology.group_numbers), ("tenant", self._targets["tenant"]):
            given = map(numbers.__getitem__, map(attrgetter(field), services))
            topology.columns[field][:count] = np.fromiter(given, np.int64, count)
        topology.versions[:count] = _interned([service.version for service in services])
        starts, slots = self._add_instances(services), touched.joined["service"]
        topology.reindex()
        names, ids = self._catalog.services, self._catalog.instance_ids
        for slot, service, start in zip(slots, services, starts, strict=True):
            if any(extras_of(service)):
                self._set_traits("service", slot, service)
                self._set_extras(slot, service)
            if service.instances is not None:
                topology.listed.add(slot)
                for its, instance in enumerate(service.instances, start):
                    if instance.aliases:
                        give_aliases(topology, its, dict.fromkeys(instance.aliases, instance.host), touched)
                for id_ in ids[start : start + len(service.instances)]:
                    touched.renamed[names[slot], id_] = None
        if not topology.is_brief:
            with_instances = compress(slots, topology.instances["service"].counts.data)
            touched.old_census = dict.fromkeys(with_instances, NO_INSTANCES)

    def _add_instances(self, services: list[Service]) -> Iterable[int]:
        """Returns each service's first slot."""
        topology, owners = self._topology, self._catalog.instances
        places = [
            one.hosts if one.instances is None else [instance.host for instance in one.instances]
            for one in services
        ]
        counts = np.fromiter(map(len, places), np.int64)
        starts, total = counts.cumsum() - counts, int(counts.sum())
        hosts = map(self._targets["host"].__getitem__, chain.from_iterable(places))
        owners["host"][:total] = np.fromiter(hosts, np.int64, total)
        owners["service"][:total] = np.arange(len(services)).repeat(counts)
        topology.columns["rank"][:total] = np.arange(total) - starts.repeat(counts)
        topology.columns["ready"][:total] = True
        listed = [instance for one in services for instance in one.instances or ()]
        slots = np.flatnonzero(np.array([bool(one.instances) for one in services]).repeat(counts))
        ids, versions, readiness = [""] * total, topology.instance_versions, topology.readiness
        for slot, id_, instance in zip(slots.data, _copies(one.id for one in listed), listed, strict=True):
            ids[slot], readiness[slot] = id_, instance.ready
            versions[slot] = instance.version and sys.intern(instance.version)
        for service, start in zip(services, starts.data, strict=True):
            if service.gone and service.instances is None:
                gone = set(service.gone)
                for slot, host in enumerate(service.hosts, start):
                    readiness[slot] = host not in gone
        self._catalog.assign_first("instance", ids)
        topology.slots.index_instances(ids)
        self._touched.joined["instance"].extend(range(total))
        return memoryview(starts)


def _copies(texts: Iterable[str]) -> list[str]:
    """A text that outlived its patch would keep Python from giving back the megabyte around it."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(list(texts)), type=list[str])


def _interned(texts: list[str]) -> list[str]:
    copies = {text: sys.intern(text) for text in _copies(set(texts))}
    return list(map(copies.__getitem__, texts))
