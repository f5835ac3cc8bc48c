"""The names of instances that lately left the inventory, so that their late samples still find them.

Invariant: no alias of a leaver has an owner, and its service does not list its id. One that would break this
is forgotten.
"""

from collections import deque

import msgspec

KEPT_S = 180.0
"""Longer than a verdict waits for samples."""

Whose = tuple[str, str]
"""A service, and the id of one of its instances."""


class Leaver(msgspec.Struct, frozen=True, array_like=True, gc=False):
    service: str
    id: str
    host: str
    aliases: tuple[str, ...]
    time: float

    @property
    def names(self) -> set[str]:
        return {self.id, *self.aliases}


class Leavers:
    def __init__(self, leavers: list[Leaver]) -> None:
        self.all: dict[Whose, Leaver] = {}
        """The oldest first."""
        self._by_age = deque[Leaver]()
        """It also has those that were forgotten before their time."""
        self._called: dict[str, Leaver | dict[str, Leaver]] = {}
        """By name, and then by service if several have had it."""
        for leaver in leavers:
            self.add(leaver)

    def called(self, name: str, service: str | None = None) -> Leaver | None:
        """With no service, the name must be of only one."""
        if not isinstance(found := self._called.get(name), dict):
            return found if found and service in (None, found.service) else None
        if service is not None:
            return found.get(service)
        only = list(found.values()) if len(found) == 1 else []  # Another thread may be changing it.
        return only[0] if only else None

    def add(self, new: Leaver) -> None:
        self.all[new.service, new.id] = new
        self._by_age.append(new)
        for name in new.id, *new.aliases:
            if isinstance(found := self._called.setdefault(name, new), dict):
                found[new.service] = new
            elif found is not new:
                self._called[name] = {found.service: found, new.service: new}

    def forget(self, whose: Whose) -> Leaver | None:
        old = self.all.pop(whose, None)
        for name in (old.id, *old.aliases) if old else ():
            if isinstance(found := self._called.get(name), dict) and found.get(whose[0]) is old:
                del found[whose[0]]
            if found is old or found == {}:
                del self._called[name]
        return old

    def expire(self, time: float) -> list[Leaver]:
        lapsed, by_age = [], self._by_age
        while by_age and by_age[0].time + KEPT_S < time:
            oldest = by_age.popleft()
            if self.all.get(whose := (oldest.service, oldest.id)) is oldest:
                self.forget(whose)
                lapsed.append(oldest)
        return lapsed
