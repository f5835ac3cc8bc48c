"""A policy and an inventory, compiled for look-up. Immutable: a change makes a new `World`."""

from collections.abc import Collection, Iterator
from functools import cached_property
from typing import NamedTuple, cast

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.errors import InvalidInput
from galewatch.policy.catalog import STRAY, Catalog, Numbers
from galewatch.policy.inventory import Inventory, PackedInventory
from galewatch.policy.layout import Layout
from galewatch.policy.schema import HoldDown, Policy, Premise, Target, share_of

SERIES_MAX = 30_000_000
BRIEFS_PER_GROUP = 4
"""How many are kept for reuse: enough for a storm."""


class Need(NamedTuple):
    """An action that a target may need. Slots, votes and reasoning are all about one of these."""

    kind: str
    target: str


class Brief(msgspec.Struct, frozen=True, gc=False):
    """What the world says about one need. An incident asks for it dozens of times."""

    key: str
    """Of its target."""
    deciders: list[str]
    premises: list[tuple[Premise, list[int], int]]
    """Each premise, the series that it is about, and how many of them must agree with it."""


def target_key(of: Target, target: str) -> str:
    """A host and a tenant may share an id."""
    return f"{of}:{target}"


def split_key(key: str) -> tuple[Target, str]:
    of, _, target = key.partition(":")
    return cast(Target, of), target


class World:
    def __init__(
        self, policy: Policy, inventory: Inventory | PackedInventory, catalog: Catalog, packed: bytes = b""
    ) -> None:
        self.policy, self.catalog = policy, catalog
        self.packed = packed or zstandard.compress(msgspec.msgpack.encode((policy, inventory, catalog)), 1)
        layout = self.services = Layout(inventory, catalog)
        self.rack_of, self.racks, self.groups = layout.rack_of, layout.racks, layout.groups
        self._service_groups = layout.service_groups
        self._instances, self._instance_subjects = layout.instances, layout.instance_subjects
        self.targets = layout.targets
        """Each target in the inventory, with its number in the catalog."""
        self.deploy_signal = next((name for name, s in policy.signals.items() if s.role == "deploy"), None)
        self.deploys_matter_s = max(
            (action.reverts_deploy_within_s or 0 for action in policy.actions.values()), default=0
        )
        self.hold_down_s = max(
            (r.seconds for r in policy.rules.values() if isinstance(r, HoldDown)), default=0
        )
        self.undos = {action.undoes: kind for kind, action in policy.actions.items() if action.undoes}
        """For each kind that stays in force until it is undone: its undo."""
        self._index_series()
        self._owners = {kind: self._choose_owners(kind, turn) for turn, kind in enumerate(policy.actions)}
        self._seconds = {
            kind: self._choose_seconds(kind, turn)
            for turn, (kind, action) in enumerate(policy.actions.items())
            if action.second_group and len(self.groups) > 1
        }
        self._kinds_reading = {
            signal: [kind for kind in policy.actions if signal in self.signals_of(kind)]
            for signal in policy.signals
        }
        self._briefs: dict[Need, Brief] = {}

    @classmethod
    def empty(cls) -> "World":
        """Before the log's first policy."""
        return cls(Policy(1, {}, {}, {}), Inventory([], [], []), Catalog())

    @classmethod
    def unpack(cls, packed: bytes) -> "World":
        parts = msgspec.msgpack.decode(
            zstandard.decompress(packed), type=tuple[Policy, PackedInventory, Catalog]
        )
        return cls(*parts, packed)

    def edited(self, policy: Policy, inventory: Inventory) -> "World":
        """The next version. It is refused if its tables would not fit a machine."""
        catalog = self.catalog.extended(policy, inventory)
        if catalog.size > SERIES_MAX:
            cause = f"its signals and subjects would make {catalog.size:,} series"
            raise InvalidInput(f"policy: {cause}, and the limit is {SERIES_MAX:,}")
        return World(policy, inventory, catalog)

    @property
    def inventory(self) -> Inventory:
        """Decoded at each use, since it outweighs everything else here."""
        only = tuple[msgspec.Raw, Inventory, msgspec.Raw]
        inventory: Inventory = msgspec.msgpack.decode(zstandard.decompress(self.packed), type=only)[1]
        return inventory

    # Series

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

    def series_about(self, signal: str, of: Target, target: str) -> list[int]:
        """A target's one series of a signal, or one for each of its instances."""
        subject = self.targets[of].get(target)
        declared = self.policy.signals.get(signal)
        if subject is None or declared is None or declared.of not in (of, "instance"):
            return []
        if declared.of == of:
            return [self.series[signal].item(subject)]
        series: list[int] = self.series[signal].take(self._instances[of].of(subject)).tolist()
        return series

    def instances_of(self, service: str) -> list[int]:
        """Their catalog numbers, by which `series` is indexed."""
        subject = self.targets["service"].get(service)
        instances: list[int] = [] if subject is None else self._instances["service"].of(subject).tolist()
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

    @cached_property
    def present(self) -> NDArray[np.bool_]:
        """For each series: whether the policy declares its signal, and the inventory has its subject."""
        subjects: dict[str, Numbers] = {
            of: np.fromiter(its.values(), np.int64) for of, its in self.targets.items()
        }
        subjects["instance"] = self._instances["service"].items
        present = np.zeros(self.catalog.size, np.bool_)
        for signal, declared in self.policy.signals.items():
            present[self.series[signal][subjects[declared.of]]] = True
        return present

    def series_named(self, signal: str, service: str | None, host: str | None, tenant: str | None) -> int:
        """The series of an event that may name more than its signal needs. Slow, so only for strays."""
        declared = self.policy.signals.get(signal)
        if declared is None:
            return STRAY
        if declared.of == "instance":
            candidates = self.series_about(signal, "service", service or "")
            return next((series for series in candidates if self.subject_name(series, "host") == host), STRAY)
        name = {"service": service, "host": host, "tenant": tenant}[declared.of]
        return next(iter(self.series_about(signal, declared.of, name or "")), STRAY)

    # Needs

    def signals_of(self, kind: str) -> list[str]:
        """Every signal that bears on an action."""
        action = self.policy.actions[kind]
        signals = [self.policy.conditions[premise.condition].signal for premise in action.when]
        signals += [caution.fact for caution in action.unless if caution.fact]
        if action.reverts_deploy_within_s and self.deploy_signal:
            signals.append(self.deploy_signal)
        return signals

    def brief(self, need: Need) -> Brief | None:
        """None if the policy has no such action, or the inventory no such target."""
        if brief := self._briefs.get(need):
            return brief
        kind, target = need
        action = self.policy.actions.get(kind)
        if action is None or (subject := self.targets[action.target].get(target)) is None:
            return None
        premises = []
        for premise in action.when:
            about = self.series_about(self.policy.conditions[premise.condition].signal, action.target, target)
            premises.append((premise, about, share_of(premise.on_more_than, len(about)) + 1))
        deciders = [self.groups[numbers.item(subject)] for numbers in self._deciders(kind)]
        if len(self._briefs) >= BRIEFS_PER_GROUP * len(self.groups):
            self._briefs.clear()
        brief = self._briefs[need] = Brief(target_key(action.target, target), deciders, premises)
        return brief

    def key_of(self, need: Need) -> str:
        return target_key(self.policy.actions[need.kind].target, need.target)

    def knows(self, need: Need) -> bool:
        action = self.policy.actions.get(need.kind)
        return action is not None and need.target in self.targets[action.target]

    def needs_reading(self, series: int) -> Iterator[Need]:
        for kind in self._kinds_reading.get(self.signal_of(series) or "", ()):
            need = Need(kind, self.subject_name(series, self.policy.actions[kind].target))
            if self.knows(need):
                yield need

    def needs_on(self, of: Target, target: str) -> list[Need]:
        if target not in self.targets[of]:
            return []
        return [Need(kind, target) for kind, action in self.policy.actions.items() if action.target == of]

    def services_of(self, of: Target, target: str) -> Numbers:
        """The catalog numbers of the services that an action on a target touches, each once."""
        subject = self.targets[of].get(target)
        if of == "service" or subject is None:
            return np.array([] if subject is None else [subject], np.int64)
        services = self._instance_subjects["service"].take(self._instances[of].of(subject))
        return services if of == "host" else np.unique(services)

    def named(self, of: Target, numbers: Numbers) -> Iterator[str]:
        return map(self.catalog.names(of).__getitem__, numbers.tolist())

    def host_counts(self) -> Numbers:
        """By service."""
        return np.diff(self._instances["service"].starts)

    # Groups

    def owner(self, need: Need) -> str:
        """The group whose replicas reason about a need."""
        return self.deciders(need)[0]

    def deciders(self, need: Need) -> list[str]:
        """Its owner, and then the group that helps when time is short, if the policy wants one."""
        brief = self.brief(need)
        if brief is None:
            raise KeyError(need)
        return brief.deciders

    def _deciders(self, kind: str) -> list[Numbers]:
        return [self._owners[kind], self._seconds[kind]] if kind in self._seconds else [self._owners[kind]]

    def readers(self) -> Iterator[tuple[Numbers, Numbers]]:
        """Pairs of equally long arrays: series, and the number of a group that reads each."""
        for signal, declared in self.policy.signals.items():
            if declared.of == "instance":
                yield self.series[signal], self._service_groups[self._instance_subjects["service"]]
            elif declared.of == "service":
                yield self.series[signal], self._service_groups
            elif not self._kinds_reading[signal]:
                # A later policy may ask about it, and should not have to read the whole log again.
                yield self.series[signal], np.arange(len(self.series[signal])) % len(self.groups)
            for kind in self._kinds_reading[signal]:
                of = self.policy.actions[kind].target
                for owners in self._deciders(kind) if of != "service" else ():
                    by_instance = declared.of == "instance"
                    yield self.series[signal], owners[self._instance_subjects[of]] if by_instance else owners

    def series_read_by(self, groups: Collection[str]) -> NDArray[np.bool_]:
        chosen = self._chosen(groups)
        mask = np.zeros(self.catalog.size, np.bool_)
        for series, readers in self.readers():
            mask[series[chosen[readers]]] = True
        return mask

    def _chosen(self, groups: Collection[str]) -> NDArray[np.bool_]:
        wanted = set(groups)
        return np.array([group in wanted for group in self.groups])

    # Construction

    def _index_series(self) -> None:
        catalog, signals = self.catalog, self.policy.signals
        self._signal_names: list[str | None] = [None, *signals]
        self.series_signal = np.zeros(catalog.size, np.int16)
        self._series_subject = np.zeros(catalog.size, np.int32)
        self.series = {name: np.zeros(catalog.subjects(s.of), np.int64) for name, s in signals.items()}
        """For each signal, its series by subject number."""
        for block, first in zip(catalog.blocks, catalog.starts.tolist(), strict=False):
            if block.signal in signals and signals[block.signal].of == block.of:
                numbers = np.arange(first, first + block.stop - block.start)
                self.series[block.signal][block.start : block.stop] = numbers
                self.series_signal[numbers] = self._signal_names.index(block.signal)
                self._series_subject[numbers] = np.arange(block.start, block.stop)
        self.is_deploy = np.zeros(catalog.size, np.bool_)
        if self.deploy_signal:
            self.is_deploy[self.series[self.deploy_signal]] = True
        deploys = np.flatnonzero(self.is_deploy)
        self._deploy_bounds = deploys.min(initial=catalog.size), deploys.max(initial=0)

    def _choose_owners(self, kind: str, turn: int) -> Numbers:
        """A service's own group; for a host or tenant, one of the groups that have a service there.

        Kinds take turns, which spreads the work, so a drain and its undrain usually come from different
        groups.
        """
        of = self.policy.actions[kind].target
        if of == "service":
            return self._service_groups
        instances = self._instances[of]
        counts = np.diff(instances.starts)
        owners = np.arange(len(counts)) % len(self.groups)
        used = np.flatnonzero(counts)
        chosen = instances.items[instances.starts[used] + (used + turn) % counts[used]]
        owners[used] = self._service_groups[self._instance_subjects["service"][chosen]]
        return owners

    def _choose_seconds(self, kind: str, turn: int) -> Numbers:
        """The group whose turn is next, which tends to read the series already. Never the owner."""
        owners, following = self._owners[kind], self._choose_owners(kind, turn + 1)
        return np.where(following != owners, following, (owners + 1) % len(self.groups))
