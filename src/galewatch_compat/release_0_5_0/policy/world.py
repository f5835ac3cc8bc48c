"""A policy and an inventory, compiled for look-up.

A patch changes a world in place. A new policy makes a new world, which takes over the old one's topology.
"""

from collections.abc import Collection, Iterator
from typing import NamedTuple, cast

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.errors import InvalidInput
from galewatch_compat.release_0_5_0.policy.catalog import STRAY, SUBJECTS, Catalog, Numbers
from galewatch_compat.release_0_5_0.policy.inventory import Inventory, Patch
from galewatch_compat.release_0_5_0.policy.schema import HoldDown, Policy, Premise, Subject, Target, share_of
from galewatch_compat.release_0_5_0.policy.topology import StoredTopology, Topology, Touched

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


class Edit(NamedTuple):
    """A policy, a patch or both, that the gate accepted. The policy takes effect first."""

    position: int
    time: float
    policy: Policy | None
    patch: Patch | None


class World:
    def __init__(self, policy: Policy, topology: Topology, version: int = 0) -> None:
        self.policy, self.topology, self.catalog = policy, topology, topology.catalog
        self.version = version
        """Counts the times that the policy or the whole inventory was replaced. A patch leaves it alone."""
        self.targets, self.groups = topology.targets, topology.groups
        self.deploy_signal = next((name for name, s in policy.signals.items() if s.role == "deploy"), None)
        self.hold_down_s = max(
            (r.seconds for r in policy.rules.values() if isinstance(r, HoldDown)), default=0
        )
        self.undos = {action.undoes: kind for kind, action in policy.actions.items() if action.undoes}
        """For each kind that stays in force until it is undone: its undo."""
        self._kinds_reading = {
            signal: [kind for kind in policy.actions if signal in self.signals_of(kind)]
            for signal in policy.signals
        }
        self._kinds_on = {
            of: [k for k, a in policy.actions.items() if a.target == of] for of in topology.targets
        }
        self._signals_about = {
            of: [name for name, s in policy.signals.items() if s.of == of] for of in SUBJECTS
        }
        self._briefs: dict[Need, Brief] = {}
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
        world._apply(patch, [], world.topology.slots.lacking_for(inventory))
        return world

    def pack(self) -> bytes:
        return zstandard.compress(
            msgspec.msgpack.encode((self.policy, self.topology.store(), self.version)), 1
        )

    @classmethod
    def unpack(cls, packed: bytes) -> "World":
        policy, stored, version = msgspec.msgpack.decode(
            zstandard.decompress(packed), type=tuple[Policy, StoredTopology, int]
        )
        return cls(policy, Topology(stored), version)

    # Edits. Each takes effect whole, or raises `InvalidInput` and changes nothing.

    def check(self, policy: Policy, patch: Patch) -> tuple[list[tuple[Subject, int]], dict[Subject, int]]:
        """Returns the slots that the patch would free, and how many it would add."""
        freed, more = self.topology.slots.plan(self.topology.check(patch))
        if (more or policy is not self.policy) and (
            size := self.catalog.size_with(policy, more)
        ) > SERIES_MAX:
            raise InvalidInput(
                f"the signals and subjects would make {size:,} series, and the limit is {SERIES_MAX:,}"
            )
        return freed, more

    def with_policy(self, policy: Policy) -> "World":
        """This world can still be read, but the next patch must go to the new one."""
        self.check(policy, Patch())
        if self.catalog.size_with(policy, {}) > self.catalog.size:
            self.catalog.extend(policy, {})
        self.catalog.version += 1
        return World(policy, self.topology, self.version)

    def apply(self, patch: Patch) -> Touched:
        return self._apply(patch, *self.check(self.policy, patch))

    def _apply(self, patch: Patch, freed: list[tuple[Subject, int]], more: dict[Subject, int]) -> Touched:
        touched = Touched()
        if freed:
            self.topology.close_epoch(freed, touched)
        if more:
            self.catalog.extend(self.policy, more)
            self.topology.follow_growth()
            self._index_series()
            touched.grew = True
        self.topology.apply(patch, touched)
        self.catalog.version += bool(touched.named or more)
        for of in SUBJECTS:
            for slots, is_present in (touched.left[of], False), (touched.joined[of], True):
                for signal in self._signals_about[of] if slots else ():
                    self.present[self.series[signal].take(slots)] = is_present
        for need in self.needs_on_all(touched.targets) if self._briefs else ():
            self._briefs.pop(need, None)
        return touched

    def changed_kinds(self, old: "World") -> set[str]:
        """Those that are new, gone, or mean something else under this policy. Rules do not count."""

        def meaning(world: World, kind: str) -> object:
            policy = world.policy
            if (action := policy.actions.get(kind)) is None:
                return None
            conditions = [policy.conditions[premise.condition] for premise in action.when]
            return action, conditions, [policy.signals[signal] for signal in world.signals_of(kind)]

        kinds = self.policy.actions.keys() | old.policy.actions.keys()
        return {kind for kind in kinds if meaning(self, kind) != meaning(old, kind)}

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

    def series_named(self, signal: str, service: str | None, host: str | None, tenant: str | None) -> int:
        """The series of an event that may name more than its signal needs. Only for strays."""
        declared = self.policy.signals.get(signal)
        if declared is None:
            return STRAY
        if declared.of == "instance":
            instance = self.topology.instance(service or "", host or "")
            return STRAY if instance is None else self.series[signal].item(instance)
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
        deciders = list(dict.fromkeys(self.groups[numbers.item(subject)] for numbers in self._deciders(kind)))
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
        return [Need(kind, target) for kind in self._kinds_on[of]]

    def needs_on_all(self, targets: Collection[tuple[Target, str]]) -> Iterator[Need]:
        """Also of targets that are not in the inventory."""
        return (Need(kind, target) for of, target in targets for kind in self._kinds_on[of])

    def named(self, of: Target, numbers: Numbers) -> Iterator[str]:
        return map(self.catalog.names(of).__getitem__, numbers.tolist())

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

    def _deciders(self, kind: str) -> tuple[Numbers, ...]:
        action = self.policy.actions[kind]
        return self.topology.deciders(action.target)[: 1 + action.second_group]

    def reading_rules(self) -> list[tuple[str, Target, int]]:
        """Each signal, a kind of target whose deciders read it, and which of them."""
        rules: dict[tuple[str, Target, int], None] = {}
        for signal, declared in self.policy.signals.items():
            rules[signal, "service" if declared.of == "instance" else declared.of, 0] = None
            for action in map(self.policy.actions.__getitem__, self._kinds_reading[signal]):
                rules |= {(signal, action.target, role): None for role in range(1 + action.second_group)}
        return list(rules)

    def readers(self) -> Iterator[tuple[Numbers, Numbers]]:
        """Pairs of equally long arrays: present series, and the number of a group that reads each."""
        for signal, of, role in self.reading_rules():
            subject, groups = self.policy.signals[signal].of, self.topology.deciders(of)[role]
            live = self.topology.live(subject)
            yield (
                self.series[signal][live],
                groups[self.catalog.instances[of][live] if subject == "instance" else live],
            )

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
        self.present = np.zeros(catalog.size, np.bool_)
        """For each series: whether the policy declares its signal, and the inventory has its subject."""
        for name, signal in signals.items():
            self.present[self.series[name][self.topology.live(signal.of)]] = True
        self.is_deploy = np.zeros(catalog.size, np.bool_)
        if self.deploy_signal:
            self.is_deploy[self.series[self.deploy_signal]] = True
        deploys = np.flatnonzero(self.is_deploy)
        self._deploy_bounds = deploys.min(initial=catalog.size), deploys.max(initial=0)
