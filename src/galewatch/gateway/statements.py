"""What facts and deploy notices cost the gates and replicas, and how a request waits for its turn to.

A vote counts only while it is fresh, so a flood that was merely slowed to the gates' pace would stop every
decision for as long as it lasted. Instead each request's work is estimated, and booked with the leader
(`log/ration.py`). Facts and notices have an account each, so a release does not hold up a scraper. The
senders of the fewest book nothing.

A large request also pays for the time that the gates take beyond the estimate, as on a slow host. Small ones
do not, so gates that are behind in a storm hold no scraper back.
"""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Mapping
from typing import NoReturn

from galewatch.cluster.config import Port
from galewatch.errors import Unavailable
from galewatch.evidence.frame import Rows
from galewatch.evidence.variants import labels_of
from galewatch.gateway.backend import Backend
from galewatch.gateway.shares import RESERVED_EVENTS, Shares
from galewatch.log.basis import Outdated
from galewatch.log.ration import STALL_S
from galewatch.policy.schema import Signal

WORK_S = {"fact": 10e-6, "deploy": 100e-6}
"""Of one statement, by its signal's role. `journal/bug-188-floods-of-facts.md` has the measurements."""
VARIANT_S = 0.7e-6
"""More for a fact, for each variant that its series has."""
UNBOOKED_SHARE = 0.1
"""Of a gate's time, for each role: what all gateways together let their most modest senders have."""
OVERRUN_MAX = 4
"""Times a large request's estimate. Gates that take longer still are behind for another reason."""
PROMPT_S = 0.5
"""Gates that answer within this time have passed the entry. Those that have not keep the caller longer."""
_VARIANT_BITS = 64


class Statements:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._large = asyncio.Queue[tuple[float, dict[str, float], str | None]]()
        """When each was stored, its work and its key."""
        self._shares = defaultdict[str, Shares](Shares)
        self._variants = defaultdict[int, int](int)
        """For each series of facts, a bit for each hash of labels that has come here."""
        self._unused_s: dict[str, float] = dict.fromkeys(WORK_S, 0.0)
        """Booked by requests that must be made anew, so that they need not wait twice."""

    def estimate(self, rows: Rows, signals: Mapping[str, Signal]) -> tuple[int, dict[str, float]]:
        """How many are statements, which always carry their names, and their work by role."""
        roles = {name: signal.role for name, signal in signals.items() if signal.role in WORK_S}
        counts, facts = Counter[str](), Counter[int]()
        for detail in rows.details:
            if role := detail.key and roles.get(detail.key[0]):
                counts[role] += 1
                if role == "fact" and rows.variants is not None:
                    series, labels = rows.series.item(detail.row), labels_of(rows.variants.item(detail.row))
                    self._variants[series] |= 1 << labels % _VARIANT_BITS
                    facts[series] += 1
        work_s = {role: count * WORK_S[role] for role, count in counts.items()}
        # Hashes collide, and other gateways see other labels. So each after the first counts twice.
        if variants := sum(
            count * min(2 * (self._variants[series].bit_count() - 1), _VARIANT_BITS)
            for series, count in facts.items()
        ):
            work_s["fact"] += variants * VARIANT_S
        return counts.total(), work_s

    @contextlib.asynccontextmanager
    async def turn(
        self, sender: int, work_s: dict[str, float], gateways: int, key: str | None = None
    ) -> AsyncIterator[None]:
        """For the block that stores them. Raises `Unavailable` if the wait would be long.

        Copies of one batch have the same `key`.
        """
        now, per_s = time.monotonic(), RESERVED_EVENTS * gateways / UNBOOKED_SHARE
        owed_s = {
            role: its
            for role, its in work_s.items()
            if not self._shares[role].take(sender, round(its * per_s), now)
        }
        if all(its <= self._unused_s[role] for role, its in owed_s.items()):
            for role, its in owed_s.items():
                self._unused_s[role] -= its
        else:
            await asyncio.sleep(await self._backend.log.book(owed_s, key=key))
        try:
            yield
        except Outdated:
            for role, its in owed_s.items():
                self._unused_s[role] = max(self._unused_s[role], its)
            raise
        if large_s := {role: its for role, its in owed_s.items() if its >= STALL_S}:
            self._large.put_nowait((time.monotonic(), large_s, key))

    async def run(self) -> NoReturn:
        while True:
            with contextlib.suppress(Unavailable):
                await self._pay_for_overrun(*await self._large.get())

    async def _pay_for_overrun(self, stored_at: float, work_s: dict[str, float], key: str | None) -> None:
        """Bit by bit, so that the next large request is put off before the gates are done with this one."""
        index = await self._backend.head_index()
        paid_s = estimate_s = sum(work_s.values())
        bits = 0
        while paid_s < OVERRUN_MAX * estimate_s:
            asked_at = time.monotonic()
            await self._backend.gates.await_majority(index, Port.GATE)
            if (now := time.monotonic()) - asked_at < PROMPT_S:
                return
            if (more_s := min(now - stored_at, OVERRUN_MAX * estimate_s) - paid_s) > 0:
                paid_s, bits = paid_s + more_s, bits + 1
                shares_s = {role: more_s * its / estimate_s for role, its in work_s.items()}
                await self._backend.log.book(shares_s, is_spent=True, key=key and f"{key}+{bits}")
