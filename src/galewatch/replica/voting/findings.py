"""What a worker's replicas have found to be the cause of an outage, and when that cause is over.

An outage makes hundreds of deploys look bad at once. Those whose surveys implicate the same culprit wait for
one call, and share its answer if that blames the culprit.

Invariant: a finding is reused only to hold an action back, never to take one.
"""

import math
from collections.abc import Callable, Iterable

from galewatch.evidence.causes import Culprit, Excuse
from galewatch.gate.records import Proposal, Recovery
from galewatch.replica.causes.weighing import Suspect
from galewatch.replica.reasoner import Seat

SHARED_FOR_S = 40.0
"""From when its call began. The vote that reuses it must last long enough to be counted."""
DISAGREEMENTS_MAX = 2
"""If so many calls in a row do not blame a culprit, needs stop waiting for one another."""
REVISIT_EVERY_S, REPEAT_EVERY_S = 0.25, 1.0
REVISITED_MAX = 16
"""At a time. The others wait their turn."""


def implicated(suspects: Iterable[Suspect]) -> Culprit | None:
    return next((suspect.cause for suspect in suspects if suspect.is_implicated), None)


class CauseFindings:
    def __init__(self) -> None:
        self._found: dict[Culprit, Proposal] = {}
        self._asking: dict[Culprit, Seat] = {}
        self._disagreed: dict[Culprit, tuple[int, float]] = {}
        """How many calls in a row did not blame it, and when the last began."""

    def shared(self, culprit: Culprit, time: float) -> Proposal | None:
        found = self._found.get(culprit)
        return found if found and time - found.began < SHARED_FOR_S else None

    def must_wait(self, culprit: Culprit, seat: Seat, is_asking: Callable[[Seat], bool]) -> bool:
        """If not, the seat's own call is the one that others will wait for."""
        other, (disagreements, _) = self._asking.get(culprit), self._disagreed.get(culprit, (0, 0))
        if other and other != seat and is_asking(other) and disagreements < DISAGREEMENTS_MAX:
            return True
        self._asking[culprit] = seat
        return False

    def answered(self, culprit: Culprit, proposal: Proposal) -> None:
        """A call whose survey implicated the culprit has ended."""
        self._asking.pop(culprit, None)
        disagreements, _ = self._disagreed.pop(culprit, (0, 0))
        if proposal.cause == culprit and not proposal.act:
            self._found[culprit] = proposal
        else:
            self._disagreed[culprit] = disagreements + 1, proposal.began

    def forget(self, culprit: Culprit) -> None:
        self._found.pop(culprit, None)

    def sweep(self, time: float, is_asking: Callable[[Seat], bool]) -> None:
        self._found = {one: its for one, its in self._found.items() if time - its.began < SHARED_FOR_S}
        self._asking = {one: seat for one, seat in self._asking.items() if is_asking(seat)}
        self._disagreed = {one: its for one, its in self._disagreed.items() if time - its[1] < SHARED_FOR_S}


class RecoveryWatcher:
    """Watches each culprit that deploys are excused by, and says when it has been seen healthy."""

    def __init__(self) -> None:
        self._excuses: dict[Culprit, dict[str, float]] = {}
        """For each target that it excuses: since when. The one that was revisited longest ago comes first."""
        self._culprits: dict[str, Culprit] = {}
        self._over: dict[Culprit, tuple[float, float]] = {}
        """Since when, and when the gate was last told."""
        self._next_at = 0.0

    @property
    def wakes_at(self) -> float:
        return self._next_at if self._excuses else math.inf

    def follow(self, key: str, excuse: Excuse | None) -> None:
        """A target has this excuse now."""
        old = self._culprits.pop(key, None)
        if old:
            del self._excuses[old][key]
        if excuse and excuse.stands:
            self._culprits[key] = excuse.culprit
            self._excuses.setdefault(excuse.culprit, {})[key] = excuse.since
        if old and not self._excuses[old]:
            del self._excuses[old]
            self._over.pop(old, None)

    def look(self, time: float, is_over: Callable[[Culprit, float], bool | None]) -> list[Recovery]:
        """Those that the gate should hear of now."""
        if time < self.wakes_at:
            return []
        self._next_at, recoveries = time + REVISIT_EVERY_S, []
        for culprit in list(self._excuses)[:REVISITED_MAX]:
            excused = self._excuses[culprit] = self._excuses.pop(culprit)
            if (found := is_over(culprit, min(excused.values()))) is False:
                self._over.pop(culprit, None)
            elif found:
                since, told_at = self._over.get(culprit, (time, -math.inf))
                if time - told_at >= REPEAT_EVERY_S:
                    self._over[culprit] = since, time
                    recoveries.append(Recovery(culprit, since))
        return recoveries
