"""All that a `SeriesReader` keeps for one site."""

from collections.abc import Mapping

import xxhash

from galewatch.ingest.directory import Directory
from galewatch.ingest.disputes import SubjectResolver
from galewatch.ingest.site_match import Match, is_foreign
from galewatch.ingest.subjects import Subjects
from galewatch.native.fold import IS_UP
from galewatch.policy.schema import Labels


class SiteReading:
    def __init__(self, name: str, match: Match | None, names: Labels, directory: Directory) -> None:
        """With no `match` at all, it stands for series that fit no one site."""
        self.name, self.match, self.directory = name, match or (), directory
        self._is_a_site = match is not None
        self.subjects, self.resolver = Subjects(names, directory), SubjectResolver(names, directory)
        self.uninformed = SubjectResolver(names, directory)
        """A resolver that hears no `up`."""
        self._salt = xxhash.xxh32_intdigest(name.encode()) if name else 0

    def is_foreign(self, labels: Mapping[str, str]) -> bool:
        return bool(self.match) and is_foreign(self.match, labels)

    def takes_up(self, labels: Mapping[str, str]) -> bool:
        """Another cluster's `up` says nothing of this one's exporters."""
        return self._is_a_site and not self.is_foreign(labels)

    def own_target(self, stored_target: int) -> int:
        """Changes a target's address, so that no `up` of another site is taken for its own."""
        if not (address := stored_target % IS_UP):
            return stored_target
        return stored_target - address + ((address + self._salt) % IS_UP or 1)
