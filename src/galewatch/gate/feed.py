"""Each worker's share of the gate's output: its groups' events, and what was decided about their targets.

Feeds queue the same runs of events, uncopied. Picking out one worker's share is left to a step of its own,
which touches nothing that changes, so that it can run on another core while the gate goes on.
"""

from collections.abc import Callable, Iterable

import numpy as np

from galewatch.evidence.samples import PackedSamples, Samples
from galewatch.gate.api import Question, Update
from galewatch.gate.gate import Gate, Output
from galewatch.policy.world import Need, split_key

QUEUED_EVENTS_MAX = 2_000_000
"""A worker with more than about this many of its own waiting loses its feed, and catches up from the log."""
HELD_EVENTS_MAX = 12_000_000
"""The same, for the whole runs that hold them."""


class Feed:
    def __init__(self, gate: Gate, worker: str, session: str) -> None:
        self._gate, self._worker, self.session = gate, worker, session
        self.groups = gate.memory.roster.workers[worker].groups
        self._wanted = gate.world.series_read_by(self.groups)
        self._share = len(self.groups) / len(gate.world.groups)
        self._runs: list[Samples] = []
        self._held = 0
        self.targets: set[str] = set()
        self.needs: set[Need] = set()
        self.sent_index = 0

    @property
    def closed(self) -> bool:
        ended = self._gate.memory.roster.in_session(self._worker, self.session) is None
        return ended or self._held > HELD_EVENTS_MAX or self._held * self._share > QUEUED_EVENTS_MAX

    @property
    def has_news(self) -> bool:
        return self._gate.clock.index > self.sent_index

    @property
    def events_to_sift(self) -> int:
        return self._held if self._share < 1 else 0

    def queue(self, run: Samples) -> None:
        self._runs.append(run)
        self._held += len(run.series)

    def cut(self) -> Callable[[], Update]:
        """Ends an update here. The function that completes it may be called on any thread."""
        gate, runs = self._gate, self._runs
        place = gate.clock.index, gate.clock.position, gate.clock.time
        standings = {key: gate.actions.standing(key) for key in sorted(self.targets)}
        questions = [Question.about(need, gate.slots.cases.get(need)) for need in sorted(self.needs)]
        self._runs, self._held, self.targets, self.needs = [], 0, set(), set()
        self.sent_index = gate.clock.index
        return lambda: Update(*place, self._pack(runs), standings, questions)

    def take(self) -> Update:
        return self.cut()()

    def _pack(self, runs: list[Samples]) -> list[PackedSamples]:
        if self._share < 1:
            runs = [run.select(np.flatnonzero(self._wanted.take(run.series))) for run in runs]
        runs = [run for run in runs if len(run.series)]
        return [Samples.join(runs).pack(compact=self._share < 1)] if runs else []


class Feeds:
    """All of one gate's feeds. A change is looked up once, however many feeds there are."""

    def __init__(self, gate: Gate) -> None:
        self._gate = gate
        self._feeds: dict[str, Feed] = {}

    def open(self, worker: str, session: str) -> Feed:
        feed = self._feeds[worker] = Feed(self._gate, worker, session)
        if feed.groups:
            self._route(self._gate.memory.dossiers, self._gate.slots.cases, [feed])
        return feed

    def get(self, worker: str) -> Feed | None:
        return self._feeds.get(worker)

    def publish(self, output: Output) -> None:
        self._feeds = {name: feed for name, feed in self._feeds.items() if not feed.closed}
        if feeds := [feed for feed in self._feeds.values() if feed.groups]:
            self._route(output.targets, output.needs, feeds)
            if output.samples:
                run = Samples.join(output.samples)
                for feed in feeds:
                    feed.queue(run)

    def _route(self, targets: Iterable[str], needs: Iterable[Need], feeds: list[Feed]) -> None:
        world = self._gate.world
        for key in targets:
            for group in {g for need in world.needs_on(*split_key(key)) for g in world.deciders(need)}:
                for feed in feeds:
                    if group in feed.groups:
                        feed.targets.add(key)
        for need in filter(world.knows, needs):
            for group in world.deciders(need):
                for feed in feeds:
                    if group in feed.groups:
                        feed.needs.add(need)
