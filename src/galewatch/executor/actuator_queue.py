"""The one queue in which all machines' calls wait for an actuator that limits its rate. It does no IO.

One member's executor keeps each queue, in memory alone. Executors list their first waiting calls several
times a second, so a queue that is lost is soon rebuilt. A grant decides only when a call may be made. Whether
it may be made at all is still decided by its claim in the log.

The rate is found as TCP finds a link's. It grows while calls wait, and a 429 cuts it. It grows slowly just
after a cut, and faster the longer no 429 comes. A few 429s with no `Retry-After` cut nothing. An actuator may
give those at any rate, as when one target is busy, and cuts would then go on until almost no call was made.
"""

import math
from itertools import chain, islice, zip_longest
from typing import NamedTuple

import msgspec

FIRST_RATE, LEAST_RATE = 4.0, 0.5
"""These are calls a second. The operator's setting may be lower than either."""
CUT = 0.85
TOLERATED_SHARE, TOLERATED_AT_ONCE = 0.1, 4.0
"""This share of the calls may get 429 without a cut, and so many of them in a row."""
GROWTH_AFTER_CUT, GROWTH_MAX, GROWTH_SPEEDUP = 0.004, 0.5, 1.2
"""Growth is the share by which the rate rises in one round, and it is itself multiplied in each round."""
BURST_S = 0.2
"""A queue saves up grants for this long, since an executor collects its own only when it next asks."""
LISTED_S = 0.5
"""An executor that has not asked for this long loses its places."""
CLAIM_S = 2.0
"""Each zone lists a pending action. For this long after one has got its grant, the others get none."""
PAUSE_SLACK_S = 1.0
"""An executor's idea of a pause may outlast the queue's by this much, merely for the messages' delays."""
CALM_S = 60.0
"""A queue ends once it has had no 429 for this long, and no backlog. A backlog then grows its rate fast."""


class QueuedCall(NamedTuple):
    """Calls are served in this tuple's order, except that overdue polls take turns with the others."""

    is_poll: bool
    """It only asks how a running attempt is getting on, and so goes after every call that starts one."""
    age: float
    """This is the number of the action's decision or, for a poll, the log time of the last one."""
    action: str
    claim: str
    """This names the claim that the call needs, or the machine if it needs none."""
    is_overdue: bool = False


class QueueRequest(msgspec.Struct, frozen=True):
    actuator: str
    machine: str
    calls: list[QueuedCall]
    rate_max: float | None = None
    throttled_in: int | None = None
    """If calls have got 429 since the last request, this is the latest `epoch` in which one was granted."""
    pause_s: float = 0.0
    """This is what is left of their `Retry-After`."""
    throttled: int = 0
    """This is how many they are."""


class QueueGrants(msgspec.Struct, frozen=True):
    calls: list[QueuedCall]
    rate: float
    epoch: int
    """It counts the rate's cuts, so that the 429s of one excess cut it only once."""
    pause_s: float


class ActuatorQueue:
    def __init__(self, now: float, rate_max: float | None) -> None:
        self._rate_max, self._rate = rate_max, rate_max or FIRST_RATE
        self._growth, self._round_s, self._epoch = GROWTH_MAX, 1.0, 1
        self._tokens, self._filled_at = 1.0, now
        self._tolerated = TOLERATED_AT_ONCE
        """This is how many more 429s would cut nothing."""
        self._paused_until = self._throttled_at = self._backlog_at = -math.inf
        self._listed: dict[str, tuple[float, list[QueuedCall]]] = {}
        self._claiming_until: dict[QueuedCall, float] = {}
        self._is_turn_of_overdue = False

    def is_needed(self, now: float) -> bool:
        return now < max(self._throttled_at + CALM_S, self._backlog_at + CLAIM_S)

    def is_kept(self, now: float) -> bool:
        """A queue outlasts the gap between two calls, or a new one would let the second go too soon."""
        return self.is_needed(now) or now < self._filled_at + max(CALM_S, 1 / self._rate)

    def pause_s(self, now: float) -> float:
        return max(0.0, self._paused_until - now)

    def ask(self, request: QueueRequest, now: float) -> QueueGrants:
        if request.rate_max != self._rate_max:
            self._rate_max, self._rate = request.rate_max, request.rate_max or max(self._rate, FIRST_RATE)
        if not self._rate_max and now >= self._throttled_at + CALM_S:
            self._growth, self._round_s = GROWTH_MAX, 1.0
        if request.throttled_in is not None:
            self._slow_down(request.throttled_in, request.throttled, request.pause_s, now)
        elif request.pause_s > self.pause_s(now) + PAUSE_SLACK_S:  # It was asked of a queue that is lost.
            self._paused_until = self._throttled_at = now + request.pause_s
        if (open_s := now - max(self._filled_at, self._paused_until)) > 0:
            self._tokens = min(self._tokens + open_s * self._rate, 1 + BURST_S * self._rate)
        self._filled_at = now
        self._listed[request.machine] = now + LISTED_S, request.calls
        waiting = self._waiting(now)
        served = 0 if self.pause_s(now) else int(self._tokens)
        own = set(request.calls)
        granted = [call for call in islice(waiting, served) if call in own]
        if granted:
            self._is_turn_of_overdue = not granted[-1].is_overdue
        self._tokens -= len(granted)
        self._tolerated = min(self._tolerated + TOLERATED_SHARE * len(granted), TOLERATED_AT_ONCE)
        self._listed[request.machine] = now + LISTED_S, sorted(set(request.calls).difference(granted))
        self._claiming_until |= {call: now + CLAIM_S for call in granted if call.claim != request.machine}
        if len(waiting) > served:
            self._backlog_at = now
            self._speed_up(len(granted))
        return QueueGrants(granted, self._rate, self._epoch, self.pause_s(now))

    def _waiting(self, now: float) -> list[QueuedCall]:
        self._listed = {machine: listed for machine, listed in self._listed.items() if now < listed[0]}
        self._claiming_until = {call: until for call, until in self._claiming_until.items() if now < until}
        listed = {call for _, calls in self._listed.values() for call in calls}
        calls = sorted(listed - self._claiming_until.keys())
        first = [call for call in calls if call.is_overdue == self._is_turn_of_overdue]
        second = [call for call in calls if call.is_overdue != self._is_turn_of_overdue]
        return list(filter(None, chain.from_iterable(zip_longest(first, second))))

    def _slow_down(self, epoch: int, calls: int, pause_s: float, now: float) -> None:
        self._paused_until = max(self._paused_until, now + pause_s)
        self._throttled_at = max(now, self._paused_until)
        if epoch != self._epoch:
            return
        self._tolerated -= calls
        if pause_s or self._tolerated < 0:
            self._tolerated = 0.0
            least = min(LEAST_RATE, self._rate_max or math.inf)
            self._rate = max(least, self._rate * CUT / (1 + self._growth))
            self._growth, self._tokens, self._epoch = GROWTH_AFTER_CUT, 0.0, epoch + 1
            self._round_s = max(1.0, 2 * pause_s)  # The dearer a 429 is, the more rarely it is risked.

    def _speed_up(self, calls: int) -> None:
        rounds = calls / max(1.0, self._rate * self._round_s)
        self._rate = min(self._rate * (1 + self._growth) ** rounds, self._rate_max or math.inf)
        self._growth = min(self._growth * GROWTH_SPEEDUP**rounds, GROWTH_MAX)
