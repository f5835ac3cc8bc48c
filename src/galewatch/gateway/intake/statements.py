"""What facts and deploy notices cost the gates and replicas, and how a request waits for its turn to.

A vote counts only while it is fresh, so a flood that was merely slowed to the gates' pace would stop every
decision for as long as it lasted. Instead each request's work is estimated, and booked with the leader
(`log/raft/ration.py`). Facts and notices have an account each, so a release does not hold up a scraper. The
senders of the fewest book nothing.

A large request also pays for the time that the gates take well beyond the estimate, as on a slow host. So
does a run of small ones with new versions. Others do not, so gates that are behind in a storm hold no scraper
back.
"""

import asyncio
import contextlib
import secrets
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple, NoReturn

from galewatch.cluster.config import Port
from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Detail, Rows
from galewatch.evidence.frames.variants import ENDED, labels_of
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.intake.shares import RESERVED_EVENTS, SenderShares
from galewatch.log.ledger.basis import Outdated
from galewatch.policy.schema import Signal

WORK_S = {"fact": 10e-6, "deploy": 50e-6}
"""Of a statement that a scraper repeats, by its signal's role. See the journal of bugs 188 and 433."""
NEW_VERSION_S = 50e-6
"""More for a notice that names another version than its service's last one here."""
VARIANT_S = 0.7e-6
"""More for a fact, for each variant that its series has."""
UNBOOKED_SHARE = 0.1
"""Of a gate's time, for each role: what all gateways together let their most modest senders have."""
LARGE_S = 0.5
OVERRUN_FREE = 1.5
"""Times a large request's estimate. The ration leaves room for gates that are so much slower."""
OVERRUN_MAX = 4
"""Times its estimate is the most that it pays. Gates that take longer are behind for another reason."""
PROMPT_S = 0.5
"""Gates that answer within this time have passed the entry. Those that have not keep the caller longer."""
_VARIANT_BITS = 64


class Estimate(NamedTuple):
    statements: int
    """They always carry their names."""
    work_s: dict[str, float]
    """By role."""
    versions: dict[int, int]
    is_release: bool


def service_without_version(rows: Rows, signals: Mapping[str, Signal]) -> str | None:
    """Of the first deploy notice that names none, and so says nothing. A stale marker is no notice."""

    def is_blank(detail: Detail) -> bool:
        # An early notice has that mark too, but a plain event is never a stale marker.
        has_ended = rows.source and rows.variants is not None and rows.variants.item(detail.row) & ENDED
        return not (detail.text or detail.integer or rows.value.item(detail.row).is_integer() or has_ended)

    deploys = {name for name, signal in signals.items() if signal.role == "deploy"}
    return next(
        (one.key[1] or "" for one in rows.details if one.key and one.key[0] in deploys and is_blank(one)),
        None,
    )


class StatementQueue:
    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._large = asyncio.Queue[tuple[float, dict[str, float], str | None]]()
        """When each was stored, its work and its key."""
        self._shares = defaultdict[str, SenderShares](SenderShares)
        self._variants = defaultdict[int, int](int)
        """For each series of facts, a bit for each hash of labels that has come here."""
        self._versions: dict[int, int] = {}
        """For each series of deploys, a hash of the last version that was stored from here."""
        self._released_s = 0.0
        """The work of the small releases since the gates were last watched."""
        self._unused_s: dict[str, float] = dict.fromkeys(WORK_S, 0.0)
        """Booked by requests that must be made anew, so that they need not wait twice."""

    def estimate(self, rows: Rows, signals: Mapping[str, Signal]) -> Estimate:
        roles = {name: signal.role for name, signal in signals.items() if signal.role in WORK_S}
        counts, facts, versions, new_versions = Counter[str](), Counter[int](), dict[int, int](), 0
        for detail in rows.details:
            if role := detail.key and roles.get(detail.key[0]):
                counts[role] += 1
                if role == "deploy":
                    series = rows.series.item(detail.row)
                    version = hash(detail.text or detail.integer or rows.value.item(detail.row))
                    new_versions += versions.get(series, self._versions.get(series, version)) != version
                    versions[series] = version
                elif rows.variants is not None:
                    series, labels = rows.series.item(detail.row), labels_of(rows.variants.item(detail.row))
                    self._variants[series] |= 1 << labels % _VARIANT_BITS
                    facts[series] += 1
        work_s = {role: count * WORK_S[role] for role, count in counts.items()}
        if new_versions:
            work_s["deploy"] += new_versions * NEW_VERSION_S
        # Hashes collide, and other gateways see other labels. So each after the first counts twice.
        if variants := sum(
            count * min(2 * (self._variants[series].bit_count() - 1), _VARIANT_BITS)
            for series, count in facts.items()
        ):
            work_s["fact"] += variants * VARIANT_S
        return Estimate(counts.total(), work_s, versions, new_versions > 0)

    def stored(self, estimate: Estimate) -> None:
        """Not before, or a request that was declined would pass for a repeat when it came again."""
        self._versions.update(estimate.versions)

    @contextlib.asynccontextmanager
    async def turn(
        self,
        sender: int,
        work_s: dict[str, float],
        gateways: int,
        key: str | None = None,
        is_release: bool = False,
    ) -> AsyncIterator[bool]:
        """For the block that stores them. Raises `Unavailable` if the wait would be long.

        Copies of one batch have the same `key`. It `is_release` if any notice names a new version.
        It yields whether they were booked.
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
            await self._wait(owed_s, key)
        try:
            yield bool(owed_s)
        except Outdated:
            for role, its in owed_s.items():
                self._unused_s[role] = max(self._unused_s[role], its)
            raise
        large_s = {role: its for role, its in owed_s.items() if its >= LARGE_S}
        if is_release and "deploy" in owed_s and "deploy" not in large_s:
            self._released_s += owed_s["deploy"]
            if self._released_s >= LARGE_S:
                large_s["deploy"], self._released_s = self._released_s, 0.0
        if large_s:
            self._large.put_nowait((time.monotonic(), large_s, key))

    async def _wait(self, work_s: dict[str, float], key: str | None) -> None:
        """Meanwhile the gates may turn out to be slow, which puts its turn off."""
        key = key or secrets.token_hex(8)
        while wait_s := await self._backend.log.book(work_s, key=key):
            await asyncio.sleep(wait_s)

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
            if (more_s := min((now - stored_at) / OVERRUN_FREE, OVERRUN_MAX * estimate_s) - paid_s) > 0:
                paid_s, bits = paid_s + more_s, bits + 1
                shares_s = {role: more_s * its / estimate_s for role, its in work_s.items()}
                await self._backend.log.book(shares_s, is_spent=True, key=key and f"{key}+{bits}")
