"""The inventory, indexed, and a number for every series that a run's policies and inventories declare."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from galewatch.lab.check.api import Host, Inventory, Patch, Service, Tenant
from galewatch.lab.check.policy import Owner, Policy, Signal, Target

Name = str | tuple[str, str]
"""Of what a series is about: an id or, for an instance, its service's and its host's."""


class Subject(NamedTuple):
    """Ids are arbitrary strings, so a host and a tenant may share one."""

    type: Target
    id: str


class Touched(NamedTuple):
    """What a patch did."""

    left: dict[Owner, list[Name]]
    joined: dict[Owner, list[Name]]
    old_versions: dict[str, str]
    """Of the services that stay, and were given another."""

    @property
    def instances(self) -> list[tuple[str, str]]:
        """Those that left or joined."""
        return [(name[0], name[1]) for name in self.left["instance"] + self.joined["instance"]]


class Fleet:
    """It changes in place."""

    def __init__(self, inventory: Inventory) -> None:
        self.services: dict[str, Service] = {}
        self.rack_of: dict[str, str] = {}
        self.hosts_in: dict[str, set[str]] = defaultdict(set)
        self.services_on: dict[str, list[str]] = {}
        self.services_for: dict[str, list[str]] = {}
        self.ids: dict[Target, Collection[str]] = {
            "host": self.rack_of,
            "tenant": self.services_for,
            "service": self.services,
        }
        self.apply(as_patch(inventory))

    def inventory(self) -> Inventory:
        hosts = [Host(*host) for host in self.rack_of.items()]
        return Inventory(hosts, list(map(Tenant, self.services_for)), list(self.services.values()))

    def fits(self, patch: Patch) -> bool:
        """Whether every service would still have its hosts and its tenant."""
        given = {"host": {host.id for host in patch.hosts}, "tenant": {tenant.id for tenant in patch.tenants}}

        def stays(of: Target, id_: str) -> bool:
            return id_ in given[of] or (id_ in self.ids[of] and id_ not in patch.remove.of(of))

        users = {service for host in patch.remove.hosts for service in self.services_on.get(host, ())}
        users.update(
            service for tenant in patch.remove.tenants for service in self.services_for.get(tenant, ())
        )
        return users <= {*patch.remove.services, *(service.id for service in patch.services)} and all(
            stays("tenant", service.tenant) and all(stays("host", host) for host in service.hosts)
            for service in patch.services
        )

    def apply(self, patch: Patch) -> Touched:
        left, joined, old_versions = touched = Touched(defaultdict(list), defaultdict(list), {})
        for of, items in _items(patch).items():
            joined[of] += [item.id for item in items if item.id not in self.ids[of]]
            left[of] += [id_ for id_ in dict.fromkeys(patch.remove.of(of)) if id_ in self.ids[of]]
        for given in patch.hosts:
            self._unrack(given.id)
            self.rack_of[given.id] = given.rack
            self.hosts_in[given.rack].add(given.id)
            self.services_on.setdefault(given.id, [])
        for tenant in patch.tenants:
            self.services_for.setdefault(tenant.id, [])
        for id_, new in (
            dict.fromkeys(patch.remove.services) | {each.id: each for each in patch.services}
        ).items():
            old = self.services.pop(id_, None)
            before, after = old.hosts if old else [], new.hosts if new else []
            for host in before:
                if host not in after:
                    self.services_on[host].remove(id_)
                    left["instance"].append((id_, host))
            for host in after:
                if host not in before:
                    self.services_on[host].append(id_)
                    joined["instance"].append((id_, host))
            if old:
                self.services_for[old.tenant].remove(id_)
            if new:
                self.services[id_] = new
                self.services_for[new.tenant].append(id_)
            if old and new and old.version != new.version:
                old_versions[id_] = old.version
        for id_ in patch.remove.hosts:
            self._unrack(id_)
            self.services_on.pop(id_, None)
        for id_ in patch.remove.tenants:
            self.services_for.pop(id_, None)
        return touched

    def _unrack(self, host: str) -> None:
        if host in self.rack_of:
            self.hosts_in[self.rack_of.pop(host)].remove(host)

    def hosts_of(self, service: str) -> list[str]:
        return self.services[service].hosts if service in self.services else []

    def knows(self, subject: Subject) -> bool:
        return subject.id in self.ids[subject.type]

    def subjects(self, of: Target) -> Iterator[Subject]:
        return (Subject(of, id_) for id_ in self.ids[of])

    def names_under(self, subject: Subject, of: Owner) -> list[Name]:
        """The subject itself, or its instances, or nothing if such a signal is not about it."""
        if of == "instance" and subject.type == "service":
            return [(subject.id, host) for host in self.hosts_of(subject.id)]
        if of == "instance" and subject.type == "host":
            return [(service, subject.id) for service in self.services_on.get(subject.id, ())]
        return [subject.id] if of == subject.type and self.knows(subject) else []

    def sharing_a_service(self, subject: Subject, of: Target) -> set[Subject]:
        services = {"host": self.services_on, "tenant": self.services_for}
        own = [subject.id] if subject.type == "service" else services[subject.type][subject.id]
        if of == "host":
            return {Subject(of, host) for service in own for host in self.hosts_of(service)}
        return {Subject(of, service if of == "service" else self.services[service].tenant) for service in own}


def as_patch(inventory: Inventory) -> Patch:
    return Patch(inventory.hosts, inventory.tenants, inventory.services)


def names_in(patch: Patch, of: Owner) -> Iterable[Name]:
    """Those that it gives."""
    if of == "instance":
        return ((service.id, host) for service in patch.services for host in service.hosts)
    return (item.id for item in _items(patch)[of])


def subjects_in(patch: Patch) -> list[Subject]:
    """Those that it gives or removes."""
    ids = {of: [*(item.id for item in items), *patch.remove.of(of)] for of, items in _items(patch).items()}
    return [Subject(of, id_) for of in ids for id_ in ids[of]]


def _items(patch: Patch) -> dict[Target, Sequence[Host | Tenant | Service]]:
    return {"host": patch.hosts, "tenant": patch.tenants, "service": patch.services}


class Epoch(NamedTuple):
    """A policy, with the inventory as it stands."""

    fleet: Fleet
    policy: Policy

    def subject_of(self, kind: str, target: str) -> Subject | None:
        declared = self.policy.actions.get(kind)
        subject = declared and Subject(declared.target, target)
        return subject if subject and self.fleet.knows(subject) else None


class NameTable:
    """Finds names by a 64-bit hash, which is small enough to hand to every worker."""

    def __init__(self, names: Iterable[Name]) -> None:
        hashes = _hashes(names)
        self._numbers = hashes.argsort()
        self._known = hashes[self._numbers]

    def find(self, names: Iterable[object]) -> NDArray[np.int64]:
        """Each one's place among the names that the table was made from, or -1."""
        wanted = _hashes(names)
        found = np.full(len(wanted), -1)
        if len(self._known):
            order = wanted.argsort()  # Searching in order stays in the cache.
            at = self._known.searchsorted(wanted[order]).clip(max=len(self._known) - 1)
            found[order] = np.where(self._known[at] == wanted[order], self._numbers[at], -1)
        return found


def _hashes(names: Iterable[object]) -> NDArray[np.uint64]:
    return np.fromiter(map(xxh3_64_intdigest, map(msgspec.msgpack.Encoder().encode, names)), np.uint64)


class Block(NamedTuple):
    """The series of one signal, which have consecutive numbers."""

    signal: str
    of: Owner
    numbers: range
    table: NameTable


class Series:
    def __init__(self, patches: Sequence[Patch], policies: Sequence[Policy]) -> None:
        signals = {
            (name, signal.of)
            for policy in policies
            for name, signal in policy.signals.items()
            if signal.role == "sample"
        }
        self._names = {
            of: list(dict.fromkeys(chain.from_iterable(names_in(patch, of) for patch in patches)))
            for of in {of for _, of in signals}
        }
        self._places = {of: {name: at for at, name in enumerate(names)} for of, names in self._names.items()}
        tables = {of: NameTable(names) for of, names in self._names.items()}
        self.blocks: dict[tuple[str, Owner], Block] = {}
        self.count = 0
        for signal, of in sorted(signals):
            numbers = range(self.count, self.count + len(self._names[of]))
            self.blocks[signal, of] = Block(signal, of, numbers, tables[of])
            self.count = numbers.stop

    def describe(self, number: int) -> tuple[str, list[Subject]]:
        """Its signal, and the subjects that it bears on."""
        block = next(block for block in self.blocks.values() if number in block.numbers)
        name = self._names[block.of][number - block.numbers.start]
        if block.of == "instance":
            return block.signal, [Subject("service", name[0]), Subject("host", name[1])]
        return block.signal, [Subject(block.of, str(name))]

    def about(self, epoch: Epoch, signal: str, subject: Subject) -> list[int]:
        declared = epoch.policy.signals.get(signal)
        if declared is None or declared.role != "sample":
            return []
        first, places = self.blocks[signal, declared.of].numbers.start, self._places[declared.of]
        return [first + places[name] for name in epoch.fleet.names_under(subject, declared.of)]

    def named(self, names: dict[Owner, list[Name]], policy: Policy | None = None) -> list[int]:
        """The series of these subjects and instances: of the signals that the policy declares, or of all."""
        return [
            block.numbers.start + self._places[block.of][name]
            for block in self.blocks.values()
            if policy is None or policy.signals.get(block.signal) == Signal(block.of)
            for name in names[block.of]
        ]

    def of_id(self, ids: set[str]) -> list[int]:
        """The series of the hosts, tenants and services with these ids, but not of their instances."""
        places = self._places
        return self.named({of: [id_ for id_ in ids if id_ in places[of]] for of in places})

    def within(self, epoch: Epoch) -> NDArray[np.bool_]:
        listed = np.zeros(self.count, np.bool_)
        whole = as_patch(epoch.fleet.inventory())
        listed[self.named({of: list(names_in(whole, of)) for of in self._names}, epoch.policy)] = True
        return listed
