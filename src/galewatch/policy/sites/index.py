"""Which site each slot of a topology belongs to. It is derived from the targets' labels, and never stored."""

from collections.abc import Mapping

import numpy as np

from galewatch.policy.catalog import Catalog, Numbers, lengthened
from galewatch.policy.schema import Subject, Target
from galewatch.policy.sites.names import UNNAMED
from galewatch.policy.source_labels import SITE


class SiteIndex:
    """Sites are numbered as they are met, so a number means nothing outside this index."""

    def __init__(
        self,
        catalog: Catalog,
        slots: Mapping[Target, Mapping[str, int]],
        labels: Mapping[Target, Mapping[str, Mapping[str, str]]],
    ) -> None:
        self._catalog = catalog
        self.names = [UNNAMED]
        """By number."""
        self.numbers = {UNNAMED: 0}
        self._by_slot: dict[Target, Numbers] = {of: np.zeros(0, np.int64) for of in slots}
        for of, by_name in labels.items():
            for name, given in by_name.items():
                if SITE in given:
                    self.place(of, slots[of][name], given[SITE])

    @property
    def has_named(self) -> bool:
        return len(self.names) > 1

    def place(self, of: Target, slot: int, site: str) -> None:
        """Notes the site of a target that has joined. A slot that is given up goes back to no name."""
        if site not in self.numbers:
            self.numbers[site] = len(self.names)
            self.names.append(site)
        if self.has_named:
            self._column(of)[slot] = self.numbers[site]

    def name_at(self, of: Subject, slot: int) -> str:
        if not self.has_named:
            return UNNAMED
        if of == "instance":
            of, slot = "service", self._catalog.instance_services[slot]
        return self.names[self._column(of).item(slot)]

    def by_slot(self, of: Subject) -> Numbers:
        """Returns the number of each slot's site. A slot that is not in use may have any."""
        if of != "instance":
            return self._column(of)
        services = self._column("service")
        if not len(services):
            return np.zeros(self._catalog.subjects(of), np.int64)
        return services.take(self._catalog.instances["service"], mode="clip")

    def slots_at(self, of: Subject, site: str) -> Numbers:
        """Returns the slots of a site's subjects, and perhaps some that are not in use."""
        if (number := self.numbers.get(site)) is None:
            return np.zeros(0, np.int64)
        return np.flatnonzero(self.by_slot(of) == number)

    def _column(self, of: Target) -> Numbers:
        if len(self._by_slot[of]) < (size := self._catalog.subjects(of)):
            self._by_slot[of] = lengthened(self._by_slot[of], size, 0)
        return self._by_slot[of]
