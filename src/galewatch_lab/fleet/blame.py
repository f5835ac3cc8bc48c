"""Which of a script's deploys are guilty and which innocent, and when anyone could first have known."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from galewatch_lab.check.record import Excuse
from galewatch_lab.fleet.outages import GUILTY_OUTLASTS_S
from galewatch_lab.fleet.script import Incident, Script

LEAD_S_MAX = 3.0
"""How long before its cause an outage may show."""
ERRORS_LAST_S = 90.0
"""At most, from the start of any story until its series are clear."""


class Guilty(NamedTuple):
    """A bad deploy whose rollback is required."""

    service: int
    due_s: float
    knowable_s: float
    story: str


class Blame:
    def __init__(self, script: Script) -> None:
        self._script, self._fleet, outages = script, script.fleet, script.outages.all
        self._erring: dict[int, list[Incident]] = defaultdict(list)
        for incident in script.incidents:
            if incident.subject in self._fleet.services and incident.story != "slowness":
                self._erring[incident.subject].append(incident)
        self._by_host = np.argsort(self._fleet.instance_host, kind="stable")
        self._hosts_sorted = self._fleet.instance_host[self._by_host]

        to_blame = {each for outage in outages for each in (outage.culprit, *outage.guilty)} | set(
            self._erring
        )
        deployed = {mark.subject: mark.time_s for mark in reversed(script.marks) if mark.signal == "deploy"}
        self.innocent: dict[int, str] = {
            service: f"{outage.kind} {outage.shape}".strip()
            for outage in outages
            for service in outage.failing - to_blame
            if deployed.get(service, math.inf) < outage.start_s and service not in script.rollouts
        }
        """Services that were just deployed, and fail only because of an outage, with its shape."""
        self.to_blame = to_blame
        self.excused_s = [
            (each.start_s - LEAD_S_MAX, each.healthy_s, each.exposed - {each.culprit}) for each in outages
        ]
        """From when to when the rollback of which services is not required."""
        bad = [each for own in self._erring.values() for each in own if each.answer == "act"]
        self.excused_s += [
            (each.start_s, math.inf, {each.subject}) for each in bad if self._cannot_tell(each)
        ]

        self.guilty = [
            Guilty(each.subject, each.due_s, self.knowable_s(each.subject, each.start_s), each.story)
            for each in bad
            if not self._is_excused(each.subject, each.start_s - ERRORS_LAST_S, each.due_s + 15)
        ]
        for outage in outages:
            if (culprit := outage.culprit) and not self._is_excused(culprit, 0, outage.end_s):
                due_s = script.fires_at(script.series.of(culprit), outage.start_s)
                self.guilty.append(
                    Guilty(culprit, due_s, self.knowable_s(culprit, outage.start_s), "culprit")
                )
            for service in sorted(outage.guilty):
                due_s = script.fires_at(script.series.of(service), outage.healthy_s)
                last_s = outage.end_s + GUILTY_OUTLASTS_S
                if due_s + 5 < last_s and not self._is_excused(service, outage.healthy_s, last_s):
                    self.guilty.append(Guilty(service, due_s, due_s, "outlasts an outage"))

    def excuses(self, start: float) -> list[Excuse]:
        """For the record of a run that starts at that Unix time."""
        names, end_s = self._fleet.names, self._script.workload.end_s + 3600
        return [
            Excuse(start + first_s, start + min(last_s, end_s), [names[each] for each in sorted(services)])
            for first_s, last_s, services in self.excused_s
        ]

    def _is_excused(self, service: int, first_s: float, last_s: float) -> bool:
        return any(
            start < last_s and first_s < end and service in among for start, end, among in self.excused_s
        )

    def _cannot_tell(self, bad: Incident) -> bool:
        """Whether a dependency happens to fail too, with no other dependant or with one that also fails."""

        def fails(service: int) -> bool:
            own = self._erring.get(service, ())
            return any(
                each.start_s < bad.due_s + 15 and bad.start_s < each.start_s + ERRORS_LAST_S for each in own
            )

        for dependency in filter(fails, self._fleet.depends_on.get(bad.subject, ())):
            others = [each for each in self._fleet.dependants[dependency] if each != bad.subject]
            if not others or any(map(fails, others)):
                return True
        return False

    def knowable_s(self, service: int, start_s: float) -> float:
        """When a sample dated after its first bad one has come from each dependency, and from a neighbour."""
        series, fleet = self._script.series, self._fleet

        def first_after(numbers: Sequence[int], time_s: float) -> float:
            return min(
                (series.time_of(each, series.sample_after(each, time_s)) for each in numbers), default=time_s
            )

        own = series.of(service)
        spans = {number: self._script.bad.get(number, []) for number in own}
        starts = {
            number: time_s
            for number, its in spans.items()
            for span in its
            if start_s <= (time_s := series.time_of(number, span.start)) < start_s + 15 and len(span) >= 3
        }
        first_bad_s = min(starts.values(), default=first_after(own, start_s))
        hosts = series.host[list(starts or own)]
        ranges = zip(
            *(self._hosts_sorted.searchsorted(hosts, side) for side in ("left", "right")), strict=True
        )
        there = (
            fleet.services.start + each
            for first, last in ranges
            for each in self._by_host[first:last].tolist()
        )
        witnesses = [
            [each for each in there if each not in own],
            *map(series.of, fleet.depends_on.get(service, ())),
        ]
        return max(first_after(numbers, first_bad_s) for numbers in witnesses)
