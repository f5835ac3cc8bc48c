"""Knows a sender of heartbeats by its address, when its token no longer says who it is.

That is so if it has changed to a token that is new or wrong, or if its connection is cut before it is read.
"""

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from galewatch.gate.state.holdups import BACKOFF_S_MAX, RETELL_S
from galewatch.gate.state.memory import remember
from galewatch.gateway.intake.shares import SENDERS_MAX


class Origin(NamedTuple):
    address: str | None
    route: str


@dataclass
class _Source:
    channels: dict[str, float] = field(default_factory=dict)
    """When each last brought heartbeats from there."""
    stored_at: float = -math.inf
    turned_away_at: float = -math.inf


class Origins:
    def __init__(self) -> None:
        self._sources: dict[str | None, dict[str, _Source]] = {}
        """By address and route. Only those from which heartbeats have come."""

    def note_stored(self, origin: Origin, channel: str, has_heartbeats: bool, now: float) -> None:
        routes = self._sources.get(origin.address, {})
        if has_heartbeats:
            remember(self._sources, origin.address, routes, SENDERS_MAX)
            source = routes.setdefault(origin.route, _Source())
            source.channels = {one: at for one, at in source.channels.items() if now - at < RETELL_S}
            source.channels[channel] = now
        if origin.route in routes:
            routes[origin.route].stored_at = now

    def note_turned_away(self, address: str | None, route: str | None, now: float) -> None:
        """`route` is None if no request was read."""
        for its, source in self._sources.get(address, {}).items():
            if route in (None, its):
                source.turned_away_at = now

    def kept_out(self, quiet_s: float, longest_s: float, now: float) -> set[str]:
        """Returns the channels of the origins that are turned away, and have stored nothing for `quiet_s`.

        It forgets those that have been neither for a whole silence, `longest_s`.
        """
        channels = set[str]()
        for address, routes in list(self._sources.items()):
            for route, source in list(routes.items()):
                away_s, last_try_s = source.turned_away_at - source.stored_at, now - source.turned_away_at
                if away_s > 0 and last_try_s < max(quiet_s, min(away_s, BACKOFF_S_MAX)):
                    channels.update(source.channels if now - source.stored_at >= quiet_s else ())
                elif now - max(source.turned_away_at, *source.channels.values()) > longest_s + BACKOFF_S_MAX:
                    del routes[route]
            if not routes:
                del self._sources[address]
        return channels
