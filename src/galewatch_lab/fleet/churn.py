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
from itertools import filterfalse
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from galewatch_lab.check.api import Host, Instance, Patch, Service, Tenant
from galewatch_lab.check.fleet import instances_of
from galewatch_lab.check.policy import Target
from galewatch_lab.fleet.rollouts import Pod
from galewatch_lab.fleet.script import FIRST_SAMPLE_AFTER_S, Script
from galewatch_lab.fleet.series import QUIET_PERIOD_S, Signal
from galewatch_lab.fleet.workload import Ints

JOINING_SHARE = 0.05
"""As many leave."""
JOINING: dict[Target, float] = {"service": 0.6, "host": 0.3, "tenant": 0.1}
STAYS_S = (30.0, 60.0)
FAILING_HOSTS_PER_INCIDENT = 0.02
"""Of those that join. Tied to the incidents, so that more churn does not mean more to decide."""
ROLLOUT_LANES = 25
"""For each unit of scale: enough for a storm's."""
HOST_PERIOD_S = 1.0
_NEVER_BAD: list[range] = []


class Change(NamedTuple):
    time_s: float
    patch: Patch


class _Move(NamedTuple):
    subject: int
    place: int
    host: int | None
    """None if the service already had an instance on the host that was drawn. It is then given unchanged."""
    instance: str


class _Draft(NamedTuple):
    """A change whose patch is yet to be written."""

    time_s: float
    moves: tuple[_Move, ...]
    rest: Patch | None
    """Those that join or leave."""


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
        self._drafts: list[list[_Draft]] = []
        self._rollout_lanes: list[list[int]] = []
        """The services of each. They follow the lanes of `_drafts`."""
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
        self._fixed = set(script.rollouts)
        """The services whose instances stay. In an outage, one that moved would take its errors along."""
        for outage in script.outages.all:
            self._fixed.update(outage.exposed if outage.kind in ("hosts", "rack") else ())
        self._hosts: dict[int, list[int]] = {}
        """Of each service that has been drawn for a move, as they now are."""
        self._latest: dict[int, int] = {}
        """For each series that has moved, its place among the stints."""
        self._owners: dict[str, int] = {}
        """For each name that has joined, the subject whose producer sends its events whenever it is used."""
        if workload.changes_per_s and len(self._fixed) < len(script.fleet.services):
            self._add_changes()
        self._add_rollouts()

    @staticmethod
    @lru_cache(maxsize=1)
    def of(script: Script) -> "Churn":
        return Churn(script)

    @property
    def lane_count(self) -> int:
        return len(self._drafts) + len(self._rollout_lanes)

    @cached_property
    def lanes(self) -> list[list[Change]]:
        return list(map(self.lane, range(self.lane_count)))

    def lane(self, number: int) -> list[Change]:
        """Writes one lane's patches. Each of several load machines needs only its own."""
        script, fleet = self._script, self._script.fleet
        if number >= len(self._drafts):
            changes = (
                Change(time_s, Patch(services=[step]))
                for service in self._rollout_lanes[number - len(self._drafts)]
                for time_s, step in script.rollouts[service].steps(fleet.service(service))
                if time_s < script.workload.end_s
            )
            return sorted(changes, key=lambda change: change.time_s)
        services: dict[int, Service] = {}

        def written(draft: _Draft) -> Change:
            for subject, place, host, id_ in draft.moves:
                service = services[subject] = services.get(subject) or fleet.service(subject)
                if host is not None:
                    instances = list(instances_of(service).values())
                    instances[place] = Instance(id_, fleet.names[host], service.version)
                    services[subject] = fleet.running(service, service.version, instances)
            moved = [services[subject] for subject in dict.fromkeys(move.subject for move in draft.moves)]
            rest = draft.rest or Patch()
            return Change(draft.time_s, replace(rest, services=rest.services + moved))

        return list(map(written, self._drafts[number]))

    @cached_property
    def stint_owners(self) -> Ints:
        return np.array([stint.owner for stint in self.stints], np.int64)

    def rollback(self, service: int, version: str) -> tuple[int, Patch]:
        """The lane and the patch that put a service which has a rollout back on that version."""
        restored = self._script.rollouts[service].rolled_back(self._script.fleet.service(service), version)
        return self._lane_of[service], Patch(services=[restored])

    def _add_rollouts(self) -> None:
        script, first = self._script, len(self._drafts)
        count = min(len(script.rollouts), math.ceil(ROLLOUT_LANES * script.workload.scale))
        rolling = list(script.rollouts)
        self._rollout_lanes = [rolling[number::count] for number in range(count)]
        for number, (service, rollout) in enumerate(script.rollouts.items()):
            self._lane_of[service] = first + number % count
            for signal in Signal.ERROR_RATE, Signal.LATENCY_MS:
                numbers = script.series.of(service, signal)
                self.moved_at.update(zip(numbers, (pod.end_s for pod in rollout.pods), strict=False))
                new = [pod for pod in rollout.pods[rollout.width :] + rollout.restored if pod.ready]
                self.stints += [self._stint_of(service, pod, signal, numbers[pod.place]) for pod in new]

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
        count = math.ceil(workload.changes_per_s / workload.changes_per_patch / workload.patches_per_lane_s)
        count = min(count, len(script.fleet.services) - len(self._fixed))
        rollouts: dict[int, list[tuple[float, int, int]]] = defaultdict(list)
        for incident in script.incidents:
            if (
                incident.story == "bad deploy"
                and self._random.random() < 0.5
                and incident.subject not in self._fixed
            ):
                instances = range(len(script.fleet.instances(incident.subject)))
                rollouts[incident.subject % count] += [
                    (incident.start_s + self._random.uniform(0, 20), incident.subject, each)
                    for each in instances
                ]
        services: list[list[int]] = [[] for _ in range(count)]
        for service in filterfalse(self._fixed.__contains__, script.fleet.services):
            services[service % count].append(service)
        self._drafts = [
            list(self._draft(own, count, sorted(rollouts[at]))) for at, own in enumerate(services)
        ]

    def _draft(
        self, services: list[int], count: int, rollouts: list[tuple[float, int, int]]
    ) -> Iterator[_Draft]:
        workload, random = self._script.workload, self._random
        if not services:
            return
        leaving: list[tuple[float, Target, str]] = []
        unused: dict[Target, list[str]] = defaultdict(list)
        time_s = 0.0
        patches_per_s = workload.changes_per_s / workload.changes_per_patch / count
        while (time_s := time_s + random.expovariate(patches_per_s)) < workload.end_s:
            patch, moves = Patch(), list[_Move]()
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
                        instance = random.randrange(len(self._hosts_of(service := random.choice(services))))
                    moves.append(self._move(service, instance, time_s))
            only_moves = len(moves) == workload.changes_per_patch
            for of in () if only_moves else JOINING:
                unused[of] += patch.remove.of(of)
            yield _Draft(time_s, tuple(moves), None if only_moves else patch)

    def _hosts_of(self, service: int) -> list[int]:
        if service not in self._hosts:
            self._hosts[service] = self._script.fleet.hosts_of(service)
        return self._hosts[service]

    def _move(self, subject: int, instance: int, time_s: float) -> _Move:
        """The instance goes on as it was, in its new place: if it was failing, it still is."""
        series, fleet, hosts = self._script.series, self._script.fleet, self._hosts_of(subject)
        if (host := self._random.choice(fleet.hosts)) in hosts:
            return _Move(subject, instance, None, "")
        id_, hosts[instance] = fleet.instance_id(subject, f"moved-{len(self.stints)}"), host
        first, start_s = series.of(subject)[instance], time_s + FIRST_SAMPLE_AFTER_S
        place = fleet.names[subject], fleet.names[host]
        for signal, number in (
            (Signal.ERROR_RATE, first),
            (Signal.LATENCY_MS, first + len(fleet.instance_host)),
        ):
            if (latest := self._latest.get(number)) is None:
                self.moved_at[number] = time_s
            else:
                self.stints[latest] = self.stints[latest]._replace(end_s=time_s)
            self._latest[number] = len(self.stints)
            rhythm = series.period.item(number), series.phase.item(number)
            bad = self._script.bad.get(number, _NEVER_BAD)
            self.stints.append(Stint(subject, signal, *place, *rhythm, start_s, math.inf, bad, id_, number))
        return _Move(subject, instance, host, id_)

    def _join(self, patch: Patch, of: Target, name: str, time_s: float, until_s: float) -> None:
        """A newcomer refers only to subjects that stay, and nothing refers to it."""
        random, workload, fleet = self._random, self._script.workload, self._script.fleet
        like = random.choice(self._script.fleet.services)
        start_s, period, bad = time_s + FIRST_SAMPLE_AFTER_S, HOST_PERIOD_S, list[range]()
        if of == "host":
            patch.hosts.append(Host(name, fleet.rack_name(random.choice(fleet.hosts))))
            places = [(Signal.HW_ERRORS, "")]
            joining_per_s = workload.changes_per_s * JOINING_SHARE * JOINING[of]
            if random.random() * joining_per_s < FAILING_HOSTS_PER_INCIDENT * workload.incident_rate:
                bad.append(range(2**31))
                self.failing_hosts.add(name)
        elif of == "tenant":
            patch.tenants.append(Tenant(name))
            places = [(Signal.QUOTA_USED, "")]
        else:
            model = fleet.service(like)
            hosts = [fleet.names[host] for host in random.sample(fleet.hosts, 2)]
            patch.services.append(Service(name, model.group, model.tenant, hosts, "v1"))
            places = [(signal, host) for signal in (Signal.ERROR_RATE, Signal.LATENCY_MS) for host in hosts]
            period = QUIET_PERIOD_S
        phase = float(self._script.series.pace.beats(start_s))
        owner = self._owners.setdefault(name, like)
        self.stints += [
            Stint(owner, signal, name, host, period, phase, start_s, until_s, bad) for signal, host in places
        ]
