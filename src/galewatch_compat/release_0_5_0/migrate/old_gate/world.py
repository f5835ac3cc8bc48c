"""A policy and an inventory, compiled for look-up, with none of today's bounds on their texts and numbers."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple, get_args

import msgspec
import numpy as np
import zstandard

from galewatch_compat.release_0_5_0.evidence.frame import Frame
from galewatch_compat.release_0_5_0.native.library import Columns
from galewatch_compat.release_0_5_0.policy import schema
from galewatch_compat.release_0_5_0.policy.schema import Policy, Premise, Subject, Target, share_of
from galewatch_compat.release_0_5_0.policy.world import Need, target_key

STRAY = 0
"""The series of every event that belongs to no known one."""


class Host(msgspec.Struct, frozen=True, gc=False):
    id: str
    rack: str


class Tenant(msgspec.Struct, frozen=True, gc=False):
    id: str


class Service(msgspec.Struct, frozen=True, gc=False):
    id: str
    group: str
    tenant: str
    hosts: tuple[str, ...]
    version: str


class Inventory(msgspec.Struct, frozen=True):
    hosts: list[Host] = []
    tenants: list[Tenant] = []
    services: list[Service] = []


class Catalog(msgspec.Struct, frozen=True):
    """Numbers every subject that was ever in the inventory, and each signal of each. It only grows."""

    version: int = 0
    hosts: list[str] = []
    tenants: list[str] = []
    services: list[str] = []
    instance_services: list[int] = []
    instance_hosts: list[int] = []
    blocks: list[tuple[str, Subject, int, int]] = []
    """Consecutive series, from 1: one signal of a range of subjects."""

    def names(self, of: Subject) -> list[str]:
        return {"host": self.hosts, "tenant": self.tenants, "service": self.services}[of]

    def subjects(self, of: Subject) -> int:
        return len(self.instance_hosts if of == "instance" else self.names(of))

    def extended(self, policy: Policy, inventory: Inventory) -> "Catalog":
        hosts = _numbered([*self.hosts, *(host.id for host in inventory.hosts)])
        tenants = _numbered([*self.tenants, *(tenant.id for tenant in inventory.tenants)])
        services = _numbered([*self.services, *(service.id for service in inventory.services)])
        placed = [(services[one.id], hosts[host]) for one in inventory.services for host in one.hosts]
        pairs = dict.fromkeys([*zip(self.instance_services, self.instance_hosts, strict=True), *placed])
        instances = [service for service, _ in pairs], [host for _, host in pairs]
        grown = Catalog(self.version + 1, [*hosts], [*tenants], [*services], *instances, [*self.blocks])
        covered = {(signal, of): stop for signal, of, _, stop in self.blocks}
        for name, signal in policy.signals.items():
            if (start := covered.get((name, signal.of), 0)) < grown.subjects(signal.of):
                grown.blocks.append((name, signal.of, start, grown.subjects(signal.of)))
        return grown


def _numbered(names: list[str]) -> dict[str, int]:
    return {name: number for number, name in enumerate(dict.fromkeys(names))}


class Brief(NamedTuple):
    key: str
    """Of the need's target."""
    deciders: list[str]
    """The group that reasons about it, and a second if the policy wants one."""
    premises: list[tuple[Premise, list[int], int]]
    """Each premise, the series that it is about, and how many of them must agree with it."""


class World:
    def __init__(self, policy: Policy, inventory: Inventory, catalog: Catalog) -> None:
        self.policy, self.inventory, self.catalog = policy, inventory, catalog
        self.deploy_signal = next((name for name, s in policy.signals.items() if s.role == "deploy"), None)
        self.services = {service.id: service for service in inventory.services}
        self.groups = sorted({service.group for service in inventory.services}) or ["default"]
        self.rack_of = {host.id: host.rack for host in inventory.hosts}
        self.racks: dict[str, set[str]] = defaultdict(set)
        for host in inventory.hosts:
            self.racks[host.rack].add(host.id)
        listed: dict[Target, Sequence[Host | Tenant | Service]]
        listed = {"host": inventory.hosts, "tenant": inventory.tenants, "service": inventory.services}
        self.targets: dict[Target, dict[str, int]] = {}
        """Each target in the inventory, with its number in the catalog."""
        for of, items in listed.items():
            numbers = _numbered(catalog.names(of))
            self.targets[of] = {item.id: numbers[item.id] for item in items}
        self._index_instances()
        self._index_series()
        self._briefs: dict[Need, Brief] = {}

    @classmethod
    def empty(cls) -> "World":
        return cls(Policy(1, {}, {}, {}), Inventory(), Catalog())

    @classmethod
    def unpack(cls, packed: bytes) -> "World":
        shape = tuple[dict[str, Any], Inventory, Catalog]
        policy, inventory, catalog = msgspec.msgpack.decode(zstandard.decompress(packed), type=shape)
        return cls(unbounded_policy(policy), inventory, catalog)

    def _index_instances(self) -> None:
        catalog = self.catalog
        self._instances: dict[tuple[Target, str], list[int]] = defaultdict(list)
        """Those in the inventory now, by each of their subjects."""
        self.instances_ever: dict[str, list[int]] = defaultdict(list)
        """By service."""
        placed = {(service.id, host) for service in self.inventory.services for host in service.hosts}
        for instance, pair in enumerate(zip(catalog.instance_services, catalog.instance_hosts, strict=True)):
            service, host = catalog.services[pair[0]], catalog.hosts[pair[1]]
            self.instances_ever[service].append(instance)
            if (service, host) in placed:
                self._instances["service", service].append(instance)
                self._instances["host", host].append(instance)
                self._instances["tenant", self.services[service].tenant].append(instance)

    def _index_series(self) -> None:
        catalog, signals = self.catalog, self.policy.signals
        self.size = 1 + sum(stop - start for _, _, start, stop in catalog.blocks)
        self._signal_names: list[str | None] = [None, *signals]
        self.series_signal, self._series_subject = np.zeros((2, self.size), np.int64)
        self.series = {name: np.zeros(catalog.subjects(s.of), np.int64) for name, s in signals.items()}
        """For each signal, its series by subject number."""
        first = 1
        for signal, of, start, stop in catalog.blocks:
            numbers = np.arange(first, first := first + stop - start)
            if signal in signals and signals[signal].of == of:
                self.series[signal][start:stop] = numbers
                self.series_signal[numbers] = self._signal_names.index(signal)
                self._series_subject[numbers] = np.arange(start, stop)

    # Series

    def signal_of(self, series: int) -> str | None:
        """None for a series whose signal the policy no longer declares."""
        return self._signal_names[self.series_signal.item(series)]

    def subject_name(self, series: int, of: Target) -> str:
        subject = self._series_subject.item(series)
        if self.policy.signals[self.signal_of(series) or ""].of != "instance":
            return self.catalog.names(of)[subject]
        subjects = self.catalog.instance_hosts if of == "host" else self.catalog.instance_services
        return self.catalog.names(of)[subjects[subject]]

    def series_about(self, signal: str, of: Target, target: str) -> list[int]:
        """A target's one series of a signal, or one for each of its instances."""
        subject, declared = self.targets[of].get(target), self.policy.signals.get(signal)
        if subject is None or declared is None or declared.of not in (of, "instance"):
            return []
        subjects = [subject] if declared.of == of else self._instances[of, target]
        return [self.series[signal].item(one) for one in subjects]

    def columns(self, frames: Sequence[Frame]) -> Columns:
        """A gateway learns of a new inventory a moment late, so its frames' strays are looked up again."""
        columns, start = Frame.columns_of(frames), 0
        for frame in frames:
            series = columns[1][start : (start := start + frame.entry.count)]
            if frame.catalog_version < self.catalog.version:
                for row in np.flatnonzero(series == STRAY).tolist():
                    if key := frame.details[row].key:
                        series[row] = self._series_named(*key)
        return columns

    def _series_named(self, signal: str, service: str | None, host: str | None, tenant: str | None) -> int:
        declared = self.policy.signals.get(signal)
        if declared is None:
            return STRAY
        if declared.of == "instance":
            candidates = self.series_about(signal, "service", service or "")
            return next((series for series in candidates if self.subject_name(series, "host") == host), STRAY)
        name = {"service": service, "host": host, "tenant": tenant}[declared.of]
        return next(iter(self.series_about(signal, declared.of, name or "")), STRAY)

    # Needs

    def brief(self, need: Need) -> Brief | None:
        """None if the policy has no such action, or the inventory no such target."""
        if need not in self._briefs and self.knows(need):
            action, premises = self.policy.actions[need.kind], []
            for premise in action.when:
                signal = self.policy.conditions[premise.condition].signal
                about = self.series_about(signal, action.target, need.target)
                premises.append((premise, about, share_of(premise.on_more_than, len(about)) + 1))
            self._briefs[need] = Brief(self.key_of(need), self._deciders(need), premises)
        return self._briefs.get(need)

    def _deciders(self, need: Need) -> list[str]:
        """Kinds take turns among the groups that have a service on the target."""
        action, turn = self.policy.actions[need.kind], list(self.policy.actions).index(need.kind)
        subject, services = (
            self.targets[action.target][need.target],
            self.related(action.target, need.target, "service"),
        )
        owner, second = (
            self.services[services[(subject + its) % len(services)]].group
            if services
            else self.groups[subject % len(self.groups)]
            for its in (turn, turn + 1)
        )
        if second == owner:
            second = self.groups[(self.groups.index(owner) + 1) % len(self.groups)]
        return [owner, second] if action.second_group and len(self.groups) > 1 else [owner]

    def deciders(self, need: Need) -> list[str]:
        return brief.deciders if (brief := self.brief(need)) else []

    def owner(self, need: Need) -> str:
        return self.deciders(need)[0]

    def key_of(self, need: Need) -> str:
        return target_key(self.policy.actions[need.kind].target, need.target)

    def knows(self, need: Need) -> bool:
        action = self.policy.actions.get(need.kind)
        return action is not None and need.target in self.targets[action.target]

    def needs_reading(self, series: int) -> Iterator[Need]:
        signal = self.signal_of(series)
        for kind, action in self.policy.actions.items() if signal else ():
            signals: list[str | None] = [self.policy.conditions[one.condition].signal for one in action.when]
            signals += [caution.fact for caution in action.unless]
            if signal in signals or (action.reverts_deploy_within_s and signal == self.deploy_signal):
                need = Need(kind, self.subject_name(series, action.target))
                if self.knows(need):
                    yield need

    def needs_on(self, of: Target, target: str) -> list[Need]:
        kinds = self.policy.actions.items() if target in self.targets[of] else ()
        return [Need(kind, target) for kind, action in kinds if action.target == of]

    def related(self, of: Target, target: str, to: Target) -> list[str]:
        """The targets of type `to` that share an instance with this one, once for each instance."""
        if of == to:
            return [target] if target in self.targets[of] else []
        catalog, instances = self.catalog, self._instances[of, target]
        if to == "host":
            return [catalog.hosts[catalog.instance_hosts[one]] for one in instances]
        services = [catalog.services[catalog.instance_services[one]] for one in instances]
        return services if to == "service" else [self.services[service].tenant for service in services]


def unbounded_policy(fields: dict[str, Any]) -> Policy:
    """Constructors check no bounds, where decoding into the same types would."""

    def condition(its: dict[str, Any]) -> schema.Condition:
        parts: dict[str, Any] = {end: schema.Threshold(**its[end]) for end in ("fires", "clears")}
        return schema.Condition(**its | parts)

    def action(its: dict[str, Any]) -> schema.Action:
        parts: dict[str, Any] = {
            "when": msgspec.convert(its["when"], list[schema.Premise]),
            "unless": [schema.Caution(**caution) for caution in its["unless"]],
            "params": {name: schema.Param(**param) for name, param in its["params"].items()},
        }
        return schema.Action(**its | parts)

    def rule(its: dict[str, Any]) -> schema.Rule:
        sorts = {sort.__struct_config__.tag: sort for sort in get_args(schema.Rule)}
        made: schema.Rule = sorts[its["type"]](**{name: its[name] for name in its if name != "type"})
        return made

    return Policy(
        1,
        msgspec.convert(fields["signals"], dict[str, schema.Signal]),
        {name: condition(its) for name, its in fields["conditions"].items()},
        {name: action(its) for name, its in fields["actions"].items()},
        {name: rule(its) for name, its in fields["rules"].items()},
        fields["unknown_after_s"],
        msgspec.convert(fields["labels"], schema.Labels),
    )
