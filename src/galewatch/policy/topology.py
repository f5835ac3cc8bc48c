"""The inventory by slot, in a few arrays that change in place. `patching/` makes the changes.

Invariant: the same patches give the same slots, whether or not it was stored and loaded on the way.
"""

import sys
from collections import Counter
from collections.abc import Iterator, Mapping
from functools import cached_property, lru_cache
from itertools import chain
from typing import Any, NamedTuple, cast, get_args

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.native.adjacency import Adjacency, Placement
from galewatch.native.arenas import lengthened_in_place, with_room
from galewatch.native.moves import MoveKernel
from galewatch.native.slot_index import SlotIndex
from galewatch.native.slot_sets import SlotSet
from galewatch.native.snapshots import Columns
from galewatch.native.texts import Texts
from galewatch.policy.aliases import Aliases
from galewatch.policy.catalog import (
    BLANK,
    NO_TEXTS,
    Catalog,
    Naming,
    Numbers,
    TextColumn,
    as_texts,
)
from galewatch.policy.former import FormerNames, Freed
from galewatch.policy.inventory import Host, Instance, Inventory, Rollout, Service, Tenant, hosts_of
from galewatch.policy.leavers import Leaver, Leavers, Whose
from galewatch.policy.schema import Subject, Target
from galewatch.policy.sites.index import SiteIndex
from galewatch.policy.slots import Numbering, SlotAllocator, stored_retirements

TARGETS: tuple[Target, ...] = get_args(Target)
_ALL = slice(None)

EXTRAS = [name for name in Service.__struct_fields__[5:] if name != "instances"]
"""A service's optional fields, but for its instances. Each is false if it was not given."""

COLUMNS: dict[str, Subject] = {
    "group": "service",
    "tenant": "service",
    "rank": "instance",  # It orders a service's instances as they were given.
    "ready": "instance",
    **{f"{of} {role}": of for of in TARGETS if of != "service" for role in ("owner", "second")},
}
"""Numbers by slot. A slot that is not live has `BLANK`, but keeps its `ready`."""
_NARROW: dict[str, type[np.integer[Any]]] = {"rank": np.int32, "ready": np.int8}


class Count(NamedTuple):
    total: int
    ready: int


Census = Mapping[str | None, Count]
"""A service's instances by version. None is for those that have no version of their own."""
NO_INSTANCES: Census = {}


class Move(NamedTuple):
    """One service's instances that a patch removed and added, in the order in which they were listed."""

    service: str
    left: list[int]
    joined: list[int]


class ClosedEpoch(NamedTuple):
    first_version: int
    last_version: int
    catalog: bytes
    """As `Catalog.as_closed` gives it."""


def _none_of_each() -> dict[Subject, list[int]]:
    return {"host": [], "tenant": [], "service": [], "instance": []}


class Touched(msgspec.Struct):
    """What one patch did. Subjects are given by slot. Those that left still have their names and versions."""

    joined: dict[Subject, list[int]] = msgspec.field(default_factory=_none_of_each)
    left: dict[Subject, list[int]] = msgspec.field(default_factory=_none_of_each)
    moves: list[Move] = []
    """Of the services that were there before and still are. A brief topology leaves it empty."""
    old_versions: dict[str, str] = {}
    """Of the services whose `version` changed."""
    reversioned: dict[int, str | None] = {}
    """The old version of each instance that stayed and has another."""
    readiness: list[int] = []
    """The instances that stayed, and became ready or ceased to be."""
    old_census: dict[int, Census] = {}
    """Of the services whose census changed. A brief topology leaves it empty."""
    rollouts: list[int] = []
    """The services whose `rollout` changed."""
    host_readiness: list[str] = []
    realiased: dict[tuple[Target, str], None] = {}
    """The hosts whose aliases changed. The patch need not name them."""
    renamed: dict[tuple[str, str], None] = {}
    """Pairs of a service and an id or alias of one of its instances, which may now mean something else."""
    lost_aliases: list[tuple[str, str]] = []
    """The pairs among `renamed` whose alias another service claimed."""
    old_aliases: dict[int, dict[str, None]] = {}
    """By an instance's slot: those of its aliases that were taken away, or given afresh."""
    leavers: list[Whose] = []
    """Those that came into `Topology.leavers`, or were forgotten before their time."""
    displaced: list[Whose] = []
    """Those that were forgotten with their aliases, because one of their names is in use again."""
    described: dict[tuple[Target, str], None] = {}
    """The targets that joined, left, or changed in themselves in a way that can bear on an action. A tenant
    that has other services is among them."""
    targets: dict[tuple[Target, str], None] = {}
    """Those, and the targets whose instances or `rollouts` changed. A brief topology leaves it empty."""
    has_new_details: bool = False
    """Some service has other dependencies or templates."""
    given: dict[tuple[Target, str], None] = {}
    """The hosts and tenants among `targets` that changed in themselves, and not only in what runs there.
    Every slice of the fleet finds the same."""
    relabelled: dict[tuple[Target, str], dict[str, str]] = {}
    """For each target that stayed and whose `labels_of` changed: the old ones. It is among `targets`."""
    racks: dict[str, None] = {}
    """Those that have more or fewer ready hosts, or unlisted ones."""
    relisted: set[Target] = set()
    """The sorts of which a target became unlisted, or was listed again."""
    regrouped: list[tuple[str, str]] = []
    """Pairs of groups. The second must now read series that have a past, which the first was reading."""
    new_groups: list[str] = []
    dropped_groups: list[str] = []
    """If there are any, the others have new numbers."""
    named: list[Naming] = []
    is_first: bool = False
    """It was the first inventory, or a piece of it. Its subjects got the next slots, and none is `named`."""
    grew: bool = False
    """The catalog has more slots and series."""
    closed: ClosedEpoch | None = None
    numbering: Numbering = Numbering()

    @property
    def is_only_moves(self) -> bool:
        """Whether it changed no more than instances, and services' versions and rollouts."""
        return not (
            self.described or self.has_new_details or self.realiased or self.new_groups or self.closed
        )

    def instances(self) -> list[int]:
        """Returns those that left, joined or changed. One may come twice."""
        return [*self.readiness, *self.reversioned, *self.left["instance"], *self.joined["instance"]]

    @property
    def groups_changed(self) -> bool:
        return bool(self.new_groups or self.dropped_groups)


class StoredTopology(msgspec.Struct, frozen=True):
    """`Topology` says what each field holds."""

    catalog: Catalog
    retired: bytes | list[tuple[Subject, int]]
    racks: TextColumn = NO_TEXTS
    versions: TextColumn = NO_TEXTS
    depends_on: dict[int, tuple[str, ...]] = {}
    groups: list[str] = []
    columns: dict[str, bytes] = {}
    host_aliases: dict[str, dict[str, str]] = {}
    service_aliases: dict[str | int, dict[str, str]] = {}
    gone: dict[int, tuple[str, ...]] = {}
    tenants_by_label: dict[str, bool] = {}
    instance_versions: TextColumn = NO_TEXTS
    listing: list[int] = []
    unready_hosts: dict[str, bool] = {}
    protected: dict[Target, dict[str, bool]] = {}
    rollouts: dict[int, Rollout] = {}
    templates: dict[int, dict[str, str]] = {}
    version_by_label: dict[int, bool] = {}
    former: list[Freed] = []
    namespaces: dict[int, str] = {}
    unconfirmed: dict[int, bool] = {}
    unlisted: dict[Target, dict[str, bool]] = {}
    redundant: dict[int, bool] = {}
    labels: dict[Target, dict[str, dict[str, str]]] = {}
    pools: dict[int, str] = {}
    leavers: list[Leaver] = []

    @classmethod
    def of(cls, catalog: Catalog) -> "StoredTopology":
        """An empty inventory, in which whatever the catalog names is retired."""
        order: list[Subject] = ["instance", *TARGETS]
        retired = [(of, slot) for of in order for slot in np.flatnonzero(catalog.is_named(of)).tolist()]
        return cls(catalog, retired)


class Topology(Mapping[str, Service]):
    """As a mapping, it makes each `Service` when it is asked for.

    Lists and dictionaries with whole numbers as keys go by slot. A dictionary leaves out empty values.
    """

    def __init__(self, stored: StoredTopology) -> None:
        self.catalog, self.slots = stored.catalog, SlotAllocator(stored.catalog, stored.retired)
        self.undo_logs = self.slots.undo_logs
        self.former = FormerNames(stored.former, stored.catalog)
        self.racks: Texts[str] = as_texts(stored.racks)
        self.versions: Texts[str] = as_texts(stored.versions)
        self.instance_versions: Texts[str | None] = as_texts(stored.instance_versions, None)
        self.depends_on, self.groups = stored.depends_on, stored.groups
        self.aliases = Aliases(stored.host_aliases, stored.service_aliases)
        self.leavers = Leavers(stored.leavers)
        self.tenants_by_label, self.unready_hosts = stored.tenants_by_label, stored.unready_hosts
        self.protected = {of: stored.protected.get(of, {}) for of in TARGETS}
        self.gone, self.rollouts, self.templates = stored.gone, stored.rollouts, stored.templates
        self.version_by_label, self.namespaces = stored.version_by_label, stored.namespaces
        self.unconfirmed, self.redundant, self.pools = stored.unconfirmed, stored.redundant, stored.pools
        self.unlisted = {of: stored.unlisted.get(of, {}) for of in TARGETS}
        self.labels = {
            of: {name: shared(its) for name, its in stored.labels.get(of, {}).items()} for of in TARGETS
        }
        """By a target's name: the labels that it was given. `labels_of` adds those that every target has."""
        self.columns: dict[str, NDArray[Any]] = {
            name: with_room(np.frombuffer(stored.columns.get(name, b""), "<i4"), _NARROW.get(name, np.int64))
            for name in COLUMNS
        }
        # All that follows is derived.
        self.may_have_extras = bytearray()
        """By service: 0 only if it has none of the optional fields, other than its instances."""
        self.censuses: dict[int, Census] = {}
        """By service, once it has been asked for. Services share equal ones, so each is replaced."""
        self.listed = SlotSet()
        """The services that list `instances`."""
        self.group_numbers = {group: number for number, group in enumerate(self.groups)}
        self.targets = {of: SlotIndex(self.catalog.names(of)) for of in TARGETS}
        """Each target in the inventory, with its slot."""
        texts: list[Texts[str | None]] = [self.catalog.instance_ids, self.instance_versions]
        self.moves = MoveKernel(self.slots.instances, self.targets["service"], self.targets["host"], texts)
        self._lengthen_columns()
        self._index()
        for of, slots in self.targets.items():
            slots.add_all(self.live(of))
        self.sites = SiteIndex(self.catalog, self.targets, self.labels)
        unready = self.targets["host"].slots_of(list(self.unready_hosts))
        self.ready_in_rack = Counter(self.racks.picked(np.setdiff1d(self.live("host"), unready, True)))
        self.listed.add_all(stored.listing)
        self.is_brief = False
        """Set where nobody folds evidence. A patch's `Touched` then leaves out what only a fold needs."""
        self.has_history = True
        """If not, nobody stores the catalog of an epoch that closes, so it is not encoded."""
        self._mark_extras()

    def _mark_extras(self) -> None:
        by_slot = self.depends_on, self.gone, self.rollouts, self.templates, self.version_by_label
        by_name = self.labels["service"], self.protected["service"], self.unlisted["service"]
        with_aliases = (owner for owner in self.aliases.of_services.held if isinstance(owner, str))
        for service in chain(
            *(*by_slot, self.namespaces, self.unconfirmed, self.redundant, self.pools),
            map(self.targets["service"].__getitem__, chain(*by_name, with_aliases)),
        ):
            self.may_have_extras[service] = True

    def store(self, is_whole: bool = True) -> StoredTopology:
        """Unless it `is_whole`, it leaves out the fields that have something for each slot."""
        return StoredTopology(
            catalog=self.catalog if is_whole else Catalog(),
            retired=stored_retirements(self.slots.retired_at) if is_whole else b"",
            racks=self.racks if is_whole else NO_TEXTS,
            versions=self.versions if is_whole else NO_TEXTS,
            depends_on=self.depends_on,
            groups=self.groups,
            columns={name: column.astype("<i4").tobytes() for name, column in self.columns.items()}
            if is_whole
            else {},
            host_aliases=self.aliases.of_hosts.held,
            service_aliases=self.aliases.of_services.held,
            gone=self.gone,
            tenants_by_label=self.tenants_by_label,
            instance_versions=cast(TextColumn, self.instance_versions) if is_whole else NO_TEXTS,
            listing=np.flatnonzero(self.listed.flags).tolist() if is_whole else [],
            unready_hosts=self.unready_hosts,
            protected=self.protected,
            rollouts=self.rollouts,
            templates=self.templates,
            version_by_label=self.version_by_label,
            former=self.former.epochs,
            namespaces=self.namespaces,
            unconfirmed=self.unconfirmed,
            unlisted=self.unlisted,
            redundant=self.redundant,
            pools=self.pools,
            leavers=list(self.leavers.all.values()),
            labels=self.labels,
        )

    def columns_of(self, of: Subject) -> Columns:
        """Returns all that is stored for each slot of one sort."""
        catalog, columns = (
            self.catalog,
            {name: self.columns[name] for name, sort in COLUMNS.items() if sort == of},
        )
        others: dict[Subject, Columns] = {
            "host": {"hosts": catalog.hosts, "racks": self.racks},
            "tenant": {"tenants": catalog.tenants},
            "service": {"services": catalog.services, "versions": self.versions, "lists": self.listed.flags},
            "instance": {
                **{f"instance_{owner}s": column for owner, column in catalog.instances.items()},
                "instance_ids": catalog.instance_ids,
                "instance_versions": self.instance_versions,
            },
        }
        return {**columns, **others[of], f"{of} retired": self.slots.retired_at[of]}

    def complete_snapshots(self) -> None:
        """Call it before many slots are written at once, or any are added."""
        for log in self.undo_logs.values():
            log.complete()

    def follow_growth(self) -> None:
        self._lengthen_columns()
        size = self.catalog.subjects
        for of, instances in self.instances.items():
            instances.lengthen(size(of))
        self.tenants_services.lengthen(size("tenant"))
        self._place()

    def _lengthen_columns(self) -> None:
        size = self.catalog.subjects
        self.racks.lengthen(size("host"))
        self.versions.lengthen(size("service"))
        self.instance_versions.lengthen(size("instance"))
        for of, slots in self.targets.items():
            slots.lengthen(size(of))
        self.moves.lengthen(size("service"))
        self.listed.lengthen(size("service"))
        self.may_have_extras += bytes(size("service") - len(self.may_have_extras))
        for name, column in self.columns.items():
            self.columns[name] = lengthened_in_place(column, size(COLUMNS[name]), BLANK)
        # Views of four columns, which are quicker than NumPy for one item.
        self.ranks, self.readiness = self.columns["rank"].data, self.columns["ready"].data
        self.service_groups, self.service_tenants = self.columns["group"].data, self.columns["tenant"].data

    def _index(self) -> None:
        instances, services, size = self.live("instance"), self.live("service"), self.catalog.subjects
        self.instances = {
            of: Adjacency(instances, its[instances], size(of)) for of, its in self.catalog.instances.items()
        }
        """By service and by host."""
        self.tenants_services = Adjacency(services, self.columns["tenant"][services], size("tenant"))
        self.shares_host: NDArray[np.bool_] = np.zeros(0, np.bool_)
        """By instance: whether its service has another on the same host."""
        self.serving_hosts: Numbers = np.zeros(0, np.int64)
        """By service: how many hosts have a ready instance of it. The hosts themselves may not be ready."""
        self._place()
        self.placement.survey()

    def _place(self) -> None:
        size, owners = self.catalog.subjects, self.catalog.instances
        self.shares_host = lengthened_in_place(self.shares_host, size("instance"))
        self.serving_hosts = lengthened_in_place(self.serving_hosts, size("service"))
        self.placement = Placement(
            (self.instances["service"], self.instances["host"]),
            (owners["service"], owners["host"]),
            self.columns["ready"],
            self.shares_host,
            self.serving_hosts,
        )
        self.slots.instances.attach(self.placement, self.columns["rank"], self.columns["ready"])

    # Targets

    def live(self, of: Subject) -> Numbers:
        return np.flatnonzero(self.are_live(of))

    def are_live(self, of: Subject, slots: Numbers | slice = _ALL) -> NDArray[np.bool_]:
        column = {"instance": "rank", "service": "group"}.get(of) or f"{of} owner"
        are_live: NDArray[np.bool_] = self.columns[column][slots] != BLANK
        return are_live

    def rack_of(self, host: str) -> str:
        return self.racks[self.targets["host"][host]]

    def version_of(self, service: str) -> str:
        return self.versions[self.targets["service"][service]]

    def is_protected(self, of: Target, name: str) -> bool:
        return name in self.protected[of]

    def labels_of(self, of: Target, name: str) -> dict[str, str]:
        """All that a `select` can match. A target that has left has only `id`."""
        labels, slot = {**self.labels[of].get(name, {}), "id": name}, self.targets[of].get(name)
        if slot is not None and of == "host":
            labels["rack"] = self.racks[slot]
        elif slot is not None and of == "service":
            labels["tenant"] = self.catalog.tenants[self.columns["tenant"].item(slot)]
            labels["group"] = self.groups[self.columns["group"].item(slot)]
        return labels

    def deciders(self, of: Target) -> tuple[Numbers, Numbers]:
        """By slot: the group that reasons about it, and the one that seconds it. They may be the same."""
        columns = self.columns
        return (
            (columns["group"],) * 2 if of == "service" else (columns[f"{of} owner"], columns[f"{of} second"])
        )

    @cached_property
    def dependants(self) -> dict[str, set[int]]:
        """By the id of a service that others depend on. Only replicas ask, so the gate never builds it."""
        found: dict[str, set[int]] = {}
        for service, names in self.depends_on.items():
            for name in names:
                found.setdefault(name, set()).add(service)
        return found

    def set_depends_on(self, service: int, names: tuple[str, ...]) -> None:
        if (old := self.depends_on.get(service, ())) == names:
            return
        if names:
            self.depends_on[service] = names
        else:
            del self.depends_on[service]
        if "dependants" in self.__dict__:
            for name in set(old):
                self.dependants[name].remove(service)
                if not self.dependants[name]:
                    del self.dependants[name]
            for name in names:
                self.dependants.setdefault(name, set()).add(service)

    def services_of(self, of: Target, target: str) -> Numbers:
        """The slots of the services that an action on a target touches, each once."""
        slot = self.targets[of].get(target)
        if slot is None or of == "service":
            return _NONE if slot is None else np.array([slot])
        if of == "tenant":
            return self.tenants_services.of(slot)
        return self._services_among(self.instances["host"].of(slot))

    def services_served_by(self, host: str) -> Numbers:
        """The slots of those that have a ready instance there."""
        return self._services_among(self.ready_among(self.instances["host"].of(self.targets["host"][host])))

    def _services_among(self, instances: Numbers) -> Numbers:
        """Of one host's instances, which are too few for NumPy's sort to pay."""
        return np.array(sorted(set(self.catalog.instances["service"].take(instances).tolist())), np.int64)

    # Instances

    def lists_instances(self, service: int) -> bool:
        return service in self.listed

    def is_listed(self, instance: int) -> bool:
        """Whether it has an id. If not, it is an entry of its service's `hosts`."""
        return self.catalog.instance_ids.is_set(instance)

    def instance_version(self, instance: int) -> str | None:
        return self.instance_versions[instance]

    def is_ready(self, instance: int) -> bool:
        """By its own account. Its host may not be."""
        return self.readiness[instance] == 1

    def ready_among(self, instances: Numbers) -> Numbers:
        ready: Numbers = instances[self.columns["ready"].take(instances) == 1]
        return ready

    def on_unready_hosts(self, instances: Numbers) -> Numbers:
        """Returns those among them. Its cost does not grow with the number of such hosts."""
        hosts = self.catalog.hosts.take(self.catalog.instances["host"].take(instances))
        found: Numbers = instances[np.fromiter(map(self.unready_hosts.__contains__, hosts), np.bool_)]
        return found

    def census(self, service: int) -> Census:
        if (census := self.censuses.get(service)) is None:
            census = self.censuses[service] = self._count(service)
        return census

    def _count(self, service: int) -> Census:
        instances, versions, ready = self.instances["service"], self.instance_versions, self.readiness
        if service not in self.listed:
            return census_of_one(None, instances.counts.item(service), self.serving_hosts.item(service))
        return recounted(
            NO_INSTANCES, [(versions[slot], 1, ready[slot]) for slot in instances.list_of(service)]
        )

    def slots_by_id(self, service: int) -> dict[str, int]:
        """Returns its listed instances, in their order. `with_id` finds one of them far sooner."""
        ids = self.catalog.instance_ids
        return {ids[slot]: slot for slot in self.ranked(service)} if service in self.listed else {}

    def with_id(self, service: int, id_: str) -> int | None:
        return self.slots.instances.find_live(service, id_) if id_ else None

    def instance(self, service: str, host: str | None, id_: str | None = None) -> int | None:
        """The one that an event with these names is about. None if there is none, or if several could be."""
        if id_ and (slot := self.targets["service"].get(service, BLANK)) in self.listed:
            found = self.with_id(slot, id_)
            return found if found is None or not host or self._host_of(found) == host else None
        there = self._instances_at(service, host or "")
        return there[0] if len(there) == 1 else None

    def ids_at(self, service: str, host: str) -> list[str]:
        """Of a service's listed instances on a host."""
        return list(
            filter(None, map(self.catalog.instance_ids.__getitem__, self._instances_at(service, host)))
        )

    def _instances_at(self, service: str, host: str) -> list[int]:
        slot, on = self.targets["service"].get(service), self.targets["host"].get(host)
        if slot is None or on is None:
            return []
        by_service, by_host, catalog = self.instances["service"], self.instances["host"], self.catalog
        if by_service.counts.item(slot) < by_host.counts.item(on):
            return [one for one in by_service.list_of(slot) if catalog.instance_hosts[one] == on]
        return [one for one in by_host.list_of(on) if catalog.instance_services[one] == slot]

    def instances_of(self, of: Target, slot: int) -> Numbers:
        if of != "tenant":
            return self.instances[of].of(slot)
        return np.concatenate(
            [_NONE, *map(self.instances["service"].of, self.tenants_services.of(slot).tolist())]
        )

    def ranked(self, service: int) -> list[int]:
        """Its instances, in the order in which they were given."""
        return sorted(self.instances["service"].list_of(service), key=self.ranks.__getitem__)

    # Aliases. Each answer is None for a subject that is not in the inventory.

    def host_aliases(self, host: str) -> tuple[str, ...] | None:
        return tuple(self.aliases.of_hosts.held.get(host, ())) if host in self.targets["host"] else None

    def service_aliases(self, service: str) -> dict[str, str] | None:
        """Every name of its instances, their ids too, with the host."""
        if service not in self:
            return None
        held, names = self.aliases.of_services.held, {}
        for id_, slot in self.slots_by_id(self.targets["service"][service]).items():
            names[id_] = self._host_of(slot)
            names.update(held.get(slot, {}))
        return names | held.get(service, {})

    def instance_aliases(self, service: str) -> dict[str, str] | None:
        """Every name of its listed instances, with the id."""
        if service not in self:
            return None
        held, listed = self.aliases.of_services.held, self.slots_by_id(self.targets["service"][service])
        return {alias: id_ for id_, slot in listed.items() for alias in (id_, *held.get(slot, ()))}

    def service_owning(self, owner: str | int) -> str:
        """The id of the service that is an alias's owner, or has it as an instance."""
        catalog = self.catalog
        return owner if isinstance(owner, str) else catalog.services[catalog.instance_services[owner]]

    def has_name(self, slot: int, service: str, name: str) -> bool:
        """Whether the service in this slot has the name as an alias, or as an instance's id or alias."""
        owner = self.aliases.of_services.owner_of.get(name)
        if owner == service or (isinstance(owner, int) and self.catalog.instance_services[owner] == slot):
            return True
        return self.with_id(slot, name) is not None

    def instance_called(self, service: str, name: str) -> tuple[str | None, str | None]:
        """What `service_aliases` and `instance_aliases` say of one name: its host and its id."""
        owners, service_slot = self.aliases.of_services, self.targets["service"][service]
        slot, owner = self.with_id(service_slot, name), owners.owner_of.get(name)
        if slot is None and isinstance(owner, int) and self.catalog.instance_services[owner] == service_slot:
            slot = owner
        host, id_ = (None, None) if slot is None else (self._host_of(slot), self.catalog.instance_ids[slot])
        return owners.held.get(service, {}).get(name, host), id_

    # The inventory, as it was given

    def __getitem__(self, name: str) -> Service:
        slot = self.targets["service"][name]
        instances = tuple(map(self._instance, self.ranked(slot))) if slot in self.listed else None
        hosts = tuple(map(self._host_of, self.ranked(slot))) if instances is None else hosts_of(instances)
        group, tenant = (
            self.groups[self.service_groups[slot]],
            self.catalog.tenants[self.service_tenants[slot]],
        )
        extras = dict(zip(EXTRAS, self.extras(slot), strict=True))
        return Service(name, group, tenant, hosts, self.versions[slot], instances=instances, **extras)

    def extras(self, slot: int) -> tuple[Any, ...]:
        """Returns a service's `EXTRAS`."""
        name = self.catalog.services[slot]
        return (
            self.depends_on.get(slot, ()),
            dict(self.aliases.of_services.held.get(name, ())),
            self.gone.get(slot, ()),
            name in self.protected["service"],
            self.rollouts.get(slot),
            self.templates.get(slot, {}),
            slot in self.version_by_label,
            self.namespaces.get(slot),
            slot in self.unconfirmed,
            name in self.unlisted["service"],
            slot in self.redundant,
            self.labels["service"].get(name, {}),
            self.pools.get(slot),
        )

    def _instance(self, slot: int) -> Instance:
        id_, aliases = self.catalog.instance_ids[slot], tuple(self.aliases.of_services.held.get(slot, ()))
        return Instance(id_, self._host_of(slot), self.instance_versions[slot], self.is_ready(slot), aliases)

    def _host_of(self, instance: int) -> str:
        return self.catalog.hosts[self.catalog.instance_hosts[instance]]

    def __contains__(self, name: object) -> bool:
        return name in self.targets["service"]

    def __iter__(self) -> Iterator[str]:
        return iter(self.targets["service"])

    def __len__(self) -> int:
        return len(self.targets["service"])

    def host(self, name: str) -> Host:
        return Host(
            name,
            self.rack_of(name),
            self.host_aliases(name) or (),
            ready=name not in self.unready_hosts,
            protected=name in self.protected["host"],
            unlisted=name in self.unlisted["host"],
            labels=self.labels["host"].get(name, {}),
        )

    def tenant(self, name: str) -> Tenant:
        return Tenant(
            name,
            by_label=name in self.tenants_by_label,
            protected=name in self.protected["tenant"],
            unlisted=name in self.unlisted["tenant"],
            labels=self.labels["tenant"].get(name, {}),
        )

    def inventory(self) -> Inventory:
        hosts, tenants = map(self.host, self.targets["host"]), map(self.tenant, self.targets["tenant"])
        return Inventory(list(hosts), list(tenants), list(self.values()))


def shared(labels: Mapping[str, str]) -> dict[str, str]:
    """In order of name, with one copy of each text, since most targets of a fleet have the same ones."""
    return {sys.intern(name): sys.intern(labels[name]) for name in sorted(labels)}


@lru_cache(4096)
def census_of_one(version: str | None, total: int, ready: int) -> Census:
    """Of instances that all have one version."""
    return {version: Count(total, ready)} if total else NO_INSTANCES


def recounted(census: Census, changes: list[tuple[str | None, int, int]]) -> Census:
    """Each change is an instance's version, whether it came (1) or went (-1), and whether it is ready."""
    counts: dict[str | None, tuple[int, int]] = {**census}
    for version, change, is_ready in changes:
        total, ready = counts.pop(version, (0, 0))
        if total + change:
            counts[version] = total + change, ready + change * is_ready
    if len(counts) == 1:
        version, (total, ready) = counts.popitem()
        return census_of_one(version, total, ready)
    # In order, so that it reads the same whether it was kept up or counted after a restore.
    result: dict[str | None, Count] = {None: Count(*counts.pop(None))} if None in counts else {}
    for version, (total, ready) in sorted(counts.items()):
        result[version] = Count(total, ready)
    return result


def distinct(numbers: Numbers) -> Numbers:
    """As `np.unique`, with less overhead."""
    ordered = np.sort(numbers)
    is_first = np.ones(len(ordered), np.bool_)
    is_first[1:] = ordered[1:] != ordered[:-1]
    firsts: Numbers = ordered[is_first]
    return firsts


_NONE = np.zeros(0, np.int64)
