"""The inventory, indexed, and a number for every series that a run's policies and inventories declare."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from galewatch.lab.check.api import Inventory
from galewatch.lab.check.policy import Owner, Policy, Target

Name = str | tuple[str, str]
"""Of what a series is about: an id or, for an instance, its service's and its host's."""


class Subject(NamedTuple):
    """Ids are arbitrary strings, so a host and a tenant may share one."""

    type: Target
    id: str


class Fleet:
    def __init__(self, inventory: Inventory) -> None:
        self.rack_of = {host.id: host.rack for host in inventory.hosts}
        self.hosts_of = {service.id: list(dict.fromkeys(service.hosts)) for service in inventory.services}
        self.tenant_of = {service.id: service.tenant for service in inventory.services}
        self.version_of = {service.id: service.version for service in inventory.services}
        self.hosts_in: dict[str, list[str]] = defaultdict(list)
        self.services_on: dict[str, list[str]] = {host: [] for host in self.rack_of}
        self.services_for: dict[str, list[str]] = {tenant.id: [] for tenant in inventory.tenants}
        for host, rack in self.rack_of.items():
            self.hosts_in[rack].append(host)
        for service, hosts in self.hosts_of.items():
            self.services_for[self.tenant_of[service]].append(service)
            for host in hosts:
                self.services_on[host].append(service)
        self.ids: dict[Target, Collection[str]] = {
            "host": self.rack_of,
            "tenant": self.services_for,
            "service": self.hosts_of,
        }

    def knows(self, subject: Subject) -> bool:
        return subject.id in self.ids[subject.type]

    def subjects(self, of: Target) -> Iterator[Subject]:
        return (Subject(of, id_) for id_ in self.ids[of])

    def names(self, of: Owner) -> Iterable[Name]:
        if of == "instance":
            return ((service, host) for service, hosts in self.hosts_of.items() for host in hosts)
        return self.ids[of]

    def names_under(self, subject: Subject, of: Owner) -> list[Name]:
        """The subject itself, or its instances, or nothing if such a signal is not about it."""
        if of == "instance" and subject.type == "service":
            return [(subject.id, host) for host in self.hosts_of.get(subject.id, ())]
        if of == "instance" and subject.type == "host":
            return [(service, subject.id) for service in self.services_on.get(subject.id, ())]
        return [subject.id] if of == subject.type and self.knows(subject) else []

    def sharing_a_service(self, subject: Subject, of: Target) -> set[Subject]:
        services = {"host": self.services_on, "tenant": self.services_for}
        own = [subject.id] if subject.type == "service" else services[subject.type][subject.id]
        if of == "host":
            return {Subject(of, host) for service in own for host in self.hosts_of[service]}
        return {Subject(of, service if of == "service" else self.tenant_of[service]) for service in own}


class Epoch(NamedTuple):
    """The policy and the inventory that are in force from one position on."""

    position: int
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
    def __init__(self, fleets: Sequence[Fleet], policies: Sequence[Policy]) -> None:
        signals = {
            (name, signal.of)
            for policy in policies
            for name, signal in policy.signals.items()
            if signal.role == "sample"
        }
        self._names = {
            of: list(dict.fromkeys(chain.from_iterable(fleet.names(of) for fleet in fleets)))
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

    def within(self, epoch: Epoch) -> NDArray[np.bool_]:
        listed = np.zeros(self.count, np.bool_)
        for name, signal in epoch.policy.signals.items():
            if signal.role == "sample":
                places = np.fromiter(map(self._places[signal.of].get, epoch.fleet.names(signal.of)), np.int64)
                listed[self.blocks[name, signal.of].numbers.start + places] = True
        return listed
