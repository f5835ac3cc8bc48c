"""What a patch of the inventory says of versions. It costs what it touches, however wide a service.

It runs once the series of those that joined are set up, and before those that left are forgotten. It only
writes to the service's ledger, so it does the same whether or not a deploy's notice has come.
"""

import math
from collections import defaultdict

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.changes import Changes
from galewatch.evidence.conditions.conditions import State
from galewatch.evidence.deploys.census import listing
from galewatch.evidence.deploys.deploys import Deploys
from galewatch.evidence.deploys.ledger import (
    BLANK,
    KEPT_S,
    NO_ROLLOUT,
    Echo,
    Ledger,
    Lingering,
    Shown,
    Stay,
    last_few,
)
from galewatch.evidence.deploys.releases import History, Notice, Waits, bounded, longest, resets, version_at
from galewatch.evidence.deploys.timeline import STINTS_MAX, is_mostly_ready
from galewatch.evidence.deploys.traces import LATE_S, Trace
from galewatch.evidence.deploys.verdicts import first_heard, stays_of
from galewatch.evidence.readings import Readings
from galewatch.policy.topology import Census, Count, Move, Touched

DEPARTED_MIN = 64
"""A ledger keeps so many instances that have left, or twice as many as the service had."""
CUT_SHORT_MIN = 6
"""Even with one healthy sample in five past the threshold, six in a row are no chance."""


def count_on(census: Census, current: str) -> Count:
    its = [count for version, count in census.items() if not version or bounded(version) == current]
    return Count(sum(count.total for count in its), sum(count.ready for count in its))


def _with_rollout(ledger: Ledger, version: str, **fields: float | Waits) -> Ledger:
    old = ledger.rollouts.get(version, NO_ROLLOUT)
    if (new := replace(old, **fields)) == old:
        return ledger
    others = [one for one in ledger.rollouts.items() if one[0] != version]
    return replace(ledger, rollouts=dict([*others[-STINTS_MAX:], (version, new)]))


class Rollouts:
    """Follows one patch."""

    def __init__(
        self, seen: Readings, changes: Changes, deploys: Deploys, touched: Touched, position: int, time: float
    ) -> None:
        self._seen, self._touched, self._position, self._time = seen, touched, position, time
        self._world, self._topology, self._deploys = seen.world, seen.world.topology, deploys
        self._changes = changes
        self._rollouts = set(touched.rollouts)
        moved = (*touched.left["instance"], *touched.joined["instance"]) if touched.renamed else ()
        ids = {self._world.catalog.instance_ids[slot] for slot in moved}
        self._realiased = {service for service, name in touched.renamed if name not in ids}
        """The services that gained or lost an alias."""

    def follow(self) -> None:
        touched, names, signal = self._touched, self._world.catalog.services, self._world.deploy_signal
        moves = {move.service: move for move in touched.moves}
        reversioned: defaultdict[str, list[int]] = defaultdict(list)
        for slot in touched.reversioned:
            reversioned[names[self._world.catalog.instance_services[slot]]].append(slot)
        listing_anew = filter(self._topology.lists_instances, touched.joined["service"])
        others = map(names.__getitem__, [*touched.old_census, *touched.rollouts, *listing_anew])
        blank = {names[slot] for slot in touched.joined["service"] if self._joins_with_no_news(slot)}
        for service in dict.fromkeys([*moves, *touched.old_versions, *reversioned, *others]):
            if service in self._topology and service not in blank:
                move = moves.get(service) or Move(service, [], [])
                if signal:
                    self._follow_history(move, reversioned[service])
                self._reset(move, reversioned[service])
                self._pass_on_failures(move)
        if signal and touched.host_readiness:
            self._follow_unready_hosts()

    def _joins_with_no_news(self, service: int) -> bool:
        """So it needs no timeline or ledger, as with nearly every service of a first inventory."""
        if service in self._rollouts or not self._topology.lists_instances(service):
            return service not in self._rollouts
        return is_mostly_ready(self._topology.census(service), bounded(self._topology.versions[service]))

    def _follow_unready_hosts(self) -> None:
        """The patch that says a host is down may come after the one that says so of its instances."""
        topology, catalog, histories = self._topology, self._world.catalog, self._seen.histories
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
        series = self._world.series[signal]
        return [series.item(slot) for slot in slots]

    # The service's ledger

    def _follow_history(self, move: Move, reversioned: list[int]) -> None:
        service, histories, topology = move.service, self._seen.histories, self._topology
        slot, series = self._world.targets["service"][service], histories.series_of(service) or 0
        version = bounded(topology.versions[slot])
        was = bounded(self._touched.old_versions.get(service, version))
        history = histories.by_series.get(series) or (Notice(was, -math.inf, 0),)
        ledger, current = histories.ledgers.get(series, BLANK), history[-1]
        if version != was:
            change = Shown(version, self._time, self._position, slot in topology.version_by_label)
            ledger = replace(ledger, shown=(*ledger.shown, change))
        if rollout := topology.rollouts.get(slot) if slot in self._rollouts else None:
            before = ledger.rollouts.get(version, NO_ROLLOUT).progress
            ledger = _with_rollout(ledger, version, progress=max(before, min(rollout.progress, self._time)))
        if move.left or move.joined or reversioned:
            ledger = self._with_moves(ledger, slot, move, reversioned)
            ledger = self._with_lingering_errors(ledger, slot, move, reversioned)
        if topology.lists_instances(slot):
            ledger = self._with_cut_short(ledger, slot, current, move.left)
            if (census := self._touched.old_census.get(slot)) is not None:
                ledger = self._with_unreadiness(
                    self._with_readiness(ledger, slot, census), slot, current, census
                )
        self._deploys.derive(series, history, history, ledger, self._position)

    def _with_moves(self, ledger: Ledger, service: int, move: Move, reversioned: list[int]) -> Ledger:
        """Keeps the traces of instances that leave, or leave their version, for the notices to come."""
        joined, passed, touched = dict(ledger.joined), dict(ledger.passed), self._touched
        early, heard = dict(ledger.early), self._early_traces(move)
        before = touched.old_census.get(service, self._topology.census(service))
        totals = {its and bounded(its): count.total for its, count in before.items()}
        stays: list[Stay] = []
        ended, in_fleet = [*move.left, *reversioned], self._seen.fleet_instances
        as_they_were = stays_of(self._seen, service, ended, self._deploys.shares) if ended else []
        for slot, stay in zip(ended, as_they_were, strict=True):
            stays.append(
                replace(
                    stay,
                    version=(
                        version := (its := touched.reversioned.get(slot, stay.version)) and bounded(its)
                    ),
                    since=joined.pop(stay.slot, -math.inf),
                    left=self._time,
                    among=max(totals.get(version, 0), len(move.left) * (version is None)),
                    rows={} if slot in touched.reversioned else self._rows_of(slot, stay),
                    passed_at=passed.pop(stay.slot, -math.inf),
                    is_lost=slot not in touched.reversioned and self._is_lost(service, slot, stay),
                    early=early.pop(stay.slot, {}),
                )
            )
        is_news = bool(heard) or self._bears_on_verdict(service, move, reversioned)
        return replace(
            ledger,
            early=early | dict(zip(in_fleet(list(heard)), heard.values(), strict=True)),
            joined=joined | dict.fromkeys(in_fleet([*move.joined, *reversioned]), self._time),
            passed=passed | dict.fromkeys(in_fleet(reversioned), self._time),
            departed=(*ledger.departed, *stays)[
                -max(
                    DEPARTED_MIN,
                    2 * max(sum(totals.values()), len(stays), *(one.among for one in ledger.departed[-1:])),
                ) :
            ],
            reported=min(ledger.reported, first_heard(stays)),
        ).due_by(self._time if is_news else self._time + KEPT_S)

    def _is_lost(self, service: int, slot: int, stay: Stay) -> bool:
        by_host = any(trace.by_host for its in stay.traces.values() for trace in its)
        is_realiased = self._world.catalog.services[service] in self._realiased
        return is_realiased or (by_host and not self._on_its_host(service, slot))

    def _early_traces(self, move: Move) -> dict[int, dict[str, list[Trace]]]:
        """Of those that join, by slot and condition."""
        unlisted, ids = self._seen.histories.unlisted, self._world.catalog.instance_ids
        found: defaultdict[int, dict[str, list[Trace]]] = defaultdict(dict)
        for signal, tables in self._seen.tables.by_signal.items() if unlisted else ():
            symptoms = {name: table for name, table in tables.items() if name in self._deploys.shares}
            for slot in move.joined if symptoms and self._series(signal, move.joined) else ():
                if (id_ := ids[slot]) and (
                    its := unlisted.traces((signal, move.service, id_), slot, symptoms, self._time)
                ):
                    found[slot] |= its
        return dict(found)

    def _bears_on_verdict(self, service: int, move: Move, reversioned: list[int]) -> bool:
        """Whether some that now come may have run a version that was lately replaced."""
        newest = self._seen.notices(self._world.catalog.services[service])[-1]
        versions = map(self._topology.instance_version, (*move.joined, *reversioned))
        return newest.ts + LATE_S > self._time and any(
            bounded(one or "") != newest.version for one in versions
        )

    def _rows_of(self, slot: int, stay: Stay) -> dict[str, bytes]:
        return {name: self._seen.tables.by_condition[name].parted_rows(slot) for name in stay.traces}

    def _with_readiness(self, ledger: Ledger, service: int, before: Census) -> Ledger:
        now = self._topology.census(service)
        for version in (its and bounded(its) for its in before):
            if is_mostly_ready(before, version) and not is_mostly_ready(now, version):
                if version:
                    ledger = _with_rollout(ledger, version, ready_until=self._time)
                else:
                    ledger = replace(ledger, unversioned_ready_until=self._time)
        return ledger

    def _with_unreadiness(self, ledger: Ledger, service: int, current: Notice, before: Census) -> Ledger:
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
        topology, catalog = self._topology, self._world.catalog
        total, ready = count_on(topology.census(service), version)
        if 2 * ready >= total or not topology.unready_hosts:
            return 2 * ready >= total
        slots = topology.instances_of("service", service)
        down = [self._world.targets["host"][name] for name in topology.unready_hosts]
        for slot in slots[np.isin(catalog.instances["host"][slots], down)].tolist():
            if bounded(topology.instance_version(slot) or version) == version:
                total, ready = total - 1, ready - topology.is_ready(slot)
        return 2 * ready >= total

    def _with_cut_short(self, ledger: Ledger, service: int, current: Notice, left: list[int]) -> Ledger:
        """A version whose instances never live for a whole run cannot fire, however bad their samples are."""
        rollout, conditions = ledger.rollouts.get(current.version, NO_ROLLOUT), self._world.policy.conditions
        if rollout.cut_short_since < current.ts and current.cut_short_since == math.inf:
            rollout = NO_ROLLOUT  # That was under an earlier deploy of the version.
        count = rollout.cut_short
        for slot in left:
            series = [
                (one, name)
                for name in self._deploys.shares
                for one in self._series(conditions[name].signal, [slot])
            ]
            heard = [
                pod for one, name in series for pod in self._seen.pods(one, name) if pod.heard > -math.inf
            ]
            if heard and bounded(self._topology.instance_version(slot) or current.version) == current.version:
                count = count + 1 if any(pod.toward is State.FIRING for pod in heard) else 0
        are_many = count >= max(
            CUT_SHORT_MIN, count_on(self._topology.census(service), current.version).total
        )
        since = min(rollout.cut_short_since, self._time) if are_many else math.inf
        return _with_rollout(ledger, current.version, cut_short=count, cut_short_since=since)

    def _with_lingering_errors(
        self, ledger: Ledger, service: int, move: Move, reversioned: list[int]
    ) -> Ledger:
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
                echoes += [Echo(name, trace.fired_ts, until, condition=condition)] * (
                    was is None and slot not in self._touched.reversioned
                )
                successors += self._on_its_host(service, slot) if trace.by_host else []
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
                    [(condition, until), *ledger.rollouts.get(version, NO_ROLLOUT).counts_from]
                )
                ledger = _with_rollout(ledger, version, counts_from=counts_from)
        # Without a listed version, a name that returns counts for any deploy since its errors began.
        echoes = [replace(one, has_returned=True) if one.name in versions else one for one in echoes]
        return replace(ledger, lingering=last_few(lingering)).with_echoes(echoes, self._time)

    def _names_in_rules(self, slot: int) -> tuple[str, str]:
        """Of an instance: in a rule by pod, and in one by host."""
        catalog = self._world.catalog
        return catalog.instance_ids[slot], f"@{catalog.hosts[catalog.instance_hosts[slot]]}"

    def _on_its_host(self, service: int, slot: int) -> list[int]:
        """The service's instances that are now on the host of this one."""
        catalog = self._world.catalog
        slots = self._topology.instances_of("host", catalog.instance_hosts[slot]).tolist()
        return [one for one in slots if catalog.instance_services[one] == service]

    # Its instances' series

    def _reset(self, move: Move, reversioned: list[int]) -> None:
        """Samples from before a deploy say nothing of it, also on an instance that joins afterwards."""
        history, position = self._seen.notices(move.service), self._position

        def version(listed: str | None) -> str:
            return history[-1].version if listed is None else bounded(listed)

        was, now = self._touched.reversioned, self._topology.instance_version
        passing = [slot for slot in reversioned if version(was[slot]) != version(now(slot))]
        moments = resets(history)[-1:] if move.joined else []
        for signal in self._deploys.signals if moments or passing else ():
            for moment in moments:
                self._deploys.reset(self._series(signal, move.joined), moment, position)
            if series := self._series(signal, passing):
                self._changes.reset(series, (self._time, position), position)

    def _pass_on_failures(self, move: Move) -> None:
        """An instance that leaves while firing counts as failing in the place of one that joins on the same
        version, until that has had enough samples for a run. Otherwise a service that keeps replacing its
        instances would never fail."""
        conditions = self._world.policy.conditions.items() if move.left and move.joined else ()
        for signal, condition in {one.signal: name for name, one in conditions if not one.any}.items():
            if failing := self._seen.firing(self._series(signal, move.left)):
                history, successors = self._seen.notices(move.service), defaultdict[str, list[int]](list)
                for joined in reversed(self._series(signal, move.joined)):
                    successors[listing(joined, self._world)[0] or history[-1].version].append(joined)
                for left in failing:
                    if waiting := successors.get(self._failing_version(left, condition, history)):
                        self._changes.inherit(left, waiting.pop(), self._position, self._time)

    def _failing_version(self, series: int, condition: str, history: History) -> str:
        """If its pods fail on several, the oldest of them."""
        listed, is_named = listing(series, self._world)
        pods = self._seen.pods(series, condition)
        fired = [pod.fired_ts for pod in pods if pod.state is State.FIRING and (is_named or pod.pod)]
        return listed or version_at(history, min(fired, default=math.inf))
