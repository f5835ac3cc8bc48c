"""One run of the benchmark's fleet through the real gate and replicas, in virtual time.

The log commits at once and time moves in steps of 0.1 s, so a call of over 1.9 s takes 2.0 s. Only subjects
that are in some story send events. As in the benchmark, an action is required if its symptom lasts 15 s, and
calls are counted until the run proper ends.
"""

import math
from collections import Counter, defaultdict
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from galewatch.fleet.feed import Feed
from galewatch.fleet.script import Script
from galewatch.fleet.workload import Burst, Workload
from galewatch.replay.rehearsal import Rehearsal

from galewatch.cluster.config import ReasonerSettings
from galewatch.evidence.event import parse_lines
from galewatch.evidence.premises import symptoms_since
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import parse_policy
from galewatch.policy.world import Need

START, STEP_S, REQUIRED_S = 1.8e9, 0.1, 15
STORM = Burst(40)


class Action(NamedTuple):
    took_s: float
    story: str
    period_s: float
    split: bool
    at_peak: bool


class Trial:
    def __init__(self, policy_text, seed, scenario, correlation, duration_s):
        self.script = script = Script(
            Workload(seed, duration_s=duration_s, bursts=(STORM,) if scenario == "storm" else ())
        )
        inventory = parse_inventory(msgspec.json.encode(script.fleet.inventory()))
        settings = ReasonerSettings(error=0.05, seed=seed, correlation=correlation)
        self.rehearsal = rehearsal = Rehearsal(parse_policy(policy_text), inventory, START, settings)
        self.gate, self.subjects = rehearsal._gate, {name: n for n, name in enumerate(script.fleet.names)}
        if scenario == "two-down":
            del rehearsal._replicas["n1"], rehearsal._replicas["n2"]
        self.incidents, self.marks = defaultdict(list), defaultdict(list)
        for incident in script.incidents:
            self.incidents[incident.subject].append(incident)
        for mark in script.marks:
            self.marks[mark.subject].append(mark)
        self.actions, self.calls, self.wrong, self.work = [], Counter(), 0, Counter()
        self.look_alikes = sum(incident.answer.startswith("hold") for incident in script.incidents)
        self._lasting, self._asked = defaultdict(list), Counter()
        self._think, rehearsal._reasoner.think = rehearsal._reasoner.think, self._count_call
        self._consider, self.gate.slots.consider = self.gate.slots.consider, self._count_work

    @property
    def now(self):
        return self.rehearsal.time - START

    def story(self, need):
        subject = self.subjects[need.target]
        if need.kind.startswith("un"):
            return "undo"
        if begun := [one.story for one in self.incidents[subject] if 0 <= self.now - one.start_s < 100]:
            return {"host fault": "fault", "tenant surge": "fault", "launch": "burn-in"}.get(
                begun[-1], begun[-1]
            )
        return "healthy deploy" if need.kind == "rollback_deploy" else "blip"

    def _count_call(self, question):
        if self.now <= self.script.workload.duration_s:
            plan = (
                question.basis
                != self.rehearsal._replicas[f"n{question.replica[-1]}"][1]
                ._stances[getattr(question, "seat", question.need)]
                .basis
            )
            owner = question.replica.startswith(self.gate.world.owner(question.need))
            purpose = (
                "plan" if plan else "again" if question.asked_before else "first" if owner else "second group"
            )
            self.calls[self.story(question.need), purpose] += 1
        # The draw does not depend on the position, so that every variant meets the same slow and wrong calls.
        self._asked[question.replica, question.need] += 1
        return self._think(
            replace(question, reasoned_at=0, asked_before=self._asked[question.replica, question.need])
        )

    def _count_work(self, need):
        """How often the gate looks at a case, in the storm or else in the whole run."""
        if not self.script.workload.bursts or STORM.start_s <= self.now <= STORM.end_s + 3:
            self.work["considered"] += 1
        self._consider(need)

    def _judge(self, decision, step):
        need, subject = Need(decision.kind, decision.subject), self.subjects[decision.subject]
        story = self.story(need)
        facts = [m for m in self.marks[subject] if m.signal != "deploy" and m.time_s <= self.now]
        fact = max(facts, key=lambda mark: mark.time_s) if facts and story != "undo" else None
        held = [one.answer for one in self.incidents[subject] if one.start_s <= self.now][-1:] == ["hold"]
        if (fact and fact.value) or (story == "errors, then a deploy" and held):
            self.wrong += decision.outcome == "act"
            return
        if decision.outcome == "blocked" or decision.reason == "its premises no longer hold":
            return
        since = max(decision.opened - START, fact.time_s if fact else 0)
        if since <= self.script.workload.duration_s:
            took_s = round(self.now - since, 1) if decision.action else math.inf
            period_s = self.script.series.period[self.script.series.of(subject)[0]]
            at_peak = bool(self.script.workload.bursts) and STORM.start_s <= since <= STORM.end_s
            action = Action(took_s, story, period_s, not decision.reason.endswith(" to 0"), at_peak)
            self._lasting[max(step, round((since + REQUIRED_S) / STEP_S))].append((need, action))

    def run(self):
        script, rehearsal = self.script, self.rehearsal
        involved = np.zeros(len(script.fleet.names), np.bool_)
        involved[script.series.subject[list(script.bad)]] = involved[[m.subject for m in script.marks]] = True
        feed, pace = Feed(script, involved, 0), script.series.pace
        for step in range(1, round(script.workload.end_s / STEP_S)):
            rows, endings, beats = feed.take(float(pace.beats(step * STEP_S)))
            rehearsal.time = START + step * STEP_S
            if len(rows):
                rehearsal.send(parse_lines(feed.render(rows, endings, START + pace.seconds(beats))))
            seen = len(rehearsal.decisions)
            rehearsal._step()
            for decision in rehearsal.decisions[seen:]:
                self._judge(decision, step)
            for need, action in self._lasting.pop(step, ()):
                if symptoms_since(need, self.gate.seen, rehearsal.time) is not None:
                    self.actions.append(action)
        return self.actions, self.calls, self.wrong, self.look_alikes, self.work["considered"]
