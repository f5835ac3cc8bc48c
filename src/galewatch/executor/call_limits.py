"""One executor's side of the actuators' queues: which actuators have one, and which calls wait. No IO.

An actuator has a queue while its rate is set, and for a while after it has answered 429 to any machine.
"""

import heapq
import math
from collections import defaultdict
from collections.abc import Container, Mapping
from dataclasses import dataclass, field

from galewatch.executor.actuator_queue import FIRST_RATE, QueuedCall, QueueGrants, QueueRequest

QUEUED_S = 8.0
"""An executor goes on using a queue for this long after it last heard that one is needed."""
LISTED_CALLS_MIN = 8
RAMP_CALLS, RAMP_STEP_S = 4, 0.1
"""A burst begins with this many calls, and doubles at each step. Every call that gets 429 must be settled,
which spends the actuator's limit, so the first 429 should come before most of a storm has been sent."""


@dataclass
class _Ramp:
    allowed: float = RAMP_CALLS
    sent: int = 0
    step_began: float = -math.inf

    def take(self, now: float) -> bool:
        if (since_s := now - self.step_began) >= RAMP_STEP_S:
            self.allowed = max(RAMP_CALLS, max(self.allowed, 2 * self.sent) * 0.5 ** (since_s / 4))
            self.sent, self.step_began = 0, now
        if self.sent >= self.allowed:
            return False
        self.sent += 1
        return True


@dataclass
class _Limit:
    queued_until: float = -math.inf
    paused_until: float = -math.inf
    rate: float = FIRST_RATE
    throttled_in: int | None = None
    """This is the epoch of the latest 429 that the queue has yet to hear of."""
    throttled: int = 0
    """This is how many those are."""
    waiting: dict[str, QueuedCall] = field(default_factory=dict)
    granted: dict[str, int] = field(default_factory=dict)
    """This has the epoch of each action's unused grant."""


class CallLimits:
    def __init__(self, machine: str) -> None:
        self._machine = machine
        self._rates: Mapping[str, float] = {}
        self._limits: dict[str, _Limit] = {}
        self._ramps = defaultdict[str, _Ramp](_Ramp)
        self._now = -math.inf

    def set_rates(self, rates: Mapping[str, float]) -> None:
        self._rates = rates
        for actuator in rates.keys() - self._limits.keys():
            self._limits[actuator] = _Limit()

    def advance(self, now: float) -> None:
        self._now = now
        for actuator, limit in list(self._limits.items()):
            if actuator not in self._rates and now >= max(limit.queued_until, limit.paused_until):
                del self._limits[actuator]

    def pauses(self, now: float) -> dict[str, float]:
        """Returns what is left of each `Retry-After` that this executor knows of."""
        return {name: one.paused_until - now for name, one in self._limits.items() if one.paused_until > now}

    def is_queued(self, actuator: str) -> bool:
        return actuator in self._limits

    def hear_of_queue(self, actuator: str, pause_s: float, now: float) -> None:
        limit = self._limits.setdefault(actuator, _Limit())
        limit.queued_until = now + pause_s + QUEUED_S
        if pause_s:
            limit.paused_until = max(limit.paused_until, now + pause_s)

    def note_throttled(self, actuator: str, epoch: int, pause_s: float, now: float) -> None:
        self.hear_of_queue(actuator, pause_s, now)
        limit = self._limits[actuator]
        limit.throttled_in = max(epoch, limit.throttled_in or 0)
        limit.throttled += 1

    def has_grant(self, actuator: str, call: QueuedCall) -> bool:
        """If the call has none, it waits in the queue from now on."""
        limit = self._limits[actuator]
        if call.action not in limit.granted:
            limit.waiting[call.action] = call
        return call.action in limit.granted

    def use_grant(self, actuator: str, action: str) -> int:
        """Returns the grant's epoch, or 0 if the action has no grant."""
        return self._limits[actuator].granted.pop(action, 0) if actuator in self._limits else 0

    def may_send(self, actuator: str, epoch: int) -> bool:
        """Says whether a call that has not left yet may still do so, given what has been heard since."""
        limit = self._limits.get(actuator)
        return limit is None or (epoch > 0 and self._now >= limit.paused_until)

    def ramp_allows(self, actuator: str, now: float) -> bool:
        return actuator in self._limits or self._ramps[actuator].take(now)

    def withdraw(self, action: str, *, keeps_grant: bool = False) -> None:
        for limit in self._limits.values():
            limit.waiting.pop(action, None)
            if not keeps_grant:
                limit.granted.pop(action, None)

    @property
    def asking(self) -> list[str]:
        """These are the actuators whose queues this executor has something to tell."""
        return [
            name for name, limit in self._limits.items() if limit.waiting or limit.throttled_in is not None
        ]

    def request(self, actuator: str, now: float, usable: Container[str]) -> QueueRequest:
        """While claims do not commit, it asks for no more grants, which would all be used at once."""
        limit = self._limits.get(actuator) or _Limit()
        room = max(LISTED_CALLS_MIN, int(limit.rate)) if actuator in usable else 0
        calls = heapq.nsmallest(room, (call for call in limit.waiting.values() if not call.is_overdue))
        calls += heapq.nsmallest(room, (call for call in limit.waiting.values() if call.is_overdue))
        if len(limit.granted) >= max(2.0, limit.rate):
            calls = [call for call in calls if call.claim == self._machine]
        throttled_in, limit.throttled_in = limit.throttled_in, None
        throttled, limit.throttled = limit.throttled, 0
        rate_max, pause_s = self._rates.get(actuator), max(0.0, limit.paused_until - now)
        return QueueRequest(actuator, self._machine, calls, rate_max, throttled_in, pause_s, throttled)

    def hear_grants(self, actuator: str, grants: QueueGrants, now: float) -> list[str]:
        """Returns the actions that may now go on."""
        if (limit := self._limits.get(actuator)) is None:
            return []
        limit.rate = grants.rate
        if grants.pause_s or len(limit.waiting) > len(grants.calls):
            self.hear_of_queue(actuator, grants.pause_s, now)
        actions = [call.action for call in grants.calls if limit.waiting.pop(call.action, None)]
        limit.granted |= dict.fromkeys(actions, grants.epoch)
        return actions
