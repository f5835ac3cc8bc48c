"""Checks a patch against a topology, and applies it at a cost that goes with its own size."""

import sys
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import TypeVar

import numpy as np
import xxhash
from msgspec import UNSET

from galewatch.errors import Refusal
from galewatch.policy.catalog import BLANK, SUBJECTS, Numbers
from galewatch.policy.inventory import Host, Instance, Patch, Rollout, Service, Tenant, Update
from galewatch.policy.schema import Subject, Target
from galewatch.policy.topology import TARGETS, ClosedEpoch, Count, Move, Topology, Touched, in_order, shared

NO_GROUP = "default"
"""It reasons about hosts and tenants while there is no service."""

Key = TypeVar("Key")
Value = TypeVar("Value")


def slots_wanted(topology: Topology, patch: Patch) -> dict[Subject, int]:
    """How many blank slots a patch may need. Refuses one that would leave a reference dangling."""
    targets, wanted, gone = topology.targets, dict.fromkeys(SUBJECTS, 0), patch.removed()
    given: dict[Target, set[str]] = {}
    for of, items in patch.items().items():
        given[of] = {item.id for item in items} if items else set()
        wanted[of] = len(given[of].difference(targets[of]))

    def require(service: str, of: Target, names: Iterable[str]) -> None:
        for name in names:
            if name in gone[of] or (name not in targets[of] and name not in given[of]):
                raise Refusal("conflict", f"service {service!r}: its {of} {name!r} is not in the inventory")

    for service in patch.services:
        require(service.id, "tenant", [service.tenant])
        require(service.id, "host", service.hosts)
        wanted["instance"] += _joining(topology, service.id, service.hosts, service.instances)
    replaced: set[int] = set()
    for update in patch.updates:
        listed = topology.listed.get(targets["service"].get(update.service, BLANK))
        if listed is None or update.service in given["service"] or update.service in gone["service"]:
            cause = "it is not in the inventory with a list of `instances`"
            raise Refusal("conflict", f"service {update.service!r} cannot be updated: {cause}")
        require(update.service, "host", (instance.host for instance in update.instances))
        wanted["instance"] += _joining(topology, update.service, (), update.instances)
        ids = *update.remove, *(instance.id for instance in update.instances)
        replaced.update(listed[id_] for id_ in ids if id_ in listed)
    for of in TARGETS:
        for name in gone[of] if of != "service" else ():
            for user in _users(topology, of, name, replaced):
                if user not in gone["service"] and user not in given["service"]:
                    raise Refusal("conflict", f"the {of} {name!r} cannot be removed: {user!r} still has it")
    return wanted


def _joining(
    topology: Topology, service: str, hosts: Collection[str], instances: Sequence[Instance] | None
) -> int:
    slot, catalog = topology.targets["service"].get(service), topology.catalog
    if slot is None or (instances is not None) != topology.lists_instances(slot):
        return len(hosts if instances is None else instances)
    if instances is None:
        running = topology.instances["service"].of(slot).tolist()
        return len(set(hosts).difference([catalog.hosts[catalog.instance_hosts[one]] for one in running]))
    listed = topology.listed[slot]
    return sum(
        one.id not in listed or catalog.hosts[catalog.instance_hosts[listed[one.id]]] != one.host
        for one in instances
    )


def _users(topology: Topology, of: Target, name: str, replaced: set[int]) -> Iterable[str]:
    """The services of a tenant, or those with an instance on a host that is not among the `replaced`."""
    catalog, slot = topology.catalog, topology.targets[of].get(name)
    if slot is None or of == "tenant":
        return map(catalog.services.__getitem__, topology.services_of(of, name).tolist())
    running = topology.instances["host"].of(slot).tolist()
    return (catalog.services[catalog.instance_services[one]] for one in running if one not in replaced)


def begin_epoch(topology: Topology, freed: list[tuple[Subject, int]], time: float) -> ClosedEpoch:
    catalog = topology.catalog
    topology.former.keep(catalog, freed, time)
    return ClosedEpoch(catalog.epoch_start, catalog.version, topology.slots.close_epoch(freed))


def free_slots(topology: Topology, freed: list[tuple[Subject, int]], time: float, touched: Touched) -> None:
    touched.closed = begin_epoch(topology, freed, time)
    drop_groups(topology, _idle_groups(topology), touched)


def _group_columns(topology: Topology) -> list[Numbers]:
    return [*topology.deciders("host"), *topology.deciders("tenant"), topology.columns["group"]]


def _idle_groups(topology: Topology) -> list[str]:
    """None, if fewer than two would be left."""
    numbers = np.concatenate(_group_columns(topology))
    counts = np.bincount(numbers[numbers != BLANK], minlength=len(topology.groups))
    idle = [topology.groups[number] for number in np.flatnonzero(counts == 0).tolist()]
    return idle if len(counts) - len(idle) > 1 else []


def drop_groups(topology: Topology, idle: list[str], touched: Touched) -> None:
    if not idle:
        return
    groups, touched.dropped_groups = topology.groups, idle
    used = np.delete(np.arange(len(groups)), [topology.group_numbers[group] for group in idle])
    topology.group_numbers = {groups[old]: new for new, old in enumerate(used.tolist())}
    groups[:] = topology.group_numbers
    for column in _group_columns(topology):
        column[column != BLANK] = np.searchsorted(used, column[column != BLANK])


class Patcher:
    """Applies one patch that has passed `slots_wanted`, once the catalog has room for it."""

    def __init__(self, topology: Topology, touched: Touched) -> None:
        self._topology, self._touched = topology, touched
        self._catalog, self._columns, self._targets = topology.catalog, topology.columns, topology.targets
        # By key: the items to add to each adjacency, or to remove from it. They are changed last.
        self._of_service: defaultdict[int, set[int]] = defaultdict(set)
        self._of_host: defaultdict[int, set[int]] = defaultdict(set)
        self._of_tenant: defaultdict[int, set[int]] = defaultdict(set)

    def apply(self, patch: Patch, new_groups: Iterable[str] = ()) -> None:
        """A slice is told the `new_groups`, since it has all the fleet's and only some of its services."""
        topology, touched, groups_before = self._topology, self._touched, len(self._topology.groups)
        for group in new_groups:
            self._add_group(group)
        for service in patch.services:
            self._add_group(service.group)
        if not topology.groups:
            self._add_group(NO_GROUP)
        old_labels = {
            (of, item.id): topology.labels_of(of, item.id)
            for of, items in patch.items().items()
            for item in items
            if item.id in self._targets[of]
        }
        for tenant in patch.tenants:
            self._put("tenant", tenant)
            _set(topology.tenants_by_label, tenant.id, tenant.by_label)
        for host in patch.hosts:
            self._put_host(host)
        for service in patch.services:
            self._put_service(service)
        for update in patch.updates:
            self._update(update)
        for of, names in patch.removed().items():
            for name in names:
                if name in self._targets[of]:
                    self._remove(of, name)
        self._reindex()
        for target, old in old_labels.items():
            if old != topology.labels_of(*target):
                touched.relabelled[target] = old
                self._touch(target[0], self._targets[target[0]][target[1]])
        touched.old_census = {s: old for s, old in touched.old_census.items() if old != topology.census(s)}
        if groups_before == 1 and touched.new_groups:
            self._choose_missing_seconds()

    def _touch(self, of: Target, slot: int) -> None:
        self._touched.targets[target := (of, self._catalog.names(of)[slot])] = None
        if of != "service":
            self._touched.given[target] = None

    # Targets

    def _put(self, of: Target, item: Host | Tenant | Service) -> int:
        topology, name = self._topology, item.id
        if (slot := self._targets[of].get(name)) is None:
            slot = topology.slots.take(of, name, self._touched.named)
            self._targets[of][self._catalog.names(of)[slot]] = slot
            self._touched.joined[of].append(slot)
            self._touch(of, slot)
            if of != "service":
                self._choose_deciders(of, slot)
        _set(topology.labels[of], name, item.labels and shared(item.labels))
        if _set(topology.protected[of], name, item.protected):
            self._touch(of, slot)
        if _set(topology.unlisted[of], name, item.unlisted):
            self._touch(of, slot)
            self._touched.relisted.add(of)
        return slot

    def _remove(self, of: Target, name: str) -> None:
        topology, slot = self._topology, self._targets[of][name]
        if of == "service":
            self._describe(slot, Service(name, "", "", (), ""), BLANK)
        elif of == "host":
            self._place_host(slot, "", True)
            self._set_host_aliases(name, ())
        else:
            topology.tenants_by_label.pop(name, None)
        del self._targets[of][name]
        topology.protected[of].pop(name, None)
        topology.unlisted[of].pop(name, None)
        topology.labels[of].pop(name, None)
        for column in topology.deciders(of):
            column[slot] = BLANK
        topology.slots.retire(of, slot)
        self._touched.left[of].append(slot)
        self._touch(of, slot)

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
        topology.racks[slot] = sys.intern(rack)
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
        topology, touched, is_new = self._topology, self._touched, service.id not in self._topology
        slot = self._put("service", service)
        group = topology.group_numbers[service.group]
        if not is_new and (old := self._columns["group"].item(slot)) != group:
            touched.regrouped.append((topology.groups[old], service.group))
            self._touch("service", slot)
        self._columns["group"][slot] = group
        if not is_new:
            self._set_version(slot, service.version)
        move = self._describe(slot, service, self._targets["tenant"][service.tenant])
        if not is_new and (move.left or move.joined):
            touched.moves.append(move)

    def _describe(self, slot: int, service: Service, tenant: int) -> Move:
        """Sets all that a service which leaves must also give up."""
        topology = self._topology
        topology.versions[slot] = sys.intern(service.version)
        topology.set_depends_on(slot, service.depends_on)
        _set(topology.gone, slot, service.gone)
        _set(topology.templates, slot, service.templates)
        _set(topology.version_by_label, slot, service.version_by_label)
        _set(topology.namespaces, slot, service.namespace)
        if _set(topology.unconfirmed, slot, service.unconfirmed):
            self._touch("service", slot)
        if _set(topology.redundant, slot, service.redundant):
            self._touch("service", slot)
        self._set_rollout(slot, service.rollout)
        self._set_tenant(slot, tenant)
        self._set_aliases(service.id, service.aliases)
        return self._set_instances(slot, service)

    def _update(self, update: Update) -> None:
        topology, slot = self._topology, self._targets["service"][update.service]
        if update.version is not UNSET:
            self._set_version(slot, update.version)
        if update.rollout is not UNSET:
            self._set_rollout(slot, update.rollout)
        if update.templates is not UNSET:
            _set(topology.templates, slot, update.templates)
        listed, move = topology.listed[slot], self._begin_move(slot)
        rank = self._columns["rank"].item(next(reversed(listed.values()))) if listed else 0
        move.left.extend(listed.pop(id_) for id_ in update.remove if id_ in listed)
        for instance in update.instances:
            old = listed.get(instance.id)
            if (now := self._put_instance(slot, instance, old, move)) != old:
                if old is not None:
                    move.left.append(listed.pop(instance.id))
                listed[self._catalog.instance_ids[now]] = now
                self._columns["rank"][now] = rank = rank + 1
        self._finish_move(slot, move)
        if move.left or move.joined:
            self._touched.moves.append(move)
        if move.left and (aliases := topology.aliases.of_services.held.get(update.service)):
            hosts = {self._catalog.hosts[self._catalog.instance_hosts[one]] for one in listed.values()}
            self._set_aliases(update.service, {a: host for a, host in aliases.items() if host in hosts})

    def _set_version(self, service: int, version: str) -> None:
        versions = self._topology.versions
        if versions[service] != version:
            self._touched.old_versions[self._catalog.services[service]] = versions[service]
            versions[service] = sys.intern(version)

    def _set_rollout(self, service: int, rollout: Rollout | None) -> None:
        if _set(self._topology.rollouts, service, rollout):
            self._touched.rollouts.append(service)
            self._touch("service", service)

    def _set_tenant(self, service: int, tenant: int) -> None:
        if (old := self._columns["tenant"].item(service)) != tenant:
            self._columns["tenant"][service] = tenant
            for one in old, tenant:
                if one != BLANK:
                    self._of_tenant[one].add(service)
                    self._touched.targets["tenant", self._catalog.tenants[one]] = None

    def _set_aliases(self, owner: str | int, aliases: dict[str, str]) -> None:
        owners, service_of = self._topology.aliases.of_services, self._topology.service_owning
        before = [(alias, owners.owner_of.get(alias)) for alias in (*owners.held.get(owner, ()), *aliases)]
        for alias, old in before if owners.give(owner, aliases) else ():
            self._touched.renamed[service_of(owner), alias] = None
            if old is not None and (loser := service_of(old)) != service_of(owner):
                self._touched.renamed[loser, alias] = None
                self._touched.lost_aliases.append((loser, alias))

    # Instances

    def _set_instances(self, slot: int, service: Service) -> Move:
        topology, catalog, move = self._topology, self._catalog, self._begin_move(slot)
        listed = topology.listed.pop(slot, None)
        before = topology.ranked(slot) if listed is None else list(listed.values())
        if service.instances is None:
            entries = {} if listed else {catalog.instance_hosts[one]: one for one in before}
            gone = set(service.gone)
            now = [self._put_entry(slot, host, host not in gone, entries, move) for host in service.hosts]
        else:
            slot_of = (listed or {}).get
            now = [self._put_instance(slot, one, slot_of(one.id), move) for one in service.instances]
            topology.listed[slot] = {catalog.instance_ids[one]: one for one in now}
        if len(now) - len(move.joined) < len(before):
            staying = set(now)
            move.left.extend(one for one in before if one not in staying)
        ranks = self._columns["rank"]
        for rank, one in enumerate(now):
            ranks[one] = rank
        self._finish_move(slot, move)
        return move

    def _put_entry(self, service: int, host: str, ready: bool, entries: dict[int, int], move: Move) -> int:
        on = self._targets["host"][host]
        if (slot := entries.get(on)) is None:
            return self._join((service, on, ""), None, ready, move)
        self._set_ready(slot, ready)
        return slot

    def _put_instance(self, service: int, instance: Instance, slot: int | None, move: Move) -> int:
        """`slot` is that of the instance which has had this id."""
        topology, on = self._topology, self._targets["host"][instance.host]
        if slot is None or self._catalog.instance_hosts[slot] != on:
            slot = self._join((service, on, instance.id), instance.version, instance.ready, move)
        elif (topology.instance_versions[slot], topology.is_ready(slot)) != (
            instance.version,
            instance.ready,
        ):
            self._count(slot, -1)
            self._set_ready(slot, instance.ready)
            if (old := topology.instance_versions[slot]) != instance.version:
                topology.instance_versions[slot] = instance.version and sys.intern(instance.version)
                self._touched.reversioned[slot] = old
                self._touch_instance(slot)
            self._count(slot, 1)
        if instance.aliases or slot in topology.aliases.of_services.held:
            self._set_aliases(slot, dict.fromkeys(instance.aliases, instance.host))
        return slot

    def _join(self, name: tuple[int, int, str], version: str | None, ready: bool, move: Move) -> int:
        slot = self._topology.slots.take("instance", name, self._touched.named)
        self._topology.instance_versions[slot] = version and sys.intern(version)
        self._columns["ready"][slot], self._topology.shares_host[slot] = ready, False
        move.joined.append(slot)
        return slot

    def _set_ready(self, slot: int, ready: bool) -> None:
        if self._columns["ready"].item(slot) != ready:
            self._columns["ready"][slot] = ready
            self._touched.readiness.append(slot)
            self._touch_instance(slot)

    def _touch_instance(self, slot: int) -> None:
        catalog, targets = self._catalog, self._touched.targets
        targets["service", catalog.services[catalog.instance_services[slot]]] = None
        targets["host", catalog.hosts[catalog.instance_hosts[slot]]] = None

    def _begin_move(self, service: int) -> Move:
        census = self._touched.old_census[service] = self._topology.census(service)
        self._census = dict(census) if self._topology.lists_instances(service) else {}
        """Of the listed instances of the service that is being changed."""
        return Move(self._catalog.services[service], [], [])

    def _count(self, slot: int, change: int) -> None:
        version = self._topology.instance_versions[slot]
        total, ready = self._census.pop(version, (0, 0))
        if total + change:
            self._census[version] = Count(total + change, ready + change * self._topology.is_ready(slot))

    def _finish_move(self, service: int, move: Move) -> None:
        topology, catalog, touched = self._topology, self._catalog, self._touched
        for slot in move.left:
            self._columns["rank"][slot] = BLANK
            self._set_aliases(slot, {})
            topology.slots.retire("instance", slot)
        for slots, change in (move.left, -1), (move.joined, 1):
            for slot in slots:
                self._of_service[service].add(slot)
                self._of_host[catalog.instance_hosts[slot]].add(slot)
                self._touch_instance(slot)
                if catalog.instance_ids[slot]:
                    self._count(slot, change)
                    touched.renamed[move.service, catalog.instance_ids[slot]] = None
        touched.left["instance"] += move.left
        touched.joined["instance"] += move.joined
        if topology.lists_instances(service):
            topology.censuses[service] = in_order(self._census)
        else:
            topology.censuses.pop(service, None)

    def _reindex(self) -> None:
        topology = self._topology
        tables = topology.instances["service"], topology.instances["host"], topology.tenants_services
        pairs = list(zip(tables, (self._of_service, self._of_host, self._of_tenant), strict=True))
        if not all(table.has_room_for(len(changes)) for table, changes in pairs):
            topology.reindex()
            return
        for table, changes in pairs:
            for key, items in changes.items():
                table.toggle(key, items)
        flipped = map(self._catalog.instance_services.__getitem__, self._touched.readiness)
        for service in {*self._of_service, *flipped}:
            instances = topology.instances["service"].of(service)
            if topology.lists_instances(service):
                topology.serving_hosts[service] = topology.survey_service(instances)
            else:
                topology.serving_hosts[service] = len(instances) - len(set(topology.gone.get(service, ())))

    # Groups

    def _add_group(self, group: str) -> None:
        topology = self._topology
        if group not in topology.group_numbers:
            topology.group_numbers[group] = len(topology.groups)
            topology.groups.append(group)
            self._touched.new_groups.append(group)

    def _choose_deciders(self, of: Target, slot: int) -> None:
        """Any group may act on a host or a tenant. Each keeps its own, so no other change moves it."""
        drawn = xxhash.xxh3_64_intdigest(self._catalog.names(of)[slot].encode())
        (owners, seconds), count = self._topology.deciders(of), len(self._topology.groups)
        owners[slot] = owner = drawn % count
        seconds[slot] = (owner + 1 + (drawn >> 32) % max(count - 1, 1)) % count

    def _choose_missing_seconds(self) -> None:
        """While there was one group, nobody could second it."""
        groups = self._topology.groups
        for of in TARGETS:
            owners, seconds = self._topology.deciders(of)
            for slot in (
                np.flatnonzero((owners == seconds) & (owners != BLANK)).tolist() if of != "service" else ()
            ):
                seconds[slot] = 1 + slot % (len(groups) - 1)
                self._touch(of, slot)
        self._touched.regrouped += [(groups[0], group) for group in groups[1:]]


def _set(table: dict[Key, Value], key: Key, value: Value | None) -> bool:
    """For what few subjects have: an empty value takes no room. Returns whether it changed."""
    old = table.get(key)
    if value:
        table[key] = value
    elif old is not None:
        del table[key]
    return (old or None) != (value or None)
