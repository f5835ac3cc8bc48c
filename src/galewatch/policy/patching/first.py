"""Applies the first inventory, or a piece of it, by columns. Its subjects are new, and get the next slots.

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
from galewatch.policy.patching.patcher import NO_EXTRAS, NO_GROUP, Patcher, extras_of
from galewatch.policy.schema import Target
from galewatch.policy.topology import NO_INSTANCES


class FirstPatcher(Patcher):
    __slots__ = ()

    def apply(self, patch: Patch, new_groups: Iterable[str] = ()) -> None:
        groups = dict.fromkeys(chain(new_groups, map(attrgetter("group"), patch.services)))
        groups_before = len(self._topology.groups)
        for group in _copies(groups) if groups or groups_before else [NO_GROUP]:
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
        names, touched = _copies(map(attrgetter("id"), items)), self._touched
        touched.joined[of].extend(slots := self._topology.slots.take_next(of, names))
        self._targets[of].update(zip(names, touched.joined[of], strict=True))
        touched.described |= (targets := dict.fromkeys(zip(repeat(of), names)))
        if of != "service":
            touched.given |= targets
            drawn = np.fromiter(map(xxhash.xxh3_64_intdigest, map(str.encode, names)), np.uint64)
            self._choose_deciders(of, _span(slots), drawn)
        return slots

    def _add_hosts(self, hosts: list[Host]) -> None:
        topology, racks = self._topology, _interned([host.rack for host in hosts])
        topology.racks[_span(slots := self._add("host", hosts))] = racks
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
        for field, numbers in ("group", topology.group_numbers), ("tenant", self._targets["tenant"]):
            given = map(numbers.__getitem__, map(attrgetter(field), services))
            topology.columns[field][span] = np.fromiter(given, np.int64, len(services))
        topology.tenants_services.toggle(list(zip(topology.service_tenants[span], slots, strict=True)))
        touched.described |= dict.fromkeys(
            zip(repeat("tenant"), _interned([each.tenant for each in services]))
        )
        topology.versions[span] = _interned([service.version for service in services])
        starts, names, ids = (
            self._add_instances(slots, services),
            self._catalog.services,
            self._catalog.instance_ids,
        )
        for slot, service, start in zip(slots, services, starts, strict=True):
            if extras_of(service) != NO_EXTRAS:
                self._set_traits("service", slot, service)
                self._set_extras(slot, service)
            if service.instances is not None:
                topology.listed.add(slot)
                for instance_slot, instance in enumerate(service.instances, start):
                    if instance.aliases:
                        aliases = dict.fromkeys(instance.aliases, instance.host)
                        give_aliases(topology, instance_slot, aliases, touched)
                for id_ in ids[start : start + len(service.instances)]:
                    touched.renamed[names[slot], id_] = None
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
        hosts = np.fromiter(
            map(self._targets["host"].__getitem__, chain.from_iterable(places)), np.int64, total
        )
        listed = [instance for service in services for instance in service.instances or ()]
        rows = np.flatnonzero(np.array([bool(service.instances) for service in services]).repeat(counts))
        ids, readiness = [""] * total, bytearray([True]) * total
        versions: list[str | None] = [None] * total
        for row, id_, instance in zip(rows.data, _copies(each.id for each in listed), listed, strict=True):
            ids[row], readiness[row] = id_, instance.ready
            versions[row] = instance.version and sys.intern(instance.version)
        for service, start in zip(services, starts.data, strict=True):
            if service.gone and service.instances is None:
                gone = set(service.gone)
                for row, host in enumerate(service.hosts, start):
                    readiness[row] = host not in gone
        owners = np.arange(service_slots.start, service_slots.stop).repeat(counts)
        span = _span(slots := topology.slots.take_next_instances(owners, hosts, ids))
        topology.columns["rank"][span] = np.arange(total) - starts.repeat(counts)
        topology.columns["ready"][span], topology.instance_versions[span] = readiness, versions
        self._touched.joined["instance"].extend(slots)
        topology.placement.follow(self._touched.joined["instance"], [])
        return memoryview(starts + slots.start)


def _span(slots: range) -> slice:
    return slice(slots.start, slots.stop)


def _copies(texts: Iterable[str]) -> list[str]:
    """A text that outlived its patch would keep Python from giving back the megabyte around it."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(list(texts)), type=list[str])


def _interned(texts: list[str]) -> list[str]:
    copies = {text: sys.intern(text) for text in _copies(set(texts))}
    return list(map(copies.__getitem__, texts))
