"""Keeps the earlier release deciding for as long as too few upgraded members are up to take over from it.

Two releases share one log, and two gates of the earlier one are enough to decide. A gate that waits for a
hand-over can be in their way twice, and a change of the log's leader ends both:

- Its own member leads. 0.8.0 sends the policy's queries only from the leader's machine.
- It is part of a fence, one of whose three members has died. A fence lasts for one leader's term.
"""

import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Collection

from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.ledger.attestations import VOTES_TO_SEAL, Attested

log = logging.getLogger(__name__)

LOOK_EVERY_S = 1.0
LOOKS_BEFORE_AN_ELECTION = 5


class HalfUpgraded:
    def __init__(
        self, name: str, client: LogClient, upgraded: Callable[[], Awaitable[Collection[str]]]
    ) -> None:
        """`upgraded` names the members whose gates answer this release now."""
        self._name, self._log, self._upgraded = name, client, upgraded
        self._looked_at = -math.inf
        self._looks = 0
        """In a row, at which this gate was in the way."""
        self._fences_lifted = 0

    async def look(self, attested: Attested, now: float) -> None:
        if now - self._looked_at < LOOK_EVERY_S:
            return
        self._looked_at = now
        with contextlib.suppress(Unavailable):
            leader = (await self._log.status()).leader
            self._looks = self._looks + 1 if await self._is_in_the_way(attested, leader) else 0
            # A gate that is only busy converting may seem dead, and must get the time to finish in the end.
            patience = LOOKS_BEFORE_AN_ELECTION << (self._fences_lifted if attested.is_fenced else 0)
            if leader and self._looks >= patience:
                log.info("asking %s to stop leading, so that the earlier release can go on", leader)
                self._looks = 0
                await self._log.hand_over(leader)
                self._fences_lifted += attested.is_fenced

    async def _is_in_the_way(self, attested: Attested, leader: str | None) -> bool:
        if attested.is_fenced:
            return len(await self._upgraded()) < VOTES_TO_SEAL
        return leader == self._name
