"""Records the instances that come and go.

Most moves are *calm*: long after any deploy, a healthy instance gives way to another on the same version, and
the service is ready before and after. Such a move says nothing of any rollout, and is only set beside its
service's ledger (`ledgers.py`). `rollouts.py` has the rules for all others.

Invariants:
- Whether a move is calm follows from the log alone, since seals show it.
- After a calm move a ledger reads as it would if `rollouts.py` had taken the move.
"""

import math
from collections.abc import Callable, Mapping
from functools import partial

from msgspec.structs import replace

from galewatch.evidence.deploys.releases import History, bounded, resets
from galewatch.evidence.deploys.storage.ledger import (
    BLANK,
    EMPTY,
    KEPT_S,
    NO_TRACES,
    InstancePeriod,
    VersionLedger,
)
from galewatch.evidence.deploys.storage.ledgers import NO_MOVES
from galewatch.evidence.deploys.traces import LATE_S, Trace
from galewatch.evidence.deploys.updates.deploys import Deploys, is_closed, is_settled
from galewatch.evidence.readings import Readings
from galewatch.native.table import ConditionTable
from galewatch.policy.topology import Census

CALM_MOVES_MAX = 32
"""Every read of a ledger goes through its calm moves, so a service with more has them written."""

Totals = Mapping[str | None, int]
"""How many instances a service had of each version."""


class Moves:
    """It lasts as long as a policy."""

    def __init__(self, observations: Readings, deploys: Deploys) -> None:
        self._deploys, self._histories, self._pasts = deploys, observations.histories, deploys.pasts
        self._world, self._topology = observations.world, observations.world.topology
        self._fleet_slot = partial(observations.numbers.fleet_slot, "instance")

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
        topology, ledgers, series = (
            self._topology,
            self._histories.ledgers,
            self._world.series[signal].item(service),
        )
        ledger, history = ledgers.written.peek(series), self._histories.by_series.peek(series)
        calm, is_listed = ledgers.calm.get(series, NO_MOVES), service in topology.listed
        if len(calm.moves) >= CALM_MOVES_MAX or (history and not self._is_long_ago(history, is_listed, time)):
            return False
        if ledger is not BLANK and not self._is_at_rest(ledger, left):
            return False
        if is_listed:
            totals = self._totals_if_serving(service, left, joined, ledger, history, before)
        else:
            total = topology.instances["service"].counts.item(service) - len(joined) + len(left)
            totals = {None: total} if total else None
        if not totals:
            return False
        ended, reported, found = [], math.inf, self._pasts.parting.found
        came_at = calm.came_at(set(map(self._fleet_slot, left))) if calm.moves else EMPTY
        for slot in left:
            period = self._period(service, slot, topology.instance_version(slot), totals, time, is_realiased)
            if not found.is_calm or period.is_named != is_listed:
                return False
            if period.slot in came_at:
                period = replace(period, since=came_at[period.slot])
            ended.append(period)
            reported = min(reported, found.first_ts)
        if left or joined:
            came = tuple(map(self._fleet_slot, joined))
            ledgers.add_move(series, ended, came, sum(totals.values()), time, reported)
        if is_listed and (heard := self._early_traces(service, joined, time)):
            self._histories.put(series, _with_early_traces(ledgers[series], heard, time))
        if history and joined:
            self.reset_unversioned(joined, history, position)
        return True

    def _is_long_ago(self, history: History, is_listed: bool, time: float) -> bool:
        """Tells whether no verdict on these deploys could need to know of a move that comes now."""
        past_s = KEPT_S if is_listed else max(KEPT_S, self._deploys.window_s)
        return history[-1].ts + past_s < time and is_closed(history, time)

    def _is_at_rest(self, ledger: VersionLedger, left: list[int]) -> bool:
        """Tells whether it follows no errors or holes, and says nothing of those that leave."""
        if ledger.lingering or ledger.echoes or ledger.holes:
            return False
        return not any(slot in ledger.joined or slot in ledger.passed for slot in map(self._fleet_slot, left))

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
            if topology.instance_version(slot) != listed:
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
        ended, reported = [], ledger.reported
        for slot in *left, *reversioned:
            listed = reversioned[slot] if slot in reversioned else self._topology.instance_version(slot)
            period = self._period(service, slot, listed, totals, time, is_realiased)
            reported = min(reported, self._pasts.parting.found.first_ts)
            if slot in reversioned:  # Its later samples go to its own rows.
                period = replace(self._pasts.unpacked(period), rows=EMPTY, is_lost=False).packed()
            ended.append(
                replace(
                    period,
                    among=max(period.among, len(left) * (listed is None)),
                    since=ledger.joined.get(period.slot, -math.inf),
                    passed_at=ledger.passed.get(period.slot, -math.inf),
                    early=ledger.early.get(period.slot, EMPTY),
                )
            )
        came = [*joined, *reversioned]
        ledger = ledger.with_move(time, ended, map(self._fleet_slot, came), sum(totals.values()))
        passed = ledger.passed | dict.fromkeys(map(self._fleet_slot, reversioned), time)
        ledger = replace(ledger, reported=reported, passed=passed or EMPTY)
        if self._topology.lists_instances(service) and (heard := self._early_traces(service, joined, time)):
            return _with_early_traces(ledger, heard, time)
        return ledger.due_by(time) if history and self._bears_on_verdict(history, came, time) else ledger

    def _period(
        self,
        service: int,
        slot: int,
        listed: str | None,
        totals: Totals,
        time: float,
        is_realiased: Callable[[int], bool] | None,
    ) -> InstancePeriod:
        """Returns the period that an instance ends now, without what the ledger knows of how it began."""
        parting, found, id_ = (
            self._pasts.pack(slot),
            self._pasts.parting.found,
            self._world.catalog.instance_ids[slot],
        )
        is_lost = (found.by_host and not self.on_its_host(service, slot)) or (
            found.has_labels and is_realiased and is_realiased(service)
        )
        return InstancePeriod(
            self._fleet_slot(slot),
            version := listed and bounded(listed),
            is_named=bool(id_),
            is_ready=self._topology.is_ready(slot),
            left=time,
            among=totals.get(version, 0),
            traces=EMPTY,
            signs=NO_TRACES,
            series=EMPTY,
            rows=EMPTY,
            is_lost=bool(is_lost),
            early=EMPTY,
            id=id_,
            parting=parting,
        )

    def on_its_host(self, service: int, slot: int) -> list[int]:
        """Lists the service's instances that are now on the host of this one."""
        catalog = self._world.catalog
        slots = self._topology.instances_of("host", catalog.instance_hosts[slot]).tolist()
        return [neighbour for neighbour in slots if catalog.instance_services[neighbour] == service]

    def _early_traces(
        self, service: int, joined: list[int], time: float
    ) -> dict[int, dict[str, list[Trace]]]:
        """Returns what those that join sent before they were listed, by the fleet's slot and by condition."""
        unlisted, catalog = self._histories.unlisted, self._world.catalog
        if not (joined and unlisted.has_any and unlisted.may_have(catalog.services[service])):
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
                    found.setdefault(self._fleet_slot(slot), {}).update(traces)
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


def _with_early_traces(
    ledger: VersionLedger, heard: dict[int, dict[str, list[Trace]]], time: float
) -> VersionLedger:
    return replace(ledger, early=ledger.early | heard).due_by(time)
