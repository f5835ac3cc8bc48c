"""The needs that the arbiter follows, and the queues in which the blocked ones wait.

A blocked need costs nothing until its blocker changes. A freed budget then wakes only as many as it has room
for, the oldest first. Those keep their places until they act or give up, so the next is not woken in vain.
"""

from collections import defaultdict
from collections.abc import Callable
from itertools import islice
from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.gate.arbiter.sequence import Slot
from galewatch_compat.release_0_5_0.gate.levels import QUIET, Level
from galewatch_compat.release_0_5_0.gate.timers import NEVER, Timers
from galewatch_compat.release_0_5_0.policy.world import Need

Rest = Literal["blocked", "look_alike", "dismissed", "escalated"]


class Case(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """While its action is admissible, it has an open slot, or rests after a decision not to act."""

    level: Level = QUIET
    slot: Slot | None = None
    rests: Rest | None = None
    rule: str = ""
    queue: str = ""
    ticket: int = 0
    """Its place in the queue."""
    parked: bool = False
    """It may stay blocked for long, so the replicas need not keep their votes fresh."""
    blocked_since: float = NEVER
    """By something that a person should hear of."""
    escalations: int = 0
    review_at: float = 0
    awaits: dict[str, int] = {}
    """Its votes are enough, and it waits only for a fresh prefix from these workers: at least this one."""
    wake_at: float = NEVER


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
        self._queues: dict[str, dict[Need, None]] = {}
        self._woken: set[str] = set()
        for _, need in sorted((case.ticket, need) for need, case in cases.items() if case.queue):
            self._queues.setdefault(cases[need].queue, {})[need] = None

    def __getitem__(self, need: Need) -> Case:
        return self.by_need.get(need, NO_CASE)

    def hear(self, need: Need, level: Level) -> None:
        self.by_need[need] = msgspec.structs.replace(self[need], level=level)
        self.due.add(need)

    def put(self, need: Need, case: Case | None) -> None:
        """None forgets it."""
        old, new = self[need], case or NO_CASE
        if new.queue != old.queue:
            if old.queue:
                del self._queues[old.queue][need]
                if not self._queues[old.queue]:
                    del self._queues[old.queue]
                self._woken.add(old.queue)
            if new.queue:
                queue = self._queues.setdefault(new.queue, {})
                new = msgspec.structs.replace(
                    new, ticket=self[next(reversed(queue))].ticket + 1 if queue else 0
                )
                queue[need] = None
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

    def awaiting(self, worker: str, prefix: int) -> list[Need]:
        return [need for need, least in self._awaiting[worker].items() if least <= prefix]

    def wake(self, queues: list[str]) -> None:
        self._woken.update(queues)

    def take_due(self, room: Callable[[str, Need], float]) -> list[Need]:
        """In an order that every gate shares: those that have waited first, the oldest of them first."""
        for name in self._woken:
            if queue := self._queues.get(name):
                first = next(iter(queue))
                places = int(min(len(queue), max(0, room(self[first].rule, first))))
                self.due.update(need for need in islice(queue, places) if need not in self.open)
        self._woken.clear()
        due = sorted(
            (not case.queue, case.ticket, need) for need in self.due if (case := self.by_need.get(need))
        )
        self.due.clear()
        return [need for _, _, need in due]
