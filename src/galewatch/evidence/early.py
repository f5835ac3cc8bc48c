"""Facts and deploys that came before their subject was in the inventory. They count if it joins soon."""

import msgspec

from galewatch.evidence.variants import UNLABELLED, Origin, origin_of
from galewatch.policy.aliases import without_port
from galewatch.policy.catalog import Key
from galewatch.policy.world import World

EARLY_S_MAX = 900.0
SUBJECTS_MAX = 20_000
"""Of one signal, so that a scraper of other services' versions pushes out no fact."""
EACH_MAX = 4
"""Of one variant."""
EVENTS_MAX = 32
"""Of one subject."""
NAME_CHARACTERS_MAX = 1024


class Early(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A fact or a deploy as it came."""

    position: int
    time: float
    sent_ts: float
    value: float
    version: str | None
    variant: int = UNLABELLED

    @property
    def ts(self) -> float:
        return min(self.sent_ts, self.time)

    @property
    def stated_ts(self) -> float:
        """Of a fact. A notification says how its alert stands now, whenever that began."""
        return self.time if origin_of(self.variant) == Origin.ALERT else self.ts


class Awaited(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: Key
    """With only the names that its signal needs."""
    events: tuple[Early, ...]


class WaitingRoom:
    def __init__(self) -> None:
        self._by_signal: dict[str, dict[Key, Awaited]] = {}
        """The subject that has been quiet the longest comes first."""

    def __bool__(self) -> bool:
        return any(self._by_signal.values())

    def save(self) -> list[Awaited]:
        return [one for _, its in sorted(self._by_signal.items()) for one in its.values()]

    def load(self, saved: list[Awaited]) -> None:
        for one in saved:
            self._by_signal.setdefault(one.key[0], {})[one.key] = one

    def add(self, key: Key, event: Early) -> None:
        if any(len(name or "") > NAME_CHARACTERS_MAX for name in key):
            return
        awaited = self._by_signal.setdefault(key[0], {})
        earlier = old.events if (old := awaited.pop(key, None)) else ()
        events = sorted(
            {one.position: one for one in (*earlier, event)}.values(), key=lambda one: one.stated_ts
        )
        if len(its := [one for one in events if one.variant == event.variant]) > EACH_MAX:
            events.remove(its[0])
        awaited[key] = Awaited(key, tuple(events[-EVENTS_MAX:]))
        for signal, room in list(self._by_signal.items()):
            while room and (len(room) > SUBJECTS_MAX or not _fresh(next(iter(room.values())), event.time)):
                del room[next(iter(room))]
            if not room:
                del self._by_signal[signal]

    def admit(self, key: Key, world: World, time: float) -> list[Early]:
        """What was said of a subject that has now joined, under any of its names. What was filed under an
        address that lost its port stays, since it may as well be about a host at another port."""
        own, awaited = _own_keys(key, world), self._by_signal.get(key[0], {})
        taken = (awaited.pop(k, None) if k in own else awaited.get(k) for k in spellings(key, world))
        events = (event for one in taken if one for event in _fresh(one, time))
        return sorted(events, key=lambda one: one.stated_ts)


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
