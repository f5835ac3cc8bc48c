"""What a patch of the inventory says of versions. It costs what it touches, however wide a service.

It runs once the series of those that joined are set up, and before those that left are forgotten. It only
writes to the service's ledger, so it does the same whether or not a deploy's notice has come.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.changes import Changes
from galewatch.evidence.conditions.conditions import CLEAR, FIRING, ConditionReading
from galewatch.evidence.deploys.census import listing, presumed_census
from galewatch.evidence.deploys.releases import (
    DeployNotice,
    History,
    Wait,
    Waits,
    bounded,
    enough_for_rollback,
    longest,
    version_at,
)
from galewatch.evidence.deploys.storage.ledger import (
    BLANK,
    KEPT_S,
    NO_ROLLOUT,
    Lingering,
    ResidualErrors,
    Shown,
    VersionLedger,
    last_few,
)
from galewatch.evidence.deploys.storage.unasked import after_relabelling
from galewatch.evidence.deploys.traces import LATE_S, Trace
from galewatch.evidence.deploys.updates.deploys import Deploys
from galewatch.evidence.deploys.updates.moves import Moves
from galewatch.evidence.deploys.updates.timeline import STINTS_MAX, is_mostly_ready
from galewatch.evidence.frames.variants import PLAIN
from galewatch.evidence.readings import Readings
from galewatch.native.table import ConditionTable
from galewatch.policy.topology import Census, Count, Move, Touched

UNREADY_PERIODS_MAX = 32
CUT_SHORT_MIN = 6
"""Even with one healthy sample in five past the threshold, six in a row are no chance."""
CUT_SHORT_FIRING_MIN = 2
"""Instances that fired are no chance at all. As for a rollback, one alone is too few to blame its version."""


def count_on(census: Census, current: str) -> Count:
    total = ready = 0
    for version, count in census.items():
        if not version or bounded(version) == current:
            total, ready = total + count.total, ready + count.ready
    return Count(total, ready)


def _with_rollout(ledger: VersionLedger, version: str, **fields: float | Waits) -> VersionLedger:
    old = ledger.rollouts.get(version, NO_ROLLOUT)
    if (new := replace(old, **fields)) == old:
        return ledger
    others = [one for one in ledger.rollouts.items() if one[0] != version]
    return replace(ledger, rollouts=dict([*others[-STINTS_MAX:], (version, new)]))


def _has_labels(traces: dict[str, list[Trace]]) -> bool:
    """Only labels are looked up among aliases."""
    return any(trace.variant != PLAIN for its in traces.values() for trace in its)


def _has_spoken(pod: ConditionReading) -> bool:
    """By a sample or an alert of its own."""
    return pod.heard > -math.inf or math.isfinite(pod.alerted_ts)


def bears_on_versions(touched: Touched) -> bool:
    """Tells whether `Rollouts` has anything to follow. It has nothing if only hosts or tenants move."""
    return bool(
        touched.moves
        or touched.joined["service"]
        or touched.old_versions
        or touched.reversioned
        or touched.old_census
        or touched.rollouts
        or touched.host_readiness
        or touched.relabelled
        or touched.displaced
    )


class Rollouts:
    """Follows one patch."""

    def __init__(
        self,
        observations: Readings,
        changes: Changes,
        deploys: Deploys,
        moves: Moves,
        touched: Touched,
        position: int,
        time: float,
    ) -> None:
        self._observations, self._touched, self._position, self._time = observations, touched, position, time
        self._world, self._topology, self._deploys = observations.world, observations.world.topology, deploys
        self._changes, self._moves = changes, moves
        self._rollouts = set(touched.rollouts)

    @cached_property
    def _realiased(self) -> set[str]:
        """The services that gained or lost an alias, other than with an instance that came or went."""
        touched, held = self._touched, self._topology.aliases.of_services.held
        moved = *touched.left["instance"], *touched.joined["instance"]
        ids = self._world.catalog.instance_ids
        theirs = {
            (self._topology.service_owning(slot), name)
            for slot in moved
            for name in (ids[slot], *held.get(slot, ()), *touched.old_aliases.get(slot, ()))
        }
        return {service for service, _ in touched.renamed.keys() - theirs}

    def _is_realiased(self, service: int) -> bool:
        return bool(self._touched.renamed) and self._world.catalog.services[service] in self._realiased

    @cached_property
    def _new_services(self) -> set[int]:
        return set(self._touched.joined["service"])

    def follow(self) -> None:
        touched, signal, slots = self._touched, self._world.deploy_signal, self._world.targets["service"]
        reversioned: dict[int, list[int]] = {}
        for one in touched.reversioned:
            reversioned.setdefault(self._world.catalog.instance_services[one], []).append(one)
        for slot, move in self._moves_by_service(reversioned).items():
            if move.service not in slots or (slot not in reversioned and self._take_if_calm(slot, move)):
                continue
            passing, history = reversioned.get(slot, []), None
            is_well = not self._deploys.any_fires(move.left + passing)
            if signal:
                history = self._follow_history(slot, move, passing, is_well)
            if passing or (history and move.joined):
                self._reset(move, passing)
            if not is_well:
                self._pass_on_failures(move)
        if signal and touched.host_readiness:
            self._follow_unready_hosts()
        for (of, name), old in touched.relabelled.items() if signal else ():
            if of == "service" and name in slots:
                self._follow_labels(name, old)
        if signal and touched.displaced:
            self._follow_displaced()

    def _take_if_calm(self, service: int, move: Move) -> bool:
        touched = self._touched
        if move.service in touched.old_versions or service in self._rollouts:
            return False
        if touched.joined["service"] and service in self._new_services:
            return False
        before = touched.old_census.get(service)
        if before is None and touched.readiness:
            before = self._topology.census(service)
        return self._moves.take_if_calm(
            service, move.left, move.joined, self._position, self._time, before, self._is_realiased
        )

    def _follow_displaced(self) -> None:
        """Their late samples may now be dropped, or be filed under another instance."""
        histories, ledgers = self._observations.histories, self._observations.histories.ledgers
        for service, id_ in self._touched.displaced:
            for at, period in ledgers.periods_named(series := histories.series_of(service) or 0, id_):
                may_be_sent = self._time <= period.left + LATE_S and not period.is_lost
                if may_be_sent and _has_labels(histories.pasts.unpacked(period).traces):
                    histories.put(series, ledgers.outline(series))
                    ledgers.replace_period(series, at, replace(period, is_lost=True))

    def _follow_labels(self, service: str, old: dict[str, str]) -> None:
        histories = self._observations.histories
        series = histories.series_of(service) or 0
        was = histories.by_series.get(series, ()), histories.ledgers.get(series, BLANK)
        history, ledger = after_relabelling(
            was[0],
            histories.pasts.detached(was[1]),
            self._observations.tables,
            self._deploys.shares,
            service,
            old,
        )
        if ledger != was[1]:
            histories.put(series, ledger)
        if history != was[0]:
            histories.by_series[series] = history
            self._changes.note(series, self._position)

    def _moves_by_service(self, reversioned: Iterable[int]) -> dict[int, Move]:
        """By slot, for each service of which the patch says anything."""
        touched, slots, names = self._touched, self._world.targets["service"], self._world.catalog.services
        moves = {slots[move.service]: move for move in touched.moves if move.service in slots}
        joined = touched.joined["service"]
        if not (
            joined or touched.old_versions or touched.reversioned or touched.old_census or touched.rollouts
        ):
            return moves
        listing_anew = filter(self._topology.lists_instances, joined)
        for slot in (
            *map(slots.get, touched.old_versions),
            *reversioned,
            *touched.old_census,
            *touched.rollouts,
            *listing_anew,
        ):
            if slot is not None and slot not in moves:
                moves[slot] = Move(names[slot], [], [])
        for slot in filter(self._joins_with_no_news, joined):
            moves.pop(slot, None)
        return moves

    def _joins_with_no_news(self, service: int) -> bool:
        """So it needs no timeline or ledger, as with nearly every service of a first inventory."""
        if service in self._rollouts or not self._topology.lists_instances(service):
            return service not in self._rollouts
        return is_mostly_ready(self._topology.census(service), bounded(self._topology.versions[service]))

    def _follow_unready_hosts(self) -> None:
        """The patch that says a host is down may come after the one that says so of its instances."""
        topology, catalog, histories = self._topology, self._world.catalog, self._observations.histories
        down = (
            self._world.targets["host"][one]
            for one in self._touched.host_readiness
            if one in topology.unready_hosts
        )
        services = {
            catalog.instance_services[one]
            for host in down
            for one in topology.instances_of("host", host).tolist()
        }
        for service in sorted(services):
            history = histories.by_series.get(series := histories.series_of(catalog.services[service]) or 0)
            if (
                history
                and history[-1].unready_since < math.inf
                and self._are_most_ready(service, history[-1].version)
            ):
                ledger = _with_rollout(histories.ledgers[series], history[-1].version, unready_since=math.inf)
                self._deploys.derive(series, history, history, ledger, self._position)

    def _series(self, signal: str, slots: list[int]) -> list[int]:
        """Of some instances. None if the signal is of something else."""
        if self._world.policy.signals[signal].of != "instance":
            return []
        return list(map(self._world.series[signal].item, slots))

    # The service's ledger

    def _follow_history(self, slot: int, move: Move, reversioned: list[int], is_well: bool) -> History | None:
        """`is_well` if none fires that leaves or changes its version. Returns the timeline, if it has one."""
        service, histories, topology = move.service, self._observations.histories, self._topology
        series, version = histories.series_of(service) or 0, bounded(topology.versions[slot])
        was = bounded(self._touched.old_versions.get(service, version))
        stored, ledger = histories.by_series.get(series), histories.ledgers.get(series, BLANK)
        history = stored or (DeployNotice(was, -math.inf, 0),)
        if version != was:
            change = Shown(version, self._time, self._position, slot in topology.version_by_label)
            ledger = replace(ledger, shown=(*ledger.shown, change))
        if rollout := topology.rollouts.get(slot) if slot in self._rollouts else None:
            before = ledger.rollouts.get(version, NO_ROLLOUT).progress
            ledger = _with_rollout(ledger, version, progress=max(before, min(rollout.progress, self._time)))
        if move.left or move.joined or reversioned:
            ledger = self._with_moves(ledger, slot, move, reversioned, stored)
            if ledger.lingering or ledger.echoes or not is_well:
                ledger = self._with_lingering_errors(ledger, slot, move, reversioned)
        is_ready, current = True, history[-1]
        if topology.lists_instances(slot):
            ledger, census = self._with_cut_short(ledger, slot, history, move.left), topology.census(slot)
            if (old := self._touched.old_census.get(slot)) is not None:
                ledger = self._with_unreadiness(self._with_readiness(ledger, slot, old), slot, current, old)
            if None in census or ledger.unready or ledger.unversioned_ready_until > -math.inf:
                ledger = self._with_unready_periods(ledger, slot)
            is_ready = is_mostly_ready(census, current.version)
        if stored or ledger.shown or ledger.rollouts or ledger.holes or ledger.echoes or not is_ready:
            self._deploys.derive(series, history, history, ledger, self._position)
            return histories.by_series.get(series)
        histories.put(series, ledger)  # There is nothing to make a timeline of.
        return None

    def _with_moves(
        self, ledger: VersionLedger, service: int, move: Move, reversioned: list[int], history: History | None
    ) -> VersionLedger:
        before = self._touched.old_census.get(service, self._topology.census(service))
        totals = {listed and bounded(listed): count.total for listed, count in before.items()}
        old_versions = {slot: self._touched.reversioned[slot] for slot in reversioned}
        return self._moves.with_moves(
            ledger,
            service,
            move.left,
            move.joined,
            totals,
            history,
            self._time,
            old_versions,
            self._is_realiased,
        )

    def _with_readiness(self, ledger: VersionLedger, service: int, before: Census) -> VersionLedger:
        """Records until when each version served, so that a late notice finds what a timely one would."""
        now = self._topology.census(service)
        for listed in before:
            version, is_gone = listed and bounded(listed), bool(listed) and listed not in now
            if version and is_gone:
                ledger = _with_rollout(ledger, version, listed_until=self._time)
            if is_mostly_ready(before, version) and (is_gone or not is_mostly_ready(now, version)):
                if version:
                    ledger = _with_rollout(ledger, version, ready_until=self._time)
                else:
                    ledger = replace(ledger, unversioned_ready_until=self._time)
        return ledger

    def _with_unready_periods(self, ledger: VersionLedger, service: int) -> VersionLedger:
        counts, periods = presumed_census(self._topology, service).values(), ledger.unready
        is_ready = 2 * sum(one.ready for one in counts) > sum(one.total for one in counts)
        was_ready = not periods or periods[-1][1] < math.inf
        if is_ready == was_ready:
            return ledger
        if is_ready:
            return replace(ledger, unready=(*periods[:-1], (periods[-1][0], self._time)))
        since = -math.inf if service in self._new_services else self._time
        recent = [one for one in periods[-UNREADY_PERIODS_MAX:] if one[1] + KEPT_S > self._time]
        return replace(ledger, unready=(*recent, (since, math.inf)))

    def _with_unreadiness(
        self, ledger: VersionLedger, service: int, current: DeployNotice, before: Census
    ) -> VersionLedger:
        """New instances are not ready at first either, so some that were must have ceased to be."""
        census = self._topology.census(service)
        unready = [
            version
            for version, its in ledger.rollouts.items()
            if its.unready_since < its.unready_until == math.inf
        ]
        for version in unready:
            if not self._are_most_ready(service, version):
                continue
            if count_on(census, version).ready > count_on(before, version).ready:
                ledger = _with_rollout(ledger, version, unready_since=math.inf)
            else:
                ledger = _with_rollout(ledger, version, unready_until=self._time)
        version = current.version
        if (
            count_on(census, version).ready < count_on(before, version).ready
            and not (current.never_ready or current.unready_since < math.inf)
            and not self._are_most_ready(service, version)
        ):
            ledger = _with_rollout(ledger, version, unready_since=self._time, unready_until=math.inf)
        return ledger

    def _are_most_ready(self, service: int, version: str) -> bool:
        """Of its instances on a version. Those on a host that is not ready say nothing of the version."""
        topology = self._topology
        total, ready = count_on(topology.census(service), version)
        if 2 * ready >= total or not topology.unready_hosts:
            return 2 * ready >= total
        down = topology.on_unready_hosts(topology.instances_of("service", service))
        totals, readies = (
            Counter(topology.instance_versions.take(slots)) for slots in (down, topology.ready_among(down))
        )
        excused = count_on({listed: Count(totals[listed], readies[listed]) for listed in totals}, version)
        return 2 * (ready - excused.ready) >= total - excused.total

    def _with_cut_short(
        self, ledger: VersionLedger, service: int, history: History, left: list[int]
    ) -> VersionLedger:
        """However bad a version is, it calls for no rollback if each instance is replaced as it fails."""
        current = history[-1]
        rollout = ledger.rollouts.get(current.version, NO_ROLLOUT)
        if rollout.cut_short_since < current.ts and current.cut_short_since == math.inf:
            rollout = NO_ROLLOUT  # That was under an earlier deploy of the version.
        count, firing_count = rollout.cut_short, rollout.cut_short_firing
        were_bad, were_firing = dict[int, bool](), set[int]()
        for name, table, signal in self._deploys.pasts.judged["instance"] if left else ():
            readings = self._observations.pods_of_each(
                self._series(signal, left), self._observations.tables.name_with_heirs(name)
            )
            fired = []
            for slot, pods in zip(left, readings, strict=True):
                for pod in filter(_has_spoken, pods):
                    if pod.fired_ts == math.inf or pod.toward is CLEAR:
                        were_bad[slot] = were_bad.get(slot, False) or pod.toward is FIRING
                    elif self._fired_on(slot, pod, history) == current.version:
                        fired.append(slot)
            if fired and self._are_too_few(len(fired), service, current.version, name, table):
                were_bad |= dict.fromkeys(fired, True)
                were_firing.update(fired)
        for slot in filter(were_bad.__contains__, left):
            if bounded(self._topology.instance_version(slot) or current.version) == current.version:
                if were_bad[slot]:
                    count, firing_count = count + 1, firing_count + (slot in were_firing)
                else:  # It may only be an autoscaler's, so it outweighs just one that had fired.
                    count = firing_count = max(0, firing_count - 1)
        census = self._topology.census(service)
        before = self._touched.old_census.get(service, census)
        width = max(count_on(counts, current.version).total for counts in (before, census))
        are_many = count >= width and (count >= CUT_SHORT_MIN or firing_count >= CUT_SHORT_FIRING_MIN)
        since = min(rollout.cut_short_since, self._time) if are_many else math.inf
        return _with_rollout(
            ledger, current.version, cut_short=count, cut_short_firing=firing_count, cut_short_since=since
        )

    def _fired_on(self, slot: int, pod: ConditionReading, history: History) -> str:
        listed = self._topology.instance_version(slot)
        return bounded(listed) if listed else version_at(history, max(pod.fired_ts, pod.born))

    def _are_too_few(
        self, left: int, service: int, version: str, condition: str, table: ConditionTable
    ) -> bool:
        """For a rollback, so many that left while firing and those that still fire. A failure of more is
        dealt with as a whole, and to replace them all may be its cure."""
        before = self._touched.old_census.get(service, self._topology.census(service))
        firing = left + np.count_nonzero(table.firing[self._topology.instances_of("service", service)])
        share, in_all = min(self._deploys.shares[condition]), sum(one.total for one in before.values())
        return bool(firing < enough_for_rollback(share, count_on(before, version).total, in_all))

    def _with_lingering_errors(
        self, ledger: VersionLedger, service: int, move: Move, reversioned: list[int]
    ) -> VersionLedger:
        """A recording rule goes on averaging a failing pod's errors, and they pass to a successor that it
        calls the same, in one patch or in two. That has the pod's name, as in a StatefulSet, or its host."""
        topology = self._topology
        lingering, echoes = [one for one in ledger.lingering if one.until > self._time], list(ledger.echoes)
        successors = [*move.joined, *reversioned]
        for slot in filter(topology.is_listed, (*move.left, *reversioned)):
            was = self._touched.reversioned.get(slot, topology.instance_version(slot))
            for condition, trace in self._deploys.fired_by_a_rule(slot):
                name = self._names_in_rules(slot)[trace.by_host]
                until = self._time + self._deploys.lingers_s(condition)
                lingering.append(Lingering(name, bounded(was or ""), until, condition))
                echoes += [ResidualErrors(name, trace.fired_ts, until, condition=condition)] * (
                    was is None and slot not in self._touched.reversioned
                )
                successors += self._moves.on_its_host(service, slot) if trace.by_host else []
        if not (lingering or echoes or ledger.lingering):
            return ledger
        versions = {
            name: bounded(topology.instance_version(slot) or "")
            for slot in successors
            for name in self._names_in_rules(slot)
        }
        for name, was, until, condition in lingering:
            if (version := versions.get(name, was)) != was:
                counts_from = longest(
                    [Wait(condition, until), *ledger.rollouts.get(version, NO_ROLLOUT).counts_from]
                )
                ledger = _with_rollout(ledger, version, counts_from=counts_from)
        # Without a listed version, a name that returns counts for any deploy since its errors began.
        echoes = [replace(one, has_returned=True) if one.name in versions else one for one in echoes]
        return replace(ledger, lingering=last_few(lingering)).with_echoes(echoes, self._time)

    def _names_in_rules(self, slot: int) -> tuple[str, str]:
        """Of an instance: in a rule by pod, and in one by host."""
        catalog = self._world.catalog
        return catalog.instance_ids[slot], f"@{catalog.hosts[catalog.instance_hosts[slot]]}"

    # Its instances' series

    def _reset(self, move: Move, reversioned: list[int]) -> None:
        """Samples from before a deploy say nothing of it, also on an instance that joins afterwards."""
        history, position = self._observations.notices(move.service), self._position

        def version(listed: str | None) -> str:
            return history[-1].version if listed is None else bounded(listed)

        was, now = self._touched.reversioned, self._topology.instance_version
        passing = [slot for slot in reversioned if version(was[slot]) != version(now(slot))]
        self._moves.reset_unversioned(move.joined, history, position)
        for signal in self._deploys.instance_signals if passing else ():
            self._changes.reset(self._series(signal, passing), (self._time, position), position)

    def _pass_on_failures(self, move: Move) -> None:
        """An instance that leaves while firing counts as failing in the place of one that joins on the same
        version, until that has had enough samples for a run. Otherwise a service that keeps replacing its
        instances would never fail."""
        for signal, names in self._deploys.tables_with_heirs.items() if move.joined else ():
            if failing := self._observations.firing(self._series(signal, move.left)):
                history, successors = (
                    self._observations.notices(move.service),
                    defaultdict[str, list[int]](list),
                )
                for joined in reversed(self._series(signal, move.joined)):
                    successors[listing(joined, self._world)[0] or history[-1].version].append(joined)
                for left in failing:
                    if waiting := successors.get(self._failing_version(left, names, history)):
                        self._changes.inherit(left, waiting.pop(), self._position, self._time)

    def _failing_version(self, series: int, table_names: list[str], history: History) -> str:
        """If its pods fail on several, the oldest of them."""
        listed, is_named = listing(series, self._world)
        pods = [pod for name in table_names for pod in self._observations.pods(series, name)]
        fired = [pod.fired_ts for pod in pods if pod.state is FIRING and (is_named or pod.pod)]
        return listed or version_at(history, min(fired, default=math.inf))
