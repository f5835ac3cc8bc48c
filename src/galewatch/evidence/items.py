"""Reads a need's premises for each of its items (`policy/items.py`). The gate and the replicas share it.

Invariant: an item's symptom and undo are read only on its own variants, which `ownership.py` picks out.
Where it has none, the condition is unknown. But a guard that it has never had is clear, as any new series is.
"""

import math
from collections.abc import Collection, Iterator, Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, FIRING, UNKNOWN, ConditionReading
from galewatch.evidence.conditions.unions import together
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.event import pod_number
from galewatch.evidence.ownership import Named, Ownership
from galewatch.evidence.premises import Premises
from galewatch.policy.items import HOST, INSTANCE, OTHERS, UNNAMED, WHOLE, Item, item_of, labels_in, unit_of
from galewatch.policy.world import Need

_UNSEEN, _NEVER_HEARD = ConditionReading(UNKNOWN), ConditionReading(CLEAR)


class ItemIdentity(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How to know an item again by its healthy samples, which bring no labels."""

    families: tuple[int, ...] = ()
    pods: tuple[int, ...] = ()
    """Of an instance that the inventory does not list."""


class _Place(NamedTuple):
    """Where the samples of one instance are."""

    slot: int
    pods: Collection[int]


def _as_a_recovery(reading: ConditionReading) -> ConditionReading:
    """A series that returns, or a successor's, starts clear. That is no recovery while it is bad."""
    return _UNSEEN if reading.toward is FIRING and reading.dated == -math.inf else reading


class Items:
    def __init__(self, whole: Premises, recalled: Mapping[Item, ItemIdentity] | None = None) -> None:
        """`recalled` is an earlier reading's `traces`."""
        self._whole, self._observations, self._world = whole, whole.observations, whole.observations.world
        undoes, labels = whole.action.undoes, set(self._world.sources[whole.need.kind].values())
        self._first = (
            self._observations.censuses.of(Need(undoes, whole.need.target)) if undoes else whole.censuses
        )[0]
        """Of the action's first premise, whose variants name the items."""
        self.are_instances = INSTANCE in labels
        self.judged_within_s = whole.action.timeout_s + whole.action.settling_s
        """An action on an item is judged so long after it began, unless a person must first resolve it."""
        self.traces = {
            item: its for item, its in (recalled or {}).items() if labels_in(item).keys() == labels
        }
        """Of each item that has fired."""
        families = {one: unit_of(item) for item, trace in self.traces.items() for one in trace.families}
        self._owners = Ownership(
            self._observations, labels - {INSTANCE, HOST}, [self._first, *whole.censuses], families
        )
        self._unwell = set(self._find_unwell())

    def known(self) -> list[Item]:
        """Those that have fired, or whose first premise is not clear."""
        return sorted(self._unwell.union(self.traces))

    def is_well(self, item: Item) -> bool:
        """Whether its action's first condition is clear on all of its series."""
        readings = self._readings(unit_of(item), self._place(item), self._first, set())
        return all(one.state is CLEAR for its in readings.values() for one in its)

    def is_only_unsettled(self, item: Item) -> bool:
        """Whether some premise is unknown, yet its own series get samples for each such, as after an edit."""
        since, unknown = self._whole.time - self._world.policy.unknown_after_s, []
        for census in self._whole.censuses:
            by_series = self._readings(unit_of(item), self._place(item), census, set())
            own = [one for its in by_series.values() for one in its]
            if all(one.state is UNKNOWN and not one.may_resume for one in own):
                unknown.append(own)
        return bool(unknown) and all(
            any(one.heard >= since and not one.lost for one in own) for own in unknown
        )

    def has_left(self, item: Item) -> bool:
        """Whether the instances that had its series have all gone."""
        if item in (OTHERS, UNNAMED):
            return False
        if not self.are_instances:
            return not self._owners.holders(item, self._first)
        return self._place(item) is None

    def of(self, item: Item) -> Premises:
        """For one that has not left."""
        return self._narrowed(unit_of(item), self._place(item))

    def for_a_vote(self, item: Item) -> Premises:
        """A replica keeps no traces, so it may not know which healthy variants are an item's. It then votes
        on those that could be. The gate, which does know, has found the premises to hold."""
        place, undoes = self._place(item), self._whole.action.undoes
        if self.are_instances and place is None:
            if not undoes or (slot := self._slot(item)) is None:
                return self._narrowed(WHOLE, _Place(0, ()))
            place = _Place(slot, [one.pod for one in self._pods_at(slot) if one.state is CLEAR])
        if undoes:
            self._owners.presume(unit_of(item))
        return self._narrowed(unit_of(item), place)

    def successors(self, item: Item, joined: Mapping[int, float]) -> Iterator[tuple[float, Premises]]:
        """For an instance that has left: the others that have been heard, each after when it joined, the
        youngest first. A healthy one adds nothing to a younger one, and is then left out.

        `joined` is by the fleet's slots. A pod that the inventory does not list joins with its first sample.
        """
        unit, first, found = unit_of(item), self._first, []
        series = list(self._owners.holders(unit, first) if unit else first.instances)
        slots = self._observations.tables.slots_of(series).tolist()
        for one, slot, number in zip(series, slots, self._observations.fleet_instances(slots), strict=True):
            if number in joined or any(it.pod for it in first.instances[one]):
                pods = (it for it in self._pods_at(slot) if it.heard > -math.inf)
                found += [(it.born if it.pod else joined[number], number, it.pod, slot) for it in pods]
        for at, (born, _, pod, slot) in enumerate(sorted(found, reverse=True)):
            readings = self._readings(unit, place := _Place(slot, [pod]), first, set())
            if not at or any(
                _as_a_recovery(one).state is not CLEAR for its in readings.values() for one in its
            ):
                yield born, self._narrowed(unit, place, is_new=True)

    # Naming

    def _find_unwell(self) -> Iterator[Item]:
        """It also adds the traces of those that fire."""
        condition = self._first.premise.condition
        for series, instances in self._first.instances.items():
            unwell = {one.pod for one in instances if one.state is not CLEAR}
            for named in self._owners.variants(series, condition) if unwell else ():
                reading = named.variant.reading
                if reading.pod in unwell and named.has_symptom:
                    yield (item := self._item(series, named))
                    if item not in (OTHERS, UNNAMED):
                        self._add_trace(
                            item, self._owners.family(series, named), reading.pod * self.are_instances
                        )
            if 0 in unwell and not self._owners.labels:  # It may only be silent.
                yield item_of(self._identity(series))

    def _add_trace(self, item: Item, family: int, pod: int) -> None:
        old = self.traces.get(item, ItemIdentity())
        self.traces[item] = ItemIdentity(
            tuple(sorted({*old.families, family} - {0})), tuple(sorted({*old.pods, pod} - {0}))
        )

    def _item(self, series: int, named: Named) -> Item:
        if named.unit is None:
            return OTHERS
        if labels_in(named.unit).keys() != self._owners.labels:
            return UNNAMED
        if not self.are_instances:
            return named.unit
        name, labels = self._identity(series), named.variant.labels
        if named.variant.reading.pod and labels:  # The inventory does not list it.
            name[INSTANCE] = next(filter(None, map(labels.get, self._world.policy.labels.pod)), "")
        return item_of({**labels_in(named.unit), **name})

    def _identity(self, series: int) -> dict[str, str]:
        (instance,) = self._world.catalog.instance_ids_of(np.array([series]))
        return {INSTANCE: instance or "", HOST: self._world.subject_name(series, "host")}

    def _slot(self, item: Item) -> int | None:
        topology, labels = self._world.topology, labels_in(item)
        slot = topology.instance(self._whole.need.target, labels[HOST], labels[INSTANCE] or None)
        return None if slot is None or (topology.is_listed(slot) and not labels[INSTANCE]) else slot

    def _place(self, item: Item) -> _Place | None:
        """None if it is no instance, or has left."""
        if INSTANCE not in (labels := labels_in(item)) or (slot := self._slot(item)) is None:
            return None
        if self._world.topology.is_listed(slot):
            return _Place(slot, [0])
        pods = self.traces.get(item, ItemIdentity()).pods or (
            pod_number(labels[INSTANCE]) if labels[INSTANCE] else 0,
        )
        return _Place(slot, pods) if any(one.pod in pods for one in self._pods_at(slot)) else None

    def _pods_at(self, slot: int) -> list[ConditionReading]:
        condition = self._first.premise.condition
        return [
            one for one in self._observations.pods(self._series_at(slot, condition), condition) if one.counts
        ]

    def _series_at(self, slot: int, condition: str) -> int:
        return self._world.series[self._world.policy.conditions[condition].signal].item(slot)

    # Reading

    def _narrowed(self, unit: Item, place: _Place | None, is_new: bool = False) -> Premises:
        whole, censuses, variants = self._whole, [], dict[str, set[tuple[int, int]]]()
        for census in whole.censuses:
            used = variants.setdefault(census.premise.condition, set())
            readings = self._readings(unit, place, census, used)
            if is_new or whole.is_recovery(census):
                readings = {series: list(map(_as_a_recovery, its)) for series, its in readings.items()}
            own = Census(whole.need, census.premise, self._observations, readings)
            if census.premise.state == "firing" and not self.are_instances and own.unknown < own.total:
                own.total = census.total  # A share is of all instances, and the rest cannot bear it out.
            censuses.append(own)
        return Premises(whole.need, whole.observations, whole.time, censuses, variants)

    def _readings(
        self, unit: Item, place: _Place | None, census: Census, used: set[tuple[int, int]]
    ) -> dict[int, list[ConditionReading]]:
        """By series. The variant and pod of each row that they rest on is added to `used`."""
        policy, condition = self._world.policy, census.premise.condition
        if place and not place.pods:
            return {}
        if place and policy.signals[policy.conditions[condition].signal].of == "instance":
            # On another signal, samples that name no pod speak for all pods.
            pods = place.pods if self._owners.is_on_first_signal(condition) else [0, *place.pods]
            series = self._series_at(place.slot, condition)
            return {series: [together(self._pods(unit, census, series, pods, used))]}
        if not unit or self._is_a_guard(census):
            among: Collection[int] = census.instances
        else:
            among = self._owners.holders(unit, census) or census.instances
        return {series: self._pods(unit, census, series, None, used) for series in among}

    def _is_a_guard(self, census: Census) -> bool:
        """Such a premise only holds an action back, and is no part of its symptom."""
        return census.premise.state == "clear" and not self._whole.action.undoes

    def _pods(
        self,
        unit: Item,
        census: Census,
        series: int,
        pods: Collection[int] | None,
        used: set[tuple[int, int]],
    ) -> list[ConditionReading]:
        """As `Observations.pods`, with only the variants that bear on the unit. It is never empty."""
        variants, found = self._owners.variants(series, census.premise.condition), []
        is_first = census.premise.condition == self._first.premise.condition
        own = self._owners.bearing(unit, census, series, is_a_guard := self._is_a_guard(census))
        for pod in self._observations.pods(series, census.premise.condition):
            if not pod.counts or (pods is not None and pod.pod not in pods):
                continue
            bearing = [one.variant for one in own if one.variant.reading.pod == pod.pod]
            used.update((one.variant, pod.pod) for one in bearing)
            if len(bearing) < sum(one.variant.reading.pod == pod.pod for one in variants):
                telling = [one.reading for one in bearing if not one.says_nothing]
                found += [replace(together(telling or [_UNSEEN]), pod=pod.pod, counts=True)] * bool(bearing)
            elif bearing or not is_first or (not unit and pod.heard > -math.inf):
                found.append(pod)  # One that was never heard starts clear, which shows no recovery.
        is_unguarded = is_a_guard and variants and not (own or series in self._owners.holders(unit, census))
        return found or [_NEVER_HEARD if is_unguarded else _UNSEEN]
