"""Counts for how long this member has heard nothing from each of its peers.

Time counts only while this member is in touch with a working majority. So neither an outage of the whole
cluster, nor this member's own pause or isolation, makes a peer seem lost. One message starts the count again.

A learner is of use only once it has caught up. So after its first message, only one that shows it nearer to
that counts, and a learner that is heard but gets nowhere is given up like a dead one.
"""

from galewatch.cluster.config import Machine
from galewatch.log import ranges
from galewatch.log.messages import HeldEntries, Message
from galewatch.log.raft.state import MemberState

_STEP_S_MAX = 1.0


class PeerAbsences:
    def __init__(self, state: MemberState) -> None:
        self._state, self._counted_at = state, state.now
        self.seconds: dict[str, float] = {}
        self._learner: Machine | None = None
        self._owed_through = self._least_lacking = 0
        """What had committed when the learner was first heard, and the fewest of those that it has lacked."""

    def hear(self, message: Message) -> None:
        learner = self._state.members.joining
        if learner is None or learner.name != message.sender or self._is_progress(learner, message):
            self.seconds.pop(message.sender, None)

    def _is_progress(self, learner: Machine, message: Message) -> bool:
        if learner != self._learner:
            self._learner = learner
            self._owed_through = self._least_lacking = self._state.store.commit_index
            return True
        if not isinstance(message, HeldEntries):
            return False
        owed = ranges.span(message.expired + 1, self._owed_through)
        missing = ranges.difference(owed, ranges.union(message.on_disk, message.archived))
        before, lacking = self._least_lacking, sum(last - first + 1 for first, last in missing)
        self._least_lacking = min(before, lacking)
        return lacking < before

    def tick(self) -> None:
        state = self._state
        step_s, self._counted_at = state.now - self._counted_at, state.now
        if state.members.joining != self._learner:
            self._learner = None
        if state.keeping_up and 0 <= step_s <= _STEP_S_MAX:
            self.seconds = {peer: self.seconds.get(peer, 0.0) + step_s for peer in state.peers}
