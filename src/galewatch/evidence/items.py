"""Reads a need's premises for each of its items (`policy/items.py`). The gate and the replicas share it.

A variant belongs to an item if it has a symptom, or has had one (`conditions/labels.py`). For one item:

- the condition of the action's first premise is read on the item's own variants. If they have all gone, it is
  unknown;
- so is any other condition of its symptom or its undo, where the item is known to have had variants;
- otherwise a condition is read on all variants but those that show another item's symptom.

`OTHERS` is read on all variants that show no item's symptom.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import CLEAR, FIRING, UNKNOWN, Reading
from galewatch.evidence.conditions.labels import Labelled, Variant
from galewatch.evidence.conditions.unions import together
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.frames.variants import labels_of
from galewatch.evidence.premises import Premises
from galewatch.policy.items import HOST, INSTANCE, OTHERS, UNNAMED, Item, item_of, labels_in
from galewatch.policy.label_names import Scrapers
from galewatch.policy.schema import Premise

_UNSEEN = Reading(UNKNOWN)


class _Named(NamedTuple):
    variant: Variant
    name: Mapping[str, str] | None
    """Those of the items' labels that it has. None if it has no symptom, or its labels are not known."""
    former: Item | None
    """If it has no `name`: the item whose symptom it once showed."""

    @property
    def is_unaccounted(self) -> bool:
        """It fires or was lost while firing, and nobody knows whose it is."""
        reading = self.variant.reading
        return self.name is None and not self.former and (reading.state is FIRING or reading.lost)


class Items:
    def __init__(self, whole: Premises, recalled: Mapping[int, Item] | None = None) -> None:
        """`recalled` is an earlier reading's `families`."""
        self._recalled = recalled or {}
        self.families: dict[int, Item] = {}
        """Those whose labels are kept with an instance's series, and so go when it leaves."""
        self._whole, self._seen, self._world = whole, whole.seen, whole.seen.world
        self._labels = set(self._world.sources[whole.need.kind].values())
        self._wanted = self._labels - {INSTANCE, HOST}
        self._first = self._world.policy.actions[whole.action.undoes or whole.need.kind].when[0].condition
        self._known: dict[tuple[Item, str], dict[int, None]] = {}
        """By item and condition: the series in which it has had variants."""
        self._unwell = {census.premise.condition: self._unwell_in(census) for census in whole.censuses}
        """By condition and series: all the variants of each series that is not clear, or has had items."""
        self._series: dict[Item, dict[int, None]] = {}
        """Those of the first condition in which each item has variants, or has had."""
        for condition, unwell in self._unwell.items():
            if condition == self._first or whole.action.undoes:
                self._find_items(unwell, condition == self._first)
        for (item, condition), series in self._known.items():
            if condition == self._first or whole.action.undoes:
                self._series.setdefault(item, {}).update(series if condition == self._first else {})
        if not self._wanted:
            self._find_instances()

    def _find_items(self, unwell: dict[int, list[_Named]], is_first: bool) -> None:
        for series, variants in unwell.items():
            self._series.setdefault(OTHERS, {})
            for item in sorted({self._item(one) for one in variants} - {OTHERS}):
                self._series.setdefault(item, {}).update({series: None} if is_first else {})

    def _find_instances(self) -> None:
        """Those that no other may speak for: the silent ones and, for an undo, those that have recovered."""
        undoes = self._whole.action.undoes
        for census in self._whole.censuses[: None if undoes else 1]:
            for series, its in census.instances.items():
                differs = any(not one.pod and (one.state is UNKNOWN or (undoes and one.since)) for one in its)
                if differs and self._is_of_instances(series):
                    self._series.setdefault(OTHERS, {})
                    self._series.setdefault(item_of(self._identity(series)), {})

    def each(self) -> dict[Item, Premises]:
        """Those that have a symptom or have had one, and `OTHERS`. It is empty if all has been well."""
        return {item: self._narrowed(item) for item in sorted(self._series)}

    def of(self, item: Item) -> Premises:
        """For a replica, which may have missed an item's labels. The gate takes no undo on `OTHERS` then."""
        if not self._series:
            return self._whole
        return self._narrowed(item if item in self._series else OTHERS)

    def needs_own_series(self) -> bool:
        """Whether it is an undo that reads the signal whose labels name its items."""
        policy = self._world.policy
        named = {policy.conditions[one].signal for one in policy.members(self._first)}
        reads_it = not named.isdisjoint(self._world.signals_of(self._whole.need.kind))
        return bool(self._whole.action.undoes and self._wanted and reads_it)

    def is_forgotten(self, item: Item) -> bool:
        """Of one that had labels: whether no series is known to be its own any longer."""
        return INSTANCE not in self._labels and item not in self._series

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
        condition, unwell = census.premise.condition, {}
        recalls = self._wanted and (self._whole.action.undoes or census.premise.state == "firing")
        for series, its in census.instances.items():
            fired = self._fired(series, condition) if recalls else []
            # An undo's signal may never have fired, and yet have the same labels as the action's.
            alike = self._fired(series, self._first) if recalls and self._is_beside_first(condition) else []
            if not (fired or alike or self._recalled or any(one.state is not CLEAR for one in its)):
                continue
            by_labels = {labels_of(one.identity): item for one, item in alike + fired}
            by_family = {one.family: (one, item) for one, item in alike + fired if one.family}
            if INSTANCE not in self._labels and self._is_of_instances(series):
                self.families |= {
                    k: item for k, (one, item) in by_family.items() if self._outlasts_a_move(one)
                }
            variants = unwell[series] = list[_Named]()
            for one in self._seen.variants(series, condition):
                name, former = self._name(series, one), by_labels.get(labels_of(one.variant))
                if not former and (kin := by_family.get(one.family)) and self._outlasts_a_move(kin[0]):
                    former = kin[1]
                former = former or self._recalled.get(one.family)
                variants.append(_Named(one, name, former if name is None else None))
            for item in [*(item for _, item in fired), *(one.former for one in variants if one.former)]:
                self._known.setdefault((item, condition), {})[series] = None
        return unwell

    def _is_beside_first(self, condition: str) -> bool:
        """Whether it is another condition of an undo, about the same subjects as its action's first."""
        policy = self._world.policy
        own, first = (policy.signals[policy.conditions[one].signal].of for one in (condition, self._first))
        return bool(self._whole.action.undoes) and condition != self._first and own == first

    def _fired(self, series: int, condition: str) -> list[tuple[Labelled, Item]]:
        """The variants that have fired on the series' subject, in the condition's signals."""
        policy, slot, found = self._world.policy, self._seen.tables.slots.item(series), []
        for member in policy.members(condition):
            its = self._world.series[policy.conditions[member].signal].item(slot)
            for one in self._seen.labels.get(its, ()):
                if not one.owed_ts or (one.pod and INSTANCE in self._labels):  # See `has_left`.
                    continue
                name = self._name_in(series, msgspec.msgpack.decode(one.packed))
                if len(name) == len(self._labels):
                    found.append((one, item_of(name)))
        return found

    def _outlasts_a_move(self, fired: Labelled) -> bool:
        """Whether its item is named only by labels that its whole family has."""
        scrapers, labels = Scrapers(self._world.policy.labels), msgspec.msgpack.decode(fired.packed)
        return self._wanted.isdisjoint([*scrapers.among(labels), *scrapers.users_among(labels)])

    def _name(self, series: int, variant: Variant) -> dict[str, str] | None:
        reading, labels, wanted = variant.reading, variant.labels, self._wanted
        if reading.state is CLEAR or (wanted and labels is None):
            return None
        if wanted and not (labels or reading.state is FIRING or reading.lost):
            return None
        name = self._name_in(series, labels or {})
        if INSTANCE in name and reading.pod and labels:  # The inventory does not list it.
            name[INSTANCE] = next(filter(None, map(labels.get, self._world.policy.labels.pod)), "")
        return name

    def _name_in(self, series: int, labels: Mapping[str, str]) -> dict[str, str]:
        name = {label: value for label, value in labels.items() if label in self._wanted and value}
        if INSTANCE in self._labels and self._is_of_instances(series):
            name |= self._identity(series)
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
        own = {
            one.variant.variant
            for condition, unwell in self._unwell.items()
            for series in (self._series[item] if condition == self._first else None) or unwell
            for one in self._bearing(item, condition, series)
        }
        return Premises(
            whole.need, whole.seen, whole.time, [self._census(item, one) for one in whole.censuses], own
        )

    def _bearing(self, item: Item, condition: str, series: int) -> list[_Named]:
        """The variants of a series that bear on the item."""
        variants, labels = self._unwell[condition].get(series, []), labels_in(item)
        if series in self._known.get((item, condition), ()):
            # A symptom with unknown labels may be this item's. It holds back an undo, and starts no action.
            heeds_doubt = self._whole.action.undoes or condition != self._first
            return [
                one
                for one in variants
                if one.former == item
                or one.name == labels
                or (one.name is not None and condition != self._first and one.name.items() <= labels.items())
                or (heeds_doubt and one.is_unaccounted)
            ]
        if condition == self._first:
            return [one for one in variants if self._item(one) == item]
        return [one for one in variants if one.name is None or one.name.items() <= labels.items()]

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
        known = self._known.get((item, condition)) if self._whole.action.undoes else None
        among = known or whole.instances
        return self._counted(premise, {one: self._pods(item, condition, one) for one in among})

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
        own = self._bearing(item, condition, series)
        if series in self._known.get((item, condition), ()):
            has_own = {one.variant.reading.pod for one in own}
            pods = [pod for pod in pods if pod.counts and pod.pod in has_own]
            if not pods:
                return [_UNSEEN]
        for at, pod in enumerate(pods):
            its = [one for one in variants if one.variant.reading.pod == pod.pod]
            bearing = [one for one in own if one.variant.reading.pod == pod.pod]
            if len(bearing) < len(its):
                readings = [one.variant.reading for one in bearing or its if bearing or one.name is None]
                # A healthy variant that has just ended says nothing, as in a whole series' reading.
                telling = [one for one in readings if one.lost or not one.may_resume]
                pods[at] = replace(together(telling or [_UNSEEN]), pod=pod.pod, counts=pod.counts)
        return pods
