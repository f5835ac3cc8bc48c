"""The failure that one survey tries to explain, and what the questions about all its suspects share."""

import math
from array import array
from collections.abc import Iterable, Sequence
from functools import cached_property

from galewatch.policy.catalog import BLANK
from galewatch.replica.causes.fleet_snapshot import SPREADS_WITHIN_S, FleetSnapshot, Look
from galewatch.replica.causes.weighing import (
    CLEARED,
    WeighedWitness,
    may_be_spreading,
)
from galewatch.replica.causes.witnesses import (
    FAILING,
    Hearing,
    Onset,
    WitnessReading,
)

CONVICTED = 300.0
"""Between `CLEARED` and these odds, it is worth waiting for witnesses that have yet to report."""
JITTERED_PERIODS = 0.9
"""A series' period is the longest of its recent gaps, so the last was about this share of it."""
ALERTS_APART_S = 1.0
"""Of two alerts that begin closer together, neither is known to have come first."""
SERVED_S = 2.0
"""Errors that begin so long after a deploy did not begin with it."""


class Failure:
    """It is a service's. With a `BLANK` one and an onset, it stands for what a culprit was blamed for."""

    def __init__(
        self, fleet_snapshot: FleetSnapshot, service: int, onset: Onset | None, is_wary: bool
    ) -> None:
        self.fleet_snapshot, self.witnesses, self.service = fleet_snapshot, fleet_snapshot.witnesses, service
        self.graph, self.draws = fleet_snapshot.graph, fleet_snapshot.witnesses.draws
        self.service_of = self.graph.by_service.owner_of
        self.glanced = [fleet_snapshot.slots]
        """The slots that were read apart from the hearing."""
        self.awaited_until = -math.inf
        """Until when some witness is worth waiting for."""
        self.harmless_until = -math.inf
        """The service did not cause what was failing by then: when all its failing series were last seen
        well, or if they never were, at the deploy."""
        self._has_bad_samples = False
        self.failing, self.onset = ([], onset) if onset else self._own_failure()
        if is_wary:
            self.onset = self.onset._replace(is_wary=True)
        self.hearing = Hearing(self.witnesses, self.onset)

    @cached_property
    def fleet(self) -> Look:
        return self.fleet_snapshot.look(self.onset, self.service, self.harmless_until)

    @cached_property
    def yardstick(self) -> Look:
        """What is only feared of the rest of the fleet must not make a failing witness seem common."""
        if not self.onset.is_wary:
            return self.fleet
        return self.fleet_snapshot.look(self.onset._replace(is_wary=False), self.service, self.harmless_until)

    @cached_property
    def has_served(self) -> bool:
        """Whether the series that fail were seen well on the new version. If so, the time at which they
        began to fail does not point at it. Only samples can show that: an alert may have been pending."""
        return (
            self.service != BLANK
            and self._has_bad_samples
            and self.harmless_until - self.witnesses.arrived_at(self.service, self.failing) >= SERVED_S
        )

    def _own_failure(self) -> tuple[list[int], Onset]:
        """The slots of its series that are elevated, and since when."""
        witnesses, slots = self.witnesses, array("q", [self.service])
        if witnesses.of == "instance":
            slots = array("q", self.graph.by_service.of(self.service))
        (failing, rose, heard, periods, learnt), self.cited = witnesses.reader.rises(slots.tobytes())
        if not failing:
            fired_ts = witnesses.fired_at(slots.tobytes())
            self.harmless_until = fired_ts - ALERTS_APART_S
            return slots.tolist(), Onset(fired_ts, fired_ts, self.harmless_until)
        rose, period, self._has_bad_samples = sorted(rose), max(periods), True
        self.harmless_until = rose[0] - JITTERED_PERIODS * period
        if not any(learnt):
            self.harmless_until = min(self.harmless_until, witnesses.deployed_at(self.service))
        # A spike may have come just before. But the others were still well one period before they rose.
        began = max(rose[0], rose[:3][-1] - period)
        lately = max(began, sorted(heard)[len(heard) // 2] - 2.5 * period)
        return list(map(int, failing)), Onset(began, lately, began - JITTERED_PERIODS * period)

    def await_witnesses(self, found: float, dues: Iterable[float]) -> None:
        if CLEARED < found < CONVICTED:
            self.awaited_until = max([self.awaited_until, *dues])

    def give_time_to_spread(self) -> None:
        self.awaited_until = max(self.awaited_until, self.onset.ts + SPREADS_WITHIN_S)

    def await_spread(self, heard: Iterable[tuple[WeighedWitness, WitnessReading]], background: float) -> None:
        """An outage strikes one witness after another, so at first those that are well do not clear it."""
        fresh = [
            witness
            for witness, reading in heard
            if witness.ratio <= 1 or reading.rose_at > self.onset.ts - SPREADS_WITHIN_S
        ]
        if may_be_spreading(fresh, background):
            self.give_time_to_spread()

    def is_downstream(self, service: int) -> bool:
        return self.service != BLANK and service in self.draws.downstream(self.service)

    def may_have_broken(self, witness: int, reading: WitnessReading) -> bool:
        """Whether the deploy itself explains a failure: it is of a dependant, and did not come first."""
        return self.is_downstream(witness) and not -math.inf < reading.rose_at <= self.harmless_until


def tally(opening: str, what: str, witnesses: Sequence[WeighedWitness]) -> str:
    failing, well, undeployed = 0, 0, []
    for witness in witnesses:
        if witness.ratio < 1:
            well += 1
        elif witness.ratio >= FAILING:
            failing += 1
            undeployed += [] if witness.is_deployed else [witness.name]
    named = f" ({len(undeployed)} with no deploy, such as {undeployed[0]})" if undeployed else ""
    return (
        f"{opening} {len(witnesses)} {what} {failing} fail{named} and {well} look well" if witnesses else ""
    )
