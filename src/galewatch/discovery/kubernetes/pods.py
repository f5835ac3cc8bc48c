"""Turns one workload's pods into its service's instances. No IO.

A pod that ends while it fails counts against its successor, so that a deploy whose pods keep being replaced
is still rolled back. The gate pairs the two only within one patch, and Kubernetes deletes one pod before it
binds the next. So while the workload is short of pods, one that ended on its present version stays listed as
not ready, until its successor is listed. It has no address meanwhile, since any other pod may be given that.
"""

import sys
from collections import Counter
from collections.abc import Container, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.discovery.kubernetes import objects
from galewatch.discovery.kubernetes.release import Census, WorkloadRelease
from galewatch.discovery.source import ALIASES_MAX
from galewatch.policy.inventory import Instance

SUCCESSOR_WAIT_S = 20.0
"""Scheduling takes far less. A pod that waits for a new node is not waited for."""


class Pod(NamedTuple):
    workload: objects.WorkloadKey
    revision: str
    node: str
    ready: bool
    aliases: tuple[str, ...]
    images: str

    @classmethod
    def of(cls, found: objects.PodObject) -> "Pod | None":
        """None if it is no instance."""
        if not (origin := found.origin):
            return None
        (kind, name), revision = origin
        kind, name, revision, node = map(sys.intern, (kind, name, revision, found.spec.node_name))
        aliases = tuple(found.addresses[:ALIASES_MAX])
        return cls((kind, name), revision, node, found.status.is_ready, aliases, sys.intern(found.images))


class Instances:
    def __init__(self) -> None:
        self.by_id: dict[str, Instance] = {}
        self.census: Census = Counter()
        """Of those that have not ended."""
        self.ended: dict[str, float] = {}
        """Those that wait for a successor, oldest first, and until when."""
        self._made_from: tuple[str, Mapping[str, str], Mapping[tuple[str, str], str]] | None = None

    def update(
        self,
        kind: str,
        pods: Mapping[str, Pod],
        touched: set[str],
        release: WorkloadRelease,
        hosts: Container[str],
        now: float,
    ) -> int:
        """Works the `touched` ids out again, and adds any others that it must.

        Returns how many have joined on the present version. `release_ended` must follow.
        """
        if self._made_from != (made_from := (kind, release.versions, release.replaced)):
            self._made_from, self.census = made_from, +self.census
            touched.update(pods, self.by_id)
        touched.update(self.ended)
        joined = 0
        for name in sorted(touched):
            old, pod = self.by_id.pop(name, None), pods.get(name)
            if old and name not in self.ended:
                self.census[old.version, old.ready] -= 1
            if pod and pod.node in hosts:
                # It has no version for a moment, if it is heard of before its revision.
                version = release.replaced.get((pod.revision, pod.images), release.versions.get(pod.revision))
                self.by_id[name] = Instance(name, pod.node, version, pod.ready, pod.aliases)
                self.census[version, pod.ready] += 1
                self.ended.pop(name, None)
                joined += old is None and version == release.version
            elif old and old.version == release.version and old.host in hosts:
                self.by_id[name] = replace(old, ready=False, aliases=())
                self.ended.setdefault(name, now + SUCCESSOR_WAIT_S)
            else:
                self.ended.pop(name, None)
        return joined

    def release_ended(self, joined: int, replicas: int, now: float) -> None:
        """Lets those go that have a successor, that will get none, or that have waited long enough."""
        awaited = min(len(self.ended) - joined, replicas - self.census.total())
        for count, (name, until) in enumerate(reversed(list(self.ended.items()))):
            if count >= awaited or until <= now:
                del self.ended[name], self.by_id[name]
