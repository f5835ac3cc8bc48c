"""Remembers which series each site's signals have had, so that none can leave a `wait_for` rule's sight.

A table forgets a series that ends while it is clear. For a site that would let its other series speak for a
system that has stopped answering. So each series stays on a roster until another takes its place, or it is
retracted. A query's aggregate hides its series, so there the roster keeps how many it has had.

Invariant: a roster is replaced, and never changed in place.
"""

import math
from collections.abc import Collection, Iterator
from itertools import groupby
from operator import attrgetter, itemgetter

import msgspec
import numpy as np
from msgspec.structs import replace

from galewatch.evidence.conditions.labels import families_of
from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.frames.variants import Origin, labels_of, origin_of
from galewatch.evidence.retraction import Retraction
from galewatch.native.layouts import ENDED
from galewatch.policy.world import World

ABSENT_MAX = 256
"""A roster keeps the newest so many of its absent series. Any one of them holds an action back."""

FORERUNNERS_MAX = 8


class Enrolled(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One series. The two servers of an HA pair share an entry."""

    labels: int
    """As `labels_of` its variant."""
    family: int
    born: float
    heard: float
    position: int
    """Of its last sample."""
    is_absent: bool = False
    forerunners: tuple[int, ...] = ()
    """The `labels` of the last few series that had its place."""

    def gives_way_to(self, other: "Enrolled", silence_s: float) -> bool:
        """Whether the other is this exporter at a new address. A brief overlap is only a rolling restart."""
        began_in_time = other.born > min(self.heard, max(self.heard - silence_s, self.born + silence_s))
        return self.family == other.family != 0 and began_in_time

    def only_overlapped(self, other: "Enrolled", silence_s: float) -> bool:
        """Whether it came to replace the other, and soon left again, as in a rollout that fails."""
        was_brief = other.born + silence_s < self.born and self.heard < self.born + silence_s
        return self.family == other.family != 0 and was_brief

    def in_place_of(self, old: "Enrolled") -> "Enrolled":
        """It takes the old one's date, so it takes no second place."""
        return replace(self, born=old.born, forerunners=(*old.forerunners, old.labels)[-FORERUNNERS_MAX:])


class Headcount(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """How many series lie under one element of a query's answers."""

    labels: int
    born: float
    awaited: int = 0
    newest: int = 0
    even_at: float = 0.0
    """When those two were last equal."""
    position: int = 0
    """Of the last answer that had all that were awaited."""

    @property
    def is_absent(self) -> bool:
        return self.newest < self.awaited

    def after(self, count: int, ts: float, position: int, silence_s: float) -> "Headcount":
        """A rise must last before it is awaited, since an exporter may overlap with its successor."""
        awaited = self.awaited
        if ts <= self.born + silence_s:
            awaited = max(awaited, count)
        elif ts > self.even_at + silence_s:
            awaited = max(awaited, min(count, self.newest))
        even_at = ts if count == awaited else self.even_at
        position = position if count >= awaited else self.position
        return Headcount(self.labels, self.born, awaited, count, even_at, position)


class Roster(msgspec.Struct, frozen=True, array_like=True, gc=False):
    enrolled: tuple[Enrolled, ...] = ()
    counts: tuple[Headcount, ...] = ()

    @property
    def has_absentees(self) -> bool:
        return any(one.is_absent for one in self.enrolled) or any(one.is_absent for one in self.counts)

    def is_partly_lost(self, time: float, silence_s: float) -> bool:
        """Whether some series have long been away with no heir in sight, beside others that report."""
        if not (present := [one for one in self.enrolled if not one.is_absent]):
            return False
        last_seen = [
            one.heard
            for one in self.enrolled
            if one.is_absent and not any(one.gives_way_to(other, silence_s) for other in present)
        ]
        last_seen += [one.even_at for one in self.counts if one.is_absent]
        return min(last_seen, default=math.inf) < time - silence_s

    def with_only(self, present: list[Enrolled], silence_s: float) -> "Roster":
        known = {one.labels: one for one in self.enrolled}
        replaced = {labels for one in self.enrolled for labels in one.forerunners}
        now, absent = dict[int, Enrolled](), list[Enrolled]()
        for one in present:
            if before := known.get(one.labels):
                now[one.labels] = replace(one, born=before.born, forerunners=before.forerunners)
            else:  # One that is back after it was replaced is new, although its row may not be.
                now[one.labels] = replace(one, born=one.heard) if one.labels in replaced else one
        gone = (one for one in self.enrolled if one.labels not in now)
        for one in sorted(gone, key=attrgetter("heard", "labels")):
            if heir := _heir_of(one, now.values(), silence_s):
                now[heir.labels] = heir.in_place_of(one)
            elif not any(one.only_overlapped(other, silence_s) for other in now.values()):
                absent.append(replace(one, is_absent=True))
        enrolled = (*now.values(), *absent[-ABSENT_MAX:])
        kept = {one.labels for one in enrolled}
        return Roster(enrolled, tuple(one for one in self.counts if one.labels in kept))


_EMPTY = Roster()


def _heir_of(gone: Enrolled, present: Collection[Enrolled], silence_s: float) -> Enrolled | None:
    """A newcomer is no heir while it may have come to replace an older series that is still present."""
    for heir in present:
        rivals = (one for one in present if one.born < heir.born and one.gives_way_to(heir, silence_s))
        if gone.gives_way_to(heir, silence_s) and not any(rivals):
            return heir
    return None


class Rosters(dict[int, Roster]):
    """By series."""

    def call_roll(self, tables: Tables, time: float) -> None:
        """Call it before the tables expire, which drops their silent rows."""
        world = tables.world
        present = dict(one for signal in signals_of_sites(world) for one in _present(tables, signal, time))
        for series in present.keys() | self.keys():
            roster = self.get(series, _EMPTY)
            self._put(series, roster.with_only(present.get(series, []), world.policy.unknown_after_s))

    def count(
        self, series: int, variant: int, count: int, ts: float, position: int, silence_s: float
    ) -> None:
        """Takes an element of a query's answer, with how many series lie under it."""
        roster, labels = self.get(series, _EMPTY), labels_of(variant)
        counts = {one.labels: one for one in roster.counts}
        counts[labels] = counts.get(labels, Headcount(labels, ts)).after(count, ts, position, silence_s)
        self[series] = replace(roster, counts=tuple(counts.values()))

    def lacks_a_series(self, series: int) -> bool:
        return self.get(series, _EMPTY).has_absentees

    def lost(self, time: float, silence_s: float) -> list[int]:
        return [series for series, roster in self.items() if roster.is_partly_lost(time, silence_s)]

    def retract(self, series: int, retraction: Retraction) -> None:
        if roster := self.get(series):
            enrolled = tuple(one for one in roster.enrolled if not retraction.covers(one.position))
            counts = tuple(one for one in roster.counts if not retraction.covers(one.position))
            self._put(series, Roster(enrolled, counts))

    def follow_policy(self, old: World, new: World) -> None:
        """An edit brings no series back. So a new or changed signal awaits those that a former one lacked."""
        heirs = [
            name for name in signals_of_sites(new) if old.policy.signals.get(name) != new.policy.signals[name]
        ]
        former = [(old.signal_of(series) or "", old.subject_of(series), series) for series in self]
        former = [one for one in former if old.policy.signals[one[0]] != new.policy.signals.get(one[0])]
        for slot, roster in [(slot, self.pop(series)) for _, slot, series in sorted(former)]:
            for signal in heirs if roster.has_absentees else ():
                self[new.series[signal].item(slot)] = roster

    def _put(self, series: int, roster: Roster) -> None:
        if roster == _EMPTY:
            self.pop(series, None)
        else:
            self[series] = roster


def signals_of_sites(world: World) -> list[str]:
    return [name for name, signal in world.policy.signals.items() if signal.is_of_site]


def _present(tables: Tables, signal: str, time: float) -> Iterator[tuple[int, list[Enrolled]]]:
    """Yields each series of the signal with its variants that are reporting, the oldest first."""
    table = tables.any_of(signal)
    rows = table.copy_rows(np.flatnonzero(table.first))
    is_live = (rows["flags"] & ENDED == 0) & (time <= rows["heard"] + table.rule.unknown_after_s)
    rows = rows[is_live & (origin_of(rows["variant"]) != Origin.ALERT) & ~np.isnan(rows["value"]).all(axis=1)]
    columns = labels_of(rows["variant"]), rows["born"], rows["heard"], rows["position"].max(axis=1, initial=0)
    labels, born, heard, positions = (np.asarray(column).tolist() for column in columns)
    each = map(Enrolled, labels, families_of(rows), born, heard, positions)
    for slot, its in groupby(zip(rows["slot"].tolist(), each, strict=True), itemgetter(0)):
        enrolled = sorted(map(itemgetter(1), its), key=attrgetter("born", "labels", "heard"))
        yield tables.world.series[signal].item(slot), enrolled
