"""A worker's own random order of the fleet's services. A survey samples the first at the failing one's site.

Making the order, or finding a site's first services, takes a pass over the whole fleet. So both are kept
until a change bears on them.
"""

from collections.abc import Collection, Sequence

import numpy as np

from galewatch.policy.sites.names import site_of
from galewatch.replica.causes.columns import NameColumn, Slots

FIRST_COUNT = 1920


class ServiceOrder:
    """It keeps what begins each name, so a site may become known before or after its services."""

    def __init__(self, services: NameColumn, seed: int) -> None:
        self._services, self._numbers = services, {"": 0}
        self._order = np.random.default_rng(seed).permutation(len(services)).astype(np.int32)
        """With no sites it lists slots. With sites it gives each slot's rank."""
        self._beginnings: Slots | None = None
        """By slot, the number of what comes before the name's first slash. It is made when first needed."""
        self._sites, self._first = frozenset[str](), dict[str, list[int]]()
        """The second has the first services at each of those sites, as far as they were asked for."""

    def __len__(self) -> int:
        return len(self._order)

    def follow(self, renamed: Sequence[int]) -> None:
        """These services have come or gone. It serves no longer once there are more slots."""
        if self._beginnings is None or len(self._services) != len(self):
            return
        for slot in renamed:
            self._beginnings[slot] = self._number(name := self._services[slot])
            rank, site = self._order[slot], site_of(name, self._sites) if name else None
            self._first = {
                kept_site: first
                for kept_site, first in self._first.items()
                if (len(first) == FIRST_COUNT and rank > self._order[first[-1]])
                or (kept_site != site and slot not in first)
            }

    def first_at(self, site: str, sites: Collection[str]) -> list[int]:
        """`sites` are all that have subjects."""
        if not any(sites):
            return self._first_named(self._order)
        if self._sites != frozenset(sites):
            self._sites, self._first = frozenset(sites), {}
        if site not in self._first:
            slots = self._slots_at(site)
            self._first[site] = self._first_named(slots[self._order[slots].argsort()])
        return self._first[site]

    def _first_named(self, slots: Slots) -> list[int]:
        for start in slots[: 2 * FIRST_COUNT], slots:  # Few slots are blank, so the first may do.
            if len(named := start[self._services.are_named(start)][:FIRST_COUNT]) == FIRST_COUNT:
                break
        first: list[int] = named.tolist()
        return first

    def _slots_at(self, site: str) -> Slots:
        """Blank slots count as those of the site with no name."""
        if self._beginnings is None:
            self._beginnings = np.fromiter(map(self._number, self._services.texts), np.int32)
        if site:
            are_there = self._beginnings == self._numbers.get(site, -1)
        else:
            named = [self._numbers.get(name, -1) for name in self._sites if name]
            are_there = ~np.isin(self._beginnings, named)
        return np.flatnonzero(are_there).astype(np.int32)

    def _number(self, name: str) -> int:
        beginning, slash, _ = name.partition("/")
        return self._numbers.setdefault(beginning if slash else "", len(self._numbers))
