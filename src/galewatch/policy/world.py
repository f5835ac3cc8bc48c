"""A policy and an inventory, compiled for look-up.

A patch changes a world in place. A new policy makes a new world, which takes over the old one's topology.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.capture import as_array, compressed
from galewatch.errors import InvalidInput
from galewatch.native.arenas import lengthened_in_place
from galewatch.policy.caps import rules_in_force
from galewatch.policy.catalog import (
    STRAY,
    SUBJECTS,
    Catalog,
    Names,
    Numbers,
    SeriesBlock,
)
from galewatch.policy.inventory import Inventory, Patch, decode_patch
from galewatch.policy.items import always_labelled_signals, itemised_signals, sources_of
from galewatch.policy.patching.checks import check_references, slots_wanted
from galewatch.policy.patching.departures import follow_departures
from galewatch.policy.patching.epochs import begin_epoch, free_slots
from galewatch.policy.patching.first import FirstPatcher
from galewatch.policy.patching.instances import list_targets
from galewatch.policy.patching.patcher import Patcher
from galewatch.policy.schema import HoldDown, Policy, Subject, Target
from galewatch.policy.slots import NO_CHOICES, Numbering
from galewatch.policy.snapshot import capture_topology
from galewatch.policy.topology import ClosedEpoch, StoredTopology, Topology, Touched
from galewatch.policy.verbs import DRAIN, switch_of, twins_of

SERIES_MAX, SERIES_PER_SLOT_MAX = 30_000_000, 8
"""The catalog may have the first number of series, or the second for each of its slots, whichever is more."""
SLOTS_MAX = 250_000_000
"""Slots and series are often kept in 32 bits."""
_MARKED_SINGLY_MAX = 32
_SERIES_TABLES = (
    "_signal_names",
    "series_signal",
    "_series_subject",
    "series",
    "present",
    "is_deploy",
    "_deploy_bounds",
    "_presence",
    "_series_about",
)


class Need(NamedTuple):
    """An action that a target may need. Slots, votes and reasoning are all about one of these."""

    kind: str
    target: str


def target_key(of: Target, target: str) -> str:
    """A host and a tenant may share an id."""
    return f"{of}:{target}"


def split_key(key: str) -> tuple[Target, str]:
    of, _, target = key.partition(":")
    return of, target  # type: ignore[return-value]


class Edit(NamedTuple):
    """A policy, a patch or both, that the gate accepted. The policy takes effect first."""

    position: int
    time: float
    policy: Policy | None
    encoded_patch: bytes
    """Its MessagePack, which most readers pass on unopened. It is empty if there is no patch."""

    @property
    def patch(self) -> Patch | None:
        """It is decoded each time."""
        return decode_patch(self.encoded_patch) if self.encoded_patch else None


class Needs:
    """The actions that a policy declares, and the targets on which they can be taken."""

    def __init__(self, policy: Policy, targets: Mapping[Target, Mapping[str, int]]) -> None:
        self.policy, self.targets, self.rules = policy, targets, rules_in_force(policy)
        self.hold_down_s = max(
            (r.seconds for r in policy.rules.values() if isinstance(r, HoldDown) and not r.actions), default=0
        )
        """The longest of those that hold for every kind."""
        self.undos = {action.undoes: kind for kind, action in policy.actions.items() if action.undoes}
        """For each kind that stays in force until it is undone: its undo."""
        self.taking_out = {kind for kind, action in policy.actions.items() if action.takes_host_out}
        """The kinds that take a host out of service."""
        drains = dict.fromkeys(self.taking_out & self.undos.keys(), DRAIN)
        effects = {kind: switch_of(kind, one) or drains.get(kind) for kind, one in policy.actions.items()}
        self.rivals = {
            kind: [other for other, its in effects.items() if its == effect and other != kind]
            for kind, effect in effects.items()
            if effect
        }
        """For each kind that drains or throttles: the others that do. The undo of any one lifts them all."""
        self.twins = {kind: twins_of(kind, policy.actions) for kind in policy.actions}
        self.waiting_undos = {
            name: undos
            for kind, rivals in self.rivals.items()
            if (undos := [self.undos[one] for one in rivals if one in self.undos])
            for name in (kind, self.undos.get(kind, kind))
        }
        """For such a kind and for its undo: its rivals' undos, which wait for its symptom."""
        self.lasting = self.undos.keys() | self.rivals.keys()
        """The kinds that leave their target in a state, such as drained, until something undoes that."""
        self.next_steps = {action.after: kind for kind, action in policy.actions.items() if action.after}
        self.steps = {*self.next_steps, *self.next_steps.values()}
        """Of all ladders."""
        self.patient = self.steps | {
            kind for kind, one in policy.actions.items() if one.settles_s is not None
        }
        """The kinds that are not taken again while the last one awaits its outcome."""
        sources = {
            kind: sources_of(policy.actions[one.undoes or kind]) for kind, one in policy.actions.items()
        }
        self.sources = {kind: its for kind, its in sources.items() if its}
        """For each kind that has items: the label behind each parameter that an item fills in."""
        self.itemised_signals, self.always_labelled = (
            itemised_signals(policy),
            always_labelled_signals(policy),
        )
        self.closely_judged = self.patient | self.sources.keys()
        """The kinds whose outcomes lead to pages or further actions, and so must be prompt."""
        self._kinds_on = {of: [k for k, a in policy.actions.items() if a.target == of] for of in targets}

    def key_of(self, need: Need) -> str:
        return target_key(self.policy.actions[need.kind].target, need.target)

    def knows(self, need: Need) -> bool:
        action = self.policy.actions.get(need.kind)
        return action is not None and need.target in self.targets[action.target]

    def needs_on(self, of: Target, target: str) -> list[Need]:
        if target not in self.targets[of]:
            return []
        return [Need(kind, target) for kind in self._kinds_on[of]]

    def needs_on_all(self, targets: Collection[tuple[Target, str]]) -> Iterator[Need]:
        """Also of targets that are not in the inventory."""
        return (Need(kind, target) for of, target in targets for kind in self._kinds_on[of])


class World(Needs):
    def __init__(
        self, policy: Policy, topology: Topology, version: int = 0, old: "World | None" = None
    ) -> None:
        """The tables of series are taken over from an `old` world that has the same signals."""
        super().__init__(policy, topology.targets)
        self.topology, self.catalog, self.groups = topology, topology.catalog, topology.groups
        self.version = version
        """Counts the times that the policy or the whole inventory was replaced. A patch leaves it alone."""
        self.deploy_signal = next((name for name, s in policy.signals.items() if s.role == "deploy"), None)
        self._kinds_reading = {
            signal: [kind for kind in policy.actions if signal in self.signals_of(kind)]
            for signal in policy.signals
        }
        if old and list(old.policy.signals.items()) == list(policy.signals.items()):
            self.__dict__.update({name: old.__dict__[name] for name in _SERIES_TABLES})
        else:
            self._index_series()

    @classmethod
    def empty(cls) -> "World":
        """Before the log's first policy."""
        return cls(Policy(1, {}, {}, {}), Topology(StoredTopology.of(Catalog())))

    @classmethod
    def of(cls, policy: Policy, inventory: Inventory, catalog: Catalog | None = None) -> "World":
        """Whatever a given `catalog` names keeps its numbers. The world takes it over."""
        world = cls(Policy(1, {}, {}, {}), Topology(StoredTopology.of(catalog or Catalog()))).with_policy(
            policy
        )
        patch = Patch(inventory.hosts, inventory.tenants, inventory.services)
        world.check(policy, patch)
        world._apply(patch, 0, Numbering(added=world.topology.slots.lacking_for(inventory)))
        return world

    def pack(self) -> bytes:
        return self.pack_later()()

    def pack_later(self) -> Callable[[], bytes]:
        """As of now. Call the result once, on any thread, while patches go on."""
        policy, version = ([msgspec.msgpack.encode(one)] for one in (self.policy, self.version))
        content = as_array([policy, capture_topology(self.topology), version])
        return lambda: compressed(content)

    @classmethod
    def unpack(cls, packed: bytes) -> "World":
        policy, stored, version = msgspec.msgpack.decode(
            zstandard.decompress(packed), type=tuple[Policy, StoredTopology, int]
        )
        return cls(policy, Topology(stored), version)

    # Edits. Each takes effect whole, or raises `InvalidInput` and changes nothing.

    def vet(self, patch: Patch, policy: Policy | None = None) -> None:
        """Refuses an edit that could be applied, but that this release does not want.

        `apply` and `with_policy` do not ask, because an edit that another release accepted must stand.
        """
        self.topology.aliases.vet(patch)
        policy = policy or self.policy
        if policy is self.policy and self.topology.slots.has_room_for(patch):
            return
        growth_max = self.topology.slots.growth_max(patch)
        if self._excess(policy, growth_max):
            check_references(self.topology, patch)
            self.vet_growth(policy, self.topology.slots.plan(slots_wanted(self.topology, patch)).added)

    def vet_growth(self, policy: Policy, more: dict[Subject, int]) -> None:
        if cause := self._excess(policy, more):
            raise InvalidInput(cause)

    def _excess(self, policy: Policy, more: dict[Subject, int]) -> str:
        """Says why the catalog may not have so many more slots under a policy, if it may not."""
        slots = sum(map(self.catalog.subjects, SUBJECTS)) + sum(more.values())
        size, limit = self.catalog.size_with(policy, more), max(SERIES_MAX, SERIES_PER_SLOT_MAX * slots)
        if slots > SLOTS_MAX:
            return f"the inventory would need room for {slots:,} subjects, and the limit is {SLOTS_MAX:,}"
        if size > max(limit, self.catalog.size):
            return f"the signals and subjects would make {size:,} series, and the limit is {limit:,}"
        return ""

    def check(self, policy: Policy, patch: Patch) -> None:
        """Every refusal, for a policy that must not take effect unless its patch can."""
        check_references(self.topology, patch)
        self.vet(patch, policy)

    def free_dropped_signals(self, policy: Policy, time: float) -> ClosedEpoch | None:
        """Call it before `with_policy`. It frees the numbers of signals that neither policy declares.

        An epoch costs a stored catalog, and a reused number needs 64 bits. So it waits until they are most.
        """
        catalog = self.catalog
        dropped = {
            block
            for block in catalog.blocks
            if block.signal and not (block.is_declared_in(self.policy) or block.is_declared_in(policy))
        }
        if 2 * sum(block.size for block in dropped) <= sum(one.size for one in catalog.blocks if one.signal):
            return None
        closed = begin_epoch(self.topology, {}, time)
        catalog.free_blocks(dropped)
        return closed

    def with_policy(self, policy: Policy) -> "World":
        """This world can still be read, but the next patch must go to the new one."""
        if policy.signals != self.policy.signals:
            self.catalog.extend(policy, {})
        self.catalog.version += 1
        return World(policy, self.topology, self.version, self)

    def apply(self, patch: Patch, time: float = 0, numbering: Numbering | None = None) -> Touched:
        """`time` is log time. `numbering` is from `Touched`, wherever the same patch was applied before."""
        topology = self.topology
        check_references(topology, patch)
        if numbering is None:
            has_room = topology.slots.has_room_for(patch)
            numbering = NO_CHOICES if has_room else topology.slots.plan(slots_wanted(topology, patch))
        return self._apply(patch, time, numbering)

    def _apply(self, patch: Patch, time: float, numbering: Numbering) -> Touched:
        topology, touched = self.topology, Touched()
        if topology.former.epochs:
            topology.former.expire(time)
        if numbering is not NO_CHOICES:
            touched.grew = bool(numbering.added)
            touched.is_first = numbering.is_founding or (
                touched.grew and self.catalog.is_empty and not numbering.named
            )
            if numbering.freed:
                free_slots(topology, numbering.freed, time, touched)
            if numbering.added:
                self.grow(numbering.added)
            topology.slots.dictate(numbering.named)
        self.apply_in_room(patch, touched, numbering.groups)
        if touched.renamed:
            follow_departures(topology, touched, time)
        if numbering is not NO_CHOICES:
            touched.numbering = replace(numbering, named=tuple(touched.named))
        elif touched.named:
            touched.numbering = Numbering(named=tuple(touched.named))
        return touched

    def grow(self, more: dict[Subject, int]) -> None:
        """Adds so many blank slots, with their series."""
        self.topology.complete_snapshots()
        indexed = set(self.catalog.blocks)
        self.catalog.extend(self.policy, more)
        self.topology.slots.follow_growth(more)
        self.topology.follow_growth()
        self._index_blocks(indexed)

    def apply_in_room(self, patch: Patch, touched: Touched, new_groups: Iterable[str] = ()) -> None:
        """Applies a patch that is known to be right, and for which there are enough blank slots."""
        topology = self.topology
        (FirstPatcher if touched.is_first else Patcher)(topology, touched).apply(patch, new_groups)
        topology.undo_logs["instance"].tidy()
        if not topology.is_brief:
            list_targets(topology, touched)
        joined, left = touched.joined["instance"], touched.left["instance"]
        # Which instance an event is about depends on which are present, so frames must say what they knew.
        if joined or touched.named or touched.grew or touched.is_first or any(map(topology.is_listed, left)):
            self.catalog.version += 1
        self.follow_presence(touched)

    def follow_presence(self, touched: Touched) -> None:
        for of, left in touched.left.items():
            if left or touched.joined[of]:
                self.mark(of, left, touched.joined[of])

    def mark(self, of: Subject, left: list[int], joined: list[int]) -> None:
        """Says which of these subjects' series are present."""
        presence = self._presence
        if len(left) + len(joined) > _MARKED_SINGLY_MAX:
            for table in map(np.asarray, self._series_about[of]):
                self.present[table.take(left)], self.present[table.take(joined)] = False, True
            return
        for series in self._series_about[of]:
            for slot in left:
                presence[series[slot]] = False
            for slot in joined:
                presence[series[slot]] = True

    def changed_kinds(self, old: "World") -> set[str]:
        """Those that are new, gone, or mean something else under this policy. Rules do not count."""

        def meaning(world: World, kind: str) -> object:
            policy = world.policy
            if (action := policy.actions.get(kind)) is None:
                return None
            conditions = [
                [policy.conditions[name] for name in policy.members(one.condition)] for one in action.when
            ]
            return action, conditions, [policy.signals[signal] for signal in world.signals_of(kind)]

        kinds = self.policy.actions.keys() | old.policy.actions.keys()
        return {kind for kind in kinds if meaning(self, kind) != meaning(old, kind)}

    # Series

    @property
    def live_series(self) -> int:
        """The fleet's size. The catalog's also counts spare slots, so it grows with churn alone."""
        return int(np.count_nonzero(self.present))

    def signal_of(self, series: int) -> str | None:
        """None for a series whose signal the policy no longer declares."""
        return self._signal_names[self.series_signal.item(series)]

    def deploys_among(self, series: Numbers) -> Numbers:
        """Their rows. Deploy series lie together, and comparing is far cheaper than looking up."""
        low, high = self._deploy_bounds
        rows = np.flatnonzero((series >= low) & (series <= high))
        return rows[self.is_deploy.take(series.take(rows))]

    def subject_name(self, series: int, of: Target) -> str:
        """The host, tenant or service that a series is about."""
        subject = self._series_subject.item(series)
        if self.policy.signals[self.signal_of(series) or ""].of == "instance":
            subject = (self.catalog.instance_hosts if of == "host" else self.catalog.instance_services)[
                subject
            ]
        return self.catalog.names(of)[subject]

    def subject_of(self, series: int) -> int:
        """The slot of its subject."""
        return self._series_subject.item(series)

    def series_about(self, signal: str, of: Target, target: str) -> list[int]:
        """A target's one series of a signal, or one for each of its instances."""
        subject = self.targets[of].get(target)
        declared = self.policy.signals.get(signal)
        if subject is None or declared is None or declared.of not in (of, "instance"):
            return []
        if declared.of == of:
            return [self.series[signal].item(subject)]
        series: list[int] = self.series[signal].take(self.topology.instances_of(of, subject)).tolist()
        return series

    def instances_of(self, service: str) -> list[int]:
        """Their catalog numbers, by which `series` is indexed."""
        subject = self.targets["service"].get(service)
        instances: list[int] = (
            [] if subject is None else self.topology.instances_of("service", subject).tolist()
        )
        return instances

    def deploy_series_of(self, series: int) -> int:
        """That of the service which a series is about, or `STRAY` if there is none."""
        declared, subject = (
            self.policy.signals.get(self.signal_of(series) or ""),
            self._series_subject.item(series),
        )
        if self.deploy_signal is None or declared is None or declared.of not in ("service", "instance"):
            return STRAY
        service = self.catalog.instance_services[subject] if declared.of == "instance" else subject
        return self.series[self.deploy_signal].item(service)

    def instance_of(self, series: int) -> int:
        """The slot of the instance that a series is about."""
        return self._series_subject.item(series)

    def share_a_host(self, series: Numbers) -> NDArray[np.bool_]:
        """For present series of instances: whether the service has another instance on the same host."""
        return self.topology.shares_host.take(self._series_subject.take(series))

    def series_named(
        self,
        signal: str,
        service: str | None,
        host: str | None,
        tenant: str | None,
        instance: str | None = None,
    ) -> int:
        """The series of an event that may name more than its signal needs. Only for strays."""
        declared = self.policy.signals.get(signal)
        if declared is None:
            return STRAY
        if declared.of == "instance":
            slot = self.topology.instance(service or "", host, instance)
            return STRAY if slot is None else self.series[signal].item(slot)
        name = {"service": service, "host": host, "tenant": tenant}[declared.of]
        return next(iter(self.series_about(signal, declared.of, name or "")), STRAY)

    def names_at(self, series: int, version: int, was_freed: bool) -> Names | None:
        """What a series' subject was called at a version of the catalog, if that is still known."""
        if (signal := self.signal_of(series)) is None or (
            was_freed and self.catalog.block_of(series).freed > version
        ):
            return None
        of, slot = self.policy.signals[signal].of, self._series_subject.item(series)
        return (
            self.topology.former.of(of, slot, version) if was_freed else self.catalog.subject_names(of, slot)
        )

    # Needs

    def signals_of(self, kind: str) -> list[str]:
        """Every signal that bears on an action."""
        action = self.policy.actions[kind]
        names = [name for premise in action.when for name in self.policy.members(premise.condition)]
        signals = [self.policy.conditions[name].signal for name in names]
        signals += [caution.fact for caution in action.unless if caution.fact]
        if action.reverts_deploy_within_s and self.deploy_signal:
            signals.append(self.deploy_signal)
        return signals

    def needs_reading(self, series: int) -> Iterator[Need]:
        for kind in self._kinds_reading.get(self.signal_of(series) or "", ()):
            need = Need(kind, self.subject_name(series, self.policy.actions[kind].target))
            if self.knows(need):
                yield need

    def named(self, of: Target, numbers: Numbers) -> Iterator[str]:
        return iter(self.catalog.names(of).picked(numbers))

    # Groups

    def owner(self, need: Need) -> str:
        """The group whose replicas reason about a need."""
        return self.deciders(need)[0]

    def deciders(self, need: Need) -> list[str]:
        """Its owner, and then the group that helps when time is short, if the policy wants one."""
        action = self.policy.actions[need.kind]
        owners, seconds = self.topology.deciders(action.target)
        slot = self.targets[action.target][need.target]
        owner, second = owners.item(slot), seconds.item(slot)
        if action.second_group and second != owner:
            return [self.groups[owner], self.groups[second]]
        return [self.groups[owner]]

    def reading_rules(self) -> list[tuple[str, Target, int]]:
        """Each signal, a kind of target whose deciders read it, and which of them."""
        return self._reading_rules

    @cached_property
    def _reading_rules(self) -> list[tuple[str, Target, int]]:
        rules: dict[tuple[str, Target, int], None] = {}
        for signal, declared in self.policy.signals.items():
            rules[signal, "service" if declared.of == "instance" else declared.of, 0] = None
            for action in map(self.policy.actions.__getitem__, self._kinds_reading[signal]):
                # A service's second group is on the same worker as its first, so it reads nothing more.
                roles = range(1 + (action.second_group and action.target != "service"))
                rules |= {(signal, action.target, role): None for role in roles}
        return list(rules)

    def readers(self, signals: Collection[str] | None = None) -> Iterator[tuple[Numbers, Numbers]]:
        """Pairs of equally long arrays: present series, and the number of a group that reads each."""
        for signal, of, role in self._reading_rules:
            if signals is not None and signal not in signals:
                continue
            subject, groups = self.policy.signals[signal].of, self.topology.deciders(of)[role]
            live = self.topology.live(subject)
            yield (
                self.series[signal][live],
                groups[self.catalog.instances[of][live] if subject == "instance" else live],
            )

    def readers_of(self, signal: str, slot: int) -> list[int]:
        """As `readers`, for one present subject."""
        is_instance = self.policy.signals[signal].of == "instance"
        return [
            self.topology.deciders(of)[role].item(
                self.catalog.instances[of].item(slot) if is_instance else slot
            )
            for its, of, role in self._reading_rules
            if its == signal
        ]

    def series_read_by(self, groups: Collection[str]) -> NDArray[np.bool_]:
        chosen = self._chosen(groups)
        mask = np.zeros(self.catalog.size, np.bool_)
        for series, readers in self.readers():
            mask[series[chosen[readers]]] = True
        return mask

    def _chosen(self, groups: Collection[str]) -> NDArray[np.bool_]:
        wanted = set(groups)
        return np.array([group in wanted for group in self.groups], np.bool_)

    # Construction

    def _index_series(self) -> None:
        signals = self.policy.signals
        self._signal_names: list[str | None] = [None, *signals]
        self.series_signal: NDArray[np.int16] = np.zeros(0, np.int16)
        self._series_subject: NDArray[np.int32] = np.zeros(0, np.int32)
        self.series: dict[str, Numbers] = {name: np.zeros(0, np.int64) for name in signals}
        """For each signal, its series by subject number."""
        self.present: NDArray[np.bool_] = np.zeros(0, np.bool_)
        """For each series: whether the policy declares its signal, and the inventory has its subject."""
        self.is_deploy: NDArray[np.bool_] = np.zeros(0, np.bool_)
        self._index_blocks(())
        self._mark_the_live()

    def _mark_the_live(self) -> None:
        for name, signal in self.policy.signals.items():
            self.present[self.series[name]] = self.topology.are_live(signal.of)

    def _index_blocks(self, indexed: Collection[SeriesBlock]) -> None:
        """Adds all the catalog's other blocks to the tables. Their series are not present."""
        catalog, signals, size = self.catalog, self.policy.signals, self.catalog.size
        self.series_signal, self._series_subject = (
            lengthened_in_place(self.series_signal, size),
            lengthened_in_place(self._series_subject, size),
        )
        self.present, self.is_deploy = (
            lengthened_in_place(self.present, size),
            lengthened_in_place(self.is_deploy, size),
        )
        self.series = {
            name: lengthened_in_place(its, catalog.subjects(signals[name].of))
            for name, its in self.series.items()
        }
        for block, first in zip(catalog.blocks, catalog.starts.tolist(), strict=False):
            if block not in indexed and block.is_declared_in(self.policy):
                stop = first + block.size
                self.series[block.signal][block.start : block.stop] = np.arange(first, stop)
                self.series_signal[first:stop] = self._signal_names.index(block.signal)
                self._series_subject[first:stop] = np.arange(block.start, block.stop)
                if block.signal == self.deploy_signal:
                    self.is_deploy[first:stop] = True
        deploys = self.series[self.deploy_signal] if self.deploy_signal else np.zeros(0, np.int64)
        self._deploy_bounds = deploys.min(initial=size), deploys.max(initial=0)
        # Views of `present` and `series`, which are quicker than NumPy for one item.
        self._presence = self.present.data
        self._series_about = {
            of: [its.data for name, its in self.series.items() if signals[name].of == of] for of in SUBJECTS
        }
