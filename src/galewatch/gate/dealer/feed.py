"""What each worker hears from the gate: what was decided about its groups' targets, and how far that is.

A worker on the gate's own machine reasons for all groups or none, so it gets the gate's events too. Any other
takes its share of them from a feeder (`replica/server/feeder.py`). Feeds advance together, in rounds:

    cut       the gate's thread   ends an update for every feed, at the gate's present position
    (pack)    any thread          packs the events since the last cut
    deliver   the gate's thread   adds the updates to what each worker has yet to collect

An entry of events decides nothing, so one that takes long to fold is *foretold*: it goes to the feeds before
the gate folds it. The workers then fold it at the same time as the gate, and not afterwards.

Invariants:
- A feed's updates hold all that follows its opening, once and in order, or it is closed.
- Packing touches nothing that changes. One round is delivered before the next is cut.
"""

from collections.abc import Callable, Iterable
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from galewatch.evidence.deploys.releases import Standard
from galewatch.evidence.frames.samples import PackedSamples, Samples
from galewatch.evidence.premises import Standing
from galewatch.gate.api import Question, Update
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.gate.state.memory import Retracted
from galewatch.log.entries import Entry
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import Edit, Need, World, split_key

QUEUED_EVENTS_MAX = 2_000_000
"""A worker with more than this many waiting loses its feed, and starts a new session."""
QUEUED_PIECES_MAX = 5_000
"""The same, for the packed pieces that hold them, and edits."""
ROUTES_KEPT = 100_000


class Feed:
    def __init__(self, feeds: "Feeds", gate: Gate, worker: str, session: str, remote: bool) -> None:
        self._feeds, self._gate, self._worker, self.session = feeds, gate, worker, session
        self.groups, self.remote = gate.memory.roster.workers[worker].groups, remote
        self.sent_index = self._events = 0
        self._place = 0, 0, 0.0
        self._samples: list[PackedSamples] = []
        self._edits: list[Edit | Retracted] = []
        self._groups: list[str] | None = None
        self._standings: dict[str, Standing] = {}
        self._shadow_standings: dict[str, dict[str, Standing]] = {}
        self._unheeded: dict[str, tuple[Standard, ...]] | None = None
        self._questions: dict[Need, Question] = {}

    @property
    def closed(self) -> bool:
        ended = self._gate.memory.roster.in_session(self._worker, self.session) is None
        return (
            ended
            or self._events > QUEUED_EVENTS_MAX
            or len(self._samples) + len(self._edits) > QUEUED_PIECES_MAX
        )

    @property
    def index(self) -> int:
        """How far it has been delivered."""
        return self._place[0]

    @property
    def has_news(self) -> bool:
        return self.index > self.sent_index

    def add(self, update: Update) -> None:
        self._place = max(self._place, (update.index, update.position, update.time))
        self._samples += update.samples
        self._edits += update.edits
        self._groups = self._groups if update.groups is None else update.groups
        self._events += sum(piece.count for piece in update.samples)
        self._standings.update(update.standings)
        for key in update.standings if self._shadow_standings else ():
            self._shadow_standings.pop(key, None)
        self._shadow_standings.update(update.shadow_standings)
        self._unheeded = self._unheeded if update.unheeded is None else update.unheeded
        self._questions.update((question.need, question) for question in update.questions)

    def collect(self) -> Update:
        """All that has been delivered, as one update."""
        update = Update(
            *self._place,
            self._samples,
            self._standings,
            list(self._questions.values()),
            self._edits,
            self._groups,
            self._shadow_standings,
            self._unheeded,
        )
        self._edits, self._groups, self._shadow_standings = [], None, {}
        self._samples, self._events, self._standings, self._questions = [], 0, {}, {}
        self.sent_index = update.index
        return update

    def take(self) -> Update:
        """Everything up to the gate's position, for a replica that runs on the gate's own thread."""
        if self._feeds.have_news:
            self._feeds.deliver(self._feeds.cut()())
        return self.collect()


Round = dict[Feed, Update]


class _Audience:
    """One fixed set of feeds."""

    def __init__(self, feeds: Iterable[Feed], world: World) -> None:
        self.feeds = [feed for feed in feeds if feed.groups]
        self.readers = [feed for feed in self.feeds if not feed.remote]
        self.world = world
        self._hearers: dict[Need | str, tuple[Feed, ...]] = {}

    def hearers(self, about: Need | str) -> tuple[Feed, ...]:
        """Of a need or a target. One incident is routed many times, so the answer is kept."""
        hearers = self._hearers.get(about)
        if hearers is None:
            world = self.world
            needs = (
                world.needs_on(*split_key(about)) if isinstance(about, str) else filter(world.knows, [about])
            )
            groups = [group for need in needs for group in world.deciders(need)]
            if len(self._hearers) >= ROUTES_KEPT:
                self._hearers.clear()
            hearers = tuple(feed for feed in self.feeds if not feed.groups.keys().isdisjoint(groups))
            self._hearers[about] = hearers
        return hearers


class Feeds:
    """All of one gate's feeds."""

    def __init__(self, gate: Gate) -> None:
        self._gate = gate
        self._feeds: dict[str, Feed] = {}
        self._audience = _Audience([], gate.world)
        self._cut_index = gate.clock.index
        self._runs: list[tuple[list[Feed], Samples]] = []
        self._edits: list[tuple[list[Feed], list[Edit | Retracted]]] = []
        self._placements = gate.memory.roster.placements
        self._targets: set[str] = set()
        self._needs: set[Need] = set()
        self.unpacked = 0
        """Events since the last cut."""

    def __len__(self) -> int:
        return len(self._feeds)

    @property
    def have_news(self) -> bool:
        return self._gate.clock.index > self._cut_index

    @property
    def delivered_index(self) -> int:
        return min((feed.index for feed in self._audience.feeds), default=self._gate.clock.index)

    def open(self, worker: str, session: str, remote: bool = False) -> Feed:
        gate, feed = self._gate, Feed(self, self._gate, worker, session, remote)
        self._seat({**self._feeds, worker: feed})
        needs = gate.shard.watches.keys() | gate.arbiter.state.cases.keys()
        everything = (gate.arbiter.state.targets, needs) if feed.groups else ((), ())
        feed.add(self._updates([feed], _Audience([feed], gate.world), *everything)[feed])
        return feed

    def get(self, worker: str) -> Feed | None:
        return self._feeds.get(worker)

    def publish(self, output: Output) -> None:
        # An edit may give a target other deciders, and a worker other groups.
        if output.edits or any(feed.closed for feed in self._feeds.values()):
            self._seat({name: feed for name, feed in self._feeds.items() if not feed.closed})
        edits: list[Edit | Retracted] = [*output.edits, *output.retractions]
        if edits and self._feeds:
            self._edits.append((list(self._feeds.values()), sorted(edits, key=attrgetter("position"))))
        if self._audience.feeds:
            self._targets |= output.targets
            self._needs |= output.needs
        if readers := [feed for feed in self._audience.readers if feed.index < self._gate.clock.index]:
            self._runs += [(readers, run) for run in output.samples if len(run.series)]
            self.unpacked += sum(len(run.series) for run in output.samples)

    def foretell(self, entry: Entry) -> list[Feed]:
        """The gate must fold this entry next, and by itself. Returns the feeds that now have it."""
        world, run = self._gate.world, Samples.read([entry])
        resolved = run.resolved(world)
        run.annotate(np.flatnonzero(resolved.series == STRAY).tolist(), world.policy.signals)
        packed, feeds = run.pack([len(run.series)]), self._audience.feeds
        for feed in (told := [feed for feed in feeds if feed.index == entry.index - 1]):
            feed.add(Update(entry.index, entry.last, entry.time, [] if feed.remote else packed, {}, [], []))
        return told

    def cut(self) -> Callable[[], Round]:
        """The function that completes the updates may be called on any thread."""
        runs = self._runs
        updates = self._updates(self._feeds.values(), self._audience, self._targets, self._needs)
        for feeds, edits in self._edits:
            for feed in updates.keys() & feeds:
                updates[feed].edits.extend(edits)
        if self._placements != (placements := self._gate.memory.roster.placements):
            updates = {feed: replace(update, groups=list(feed.groups)) for feed, update in updates.items()}
        self._cut_index, self._placements, self._edits = self._gate.clock.index, placements, []
        self._runs, self._targets, self._needs, self.unpacked = [], set(), set(), 0

        def complete() -> Round:
            for readers, run in runs:
                packed = run.pack([len(run.series)])
                for feed in updates.keys() & readers:
                    updates[feed].samples.extend(packed)
            return updates

        return complete

    def deliver(self, done: Round) -> None:
        for feed, update in done.items():
            feed.add(update)

    def _seat(self, feeds: dict[str, Feed]) -> None:
        self._feeds, self._audience = feeds, _Audience(feeds.values(), self._gate.world)

    def _updates(
        self, feeds: Iterable[Feed], audience: _Audience, targets: Iterable[str], needs: Iterable[Need]
    ) -> dict[Feed, Update]:
        """Without their samples."""
        gate, clock = self._gate, self._gate.clock
        unheeded = {
            kind: its for kind in gate.world.policy.actions if (its := gate.arbiter.targets.unheeded(kind))
        }
        updates = {
            feed: Update(clock.index, clock.position, clock.time, [], {}, [], [], unheeded=unheeded)
            for feed in feeds
        }
        for key in sorted(targets):
            standing, shadows = gate.arbiter.targets.standing(key), gate.arbiter.targets.shadow_standings(key)
            of, target = split_key(key)
            # A target that has left has no group, and any feed may still hold an earlier standing of it.
            for feed in audience.hearers(key) if target in gate.world.targets[of] else audience.feeds:
                updates[feed].standings[key] = standing
                if shadows:
                    updates[feed].shadow_standings[key] = shadows
        for need in sorted(needs):
            case, poll = gate.arbiter.cases[need], gate.shard.poll(need)
            question = Question(need, case.slot is not None, poll.round, poll.mood, case.parked)
            for feed in audience.hearers(need):
                updates[feed].questions.append(question)
        return updates
