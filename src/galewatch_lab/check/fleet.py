"""The inventory, indexed, and a number for every series that a run's policies and inventories declare."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Event, Host, Instance, Inventory, Patch, Retract, Service, Tenant
from galewatch_lab.check.matchers import matches
from galewatch_lab.check.policy import SITE_LABEL, Condition, Owner, Policy, Target


class InstanceName(NamedTuple):
    service: str
    host: str
    id: str | None
    """None for an entry of `hosts`."""


Name = str | InstanceName
"""Of what a series is about."""


def instances_of(service: Service | None) -> dict[InstanceName, Instance]:
    if service is None:
        return {}
    if service.instances is None:
        return {InstanceName(service.id, host, None): Instance("", host) for host in service.hosts}
    return {InstanceName(service.id, each.host, each.id): each for each in service.instances}


def ready_hosts(service: Service) -> Collection[str]:
    if service.instances is None:
        return dict.fromkeys(service.hosts)
    return {each.host for each in service.instances if each.ready}


class Subject(NamedTuple):
    """Ids are arbitrary strings, so a host and a tenant may share one."""

    type: Target
    id: str


def stand_in_of(site: str) -> str:
    """Returns the tenant that the log names in the events of a site's signals."""
    return f"{site}/(site)" if site else "(site)"


def is_stand_in(tenant: str) -> bool:
    return tenant.rpartition("/")[2] == "(site)"


def labels_of_site(site: str) -> dict[str, str]:
    return {"id": stand_in_of(site)} | ({"site": site, SITE_LABEL: site} if site else {})


class Touched(NamedTuple):
    """What a patch did."""

    left: dict[Owner, list[Name]]
    joined: dict[Owner, list[Name]]
    replaced: dict[str, Service]
    """The services that stay and were given again, as they were before."""

    @property
    def hosts(self) -> set[str]:
        """Of the instances that left or joined."""
        return {name[1] for name in self.left["instance"] + self.joined["instance"]}


class Fleet:
    """It changes in place."""

    def __init__(self, inventory: Inventory, tells_of_instances: bool = True) -> None:
        """Without `tells_of_instances`, `apply` does not work out which instances came and went."""
        self._tells_of_instances = tells_of_instances
        self.services: dict[str, Service] = {}
        self.hosts: dict[str, Host] = {}
        self.tenants: dict[str, Tenant] = {}
        self.unready_hosts: set[str] = set()
        self.hosts_in: dict[str, set[str]] = defaultdict(set)
        self.services_on: dict[str, list[str]] = {}
        self.services_for: dict[str, list[str]] = {}
        self.ids: dict[Target, Mapping[str, Host | Tenant | Service]] = {
            "host": self.hosts,
            "tenant": self.tenants,
            "service": self.services,
            "site": {},
        }
        self.apply(Patch(inventory.hosts, inventory.tenants))
        for service in inventory.services:  # That is several times quicker than a patch of them all.
            self.services[service.id] = service
            self.services_for[service.tenant].append(service.id)
            for host in service.hosts:
                self.services_on[host].append(service.id)

    def inventory(self) -> Inventory:
        return Inventory([*self.hosts.values()], [*self.tenants.values()], [*self.services.values()])

    def spelt_out(self, patch: Patch) -> Patch | None:
        """With whole services in the place of its updates. None if one is of no service with instances."""
        if not patch.updates:
            return patch
        services = list(patch.services)
        for update in patch.updates:
            if (old := self.services.get(update.service)) is None or old.instances is None:
                return None
            services.append(update.applied_to(old))
        return Patch(patch.hosts, patch.tenants, services, patch.remove)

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
        left, joined, replaced = touched = Touched(defaultdict(list), defaultdict(list), {})
        for of, items in _items(patch).items():
            joined[of] += [item.id for item in items if item.id not in self.ids[of]]
            left[of] += [id_ for id_ in dict.fromkeys(patch.remove.of(of)) if id_ in self.ids[of]]
        for given in patch.hosts:
            self._unrack(given.id)
            self.hosts[given.id] = given
            if not given.ready:
                self.unready_hosts.add(given.id)
            self.hosts_in[given.rack].add(given.id)
            self.services_on.setdefault(given.id, [])
        for tenant in patch.tenants:
            self.tenants[tenant.id] = tenant
            self.services_for.setdefault(tenant.id, [])
        for id_, new in (
            dict.fromkeys(patch.remove.services) | {each.id: each for each in patch.services}
        ).items():
            old = self.services.pop(id_, None)
            before, after = old.hosts if old else [], new.hosts if new else []
            for host in before:
                if host not in after:
                    self.services_on[host].remove(id_)
            for host in after:
                if host not in before:
                    self.services_on[host].append(id_)
            if self._tells_of_instances:
                had, has = instances_of(old), instances_of(new)
                left["instance"] += [name for name in had if name not in has]
                joined["instance"] += [name for name in has if name not in had]
            keeps_tenant = (
                old and new and old.tenant == new.tenant
            )  # A tenant may have thousands of services.
            if old and not keeps_tenant:
                self.services_for[old.tenant].remove(id_)
            if new:
                self.services[id_] = new
                self.services_for[new.tenant] += [] if keeps_tenant else [id_]
            if old and new:
                replaced[id_] = old
        for id_ in patch.remove.hosts:
            self._unrack(id_)
            self.services_on.pop(id_, None)
        for id_ in patch.remove.tenants:
            self.tenants.pop(id_, None)
            self.services_for.pop(id_, None)
        return touched

    def _unrack(self, host: str) -> None:
        self.unready_hosts.discard(host)
        if host in self.hosts:
            self.hosts_in[self.hosts.pop(host).rack].remove(host)

    def hosts_of(self, service: str) -> list[str]:
        return self.services[service].hosts if service in self.services else []

    def instance_named(self, event: Event) -> InstanceName | None:
        """The instance that an event is about. A listed one may be named by its id or its host alone."""
        service = self.services.get(event.service or "")
        if service and service.instances is None and event.instance and event.host in service.hosts:
            raise InvalidInput(f"the checker cannot judge pods that the inventory does not list: {event}")
        found = [
            name
            for name in instances_of(service)
            if event.instance in (None, name.id) and event.host in (name.host, None if event.instance else "")
        ]
        return found[0] if len(found) == 1 else None

    def named_by(self, event: Event, of: Owner) -> Name | None:
        if of == "instance":
            return self.instance_named(event)
        if of == "site":
            return event.tenant
        name: str | None = getattr(event, of)
        return name if name in self.ids[of] else None

    def knows(self, subject: Subject) -> bool:
        return subject.id in self.ids[subject.type]

    def labels_of(self, subject: Subject) -> dict[str, str]:
        return labels_of(self.ids[subject.type][subject.id])

    def subjects(self, of: Target) -> Iterator[Subject]:
        return (Subject(of, id_) for id_ in self.ids[of])

    def names_under(self, subject: Subject, of: Owner) -> list[Name]:
        """The subject itself, or its instances, or nothing if such a signal is not about it."""
        if of == "instance" and subject.type == "service":
            return list(instances_of(self.services.get(subject.id)))
        if of == "instance" and subject.type == "host":
            services = (self.services[service] for service in self.services_on.get(subject.id, ()))
            return [name for service in services for name in instances_of(service) if name.host == subject.id]
        return [subject.id] if of == subject.type and self.knows(subject) else []

    def sharing_a_service(self, subject: Subject, of: Target) -> set[Subject]:
        services = {"host": self.services_on, "tenant": self.services_for}
        own = [subject.id] if subject.type == "service" else services[subject.type][subject.id]
        if of == "host":
            return {Subject(of, host) for service in own for host in self.hosts_of(service)}
        return {Subject(of, service if of == "service" else self.services[service].tenant) for service in own}


def labels_of(item: Host | Tenant | Service) -> dict[str, str]:
    own = {name: getattr(item, name) for name in ("id", "rack", "tenant", "group") if hasattr(item, name)}
    return item.labels | own


def as_patch(inventory: Inventory) -> Patch:
    return Patch(inventory.hosts, inventory.tenants, inventory.services)


def names_in(patch: Patch, of: Owner) -> Iterable[Name]:
    """Lists those that it gives. Sites go by their stand-ins, and may be listed several times."""
    if of == "site":
        sites = {item.labels.get(SITE_LABEL, "") for items in _items(patch).values() for item in items}
        return map(stand_in_of, sorted({"", *sites}))
    if of == "instance":
        added = (
            InstanceName(one.service, its.host, its.id) for one in patch.updates for its in one.instances
        )
        return chain((name for service in patch.services for name in instances_of(service)), added)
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

    def selects(self, select: Sequence[str], subject: Subject) -> bool:
        return not select or matches(select, self.fleet.labels_of(subject))

    def condition(self, name: str, subject: Subject) -> Condition:
        """As its overrides have it for this subject."""
        declared = self.policy.conditions[name]
        return declared.for_labels(self.fleet.labels_of(subject)) if declared.overrides else declared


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


def _is_declared(block: Block, policy: Policy) -> bool:
    signal = policy.signals.get(block.signal)
    return signal is not None and (signal.of, signal.role) == (block.of, "sample")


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
        self._of_service: dict[str, list[Name]] = defaultdict(list)
        instances = [name for name in self._names.get("instance", []) if isinstance(name, InstanceName)]
        for instance in instances:
            self._of_service[instance.service].append(instance)
        # An event with no instance's id may mean an entry or a listed instance, if there have been both.
        unclear = {name._replace(id=None) for name in instances if name.id is not None}
        tables = {
            of: NameTable("" if name in unclear else name for name in names)
            for of, names in self._names.items()
        }
        self.blocks: dict[tuple[str, Owner], Block] = {}
        self.count = 0
        for signal, of in sorted(signals):
            numbers = range(self.count, self.count + len(self._names[of]))
            self.blocks[signal, of] = Block(signal, of, numbers, tables[of])
            self.count = numbers.stop

    def _locate(self, number: int) -> tuple[Block, Name]:
        block = next(block for block in self.blocks.values() if number in block.numbers)
        return block, self._names[block.of][number - block.numbers.start]

    def name_of(self, number: int) -> tuple[str, Name]:
        """With its signal."""
        block, name = self._locate(number)
        return block.signal, name

    def describe(self, number: int) -> tuple[str, list[Subject]]:
        """Its signal, and the subjects that it bears on."""
        block, name = self._locate(number)
        if block.of == "instance":
            return block.signal, [Subject("service", name[0]), Subject("host", name[1])]
        return block.signal, [Subject(block.of, str(name))]

    def has(self, of: Owner, name: Name) -> bool:
        return name in self._places[of]

    def number(self, signal: str, of: Owner, name: Name) -> int:
        return self.blocks[signal, of].numbers.start + self._places[of][name]

    def of_service(self, service: str) -> list[int]:
        """Its own, and those of every instance that it ever has."""
        names: dict[Owner, list[Name]] = defaultdict(list)
        names["service"] = [service] * (service in self._places.get("service", ()))
        names["instance"] = self._of_service.get(service, [])
        return self.named(names)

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
            if policy is None or _is_declared(block, policy)
            for name in names[block.of]
        ]

    def retracted(self, order: Retract) -> list[int]:
        """The series that it is about, those of instances that have left too."""
        numbers = []
        for block in (block for block in self.blocks.values() if block.signal == order.signal):
            if block.of != "instance":
                named = order.subject.get("tenant" if block.of == "site" else block.of, "")
                names: Iterable[Name] = [named] * (len(order.subject) == 1)
            else:
                service, host = order.subject.get("service"), order.subject.get("host")
                instances = self._of_service.get(service, []) if service else self._names["instance"]
                names = (name for name in instances if host in (None, name[1]))
            places = self._places[block.of]
            numbers += [block.numbers.start + places[name] for name in names if name in places]
        return numbers

    def of_id(self, ids: set[str], signals: set[str]) -> list[int]:
        """Lists those signals' series of the subjects with these ids, and of their instances."""

        def is_named(name: Name) -> bool:
            return name in ids if isinstance(name, str) else not ids.isdisjoint(name[:2])

        return [
            block.numbers.start + place
            for block in self.blocks.values()
            if ids and block.signal in signals
            for name, place in self._places[block.of].items()
            if is_named(name)
        ]

    def owners(self) -> Iterator[str]:
        """Gives for each series, in order, the id of its subject or of its instance's service."""
        for block in self.blocks.values():
            yield from (name if isinstance(name, str) else name.service for name in self._names[block.of])

    def within(self, epoch: Epoch) -> NDArray[np.bool_]:
        listed = np.zeros(self.count, np.bool_)
        whole = as_patch(epoch.fleet.inventory())
        names = {of: self._names[of] if of == "site" else list(names_in(whole, of)) for of in self._names}
        listed[self.named(names, epoch.policy)] = True
        return listed
