"""The changes that a run makes to its inventory, and the series that begin and end with them.

Nine changes in ten move an instance to another host. The rest add a service, a host or a tenant, or remove
one that was added, whose name is then used again. Half of the bad deploys have their instances moved one by
one while they fail, and some hosts fail as soon as they join. The steps of the script's rollouts
come on top of these.

Each subject belongs to one *lane*. A lane's changes must be made in order, and no two lanes depend on each
other. The draws are apart from the script's, so a seed has the same incidents with any churn or none.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property, lru_cache
from random import Random
from typing import NamedTuple

import numpy as np

from galewatch_lab.check.api import Host, Instance, Patch, Service, Tenant
from galewatch_lab.check.fleet import instances_of
from galewatch_lab.check.policy import Target
from galewatch_lab.fleet.rollouts import Pod
from galewatch_lab.fleet.script import FIRST_SAMPLE_AFTER_S, Script
from galewatch_lab.fleet.series import QUIET_PERIOD_S, Signal
from galewatch_lab.fleet.workload import Ints

CHANGES_PER_LANE_S = 4
"""A lane waits for each answer, so it must be slow enough that a change seldom waits for the one before."""
JOINING_SHARE = 0.05
"""As many leave."""
JOINING: dict[Target, float] = {"service": 0.6, "host": 0.3, "tenant": 0.1}
STAYS_S = (30.0, 60.0)
FAILING_HOSTS_PER_INCIDENT = 0.02
"""Of those that join. Tied to the incidents, so that more churn does not mean more to decide."""
ROLLOUT_LANES = 25
"""For each unit of scale: enough for a storm's."""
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
    instance: str = ""
    like: int = -1
    """The script's series whose place it takes, and so its part in outages."""


class Churn:
    def __init__(self, script: Script) -> None:
        self.lanes: list[list[Change]] = []
        self.stints: list[Stint] = []
        self.moved_at: dict[int, float] = {}
        """When each of the script's own series first leaves its place."""
        self.failing_hosts: set[str] = set()
        self._script, workload = script, script.workload
        self._lane_of: dict[int, int] = {}
        """Of each service that has a rollout."""
        if not (workload.changes_per_s or script.rollouts):
            return
        self._random = Random(f"churn {workload.seed}")
        self._inventory = script.fleet.inventory()
        self._services = dict(zip(script.fleet.services, self._inventory.services, strict=True))
        self._rolling = {subject: self._services.pop(subject) for subject in script.rollouts}
        for outage in script.outages.all:
            for service in outage.exposed if outage.kind in ("hosts", "rack") else ():
                self._services.pop(
                    service, None
                )  # An instance that moved would take its place's errors along.
        self._latest: dict[int, int] = {}
        """For each series that has moved, its place among the stints."""
        self._owners: dict[str, int] = {}
        """For each name that has joined, the subject whose producer sends its events whenever it is used."""
        if workload.changes_per_s and self._services:
            self._add_changes()
        self._add_rollouts()

    @staticmethod
    @lru_cache(maxsize=1)
    def of(script: Script) -> "Churn":
        return Churn(script)

    @cached_property
    def stint_owners(self) -> Ints:
        return np.array([stint.owner for stint in self.stints], np.int64)

    def rollback(self, service: int, version: str) -> tuple[int, Patch]:
        """The lane and the patch that put a service which has a rollout back on that version."""
        restored = self._script.rollouts[service].rolled_back(self._rolling[service], version)
        return self._lane_of[service], Patch(services=[restored])

    def _add_rollouts(self) -> None:
        script, first = self._script, len(self.lanes)
        count = min(len(script.rollouts), math.ceil(ROLLOUT_LANES * script.workload.scale))
        self.lanes += [[] for _ in range(count)]
        for number, (service, rollout) in enumerate(script.rollouts.items()):
            lane = self._lane_of[service] = first + number % count
            self.lanes[lane] += [
                Change(time_s, Patch(services=[step]))
                for time_s, step in rollout.steps(self._rolling[service])
                if time_s < script.workload.end_s
            ]
            for signal in Signal.ERROR_RATE, Signal.LATENCY_MS:
                numbers = script.series.of(service, signal)
                self.moved_at.update(zip(numbers, (pod.end_s for pod in rollout.pods), strict=False))
                new = [pod for pod in rollout.pods[rollout.width :] + rollout.restored if pod.ready]
                self.stints += [self._stint_of(service, pod, signal, numbers[pod.place]) for pod in new]
        for changes in self.lanes[first:]:
            changes.sort(key=lambda change: change.time_s)

    def _stint_of(self, service: int, pod: Pod, signal: Signal, like: int) -> Stint:
        series, names = self._script.series, self._script.fleet.names
        fails_s = pod.fails_s if signal is Signal.ERROR_RATE else None
        bad = [range(*(series.sample_after(like, time_s) for time_s in fails_s))] if fails_s else []
        rhythm, span = (
            (series.period[like], series.phase[like]),
            (pod.start_s + FIRST_SAMPLE_AFTER_S, pod.end_s),
        )
        return Stint(service, signal, names[service], names[pod.host], *rhythm, *span, bad, pod.id, like)

    def _add_changes(self) -> None:
        script, workload = self._script, self._script.workload
        count = math.ceil(workload.changes_per_s / workload.changes_per_patch / CHANGES_PER_LANE_S)
        count = min(count, len(self._services))
        rollouts: dict[int, list[tuple[float, int, int]]] = defaultdict(list)
        for incident in script.incidents:
            if (
                incident.story == "bad deploy"
                and self._random.random() < 0.5
                and incident.subject in self._services
            ):
                instances = range(len(self._services[incident.subject].hosts))
                rollouts[incident.subject % count] += [
                    (incident.start_s + self._random.uniform(0, 20), incident.subject, each)
                    for each in instances
                ]
        services: list[list[int]] = [[] for _ in range(count)]
        for service in self._services:
            services[service % count].append(service)
        self.lanes = [list(self._lane(own, count, sorted(rollouts[at]))) for at, own in enumerate(services)]

    def _lane(
        self, services: list[int], count: int, rollouts: list[tuple[float, int, int]]
    ) -> Iterator[Change]:
        workload, random = self._script.workload, self._random
        if not services:
            return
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
        id_ = self._script.fleet.instance_id(subject, f"moved-{len(self.stints)}")
        instances = list(instances_of(service).values())
        instances[instance] = Instance(id_, host, service.version)
        self._services[subject] = self._script.fleet.running(service, service.version, instances)
        for signal in Signal.ERROR_RATE, Signal.LATENCY_MS:
            number = series.of(subject, signal)[instance]
            if (latest := self._latest.get(number)) is None:
                self.moved_at[number] = time_s
            else:
                self.stints[latest] = self.stints[latest]._replace(end_s=time_s)
            self._latest[number] = len(self.stints)
            rhythm, bad = (series.period[number], series.phase[number]), self._script.bad.get(number, [])
            start_s = time_s + FIRST_SAMPLE_AFTER_S
            self.stints.append(
                Stint(subject, signal, service.id, host, *rhythm, start_s, math.inf, bad, id_, number)
            )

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
            model = self._inventory.services[like - self._script.fleet.services.start]
            hosts = [host.id for host in random.sample(self._inventory.hosts, 2)]
            patch.services.append(Service(name, model.group, model.tenant, hosts, "v1"))
            places = [(signal, host) for signal in (Signal.ERROR_RATE, Signal.LATENCY_MS) for host in hosts]
            period = QUIET_PERIOD_S
        phase = float(self._script.series.pace.beats(start_s))
        owner = self._owners.setdefault(name, like)
        self.stints += [
            Stint(owner, signal, name, host, period, phase, start_s, until_s, bad) for signal, host in places
        ]
