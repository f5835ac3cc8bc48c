"""One worker's share of the gate's output: its groups' events, and what was decided about their targets."""

import numpy as np

from galewatch.evidence.samples import PackedSamples
from galewatch.gate.api import Question, Update
from galewatch.gate.gate import Gate, Output
from galewatch.policy.world import Need, split_key

QUEUED_EVENTS_MAX = 2_000_000
"""A worker further behind than this loses its feed, and catches up from the log."""


class Feed:
    def __init__(self, gate: Gate, worker: str, session: str) -> None:
        self._gate, self._worker, self.session = gate, worker, session
        self._groups = gate.memory.roster.workers[worker].groups
        self._wanted = gate.world.series_read_by(self._groups)
        self._wants_all = bool(self._wanted[1:].all())
        self._samples: list[PackedSamples] = []
        self._queued = 0
        self._targets = set(gate.memory.dossiers)
        self._needs = set(gate.slots.cases)
        self.sent_index = 0

    @property
    def closed(self) -> bool:
        ended = self._gate.memory.roster.in_session(self._worker, self.session) is None
        return ended or self._queued > QUEUED_EVENTS_MAX

    @property
    def has_news(self) -> bool:
        return self._gate.clock.index > self.sent_index

    def add(self, output: Output) -> None:
        for samples in output.samples if self._groups else ():
            share = (
                samples if self._wants_all else samples.select(np.flatnonzero(self._wanted[samples.series]))
            )
            if len(share.series):
                self._samples.append(share.pack())
                self._queued += len(share.series)
        self._targets |= output.targets
        self._needs |= output.needs

    def take(self) -> Update:
        gate, clock = self._gate, self._gate.clock
        standings = {key: gate.actions.standing(key) for key in sorted(self._targets) if self._concerns(key)}
        cases = [(need, gate.slots.cases.get(need)) for need in sorted(self._needs) if self._owns(need)]
        questions = [Question.about(need, case) for need, case in cases]
        update = Update(clock.index, clock.position, clock.time, self._samples, standings, questions)
        self._samples, self._queued, self._targets, self._needs = [], 0, set(), set()
        self.sent_index = clock.index
        return update

    def _owns(self, need: Need) -> bool:
        return self._gate.world.knows(need) and self._gate.world.owner(need) in self._groups

    def _concerns(self, key: str) -> bool:
        return any(map(self._owns, self._gate.world.needs_on(*split_key(key))))
