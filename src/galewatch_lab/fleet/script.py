"""What goes wrong in a run, and what the agent should do about it.

A script is written whole before the run, from the seed alone. The fleet does not react to the agent, so
a slow agent and a fast one are offered the same events, except that a rollback ends a rollout. A subject is
in one story at a time.
"""

import math
import random
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property, lru_cache, partial
from itertools import accumulate
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from galewatch_lab.fleet.inventory import Fleet
from galewatch_lab.fleet.outages import WARM_UP_S, Outages
from galewatch_lab.fleet.rollouts import Pod, Rollout
from galewatch_lab.fleet.series import RUN, Series, Signal
from galewatch_lab.fleet.workload import Burst, Workload

DEPLOY_FRESH_S = 15 * 60 + 60.0
REST_S = 45.0
"""Between two stories of a subject: enough for the first one's reversal and hold-down."""
BLIPS_PER_INCIDENT = 1.5
DRAWS_MAX = 30
BRIEF_SHARE = 0.1
STRIKING_SHARE = 0.6
"""Of a burst. Incidents start that early, so that even a quiet series fires within it."""
MIX, EXTRA_MIX = (0.4, 0.23, 0.37), (0.25, 0.1, 0.65)
"""The shares of incidents that strike a host, a tenant and a service: in a storm, and of its extra ones."""
EXTRA_PER_GROUP = 1.05
"""Budgets, conflicts and moves excuse one in five. That leaves over 1.5 required actions for a group."""
WAVES, WAVE_S = 3, 1.0
"""A hard storm's extra incidents start in so many waves, each so long."""
FIRST_SAMPLE_AFTER_S = 0.2
"""After the patch that adds its subject."""

Answer = Literal["act", "hold", "hold_then_act", "either", "nothing"]
"""`hold`: admissible but wrong. `either`: it depends on how long a flap lasts. `nothing`: not admissible."""


class Incident(NamedTuple):
    story: str
    subject: int
    start_s: float
    due_s: float
    """When the symptom is plain, and with `act` or `hold` the action admissible."""
    answer: Answer


class Mark(NamedTuple):
    """A one-off event: a deploy, or the start or end of a burn-in or launch."""

    subject: int
    time_s: float
    signal: Literal["deploy", "burn_in", "launch"]
    value: int


Story = Callable[[int, float], None]


class Script:
    """The incidents, the marks, and for each series the spans of samples that are bad."""

    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.fleet = fleet = Fleet.of(workload)
        self.series = Series(fleet, workload)
        self.incidents: list[Incident] = []
        self.marks: list[Mark] = []
        self.bad: dict[int, list[range]] = defaultdict(list)
        self.rollouts: dict[int, Rollout] = {}
        self._random = random.Random(workload.seed)
        self._free_at: dict[int, float] = {}
        self._brief_share = BRIEF_SHARE
        self._deploys: dict[int, list[float]] = defaultdict(list)
        self._traffic = np.concatenate([[0], self.series.subject_rate.cumsum()])
        self.lasts_s: dict[int, float] = {}
        """For each service with a bad deploy, how long that goes on once it has fired."""

        self.outages = Outages(self.series, self._random, self._deploy, workload.rare_shapes)
        kinds = self._random.choices(["dependency", "hosts", "rack"], [3, 1, 1], k=workload.outages)
        for kind in kinds + ["fleet"] * workload.fleet_outage:
            self.outages.plan(kind, self._random.uniform(WARM_UP_S, max(WARM_UP_S, workload.duration_s - 35)))
        self._free_at |= dict.fromkeys(self.outages.reserved, math.inf)
        if workload.showcase:
            self._showcase()

        # The weights of the stories that make an action admissible add up to about 1.
        stories: list[tuple[float, Story, range]] = [
            (0.28, self._fault, fleet.hosts),
            (0.16, self._fault, fleet.tenants),
            (0.26, self._bad_deploy, fleet.services),
            (0.10, self._planned, fleet.hosts),
            (0.08, self._planned, fleet.tenants),
            (0.09, self._failing_before_deploy, fleet.services),
            (0.02, self._flap, fleet.hosts),
            (0.01, self._flap, fleet.tenants),
            (0.40, self._healthy_deploy, fleet.services),
            (0.04, self._failing_minority, fleet.services),
            (0.04, self._errors_without_deploy, fleet.services),
            (0.04, self._slowness, fleet.services),
        ]
        as_rollouts: dict[Story, list[Story]] = {
            self._bad_deploy: [*[self._bad_rollout] * 3, self._stuck_then_bad, self._paused_then_bad],
            self._healthy_deploy: [*[self._good_rollout] * 3, self._hotfix, self._undone],
            self._failing_before_deploy: [self._failing_before_rollout],
            self._failing_minority: [self._failing_canary],
        }

        def tell(story: Story, subject: int, start_s: float) -> None:
            if fleet.rolls_out(subject) and story in as_rollouts:
                story = self._random.choice(as_rollouts[story])
            story(subject, start_s)

        agenda: list[tuple[float, Story, Callable[[], int]]] = [
            (start_s, partial(tell, story), partial(self._draw, subjects))
            for weight, story, subjects in stories
            for start_s in self._arrivals(weight)
        ]
        for burst in workload.bursts:
            agenda += self._storm(burst)
        for start_s, story, draw in sorted(agenda, key=lambda item: item[0]):
            for _ in range(DRAWS_MAX):
                if self._free_at.get(subject := draw(), 0) <= start_s:
                    story(subject, start_s)
                    break
        for subjects in (fleet.hosts, fleet.tenants, fleet.services):
            for start_s in self._arrivals(BLIPS_PER_INCIDENT / 3):
                signal = self._random.choice([Signal.ERROR_RATE, Signal.LATENCY_MS])
                self._blip(self._random.choice(self.series.of(self._draw(subjects), signal)), start_s)

    @staticmethod
    @lru_cache(maxsize=1)
    def of(workload: Workload) -> "Script":
        """A run asks for its script several times, and a large fleet's takes seconds to write."""
        return Script(workload)

    @cached_property
    def stirring(self) -> NDArray[np.bool_]:
        """Whether each subject is in an incident or an outage. No other has a run of bad samples."""
        stirs = np.zeros(len(self.fleet.names), np.bool_)
        stirs[[incident.subject for incident in self.incidents]] = True
        stirs[self.series.subject[[*self.outages.bad, *self.outages.weak]]] = True
        return stirs

    def action(self, subject: int) -> str:
        """The action that this subject's symptom calls for."""
        if subject in self.fleet.hosts:
            return "drain_host"
        return "throttle_tenant" if subject in self.fleet.tenants else "rollback_deploy"

    # Who is struck, and when.

    def _arrivals(self, weight: float) -> list[float]:
        duration_s = self.workload.duration_s
        count = round(weight * self.workload.incident_rate * duration_s)
        return [self._random.uniform(0, duration_s) for _ in range(count)]

    def _draw(self, subjects: range) -> int:
        """Half by head count, which finds quiet subjects, and half by traffic, which finds busy ones."""
        if self._random.random() < 0.5:
            return self._random.choice(subjects)
        point = self._random.uniform(self._traffic[subjects.start], self._traffic[subjects.stop])
        return min(int(np.searchsorted(self._traffic, point, "right")), subjects.stop) - 1

    def _storm(self, burst: Burst) -> list[tuple[float, Story, Callable[[], int]]]:
        """An incident for each group, and a hard storm's extra ones."""
        fleet, random = self.fleet, self._random
        members: dict[int, list[int]] = defaultdict(list)
        for service, group in zip(fleet.services, fleet.group_of.tolist(), strict=True):
            members[group].append(service)

        def draw(services: list[int], mix: Sequence[float] = MIX) -> int:
            service = self._random.choice(services)
            host = fleet.instance_host[self._random.choice(fleet.instances(service))]
            tenant = fleet.tenant_of[service - fleet.services.start]
            return int(self._random.choices([host, tenant, service], mix)[0])

        def strike(subject: int, start_s: float) -> None:
            self._brief_share = 0 if burst.hard else BRIEF_SHARE
            if fleet.rolls_out(subject):
                self._bad_rollout(subject, start_s)
            else:
                (self._bad_deploy if subject in fleet.services else self._fault)(subject, start_s)
            self._brief_share = BRIEF_SHARE

        groups, striking_s = list(members.values()), STRIKING_SHARE * burst.length_s
        if burst.struck_share < 1:
            groups = random.sample(groups, round(burst.struck_share * len(groups)))
        agenda: list[tuple[float, Story, Callable[[], int]]] = [
            (burst.start_s + random.uniform(0, striking_s), strike, partial(draw, services))
            for services in groups
        ]
        if burst.hard:
            # A group's share goes by the square of its size, so a few groups get dozens.
            crowding = list(accumulate(len(services) ** 2 for services in groups))
            waves = [burst.start_s + random.uniform(0, striking_s - WAVE_S) for _ in range(WAVES)]

            def draw_crowded() -> int:
                return draw(random.choices(groups, cum_weights=crowding)[0], EXTRA_MIX)

            agenda += [
                (random.choice(waves) + random.uniform(0, WAVE_S), strike, draw_crowded)
                for _ in range(round(EXTRA_PER_GROUP * len(groups)))
            ]
        return agenda

    # The stories.

    def _showcase(self) -> None:
        """The first two incidents, whatever the seed. Nothing else strikes their subjects before they end.

        Half-way through, a bad deploy of the busiest service fires with next to no warning. At the start, a
        tenant surges briefly, so that its unthrottling has most of a hold-down to be reasoned about.
        """
        service, tenant = (
            subjects[self.series.subject_rate[subjects.start : subjects.stop].argmax()]
            for subjects in (self.fleet.services, self.fleet.tenants)
        )
        self._bad_deploy(service, self.workload.duration_s / 2)
        self._fault(tenant, 0.0, lasts_s=10.0)

    def _fault(self, subject: int, start_s: float, lasts_s: float | None = None) -> None:
        series = self.series.of(subject)
        due_s = self.fires_at(series, start_s)
        self._spoil(subject, series, start_s, due_s + (lasts_s or self._lasts()))
        story = "host fault" if subject in self.fleet.hosts else "tenant surge"
        self.incidents.append(Incident(story, subject, start_s, due_s, "act"))

    def _planned(self, subject: int, start_s: float) -> None:
        """A burn-in or launch, declared at any time since the subject was last busy."""
        signal: Literal["burn_in", "launch"] = "burn_in" if subject in self.fleet.hosts else "launch"
        self.marks.append(
            Mark(subject, self._random.uniform(self._free_at.get(subject, 0), start_s), signal, 1)
        )
        series = self.series.of(subject)
        due_s = self.fires_at(series, start_s)
        outlasted = self._random.random() < 1 / 3
        over_s = due_s + self._lasts()
        clear_s = self._spoil(subject, series, start_s, over_s + (self._lasts() if outlasted else 0))
        self.marks.append(Mark(subject, over_s if outlasted else clear_s + 1, signal, 0))
        answer: Answer = "hold_then_act" if outlasted else "hold"
        self.incidents.append(Incident(signal.replace("_", "-"), subject, start_s, due_s, answer))

    def _flap(self, subject: int, start_s: float) -> None:
        """Runs of one to five bad samples, and as many good ones."""
        sample = self.series.sample_after(subject, start_s)
        for _ in range(self._random.randint(3, 10)):
            self.bad[subject].append(span := range(sample, sample + self._random.randint(1, 5)))
            sample = span.stop + self._random.randint(1, 5)
        self._free_at[subject] = self.series.time_of(subject, sample + RUN) + REST_S
        self.incidents.append(Incident("flap", subject, start_s, start_s, "either"))

    def _bad_deploy(self, service: int, start_s: float) -> None:
        self._deploy(service, start_s)
        instances = self.series.of(service)
        failing = self._random.sample(
            instances, self._random.randint(len(instances) // 2 + 1, len(instances))
        )
        onset_s = start_s + self._random.uniform(0.01, 1)
        due_s = self.fires_at(failing, onset_s, needed=len(instances) // 2 + 1)
        self.lasts_s[service] = self._lasts()
        self._spoil(service, failing, onset_s, due_s + self.lasts_s[service])
        self.incidents.append(Incident("bad deploy", service, start_s, due_s, "act"))

    def _failing_before_deploy(self, service: int, start_s: float) -> None:
        instances = self.series.of(service)
        deploy_s = self.fires_at(instances, start_s) + self._random.uniform(0.5, 5)
        # After an earlier fresh deploy the errors are that deploy's, and a rollback is right.
        answer: Answer = "either" if self._has_fresh_deploy(service, start_s) else "hold"
        self._deploy(service, deploy_s)
        due_s = self.fires_at(instances, deploy_s)
        self._spoil(service, instances, start_s, due_s + self._lasts())
        self.incidents.append(Incident("errors, then a deploy", service, start_s, due_s, answer))

    def _healthy_deploy(self, service: int, start_s: float) -> None:
        """One in four starts cold: a bad sample or two from every instance."""
        self._deploy(service, start_s)
        instances = self.series.of(service)
        if self._random.random() < 0.25:
            for series in instances:
                self._blip(series, start_s)
        self._free_at[service] = start_s + (RUN + 1) * self.series.period[instances[0]]

    def _failing_minority(self, service: int, start_s: float) -> None:
        """After a deploy, exactly as many instances fail as still is not more than half."""
        self._deploy(service, start_s)
        instances = self.series.of(service)
        self._harmless("failing minority", service, instances[: len(instances) // 2], start_s, "nothing")

    def _errors_without_deploy(self, service: int, start_s: float) -> None:
        answer: Answer = "either" if self._has_fresh_deploy(service, start_s) else "nothing"
        self._harmless("errors, no deploy", service, self.series.of(service), start_s, answer)

    def _slowness(self, service: int, start_s: float) -> None:
        self._harmless("slowness", service, self.series.of(service, Signal.LATENCY_MS), start_s, "nothing")

    # The stories of services that roll out.

    def _good_rollout(self, service: int, start_s: float) -> None:
        self._rollout(service).roll(self._announce(service, start_s))

    def _bad_rollout(self, service: int, start_s: float, story: str = "bad rollout") -> None:
        rollout = self._rollout(service)
        self._fail_rollout(story, service, start_s, rollout.roll(self._announce(service, start_s)))

    def _stuck_then_bad(self, service: int, start_s: float) -> None:
        """Its first instances never come up. The next deploy is bad, and must go back past it."""
        rollout = self._rollout(service)
        rollout.add(self._announce(service, start_s), list(range(min(2, rollout.width))), ready=False)
        self._bad_rollout(service, start_s + self._random.uniform(10, 20), "stuck rollout, then a bad one")

    def _paused_then_bad(self, service: int, start_s: float) -> None:
        rollout = self._rollout(service)
        pods = rollout.add(self._announce(service, start_s), [0])
        pods += rollout.roll(start_s + self._random.uniform(15, 30))
        self._fail_rollout("paused rollout, then bad", service, start_s, pods)

    def _failing_canary(self, service: int, start_s: float) -> None:
        """It is paused for good at one instance, which is too few unless the service has no other."""
        if (rollout := self._rollout(service)).width == 1:
            self._bad_rollout(service, start_s)
            return
        (canary,) = rollout.add(self._announce(service, start_s), [0])
        canary.fails_s = canary.start_s, canary.start_s + self._random.uniform(30, 120)
        self.incidents.append(Incident("failing canary", service, start_s, start_s, "nothing"))

    def _hotfix(self, service: int, start_s: float, undo: bool = False) -> None:
        """A person replaces a version just as it begins to fail. Its instances fail until they go."""
        rollout = self._rollout(service)
        pods = rollout.roll(self._announce(service, start_s), steps=1 if undo else None)
        noticed_s = pods[-1].start_s + self._random.uniform(12, 20)
        first_s = self._announce(service, noticed_s, rollout.first_version if undo else None)
        for pod in pods:
            pod.fails_s = noticed_s, self.workload.end_s
        rollout.add(first_s, [0])
        rollout.roll(first_s + self._random.uniform(35, 50))
        self.incidents.append(
            Incident("undone rollout" if undo else "hotfix", service, start_s, start_s, "nothing")
        )

    def _undone(self, service: int, start_s: float) -> None:
        self._hotfix(service, start_s, undo=True)

    def _failing_before_rollout(self, service: int, start_s: float) -> None:
        rollout, old = self._rollout(service), self.series.of(service)
        deploy_s = self.fires_at(old, start_s, needed=len(old)) + self._random.uniform(0.5, 5)
        pods = rollout.roll(self._announce(service, deploy_s))
        due_s, end_s = self._fail(service, pods)
        self._spoil(service, old, start_s, end_s)
        self._free_at[service] = math.inf
        self.incidents.append(Incident("errors, then a rollout", service, start_s, due_s, "hold"))

    # Their parts.

    def _rollout(self, service: int) -> Rollout:
        if service not in self.rollouts:
            self.rollouts[service] = Rollout(self.fleet, service, self._random)
            self._free_at[service] = math.inf
        return self.rollouts[service]

    def _announce(self, service: int, time_s: float, version: int | None = None) -> float:
        first_step_s = (rollout := self.rollouts[service]).deploy(time_s, version)
        self.marks.append(Mark(service, time_s, "deploy", rollout.deploys[-1][1]))
        return first_step_s

    def _fail(self, service: int, pods: list[Pod]) -> tuple[float, float]:
        """These fail from their start. Returns when they all fire at the latest, and when they stop."""
        series = self.series.of(service)
        due_s = max(self.fires_at([series[pod.place]], pod.start_s + FIRST_SAMPLE_AFTER_S) for pod in pods)
        self.lasts_s[service] = self._lasts()
        end_s = due_s + self.lasts_s[service]
        for pod in pods:
            pod.fails_s = pod.start_s, end_s
        return due_s, end_s

    def _fail_rollout(self, story: str, service: int, start_s: float, pods: list[Pod]) -> None:
        rollout = self.rollouts[service]
        rollout.right = f"v{pods[0].version}", f"v{rollout.first_version}"
        self.incidents.append(Incident(story, service, start_s, self._fail(service, pods)[0], "act"))

    def _harmless(self, story: str, service: int, failing: range, start_s: float, answer: Answer) -> None:
        if failing:
            due_s = self.fires_at(failing, start_s)
            self._spoil(service, failing, start_s, due_s + self._lasts())
            self.incidents.append(Incident(story, service, start_s, due_s, answer))

    def _lasts(self) -> float:
        """How long a symptom goes on once it has fired. A brief one requires no action."""
        is_brief = self._random.random() < self._brief_share
        return self._random.uniform(2, 12) if is_brief else self._random.uniform(18, 50)

    def fires_at(self, failing: Sequence[int], start_s: float, needed: int | None = None) -> float:
        """When `needed` of these series, or else a majority, have sent a run of samples."""
        times = sorted(
            self.series.time_of(s, self.series.sample_after(s, start_s) + RUN - 1) for s in failing
        )
        return times[len(times) // 2 if needed is None else needed - 1]

    def _spoil(self, subject: int, failing: Sequence[int], start_s: float, end_s: float) -> float:
        """Make the series bad between two times, and return when they are all clear again."""
        clear_s = 0.0
        for series in failing:
            span = range(self.series.sample_after(series, start_s), self.series.sample_after(series, end_s))
            self.bad[series].append(span)
            clear_s = max(clear_s, self.series.time_of(series, span.stop + RUN - 1))
        self._free_at[subject] = clear_s + REST_S
        return clear_s

    def _blip(self, series: int, start_s: float) -> None:
        """Too few bad samples to fire, and far enough from others to change no story."""
        first = self.series.sample_after(series, start_s)
        blip = range(first, first + self._random.randint(1, RUN - 1))
        if all(blip.stop < span.start or span.stop + RUN <= blip.start for span in self.bad[series]):
            self.bad[series].append(blip)

    def _deploy(self, service: int, time_s: float) -> None:
        self._deploys[service].append(time_s)
        version = self.fleet.version_of[service - self.fleet.services.start] + len(self._deploys[service])
        self.marks.append(Mark(service, time_s, "deploy", int(version)))

    def _has_fresh_deploy(self, service: int, time_s: float) -> bool:
        return time_s - max(self._deploys[service], default=-math.inf) < DEPLOY_FRESH_S
