"""The needs that the arbiter follows, and the queues in which the blocked ones wait.

A blocked need costs nothing until its blocker changes. A freed budget then wakes only as many as it has room
for, the oldest first. Those keep their places until they act or give up, so the next is not woken in vain.

Every queue is in one order, that of the tickets, and a need keeps its ticket from queue to queue. So a need
only ever waits for older ones, and no two can hold each other up.

A need that gets no votes holds its room for nothing. So when one is escalated, the next ones open their slots
*ahead* of their turns, side by side, and still commit in turn.
"""

from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Callable
from itertools import islice
from typing import Literal

import msgspec

from galewatch.gate.arbiter.holdings import is_budget_queue
from galewatch.gate.levels import QUIET, Level
from galewatch.gate.state.sequence import Slot
from galewatch.gate.timers import NEVER, Timers
from galewatch.policy.world import Need

Rest = Literal["blocked", "look_alike", "dismissed", "escalated"]


class Case(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """While its action is admissible, it has an open slot, or rests after a decision not to act."""

    level: Level = QUIET
    slot: Slot | None = None
    rests: Rest | None = None
    rule: str = ""
    queue: str = ""
    ticket: int = 0
    """The position at which it was first blocked."""
    wants: dict[str, str] = {}
    """If it has waited and its slot is open: the queue of each budget that it is to take, with its rule."""
    is_ahead: bool = False
    """It may have a slot before its turn, because an older need has wasted its own."""
    was_backed: bool = False
    """Its votes have been enough while it waited. They may have lapsed since."""
    parked: bool = False
    """It may stay blocked for long, so the replicas need not keep their votes fresh."""
    blocked_since: float = NEVER
    """By something that a person should hear of."""
    dismissed_since: float = NEVER
    """It lasts through the reviews."""
    escalations: int = 0
    review_at: float = 0
    awaits: dict[str, int] = {}
    """Its votes are enough, and it waits only for a fresh prefix from these workers: at least this one."""
    wake_at: float = NEVER

    @property
    def has_waited(self) -> bool:
        """Before 0.7.0, each queue's tickets began at 0."""
        return bool(self.ticket or self.queue)

    @property
    def places(self) -> dict[str, str]:
        """The queues in which it has one, each with its rule."""
        if self.is_ahead and not self.was_backed:
            return {}  # The replicas have had a slot's time for it too, so nobody waits for it any longer.
        return ({self.queue: self.rule} if self.queue else {}) | (self.wants if self.slot else {})


NO_CASE = Case()


class Cases:
    def __init__(self, cases: dict[Need, Case]) -> None:
        self.by_need, self.timers = cases, Timers(cases)
        self.due: set[Need] = set()
        self.asked: set[Need] = set()
        """Needs whose slot or parking the replicas have yet to hear of."""
        self.open = {need for need, case in cases.items() if case.slot}
        self._awaiting = defaultdict[str, dict[Need, int]](dict)
        for need, case in cases.items():
            for worker, prefix in case.awaits.items():
                self._awaiting[worker][need] = prefix
        self._queues: dict[str, list[tuple[int, Need]]] = {}
        self._woken: set[str] = set()
        for place in sorted((case.ticket, need) for need, case in cases.items() if case.has_waited):
            for name in cases[place[1]].places:
                self._queues.setdefault(name, []).append(place)

    def __getitem__(self, need: Need) -> Case:
        return self.by_need.get(need, NO_CASE)

    def hear(self, need: Need, level: Level) -> None:
        case = self[need]
        if case.rests not in (None, "blocked") and level.is_of_another_version(case.level):
            case = Case()  # What was decided was about the last deploy.
        self.by_need[need] = msgspec.structs.replace(case, level=level)
        self.due.add(need)

    def put(self, need: Need, case: Case | None) -> None:
        """None forgets it."""
        old, new = self.by_need.get(need, NO_CASE), case or NO_CASE
        if case == old and old is not NO_CASE and not old.awaits:
            return
        if old.has_waited or new.has_waited:
            self._move(need, old, new)
        if (new.slot is None, new.parked) != (old.slot is None, old.parked):
            self.asked.add(need)
            (self.open.add if new.slot else self.open.discard)(need)
        for worker in old.awaits:
            del self._awaiting[worker][need]
        for worker, prefix in new.awaits.items():
            self._awaiting[worker][need] = prefix
        if case is None:
            self.by_need.pop(need, None)
        else:
            self.by_need[need] = new
            self.timers.changed(need, old.wake_at)

    def _move(self, need: Need, old: Case, new: Case) -> None:
        before, now = ({(name, case.ticket) for name in case.places} for case in (old, new))
        for name, ticket in before - now:
            queue = self._queues[name]
            del queue[bisect_left(queue, (ticket, need))]
            if not queue:
                del self._queues[name]
            self._woken.add(name)
        for name, ticket in now - before:
            insort(self._queues.setdefault(name, []), (ticket, need))

    def awaiting(self, worker: str, prefix: int) -> list[Need]:
        return [need for need, least in self._awaiting[worker].items() if least <= prefix]

    @property
    def has_queues(self) -> bool:
        return bool(self._queues)

    def older_in(self, name: str, need: Need) -> int:
        """How many in that queue have waited longer. It need not be there itself."""
        queue, case = self._queues.get(name, []), self[need]
        return bisect_left(queue, (case.ticket, need)) if case.has_waited else len(queue)

    def call_ahead(self, name: str, most: int) -> None:
        """Lets the first so many in a queue that have no slot open one."""
        waiting = (need for _, need in self._queues.get(name, ()) if need not in self.open)
        for need in list(islice(waiting, most)):
            self.put(need, msgspec.structs.replace(self[need], is_ahead=True))
            self.due.add(need)

    def wake(self, queues: list[str]) -> None:
        self._woken.update(queues)

    def take_due(self, room: Callable[[str, Need, str], float]) -> list[Need]:
        """In an order that every gate shares: those that have waited first, the oldest of them first."""
        for name in self._woken if self._queues else ():
            if queue := self._queues.get(name):
                _, first = queue[0]
                places = int(min(len(queue), max(0, room(self[first].places[name], first, name))))
                self.due.update(need for _, need in queue[:places] if need not in self.open)
                if not places and is_budget_queue(name):
                    self.due.add(first)  # It pages for a budget that older needs have now filled.
        self._woken.clear()
        if not self.due:
            return []
        by_need = self.by_need
        due = sorted(
            [(not its.has_waited, its.ticket, need) for need in self.due if (its := by_need.get(need))]
        )
        self.due.clear()
        return [need for _, _, need in due]
