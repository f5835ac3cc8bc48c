"""The queues in which blocked needs wait, so that one costs nothing until its blocker changes.

Every queue is in one order, that of the tickets, and a need keeps its ticket from queue to queue. So a need
only ever waits for older ones, and no two can hold each other up.

Nothing here is stored. The places follow from the needs' cases.
"""

from bisect import bisect_left, insort
from collections.abc import Iterable, Iterator

from galewatch.policy.world import Need


def is_budget_queue(queue: str) -> bool:
    return queue.startswith("budget ")


class Queues:
    def __init__(self) -> None:
        self._queues: dict[str, list[tuple[int, Need]]] = {}
        self._places: dict[Need, tuple[int, dict[str, str]]] = {}
        self._woken: set[str] = set()
        self.subjects: dict[str, int] = {}
        """How many queues each is waited for in. A queue's subject is its name without the first word."""
        self.budgets: dict[str, int] = {}
        """How many queues the budgets have, by the first word of their names."""

    def place(self, need: Need, ticket: int, rules: dict[str, str]) -> None:
        """Puts it in just these queues, each given with the rule that it waits for there."""
        old_ticket, old_rules = self._places.pop(need, (0, {}))
        if rules:
            self._places[need] = ticket, rules
        kept = old_rules.keys() & rules.keys() if ticket == old_ticket else set()
        for name in old_rules.keys() - kept:
            queue = self._queues[name]
            del queue[bisect_left(queue, (old_ticket, need))]
            if not queue:
                del self._queues[name]
                self._count_subject(name, -1)
            self._woken.add(name)
        for name in rules.keys() - kept:
            if name not in self._queues:
                self._count_subject(name, 1)
            insort(self._queues.setdefault(name, []), (ticket, need))

    def _count_subject(self, queue: str, change: int) -> None:
        if count := self.subjects.pop(subject := queue.partition(" ")[2], 0) + change:
            self.subjects[subject] = count
        if is_budget_queue(queue) and (count := self.budgets.pop(rule := queue.split(" ")[1], 0) + change):
            self.budgets[rule] = count

    def needs_in(self, name: str) -> Iterator[Need]:
        """The oldest first."""
        return (need for _, need in self._queues.get(name, ()))

    def older_in(self, name: str, ticket: float, need: Need) -> int:
        """How many in that queue have waited longer. It need not be there itself."""
        return bisect_left(self._queues.get(name, ()), (ticket, need))

    def wake(self, names: Iterable[str]) -> None:
        self._woken.update(names)

    def take_woken(self) -> list[tuple[str, str, Need]]:
        """Each queue that may now move, with its first need's rule, and that need."""
        woken, self._woken = self._woken, set()
        firsts = [(name, self._queues[name][0][1]) for name in self._queues.keys() & woken]
        return [(name, self._places[first][1][name], first) for name, first in firsts]

    @property
    def has_woken(self) -> bool:
        return bool(self._woken)
