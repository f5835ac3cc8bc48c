"""Taking entries from the leader, or committed ones from a peer when the leader is out of reach or says so.

Invariants:
- The log equals that of this term's leader up to `_matched`. Only that much is acknowledged or committed.
- Committed entries are in the log of every later leader, so a relayed append is just a late one from the
  leader.
"""

import math

from galewatch.errors import Malformed
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.messages import Append, AppendAccepted, AppendRejected, Heartbeat, Install, RequestRelay
from galewatch.log.raft.state import MemberState


class Follower:
    """One term of following."""

    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._matched = state.store.commit_index
        self._acknowledged = 0
        self._said_short = False
        self._newest_commit = 0
        self._round = 0

    @property
    def lacks_no_commit(self) -> bool:
        """Whether it is in touch with the leader, and has all that the leader says has committed."""
        state = self._state
        return state.talks_with_leader and 0 < self._newest_commit <= state.store.commit_index

    def on_heartbeat(self, heartbeat: Heartbeat) -> bool:
        """Returns whether it asks for a reply."""
        self._learn(heartbeat.commit)
        self._state.heard_by_leader = heartbeat.heard
        if heartbeat.heard:
            self._state.answered_at = self._state.now
        new = heartbeat.round > self._round
        self._round = max(self._round, heartbeat.round)
        return new

    def on_append(self, append: Append) -> None:
        state, store = self._state, self._state.store
        if append.entries and store.backlogged:
            return
        previous_index = append.previous.last_index
        if previous_index > store.commit_index and not store.tail.has(append.previous):
            if not append.relayed:
                hint = store.tail.last_that_may_match(append.previous)
                state.send(append.sender, AppendRejected(state.name, state.term, previous_index, hint))
            return
        for entry in append.entries:
            if (index := entry.first_index) <= store.tail.last.index:
                if index <= store.commit_index or store.tail.at(index).term == entry.term:
                    continue
                store.drop_after(index - 1)
            state.append(entry)
        self._matched = max(self._matched, append.entries[-1].index if append.entries else previous_index)
        self._learn(append.commit)
        self.acknowledge(even_if_repeated=not append.entries)

    def on_install(self, install: Install) -> None:
        state, store = self._state, self._state.store
        if store.backlogged:
            return
        try:
            ledger = Ledger.restore(install.snapshot, state.settings.producers_max)
        except Malformed:
            return
        # Our whole segments may be among the few copies. Committing seals them, so that they are kept.
        ours = store.tail.between(store.commit_index, store.tail.last.index)
        shared = next((entry.index for entry in reversed(ours) if ledger.includes(entry)), 0)
        state.commit(shared, newest=max(self._newest_commit, ledger.last.index))
        if store.commit_index < ledger.last.index:
            store.install(install.snapshot, ledger)
            state.appended_at = state.now
            state.requests.lose_track()
        self._matched = max(self._matched, store.commit_index)
        self.acknowledge(even_if_repeated=True)

    def acknowledge(self, even_if_repeated: bool = False) -> None:
        state = self._state
        durable = min(self._matched, state.store.durable_index)
        short = state.store.short_of_room
        news = durable > self._acknowledged or short != self._said_short
        if state.leader is not None and (news or even_if_repeated):
            self._acknowledged, self._said_short = durable, short
            state.send(state.leader, AppendAccepted(state.name, state.term, self._matched, durable, short))

    def _learn(self, commit: int) -> None:
        self._newest_commit = max(self._newest_commit, commit)
        self._state.commit(min(self._newest_commit, self._matched), self._newest_commit)


class Relay:
    """Both sides of following through a peer. Each `RequestRelay` is answered once, when there is something
    new."""

    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._waiting: dict[str, int] = {}
        self._source: str | None = None
        self._is_assigned = False
        """Whether the leader has named that source."""
        self._asked_at = -math.inf
        self._snapshot_sent_at = -math.inf

    def on_heartbeat(self, source: str | None) -> None:
        """Follows the source that the leader names. A question or its answer may have been lost."""
        state, was_assigned, self._is_assigned = self._state, self._is_assigned, source is not None
        is_new = source != self._source or not was_assigned
        if source is not None and (is_new or state.now - self._asked_at >= state.settings.election_s):
            self._ask(source)

    def tick(self) -> None:
        state = self._state
        if (
            not state.talks_with_leader
            and state.peers
            and not state.store.short_of_room
            and state.now - self._asked_at >= state.settings.election_s
        ):
            others = [name for name in state.peers if name not in (self._source, state.leader)]
            self._ask(state.rng.choice(others or state.peers))

    def on_relayed(self, sender: str, advanced: bool, behind_s: float) -> None:
        """A peer's word is only as new as its own. Otherwise two that are cut off keep each other ready."""
        self._state.answered_at = max(self._state.answered_at, self._state.now - behind_s)
        if self._state.talks_with_leader:  # The leader may have sent those entries first, as for an order.
            wants_more = self._is_assigned and not self._state.store.backlogged
        else:
            wants_more = advanced
        if wants_more and sender == self._source:
            self._ask(sender)

    def on_follow(self, follow: RequestRelay) -> None:
        self._waiting[follow.sender] = follow.commit

    def advance(self) -> None:
        state, store, behind_s = self._state, self._state.store, self._state.behind_s
        for name in [name for name, commit in self._waiting.items() if commit < store.commit_index]:
            after = self._waiting.pop(name)
            if after >= store.tail.base_index:
                entries = store.tail.take(after, store.commit_index, state.settings.window_bytes // 4)
                previous = store.tail.end_at(after)
                append = Append(state.name, state.term, previous, entries, store.commit_index, True, behind_s)
                state.send(name, append)
            elif state.now - self._snapshot_sent_at >= state.settings.snapshot_resend_s:
                self._snapshot_sent_at = state.now
                state.send(name, Install(state.name, state.term, store.snapshot.content, True, behind_s))

    def _ask(self, name: str) -> None:
        state = self._state
        self._source, self._asked_at = name, state.now
        state.send(name, RequestRelay(state.name, state.term, state.store.commit_index))
