"""Each worker's share of the gate's output: its groups' events, and what was decided about their targets."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.samples import PackedSamples, Samples
from galewatch.gate.api import Question, Update
from galewatch.gate.gate import Gate, Output
from galewatch.policy.world import Need, split_key

QUEUED_EVENTS_MAX = 4_000_000
"""A worker further behind than this loses its feed, and catches up from the log."""
_FEEDS_PER_PLANE = 16


class Feed:
    def __init__(self, gate: Gate, worker: str, session: str) -> None:
        self._gate, self._worker, self.session = gate, worker, session
        self.groups = gate.memory.roster.workers[worker].groups
        self.wanted = gate.world.series_read_by(self.groups)
        self.wants_all = bool(self.wanted[1:].all())
        self._samples: list[PackedSamples] = []
        self._queued = 0
        self.targets: set[str] = set()
        self.needs: set[Need] = set()
        self.sent_index = 0

    @property
    def closed(self) -> bool:
        ended = self._gate.memory.roster.in_session(self._worker, self.session) is None
        return ended or self._queued > QUEUED_EVENTS_MAX

    @property
    def has_news(self) -> bool:
        return self._gate.clock.index > self.sent_index

    def queue(self, share: Samples) -> None:
        if len(share.series):
            self._samples.append(share.pack())
            self._queued += len(share.series)

    def take(self) -> Update:
        gate, clock = self._gate, self._gate.clock
        standings = {key: gate.actions.standing(key) for key in sorted(self.targets)}
        questions = [Question.about(need, gate.slots.cases.get(need)) for need in sorted(self.needs)]
        update = Update(clock.index, clock.position, clock.time, self._samples, standings, questions)
        self._samples, self._queued, self.targets, self.needs = [], 0, set(), set()
        self.sent_index = clock.index
        return update


class Feeds:
    """All of one gate's feeds. An event or a change is looked up once, however many feeds there are."""

    def __init__(self, gate: Gate) -> None:
        self._gate = gate
        self._feeds: dict[str, Feed] = {}
        self._planes: list[tuple[NDArray[np.uint16], list[Feed]]] | None = None
        """For each series, a bit for each feed of the plane that wants it."""

    def open(self, worker: str, session: str) -> Feed:
        feed = self._feeds[worker] = Feed(self._gate, worker, session)
        self._planes = None
        if feed.groups:
            self._route(self._gate.memory.dossiers, self._gate.slots.cases, [feed])
        return feed

    def get(self, worker: str) -> Feed | None:
        return self._feeds.get(worker)

    def publish(self, output: Output) -> None:
        for name in [name for name, feed in self._feeds.items() if feed.closed]:
            del self._feeds[name]
            self._planes = None
        feeds = [feed for feed in self._feeds.values() if feed.groups]
        if feeds and output.samples:
            self._split(Samples.join(output.samples), feeds)
        if feeds:
            self._route(output.targets, output.needs, feeds)

    def _split(self, samples: Samples, feeds: list[Feed]) -> None:
        if self._planes is None:
            choosy = [feed for feed in feeds if not feed.wants_all]
            starts = range(0, len(choosy), _FEEDS_PER_PLANE)
            self._planes = [_plane(choosy[start : start + _FEEDS_PER_PLANE]) for start in starts]
        for feed in feeds:
            if feed.wants_all:
                feed.queue(samples)
        for plane, members in self._planes:
            readers = plane.take(samples.series)
            for bit, feed in enumerate(members):
                feed.queue(samples.select(np.flatnonzero(readers & (1 << bit) != 0)))

    def _route(self, targets: Iterable[str], needs: Iterable[Need], feeds: list[Feed]) -> None:
        world = self._gate.world
        for key in targets:
            for group in map(world.owner, world.needs_on(*split_key(key))):
                for feed in feeds:
                    if group in feed.groups:
                        feed.targets.add(key)
        for need in filter(world.knows, needs):
            group = world.owner(need)
            for feed in feeds:
                if group in feed.groups:
                    feed.needs.add(need)


def _plane(feeds: list[Feed]) -> tuple[NDArray[np.uint16], list[Feed]]:
    plane = np.zeros(len(feeds[0].wanted), np.uint16)
    for bit, feed in enumerate(feeds):
        plane |= feed.wanted.astype(np.uint16) << bit
    return plane, feeds
