"""Facts and deploys that came before their subject was in the inventory. They count if it joins soon."""

import math
from collections.abc import Container, Iterable
from itertools import groupby

import msgspec

from galewatch.evidence.deploys.holes import Hole
from galewatch.evidence.facts.facts import VARIANTS_MAX, Fact, Facts, Rules, Statement, heard, unheard, unkept
from galewatch.evidence.frames.variants import MARKS, UNLABELLED, Origin, family_of, labels_of, origin_of
from galewatch.policy.aliases import without_port
from galewatch.policy.catalog import Key
from galewatch.policy.world import World

EARLY_S_MAX = 900.0
SUBJECTS_MAX = 20_000
"""Of one signal, so that a scraper of other services' versions pushes out no fact. As many again may wait
with a look-alike, so that nothing but others' look-alikes pushes one out."""
FAMILIES_MAX = 8
"""Of the look-alikes of one signal that were pushed out."""
EACH_MAX = 4
"""Of one variant."""
EVENTS_MAX = 32
"""Of one subject. Those that hold an action back may be as many as a listed subject's variants."""
NAME_CHARACTERS_MAX = 1024


class Early(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A fact or a deploy as it came."""

    position: int
    time: float
    sent_ts: float
    value: float
    version: str | None
    variant: int = UNLABELLED
    kinship: int = 0

    @property
    def ts(self) -> float:
        return min(self.sent_ts, self.time)

    @property
    def is_notice(self) -> bool:
        """Of a deploy. A marker with no version is none. The mark of an early event hides any other mark, but
        only a scraped series has markers."""
        mark = self.variant & MARKS
        may_be_marker = mark and (mark != MARKS or origin_of(self.variant) != Origin.PLAIN)
        return bool(self.version or not (may_be_marker and math.isnan(self.value)))

    @property
    def stated_ts(self) -> float:
        """Of a fact. A notification says how its alert stands now, whenever that began."""
        return self.time if origin_of(self.variant) == Origin.ALERT else self.ts

    def added_to(self, facts: Facts, rules: Rules) -> tuple[Facts, bool]:
        """As `facts.heard`."""
        statement = Statement(self.stated_ts, self.position, self.sent_ts, self.value)
        return heard(facts, statement, self.variant, self.kinship, rules)


class Awaited(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: Key
    """With only the names that its signal needs."""
    events: tuple[Early, ...]
    holds: bool = False
    """Whether they would hold an action back."""
    doubts: Facts = ()
    """For events that would hold an action back, and for which there was no room."""


class Dropped(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last look-alike of one family, or deploy notice, that was not kept. It may be of any subject."""

    signal: str
    family: int | None
    """None for all past `FAMILIES_MAX`, and for a deploy notice."""
    position: int
    time: float


class WaitingRoom:
    def __init__(self) -> None:
        self._rooms: dict[tuple[str, bool], dict[Key, Awaited]] = {}
        """By signal and `holds`. The subject that has been quiet the longest comes first."""
        self._dropped: dict[tuple[str, int | None], Dropped] = {}

    def __bool__(self) -> bool:
        return bool(self._dropped) or any(self._rooms.values())

    def save(self) -> list[Awaited]:
        return [one for _, its in sorted(self._rooms.items()) for one in its.values()]

    def save_dropped(self) -> list[Dropped]:
        return list(self._dropped.values())

    def load(self, saved: list[Awaited], dropped: list[Dropped]) -> None:
        for one in saved:
            self._rooms.setdefault((one.key[0], one.holds), {})[one.key] = one
        self._dropped = {(one.signal, one.family): one for one in dropped}

    def add(self, key: Key, event: Early, holding: Container[float]) -> None:
        """`holding` has the values of its signal that hold an action back."""
        if any(len(name or "") > NAME_CHARACTERS_MAX for name in key):
            return
        old = self._find(key, takes=True) or Awaited(key, ())
        earlier, doubts = old.events, old.doubts
        events = sorted(
            {one.position: one for one in (*earlier, event)}.values(), key=lambda one: one.stated_ts
        )
        held = _held(events, holding)
        for some, most in (
            ([one for one in events if one.variant == event.variant], EACH_MAX),
            (events, EVENTS_MAX),
        ):
            if len(some) > most and (spare := next((one for one in some if one not in held), None)):
                events.remove(spare)
        if len(events) > VARIANTS_MAX:
            doubts = unkept(doubts, events.pop(0).position)
        holds = bool(held or doubts)
        room = self._rooms.setdefault((key[0], holds), {})
        room[key] = Awaited(key, tuple(events), holds, doubts)
        self._expire(event.time)
        if len(room) > SUBJECTS_MAX:
            gone = room.pop(next(iter(room)))
            for one in _held(_fresh(gone, event.time), holding):
                self._drop(key[0], family_of(one.variant), one.position, one.time)
            self.doubt_all(key[0], gone.doubts, event.time)

    def add_notice(self, key: Key, event: Early) -> None:
        """Of the repeats of one version it keeps the first and the last. So `EVENTS_MAX` notices hold as many
        versions as a timeline does, and an older one would be forgotten there too."""
        if not event.is_notice or any(len(name or "") > NAME_CHARACTERS_MAX for name in key):
            return
        earlier = old.events if (old := self._find(key, takes=True)) else ()
        events = sorted({one.position: one for one in (*earlier, event)}.values(), key=lambda one: one.ts)
        runs = [list(its) for _, its in groupby(events, lambda one: one.version)]
        kept = [one for run in runs for one in run[:1] + run[1:][-1:]]
        room = self._rooms.setdefault((key[0], False), {})
        room[key] = Awaited(key, tuple(kept[-EVENTS_MAX:]))
        self._expire(event.time)
        if len(room) > SUBJECTS_MAX:
            last = max(room.pop(next(iter(room))).events, key=lambda one: one.position)
            self.lose_notice(key[0], last.position, last.time)

    def lose_notice(self, signal: str, position: int, time: float) -> None:
        """It may have been of any service that is about to join."""
        if not (old := self._dropped.get((signal, None))) or old.position < position:
            self._dropped[signal, None] = Dropped(signal, None, position, time)

    def rename_notices(self, old: str, new: str) -> None:
        """The policy now has another name for the signal of deploys."""
        for one in self._rooms.pop((old, False), {}).values():
            key = new, *one.key[1:]
            self._rooms.setdefault((new, False), {})[key] = Awaited(key, one.events)
        if lost := self._dropped.pop((old, None), None):
            self.lose_notice(new, lost.position, lost.time)

    def lost_notice(self, signal: str, time: float) -> Hole | None:
        """The hole with which a service joins."""
        lost = self._dropped.get((signal, None))
        return Hole(lost.time, lost.position) if lost and time - lost.time <= EARLY_S_MAX else None

    def admit(self, key: Key, world: World, time: float) -> tuple[Facts, list[Early]]:
        """The doubts of a subject that has now joined, and what was said of it, under any of its names. What
        was filed under an address that lost its port stays, since it may be about a host at another port."""
        own = _own_keys(key, world)
        found = (self._find(one, takes=one in own) for one in spellings(key, world))
        taken = [one for one in found if one and _fresh(one, time)]
        events = sorted(
            (event for one in taken for event in _fresh(one, time)), key=lambda one: one.stated_ts
        )
        return tuple(doubt for one in taken for doubt in one.doubts), events

    def holding(self, signal: str) -> dict[Key, float]:
        """The subjects whose facts of this signal would hold an action back, and when each last spoke."""
        room = self._rooms.get((signal, True), {})
        return {key: max(event.time for event in one.events) for key, one in room.items()}

    def facts_of(self, key: Key, facts: Facts, rules: Rules, time: float, takes: bool = False) -> Facts:
        """These facts, with all that waits under exactly this key."""
        if awaited := self._find(key, takes):
            facts = *awaited.doubts, *facts
            for event in _fresh(awaited, time):
                facts, _ = event.added_to(facts, rules)
        return facts

    def doubt_all(self, signal: str, lost: Iterable[Fact], time: float) -> None:
        """These look-alikes could not be kept for their subject, so any that joins may be that one."""
        for one in lost:
            if one.statements or one.forgotten:
                position = one.statements[-1].position if one.statements else max(one.forgotten or ())
                self._drop(signal, one.family or None, position, time)

    def doubts(self, signal: str, time: float) -> Facts:
        """The facts with which a subject joins."""
        return tuple(
            unheard(one.family, one.position, time)
            for one in self._dropped.values()
            if one.signal == signal and time - one.time <= EARLY_S_MAX
        )

    def _find(self, key: Key, takes: bool) -> Awaited | None:
        for holds in False, True:
            if key in (room := self._rooms.get((key[0], holds), {})):
                return room.pop(key) if takes else room[key]
        return None

    def _drop(self, signal: str, family: int | None, position: int, time: float) -> None:
        if (signal, family) not in self._dropped and sum(
            its == signal for its, _ in self._dropped
        ) >= FAMILIES_MAX:
            family = None
        if not (old := self._dropped.get((signal, family))) or old.position < position:
            self._dropped[signal, family] = Dropped(signal, family, position, time)

    def _expire(self, time: float) -> None:
        for which, room in list(self._rooms.items()):
            while room and not _fresh(next(iter(room.values())), time):
                del room[next(iter(room))]
            if not room:
                del self._rooms[which]
        if self._dropped:
            self._dropped = {its: one for its, one in self._dropped.items() if time - one.time <= EARLY_S_MAX}


def spellings(key: Key, world: World) -> list[Key]:
    """A subject's key, and those under which a gateway filed its events while it did not know its host."""
    own = _own_keys(key, world)
    bare = [(signal, service, host and without_port(host), tenant) for signal, service, host, tenant in own]
    return list(dict.fromkeys([*own, *bare]))


def _own_keys(key: Key, world: World) -> list[Key]:
    signal, service, host, tenant = key
    aliases = world.topology.host_aliases(host) if host else None
    return [key, *((signal, service, alias, tenant) for alias in aliases or ())]


def _fresh(awaited: Awaited, time: float) -> list[Early]:
    return [event for event in awaited.events if time - event.time <= EARLY_S_MAX]


def _held(events: list[Early], holding: Container[float]) -> list[Early]:
    """Of events in order, the last words of their variants that hold an action back. A resolved alert does
    too, for a while."""
    last = {labels_of(one.variant): one for one in events if not math.isnan(one.value)}
    return [
        one
        for one in last.values()
        if one.value in holding or (holding and origin_of(one.variant) == Origin.ALERT)
    ]
