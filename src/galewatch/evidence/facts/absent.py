"""Look-alikes of subjects that are not in the inventory now.

A source may lack a host for a moment, or a node may register again, while its test runs on. The fact may
never be stated again, so it is kept here until the subject is back.
"""

from collections import Counter
from collections.abc import Iterable, Iterator

import msgspec

from galewatch.evidence.facts.early import partition_of_key
from galewatch.evidence.facts.facts import Facts, merged
from galewatch.evidence.rations import Rations
from galewatch.policy.catalog import Key

ABSENT_S_MAX = 30 * 86400.0


class Absent(msgspec.Struct, frozen=True, array_like=True, gc=False):
    key: Key
    instance: str | None
    """The id of a listed instance, so that another pod on the same host does not get its facts."""
    facts: Facts
    since: float
    until: float


class Absentees:
    def __init__(self, rations: Rations) -> None:
        self._rations = rations
        self._rooms: dict[tuple[int, str], dict[tuple[Key, str | None], Absent]] = {}
        """By partition and signal. Each room's are in the order in which they came."""

    def __bool__(self) -> bool:
        return any(self._rooms.values())

    def __iter__(self) -> Iterator[Absent]:
        return (one for _, its in sorted(self._rooms.items()) for one in its.values())

    def counts(self) -> Counter[int]:
        """How many subjects are kept in each partition."""
        counts = Counter[int]()
        for (partition, _), room in self._rooms.items():
            counts[partition] += len(room)
        return counts

    def get(self, key: Key, instance: str | None, time: float) -> Absent | None:
        found = self._rooms.get((partition_of_key(key), key[0]), {}).get((key, instance))
        return found if found and time <= found.until else None

    def put(self, new: Absent) -> None:
        self._rooms.setdefault((partition_of_key(new.key), new.key[0]), {})[new.key, new.instance] = new

    def take(self, keys: Iterable[Key], instance: str | None, time: float) -> Facts:
        """The facts that are kept under any of a subject's names."""
        facts: Facts = ()
        for key in keys:
            if found := self.get(key, instance, time):
                facts = merged(facts, found.facts)
                del self._rooms[partition_of_key(key), key[0]][key, instance]
        return facts

    def trim(self, partition: int, signal: str, time: float) -> list[Absent]:
        """Drops the oldest while they have lapsed or are too many. Returns those that had not lapsed."""
        its, pushed_out = self._rooms.get((partition, signal), {}), list[Absent]()
        most = self._rations.most(partition, "absent")
        while its and (len(its) > most or next(iter(its.values())).until < time):
            pushed_out.append(its.pop(next(iter(its))))
        return [one for one in pushed_out if time <= one.until]

    def forget(self, signal: str) -> None:
        self._rooms = {which: its for which, its in self._rooms.items() if which[1] != signal}
