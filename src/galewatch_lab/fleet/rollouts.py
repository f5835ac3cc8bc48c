"""Rollouts, which replace a service's named instances a few at a time.

A service has at most one in a run. Every new instance goes to a host of its own, and reports at the pace of
the one whose *place* it takes. So the same incidents can be told to a cluster that knows only hosts.
"""

import math
from dataclasses import dataclass
from random import Random

from galewatch_lab.check.api import Instance, Service
from galewatch_lab.fleet.inventory import Fleet

FIRST_STEP_AFTER_S = 0.3
"""After the deploy's notice."""
STEP_GAP_S = (1.0, 4.0)


@dataclass
class Pod:
    id: str
    place: int
    host: int
    version: int
    start_s: float = 0.0
    end_s: float = math.inf
    ready: bool = True
    """One that is not never comes up, and sends nothing."""
    fails_s: tuple[float, float] | None = None


class Rollout:
    def __init__(self, fleet: Fleet, service: int, random: Random) -> None:
        self._fleet, self._service, self._random = fleet, service, random
        self.first_version = version = int(fleet.version_of[service - fleet.services.start])
        hosts = fleet.instance_host[fleet.instances(service)].tolist()
        self._used = set(hosts)
        self.width = len(hosts)
        self.pods = [Pod(fleet.instance_id(service, at), at, host, version) for at, host in enumerate(hosts)]
        """The first `width` are those of the inventory."""
        self.deploys: list[tuple[float, int]] = []
        self.restored = [self._pod(place, -1, math.inf, f"back-{place}") for place in range(self.width)]
        """They replace all others if the service is rolled back."""
        self.right: tuple[str, str] | None = None
        """The `from` and `to` of the one rollback that is right, if any is."""

    def _pod(self, place: int, version: int, start_s: float, suffix: int | str, ready: bool = True) -> Pod:
        if len(self._used) == len(self._fleet.hosts):  # Only in a tiny fleet.
            self._used = {pod.host for pod in self.pods if pod.end_s == math.inf}
        while (host := self._random.choice(self._fleet.hosts)) in self._used:
            if len(self._used) == len(self._fleet.hosts):
                break
        self._used.add(host)
        return Pod(self._fleet.instance_id(self._service, suffix), place, host, version, start_s, ready=ready)

    def deploy(self, time_s: float, version: int | None = None) -> float:
        """Of a new version, unless one is given. Returns when its first instances come."""
        self.deploys.append((time_s, version or self.first_version + len(self.deploys) + 1))
        return time_s + FIRST_STEP_AFTER_S

    def add(self, time_s: float, places: list[int], ready: bool = True) -> list[Pod]:
        """Instances of the latest version. Ready ones replace all in their places. Others only join."""
        for pod in self.pods if ready else ():
            if pod.place in places:
                pod.end_s = min(pod.end_s, time_s)
        version, count = self.deploys[-1][1], len(self.pods)
        new = [self._pod(place, version, time_s, count + n, ready) for n, place in enumerate(places)]
        self.pods += new
        return new

    def roll(self, time_s: float, steps: int | None = None) -> list[Pod]:
        """Replaces those that are behind, a quarter at a time and two at least. Returns the new ones."""
        version, size = self.deploys[-1][1], max(2, math.ceil(self.width / 4))
        behind = sorted({pod.place for pod in self.pods if pod.end_s == math.inf and pod.version != version})
        new: list[Pod] = []
        for first in range(0, len(behind), size)[:steps]:
            new += self.add(time_s, behind[first : first + size])
            time_s += self._random.uniform(*STEP_GAP_S)
        return new

    def steps(self, service: Service) -> list[tuple[float, Service]]:
        """The service as each step leaves it."""
        steps = []
        for time_s in sorted({pod.start_s for pod in self.pods[self.width :]}):
            _, version = max(deploy for deploy in self.deploys if deploy[0] <= time_s)
            running = [
                Instance(pod.id, self._fleet.names[pod.host], f"v{pod.version}", pod.ready)
                for pod in self.pods
                if pod.start_s <= time_s < pod.end_s
            ]
            steps.append((time_s, self._fleet.running(service, f"v{version}", running)))
        return steps

    def rolled_back(self, service: Service, version: str) -> Service:
        running = [Instance(pod.id, self._fleet.names[pod.host], version) for pod in self.restored]
        return self._fleet.running(service, version, running)
