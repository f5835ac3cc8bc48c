"""Which variants of a target's series belong to which *unit*: one set of values of a kind's label parameters.

A variant's labels are known if the fold keeps them (`conditions/labels.py`). Any other is known by its
hashes, if one with the same labels has fired on its subject, or one of its family anywhere on the target.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import xxhash

from galewatch.evidence.conditions.conditions import CLEAR, FIRING
from galewatch.evidence.conditions.labels import FAMILY_BITS, Labelled, Variant
from galewatch.evidence.deploys.census import Census
from galewatch.evidence.frames.variants import labels_of
from galewatch.evidence.observations import Observations
from galewatch.policy.items import OTHERS, UNNAMED, WHOLE, Item, item_of, labels_in
from galewatch.policy.label_names import Scrapers, spelt


class Named(NamedTuple):
    variant: Variant
    unit: Item | None
    """Its values, which lack any label that it lacks. None if its labels are not known."""

    @property
    def has_symptom(self) -> bool:
        return self.variant.reading.state is FIRING or self.variant.reading.lost


class Ownership:
    def __init__(
        self,
        observations: Observations,
        labels: set[str],
        censuses: Sequence[Census],
        families: Mapping[int, Item],
    ) -> None:
        """The first census is of the condition that names the units. `families` are from earlier readings."""
        self._observations, self.labels, self._censuses, self._families = (
            observations,
            labels,
            censuses,
            dict(families),
        )
        self._variants: dict[tuple[int, str], list[Named]] = {}
        self._holders: dict[str, dict[Item, dict[int, None]]] = {}
        self._had = defaultdict[tuple[int, str], list[tuple[int, Item]]](list)
        """By series and condition: the units that are remembered there, each after the hash of its labels."""
        if labels:
            self._learn()

    def _learn(self) -> None:
        scrapers = Scrapers(self._observations.world.policy.labels)
        for condition, census in {one.premise.condition: one for one in self._censuses}.items():
            for series in census.instances:
                for kept in self._remembered(series, condition):
                    unit = self._unit(labels := msgspec.msgpack.decode(kept.packed))
                    self._had[series, condition].append((labels_of(kept.identity), unit))
                    moving = [*scrapers.among(labels), *scrapers.users_among(labels)]
                    if kept.family and self.labels.isdisjoint(moving):  # A family says nothing of those.
                        self._families[self._scoped(kept.family, series)] = unit

    def _remembered(self, series: int, condition: str) -> Iterator[Labelled]:
        members = self._observations.members(series, condition)
        return (one for its, _ in members for one in self._observations.labels.get(its, ()) if one.owed_ts)

    def _unit(self, labels: Mapping[str, str]) -> Item:
        values = {label: labels[label] for label in self.labels if labels.get(label)}
        return item_of(values) if values else WHOLE

    def _scoped(self, family: int, series: int) -> int:
        """The label that names a series' service is no part of its family, and may name a host's units."""
        world = self._observations.world
        is_of_instances = world.policy.signals[world.signal_of(series) or ""].of == "instance"
        if not (family and is_of_instances) or self.labels.isdisjoint(spelt(world.policy.labels.service)):
            return family
        return xxhash.xxh32_intdigest(world.subject_name(series, "service").encode()) << FAMILY_BITS | family

    def family(self, series: int, named: Named) -> int:
        """What tells its unit in another instance, or 0 if nothing does."""
        return family if (family := self._scoped(named.variant.family, series)) in self._families else 0

    def variants(self, series: int, condition: str) -> list[Named]:
        if (found := self._variants.get((series, condition))) is None:
            by_labels, found = dict(self._had[series, condition]), []
            for one in self._observations.variants(series, condition):
                if one.labels is not None or not self.labels:
                    found.append(Named(one, self._unit(one.labels or {})))
                else:
                    kin = self._families.get(self._scoped(one.family, series))
                    found.append(Named(one, by_labels.get(labels_of(one.variant), kin)))
            self._variants[series, condition] = found
        return found

    def holders(self, unit: Item, census: Census) -> Collection[int]:
        """The series that have variants of the unit, or are remembered to have had."""
        condition = census.premise.condition
        if (holders := self._holders.get(condition)) is None:
            holders = self._holders[condition] = {}
            for series in census.instances:
                units = [self._owner(one) for one in self.variants(series, condition)]
                for one in filter(None, [*units, *(its for _, its in self._had[series, condition])]):
                    holders.setdefault(one, {})[series] = None
        return holders.get(unit, {})

    def _owner(self, named: Named) -> Item | None:
        if named.unit is not None and labels_in(named.unit).keys() == self.labels:
            return named.unit
        return None if not named.has_symptom else OTHERS if named.unit is None else UNNAMED

    def presume(self, unit: Item) -> None:
        """In each condition where the unit has no variant, it gives it the healthy ones of unknown labels."""
        for census in self._censuses if unit else ():
            each = [self.variants(series, census.premise.condition) for series in census.instances]
            if not any(one.unit == unit for its in each for one in its):
                self._holders.pop(census.premise.condition, None)
                for its in each:
                    its[:] = [
                        Named(one.variant, unit)
                        if one.unit is None and one.variant.reading.state is CLEAR
                        else one
                        for one in its
                    ]

    def is_on_first_signal(self, condition: str) -> bool:
        policy, first = self._observations.world.policy, self._censuses[0].premise.condition
        own, firsts = (
            {policy.conditions[one].signal for one in policy.members(it)} for it in (condition, first)
        )
        return own <= firsts

    def bearing(self, unit: Item, census: Census, series: int, is_a_guard: bool) -> list[Named]:
        """The variants of a series on which a premise is read for the unit."""
        condition = census.premise.condition
        variants = self.variants(series, condition)
        if not unit:
            return variants
        if condition == self._censuses[0].premise.condition:
            return [one for one in variants if self._owner(one) == unit]
        has_own, values = series in self.holders(unit, census), labels_in(unit).items()
        takes_shared = not has_own and (is_a_guard or not self.is_on_first_signal(condition))

        def bears(one: Named) -> bool:
            if one.unit is not None and labels_in(one.unit).items() <= values:
                # One that lacks the label is about the whole subject.
                return one.unit == unit or takes_shared or one.has_symptom
            if one.has_symptom:  # With unknown labels it may be this unit's, so it can hold an action back.
                return one.unit is None and census.premise.state == "clear"
            return is_a_guard and not has_own

        return list(filter(bears, variants))
