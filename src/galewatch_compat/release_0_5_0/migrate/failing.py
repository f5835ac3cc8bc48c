"""Finds out which services were already failing when their latest deploy came.

0.4.0 left that to the replicas, and today the gate knows it. So the samples before it are read again.
"""

from dataclasses import dataclass

import numpy as np

from galewatch_compat.release_0_5_0.evidence.conditions import CLEAR, FIRING, State, leads_to
from galewatch_compat.release_0_5_0.evidence.deploys import rollback_symptoms
from galewatch_compat.release_0_5_0.evidence.frame import Frame
from galewatch_compat.release_0_5_0.log.client import LogClient
from galewatch_compat.release_0_5_0.log.entries import Entry, Kind
from galewatch_compat.release_0_5_0.migrate.old_gate.gate import OldGate
from galewatch_compat.release_0_5_0.native.library import new_columns
from galewatch_compat.release_0_5_0.policy.schema import Condition, share_of
from galewatch_compat.release_0_5_0.policy.world import target_key

READ_POSITIONS = 200_000
LOOK_BACK_S_MAX = 600.0


@dataclass
class _Question:
    """Was a condition firing on enough of these series before a deploy? Samples come newest first."""

    deploy: int
    name: str
    condition: Condition
    enough: int
    floor: int
    """The position of the reset before it."""
    runs: dict[int, tuple[State | None, int]]
    """For each series that no whole run has settled yet: where its samples lead, and how many in a row."""
    firing: int = 0
    time: float | None = None
    """The log time of the deploy, once it has been read."""

    def hear(self, series: int, value: float) -> None:
        leads, (before, count) = leads_to(self.condition, value), self.runs[series]
        count = count + 1 if leads is before else 1
        self.runs[series] = leads, count
        if leads in (CLEAR, FIRING) and count >= self.condition.samples:
            del self.runs[series]
            self.firing += leads is FIRING

    @property
    def is_open(self) -> bool:
        return self.firing < self.enough <= self.firing + len(self.runs)


async def find_failing(gate: OldGate, client: LogClient) -> dict[int, list[str]]:
    """The conditions that were firing, by the deploy's position."""
    asked = _questions(gate)
    look_back_s = min(gate.world.policy.unknown_after_s * 2, LOOK_BACK_S_MAX)
    waiting, end = asked, gate.clock.position
    while waiting:
        end = min(end, max(question.deploy for question in waiting))
        start = max(1, end - READ_POSITIONS)
        entries = await between(client, start, end)
        frames = [Frame(entry) for entry in entries if entry.kind is Kind.EVENTS and entry.count]
        positions, numbers, _, values = gate.world.columns(frames) if frames else new_columns(0)
        for question in (question for question in waiting if question.deploy > start):
            question.time = question.time or max(e.time for e in entries if e.first <= question.deploy)
            low, high = positions.searchsorted([max(start, question.floor), min(end, question.deploy)])
            for row in (low + np.flatnonzero(np.isin(numbers[low:high], list(question.runs))))[::-1]:
                if (series := numbers.item(row)) in question.runs:
                    question.hear(series, values.item(row))
        waiting = [
            question
            for question in waiting
            if question.is_open
            and start > max(1, question.floor)
            and (question.time is None or entries[0].time > question.time - look_back_s)
        ]
        end = start
    failing = dict(gate.seen.failing)
    for question in asked:
        if question.firing >= question.enough:
            failing.setdefault(question.deploy, []).append(question.name)
    return failing


def _questions(gate: OldGate) -> list[_Question]:
    """Only for the deploys that can still be rolled back, and that the replay did not see."""
    world, seen, questions = gate.world, gate.seen, []
    within_s = max(
        (action.reverts_deploy_within_s or 0 for action in world.policy.actions.values()), default=0
    )
    for series, (latest, before) in seen.deploys.items():
        is_fresh = latest.ts + within_s >= gate.clock.time
        if latest.position in seen.failing or not (is_fresh and world.signal_of(series)):
            continue
        service = world.subject_name(series, "service")
        dossier = gate.actions.dossier(target_key("service", service))
        if latest.position in dossier.restored and not dossier.unfinished:
            continue
        for name, share in rollback_symptoms(world.policy).items():
            condition = world.policy.conditions[name]
            about = world.series_about(condition.signal, "service", service)
            # A series that was firing then is firing still, or has changed since.
            suspects = [
                one for one in about if seen.changed_at(one) >= latest.position or (one, name) in seen.cells
            ]
            floor = before.position if condition.reset_by_deploy else 0
            runs = dict.fromkeys(suspects, (None, 0))
            questions.append(
                _Question(
                    latest.position, name, condition, share_of(share, len(about)) + 1, floor, dict(runs)
                )
            )
    return [question for question in questions if question.is_open]


async def between(client: LogClient, start: int, end: int) -> list[Entry]:
    entries: list[Entry] = []
    while start <= end:
        entries += await client.entries_at(start, end - start + 1)
        start = entries[-1].last + 1
    return entries
