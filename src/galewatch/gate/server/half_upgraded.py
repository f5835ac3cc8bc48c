"""Keeps the earlier release deciding for as long as too few upgraded members are up to take over from it.

Two releases share one log, and two gates of the earlier one are enough to decide. But they cannot while three
upgraded gates hold a fence, even if one of those has died. A fence lasts for one leader's term, so the others
then ask for a new leader.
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
    def __init__(self, client: LogClient, upgraded: Callable[[], Awaitable[Collection[str]]]) -> None:
        """`upgraded` names the members whose gates answer this release now."""
        self._log, self._upgraded = client, upgraded
        self._looked_at = -math.inf
        self._looks = 0
        """In a row, at which too few upgraded gates were behind the fence."""
        self._fences_lifted = 0

    async def look(self, attested: Attested, now: float) -> None:
        if now - self._looked_at < LOOK_EVERY_S:
            return
        self._looked_at = now
        with contextlib.suppress(Unavailable):
            is_stuck = attested.is_fenced and len(await self._upgraded()) < VOTES_TO_SEAL
            self._looks = self._looks + 1 if is_stuck else 0
            # A gate that is only busy converting may seem dead, and must get the time to finish in the end.
            patience = LOOKS_BEFORE_AN_ELECTION << self._fences_lifted
            if self._looks >= patience and (leader := (await self._log.status()).leader):
                log.info("asking %s to stop leading, so that the earlier release can go on", leader)
                self._looks = 0
                await self._log.hand_over(leader)
                self._fences_lifted += 1
