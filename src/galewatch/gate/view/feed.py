"""What a member's worker or feeder hears from the gate: edits, what was decided, seats, and how far that is.

A `remote` feed is read by another process, which takes the events from the log. Any other gets the gate's
own. Feeds advance together, in rounds:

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
from galewatch.gate.api import Question, Seat, Update
from galewatch.gate.output import Output
from galewatch.gate.state.memory import Retracted
from galewatch.gate.view.view import View
from galewatch.log.entries import Entry
from galewatch.policy.catalog import STRAY
from galewatch.policy.world import Edit, Need, World

QUEUED_EVENTS_MAX = 2_000_000
"""A worker with more than this many waiting loses its feed, and starts a new session."""
QUEUED_PIECES_MAX = 50_000
"""The same, for the packed pieces that hold them, and edits."""


class Feed:
    def __init__(self, feeds: "Feeds", view: View, worker: str, session: str, remote: bool) -> None:
        self._feeds, self._view, self._worker, self.session = feeds, view, worker, session
        self.remote, self._seats = remote, dict[str, Seat]()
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
    def groups(self) -> list[str]:
        worker = self._view.roster.workers.get(self._worker)
        return list(worker.groups) if worker else []

    @property
    def closed(self) -> bool:
        ended = self._view.roster.in_session(self._worker, self.session) is None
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
        self._seats.update(update.seats)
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
            self._seats,
        )
        self._edits, self._groups, self._shadow_standings, self._seats = [], None, {}, {}
        self._samples, self._events, self._standings, self._questions = [], 0, {}, {}
        self.sent_index = update.index
        return update

    def take(self) -> Update:
        """Everything up to the gate's position, for a replica that runs on the gate's own thread."""
        if self._feeds.have_news:
            self._feeds.deliver(self._feeds.cut()())
        return self.collect()


Round = dict[Feed, Update]


class Feeds:
    """All of one gate's feeds."""

    def __init__(self, view: View) -> None:
        self._view = view
        self._feeds: dict[tuple[str, str], Feed] = {}
        self._sessions: dict[str, str | None] = {}
        self._cut_index = view.clock.index
        self._runs: list[tuple[list[Feed], Samples]] = []
        self._edits: list[tuple[list[Feed], list[Edit | Retracted]]] = []
        self._placements = view.roster.placements
        self._targets: set[str] = set()
        self._needs: set[Need] = set()
        self.unpacked = 0
        """Events since the last cut."""

    def __len__(self) -> int:
        return len(self._feeds)

    @property
    def have_news(self) -> bool:
        return self._view.clock.index > self._cut_index

    @property
    def delivered_index(self) -> int:
        return min((feed.index for feed in self._feeds.values()), default=self._view.clock.index)

    def open(self, worker: str, session: str, remote: bool = False, reader: str = "") -> Feed:
        view, feed = self._view, Feed(self, self._view, worker, session, remote)
        self._feeds[worker, reader] = feed
        feed.add(replace(self._update(view.targets, view.questions, view.roster.workers), groups=feed.groups))
        return feed

    def get(self, worker: str, reader: str = "") -> Feed | None:
        return self._feeds.get((worker, reader))

    def publish(self, output: Output) -> None:
        if any(feed.closed for feed in self._feeds.values()):
            self._feeds = {name: feed for name, feed in self._feeds.items() if not feed.closed}
        edits: list[Edit | Retracted] = [*output.edits, *output.retractions]
        if edits and self._feeds:
            self._edits.append((list(self._feeds.values()), sorted(edits, key=attrgetter("position"))))
        if self._feeds:
            self._targets |= output.targets
            self._needs |= output.needs
        if readers := [
            one for one in self._feeds.values() if not one.remote and one.index < self._view.clock.index
        ]:
            self._runs += [(readers, run) for run in output.samples if len(run.series)]
            self.unpacked += sum(len(run.series) for run in output.samples)

    def foretell(self, entry: Entry, world: World) -> list[Feed]:
        """The gate must fold this entry next, and by itself. Returns the feeds that now have it."""
        run = Samples.read([entry])
        resolved = run.resolved(world)
        run.annotate(np.flatnonzero(resolved.series == STRAY).tolist(), world.policy.signals)
        packed, feeds = run.pack([len(run.series)]), self._feeds.values()
        for feed in (told := [feed for feed in feeds if feed.index == entry.index - 1]):
            feed.add(Update(entry.index, entry.last, entry.time, [] if feed.remote else packed, {}, [], []))
        return told

    def cut(self) -> Callable[[], Round]:
        """The function that completes the updates may be called on any thread."""
        runs, roster = self._runs, self._view.roster
        placements, before = roster.placements, self._sessions
        self._sessions = {name: worker.session for name, worker in roster.workers.items()}
        have_moved = placements != self._placements
        reseated = {name for name, _ in before.items() ^ self._sessions.items()}
        update = self._update(
            self._targets, self._needs, reseated.union(roster.workers if have_moved else ())
        )
        updates = {
            feed: replace(update, samples=[], edits=[], groups=feed.groups if have_moved else None)
            for feed in self._feeds.values()
        }
        for feeds, edits in self._edits:
            for feed in updates.keys() & feeds:
                updates[feed].edits.extend(edits)
        self._cut_index, self._placements, self._edits = self._view.clock.index, placements, []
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

    def _update(self, targets: Iterable[str], needs: Iterable[Need], workers: Iterable[str]) -> Update:
        """What every feed hears alike."""
        view, clock, of = self._view, self._view.clock, self._view.standings
        standings = {key: of.standing(key) for key in sorted(targets)}
        shadows = {key: its for key in standings if (its := of.shadow_standings(key))}
        questions = [view.questions.get(need) or Question(need) for need in sorted(needs)]
        unheeded = {kind: some for kind in view.kinds.policy.actions if (some := of.unheeded(kind))}
        seats = {
            name: Seat(one.session, [*one.groups])
            if (one := view.roster.workers.get(name))
            else Seat(None, [])
            for name in sorted(workers)
        }
        place = clock.index, clock.position, clock.time
        return Update(*place, [], standings, questions, [], None, shadows, unheeded, seats)
