"""The names of instances that lately left the inventory, so that their late samples still find them.

Invariant: no alias of a leaver has an owner, and its service does not list its id. One that would break this
is forgotten.
"""

from collections import OrderedDict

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
        self.all = OrderedDict[Whose, Leaver]()
        """The oldest first."""
        self._called: dict[str, dict[str, Leaver]] = {}
        """By name and service."""
        for one in leavers:
            self.add(one)

    def called(self, name: str, service: str | None = None) -> Leaver | None:
        """With no service, the name must be of only one."""
        found = self._called.get(name, {})
        if service is not None:
            return found.get(service)
        only = list(found.values()) if len(found) == 1 else []  # Another thread may be changing it.
        return only[0] if only else None

    def add(self, new: Leaver) -> None:
        self.all[new.service, new.id] = new
        for name in new.names:
            self._called.setdefault(name, {})[new.service] = new

    def forget(self, whose: Whose) -> Leaver | None:
        old = self.all.pop(whose, None)
        for name in old.names if old else ():
            if (found := self._called.get(name, {})).get(whose[0]) is old:
                del found[whose[0]]
                if not found:
                    del self._called[name]
        return old

    def expire(self, time: float) -> list[Leaver]:
        lapsed = []
        while self.all and (oldest := next(iter(self.all.values()))).time + KEPT_S < time:
            self.forget((oldest.service, oldest.id))
            lapsed.append(oldest)
        return lapsed
