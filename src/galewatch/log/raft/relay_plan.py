"""Decides which followers of a busy leader take the committed entries from another follower.

A commit needs only the two quickest followers. The others get each entry once it has committed, and by then
the quick ones have it too. So under a heavy load each slow follower is told to ask a quick one, which halves
what the leader encrypts and sends. The leader itself still sends whatever a commit or an order waits for.
A follower that falls behind in this way, as when its link to that peer is broken, is served by the leader
again for a while.
"""

import math
from operator import attrgetter

from galewatch.log.raft.replication import ReplicationStream
from galewatch.log.raft.state import MemberState

_BEHIND_S_MAX = 0.5
"""It is well over `LogSettings.lazy_sync_s`, for which a follower may put off its acknowledgement."""
_DIRECT_S = 10.0
_NAME = attrgetter("to")


class RelayPlan:
    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._due: dict[str, tuple[int, float]] = {}
        """For each follower that has a source: an index that it must reach, and by when."""
        self._direct_until: dict[str, float] = {}

    def assign(self, quick: list[ReplicationStream], slow: list[ReplicationStream], is_heavy: bool) -> None:
        """Sets the `source` of each of these streams."""
        quick, slow = sorted(quick, key=_NAME), sorted(slow, key=_NAME)  # A change of source costs a copy.
        for stream in quick:
            stream.source = None
        for number, stream in enumerate(slow):
            peer = quick[number % len(quick)] if is_heavy and quick else None
            may_relay = peer and peer.answers and stream.is_after_0_9 and not stream.short_of_room
            stream.source = peer.to if peer and may_relay and self._keeps_up(stream) else None

    def _keeps_up(self, stream: ReplicationStream) -> bool:
        state, name = self._state, stream.to
        if state.now < self._direct_until.get(name, -math.inf):
            return False
        if stream.source is None or stream.durable >= self._due[name][0]:
            self._due[name] = state.store.commit_index, state.now + _BEHIND_S_MAX
        elif state.now > self._due[name][1]:
            self._direct_until[name] = state.now + _DIRECT_S
            return False
        return True
