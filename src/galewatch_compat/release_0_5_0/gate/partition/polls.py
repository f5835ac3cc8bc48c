"""One need's votes: which of them count, and whether the replicas should answer again.

    waiting ◀──▶ split ──everyone has answered──▶ the next round
       └───────────┴──▶ settled | dismissed ──review──▶ the next round, which takes four fifths

Invariant: each replica has one vote, whatever the number of rounds.
"""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from galewatch_compat.release_0_5_0.gate.levels import QUIET, Level
from galewatch_compat.release_0_5_0.gate.support import (
    NOES_TO_DISMISS,
    VOTE_LASTS_S,
    Mood,
    Tally,
    Vote,
    ayes_to_overturn,
    is_seconded,
)
from galewatch_compat.release_0_5_0.gate.timers import NEVER

REVIEW_FIRST_S, REVIEW_LAST_S = 60.0, 3600.0


class Poll(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What a partition remembers of one need."""

    votes: dict[str, Vote] = {}
    """By replica."""
    round: int = 0
    """A replica whose answer is from an earlier round reasons again."""
    mood: Mood = "waiting"
    dismissals: int = 0
    """Since its symptom last went. A flap of one series among many, or a move, does not start it afresh."""
    review_at: float = NEVER
    went_at: int = 0
    absent_since: float = NEVER
    """When its symptom was found absent, if no event made it go. It has gone once a whole run says so."""
    patched_at: int = 0
    told: Level = QUIET
    wake_at: float = NEVER


class Electorate(NamedTuple):
    """Who may vote on a need, with a second group's replicas counted in."""

    seats: int
    alive: int
    owners_alive: int
    sessions: dict[str, str]
    """Of the workers that are voting."""


def count(poll: Poll, began: int | None, electorate: Electorate, time: float) -> tuple[Poll, Tally | None]:
    """`began` is where the episode did. Before there is one, the votes only steer the calls."""
    if time >= poll.review_at or (began is None and poll.review_at < NEVER):
        poll = replace(poll, round=poll.round + 1, review_at=NEVER)
    ayes, noes = _sides(poll, began or 0, electorate, time)
    needed = ayes_to_overturn(electorate.seats, electorate.alive) if poll.dismissals else 2
    tally = Tally(ayes, noes, needed, is_dismissed=False)
    if tally.carries(ayes):
        return _with_mood(poll, "settled"), tally
    if poll.review_at < NEVER:
        return _with_mood(poll, "dismissed"), replace(tally, is_dismissed=True)

    answered = [vote for vote in ayes + noes if vote.round >= poll.round]
    expected = electorate.alive if poll.dismissals else electorate.owners_alive
    everyone = len(answered) >= expected and is_seconded(answered)
    if began is not None and _dismisses(poll, tally, answered, everyone):
        review_s = min(REVIEW_FIRST_S * 4 ** min(poll.dismissals, 8), REVIEW_LAST_S)
        poll = replace(poll, mood="dismissed", dismissals=poll.dismissals + 1, review_at=time + review_s)
        return poll, replace(tally, is_dismissed=True)
    if everyone and began is not None:
        poll = replace(poll, round=poll.round + 1)
    if noes or poll.dismissals:
        return _with_mood(poll, "split"), tally
    return _with_mood(poll, "waiting"), None


def _sides(
    poll: Poll, began: int, electorate: Electorate, time: float
) -> tuple[tuple[Vote, ...], tuple[Vote, ...]]:
    """A replica that has not heard of the target's last action is answering an older question."""
    after = max((vote.after for vote in poll.votes.values()), default=0)
    ayes, noes = [], []
    for vote in poll.votes.values():
        if vote.after == after and vote.reasoned_at >= began and time - vote.began < VOTE_LASTS_S:
            if not vote.act:
                noes.append(vote)
            elif electorate.sessions.get(vote.worker) == vote.session:
                ayes.append(vote)
    return tuple(ayes), tuple(noes)


def _dismisses(poll: Poll, tally: Tally, answered: list[Vote], everyone: bool) -> bool:
    noes = [vote for vote in answered if not vote.act]
    if len(noes) >= NOES_TO_DISMISS and len(noes) > len(tally.ayes):
        return True
    # A review that fails leaves the dismissal. With too few alive to dismiss, all must say no twice.
    return everyone and (poll.dismissals > 0 or (poll.round > 0 and not tally.ayes))


def _with_mood(poll: Poll, mood: Mood) -> Poll:
    return poll if poll.mood == mood else replace(poll, mood=mood)
