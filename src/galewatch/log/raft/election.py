"""Choosing a leader, with a trial vote first (Ongaro's thesis, chapters 3.4, 3.6 and 9.6).

Invariants:
- A member votes once in a term, and only for a log at least as complete as its own.
- A term is raised only after a majority has said, in a trial, that it hears no leader and would vote. So a
  member that is cut off, or only slow, cannot unseat a working leader.
- A candidate that learns of a restart drops the votes that it has. One of them may come from a disk that has
  since been lost, whose member went on to ask its peers what it had promised before they heard of this
  election.
- A candidate's term is above its generation's number, which is a Unix second. So no member of a history that
  was given up has a log that seems more complete.

A member is silent while it saves a term or a vote, which takes several syncs. So the time that it gives an
election grows with the time that its own writes take, and doubles with each term that elects nobody.
"""

import math

from galewatch.log.messages import RequestVote, Vote
from galewatch.log.raft.rejoin import Rejoin
from galewatch.log.raft.state import MemberState

_WRITES_PER_ELECTION = 6
_WRITE_S_MAX = 1.0
"""One write that hung says little about the next, so only failed terms take the wait further."""
_DOUBLINGS_MAX = 8


class Election:
    def __init__(self, state: MemberState, rejoin: Rejoin) -> None:
        self._state = state
        self._rejoin = rejoin
        self._trial_votes: set[str] = set()
        self._votes: set[str] = set()
        self._deadline, self._stood_at = 0.0, -math.inf
        self._led_term = state.term
        """The last in which it knew of a leader."""
        self._has_led = False
        self.restored = False
        """One of the votes of this election came from a member that was restored."""
        self._back_off()

    @property
    def won(self) -> bool:
        state = self._state
        return bool(self._votes) and state.store.promises_saved and state.is_majority(self._votes)

    def withdraw(self) -> None:
        self._trial_votes.clear()
        self._votes.clear()

    def on_leader_heard(self) -> None:
        """Followers time out one after another, the leader's neighbour first, so votes seldom split."""
        state, settings = self._state, self._state.settings
        self.withdraw()
        self._led_term = state.term
        names = [voter.name for voter in state.members.voters]
        turn = 0
        if state.name in names and state.leader in names:
            turn = (names.index(state.name) - names.index(state.leader) - 1) % len(names)
        self._deadline = state.now + settings.election_s + turn * settings.election_stagger_s

    def on_starts(self, incarnations: list[int]) -> None:
        if self._rejoin.starts.learn(incarnations) and self._votes:
            self.withdraw()
            self._deadline = self._state.now

    def excuse(self, stall_s: float) -> None:
        self._deadline += stall_s

    def tick(self) -> None:
        state = self._state
        if not state.store.promises_saved:
            self._back_off()
        elif state.now >= self._deadline and self._may_stand():
            self._back_off()
            self._trial_votes = {state.name}
            self._vote_request(trial=True)
            self._count_trial()

    def stand(self, has_led: bool = False) -> None:
        """One that `has_led` stands only for a higher term, and has begun any generation that was due."""
        state = self._state
        if self._may_stand():
            state.store.promise(max(state.term, state.members.generation) + 1, state.name)
            self._has_led = has_led
            state.leader = None
            self._trial_votes.clear()
            self._votes, self._stood_at = {state.name}, state.now
            self.restored = self._rejoin.restored and not has_led
            self._back_off()
            self._vote_request(trial=False)

    def on_vote_request(self, vote_request: RequestVote) -> None:
        state = self._state
        granted = (
            vote_request.term == state.term
            and vote_request.end >= state.store.tail.end
            and self._rejoin.may_vote_for(vote_request.end)
        )
        if vote_request.trial:
            # While its last vote is still on the way to its disk, that election has not had its chance.
            able = state.store.promises_saved and not state.store.stuck(state.now)
            granted = granted and able and not state.hears_leader
        else:
            granted = granted and state.store.promises.vote in (None, vote_request.sender)
            if granted:
                state.store.promise(state.term, vote_request.sender)
        if granted:
            self._back_off()
            if vote_request.sender < state.name:
                self._trial_votes.clear()  # Of two trials at once, only one should go on.
        about_itself = state.clock.time(), self._rejoin.starts.witnessed, self._rejoin.restored
        vote = Vote(state.name, state.term, vote_request.trial, granted, *about_itself)
        state.send(vote_request.sender, vote)

    def on_vote(self, vote: Vote) -> None:
        if vote.granted and not vote.trial:  # Any other may answer a far older vote request.
            self._state.note_wall_clock(vote.sender, vote.wall, self._stood_at)
            self.restored |= vote.restored and not self._has_led
        self.on_starts(vote.starts)
        votes = self._trial_votes if vote.trial else self._votes
        if vote.granted and votes:
            votes.add(vote.sender)
            self._count_trial()

    def _may_stand(self) -> bool:
        state = self._state
        able = state.members.votes(state.name) and not state.store.stuck(state.now)
        return able and self._rejoin.may_vote_for(state.store.tail.end)

    def _count_trial(self) -> None:
        if self._state.is_majority(self._trial_votes):
            self.stand()

    def _vote_request(self, trial: bool) -> None:
        state = self._state
        for name in state.peers:
            state.send(name, RequestVote(state.name, state.term, trial, state.store.tail.end))

    def _back_off(self) -> None:
        state, settings = self._state, self._state.settings
        write_s = min(state.store.write_s, _WRITE_S_MAX)
        doublings = min(
            max(0, state.term - max(self._led_term, state.members.generation) - 1), _DOUBLINGS_MAX
        )
        wait_s = settings.election_s + _WRITES_PER_ELECTION * write_s * 2**doublings
        self._deadline = max(self._deadline, state.now + wait_s * state.rng.uniform(0.4, 0.8))
