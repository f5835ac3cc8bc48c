"""One need's votes: which of them count, and whether the replicas should answer again.

| the votes                                 | mood      | what follows                                |
|-------------------------------------------|-----------|---------------------------------------------|
| agree, and are too few                    | waiting   |                                             |
| disagree, or too few overturn a dismissal | split     | the reserves join                           |
| are all in, and neither carry nor dismiss | split     | the next round: everyone reasons again      |
| carry                                     | settled   | the arbiter may act                         |
| blame something else                      | settled   | the arbiter excuses the deploy              |
| dismiss                                   | dismissed | later a new round, which takes four fifths  |

A replica may be alive and give no answer, as when its model is down or hangs. So once most zones have
answered, the rest have `PATIENCE_S`, and the votes are then taken to be all in. A late one still counts.
Likewise most zones overturn a dismissal, if they are all for that and the rest have had `REVIEW_PATIENCE_S`.

A service's events go only to its own group's worker, so its second group is another on that worker. The two
share one survey of other causes. So once a no names a cause, that group's yeses are left out.

Invariant: each replica has one vote, whatever the number of rounds.
"""

from collections.abc import Callable
from operator import attrgetter
from typing import NamedTuple

import msgspec

from galewatch.cluster.config import ZONES
from galewatch.gate.state.roster import group_of, replica_name, zone_of
from galewatch.gate.support import (
    AYES_AGAINST_A_CAUSE,
    NOES_TO_DISMISS,
    VOTE_LASTS_S,
    Mood,
    ReplicaVote,
    VoteTally,
    ayes_to_overturn,
    culprit_among,
    is_seconded,
)
from galewatch.gate.timers import NEVER

REVIEW_FIRST_S, REVIEW_LAST_S = 60.0, 3600.0
PATIENCE_S = 3.0
REVIEW_PATIENCE_S = 8.0
"""From when the calls began. Only one call in a hundred takes longer."""
_AFTER = attrgetter("after")
_BESIDE = "\0"


def seat_beside(owner: str, zone: int) -> str:
    """Names the one seat that a zone has for a service's second group, whichever group that is."""
    return replica_name(owner + _BESIDE, zone)


class Dismissal(msgspec.Struct, frozen=True, gc=False):
    """That the replicas have turned a need down. It lasts until the symptom has gone from every instance."""

    count: int
    review_at: float = NEVER
    """Never, while the review is under way."""


class EligibleVoters(NamedTuple):
    """Who may vote on a need, with a second group's replicas counted in."""

    seats: int
    alive: int
    owners_alive: int


class Poll(msgspec.Struct, omit_defaults=True, gc=False):
    votes: dict[str, ReplicaVote] = {}
    """By seat: the replica's name, or `seat_beside` for a service's second group."""
    round: int = 0
    """A replica whose answer is from an earlier round reasons again."""
    mood: Mood = "waiting"
    closes_at: float = NEVER
    """When this round ceases to wait for the replicas that have yet to answer."""

    @property
    def changes_at(self) -> float:
        """When time alone could change the count."""
        soonest = self.closes_at
        for vote in self.votes.values():
            if vote.began + VOTE_LASTS_S < soonest:
                soonest = vote.began + VOTE_LASTS_S
        return soonest

    def depends_on(self, workers: set[str], has_begun: bool) -> bool:
        """Tells whether `count`, with no dismissal, could turn on whether these workers are voting.

        It does if one of them has voted here, or if it must ask how many could: to weigh a cause, or to close
        a round of an episode that `has_begun`.
        """
        if has_begun and self.mood != "settled" and len(self.votes) > 1:
            return True
        return any(vote.cause or vote.worker in workers for vote in self.votes.values())

    def drop_lapsed(self, deciders: list[str], time: float) -> None:
        """Drops the votes that are too old, or whose group has lost its seat."""
        self.votes = {
            seat: vote
            for seat, vote in self.votes.items()
            if time - vote.began < VOTE_LASTS_S and group_of(seat).removesuffix(_BESIDE) in deciders
        }

    def count(
        self,
        dismissal: Dismissal | None,
        began: int | None,
        sessions: dict[str, str],
        eligible_voters: Callable[[], EligibleVoters],
        time: float,
    ) -> tuple[VoteTally | None, Dismissal | None]:
        """Moves to the mood and round that the votes call for. Returns their tally, unless they are merely
        too few, and the dismissal as it now stands.

        `began` is where the episode did. Before there is one, the votes only steer the replicas' calls.
        `sessions` are of the workers that are voting. Votes that agree need no more of the electorate.
        """
        closes_at, self.closes_at = self.closes_at, NEVER
        if dismissal and dismissal.review_at < NEVER and (time >= dismissal.review_at or began is None):
            self.round, dismissal = self.round + 1, Dismissal(dismissal.count)
        ayes, noes = self._sides(began or 0, sessions, time)
        if not (noes or dismissal) and len(ayes) < 2:
            self.mood = "waiting"
            return None, None
        named = sum(vote.cause is not None for vote in noes) if noes else 0
        if dismissal:
            needed = self._needed_to_overturn(ayes, noes, eligible_voters(), time)
        elif named:
            ayes = tuple(vote for vote in ayes if self.votes.get(vote.replica) is vote)
            needed = min(AYES_AGAINST_A_CAUSE, eligible_voters().owners_alive)
        else:
            needed = 2
        tally = VoteTally(ayes, noes, needed, is_dismissed=False)
        if tally.carries(ayes):
            self.mood = "settled"
            return tally, dismissal
        if named and (culprit := culprit_among(ayes, noes, eligible_voters().owners_alive)):
            self.mood = "settled"
            return VoteTally(ayes, noes, needed, False, culprit), None
        if began is not None and (dismissal.review_at == NEVER if dismissal else len(ayes) + len(noes) > 1):
            dismissal = self._close_round(tally, dismissal, eligible_voters(), time, closes_at)
        if dismissal and dismissal.review_at < NEVER:
            self.mood = "dismissed"
            return VoteTally(ayes, noes, needed, is_dismissed=True), dismissal
        agree = not noes or (named == len(noes) and not ayes)
        self.mood = "waiting" if agree and not dismissal else "split"
        return tally if self.mood == "split" else None, dismissal

    def _needed_to_overturn(
        self,
        ayes: tuple[ReplicaVote, ...],
        noes: tuple[ReplicaVote, ...],
        eligible_voters: EligibleVoters,
        time: float,
    ) -> int:
        """Zones that give no answer in time count as dead, as they did for the dismissal."""
        needed, zones = ayes_to_overturn(*eligible_voters[:2]), len({zone_of(vote.replica) for vote in ayes})
        if noes or zones <= ZONES // 2 or len(ayes) >= needed:
            return needed
        if time < (closes_at := max(vote.began for vote in ayes) + REVIEW_PATIENCE_S):
            self.closes_at = closes_at
            return needed
        return min(needed, zones * eligible_voters.seats // ZONES)

    def _sides(
        self, began: int, sessions: dict[str, str], time: float
    ) -> tuple[tuple[ReplicaVote, ...], ...]:
        """A replica that has not heard of the target's last action is answering an older question."""
        # `after` falls when a target's past is forgotten, so the one to go by is the most recently known.
        if len(afters := set(map(_AFTER, self.votes.values()))) > 1:
            _, after = max((max(vote.reasoned_at, vote.after), vote.after) for vote in self.votes.values())
        else:
            after = afters.pop() if afters else 0
        ayes: list[ReplicaVote] = []
        noes: list[ReplicaVote] = []
        for vote in self.votes.values():
            if (
                vote.after == after
                and (vote.shared or vote.reasoned_at >= began)
                and time - vote.began < VOTE_LASTS_S
            ):
                if not vote.act:
                    noes.append(vote)
                elif sessions.get(vote.worker) == vote.session:
                    ayes.append(vote)
        return tuple(ayes), tuple(noes)

    def _close_round(
        self,
        tally: VoteTally,
        earlier: Dismissal | None,
        eligible_voters: EligibleVoters,
        time: float,
        closes_at: float,
    ) -> Dismissal | None:
        """For votes that do not carry: dismisses the need, begins the next round, or waits for more."""
        answered = [vote for vote in tally.ayes + tally.noes if vote.round >= self.round]
        expected = eligible_voters.alive if earlier else eligible_voters.owners_alive
        are_all_in = len(answered) >= expected and is_seconded(answered)
        noes = sum(not vote.act for vote in answered)
        is_outvoted = noes >= NOES_TO_DISMISS and noes > len(tally.ayes)
        # A review goes on for as long as those who have yet to answer could overturn the dismissal.
        zones = {zone_of(vote.replica) for vote in answered if not (earlier and vote.act)}
        if len(zones) > ZONES // 2 and not (are_all_in or is_outvoted):
            are_all_in = time >= closes_at
            self.closes_at = NEVER if are_all_in else min(closes_at, time + PATIENCE_S)
        # A review that fails leaves the dismissal. With too few answers to outvote it, all must say no twice.
        if is_outvoted or (are_all_in and (earlier or (self.round > 0 and not tally.ayes))):
            count = earlier.count if earlier else 0
            return Dismissal(count + 1, time + min(REVIEW_FIRST_S * 4 ** min(count, 8), REVIEW_LAST_S))
        self.round += are_all_in
        return earlier
