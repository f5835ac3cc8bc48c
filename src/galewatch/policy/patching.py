"""Checks a patch against a topology, and applies it at a cost that goes with its own size."""

import sys
from collections.abc import Collection, Iterable, Sequence
from typing import Any, TypeVar

import numpy as np
import xxhash
from msgspec import UNSET

from galewatch.errors import Refusal
from galewatch.policy.catalog import BLANK, SUBJECTS, Numbers
from galewatch.policy.inventory import Host, Instance, Patch, Removed, Rollout, Service, Tenant, Update
from galewatch.policy.schema import Subject, Target
from galewatch.policy.topology import TARGETS, ClosedEpoch, Count, Move, Topology, Touched, in_order, shared

NO_GROUP = "default"
"""It reasons about hosts and tenants while there is no service."""

_NONE_REMOVED = Removed()
REINDEXED_SHARE = 0.05
"""If a patch moves instances of more services than this, it is quicker to index all of them anew."""

Key = TypeVar("Key")


def check_references(topology: Topology, patch: Patch) -> None:
    """Refuses a patch that would leave a reference dangling."""
    targets, remove = topology.targets, patch.remove
    if not (patch.updates or remove.hosts or remove.tenants):
        has_host, tenants = targets["host"].__contains__, targets["tenant"]
        for service in patch.services:
            if service.tenant not in tenants or not all(map(has_host, service.hosts)):
                break
        else:
            return  # Most patches refer only to what was there, and stays.
    gone, given = patch.removed(), {of: {item.id for item in items} for of, items in patch.items().items()}

    def require(service: str, of: Target, names: Iterable[str]) -> None:
        for name in names:
            if name in gone[of] or (name not in targets[of] and name not in given[of]):
                raise Refusal("conflict", f"service {service!r}: its {of} {name!r} is not in the inventory")

    for service in patch.services:
        require(service.id, "tenant", [service.tenant])
        require(service.id, "host", service.hosts)
    replaced: set[int] = set()
    for update in patch.updates:
        listed = topology.listed.get(targets["service"].get(update.service, BLANK))
        if listed is None or update.service in given["service"] or update.service in gone["service"]:
            cause = "it is not in the inventory with a list of `instances`"
            raise Refusal("conflict", f"service {update.service!r} cannot be updated: {cause}")
        require(update.service, "host", (instance.host for instance in update.instances))
        ids = *update.remove, *(instance.id for instance in update.instances)
        replaced.update(listed[id_] for id_ in ids if id_ in listed)
    for of in TARGETS:
        for name in gone[of] if of != "service" else ():
            for user in _users(topology, of, name, replaced):
                if user not in gone["service"] and user not in given["service"]:
                    raise Refusal("conflict", f"the {of} {name!r} cannot be removed: {user!r} still has it")


def slots_wanted(topology: Topology, patch: Patch) -> dict[Subject, int]:
    """How many blank slots a patch may need. It must have passed `check_references`."""
    wanted = dict.fromkeys(SUBJECTS, 0)
    for of, items in patch.items().items():
        if items:
            wanted[of] = len({item.id for item in items}.difference(topology.targets[of]))
    for service in patch.services:
        wanted["instance"] += _joining(topology, service.id, service.hosts, service.instances)
    for update in patch.updates:
        wanted["instance"] += _joining(topology, update.service, (), update.instances)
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


def begin_epoch(topology: Topology, freed: dict[Subject, list[int]], time: float) -> ClosedEpoch:
    catalog = topology.catalog
    topology.former.keep(catalog, freed, time)
    return ClosedEpoch(catalog.epoch_start, catalog.version, topology.slots.close_epoch(freed))


def free_slots(topology: Topology, freed: dict[Subject, list[int]], time: float, touched: Touched) -> None:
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
    """Applies one patch that has passed `check_references`, once the catalog has room for it."""

    def __init__(self, topology: Topology, touched: Touched) -> None:
        self._topology, self._touched = topology, touched
        self._catalog, self._columns, self._targets = topology.catalog, topology.columns, topology.targets
        # By key: the items to add to each adjacency, or to remove from it. They are changed last.
        self._of_service: dict[int, list[int]] = {}
        self._of_host: dict[int, list[int]] = {}
        self._of_tenant: dict[int, list[int]] = {}
        self._counted: list[tuple[str | None, int, bool]] = []
        """For the service at hand: each instance's version, whether it came (1) or went (-1), and whether it
        is ready. One that changes goes and comes."""

    def apply(self, patch: Patch, new_groups: Iterable[str] = ()) -> None:
        """A slice is told the `new_groups`, since it has all the fleet's and only some of its services."""
        topology, touched, groups_before = self._topology, self._touched, len(self._topology.groups)
        for group in new_groups:
            self._add_group(group)
        for service in patch.services:
            self._add_group(service.group)
        if not topology.groups:
            self._add_group(NO_GROUP)
        for tenant in patch.tenants:
            self._put("tenant", tenant)
            _set(topology.tenants_by_label, tenant.id, tenant.by_label)
        for host in patch.hosts:
            self._put_host(host)
        for service in patch.services:
            self._put_service(service)
        for update in patch.updates:
            self._update(update)
        for of, names in patch.removed().items() if patch.remove != _NONE_REMOVED else ():
            for name in names:
                if name in self._targets[of]:
                    self._remove(of, name)
        if self._of_tenant or touched.old_census:
            self._reindex()
            touched.old_census = {
                s: old for s, old in touched.old_census.items() if old != topology.census(s)
            }
        if groups_before == 1 and touched.new_groups:
            self._choose_missing_seconds()

    def _relabel(self, of: Target, slot: int) -> None:
        """Call it before one of the labels of a target that stays is changed."""
        name = self._catalog.names(of)[slot]
        self._touched.relabelled.setdefault((of, name), self._topology.labels_of(of, name))
        self._touch(of, slot)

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
        elif item.labels != topology.labels[of].get(name, {}):
            self._relabel(of, slot)
        if item.labels or topology.labels[of]:
            _set(topology.labels[of], name, shared(item.labels))
        if item.protected != (name in topology.protected[of]):
            _set(topology.protected[of], name, item.protected)
            self._touch(of, slot)
        if item.unlisted != (name in topology.unlisted[of]):
            _set(topology.unlisted[of], name, item.unlisted)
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
        if old_rack and rack and old_rack != rack:
            self._relabel("host", slot)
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
        topology, touched, groups = self._topology, self._touched, self._columns["group"]
        slot, tenant = self._put("service", service), self._targets["tenant"][service.tenant]
        old, group = groups.item(slot), topology.group_numbers[service.group]
        if not (is_new := old == BLANK):
            if old != group or tenant != self._columns["tenant"].item(slot):
                self._relabel("service", slot)
            if old != group:
                touched.regrouped.append((topology.groups[old], service.group))
            self._set_version(slot, service.version)
        groups[slot] = group
        move = self._describe(slot, service, tenant)
        if not is_new and (move.left or move.joined):
            touched.moves.append(move)

    def _describe(self, slot: int, service: Service, tenant: int) -> Move:
        """Sets all that a service which leaves must also give up."""
        topology = self._topology
        topology.versions[slot] = sys.intern(service.version)
        topology.set_depends_on(slot, service.depends_on)
        for table, value, bears_on_actions in (
            (topology.gone, service.gone, False),
            (topology.templates, service.templates, False),
            (topology.version_by_label, service.version_by_label, False),
            (topology.namespaces, service.namespace, False),
            (topology.unconfirmed, service.unconfirmed, True),
            (topology.redundant, service.redundant, True),
        ):
            if (value or slot in table) and _set(table, slot, value) and bears_on_actions:
                self._touch("service", slot)
        if service.rollout or slot in topology.rollouts:
            self._set_rollout(slot, service.rollout)
        self._set_tenant(slot, tenant)
        if service.aliases or service.id in topology.aliases.of_services.held:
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
        listed, move = topology.listed[slot], Move(self._catalog.services[slot], [], [])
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
                    self._of_tenant.setdefault(one, []).append(service)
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
        topology, catalog = self._topology, self._catalog
        listed, move = topology.listed.pop(slot, None), Move(catalog.services[slot], [], [])
        before = topology.instances["service"].of(slot).tolist() if listed is None else listed.values()
        now = []
        if service.instances is None:
            entries = {} if listed else {catalog.instance_hosts[one]: one for one in before}
            gone, hosts, readiness = set(service.gone), self._targets["host"], self._columns["ready"]
            for host in service.hosts:
                on, ready = hosts[host], host not in gone
                if (entry := entries.get(on)) is None:
                    entry = self._join((slot, on, ""), None, ready, move)
                elif readiness.item(entry) != ready:
                    self._change(entry, None, ready)
                now.append(entry)
            if listed is not None:
                self._touched.old_census[slot] = topology.censuses.pop(slot)
        else:
            slot_of, ids = (listed or {}).get, catalog.instance_ids
            relisted = topology.listed[slot] = {}
            for instance in service.instances:
                now.append(one := self._put_instance(slot, instance, slot_of(instance.id), move))
                relisted[ids[one]] = one
            if listed is None:
                self._touched.old_census[slot], topology.censuses[slot] = topology.census(slot), {}
        ranks = self._columns["rank"]
        if len(now) - len(move.joined) < len(before):
            move.left.extend(sorted(set(before).difference(now), key=ranks.item))
        for rank, one in enumerate(now):
            ranks[one] = rank
        self._finish_move(slot, move)
        return move

    def _put_instance(self, service: int, instance: Instance, slot: int | None, move: Move) -> int:
        """`slot` is that of the instance which has had this id."""
        topology, on = self._topology, self._targets["host"][instance.host]
        if slot is None or self._catalog.instance_hosts[slot] != on:
            slot = self._join((service, on, instance.id), instance.version, instance.ready, move)
        elif (
            topology.instance_versions[slot] != instance.version
            or self._columns["ready"].item(slot) != instance.ready
        ):
            self._change(slot, instance.version, instance.ready)
        if instance.aliases or slot in topology.aliases.of_services.held:
            self._set_aliases(slot, dict.fromkeys(instance.aliases, instance.host))
        return slot

    def _join(self, name: tuple[int, int, str], version: str | None, ready: bool, move: Move) -> int:
        topology = self._topology
        slot = topology.slots.take("instance", name, self._touched.named)
        topology.instance_versions[slot] = version = version and sys.intern(version)
        self._columns["ready"][slot], topology.shares_host[slot] = ready, False
        if name[2]:
            self._counted.append((version, 1, ready))
        move.joined.append(slot)
        return slot

    def _change(self, slot: int, version: str | None, ready: bool) -> None:
        """Of an instance that stays."""
        topology, catalog, touched = self._topology, self._catalog, self._touched
        old, was_ready = topology.instance_versions[slot], topology.is_ready(slot)
        if was_ready != ready:
            self._columns["ready"][slot] = ready
            touched.readiness.append(slot)
        if old != version:
            topology.instance_versions[slot] = version and sys.intern(version)
            touched.reversioned[slot] = old
        self._counted += (old, -1, was_ready), (topology.instance_versions[slot], 1, ready)
        touched.targets["service", catalog.services[catalog.instance_services[slot]]] = None
        touched.targets["host", catalog.hosts[catalog.instance_hosts[slot]]] = None

    def _finish_move(self, service: int, move: Move) -> None:
        topology, catalog, touched = self._topology, self._catalog, self._touched
        name, left, joined = move
        if left or joined:
            for slot in left:
                self._columns["rank"][slot] = BLANK
                if catalog.instance_ids[slot]:
                    self._counted.append((topology.instance_versions[slot], -1, topology.is_ready(slot)))
                if slot in topology.aliases.of_services.held:
                    self._set_aliases(slot, {})
                topology.slots.retire("instance", slot)
            touched.targets["service", name] = None
            self._of_service[service] = moved = left + joined
            for slot in moved:
                self._of_host.setdefault(host := catalog.instance_hosts[slot], []).append(slot)
                touched.targets["host", catalog.hosts[host]] = None
                if id_ := catalog.instance_ids[slot]:
                    touched.renamed[name, id_] = None
            touched.left["instance"] += left
            touched.joined["instance"] += joined
        elif not self._counted:
            return
        touched.old_census.setdefault(service, topology.census(service))
        if service in topology.listed:
            census = dict(topology.censuses[service])
            for version, change, is_ready in self._counted:
                total, ready = census.pop(version, (0, 0))
                if total + change:
                    census[version] = Count(total + change, ready + change * is_ready)
            topology.censuses[service] = in_order(census)
        self._counted.clear()

    def _reindex(self) -> None:
        topology, readiness = self._topology, self._touched.readiness
        if len(self._of_service) > 100 + REINDEXED_SHARE * len(self._catalog.services):
            topology.reindex()
            return
        by_service, by_host = topology.instances["service"], topology.instances["host"]
        for table, changes in (
            (by_service, self._of_service),
            (by_host, self._of_host),
            (topology.tenants_services, self._of_tenant),
        ):
            for key, items in changes.items():
                table.toggle(key, items)
        for service in {*self._of_service, *map(self._catalog.instance_services.__getitem__, readiness)}:
            if service in topology.listed:
                topology.serving_hosts[service] = topology.survey_service(by_service.of(service))
            else:
                topology.serving_hosts[service] = by_service.counts.item(service) - len(
                    set(topology.gone.get(service, ()))
                )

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


def _set(table: dict[Key, Any], key: Key, value: object) -> bool:
    """For what few subjects have: an empty value takes no room. Returns whether it changed."""
    old = table.get(key)
    if value:
        table[key] = value
    elif old is not None:
        del table[key]
    return (old or None) != (value or None)
