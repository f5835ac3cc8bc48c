"""Tells which senders wait for each answer before they send again.

Writes wait for the log's next round, which would hold such a sender to 25 requests a second. So its requests
are hurried. That costs a sync each, so a sender that only happens to be prompt must not pass for one.

Once answers are slow, as in a storm, every sender falls behind its schedule and so is prompt. Hurrying them
would save each a small part of its wait, and multiply the rounds that the busy log and gates have to work.
"""

import contextlib
import math
from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass

from galewatch.cluster.config import ZONES

PROMPT_S = 0.01
"""A request that comes so soon after its sender's last answer may have been waiting for it."""
STREAK_MIN, STREAK_MAX = 2, 16
"""So many prompt requests in a row show that. Each time that it proves wrong, it takes twice as many."""
PROOF = 8
"""It was right if so many more were prompt, although their answers were hurried."""
SLOW_S, SLOW_IF_HURRIED_S = 0.2, 0.08
"""An answer that took so long was not held up mainly by rounds. The request after it is not prompt."""
REST_FOR_EACH_GATEWAY_S = 0.2
"""After hurrying one request in vain, a gateway hurries none for this long, for each gateway beyond five. A
large cluster has thousands of senders, and if each tried now and then, they would multiply its rounds."""
SENDERS_MAX = 4096


@dataclass(slots=True)
class _Sender:
    in_flight: int = 0
    answered_at: float = -math.inf
    streak: int = 0
    needed: int = STREAK_MIN


class SerialSenderDetector:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._senders: dict[Hashable, _Sender] = {}
        self._rest_s, self._rests_until = 0.0, -math.inf

    def resize(self, gateways: int) -> None:
        self._rest_s = REST_FOR_EACH_GATEWAY_S * (gateways - ZONES)

    @contextlib.contextmanager
    def request(self, key: Hashable) -> Iterator[bool]:
        """Says whether to hurry it. The block ends with its answer."""
        sender = self._senders[key] = self._senders.pop(key) if key in self._senders else _Sender()
        if len(self._senders) > SENDERS_MAX:
            del self._senders[next(iter(self._senders))]  # The one that has been silent the longest.
        if not sender.in_flight and self._now() - sender.answered_at < PROMPT_S:
            sender.streak += 1
        else:
            if sender.streak >= sender.needed:
                was_right = sender.streak >= sender.needed + PROOF
                sender.needed = STREAK_MIN if was_right else min(2 * sender.needed, STREAK_MAX)
            sender.streak = 0
        sender.in_flight += 1
        is_hurried = sender.streak >= sender.needed and self._now() >= self._rests_until
        slow_at = self._now() + (SLOW_IF_HURRIED_S if is_hurried else SLOW_S)
        try:
            yield is_hurried
        finally:
            sender.in_flight -= 1
            sender.answered_at = now if (now := self._now()) < slow_at else -math.inf
            if is_hurried and now >= slow_at:
                self._rests_until = now + self._rest_s
