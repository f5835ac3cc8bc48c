"""Reads a need's premises for each of its items (`policy/items.py`). The gate and the replicas share it.

Only a variant that has a symptom has labels here, and so belongs to an item. For one item:

- the condition of the action's first premise is read on the item's own variants or, if it has none, on those
  that belong to no item;
- any other condition is read on all variants but those that belong to another item.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, FIRING, UNKNOWN, Reading
from galewatch.evidence.conditions.labels import Variant
from galewatch.evidence.conditions.unions import together
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.premises import Premises
from galewatch.policy.items import HOST, INSTANCE, OTHERS, UNNAMED, Item, item_of, labels_in
from galewatch.policy.schema import Premise

_UNSEEN = Reading(UNKNOWN)


class _Named(NamedTuple):
    variant: Variant
    name: Mapping[str, str] | None
    """Those of the items' labels that it has. None if it has no symptom, or its labels are not known."""


class Items:
    def __init__(self, whole: Premises) -> None:
        self._whole, self._seen, self._world = whole, whole.seen, whole.seen.world
        self._labels = set(self._world.sources[whole.need.kind].values())
        self._first = self._world.policy.actions[whole.action.undoes or whole.need.kind].when[0].condition
        self._unwell = {census.premise.condition: self._unwell_in(census) for census in whole.censuses}
        """By condition and series: all the variants of each series that is not clear."""
        self._series: dict[Item, dict[int, None]] = {}
        """Those of the first condition in which each item has variants."""
        for condition, unwell in self._unwell.items():
            if condition == self._first or whole.action.undoes:
                self._find_items(unwell, condition == self._first)

    def _find_items(self, unwell: dict[int, list[_Named]], is_first: bool) -> None:
        for series, variants in unwell.items():
            self._series.setdefault(OTHERS, {})
            for item in sorted({self._item(one) for one in variants} - {OTHERS}):
                self._series.setdefault(item, {}).update({series: None} if is_first else {})

    def each(self) -> dict[Item, Premises]:
        """Those that have a symptom, and `OTHERS`. It is empty if every series is clear."""
        return {item: self._narrowed(item) for item in sorted(self._series)}

    def of(self, item: Item) -> Premises:
        """As `Level.of` finds it among `each`."""
        if not self._series:
            return self._whole
        return self._narrowed(item if item in self._series else OTHERS)

    def has_left(self, item: Item) -> bool:
        """Whether it is an instance that the service no longer has."""
        if INSTANCE not in self._labels or item == UNNAMED:
            return False
        series = self._series_of_instance(item, self._first)
        return (
            not self._world.present[series] or self._identity(series)[INSTANCE] != labels_in(item)[INSTANCE]
        )

    def born(self, item: Item) -> float:
        """When an instance was first heard. For `OTHERS`, the youngest of them."""
        if INSTANCE not in self._labels or self._first not in self._unwell or item == UNNAMED:
            return -math.inf
        readings = self._of_instances(item, self._whole.censuses[0])
        return max((one.born for _, one in readings), default=-math.inf)

    # Naming

    def _unwell_in(self, census: Census) -> dict[int, list[_Named]]:
        unwell = (one for one, its in census.instances.items() if any(it.state is not CLEAR for it in its))
        return {
            series: [
                _Named(one, self._name(series, one))
                for one in self._seen.variants(series, census.premise.condition)
            ]
            for series in unwell
        }

    def _name(self, series: int, variant: Variant) -> dict[str, str] | None:
        reading, labels, wanted = variant.reading, variant.labels, self._labels - {INSTANCE, HOST}
        if reading.state is CLEAR or (wanted and labels is None):
            return None
        if wanted and not (labels or reading.state is FIRING or reading.lost):
            return None
        name = {label: value for label, value in (labels or {}).items() if label in wanted and value}
        if INSTANCE in self._labels and self._is_of_instances(series):
            name |= self._identity(series)
            if reading.pod and labels:  # The inventory does not list it.
                name[INSTANCE] = next(filter(None, map(labels.get, self._world.policy.labels.pod)), "")
        return name

    def _item(self, named: _Named) -> Item:
        if named.name is None:
            return OTHERS
        return item_of(named.name) if len(named.name) == len(self._labels) else UNNAMED

    def _is_of_instances(self, series: int) -> bool:
        return self._world.policy.signals[self._world.signal_of(series) or ""].of == "instance"

    def _identity(self, series: int) -> dict[str, str]:
        (instance,) = self._world.catalog.instance_ids_of(np.array([series]))
        return {INSTANCE: instance or "", HOST: self._world.subject_name(series, "host")}

    def _series_of_instance(self, item: Item, condition: str) -> int:
        labels, signal = labels_in(item), self._world.policy.conditions[condition].signal
        return self._world.series_named(
            signal, self._whole.need.target, labels[HOST], None, labels[INSTANCE] or None
        )

    # Reading

    def _narrowed(self, item: Item) -> Premises:
        whole = self._whole
        variants = [
            (name, one)
            for name, unwell in self._unwell.items()
            for its in self._among(item, name, unwell)
            for one in its
        ]
        own = {one.variant.variant for name, one in variants if self._bears_on(item, name, one)}
        return Premises(
            whole.need, whole.seen, whole.time, [self._census(item, one) for one in whole.censuses], own
        )

    def _among(self, item: Item, condition: str, unwell: dict[int, list[_Named]]) -> list[list[_Named]]:
        own = self._series[item] if condition == self._first else None
        return [unwell[series] for series in own or unwell]

    def _bears_on(self, item: Item, condition: str, named: _Named) -> bool:
        if condition == self._first:
            return self._item(named) == item
        return named.name is None or named.name.items() <= labels_in(item).items()

    def _census(self, item: Item, whole: Census) -> Census:
        premise, condition = whole.premise, whole.premise.condition
        if INSTANCE in self._labels and item != UNNAMED and any(map(self._is_of_instances, whole.instances)):
            readings = self._of_instances(item, whole)
            # The last to recover speaks for all that are well. Every slice must break a tie alike.
            readings.sort(key=lambda one: (one[1].since, self._seen.numbers.fleet_number(one[0])))
            return self._counted(premise, {series: [reading] for series, reading in readings[-1:]})
        if not self._unwell[condition]:
            return whole
        if condition == self._first and premise.state == "firing" and item != OTHERS:
            own = self._counted(
                premise, {one: self._pods(item, condition, one) for one in self._series[item]}
            )
            own.total = own.total if INSTANCE in self._labels else whole.total  # The rest cannot bear it out.
            return own
        return self._counted(premise, {one: self._pods(item, condition, one) for one in whole.instances})

    def _counted(self, premise: Premise, readings: dict[int, list[Reading]]) -> Census:
        return Census(self._whole.need, premise, self._seen, readings)

    def _of_instances(self, item: Item, whole: Census) -> list[tuple[int, Reading]]:
        """An instance's series and its reading. For `OTHERS`, those of all that are heard and clear."""
        condition = whole.premise.condition
        if item == OTHERS:
            every = ((one, it) for one in whole.instances for it in self._pods(item, condition, one))
            return [
                (one, it) for one, it in every if it.counts and it.state is CLEAR and it.heard > -math.inf
            ]
        series = self._series_of_instance(item, condition)
        pods = [one for one in self._pods(item, condition, series) if one.counts]
        return [(series, together([one for one in pods if one.heard > -math.inf] or pods))]

    def _pods(self, item: Item, condition: str, series: int) -> list[Reading]:
        """As `Observations.pods`, with only the variants that bear on the item."""
        pods, variants = self._seen.pods(series, condition), self._unwell[condition].get(series, ())
        for at, pod in enumerate(pods):
            its = [one for one in variants if one.variant.reading.pod == pod.pod]
            bearing = [one for one in its if self._bears_on(item, condition, one)]
            if len(bearing) < len(its):
                readings = [one.variant.reading for one in bearing or its if bearing or one.name is None]
                # A healthy variant that has just ended says nothing, as in a whole series' reading.
                telling = [one for one in readings if one.lost or not one.may_resume]
                pods[at] = replace(together(telling or [_UNSEEN]), pod=pod.pod, counts=pod.counts)
        return pods
