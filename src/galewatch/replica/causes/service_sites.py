"""Which of the fleet's services are at each site. A survey samples only the failing service's own."""

from collections.abc import Collection, Iterable

import numpy as np

from galewatch.replica.causes.columns import NameColumn, Slots


class ServiceSites:
    """It keeps what begins each name, so a site may become known before or after its services."""

    def __init__(self, services: NameColumn) -> None:
        self._services, self._numbers = services, {"": 0}
        self._beginnings: Slots | None = None
        """By slot, the number of what comes before the name's first slash. It is made when first needed."""

    def follow(self, renamed: Iterable[int]) -> None:
        if self._beginnings is not None:
            for slot in renamed:
                self._beginnings[slot] = self._number(self._services[slot])

    def slots_at(self, site: str, sites: Collection[str]) -> Slots:
        """`sites` are all that have subjects. Blank slots count as the site's with no name."""
        if self._beginnings is None:
            self._beginnings = np.fromiter(map(self._number, self._services.listed()), np.int32)
        if site:
            are_there = self._beginnings == self._numbers.get(site, -1)
        else:
            named = [self._numbers.get(name, -1) for name in sites if name]
            are_there = ~np.isin(self._beginnings, named)
        return np.flatnonzero(are_there).astype(np.int32)

    def _number(self, name: str) -> int:
        beginning, slash, _ = name.partition("/")
        return self._numbers.setdefault(beginning if slash else "", len(self._numbers))
