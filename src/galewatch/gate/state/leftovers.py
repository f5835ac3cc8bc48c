"""Alerts and incidents that may be open at a receiver, and that no listed page accounts for.

Alertmanager keeps an alert for each number that a page has had, and PagerDuty an incident under each routing
key. So one is left over when a page is raised again, or its receiver is narrowed, moved or unset. It stays
here until an executor logs its resolve, so that no restart can lose it.

A leftover is *held*, and not yet resolved, while a resolve could hide a page that stands: two routing keys
may lead to the same incident.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch.gate.state.clock import Clock

LEFTOVERS_MAX = 20_000
TRIED_FOR_S = 24 * 3600.0
"""An old address may be gone for good."""


class Opened(NamedTuple):
    """One alert or incident of a page."""

    receiver: str
    place: str
    """As `place_of` gives it."""
    number: int
    """The page's. An incident has 0, since it goes by the key alone."""


class Leftover(msgspec.Struct, frozen=True):
    key: str
    opened: Opened
    summary: str
    time: float
    labels: dict[str, str]
    due: float | None = None
    """The steady time since which it is to be resolved. None while it is held."""
    where: tuple[str, ...] = ()
    """Its receiver's, at the time."""


class LeftoverState(msgspec.Struct):
    by_id: dict[int, Leftover] = {}
    """One that is held or let go gets a new id, so that word of an earlier resolve cannot end it."""
    last_id: int = 0


class Leftovers:
    def __init__(self, state: LeftoverState, clock: Clock) -> None:
        self._state, self._clock = state, clock
        self._ids = defaultdict[str, set[int]](set)
        for id_, one in state.by_id.items():
            self._ids[one.key].add(id_)

    def add(self, one: Leftover) -> None:
        self._state.last_id += 1
        self._state.by_id[self._state.last_id] = one
        self._ids[one.key].add(self._state.last_id)

    def follow(self, key: str, accounted_for: set[Opened], is_held: Callable[[Leftover], bool]) -> None:
        """Call it whenever the key's page has changed, or any of its receivers."""
        for id_ in sorted(self._ids.get(key, ())):
            one = self._state.by_id[id_]
            if one.opened in accounted_for:
                self.drop([id_])
            elif (held := is_held(one)) != (one.due is None):
                self.drop([id_])
                self.add(replace(one, due=None if held else self._clock.steady))

    def drop(self, ids: Iterable[int]) -> bool:
        """Whether there were any."""
        known = sorted(self._state.by_id.keys() & set(ids))
        for id_ in known:
            key = self._state.by_id.pop(id_).key
            self._ids[key].remove(id_)
            if not self._ids[key]:
                del self._ids[key]
        return bool(known)

    def expire(self) -> bool:
        """Whether any has."""
        by_id, oldest = self._state.by_id, self._clock.steady - TRIED_FOR_S
        expired = [id_ for id_, one in by_id.items() if one.due is not None and one.due < oldest]
        return self.drop(expired + sorted(by_id)[:-LEFTOVERS_MAX])
