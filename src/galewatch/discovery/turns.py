"""When a machine should take over following the source. No IO.

Only liveness rests on this. The log says whose turn it is, and refuses the changes of anyone else.
Candidates pass on what they have heard of the follower, so one broken link deposes nobody.
"""

from collections.abc import Iterable

from galewatch.discovery.api import Heard
from galewatch.gate.records import Follow

SILENT_S = 3.0
TURN_S = 1.5


class FollowerTurns:
    def __init__(self, machine: str, now: float) -> None:
        self._machine = machine
        self.follower: Follow | None = None
        self._heard_at = now
        self._news: tuple[float, bool] | None = None
        """When the follower was last known to be at work, and whether it was current then."""

    def see(self, follower: Follow | None, now: float) -> None:
        """`follower` is the one that the log names."""
        if follower != self.follower:
            self.follower, self._heard_at, self._news = follower, now, None

    def hear(self, reports: Iterable[Heard], asked_at: float) -> None:
        for heard in reports:
            news = asked_at - heard.age_s, heard.is_current
            if self.follower and heard.session == self.follower.session:
                self._news, self._heard_at = max(self._news or news, news), max(self._heard_at, news[0])

    def heard(self, now: float) -> Heard | None:
        if not (self.follower and self._news):
            return None
        return Heard(self.follower.session, now - self._news[0], self._news[1])

    def is_due(self, candidates: list[str], now: float) -> bool:
        """The turn goes round the candidates in their order, so it reaches any that can read the source."""
        if self._machine not in candidates:
            return False
        last = self.follower.machine if self.follower else ""
        first = candidates.index(last) + 1 if last in candidates else 0
        place = (candidates.index(self._machine) - first) % len(candidates)
        return now - self._heard_at >= SILENT_S * bool(last) + TURN_S * place
