"""The whole cluster's ration of the facts and deploy notices that gates and replicas fold one by one.

It is kept by the leader, because that is the one process which every gateway asks. A gateway books what a
request will cost before it appends it, and is told how long to wait. Nothing is replicated: a new leader
allows one more burst, and a gateway that books and then fails has only wasted its turn. The copies
of a batch that a client sends to several gateways are folded once, so they share one turn.
"""

import math
from collections import OrderedDict

from galewatch.log.requests import Declined

SHARE = 0.2
"""Of a gate's time, for each account. The rest is for decisions, and for hosts that are slow or busy."""
BURST_S = 0.3
"""Of work, which need not wait after a quiet spell."""
STALL_S = 0.5
"""Nothing is decided while one request is folded. Its estimate beyond this counts twice, so votes follow."""
PATIENCE_S = 10.0
REMEMBERED_S = 2 * PATIENCE_S
"""A copy that comes later than this books anew, so that turns cannot be hoarded."""


class Ration:
    def __init__(self) -> None:
        self._paid_at: dict[str, float] = {}
        """By account: when the work booked so far will have been spread over enough time."""
        self._turns = OrderedDict[str, tuple[float, float]]()
        """By key: when it was booked, and when its turn is."""

    def book(
        self, work_s: dict[str, float], now: float, is_spent: bool = False, key: str | None = None
    ) -> float | Declined:
        """Returns how long to wait. Work that `is_spent` is never declined. One `key` is charged once."""
        while self._turns and next(iter(self._turns.values()))[0] + REMEMBERED_S < now:
            self._turns.popitem(last=False)
        if key is not None and key in self._turns:
            return max(0.0, self._turns[key][1] - now)
        paid_at = {account: max(self._paid_at.get(account, -math.inf), now) for account in work_s}
        wait_s = max(0.0, max(paid_at.values(), default=now) - BURST_S / SHARE - now)
        if wait_s > PATIENCE_S and not is_spent:
            cause = f"the cluster has taken its fill of facts and deploy notices for the next {wait_s:.0f} s"
            return Declined(f"overloaded: {cause}", overloaded=True)
        for account, its in work_s.items():
            stall_s = 0.0 if is_spent else max(0.0, its - STALL_S)
            self._paid_at[account] = paid_at[account] + (its + stall_s) / SHARE
        if key is not None:
            self._turns[key] = now, now + wait_s
        return wait_s
