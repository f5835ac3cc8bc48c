"""What a patch of the inventory says of versions. It costs what it touches, however wide a service.

It runs once the series of those that joined are set up, and before those that left are forgotten.
"""

from __future__ import annotations

import math
from collections import defaultdict
from typing import TYPE_CHECKING

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.census import listing
from galewatch.evidence.conditions import State
from galewatch.evidence.releases import History, Notice, bounded, failures, resets, version_at
from galewatch.evidence.serving import count_on, is_mostly_ready
from galewatch.evidence.variants import Origin, origin_of
from galewatch.policy.topology import Move, Touched

if TYPE_CHECKING:
    from galewatch.evidence.observations import Observations

VERSIONS_LEFT_MAX = 8
RULE_WINDOW_S = 300.0
"""The longest that recording rules usually take a rate over."""
LINGERING_MAX = 16
CUT_SHORT_MIN = 6
"""Even with one healthy sample in five past the threshold, six in a row are no chance."""


class Rollouts:
    """Follows one patch."""

    def __init__(self, seen: Observations, touched: Touched, position: int, time: float) -> None:
        self._seen, self._touched, self._position, self._time = seen, touched, position, time
        self._world, self._topology, self._deploys = seen.world, seen.world.topology, seen.deploys
        self._joined_services, self._rollouts = set(touched.joined["service"]), set(touched.rollouts)

    def follow(self) -> None:
        touched, names, signal = self._touched, self._world.catalog.services, self._world.deploy_signal
        moves = {move.service: move for move in touched.moves}
        reversioned = defaultdict[str, list[int]](list)
        for slot in touched.reversioned:
            reversioned[names[self._world.catalog.instance_services[slot]]].append(slot)
        listing_anew = filter(self._topology.lists_instances, touched.joined["service"])
        others = map(names.__getitem__, [*touched.old_census, *touched.rollouts, *listing_anew])
        for service in dict.fromkeys([*moves, *touched.old_versions, *reversioned, *others]):
            if service in self._topology:
                move = moves.get(service) or Move(service, [], [])
                if signal:
                    self._follow_history(move, reversioned[service])
                self._reset(move, reversioned[service])
                self._pass_on_failures(move)
        if signal:
            self._follow_unready_hosts()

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
                self._deploys.store(
                    series, (*history[:-1], replace(history[-1], unready_since=math.inf)), self._position
                )

    def _series(self, signal: str, slots: list[int]) -> list[int]:
        """Of some instances. None if the signal is of something else."""
        if self._world.policy.signals[signal].of != "instance":
            return []
        series = self._world.series[signal]
        return [series.item(slot) for slot in slots]

    # The service's notices

    def _follow_history(self, move: Move, reversioned: list[int]) -> None:
        service, histories = move.service, self._seen.histories
        slot, series = self._world.targets["service"][service], histories.series_of(service) or 0
        was = self._touched.old_versions.get(service, self._topology.versions[slot])
        is_new = slot in self._joined_services
        joined_with = (Notice(bounded(was), -math.inf, 0),)
        old = history = histories.by_series.get(series) or joined_with
        if is_new and self._deploys.serving.is_unready(service, history[0].version):
            history = (replace(history[0], never_ready=True),)
        if move.left or reversioned:
            history = self._with_farewells(history, slot, move.left, reversioned)
            history = self._with_cut_short(history, slot, move.left)
        if self._is_a_deploy(service, slot, history):
            histories.by_series[series] = history
            version = bounded(self._topology.versions[slot])
            self._deploys.notice(series, Notice(version, self._time, self._position), self._position)
            old = history = histories.by_series[series]
        history = self._with_lingering_errors(history, move, reversioned)
        if (history := self._with_unreadiness(self._with_progress(history, slot), slot)) != old:
            self._deploys.store(series, history, self._position)

    def _is_a_deploy(self, service: str, slot: int, history: History) -> bool:
        """Another `version` is a deploy with no date. But a dated notice outranks a mere label."""
        if (
            service not in self._touched.old_versions
            or bounded(self._topology.versions[slot]) == history[-1].version
        ):
            return False
        return slot not in self._topology.version_by_label or all(one.sent_ts is None for one in history)

    def _with_farewells(
        self, history: History, service: int, left: list[int], reversioned: list[int]
    ) -> History:
        """Keeps what the next notice could have learnt from instances that leave, or leave their version."""
        deploys, conditions = self._deploys, self._world.policy.conditions
        if history[-1].never_heard:
            series = (
                one for signal in deploys.serving.signals for one in self._series(signal, left + reversioned)
            )
            history = deploys.serving.with_heard(history, series, math.inf, self._touched.reversioned)
        if not history[-1].had_reported and self._take_all_samples_along(service, left):
            history = (*history[:-1], replace(history[-1], had_reported=True))
        census, last_of = self._topology.census(service), defaultdict[str, list[int]](list)
        for slot in *left, *reversioned:
            version = self._touched.reversioned.get(slot, self._topology.instance_version(slot))
            if version is not None and version not in census:
                last_of[bounded(version)].append(slot)
        for version, slots in last_of.items():
            by_condition = {name: self._series(conditions[name].signal, slots) for name in deploys.shares}
            proofs, headcounts = deploys.survey(by_condition, (self._time, self._position), version)
            in_all = sum(count.total for count in self._touched.old_census.get(service, census).values())
            # If a rollback brings the version back later, this says nothing of it.
            found = (
                replace(one, came_by=self._time)
                for one in failures(proofs, headcounts, deploys.shares, in_all)
            )
            others = (one for one in history[-1].left_failing if one.version != version)
            left_failing = (*others, *found)[-VERSIONS_LEFT_MAX:]
            history = (*history[:-1], replace(history[-1], left_failing=left_failing))
        return history

    def _take_all_samples_along(self, service: int, left: list[int]) -> bool:
        """Whether some that leave have reported, and none that stays has."""
        serving, newest = self._deploys.serving, self._seen.newest
        leaving = (one for signal in serving.signals for one in self._series(signal, left))
        staying = serving.series_of(self._world.catalog.services[service])
        return not all(math.isnan(newest(one)) for one in leaving) and all(
            math.isnan(newest(one)) for one in staying
        )

    def _with_progress(self, history: History, service: int) -> History:
        topology, current = self._topology, history[-1]
        if any(notice.never_ready for notice in history):
            census, lists = topology.census(service), topology.lists_instances(service)
            history = tuple(
                replace(one, never_ready=False)
                if one.never_ready
                and (is_mostly_ready(census, one.version, one.version == current.version) or not lists)
                else one
                for one in history
            )
        rollout = topology.rollouts.get(service) if service in self._rollouts else None
        is_of_current = len(history) > 1 and bounded(topology.versions[service]) == current.version
        if rollout and is_of_current and (progress := min(rollout.progress, self._time)) > current.progress:
            history = (*history[:-1], replace(history[-1], progress=progress))
        return history

    def _with_unreadiness(self, history: History, service: int) -> History:
        """New instances are not ready at first either, so some that were must have ceased to be."""
        current, before = history[-1], self._touched.old_census.get(service)
        if before is None or not self._topology.lists_instances(service):
            return history
        now, was = (count_on(census, current.version) for census in (self._topology.census(service), before))
        if self._are_most_ready(service, current.version):
            since = math.inf
        elif now.ready < was.ready and not current.never_ready and self._is_fresh(current):
            since = min(current.unready_since, self._time)
        else:
            return history
        return (
            history
            if since == current.unready_since
            else (*history[:-1], replace(current, unready_since=since))
        )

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

    def _with_cut_short(self, history: History, service: int, left: list[int]) -> History:
        """A version whose instances never live for a whole run cannot fire, however bad their samples are."""
        current, conditions = history[-1], self._world.policy.conditions
        if not (self._topology.lists_instances(service) and (current.cut_short or self._is_fresh(current))):
            return history
        count = current.cut_short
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
        count *= self._is_fresh(current)
        are_many = count >= max(
            CUT_SHORT_MIN, count_on(self._topology.census(service), current.version).total
        )
        since = min(current.cut_short_since, self._time) if are_many else math.inf
        return (
            (*history[:-1], replace(current, cut_short=count, cut_short_since=since))
            if count or current.cut_short
            else history
        )

    def _with_lingering_errors(self, history: History, move: Move, reversioned: list[int]) -> History:
        """A failing instance may pass to the current version under the same name, as a StatefulSet's does,
        in one patch or in two. A recording rule goes on averaging the old pod's errors."""
        ids, version_of = self._world.catalog.instance_ids, self._topology.instance_version
        current = history[-1]
        new = [
            (
                ids[slot],
                bounded(self._touched.reversioned.get(slot, version_of(slot)) or ""),
                self._time + RULE_WINDOW_S,
            )
            for slot in (*move.left, *reversioned)
            if ids[slot] and any(self._fires_by_a_rule(slot, name) for name in self._deploys.shares)
        ]
        lingering = [*(one for notice in history for one in notice.lingering), *new]
        if not lingering:
            return history
        arrived = {
            ids[slot]
            for slot in (*move.joined, *reversioned)
            if bounded(version_of(slot) or "") == current.version
        }
        carried = (
            until for name, version, until in lingering if name in arrived and version != current.version
        )
        counts_from = max([current.counts_from, *(until for until in carried if until > self._time)])
        kept = tuple(one for one in (*current.lingering, *new) if one[2] > self._time)[-LINGERING_MAX:]
        return (*history[:-1], replace(current, counts_from=counts_from, lingering=kept))

    def _fires_by_a_rule(self, slot: int, condition: str) -> bool:
        series = self._series(self._world.policy.conditions[condition].signal, [slot])
        rows = self._seen.tables.by_condition[condition].rows_of(slot) if self._seen.firing(series) else ()
        return any(origin_of(int(row["variant"])) == Origin.RULE for row in rows)

    def _is_fresh(self, notice: Notice) -> bool:
        return (
            notice.sent_ts is not None
            and self._time - max(notice.ts, notice.progress) <= self._deploys.serving.window_s
        )

    # Its instances' series

    def _reset(self, move: Move, reversioned: list[int]) -> None:
        """Samples from before a deploy say nothing of it, also on an instance that joins afterwards."""
        history, position = self._seen.notices(move.service), self._position

        def version(listed: str | None) -> str:
            return history[-1].version if listed is None else bounded(listed)

        was, now = self._touched.reversioned, self._topology.instance_version
        passing = [slot for slot in reversioned if version(was[slot]) != version(now(slot))]
        for signal in self._deploys.serving.signals:
            for moment in resets(history)[-1:] if move.joined else ():
                self._deploys.reset(self._series(signal, move.joined), moment, position)
            if series := self._series(signal, passing):
                self._seen.reset(series, (self._time, position), position)

    def _pass_on_failures(self, move: Move) -> None:
        """An instance that leaves while firing counts as failing in the place of one that joins on the same
        version, until that has had enough samples for a run. Otherwise a service that keeps replacing its
        instances would never fail."""
        for signal, condition in (
            self._deploys.serving.condition_of.items() if move.left and move.joined else ()
        ):
            if failing := self._seen.firing(self._series(signal, move.left)):
                history, successors = self._seen.notices(move.service), defaultdict[str, list[int]](list)
                for joined in reversed(self._series(signal, move.joined)):
                    successors[listing(joined, self._world)[0] or history[-1].version].append(joined)
                for left in failing:
                    if waiting := successors.get(self._failing_version(left, condition, history)):
                        self._seen.inherit(left, waiting.pop(), self._position, self._time)

    def _failing_version(self, series: int, condition: str, history: History) -> str:
        """If its pods fail on several, the oldest of them."""
        listed, is_named = listing(series, self._world)
        pods = self._seen.pods(series, condition)
        fired = [pod.fired_ts for pod in pods if pod.state is State.FIRING and (is_named or pod.pod)]
        return listed or version_at(history, min(fired, default=math.inf))
