"""The inventory by slot, in a few arrays that change in place. A change costs what it touches.

Invariant: the same patches give the same slots, whether or not it was stored and loaded on the way.
"""

import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple, TypeVar, get_args

import msgspec
import numpy as np
import xxhash

from galewatch_compat.release_0_5_0.errors import Refusal
from galewatch_compat.release_0_5_0.policy.adjacency import Adjacency
from galewatch_compat.release_0_5_0.policy.catalog import BLANK, SUBJECTS, Catalog, Naming, Numbers
from galewatch_compat.release_0_5_0.policy.inventory import Host, Inventory, Patch, Service, Tenant
from galewatch_compat.release_0_5_0.policy.schema import Subject, Target
from galewatch_compat.release_0_5_0.policy.slots import Slots

TARGETS: tuple[Target, ...] = get_args(Target)
NO_GROUP = "default"
"""It reasons about hosts and tenants while there is no service."""

Value = TypeVar("Value")

_COLUMNS: dict[str, Subject] = {
    "group": "service",
    "tenant": "service",
    "rank": "instance",  # Its place among its service's hosts.
    **{f"{of} {role}": of for of in TARGETS if of != "service" for role in ("owner", "second")},
}
"""Numbers by slot. A slot that is not live has `BLANK`."""


class Move(NamedTuple):
    """One service's instances that a patch removed and added, in the order of its hosts."""

    service: str
    left: list[int]
    joined: list[int]


class ClosedEpoch(NamedTuple):
    first_version: int
    last_version: int
    catalog: bytes
    """As JSON."""


class Touched(msgspec.Struct):
    """What one patch did. Subjects are given by slot, and those that left still have their names."""

    joined: dict[Subject, list[int]] = msgspec.field(default_factory=lambda: {of: [] for of in SUBJECTS})
    left: dict[Subject, list[int]] = msgspec.field(default_factory=lambda: {of: [] for of in SUBJECTS})
    moves: list[Move] = []
    """Of the services that were there before and still are."""
    old_versions: dict[str, str] = {}
    """Of the services whose `version` changed."""
    targets: dict[tuple[Target, str], None] = {}
    """Those that joined, left, or have other instances, services, rack or group."""
    racks: dict[str, None] = {}
    """Those that have more or fewer hosts."""
    regrouped: list[tuple[str, str]] = []
    """Pairs of groups. The second must now read series that have a past, which the first was reading."""
    groups_changed: bool = False
    named: list[Naming] = []
    grew: bool = False
    """The catalog has more slots and series."""
    closed: ClosedEpoch | None = None


class StoredTopology(msgspec.Struct, frozen=True):
    catalog: Catalog
    retired: list[tuple[Subject, int]]
    racks: list[str]
    versions: list[str]
    depends_on: dict[int, tuple[str, ...]]
    groups: list[str]
    columns: dict[str, bytes]
    host_aliases: dict[str, tuple[str, ...]] = {}
    service_aliases: dict[str, dict[str, str]] = {}
    gone: dict[int, tuple[str, ...]] = {}
    tenants_by_label: dict[str, bool] = {}

    @classmethod
    def of(cls, catalog: Catalog) -> "StoredTopology":
        """An empty inventory, in which whatever the catalog names is retired."""
        order: list[Subject] = ["instance", *TARGETS]
        retired = [(of, slot) for of in order for slot in np.flatnonzero(catalog.is_named(of)).tolist()]
        return cls(catalog, retired, [], [], {}, [], {})


class Topology(Mapping[str, Service]):
    """As a mapping, it makes each `Service` when it is asked for."""

    def __init__(self, stored: StoredTopology) -> None:
        self.catalog, self.slots = stored.catalog, Slots(stored.catalog, stored.retired)
        self._racks, self._versions = (
            list(map(sys.intern, names)) for names in (stored.racks, stored.versions)
        )
        self._depends_on, self.groups = stored.depends_on, stored.groups
        self._host_aliases, self._service_aliases = stored.host_aliases, stored.service_aliases
        self.tenants_by_label = stored.tenants_by_label
        self.gone = stored.gone
        """By service: the hosts that it lists, but has stopped on."""
        self._group_numbers = {group: number for number, group in enumerate(self.groups)}
        self.columns = {
            name: np.frombuffer(stored.columns.get(name, b""), "<i4").astype(np.int64) for name in _COLUMNS
        }
        self._fit_catalog()
        self.targets: dict[Target, dict[str, int]] = {
            of: {self.catalog.names(of)[slot]: slot for slot in self.live(of).tolist()} for of in TARGETS
        }
        """Each target in the inventory, with its slot. The order means nothing."""
        self.rack_sizes = defaultdict[str, int](int)
        for rack in filter(None, self._racks):
            self.rack_sizes[rack] += 1

    def store(self) -> StoredTopology:
        retired = [(of, slot) for (of, _), slot in self.slots.retired.items()]
        columns = {name: column.astype("<i4").tobytes() for name, column in self.columns.items()}
        return StoredTopology(
            self.catalog,
            retired,
            self._racks,
            self._versions,
            self._depends_on,
            self.groups,
            columns,
            self._host_aliases,
            self._service_aliases,
            self.gone,
            self.tenants_by_label,
        )

    def _fit_catalog(self) -> None:
        size = self.catalog.subjects
        self._racks += [""] * (size("host") - len(self._racks))
        self._versions += [""] * (size("service") - len(self._versions))
        for name, column in self.columns.items():
            self.columns[name] = np.pad(
                column, (0, size(_COLUMNS[name]) - len(column)), constant_values=BLANK
            )
        self._pack()

    def _pack(self) -> None:
        instances, services, size = self.live("instance"), self.live("service"), self.catalog.subjects
        self.instances = {
            of: Adjacency(instances, its[instances], size(of)) for of, its in self.catalog.instances.items()
        }
        """By service and by host."""
        self._tenants_services = Adjacency(services, self.columns["tenant"][services], size("tenant"))

    # Questions

    def live(self, of: Subject) -> Numbers:
        column = {"instance": "rank", "service": "group"}.get(of) or f"{of} owner"
        return np.flatnonzero(self.columns[column] != BLANK)

    def rack_of(self, host: str) -> str:
        return self._racks[self.targets["host"][host]]

    def version_of(self, service: str) -> str:
        return self._versions[self.targets["service"][service]]

    def host_aliases(self, host: str) -> tuple[str, ...] | None:
        """None if there is no such host."""
        return self._host_aliases.get(host, ()) if host in self.targets["host"] else None

    def service_aliases(self, service: str) -> dict[str, str] | None:
        return self._service_aliases.get(service, {}) if service in self else None

    def instance(self, service: str, host: str) -> int | None:
        slot, on = self.targets["service"].get(service), self.targets["host"].get(host)
        if slot is None or on is None:
            return None
        running = self.instances["host"].of(on).tolist()
        return next((one for one in running if self.catalog.instance_services[one] == slot), None)

    def instances_of(self, of: Target, slot: int) -> Numbers:
        if of != "tenant":
            return self.instances[of].of(slot)
        return np.concatenate(
            [_NONE, *map(self.instances["service"].of, self._tenants_services.of(slot).tolist())]
        )

    def services_of(self, of: Target, target: str) -> Numbers:
        """The slots of the services that an action on a target touches."""
        slot = self.targets[of].get(target)
        if slot is None or of == "service":
            return _NONE if slot is None else np.array([slot])
        if of == "tenant":
            return self._tenants_services.of(slot)
        return self.catalog.instances["service"].take(self.instances["host"].of(slot))

    def deciders(self, of: Target) -> tuple[Numbers, Numbers]:
        """By slot: the group that reasons about it, and the one that seconds it. They may be the same."""
        columns = self.columns
        return (
            (columns["group"],) * 2 if of == "service" else (columns[f"{of} owner"], columns[f"{of} second"])
        )

    def __getitem__(self, name: str) -> Service:
        slot, catalog, columns = self.targets["service"][name], self.catalog, self.columns
        hosts = tuple(catalog.hosts[catalog.instance_hosts[instance]] for instance in self._ranked(slot))
        group, tenant = (
            self.groups[columns["group"].item(slot)],
            catalog.tenants[columns["tenant"].item(slot)],
        )
        depends_on, aliases = self._depends_on.get(slot, ()), self._service_aliases.get(name, {})
        version, gone = self._versions[slot], self.gone.get(slot, ())
        return Service(name, group, tenant, hosts, version, depends_on, aliases, gone)

    def _ranked(self, service: int) -> list[int]:
        return sorted(self.instances["service"].of(service).tolist(), key=self.columns["rank"].item)

    def __contains__(self, name: object) -> bool:
        return name in self.targets["service"]

    def __iter__(self) -> Iterator[str]:
        return map(self.catalog.services.__getitem__, self.live("service").tolist())

    def __len__(self) -> int:
        return len(self.targets["service"])

    def inventory(self) -> Inventory:
        names = map(self.catalog.hosts.__getitem__, self.live("host").tolist())
        hosts = [Host(name, self.rack_of(name), self._host_aliases.get(name, ())) for name in names]
        names = map(self.catalog.tenants.__getitem__, self.live("tenant").tolist())
        tenants = [Tenant(name, name in self.tenants_by_label) for name in names]
        return Inventory(hosts, tenants, list(self.values()))

    # Changes

    def check(self, patch: Patch) -> dict[Subject, int]:
        """Refuses a patch that would leave a service on a host, or of a tenant, that is not there.

        Returns how many slots it may need.
        """
        targets, wanted, gone = self.targets, dict.fromkeys(SUBJECTS, 0), patch.removed()
        given = {of: {item.id for item in items} for of, items in patch.items().items()}
        for of in TARGETS:
            wanted[of] = sum(name not in targets[of] for name in given[of])

        def require(service: Service, of: Target, name: str) -> None:
            if name in gone[of] or (name not in targets[of] and name not in given[of]):
                raise Refusal(
                    "conflict", f"service {service.id!r}: its {of} {name!r} is not in the inventory"
                )

        for service in patch.services:
            require(service, "tenant", service.tenant)
            added = set(service.hosts)
            if not gone["host"].keys().isdisjoint(added):
                require(service, "host", min(added & gone["host"].keys()))
            if service.id in self:
                running = self.instances["service"].of(targets["service"][service.id]).tolist()
                added.difference_update(
                    self.catalog.hosts[self.catalog.instance_hosts[one]] for one in running
                )
            for host in sorted(added):
                require(service, "host", host)
            wanted["instance"] += len(added)
        for of in TARGETS:
            for name in gone[of] if of != "service" else ():
                for user in map(self.catalog.services.__getitem__, self.services_of(of, name).tolist()):
                    if user not in gone["service"] and user not in given["service"]:
                        raise Refusal(
                            "conflict", f"the {of} {name!r} cannot be removed: {user!r} still has it"
                        )
        return wanted

    def close_epoch(self, freed: list[tuple[Subject, int]], touched: Touched) -> None:
        span = self.catalog.epoch_start, self.catalog.version
        touched.closed = ClosedEpoch(*span, self.slots.close_epoch(freed))
        self._drop_idle_groups(touched)

    def follow_growth(self) -> None:
        self.slots.follow_growth()
        self._fit_catalog()

    def apply(self, patch: Patch, touched: Touched) -> None:
        """It has been checked, and the catalog has room for it."""
        groups_before, toggles = len(self.groups), _Toggles()
        for service in patch.services:
            self._number(service.group)
        if not self.groups:
            self._number(NO_GROUP)
        for tenant in patch.tenants:
            self._put("tenant", tenant.id, touched)
        for host in patch.hosts:
            self._set_rack(self._put("host", host.id, touched), host.rack, touched)
        for service in patch.services:
            self._put_service(service, touched, toggles)
        for of, names in patch.removed().items():
            for name in names:
                if name in self.targets[of]:
                    self._remove(of, name, touched, toggles)
        self._toggle(toggles)
        _set_sparse(self._host_aliases, {one.id: one.aliases for one in patch.hosts}, patch.remove.hosts)
        given = {one.id: one.aliases for one in patch.services}
        _set_sparse(self._service_aliases, given, patch.remove.services)
        by_label = {one.id: one.by_label for one in patch.tenants}
        _set_sparse(self.tenants_by_label, by_label, patch.remove.tenants)
        if len(self.groups) > groups_before:
            touched.groups_changed = True
            if groups_before == 1:
                self._choose_missing_seconds(touched)

    def _put(self, of: Target, name: str, touched: Touched) -> int:
        if (slot := self.targets[of].get(name)) is None:
            slot = self.slots.take(of, name, touched.named)
            self.targets[of][self.catalog.names(of)[slot]] = slot
            touched.joined[of].append(slot)
            touched.targets[of, name] = None
            if of != "service":
                self._choose_deciders(of, slot)
        return slot

    def _set_rack(self, host: int, rack: str, touched: Touched) -> None:
        if (old := self._racks[host]) != rack:
            self._racks[host] = sys.intern(rack)
            touched.targets["host", self.catalog.hosts[host]] = None
            for name, change in (old, -1), (rack, 1):
                self.rack_sizes[name] += change
                if not (name and self.rack_sizes[name]):
                    del self.rack_sizes[name]
                if name:
                    touched.racks[name] = None

    def _put_service(self, service: Service, touched: Touched, toggles: "_Toggles") -> None:
        is_new, columns = service.id not in self, self.columns
        slot, group = self._put("service", service.id, touched), self._group_numbers[service.group]
        if not is_new and (old := columns["group"].item(slot)) != group:
            touched.regrouped.append((self.groups[old], service.group))
            touched.targets["service", service.id] = None
        if not is_new and self._versions[slot] != service.version:
            touched.old_versions[service.id] = self._versions[slot]
        columns["group"][slot], self._versions[slot] = group, sys.intern(service.version)
        self._depends_on.pop(slot, None)
        if service.depends_on:
            self._depends_on[slot] = service.depends_on
        if self.gone.pop(slot, ()) != service.gone:
            touched.targets["service", service.id] = None
        if service.gone:
            self.gone[slot] = service.gone
        self._set_tenant(slot, self.targets["tenant"][service.tenant], touched, toggles)
        move = self._set_hosts(slot, service.hosts, [] if is_new else self._ranked(slot), touched, toggles)
        if not is_new and (move.left or move.joined):
            touched.moves.append(move)

    def _set_tenant(self, service: int, tenant: int, touched: Touched, toggles: "_Toggles") -> None:
        if (old := self.columns["tenant"].item(service)) != tenant:
            self.columns["tenant"][service] = tenant
            for one in old, tenant:
                if one != BLANK:
                    toggles.tenant[one].add(service)
                    touched.targets["tenant", self.catalog.tenants[one]] = None

    def _set_hosts(
        self, service: int, hosts: tuple[str, ...], old: list[int], touched: Touched, toggles: "_Toggles"
    ) -> Move:
        catalog, ranks = self.catalog, self.columns["rank"]
        leaving, joined = {catalog.instance_hosts[instance]: instance for instance in old}, []
        for rank, host in enumerate(map(self.targets["host"].__getitem__, hosts)):
            if (instance := leaving.pop(host, None)) is None:
                joined.append(instance := self.slots.take("instance", (service, host), touched.named))
            ranks[instance] = rank
        move = Move(catalog.services[service], list(leaving.values()), joined)
        for instance in move.left:
            ranks[instance] = BLANK
            self.slots.retire("instance", instance)
        for instance in *move.left, *joined:
            host = catalog.instance_hosts[instance]
            toggles.service[service].add(instance)
            toggles.host[host].add(instance)
            touched.targets["service", move.service] = touched.targets["host", catalog.hosts[host]] = None
        touched.left["instance"] += move.left
        touched.joined["instance"] += joined
        return move

    def _remove(self, of: Target, name: str, touched: Touched, toggles: "_Toggles") -> None:
        slot = self.targets[of].pop(name)
        if of == "service":
            self._set_hosts(slot, (), self._ranked(slot), touched, toggles)
            self._set_tenant(slot, BLANK, touched, toggles)
            self._versions[slot] = ""
            self._depends_on.pop(slot, None)
            self.gone.pop(slot, None)
        elif of == "host":
            self._set_rack(slot, "", touched)
        for column in self.deciders(of):
            column[slot] = BLANK
        self.slots.retire(of, slot)
        touched.left[of].append(slot)
        touched.targets[of, name] = None

    def _toggle(self, toggles: "_Toggles") -> None:
        tables = self.instances["service"], self.instances["host"], self._tenants_services
        pairs = list(zip(tables, (toggles.service, toggles.host, toggles.tenant), strict=True))
        if not all(table.has_room_for(len(changes)) for table, changes in pairs):
            return self._pack()
        for table, changes in pairs:
            for key, items in changes.items():
                table.toggle(key, items)
        return None

    # Groups

    def _number(self, group: str) -> int:
        if group not in self._group_numbers:
            self._group_numbers[group] = len(self.groups)
            self.groups.append(group)
        return self._group_numbers[group]

    def _choose_deciders(self, of: Target, slot: int) -> None:
        """Any group may act on a host or a tenant. Each keeps its own, so no other change moves it."""
        drawn, count = xxhash.xxh3_64_intdigest(self.catalog.names(of)[slot].encode()), len(self.groups)
        owners, seconds = self.deciders(of)
        owners[slot] = owner = drawn % count
        seconds[slot] = (owner + 1 + (drawn >> 32) % max(count - 1, 1)) % count

    def _choose_missing_seconds(self, touched: Touched) -> None:
        """While there was one group, nobody could second it."""
        for of in TARGETS:
            owners, seconds = self.deciders(of)
            for slot in (
                np.flatnonzero((owners == seconds) & (owners != BLANK)).tolist() if of != "service" else ()
            ):
                seconds[slot] = 1 + slot % (len(self.groups) - 1)
                touched.targets[of, self.catalog.names(of)[slot]] = None
        touched.regrouped += [(self.groups[0], group) for group in self.groups[1:]]

    def _drop_idle_groups(self, touched: Touched) -> None:
        columns = [column for name, column in self.columns.items() if name not in ("tenant", "rank")]
        numbers = np.concatenate(columns)
        used = np.flatnonzero(np.bincount(numbers[numbers != BLANK]))
        if 1 < len(used) < len(self.groups):
            self.groups[:] = [self.groups[number] for number in used.tolist()]
            self._group_numbers = {group: number for number, group in enumerate(self.groups)}
            for column in columns:
                column[column != BLANK] = np.searchsorted(used, column[column != BLANK])
            touched.groups_changed = True


def _set_sparse(table: dict[str, Value], given: dict[str, Value], removed: list[str]) -> None:
    """For what few subjects have. An empty value takes no room."""
    for name in *given, *removed:
        table.pop(name, None)
    table.update({name: value for name, value in given.items() if value})


class _Toggles:
    """By key: the items that one patch adds to each adjacency, or removes from it."""

    def __init__(self) -> None:
        self.service, self.host, self.tenant = (defaultdict[int, set[int]](set) for _ in range(3))


_NONE = np.zeros(0, np.int64)
