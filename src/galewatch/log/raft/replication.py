"""The leader's stream of entries to one follower.

It sends ahead without waiting, up to a window. After a rejection it probes, with empty appends, for the last
entry that both logs share. If that is older than the tail, it sends the snapshot. So it does to a
follower that has no room for the entries that the snapshot sums up.
"""

import math

from galewatch.log.messages import Append, AppendAccepted, AppendRejected, Heartbeat, Install
from galewatch.log.raft.state import MemberState


class ReplicationStream:
    def __init__(self, state: MemberState, to: str) -> None:
        self.durable = 0
        """The follower has this much of our log on its disk."""
        self.round = 0
        self.heard_at = state.now
        self.sent_at = -math.inf
        self.told_commit = 0
        self.stalled = False
        self.slow_disk = False
        self.fit = False
        self.is_after_0_9 = False
        self.source: str | None = None
        """The follower that supplies this one with committed entries, if the leader does not."""
        self.whole = False
        self.short_of_room = False
        self.reaches_room = False
        self.is_nearly_spent = False
        self._state = state
        self.to = to
        self.sent = self._window_start = state.store.tail.last.index
        self._probing = False
        self._snapshot_sent_at = -math.inf

    @property
    def answers(self) -> bool:
        return self._state.now - self.heard_at < self._state.settings.leader_silence_s

    def pump(self, through: int) -> None:
        """Sends as much as the window allows, up to that index."""
        state, tail, settings = self._state, self._state.store.tail, self._state.settings
        if self.short_of_room and self._is_far_behind_snapshot():
            self._send_snapshot()
            return
        if self.sent < tail.base_index:
            self.sent, self._probing = tail.base_index, True
        while (
            self.sent < through
            and not self._probing
            and tail.weight_between(self._window_start, self.sent) < settings.window_bytes
        ):
            self._send(through)
        if self.durable < through and state.now - self.sent_at >= settings.resend_s:
            self._send(through=self.sent)  # An empty append finds out whether anything was lost.

    def send_heartbeat(self, number: int) -> None:
        state = self._state
        self.told_commit = state.store.commit_index
        state.send(
            self.to, Heartbeat(state.name, state.term, self.told_commit, number, self.answers, self.source)
        )

    def on_accepted(self, accepted: AppendAccepted) -> None:
        self.durable = max(self.durable, accepted.durable)
        self.short_of_room = accepted.short_of_room
        self._window_start = max(self._window_start, accepted.durable)
        if accepted.matched >= self.sent:
            self.sent, self._probing = accepted.matched, False

    def on_rejected(self, rejected: AppendRejected) -> None:
        tail = self._state.store.tail
        if self._probing and rejected.previous_index != self.sent:
            return
        self.durable = min(self.durable, rejected.hint.last_index)
        self._probing = True
        self.sent = self._window_start = tail.last_that_may_match(rejected.hint).last_index
        if rejected.previous_index > tail.base_index:
            self._send(through=self.sent)
        else:
            self._send_snapshot()

    def _is_far_behind_snapshot(self) -> bool:
        store = self._state.store
        skipped = store.tail.weight_between(min(self.sent, store.sealed_index), store.sealed_index)
        return skipped > store.snapshot.size

    def _send_snapshot(self) -> None:
        state = self._state
        if state.now - self._snapshot_sent_at >= state.settings.snapshot_resend_s:
            self._snapshot_sent_at = state.now
            state.send(self.to, Install(state.name, state.term, state.store.snapshot.content))

    def _send(self, through: int) -> None:
        state, tail = self._state, self._state.store.tail
        entries = tail.take(self.sent, through, state.settings.message_bytes)
        state.send(
            self.to,
            Append(state.name, state.term, tail.end_at(self.sent), entries, state.store.commit_index),
        )
        self.sent = entries[-1].index if entries else self.sent
        self.sent_at, self.told_commit = state.now, state.store.commit_index
