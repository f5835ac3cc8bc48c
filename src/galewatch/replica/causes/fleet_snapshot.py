"""One worker's view of the whole fleet at one moment, from a sample of it. All of its surveys share one.

It answers two questions: whether nearly everything fails, and how common it is just now for a service to fail
with no deploy. The second is the yardstick for every witness.
"""

import math
import operator
import weakref
from collections.abc import Callable, Collection, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.causes import Culprit
from galewatch.native.library import Floats, Integers
from galewatch.native.witnesses import CALM, NO_ALERT, RISEN
from galewatch.policy.catalog import BLANK
from galewatch.replica.causes.columns import Slots
from galewatch.replica.causes.weighing import CLEARED, Suspect, WeighedWitness
from galewatch.replica.causes.witnesses import (
    FAILING,
    SERVICES_MAX,
    Hearing,
    Onset,
    Witnesses,
    WitnessReading,
    together,
)

Flags = NDArray[np.bool_]

ONSET_GRAIN_S = 0.25
"""Surveys of about one onset share a look. The grain of each of its times grows with that time's age."""

SHARES = np.array([0.001, 0.004, 0.015, 0.05, 0.15, 0.3, 0.5, 0.7, 0.95])
CHANCES = np.array([0.6, 0.2, 0.08, 0.04, 0.03, 0.02, 0.01, 0.01, 0.01])
"""What share of the fleet may be failing with no deploy, and how likely each is before any evidence."""
_FAILING_SHARES, _WELL_SHARES, _LOG_SHARES = SHARES[:, None], 1 - SHARES[:, None], np.log(SHARES).tolist()
_MOST = int(SHARES.searchsorted(0.5, "right"))
"""Where the shares begin that are most of the fleet."""
_PRIOR_ODDS_OF_MOST = float(CHANCES[_MOST:].sum() / CHANCES[:_MOST].sum())
SPREADING_SHARE, SPREADING_MIN, SPREADS_WITHIN_S = 0.08, 4, 8.0
RISING_SHARE = 0.02
NOISY_SHARE = 0.05
"""Noise alone may elevate so much of the sample at once. It is short of `SPREADING_SHARE`."""
FLEET_RARITY = 8.0
"""An outage of everything is so much rarer than one of a given dependency or place."""
INDEPENDENTS_SLACK = 100.0
"""Few services may be independent of all that fail, so they need not prove an outage of everything alone."""


def _are_among(items: Integers | Slots, others: Collection[int]) -> Flags:
    if not others:
        return np.zeros(len(items), np.bool_)
    return np.fromiter(map(others.__contains__, items.tolist()), np.bool_, len(items))


class FleetSnapshot:
    """Nothing in it costs more in a larger fleet."""

    def __init__(self, witnesses: Witnesses, site: str = "", sites: Collection[str] = ()) -> None:
        """The fleet is here one of the `sites`, since what fails at another says nothing of this one."""
        self.site = site
        self.witnesses, self.graph, self.dependencies = (
            witnesses,
            witnesses.graph,
            witnesses.draws.dependencies,
        )
        self._looks: dict[tuple[Onset, int], Look] = {}
        self._failing: dict[int, bool] = {}
        self._local: dict[int, bool] = {}
        sample = witnesses.draws.sample(witnesses.of, site, sites)
        drawn, undeployed = np.array(sample.drawn, np.int64), ~witnesses.are_deployed(sample.drawn)
        self.sampled: set[int] = set(drawn[undeployed].tolist())
        taken = undeployed[sample.owners] & (sample.ranks < max(1, SERVICES_MAX // max(len(self.sampled), 1)))
        self.services, self.slots = drawn[owners := sample.owners[taken]], sample.slots[taken]
        """The sample's series, each with its service."""
        self.weights = 1 / np.bincount(owners)[owners]

    @cached_property
    def sampled_slots(self) -> set[int]:
        return set(self.slots.tolist())

    def are_among(self, services: Collection[int]) -> Flags:
        """For the sample."""
        return _are_among(self.services, services)

    @cached_property
    def _trouble(self) -> bytes:
        return self.witnesses.reader.trouble(self.slots.tobytes())

    @cached_property
    def is_calm(self) -> bool:
        """Whether no more of the sample is elevated than noise accounts for."""
        return len(self._trouble) - self._trouble.count(CALM) <= NOISY_SHARE * len(self._trouble)

    def fails(self, service: int) -> bool:
        """Whether most of its series have risen."""
        if (found := self._failing.get(service)) is None:
            slots = self.graph.by_service.of(service) if self.witnesses.of == "instance" else [service]
            found = self._failing[service] = 2 * self.witnesses.trouble(slots).count(RISEN) > len(slots)
        return found

    def is_local(self, slot: int) -> bool:
        """Whether it is an instance that fails with most of its host, and not with all of its service."""
        if (found := self._local.get(slot)) is None:
            found = self._local[slot] = self.witnesses.of == "instance" and self._fails_with_its_host(slot)
        return found

    def _fails_with_its_host(self, slot: int) -> bool:
        trouble, by_host, by_service = self.witnesses.trouble, self.graph.by_host, self.graph.by_service
        if CALM in trouble([slot]):
            return False
        others = trouble(one for one in by_host.of(by_host.owner_of[slot]) if one != slot)
        is_with_most = 2 * others.count(CALM) < len(others)
        return is_with_most and CALM in trouble(by_service.of(by_service.owner_of[slot]))

    def has_failing_dependency(self, service: int) -> bool:
        return any(map(self.fails, self.dependencies(service)))

    @cached_property
    def are_independent(self) -> Flags:
        """For the sample: whether no dependency of each fails. Its own state has no part in that."""
        dependent = self.sampled if self.graph.depends_on.count else ()
        return ~self.are_among(set(filter(self.has_failing_dependency, dependent)))

    @cached_property
    def are_local(self) -> Flags:
        found = np.frombuffer(self._trouble, np.uint8).astype(np.bool_)
        found[found] = list(map(self.is_local, self.slots[found].tolist()))
        return found

    def read(self, hearing: Hearing, service: int) -> WitnessReading:
        """A service that has been fetched, less what failing hosts explain."""
        slots = self.witnesses.slots_of(service)
        if (reading := hearing.service(service)).ratio <= 1 or not any(map(self.is_local, slots)):
            return reading
        return together(
            [WitnessReading() if self.is_local(slot) else hearing.readings[slot] for slot in slots]
        )

    def look(self, onset: Onset, service: int, harmless_until: float) -> "Look":
        """For a failing service, or `BLANK`. What it may have broken itself is no witness for it: whatever
        depends on it, unless that failed well before it could have done harm."""
        ts = self._rounded(onset.ts, math.ceil)
        shared = Onset(ts, max(ts, self._rounded(onset.lately, math.floor)), is_wary=onset.is_wary)
        if (look := self._looks.get((shared, BLANK))) is None:
            look = self._looks[shared, BLANK] = Look(self, shared, (), ())
        if service == BLANK or not look.failing:
            return look
        if look.failing.keys().isdisjoint(downstream := self.witnesses.draws.downstream(service)):
            return look
        if (shared, service) not in self._looks:
            # A failure can show in dependants a little sooner than where it began.
            earlier = {one for one, ts in look.failing.items() if ts <= harmless_until - SPREADS_WITHIN_S}
            alone = {
                one
                for one in earlier & downstream
                if all(its == service or not self.fails(its) for its in self.dependencies(one))
            }
            # If few failed first, they must not speak alone, with all that is well or came later left out.
            is_most = 2 * len(earlier & downstream) > len(self.sampled & downstream)
            apart, alone = (downstream - earlier, alone) if is_most else (downstream, set())
            self._looks[shared, service] = Look(self, shared, apart, alone)
        return self._looks[shared, service]

    def _rounded(self, ts: float, rounding: Callable[[float], int]) -> float:
        """Rounds a time by a quarter of its own age at most."""
        grain_s: float = ONSET_GRAIN_S * 2 ** int(math.log2(max(self.witnesses.time - ts, 1.0)))
        return rounding(ts / grain_s) * grain_s


class Look:
    """What the sample says of the time since one onset."""

    def __init__(
        self, fleet_snapshot: FleetSnapshot, onset: Onset, apart: Collection[int], ahead: Collection[int]
    ) -> None:
        """Services `apart` are left out. Those `ahead` failed before any dependency of theirs did."""
        self._fleet_snapshot: FleetSnapshot = weakref.proxy(
            fleet_snapshot
        )  # A cycle would keep each one until a collection.
        services, witnesses = fleet_snapshot.services, fleet_snapshot.witnesses
        ratios, dues, heard, *_, rose_at = witnesses.read(
            fleet_snapshot.slots.tobytes(), onset, as_of_now=True
        ).T
        everyone = ~fleet_snapshot.are_among(apart)
        self.due, fails = float(dues.max(initial=-math.inf)), (ratios >= FAILING) & everyone
        self.failing = dict(zip(services[fails].tolist(), rose_at[fails].tolist(), strict=True))
        """Since when each does."""
        self._is_heard = heard >= onset.ts
        # Alerts, and metrics that exist only while there are errors, are heard only from what fails. As far
        # as the failures are of that sort, a series that says nothing is well.
        never_well = fails & (witnesses.rows(fleet_snapshot.slots)["learnt"] == 0) if self.failing else fails
        is_mute = (heard == -math.inf) | (witnesses.time - heard > witnesses.policy.unknown_after_s)
        if never_well.any():
            ratios[is_mute & (ratios == 1)] = 1 - (1 - NO_ALERT) * never_well.sum() / fails.sum()
        self._is_heard |= is_mute
        each = np.log(_FAILING_SHARES * ratios + _WELL_SHARES)
        self._logs = each * fleet_snapshot.weights  # A service's instances have one voice between them.
        self._posteriors: dict[bytes, list[float]] = {}
        independent = self._is_unexplained = everyone
        if fails.any():
            independent = everyone & fleet_snapshot.are_independent
            are_ahead = fleet_snapshot.are_among(ahead)
            # If the rest are seen to be well, the outage would be found over as soon as it was blamed.
            if are_ahead.any() and self._odds_of_most(independent) >= CLEARED:
                independent |= are_ahead
            self._is_unexplained = independent & ~fleet_snapshot.are_local
        self.background, self.odds_of_most = self._share(self._is_unexplained), self._odds_of_most(everyone)
        total, failing, alone = (
            len(set(services[its].tolist())) for its in (everyone, fails, fails & independent)
        )
        if not independent.all():  # If none of those fails, one service may have broken all the others.
            slack = INDEPENDENTS_SLACK if alone else 1.0
            self.odds_of_most = min(self.odds_of_most, slack * self._odds_of_most(independent))
        unexplained = set(services[fails & self._is_unexplained].tolist())
        self.is_spreading = self.background >= SPREADING_SHARE and len(unexplained) >= SPREADING_MIN
        """Much fails for no known reason. It may be an outage half begun, and it hides any smaller one."""
        fresh = sum(ts > witnesses.time - SPREADS_WITHIN_S for ts in self.failing.values())
        self.is_rising = fresh >= max(SPREADING_MIN, RISING_SHARE * total)
        """Several services that were not deployed have only just begun to fail, explained or not."""
        where = f"at {fleet_snapshot.site}" if fleet_snapshot.site else "across the fleet"
        claim = f"of {total} services {where} that were not just deployed, {failing} are failing"
        itself = WeighedWitness("", self.odds_of_most / FLEET_RARITY)
        self.suspect = Suspect(
            Culprit("fleet", fleet_snapshot.site), claim, self.background, (), itself, alone
        )

    def _posterior(self, counted: Flags) -> list[float]:
        """How likely each of `SHARES` is. Most questions count the same series."""
        if (found := self._posteriors.get(key := counted.tobytes())) is None:
            logs = self._logs @ counted
            weights: Floats = CHANCES * np.exp(logs - logs.max())
            found = self._posteriors[key] = (weights / weights.sum()).tolist()
        return found

    def _share(self, counted: Flags) -> float:
        return math.exp(sum(map(operator.mul, self._posterior(counted), _LOG_SHARES)))

    def _odds_of_most(self, counted: Flags) -> float:
        """An outage began either with the onset or well before it. So the samples from before the onset
        count all together, or not at all. To count only the bad ones would convict any large fleet."""

        def given(posterior: list[float]) -> float:
            return sum(posterior[_MOST:]) / max(sum(posterior[:_MOST]), 1e-12) / _PRIOR_ODDS_OF_MOST

        return max(given(self._posterior(counted)), given(self._posterior(counted & self._is_heard)))

    def background_without(self, apart: Collection[int], hosts: Sequence[int] = ()) -> float:
        """A suspect's own witnesses must not be the yardstick for it, which matters in a small fleet."""
        fleet_snapshot = self._fleet_snapshot
        is_apart = fleet_snapshot.are_among(apart)
        if hosts:
            there, its = set(hosts), fleet_snapshot.graph.by_host.owners[fleet_snapshot.slots]
            is_apart |= _are_among(its, there)
        return self._share(self._is_unexplained & ~is_apart) if is_apart.any() else self.background
