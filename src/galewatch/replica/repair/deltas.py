"""Epistemic deltas: one series' lasting beliefs, sent to a peer, checked against the log, and grafted.

Invariants:
- A delta says what the evidence is, never what to do about it. Each vote is still one replica's own call.
- Nothing is grafted unless the log bears out every event that it cites, and none has been retracted.
- Later evidence wins, however many peers lack it. Ignorance proves nothing, so forgetting cannot spread.
- A graft only moves a series to a higher `rank`, so repeats and their order make no difference.
"""

import enum
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np

from galewatch.evidence.deploys.releases import DeployNotice
from galewatch.evidence.deploys.storage.ledger import BLANK, VersionLedger
from galewatch.evidence.facts.early import spellings
from galewatch.evidence.facts.facts import Facts, Statement
from galewatch.evidence.frames.frame import Detail, Frame
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.retraction import Retraction
from galewatch.evidence.stored.numbers import SAME, FleetNumbers
from galewatch.log.entries import Entry, Kind
from galewatch.policy.catalog import Key, Numbers
from galewatch.policy.world import World
from galewatch.replica.beliefs.beliefs import Beliefs


class Delta(msgspec.Struct, frozen=True):
    series: int
    """In the fleet's numbers."""
    changed_at: int
    facts: Facts = ()
    notices: tuple[DeployNotice, ...] = ()
    ledger: VersionLedger = BLANK
    """It needs no table to be read, since the receiver may have another policy by now."""

    @classmethod
    def of(cls, beliefs: Beliefs, series: int) -> "Delta":
        observations, own = beliefs.observations, beliefs.part.own_number(series)
        facts, notices = observations.facts.get(own, ()), observations.histories.by_series.get(own, ())
        ledger = observations.histories.pasts.detached(observations.histories.ledgers.get(own, BLANK))
        return cls(series, observations.changed_at(own), facts, notices, ledger)

    @property
    def statements(self) -> list[Statement]:
        return [statement for fact in self.facts for statement in fact.statements]

    @property
    def sent(self) -> list[DeployNotice]:
        """The notices that the log has an event for. The others are the inventory's."""
        return [notice for notice in self.notices if notice.sent_ts is not None]

    @property
    def cited(self) -> set[int]:
        return {one.position for one in self.statements} | {notice.position for notice in self.sent}

    @property
    def rank(self) -> tuple[float, ...]:
        if self.notices:
            newest = max(notice.position for notice in self.notices)
            return newest, len(self.notices), sum(len(notice.failing) for notice in self.notices)
        newest_stated = max(((one.ts, one.position) for one in self.statements), default=None)
        return (*newest_stated, len(self.facts)) if newest_stated else ()


class Logged(NamedTuple):
    key: Key | None
    dates: tuple[float, ...]
    """The `ts` that a belief may give it: its arrival's, its own, or none if it was converted."""
    value: float
    version: str | None


_NO_EVENT = Logged(None, (), math.nan, None)


@dataclass
class Excerpt:
    """The events at some positions, as the log has them up to `prefix`, and what has been retracted."""

    world: World
    prefix: int
    retractions: Sequence[Retraction]
    events: dict[int, Logged] = field(default_factory=dict)
    numbers: FleetNumbers = SAME
    """The slice, if the world is a slice's."""

    def _own(self, series: int) -> Numbers:
        return self.numbers.own_numbers(np.array([series]))

    def is_deploy(self, series: int) -> bool:
        return bool(self.world.is_deploy[self._own(series).item()])

    def lacks(self, positions: Iterable[int]) -> list[int]:
        return sorted(at for at in positions if 0 < at <= self.prefix and at not in self.events)

    def add(self, entry: Entry, positions: Iterable[int]) -> None:
        """Notes those of the positions that the entry holds."""
        held = [position for position in positions if entry.first <= position <= entry.last]
        if entry.kind is not Kind.EVENTS or not held:
            self.events.update(dict.fromkeys(held, _NO_EVENT))
            return
        samples, details = Samples.read([entry]), Frame(entry).details
        for at in held:
            row = at - entry.first
            series, ts, value = (column.item(row) for column in samples.columns[1:])
            detail = details.get(row) or Detail(row)
            samples.annotate([row], detail.key[:1] if detail.key else ())
            key = detail.key or self.world.catalog.keys_of(self._own(int(series)))[0]
            self.events[at] = Logged(key, (entry.time, ts, -math.inf), value, samples.version_at(row))

    def event(self, series: int, position: int) -> Logged:
        """One that matches nothing, unless the position holds an event of this series that still stands.

        Names are compared, since the event may have come before its subject joined the inventory.
        """
        event, own = self.events.get(position, _NO_EVENT), self._own(series)
        (key,) = self.world.catalog.keys_of(own)
        if not (key and event.key) or any(
            retraction.takes(series, position) for retraction in self.retractions
        ):
            return _NO_EVENT
        first = int(self.is_deploy(series))  # Notices outlast a new name for their signal.
        same = any(
            all(part in (None, name) for part, name in zip(its[first:], event.key[first:], strict=True))
            for its in spellings(key, self.world)
        )
        return event if same else _NO_EVENT


def is_borne_out(delta: Delta, excerpt: Excerpt) -> bool:
    """The inventory's versions, and what was failing before a deploy, are taken on the peer's word. The gate
    checks both itself."""
    statements = delta.statements
    for one in statements:
        event = excerpt.event(delta.series, one.position)
        if one.ts not in event.dates or one.value != event.value:
            return False
    for notice in delta.sent:
        event = excerpt.event(delta.series, notice.position)
        if notice.ts not in event.dates or notice.version != event.version:
            return False
    is_deploy = excerpt.is_deploy(delta.series)
    orders = [[one.ts for one in fact.statements] for fact in delta.facts] + [
        [one.ts for one in delta.notices]
    ]
    return not (statements if is_deploy else delta.notices) and all(
        times == sorted(times) for times in orders
    )


class GraftOutcome(enum.Enum):
    UNCHECKED = enum.auto()
    """The log could not be read in time, or the series has changed meanwhile."""
    KEPT = enum.auto()
    REJECTED = enum.auto()
    GRAFTED = enum.auto()
    DROPPED = enum.auto()
    """The log refutes ours, and the peer has nothing better."""


def graft(beliefs: Beliefs, theirs: Delta, excerpt: Excerpt, position: int) -> GraftOutcome:
    """Settles one disagreement, for beliefs that have reached `position`. Our side is checked as well."""
    ours = Delta.of(beliefs, theirs.series)
    if (
        excerpt.world is not beliefs.world
        or not beliefs.world.present[beliefs.part.own_number(theirs.series)]
    ):
        return GraftOutcome.UNCHECKED
    if excerpt.lacks(ours.cited | theirs.cited) or max(theirs.changed_at, ours.changed_at) > position:
        return GraftOutcome.UNCHECKED
    if max(ours.cited, default=0) > excerpt.prefix:
        return GraftOutcome.UNCHECKED
    sound = not any(fact.in_doubt for fact in theirs.facts) and is_borne_out(theirs, excerpt)
    ours_sound = is_borne_out(ours, excerpt)
    if sound and theirs.rank > (ours.rank if ours_sound else ()):
        _install(beliefs, theirs)
        return GraftOutcome.GRAFTED
    if not ours_sound:
        _install(beliefs, Delta(ours.series, 0))
        return GraftOutcome.DROPPED
    return GraftOutcome.KEPT if sound else GraftOutcome.REJECTED


def _install(beliefs: Beliefs, delta: Delta) -> None:
    series, observations = beliefs.part.own_number(delta.series), beliefs.observations
    observations.facts.pop(series, None)
    observations.histories.forget(series)
    if delta.notices:
        observations.histories.by_series[series] = delta.notices
        observations.histories.put(series, delta.ledger)
    elif delta.statements:
        observations.set_facts(series, delta.facts, delta.changed_at)
    observations.note(series, delta.changed_at)
