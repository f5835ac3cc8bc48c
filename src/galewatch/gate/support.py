"""When the replicas' votes are enough. `journal/honest-votes.md` has the rules that were compared.

A replica has one vote on a need, and its newest answer replaces its last. A vote is about one episode, and
lasts a minute from when its call began.
"""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Literal

import msgspec

from galewatch.cluster.workers import machine_of
from galewatch.evidence.causes import Culprit
from galewatch.policy.schema import Action, Params

VOTE_LASTS_S = 60.0
NOES_TO_DISMISS = 4
"""More than to act: a dismissal waits a minute for its review, so a wrong one costs a missed action."""
NOES_TO_BLAME = 3
"""Noes that name another cause. Fewer than to dismiss, since the need is taken up as soon as that is well."""
AYES_AGAINST_A_CAUSE = 3
"""Once a replica has named one, two that err are not enough."""

Mood = Literal["waiting", "split", "settled", "dismissed"]
"""What replicas are told of the votes so far. While more are needed, they never hear which way those lean."""


class ReplicaVote(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One replica's newest answer: its proposal, less the trace."""

    replica: str
    worker: str
    session: str
    position: int
    """Of the report that holds the proposal."""
    act: bool
    params: Params
    call: str
    reasoned_at: int
    began: float
    after: int
    round: int
    summary: str
    cause: Culprit | None = None
    shared: bool = False
    """It holds the need back on a finding about another, so it may be older than the episode."""


class VoteTally(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The votes that are about a need's present episode."""

    ayes: tuple[ReplicaVote, ...]
    noes: tuple[ReplicaVote, ...]
    ayes_needed: int
    is_dismissed: bool
    culprit: Culprit | None = None
    """What the noes put the errors down to, if they are enough for that."""

    def carries(self, backers: Sequence[ReplicaVote]) -> bool:
        """Only some ayes may be fresh enough to count. Every no does, even from a replica that has died."""
        return len(backers) >= self.ayes_needed and len(backers) > len(self.noes) and is_seconded(backers)

    def upholds_culprit(self, noes: Sequence[ReplicaVote]) -> bool:
        """Whether these noes, which are fresh enough to cite, would clear the deploy by themselves."""
        named = [vote for vote in noes if vote.cause]
        return len(noes) > len(self.ayes) and is_seconded(named) and self.culprit in [v.cause for v in named]


def seconds_beside_owner(action: Action) -> bool:
    """Returns whether its second group is one on the owner's worker, which alone gets a service's events."""
    return action.second_group and action.target == "service"


def is_seconded(votes: Sequence[ReplicaVote]) -> bool:
    """Two groups' replicas on one machine may share a fault, and so cannot second each other."""
    first = machine_of(votes[0].worker) if votes else None
    for vote in votes[1:]:  # noqa: SIM110 A generator takes twice as long.
        if machine_of(vote.worker) != first:
            return True
    return False


def culprit_among(ayes: Sequence[ReplicaVote], noes: Sequence[ReplicaVote], alive: int) -> Culprit | None:
    """The cause that is named most, if the votes clear the deploy. They need not agree on it."""
    named = [vote for vote in noes if vote.cause]
    are_enough = len(named) >= min(NOES_TO_BLAME, alive) or len(noes) >= NOES_TO_DISMISS
    if not (are_enough and len(noes) > len(ayes) and is_seconded(named)):
        return None
    return Counter(sorted(vote.cause for vote in named if vote.cause)).most_common(1)[0][0]


def ayes_to_overturn(seats: int, alive: int) -> int:
    """After a dismissal, so that asking again cannot win by luck: four fifths, or all that are alive."""
    return min(math.ceil(4 * seats / 5), alive)
