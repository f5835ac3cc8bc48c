"""The whole cluster's ration of the facts and deploy notices that gates and replicas fold one by one.

It is kept by the leader, because that is the one process which every gateway asks. A gateway books what a
request will cost before it appends it, and is told how long to wait. Nothing is replicated: a new leader
allows one more burst, and a gateway that books and then fails has only wasted its turn. The copies
of a batch that a client sends to several gateways are folded once, so they share one turn.
"""

import math
from collections import OrderedDict

import msgspec

from galewatch.log.requests import Declined

SHARES = {"fact": 0.2, "deploy": 0.3}
"""Of each shard's time, by account: 3,000 a second of the dearest. The rest is for decisions."""
CREDIT_S = 7.0
"""After a quiet spell, what an account earns in this time need not wait."""
PATIENCE_S = 10.0
"""With the credit, it makes room for a burst of 50,000 of the dearest."""
REMEMBERED_S = 2 * PATIENCE_S
"""A copy that comes later than this books anew, so that turns cannot be hoarded."""


class _Turn(msgspec.Struct):
    booked_at: float
    at: float
    spans_s: dict[str, float]
    """By account: over how much time its work is spread."""


class StatementRation:
    def __init__(self) -> None:
        self._paid_at = dict.fromkeys(SHARES, -math.inf)
        """By account: when the work booked so far will have been spread over enough time."""
        self._turns = OrderedDict[str, _Turn]()

    def book(
        self, work_s: dict[str, float], now: float, is_spent: bool = False, key: str | None = None
    ) -> float | Declined:
        """Returns how long to wait. One `key` is charged once, and can be asked about again.

        Work that `is_spent` is never declined, and puts off the turns that are still to come.
        """
        while self._turns and next(iter(self._turns.values())).booked_at + REMEMBERED_S < now:
            self._turns.popitem(last=False)
        if key is not None and key in self._turns:
            return self._look_up(key, now)
        spans_s = {account: its / SHARES[account] for account, its in work_s.items()}
        # It must fit in the credit whole. So of two large requests, the second waits for the first.
        at = max([now, *(self._paid_at[one] - max(0.0, CREDIT_S - its) for one, its in spans_s.items())])
        if is_spent:
            for turn in self._turns.values():
                turn.at += (turn.at > now) * max((spans_s.get(one, 0.0) for one in turn.spans_s), default=0.0)
        elif at - now > PATIENCE_S:
            return _declined(at - now)
        for account, its in spans_s.items():
            self._paid_at[account] = max(self._paid_at[account], now) + its
        if key is not None:
            self._turns[key] = _Turn(now, now if is_spent else at, spans_s)
        return at - now

    def _look_up(self, key: str, now: float) -> float | Declined:
        """A turn that has been put off too far is given back."""
        turn = self._turns[key]
        if turn.at - turn.booked_at <= PATIENCE_S:
            return max(0.0, turn.at - now)
        for account, its in self._turns.pop(key).spans_s.items():
            self._paid_at[account] -= its
        return _declined(turn.at - now)


def _declined(wait_s: float) -> Declined:
    cause = f"the cluster has taken its fill of facts and deploy notices for the next {max(wait_s, 1):.0f} s"
    return Declined(f"overloaded: {cause}", overloaded=True)
