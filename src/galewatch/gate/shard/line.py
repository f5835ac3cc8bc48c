"""Rollbacks that wait to be looked at, so that a deploy of the whole fleet holds up no other decision.

Invariant: only a need that the arbiter takes for healthy waits here. So waiting can make an action later, and
can never leave one standing on evidence that has changed.
"""

from itertools import islice

import msgspec

from galewatch.evidence.allowance import Allowance
from galewatch.policy.world import Need


class Line(msgspec.Struct):
    allowance: Allowance
    needs: dict[Need, None] = {}
    """The oldest first."""

    def take(self, time: float) -> list[Need]:
        if not self.needs:
            return []
        taken = list(islice(self.needs, self.allowance.take(len(self.needs), time)))
        for need in taken:
            del self.needs[need]
        return taken


class Lines(msgspec.Struct):
    failing: Line = msgspec.field(default_factory=lambda: Line(Allowance(per_s=250.0, burst=1500)))
    """Each is likely to take a verdict, a slot, votes and an action: milliseconds in all."""
    deployed: Line = msgspec.field(default_factory=lambda: Line(Allowance(per_s=1000.0, burst=2000)))
    """Only their deploys have changed, so each is likely to take one reading."""

    def add(self, need: Need, is_failing: bool) -> None:
        if is_failing:
            self.deployed.needs.pop(need, None)
            self.failing.needs[need] = None
        elif need not in self.failing.needs:
            self.deployed.needs[need] = None

    def take(self, time: float) -> list[Need]:
        return self.failing.take(time) + self.deployed.take(time)
