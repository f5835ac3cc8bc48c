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
from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from galewatch.evidence.frame import Frame
from galewatch.evidence.observations import FUTURE_S_MAX, Deploy
from galewatch.evidence.retraction import Retraction
from galewatch.evidence.samples import Samples
from galewatch.log.entries import Entry, Kind
from galewatch.policy.catalog import STRAY, Key
from galewatch.policy.schema import Condition
from galewatch.policy.world import World
from galewatch.replica.beliefs import Beliefs
from galewatch.replica.lineage import Belief


class Delta(msgspec.Struct, frozen=True):
    series: int
    changed_at: int
    deploys: tuple[Deploy, Deploy] | None
    beliefs: list[Belief]

    @classmethod
    def of(cls, beliefs: Beliefs, series: int) -> "Delta":
        seen = beliefs.seen
        return cls(series, seen.changed_at(series), seen.deploys.get(series), beliefs.kept.get(series, []))

    @property
    def cited(self) -> set[int]:
        grounds = [ground for belief in self.beliefs for ground in (belief, *belief.rests_on)]
        deploys = {deploy.position for deploy in self.deploys or () if deploy.position}
        return deploys | {position for ground in grounds for position in ground.cited}

    @property
    def rank(self) -> tuple[int, ...]:
        if self.deploys:
            return self.deploys[0].position, self.deploys[1].position, len(self.beliefs)
        return (max(self.beliefs[-1].cited, default=self.beliefs[-1].evidence[1]),) if self.beliefs else ()


class Logged(NamedTuple):
    series: int
    ts: float
    value: float
    text: str | None
    named: Key | None = None
    """For an event that was stored with no series: what it named."""


_NO_EVENT = Logged(-1, math.nan, math.nan, None)


@dataclass
class Excerpt:
    """The events at some positions, as the log has them up to `prefix`, and what has been retracted."""

    world: World
    prefix: int
    retractions: Sequence[Retraction]
    events: dict[int, Logged] = field(default_factory=dict)

    def lacks(self, positions: Iterable[int]) -> list[int]:
        return sorted(at for at in positions if 0 < at <= self.prefix and at not in self.events)

    def add(self, entry: Entry, positions: Iterable[int]) -> None:
        """Notes those of the positions that the entry holds."""
        held = [position for position in positions if entry.first <= position <= entry.last]
        if entry.kind is not Kind.EVENTS or not held:
            self.events.update(dict.fromkeys(held, _NO_EVENT))
            return
        samples, details = (
            Samples.read([entry], self.world).with_ts_capped(FUTURE_S_MAX),
            Frame(entry).details,
        )
        for position in held:
            row = position - entry.first
            series, ts, value = (column.item(row) for column in (samples.series, samples.ts, samples.value))
            detail = details.get(row)
            text, named = (detail.text, detail.key) if detail else (None, None)
            self.events[position] = Logged(int(series), ts, value, text, named if series == STRAY else None)

    def event(self, series: int, position: int) -> Logged:
        """One that matches nothing, unless the position holds an event of this series that still stands."""
        event = self.events.get(position, _NO_EVENT)
        if any(retraction.takes(series, position) for retraction in self.retractions):
            return _NO_EVENT
        if event.named:  # Its subject may have been in the inventory then, and have left since.
            (key,) = self.world.catalog.keys_of(np.array([series]))
            if key and all(part in (None, name) for part, name in zip(key, event.named, strict=True)):
                return event
        return event if event.series == series else _NO_EVENT


def is_borne_out(delta: Delta, excerpt: Excerpt, beliefs: Beliefs) -> bool:
    series = delta.series
    if delta.deploys is None:
        eras = [era for era in delta.beliefs if era.about != "doubt"]
        return all(
            (era.about, era.series, era.signal) == ("fact", series, excerpt.world.signal_of(series))
            and era.cited
            and all(excerpt.event(series, position).value == era.value for position in era.cited)
            for era in eras
        ) and all(a.evidence[1] < b.evidence[0] for a, b in pairwise(eras))
    latest, before = delta.deploys
    for deploy in delta.deploys if before.position else [latest]:
        event = excerpt.event(series, deploy.position)
        if (event.ts, event.text) != (deploy.ts, deploy.version):
            return False
    return before.position < latest.position and all(
        _was_failing(belief, delta.series, latest, excerpt, beliefs) for belief in delta.beliefs
    )


def _was_failing(belief: Belief, series: int, deploy: Deploy, excerpt: Excerpt, beliefs: Beliefs) -> bool:
    """By the belief's own standard. Its instances, or even its signal, may have been retired since."""
    catalog, symptoms = excerpt.world.catalog, belief.rests_on[1:]
    standard, fired = beliefs.standard_of(series, belief), {symptom.series for symptom in symptoms}
    if standard is None or len(fired) < standard.enough or not all(0 < one < catalog.size for one in fired):
        return False
    service = excerpt.world.subject_name(series, "service")
    signals, services, *_ = catalog.names_of(np.array([*fired]))
    return ({*signals}, {*services}) == ({standard.condition.signal}, {service}) and all(
        symptom.name == belief.name
        and _had_fired(symptom, (symptom.standard or standard).condition, deploy, excerpt)
        for symptom in symptoms
    )


def _had_fired(symptom: Belief, condition: Condition, deploy: Deploy, excerpt: Excerpt) -> bool:
    return (
        len(set(symptom.cited)) >= condition.samples
        and max(symptom.cited) < deploy.position
        and all(condition.fires.met_by(excerpt.event(symptom.series, at).value) for at in symptom.cited)
    )


class Outcome(enum.Enum):
    UNCHECKED = enum.auto()
    """The log could not be read in time, or the series has changed meanwhile."""
    KEPT = enum.auto()
    REJECTED = enum.auto()
    GRAFTED = enum.auto()
    DROPPED = enum.auto()
    """The log refutes ours, and the peer has nothing better."""


def graft(beliefs: Beliefs, theirs: Delta, excerpt: Excerpt, position: int) -> Outcome:
    """Settles one disagreement, for beliefs that have reached `position`. Our side is checked as well."""
    ours = Delta.of(beliefs, theirs.series)
    if excerpt.lacks(ours.cited | theirs.cited) or max(theirs.changed_at, ours.changed_at) > position:
        return Outcome.UNCHECKED
    if max(ours.cited, default=0) > excerpt.prefix:
        return Outcome.UNCHECKED
    in_doubt = bool(theirs.beliefs) and theirs.beliefs[-1].about == "doubt"
    sound = not in_doubt and is_borne_out(theirs, excerpt, beliefs)
    ours_sound = is_borne_out(ours, excerpt, beliefs)
    if sound and theirs.rank > (ours.rank if ours_sound else ()):
        _install(beliefs, theirs)
        return Outcome.GRAFTED
    if not ours_sound:
        _install(beliefs, Delta(ours.series, 0, None, []))
        return Outcome.DROPPED
    return Outcome.KEPT if sound else Outcome.REJECTED


def _install(beliefs: Beliefs, delta: Delta) -> None:
    series, seen = delta.series, beliefs.seen
    seen.revise(series, delta.changed_at)
    seen.deploys.pop(series, None)
    seen.facts.pop(series, None)
    if delta.deploys is None:
        # After a retraction the next statement counts as a change, here as at the peer and in the gate.
        if delta.beliefs and delta.changed_at <= delta.beliefs[-1].evidence[1]:
            seen.facts[series] = delta.beliefs[-1].value
        beliefs.keep(series, [beliefs.weigher.own(era) for era in delta.beliefs])
        return
    # The log has no event for the inventory's version, which may have changed since. The gate checks it.
    latest, _ = seen.deploys[series] = delta.deploys
    failing = []
    for belief in delta.beliefs:
        symptoms = [beliefs.weigher.recited(symptom, symptom.cited) for symptom in belief.rests_on[1:]]
        failing.append(beliefs.failing_before(series, latest, beliefs.standard_of(series, belief), symptoms))
    beliefs.keep(series, failing, latest)
