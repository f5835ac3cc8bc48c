"""Counts for how long this member has heard nothing from each of its peers.

Time counts only while this member is in touch with a working majority. So neither an outage of the whole
cluster, nor this member's own pause or isolation, makes a peer seem lost. One message starts the count again.
"""

from galewatch.log.raft.state import MemberState

_STEP_S_MAX = 1.0


class PeerAbsences:
    def __init__(self, state: MemberState) -> None:
        self._state, self._counted_at = state, state.now
        self.seconds: dict[str, float] = {}

    def hear(self, peer: str) -> None:
        self.seconds.pop(peer, None)

    def tick(self) -> None:
        state = self._state
        step_s, self._counted_at = state.now - self._counted_at, state.now
        if state.keeping_up and 0 <= step_s <= _STEP_S_MAX:
            self.seconds = {peer: self.seconds.get(peer, 0.0) + step_s for peer in state.peers}
