"""Writes the instances that come and go into their service's ledger.

Most moves are *calm*: a healthy instance gives way to another on the same version, and the service is ready
before and after. Such a move says nothing of any rollout, so its record is all that it takes.

Invariant: a calm move leaves the very state that `rollouts.py` would, which has the rules for all others.
"""

import math
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from galewatch.evidence.deploys.deploys import Deploys, awaits_no_verdict, is_settled
from galewatch.evidence.deploys.ledger import (
    DEPARTED_MIN,
    EMPTY,
    KEPT_S,
    NO_TRACES,
    InstancePeriod,
    VersionLedger,
)
from galewatch.evidence.deploys.releases import History, bounded, resets
from galewatch.evidence.deploys.traces import LATE_S, Trace
from galewatch.evidence.readings import Readings
from galewatch.native.table import ConditionTable
from galewatch.policy.topology import Census

Totals = Mapping[str | None, int]
"""How many instances a service had of each version."""


class Moves:
    """It lasts as long as a policy."""

    def __init__(self, observations: Readings, deploys: Deploys) -> None:
        self._deploys, self._histories, self._pasts = deploys, observations.histories, deploys.pasts
        self._world, self._topology = observations.world, observations.world.topology
        self._fleet_slot = observations.numbers.fleet_slot

    # Calm moves

    def take_if_calm(
        self,
        service: int,
        left: list[int],
        joined: list[int],
        position: int,
        time: float,
        before: Census | None = None,
        is_realiased: Callable[[int], bool] | None = None,
    ) -> bool:
        """Takes a patch that has changed nothing of a service but its instances and their readiness.

        `before` is needed only if some that stayed changed their readiness. It returns False, and has then
        changed nothing, unless the move is calm.
        """
        if not (signal := self._world.deploy_signal):
            return False
        histories, series = self._histories, self._world.series[signal].item(service)
        ledger, history = histories.ledgers.peek(series), histories.by_series.peek(series)
        if ledger.lingering or ledger.echoes or ledger.holes or (history and not awaits_no_verdict(history)):
            return False
        if service in self._topology.listed:
            totals = self._totals_if_serving(service, left, joined, ledger, history, before)
        else:
            total = self._topology.instances["service"].counts.item(service) - len(joined) + len(left)
            totals = {None: total} if total and not any(map(self._topology.is_listed, left)) else None
        if not (totals and all(map(self._pasts.parting.is_calm, left))):
            return False
        if left or joined:
            moved = self.with_moves(ledger, service, left, joined, totals, history, time, EMPTY, is_realiased)
            histories.put_away(series, moved, ledger.review_at)
        if history and joined:
            self.reset_unversioned(joined, history, position)
        return True

    def _totals_if_serving(
        self,
        service: int,
        left: list[int],
        joined: list[int],
        ledger: VersionLedger,
        history: History,
        before: Census | None,
    ) -> Totals | None:
        """Returns None unless all its instances run the current version, and most are ready, as before."""
        topology = self._topology
        if len(census := topology.census(service)) != 1 or (
            ledger.unready and ledger.unready[-1][1] == math.inf
        ):
            return None
        ((listed, (total, ready)),) = census.items()
        current = history[-1].version if history else bounded(topology.versions[service])
        if 2 * ready <= total or (listed is not None and bounded(listed) != current):
            return None
        for slot in left:
            if topology.instance_version(slot) != listed or not topology.is_listed(slot):
                return None
            total, ready = total + 1, ready + topology.is_ready(slot)
        for slot in joined:
            total, ready = total - 1, ready - topology.is_ready(slot)
        if before is not None:
            total, ready = before.get(listed, (0, 0))
        for version, rollout in ledger.rollouts.items():
            if rollout.unready_since < rollout.unready_until == math.inf or (
                rollout.cut_short and version == current
            ):
                return None
        return {listed and current: total} if 2 * ready > total else None

    # Any move

    def with_moves(
        self,
        ledger: VersionLedger,
        service: int,
        left: list[int],
        joined: list[int],
        totals: Totals,
        history: History | None,
        time: float,
        reversioned: Mapping[int, str | None],
        is_realiased: Callable[[int], bool] | None,
    ) -> VersionLedger:
        """Keeps the rows of instances that leave, or leave their version, for the notices to come.

        `reversioned` has the old version of each that stays and has another. `is_realiased` tells whether a
        service has gained or lost an alias, other than with an instance that came or went.
        """
        topology, pasts, fleet_slot = self._topology, self._pasts, self._fleet_slot
        ended, came = ([*left, *reversioned], [*joined, *reversioned]) if reversioned else (left, joined)
        departed, reported, found = ledger.departed, ledger.reported, pasts.parting.found
        most = 2 * max(sum(totals.values()), len(ended), departed[-1].among if departed else 0)
        since, passed, early = ledger.joined.copy(), ledger.passed.copy(), ledger.early.copy()
        periods = []
        for slot in ended:
            number, parting, has_left = (
                fleet_slot("instance", slot),
                pasts.pack(slot),
                slot not in reversioned,
            )
            listed = topology.instance_version(slot) if has_left else reversioned[slot]
            is_lost = (found.by_host and not self.on_its_host(service, slot)) or (
                found.has_labels and is_realiased and is_realiased(service)
            )
            period = InstancePeriod(
                number,
                version := listed and bounded(listed),
                is_named=topology.is_listed(slot),
                is_ready=topology.is_ready(slot),
                since=since.pop(number, -math.inf),
                left=time,
                among=max(totals.get(version, 0), len(left) * (version is None)),
                traces=EMPTY,
                signs=NO_TRACES,
                series=EMPTY,
                rows=EMPTY,
                passed_at=passed.pop(number, -math.inf),
                is_lost=has_left and bool(is_lost),
                early=early.pop(number, EMPTY),
                id=self._world.catalog.instance_ids[slot],
                parting=parting,
            )
            # The later samples of an instance that stays go to its own rows.
            periods.append(period if has_left else replace(pasts.unpacked(period), rows=EMPTY).packed())
            reported = min(reported, found.first_ts)
        for slot in came:
            since[fleet_slot("instance", slot)] = time
        for slot in reversioned:
            passed[fleet_slot("instance", slot)] = time
        heard = (
            self._early_traces(service, joined, time)
            if joined and self._histories.unlisted.has_any
            else EMPTY
        )
        for slot, traces in heard.items():
            early[fleet_slot("instance", slot)] = traces
        is_news = heard or (history and self._bears_on_verdict(history, came, time))
        return replace(
            ledger,
            early=early or EMPTY,
            joined=since or EMPTY,
            passed=passed or EMPTY,
            departed=(*departed, *periods)[-max(DEPARTED_MIN, most) :],
            reported=reported,
            review_at=min(ledger.review_at, max(ledger.rests_until, time if is_news else time + KEPT_S)),
        )

    def on_its_host(self, service: int, slot: int) -> list[int]:
        """Lists the service's instances that are now on the host of this one."""
        catalog = self._world.catalog
        slots = self._topology.instances_of("host", catalog.instance_hosts[slot]).tolist()
        return [neighbour for neighbour in slots if catalog.instance_services[neighbour] == service]

    def _early_traces(
        self, service: int, joined: list[int], time: float
    ) -> dict[int, dict[str, list[Trace]]]:
        """Returns what those that join sent before they were listed, by slot and condition."""
        unlisted, catalog = self._histories.unlisted, self._world.catalog
        if not (self._topology.lists_instances(service) and unlisted.may_have(catalog.services[service])):
            return {}
        symptoms: dict[str, dict[str, ConditionTable]] = {}
        for name, table, signal in self._pasts.judged["instance"]:
            symptoms.setdefault(signal, {})[name] = table
        found: dict[int, dict[str, list[Trace]]] = {}
        for signal, tables in symptoms.items():
            is_query = bool(self._world.policy.signals[signal].query)
            for slot in joined:
                whose = signal, catalog.services[service], catalog.instance_ids[slot]
                if traces := unlisted.traces(whose, slot, tables, time, is_query):
                    found.setdefault(slot, {}).update(traces)
        return found

    def _bears_on_verdict(self, history: History, came: list[int], time: float) -> bool:
        """Tells whether some that now come may have run a version that was lately replaced."""
        if (newest := history[-1]).ts + LATE_S <= time or is_settled(history, time):
            return False
        versions = map(self._topology.instance_version, came)
        return any(bounded(version or "") != newest.version for version in versions)

    def reset_unversioned(self, joined: list[int], history: History, position: int) -> None:
        """Samples from before a deploy say nothing of it, also on an instance that joins afterwards."""
        if None not in map(self._topology.instance_version, joined):
            return
        for moment in resets(history)[-1:]:
            for signal in self._deploys.instance_signals:
                self._deploys.reset(list(map(self._world.series[signal].item, joined)), moment, position)
