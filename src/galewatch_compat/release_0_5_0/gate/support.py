"""When the replicas' votes are enough. `journal/honest-votes.md` has the rules that were compared.

A replica has one vote on a need, and its newest answer replaces its last. A vote is about one episode, and
lasts a minute from when its call began.
"""

import math
from collections.abc import Sequence
from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.policy.schema import Params

VOTE_LASTS_S = 60.0
NOES_TO_DISMISS = 4
"""More than to act: a dismissal waits a minute for its review, so a wrong one costs a missed action."""

Mood = Literal["waiting", "split", "settled", "dismissed"]
"""What replicas are told of the votes so far. While more are needed, they never hear which way those lean."""


class Vote(msgspec.Struct, frozen=True, array_like=True, gc=False):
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


class Tally(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The votes that are about a need's present episode."""

    ayes: tuple[Vote, ...]
    noes: tuple[Vote, ...]
    ayes_needed: int
    is_dismissed: bool

    def carries(self, backers: Sequence[Vote]) -> bool:
        """Only some ayes may be fresh enough to count. Every no does, even from a replica that has died."""
        return len(backers) >= self.ayes_needed and len(backers) > len(self.noes) and is_seconded(backers)


def is_seconded(votes: Sequence[Vote]) -> bool:
    """Two groups' replicas on one worker share their perception, and so cannot second each other."""
    return len({vote.worker for vote in votes}) >= 2


def ayes_to_overturn(seats: int, alive: int) -> int:
    """After a dismissal, so that asking again cannot win by luck: four fifths, or all that are alive."""
    return min(math.ceil(4 * seats / 5), alive)
