"""The changes that a run makes to its inventory, and the series that begin and end with them.

Nine changes in ten move an instance to another host. The rest add a service, a host or a tenant, or remove
one that was added, whose name is then used again. Half of the bad deploys have their instances moved one by
one while they fail, and some hosts fail as soon as they join.

Each subject belongs to one *lane*. A lane's changes must be made in order, and no two lanes depend on each
other. The draws are apart from the script's, so a seed has the same incidents with any churn or none.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterator
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from galewatch.lab.check.api import Host, Patch, Service, Tenant
from galewatch.lab.check.policy import Target
from galewatch.lab.fleet.script import Script
from galewatch.lab.fleet.series import QUIET_PERIOD_S, Signal

CHANGES_PER_LANE_S = 4
"""A lane waits for each answer, so it must be slow enough that a change seldom waits for the one before."""
JOINING_SHARE = 0.05
"""As many leave."""
JOINING: dict[Target, float] = {"service": 0.6, "host": 0.3, "tenant": 0.1}
STAYS_S = (30.0, 60.0)
FAILING_HOSTS_PER_INCIDENT = 0.02
"""Of those that join. Tied to the incidents, so that more churn does not mean more to decide."""
FIRST_SAMPLE_AFTER_S = 0.2
HOST_PERIOD_S = 1.0


class Change(NamedTuple):
    time_s: float
    patch: Patch


class Stint(NamedTuple):
    """A series for as long as it is in one place. Sample `k` is due at beat `phase + k * period`."""

    owner: int
    """The script's subject whose producer sends it."""
    signal: Signal
    subject: str
    host: str
    period: float
    phase: float
    start_s: float
    end_s: float
    bad: list[range]


class Churn:
    def __init__(self, script: Script) -> None:
        self.lanes: list[list[Change]] = []
        self.stints: list[Stint] = []
        self.moved_at: dict[int, float] = {}
        """When each of the script's own series first leaves its place."""
        self.failing_hosts: set[str] = set()
        self._script, workload = script, script.workload
        if not workload.changes_per_s:
            return
        self._random = Random(f"churn {workload.seed}")
        self._inventory = script.fleet.inventory()
        self._services = dict(zip(script.fleet.services, self._inventory.services, strict=True))
        self._latest: dict[int, int] = {}
        """For each series that has moved, its place among the stints."""
        count = math.ceil(workload.changes_per_s / workload.changes_per_patch / CHANGES_PER_LANE_S)
        count = min(count, len(self._services))
        rollouts: dict[int, list[tuple[float, int, int]]] = defaultdict(list)
        for incident in script.incidents:
            if incident.story == "bad deploy" and self._random.random() < 0.5:
                instances = range(len(self._services[incident.subject].hosts))
                rollouts[incident.subject % count] += [
                    (incident.start_s + self._random.uniform(0, 20), incident.subject, each)
                    for each in instances
                ]
        self.lanes = [list(self._lane(lane, count, sorted(rollouts[lane]))) for lane in range(count)]

    def _lane(self, lane: int, count: int, rollouts: list[tuple[float, int, int]]) -> Iterator[Change]:
        workload, random = self._script.workload, self._random
        services = [service for service in self._services if service % count == lane]
        leaving: list[tuple[float, Target, str]] = []
        unused: dict[Target, list[str]] = defaultdict(list)
        time_s = 0.0
        patches_per_s = workload.changes_per_s / workload.changes_per_patch / count
        while (time_s := time_s + random.expovariate(patches_per_s)) < workload.end_s:
            patch, moved = Patch(), dict[int, None]()
            for _ in range(workload.changes_per_patch):
                if leaving and leaving[0][0] <= time_s:
                    _, of, name = heapq.heappop(leaving)
                    patch.remove.of(of).append(name)
                elif random.random() < JOINING_SHARE:
                    (of,) = random.choices(list(JOINING), list(JOINING.values()))
                    name = unused[of].pop() if unused[of] else f"new-{of}-{len(self.stints)}"
                    heapq.heappush(leaving, (until_s := time_s + random.uniform(*STAYS_S), of, name))
                    self._join(patch, of, name, time_s, until_s)
                else:
                    if rollouts and rollouts[0][0] <= time_s:
                        _, service, instance = rollouts.pop(0)
                    else:
                        instance = random.randrange(
                            len(self._services[service := random.choice(services)].hosts)
                        )
                    self._move(service, instance, time_s)
                    moved[service] = None
            patch.services.extend(self._services[service] for service in moved)
            for of in JOINING:
                unused[of] += patch.remove.of(of)
            yield Change(time_s, patch)

    def _move(self, subject: int, instance: int, time_s: float) -> None:
        """The instance goes on as it was, in its new place: if it was failing, it still is."""
        series, service = self._script.series, self._services[subject]
        if (host := self._random.choice(self._inventory.hosts).id) in service.hosts:
            return
        hosts = [host if place == instance else old for place, old in enumerate(service.hosts)]
        self._services[subject] = replace(service, hosts=hosts)
        for signal in Signal.ERROR_RATE, Signal.LATENCY_MS:
            number = series.of(subject, signal)[instance]
            if (latest := self._latest.get(number)) is None:
                self.moved_at[number] = time_s
            else:
                self.stints[latest] = self.stints[latest]._replace(end_s=time_s)
            self._latest[number] = len(self.stints)
            rhythm, bad = (series.period[number], series.phase[number]), self._script.bad.get(number, [])
            start_s = time_s + FIRST_SAMPLE_AFTER_S
            self.stints.append(Stint(subject, signal, service.id, host, *rhythm, start_s, math.inf, bad))

    def _join(self, patch: Patch, of: Target, name: str, time_s: float, until_s: float) -> None:
        """A newcomer refers only to subjects that stay, and nothing refers to it."""
        random, workload = self._random, self._script.workload
        like = random.choice(self._script.fleet.services)
        start_s, period, bad = time_s + FIRST_SAMPLE_AFTER_S, HOST_PERIOD_S, list[range]()
        if of == "host":
            patch.hosts.append(Host(name, random.choice(self._inventory.hosts).rack))
            places = [(Signal.HW_ERRORS, "")]
            joining_per_s = workload.changes_per_s * JOINING_SHARE * JOINING[of]
            if random.random() * joining_per_s < FAILING_HOSTS_PER_INCIDENT * workload.incident_rate:
                bad.append(range(2**31))
                self.failing_hosts.add(name)
        elif of == "tenant":
            patch.tenants.append(Tenant(name))
            places = [(Signal.QUOTA_USED, "")]
        else:
            model, hosts = self._services[like], [host.id for host in random.sample(self._inventory.hosts, 2)]
            patch.services.append(Service(name, model.group, model.tenant, hosts, "v1"))
            places = [(signal, host) for signal in (Signal.ERROR_RATE, Signal.LATENCY_MS) for host in hosts]
            period = QUIET_PERIOD_S
        phase = float(self._script.series.pace.beats(start_s))
        self.stints += [
            Stint(like, signal, name, host, period, phase, start_s, until_s, bad) for signal, host in places
        ]
