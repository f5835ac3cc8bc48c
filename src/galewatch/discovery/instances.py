"""Which instances a service has, and which of them serve, by one list of Prometheus's targets. No IO.

    the list                                the instance
    has a target of it that is up           is ready
    has one that is not yet scraped         stays as it was
    has only failing targets, or a probe    is not ready
    lacks it                                stays, as not ready, until the list shows it to be gone

If that leaves none ready, the list may be at fault. Those that were ready stay so, but no other becomes so,
and the service is *unconfirmed*: the gate then keeps all its hosts, and pages for its deploy. So no guess
made here can cost a service its last host, or hide a bad deploy.

An instance that is not ready only because it is lacking or unscraped may be serving. Its service is then *in
doubt*: the gate counts on that instance for no other host's drain, and guards its own host as if it served.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Collection, Hashable, Mapping, Sequence
from typing import NamedTuple

from galewatch.discovery.source import UNLISTED_S
from galewatch.discovery.targets import ScrapeTarget
from galewatch.ingest.subjects import first
from galewatch.policy.inventory import Instance
from galewatch.policy.schema import Labels

Placed = list[tuple[str, ScrapeTarget]]
"""Targets, each with its host."""
REPLACED_S = 30.0
"""How long a list that has an instance's peers or successors may be taken to be late with that one."""


class Seen(NamedTuple):
    """What a follower remembers of an instance."""

    jobs: set[str]
    came_at: float = -math.inf
    """When it joined others, if it has been in sight ever since. So Prometheus has not restarted."""


class RollCall(NamedTuple):
    instances: tuple[Instance, ...]
    is_unconfirmed: bool
    """None of them is seen to serve, but some may."""
    is_in_doubt: bool
    """Some that are not ready may be serving."""


class ServiceTargets:
    """One service's targets by instance. With no pods, each host is one. A pod has a target for each port."""

    def __init__(self, placed: Placed, names: Labels, has_pods: bool) -> None:
        self.hosts: dict[str, str] = {}
        self.has_pods = has_pods
        self.own, self.probes = (
            defaultdict[str, list[ScrapeTarget]](list),
            defaultdict[str, list[ScrapeTarget]](list),
        )
        for host, target in placed:
            if name := instance_of(target, host, names, has_pods):
                self.hosts[name] = min(host, self.hosts.get(name, host))
                (self.probes if target.is_probe else self.own)[name].append(target)


def instance_of(target: ScrapeTarget, host: str, names: Labels, has_pods: bool) -> str | None:
    """The id of a target's instance. A probe that names no pod is of none, if its service has pods."""
    labels = target.labels
    if pod := first(names.pod, labels):
        return "/".join(filter(None, [first(names.namespace, labels), pod]))
    if has_pods and target.is_probe:
        return None
    return (has_pods and first(names.address, labels)) or host


class Roll:
    """A service's instances after one list. `is_awaited` notes a gap, and says if it is still short.

    `short_jobs` are those that lack targets which only an earlier follower saw.
    """

    def __init__(
        self,
        listing: ServiceTargets,
        logged: Mapping[str, Instance],
        before: Mapping[str, Seen],
        is_awaited: Callable[[Hashable, float], bool],
        short_jobs: Collection[str],
        now: float,
    ) -> None:
        self._short_jobs = short_jobs
        hosts = self._hosts = listing.hosts
        self._logged = {name: one for name, one in logged.items() if hosts.get(name, one.host) == one.host}
        self._were_ready = {name: one.ready for name, one in self._logged.items()}
        self._before, self._is_awaited, self._now = before, is_awaited, now
        # A probe's target is up even if what it probes is dead. It counts only where there is no other.
        self._targets = listing.own or {
            name: its
            for name, its in listing.probes.items()
            if self._were_ready.get(name, True) or not is_awaited(("own target", name), UNLISTED_S)
        }
        self.seen = {name: self._seen(name, its) for name, its in self._targets.items()}
        """For the next list's `before`, once `call` has been called."""

    def call(self, keeps_lacking: bool, was_confirmed: bool, was_in_doubt: bool) -> RollCall:
        targets, hosts, lacking = self._targets, dict(self._hosts), self._lacking() if keeps_lacking else []
        ready = ready_among(targets, self._were_ready) or {one.id for one in lacking if one.ready}
        ready = ready or set(targets or hosts)
        confirmed = {name for name in ready if self._is_confirmed(name, was_confirmed)}
        ready = confirmed or ready
        room = max(0, len(self._logged) - len(hosts.keys() | ready))  # Newcomers take the others' places.
        others = [one for one in lacking if one.id not in ready and one.id not in hosts][:room]
        hosts.update((one.id, one.host) for one in [*others, *(one for one in lacking if one.id in ready)])
        # A failed scrape may be Prometheus's fault, but a pod that Kubernetes holds back does not serve.
        ready -= {
            name
            for name, its in targets.items()
            if all(one.discovered_labels.pod_ready == "false" for one in its)
        }
        served = {name for name in ready if confirmed or self._were_ready.get(name)}
        instances = tuple(Instance(name, hosts[name], ready=name in served) for name in sorted(hosts))
        is_in_doubt = any(
            (was_in_doubt or self._were_ready.get(name)) and self._may_serve(name)
            for name in hosts.keys() - served
        )
        return RollCall(instances, bool(ready) and not confirmed, is_in_doubt)

    def _may_serve(self, name: str) -> bool:
        """Says whether the list leaves that open: it lacks the instance, or has yet to scrape it."""
        return name not in self._targets or any(target.serves is None for target in self._targets[name])

    def _is_confirmed(self, name: str, was_confirmed: bool) -> bool:
        """A guess does not become a certainty because Prometheus has forgotten a target's health."""
        stands = was_confirmed and self._were_ready.get(name, False)
        return any(
            one.serves or one.discovered_labels.pod_ready == "true" or (stands and one.serves is None)
            for one in self._targets.get(name, ())
        )

    def _seen(self, name: str, targets: list[ScrapeTarget]) -> Seen:
        jobs = {one.job for one in targets}
        if name not in self._logged:
            return Seen(jobs, self._now if self._logged else -math.inf)
        was_forgotten = self._were_ready[name] and not all(one.is_scraped for one in targets)
        return Seen(jobs) if was_forgotten else self._before.get(name, Seen(jobs))._replace(jobs=jobs)

    def _lacking(self) -> list[Instance]:
        """The instances that the list lacks, and does not show to be gone.

        It shows that by giving others from their job, or successors for them all. Kubernetes gives a
        workload's pods together. Another job may be partial, but not for long.
        """
        targets, logged = self._targets, self._logged
        if not (missing := sorted(logged.keys() - targets.keys())):
            return []
        scraped = [one for its in targets.values() for one in its if one.is_scraped]
        answered = {one.job for one in scraped}
        in_kubernetes = any(one.discovered_labels.pod_ready for one in scraped)
        # A new follower knows no old job. Instances that come just as these go are of theirs.
        # Failing that, it is among the jobs that have shrunk.
        came = {job for name in targets.keys() - logged.keys() for job in self.seen[name].jobs}
        are_succeeded, lacking = self._successors() >= len(missing), []
        for name in missing:
            jobs = (self._before.get(name) or Seen(came)).jobs or came or set(self._short_jobs)
            self.seen[name] = Seen(jobs)
            is_shown_gone = (in_kubernetes and jobs <= answered) or (
                (are_succeeded or set() < jobs <= answered)
                and not self._is_awaited(("successors", name), REPLACED_S)
            )
            if self._is_awaited(("instance", name), UNLISTED_S) and not is_shown_gone:
                lacking.append(logged[name])
        return lacking

    def _successors(self) -> int:
        """How many have lately come, and serve."""
        return sum(
            self._now - self.seen[name].came_at < UNLISTED_S and any(one.serves for one in its)
            for name, its in self._targets.items()
        )


def ready_among(listed: Mapping[str, Sequence[ScrapeTarget]], logged: Mapping[str, bool]) -> set[str]:
    """Those with a target that serves, and those that were ready and have one whose health is unknown.

    If that leaves none, the scrapes are the likelier fault. Those that were ready stay so, or else all count.
    """
    were_ready = {name for name, is_ready in logged.items() if is_ready}
    serving = {
        name
        for name, targets in listed.items()
        if not targets or any(name in were_ready if one.serves is None else one.serves for one in targets)
    }
    return serving or (were_ready.intersection(listed) if were_ready else set(listed))
