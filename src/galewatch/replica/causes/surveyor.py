"""Keeps what all of a worker's surveys share: its draws, and its recent views of the fleet."""

import math
from collections.abc import Collection

from galewatch.evidence.causes import Culprit
from galewatch.evidence.observations import Observations
from galewatch.native.library import Integers
from galewatch.policy.catalog import BLANK
from galewatch.policy.sites.names import site_of
from galewatch.policy.world import Need
from galewatch.replica.causes.fleet_snapshot import FleetSnapshot
from galewatch.replica.causes.graph import Graph, Rewired
from galewatch.replica.causes.inquiry import CauseInquiry
from galewatch.replica.causes.sources import Sources
from galewatch.replica.causes.survey import Revisit
from galewatch.replica.causes.weighing import (
    CLEARED,
)
from galewatch.replica.causes.witnesses import (
    Draws,
    Onset,
    Witnesses,
)

STALE_AFTER_S, REDRAWN_AFTER_S = 0.25, 30.0


class Surveyor:
    """For one policy."""

    def __init__(
        self, observations: Observations, graph: Graph, sources: dict[str, Sources], seed: int
    ) -> None:
        self._observations, self._graph, self._sources, self._seed = observations, graph, sources, seed
        self._draws, self._drawn_at, self._epoch_start = (
            Draws(graph, seed),
            observations.time,
            graph.epoch_start,
        )
        self._fleet_snapshots: dict[tuple[str, float, str], FleetSnapshot] = {}
        self._witnesses: dict[tuple[str, float], Witnesses] = {}
        """By signal and rollback's window. All sites' snapshots share them."""

    def follow(self, rewired: Rewired) -> None:
        """The slots in a draw must not come to mean other subjects."""
        if rewired.has_grown or self._epoch_start != self._graph.epoch_start:
            self.start_over()
        self._draws.follow(rewired)

    def start_over(self) -> None:
        """The next survey draws afresh, and no cleared survey stands."""
        self._drawn_at, self._epoch_start = -math.inf, self._graph.epoch_start

    def has_sampled(self, slots: Integers) -> bool:
        """Whether its present view of the whole fleet rests on one of these."""
        listed = slots.tolist()
        return not all(
            snapshot.sampled_slots.isdisjoint(listed) for snapshot in self._fleet_snapshots.values()
        )

    def refresh(self) -> None:
        """Call it when summaries have changed other than with time, as by a graft."""
        self._fleet_snapshots.clear()
        self._witnesses.clear()

    def _fleet_snapshot(self, kind: str, site: str, time: float) -> FleetSnapshot | None:
        policy = self._observations.world.policy
        action = policy.actions[kind]
        signals = (
            policy.conditions[premise.condition].signal
            for premise in action.when
            if premise.state == "firing"
        )
        if action.reverts_deploy_within_s is None or (signal := next(signals, None)) is None:
            return None
        if time - self._drawn_at > REDRAWN_AFTER_S:
            self._draws, self._drawn_at = Draws(self._graph, self._seed, self._draws), time
            self.refresh()
        key = signal, action.reverts_deploy_within_s
        if (witnesses := self._witnesses.get(key)) is None or time - witnesses.time > STALE_AFTER_S:
            witnesses = self._witnesses[key] = Witnesses(self._sources[signal], self._draws, key[1])
            self._fleet_snapshots = {at: old for at, old in self._fleet_snapshots.items() if at[:2] != key}
        if (*key, site) not in self._fleet_snapshots:
            self._fleet_snapshots[*key, site] = FleetSnapshot(witnesses, site, self._sites)
        return self._fleet_snapshots[*key, site]

    @property
    def _sites(self) -> Collection[str]:
        """Every service has a tenant at its site, and a slice has all tenants."""
        return self._observations.world.topology.sites.numbers

    def inquiry(self, need: Need, time: float) -> "CauseInquiry | None":
        """None unless the action reverts a deploy."""
        if (
            fleet_snapshot := self._fleet_snapshot(need.kind, site_of(need.target, self._sites), time)
        ) is None:
            return None
        part = self._sources[fleet_snapshot.witnesses.signal].part
        return CauseInquiry(
            fleet_snapshot,
            part.fleet_slot("service", self._observations.world.targets["service"][need.target]),
        )

    def revisit(self, culprit: Culprit, since: float, time: float) -> Revisit:
        """Looks at something that was blamed at `since`, for every kind of rollback."""
        fleet_snapshots = dict.fromkeys(
            self._fleet_snapshot(kind, culprit.site(self._sites), time)
            for kind in self._observations.world.policy.actions
        )
        is_place = culprit.kind in ("host", "rack")  # Only signals of instances can speak of one.
        able = [
            snapshot
            for snapshot in fleet_snapshots
            if snapshot and not (is_place and snapshot.witnesses.of != "instance")
        ]
        inquiries = [CauseInquiry(snapshot, BLANK, Onset(since, time), is_wary=True) for snapshot in able]
        found = [inquiry.odds_now(culprit) for inquiry in inquiries]
        # Silence is no recovery. But a signal that says nothing must not outweigh one that says all is well.
        is_over = min(found, default=0) < CLEARED and max(found, default=0) < 1 / CLEARED
        return Revisit(is_over, [inquiry.heard() for inquiry in inquiries])
