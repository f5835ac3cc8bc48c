"""A follower shows that its links would carry more than its leader's do.

The leader's link fills first whether it is narrow or all are, so the leader cannot tell by itself. It names a
load and a time. The follower sends that much link probe to each of the others, and has won if as many have it
by then as a commit would need.

Those connections are idle, and over a distance TCP takes several round trips to speed one up. So a load that
arrives late is followed by a second, which is timed afresh.
"""

from msgspec.structs import replace

from galewatch.log.messages import Challenge, LinkProbe, LinkProbeReply, Won
from galewatch.log.raft.state import MemberState

_WARM_UP_S_MAX = 1.0


class Race:
    def __init__(self, state: MemberState) -> None:
        self._state = state
        self._challenge: Challenge | None = None
        self._ends_at = 0.0
        self._landed_at: set[str] = set()

    def on_challenge(self, challenge: Challenge) -> None:
        state, load = self._state, bytes(challenge.size)
        self._challenge, self._ends_at, self._landed_at = challenge, state.now + challenge.within_s, set()
        for voter in state.members.voters:
            if voter.name not in (state.name, challenge.sender):
                state.send(voter.name, LinkProbe(state.name, state.term, challenge.number, load))

    def on_link_probe(self, link_probe: LinkProbe) -> None:
        state = self._state
        state.send(link_probe.sender, LinkProbeReply(state.name, state.term, link_probe.number))

    def on_landed(self, landed: LinkProbeReply) -> None:
        state, challenge = self._state, self._challenge
        if challenge and (landed.term, landed.number) == (challenge.term, challenge.number):
            self._landed_at.add(landed.sender)
            if len(self._landed_at) + 1 < state.members.majority:
                return
            self._challenge = None
            if state.now <= self._ends_at:
                state.send(challenge.sender, Won(state.name, state.term))
            elif challenge.number > 0 and state.now <= self._ends_at + _WARM_UP_S_MAX:
                self.on_challenge(replace(challenge, number=-challenge.number))
