"""Whether a version has ever served. A rollback passes over one that has not, which may not even start.

It has not if most listed instances were never ready on it, or if the service had reported before its deploy
and no sample speaks of it. Healthy samples are not announced, so that is asked of the series only when the
next version comes, or when an instance is about to take the answer with it.
"""

from __future__ import annotations

import math
from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING

from msgspec.structs import replace

from galewatch.evidence.census import listing
from galewatch.evidence.conditions import Reading
from galewatch.evidence.releases import History, bounded, version_at
from galewatch.policy.topology import Census, Count

if TYPE_CHECKING:
    from galewatch.evidence.observations import Observations


def is_mostly_ready(census: Census, version: str, is_current: bool) -> bool:
    """Instances with no listed version are on the current one."""
    ready = sum(
        count.ready for its, count in census.items() if (bounded(its) == version if its else is_current)
    )
    return 2 * ready > sum(count.total for count in census.values())


def count_on(census: Census, current: str) -> Count:
    its = [count for version, count in census.items() if not version or bounded(version) == current]
    return Count(sum(count.total for count in its), sum(count.ready for count in its))


class Serving:
    def __init__(self, seen: Observations) -> None:
        self._seen, self._world, policy = seen, seen.world, seen.world.policy
        self.signals = [
            name
            for name, one in policy.signals.items()
            if one.role == "sample" and one.of in ("instance", "service")
        ]
        """Those whose samples speak of a version."""
        self.condition_of = {
            one.signal: name for name, one in policy.conditions.items() if one.signal in self.signals
        }
        """For each that has one: some condition, by which its pods can be read."""
        rollbacks = [action for action in policy.actions.values() if action.reverts_deploy_within_s]
        self.window_s = max((action.reverts_deploy_within_s or 0 for action in rollbacks), default=0)

    def series_of(self, service: str) -> Iterator[int]:
        return (
            one for signal in self.signals for one in self._world.series_about(signal, "service", service)
        )

    def is_unready(self, service: str, version: str) -> bool:
        """Whether it lists its instances, and at most half are ready on the version that it is now given."""
        topology = self._world.topology
        slot = topology.targets["service"][service]
        return topology.lists_instances(slot) and not is_mostly_ready(topology.census(slot), version, True)

    def had_reported(self, service: str, ts: float) -> bool:
        return any(
            self._seen.newest(series) < ts or any(-math.inf < pod.born < ts for pod in self._pods(series))
            for series in self.series_of(service)
        )

    def with_heard(
        self, history: History, series: Iterable[int], until: float, was: Mapping[int, str | None] = {}
    ) -> History:
        """Records it, if one of the series had a sample before `until` that speaks of the newest version.

        `was` has the versions that some instances were listed with until a moment ago.
        """
        version = history[-1].version
        deployed = next((one.ts for one in history if one.version == version and one.never_heard), None)
        if deployed is None or not any(self._speaks(one, history, deployed, until, was) for one in series):
            return history
        return tuple(replace(one, never_heard=False) if one.version == version else one for one in history)

    def _speaks(
        self, series: int, history: History, deployed: float, until: float, was: Mapping[int, str | None]
    ) -> bool:
        if not self._seen.newest(series) >= deployed:
            return False
        (listed, is_named), version = listing(series, self._world), history[-1].version
        if is_named and (slot := self._world.instance_of(series)) in was:
            listed = (old := was[slot]) and bounded(old)
        if listed is not None:
            return listed == version

        def is_on_another(pod: Reading) -> bool:
            keeps_version = (is_named or pod.pod != 0) and pod.fired_ts < math.inf
            return keeps_version and version_at(history, pod.fired_ts) != version

        pods = [pod for pod in self._pods(series) if pod.heard >= deployed]
        return not pods or any(min(pod.resumed, pod.heard) < until and not is_on_another(pod) for pod in pods)

    def _pods(self, series: int) -> list[Reading]:
        condition = self.condition_of.get(self._world.signal_of(series) or "")
        return self._seen.pods(series, condition) if condition else []
