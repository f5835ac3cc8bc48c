"""Facts and deploys that came before their subject was in the inventory. They count if it joins soon.

Each signal has its own room, so that a scraper of other services' versions pushes out no fact. Subjects with
a look-alike have a second, so that only others' look-alikes push one out. Services wait by partition.

An event that names `cart` may also be about a `shop/cart` that has yet to join, in another partition. So it
has a copy in a room that every shard keeps. A copy is never taken as evidence, and can only hold back.
"""

import math
from collections import Counter
from collections.abc import Container, Iterable
from itertools import groupby

import msgspec

from galewatch.evidence.deploys.storage.holes import Hole
from galewatch.evidence.facts.facts import (
    VARIANTS_MAX,
    Fact,
    FactRules,
    Facts,
    Statement,
    heard,
    unheard,
    unkept,
)
from galewatch.evidence.frames.provenance import UNDATED
from galewatch.evidence.frames.variants import MARKS, UNLABELLED, Origin, family_of, labels_of, origin_of
from galewatch.evidence.rations import COMMON, Rations
from galewatch.policy.aliases import without_port
from galewatch.policy.catalog import Key
from galewatch.policy.partitions import partition_of
from galewatch.policy.world import World

EARLY_S_MAX = 900.0
FAMILIES_MAX = 8
"""Of the look-alikes of one signal that were pushed out."""
EACH_MAX = 4
"""Of one variant."""
EVENTS_MAX = 32
"""Of one subject. Those that hold an action back may be as many as a listed subject's variants."""
NAME_CHARACTERS_MAX = 1024
_BY_SHORT_NAME = "\0short name"
"""After a signal's name, it names the room of the copies."""


class Early(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A fact or a deploy as it came."""

    position: int
    time: float
    sent_ts: float
    value: float
    version: str | None
    variant: int = UNLABELLED
    kinship: int = 0
    target: int = 0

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

    def added_to(self, facts: Facts, rules: FactRules) -> tuple[Facts, bool]:
        """As `facts.heard`."""
        statement = Statement(self.stated_ts, self.position, self.sent_ts, self.value)
        return heard(facts, statement, self.variant, self.kinship & ~UNDATED, rules, self.target)


class Awaited(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: Key
    """With only the names that its signal needs."""
    events: tuple[Early, ...]
    holds: bool = False
    """Whether they would hold an action back."""
    doubts: Facts = ()
    """For events that would hold an action back, and for which there was no room."""


class Dropped(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The last look-alike of one family, or deploy notice, that was not kept."""

    signal: str
    family: int | None
    """None for all past `FAMILIES_MAX`, and for a deploy notice."""
    position: int
    time: float
    partition: int = COMMON
    """It may have been of any subject there or, with `COMMON`, of any at all."""


def partition_of_key(key: Key) -> int:
    """Every shard hears the facts of hosts and tenants, since one host may take another's place."""
    return partition_of("service", key[1]) if key[1] and not key[0].endswith(_BY_SHORT_NAME) else COMMON


def may_be_short_name(service: str) -> bool:
    """Whether it may lack its namespace. One slash may end a site's prefix, as in `east/cart`."""
    return service.count("/") <= 1


def key_of_copy(key: Key, short_name: str) -> Key:
    return key[0] + _BY_SHORT_NAME, short_name, key[2], key[3]


class WaitingRoom:
    def __init__(self, rations: Rations) -> None:
        self._rations = rations
        self._rooms: dict[tuple[int, str, bool], dict[Key, Awaited]] = {}
        """By partition, signal and `holds`. The subject that has been quiet the longest comes first."""
        self._dropped: dict[tuple[int, str], dict[int | None, Dropped]] = {}
        """By partition and signal, and then by family."""

    def __bool__(self) -> bool:
        return bool(self._dropped or self._rooms)

    def save(self) -> list[Awaited]:
        return [one for _, its in sorted(self._rooms.items()) for one in its.values()]

    def save_dropped(self) -> list[Dropped]:
        return [one for _, its in sorted(self._dropped.items()) for one in its.values()]

    def load(self, saved: list[Awaited], dropped: list[Dropped]) -> None:
        for one in saved:
            self._room(one.key, one.holds)[one.key] = one
        for lost in dropped:
            self._dropped.setdefault((lost.partition, lost.signal), {})[lost.family] = lost

    def counts(self) -> Counter[int]:
        """How many subjects wait in each partition."""
        counts = Counter[int]()
        for (partition, *_), room in self._rooms.items():
            counts[partition] += len(room)
        return counts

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
        if gone := self._put(Awaited(key, tuple(events), bool(held or doubts), doubts), event.time):
            partition = partition_of_key(key)
            for one in _held(_fresh(gone, event.time), holding):
                self._drop(Dropped(key[0], family_of(one.variant), one.position, one.time, partition))
            self.doubt_all(partition, key[0], gone.doubts, event.time)

    def add_notice(self, key: Key, event: Early) -> None:
        """Of the repeats of one version it keeps the first and the last. So `EVENTS_MAX` notices hold as many
        versions as a timeline does, and an older one would be forgotten there too."""
        if not event.is_notice or any(len(name or "") > NAME_CHARACTERS_MAX for name in key):
            return
        earlier = old.events if (old := self._find(key, takes=True)) else ()
        events = sorted({one.position: one for one in (*earlier, event)}.values(), key=lambda one: one.ts)
        runs = [
            list(its) for _, its in groupby(events, lambda event: (event.version, event.kinship & UNDATED))
        ]
        kept = [one for run in runs for one in run[:1] + run[1:][-1:]]
        if gone := self._put(Awaited(key, tuple(kept[-EVENTS_MAX:])), event.time):
            last = max(gone.events, key=lambda one: one.position)
            self.lose_notice(partition_of_key(key), key[0], last.position, last.time)

    def lose_notice(self, partition: int, signal: str, position: int, time: float) -> None:
        """It may have been of any service that is about to join."""
        self._drop(Dropped(signal, None, position, time, partition))

    def rename_notices(self, old: str, new: str) -> None:
        """The policy now has another name for the signal of deploys."""
        for ending in "", _BY_SHORT_NAME:
            self._rename_notices(old + ending, new + ending)

    def _rename_notices(self, old: str, new: str) -> None:
        for which in [one for one in self._rooms if one[1:] == (old, False)]:
            for one in self._rooms.pop(which).values():
                key = new, *one.key[1:]
                self._room(key, False)[key] = Awaited(key, one.events)
        for lost in self.save_dropped():
            if (lost.signal, lost.family) == (old, None):
                del self._dropped[lost.partition, old][None]
                self.lose_notice(lost.partition, new, lost.position, lost.time)

    def lost_notice(self, key: Key, time: float) -> Hole | None:
        """The hole with which a service joins."""
        lost = [one for one in self._lost(key, time) if one.family is None]
        last = max(lost, key=lambda one: one.position, default=None)
        return Hole(last.time, last.position) if last else None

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

    def holes_by_short_name(self, copy: Key, listed_version: str, time: float) -> list[Hole]:
        """The holes with which a service joins. A notice of the version that it joins with adds nothing."""
        awaited, lost = self._find(copy, takes=False), self.lost_notice(copy, time)
        notices = _fresh(awaited, time) if awaited else []
        others = (notice for notice in notices if notice.version != listed_version)
        holes = (Hole(other.ts, other.position, other.sent_ts, short_name=copy[1] or "") for other in others)
        return [*filter(None, [lost]), *holes]

    def doubts_by_short_name(self, copy: Key, world: World, holding: Container[float], time: float) -> Facts:
        """The doubts with which a subject joins, for facts that hold an action back if they are its own."""
        doubts = list(self.doubts(copy, time))
        for awaited in filter(None, (self._find(key, takes=False) for key in spellings(copy, world))):
            if events := _fresh(awaited, time):
                held = {family_of(event.variant): event.position for event in _held(events, holding)}
                doubts += [*awaited.doubts, *(unheard(*last, time) for last in held.items())]
        return tuple(doubts)

    def holding(self, signal: str) -> dict[Key, float]:
        """The subjects whose facts of this signal would hold an action back, and when each last spoke."""
        rooms = (room for which, room in sorted(self._rooms.items()) if which[1:] == (signal, True))
        return {key: max(event.time for event in one.events) for room in rooms for key, one in room.items()}

    def facts_of(self, key: Key, facts: Facts, rules: FactRules, time: float, takes: bool = False) -> Facts:
        """These facts, with all that waits under exactly this key."""
        if awaited := self._find(key, takes):
            facts = *awaited.doubts, *facts
            for event in _fresh(awaited, time):
                facts, _ = event.added_to(facts, rules)
        return facts

    def doubt_all(self, partition: int, signal: str, lost: Iterable[Fact], time: float) -> None:
        """These look-alikes could not be kept for their subject, so any that joins may be that one."""
        for one in lost:
            if one.statements or one.forgotten:
                position = one.statements[-1].position if one.statements else max(one.forgotten or ())
                self._drop(Dropped(signal, one.family or None, position, time, partition))

    def pass_doubts(self, old: str, new: str, time: float) -> None:
        """A look-alike now reads another signal in place of one."""
        for lost in self.save_dropped():
            if lost.signal == old and time - lost.time <= EARLY_S_MAX:
                self._drop(Dropped(new, lost.family or None, lost.position, time, lost.partition))

    def doubts(self, key: Key, time: float) -> Facts:
        """The facts with which a subject joins."""
        by_family = {one.family: one for one in sorted(self._lost(key, time), key=lambda one: one.position)}
        return tuple(unheard(one.family, one.position, time) for one in by_family.values())

    def expire(self, time: float) -> None:
        """Frees the room of whatever has lapsed."""
        for which, room in list(self._rooms.items()):
            _drop_lapsed(room, time)
            if not room:
                del self._rooms[which]
        kept, self._dropped = [one for one in self.save_dropped() if time - one.time <= EARLY_S_MAX], {}
        self.load([], kept)

    def _room(self, key: Key, holds: bool) -> dict[Key, Awaited]:
        return self._rooms.setdefault((partition_of_key(key), key[0], holds), {})

    def _put(self, new: Awaited, time: float) -> Awaited | None:
        """Returns the subject that it has pushed out."""
        room = self._room(new.key, new.holds)
        room[new.key] = new
        _drop_lapsed(room, time)
        is_full = len(room) > self._rations.most(partition_of_key(new.key), "awaited")
        return room.pop(next(iter(room))) if is_full else None

    def _find(self, key: Key, takes: bool) -> Awaited | None:
        partition = partition_of_key(key)
        for holds in False, True:
            if key in (room := self._rooms.get((partition, key[0], holds), {})):
                return room.pop(key) if takes else room[key]
        return None

    def _lost(self, key: Key, time: float) -> list[Dropped]:
        """Whatever was lately dropped, and may have been of this subject."""
        partitions = sorted({COMMON, partition_of_key(key)}) if self._dropped else ()
        lost = (one for its in partitions for one in self._dropped.get((its, key[0]), {}).values())
        return [one for one in lost if time - one.time <= EARLY_S_MAX]

    def _drop(self, new: Dropped) -> None:
        its = self._dropped.setdefault((new.partition, new.signal), {})
        if new.family not in its and len(its) >= FAMILIES_MAX:
            new = msgspec.structs.replace(new, family=None)
        if (
            not (old := its.get(new.family))
            or old.position < new.position
            or old.time + EARLY_S_MAX < new.time
        ):
            its[new.family] = new


def _drop_lapsed(room: dict[Key, Awaited], time: float) -> None:
    while room and not _fresh(next(iter(room.values())), time):
        del room[next(iter(room))]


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
