"""The one rule by which a gateway refuses work that the gates and replicas could not decide on in time.

The window (`pace.py`) and the ration (`statements.py`) smooth bursts, by estimates that suit a gate with a
core to itself. They let modest senders and patches by. On a starved host, or when the evidence brings many
incidents, that is still too much, and the gates fall ever further behind until no vote is fresh.

So the gateway times how long the head of the log takes to be folded. If that lag is long and still growing,
it takes only as much as the gates have lately folded, and less the further they are behind. That goes for
samples, facts, notices and patches alike, and the largest senders are refused first. Gates that hang show no
such lag, since refusing would not help those.

The lag also grows for a moment in a burst that the ration allows, or while gates catch up after a pause. Both
pass by themselves. So at first a limit spares what the ration has let by, and load that has not risen.

All work is counted by its weight, in samples.
"""

import asyncio
import contextlib
import math
import time
from collections import Counter, deque
from collections.abc import Collection, Hashable
from typing import NamedTuple, NoReturn

from galewatch.errors import Unavailable
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.intake.pace import is_folded
from galewatch.gateway.intake.shares import SENDERS_MAX
from galewatch.replica.api import ABSORBED

LATE_S, AIM_S = 1.5, 0.8
"""The lag at which refusals begin, and that at which they keep the gates. Votes go stale at 2 s."""
LEAST_PER_S = 1000
"""It always takes so much, so that an alert or a person's patch gets in."""
GROWTH_MAX = 1.2
RATE_OVER_S, BEST_OF_S = 2.0, 10.0
CALM_S = 10.0
"""The limit is lifted when, for so long, no probe has ended late or after a refusal."""
GRACE_S = 6.0
"""For so long a new limit spares them."""
USUAL_OVER_S, USUAL_GROWTH_MAX = 15, 1.5
HUNG_S = 30.0
"""It lasts up to so much longer while the gates are in one long pass, which more work would only follow."""
PROBE_EVERY_S = 0.5
PROBES_MAX = 120
ROOM_S, ROOM_PAST_A_SHARE_S = 1.0, 0.75
"""So many seconds' worth of the limit may be unfolded. A bound on the rate alone would let the lag swing."""
SHARE_EVERY_S = 0.1


class Probe(NamedTuple):
    time: float
    log_index: int
    taken: int
    """All that the gateway had taken by then."""


class Limit:
    """How much a second the gateway may take."""

    def __init__(self) -> None:
        self.probes = deque[Probe]()
        """Those that have yet to be folded."""
        self._folded = deque[tuple[float, int]]()
        """When the last few were, each with its `taken`."""
        self._rates = deque[tuple[float, float]]()
        self._lag_s, self._until = 0.0, -math.inf
        self.passed = 0
        """The `taken` of the last probe that was folded."""
        self.has_refused = False
        """Since the last probe was folded."""
        self.began_at = -math.inf
        self._was_needed = False
        """Whether it has refused anything since it began."""

    def per_s(self, now: float) -> float:
        waited_s = now - self.probes[0].time if self.probes else 0.0
        if now - min(waited_s, HUNG_S) >= self._until:
            return math.inf
        lag_s = max(self._lag_s, waited_s)
        best = max((rate for _, rate in self._rates), default=0.0)
        return max(LEAST_PER_S, best / max((lag_s / AIM_S) ** 2, 1 / GROWTH_MAX))

    def folded(self, now: float) -> None:
        """The oldest probe has been."""
        is_in_force = self.per_s(now) < math.inf
        is_needed = self.has_refused and is_in_force
        self._was_needed = is_needed or (self._was_needed and is_in_force)
        probe, folded, rates = self.probes.popleft(), self._folded, self._rates
        self.passed, overlaps_the_last = probe.taken, bool(folded) and probe.time < folded[-1][0]
        folded.append((now, probe.taken))
        while len(folded) > 1 and folded[1][0] <= now - RATE_OVER_S:
            folded.popleft()
        rates.append((now, (probe.taken - folded[0][1]) / max(now - folded[0][0], RATE_OVER_S)))
        while rates[0][0] < now - BEST_OF_S:
            rates.popleft()
        before_s, self._lag_s = self._lag_s, now - probe.time
        is_losing = overlaps_the_last and before_s > AIM_S and self._lag_s > max(before_s, LATE_S)
        if is_losing or is_needed:
            self._until, self.began_at = now + CALM_S, self.began_at if is_in_force else now
        elif self._lag_s < AIM_S and not self._was_needed:
            self._until = -math.inf
        self.has_refused = False


class Trend:
    """Whether a gateway is offered much more than it was a little earlier."""

    def __init__(self) -> None:
        self._by_second = Counter[int]()

    def note(self, count: int, now: float) -> None:
        self._by_second[int(now)] += count
        if len(self._by_second) > 2 * USUAL_OVER_S:
            del self._by_second[min(self._by_second)]

    def is_rising(self, now: float) -> bool:
        by_age = Counter[int]()
        for second, count in self._by_second.items():
            by_age[(int(now) - second) // USUAL_OVER_S] += count
        return by_age[0] > USUAL_GROWTH_MAX * by_age[1]


class Admission:
    def __init__(self) -> None:
        self.limit, self.taken, self._trend = Limit(), 0, Trend()
        self._used: dict[Hashable, float] = {}
        """By sender, under a limit: about what it took in the last second."""
        self._share, self._shared_at = 0.0, -math.inf

    def take(
        self, sender: Hashable, weight: int, now: float, events: int = 0, is_rationed: bool = False
    ) -> None:
        """Raises `Unavailable` if there is no room. A request of any size gets in once little is unfolded.

        The trend goes by its `events`, if it has any, so that a burst's first few notices are not a rise.
        """
        if not is_rationed:
            self._trend.note(events or weight, now)
        if (per_s := self.limit.per_s(now)) < math.inf:
            self._share_out(per_s, now)
            used = self._used.get(sender, 0.0)
            # Otherwise whoever tried most often would get all that is left.
            room = per_s * (ROOM_S if used < self._share else ROOM_PAST_A_SHARE_S)
            is_too_much = used + weight > self._share and self.taken - self.limit.passed >= room
            if is_too_much and not self._is_spared(is_rationed, now):
                self.limit.has_refused = True
                raise Unavailable("overloaded: the cluster is taking as much as it can decide on in time")
            if sender in self._used or len(self._used) < SENDERS_MAX:
                self._used[sender] = used + weight
        self.taken += weight

    def _is_spared(self, is_rationed: bool, now: float) -> bool:
        return now < self.limit.began_at + GRACE_S and (is_rationed or not self._trend.is_rising(now))

    def _share_out(self, per_s: float, now: float) -> None:
        if now >= self._shared_at + SHARE_EVERY_S:
            kept = math.exp(self._shared_at - now)
            self._used = {sender: its * kept for sender, its in self._used.items() if its * kept >= 0.1}
            self._share, self._shared_at = _fair_share(self._used.values(), per_s), now

    async def run(self, backend: Backend) -> None:
        sent = asyncio.Semaphore(0)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_probing(backend, sent))
            while await sent.acquire():
                while not await is_folded(backend, self.limit.probes[0].log_index, ABSORBED):
                    pass
                self.limit.folded(time.monotonic())

    async def _keep_probing(self, backend: Backend, sent: asyncio.Semaphore) -> NoReturn:
        """Each probe is a call to every gate and feeder, so a gateway that takes little makes none."""
        probes = self.limit.probes
        while True:
            before, gap_s = self.taken, PROBE_EVERY_S / (2 if probes else 1)
            await asyncio.sleep(gap_s)
            is_busy = (
                self.taken - before > LEAST_PER_S * gap_s or self.limit.per_s(time.monotonic()) < math.inf
            )
            if is_busy and len(probes) < PROBES_MAX:
                with contextlib.suppress(Unavailable):
                    index = await backend.head_index()
                    probes.append(Probe(time.monotonic(), index, self.taken))
                    sent.release()


def _fair_share(uses: Collection[float], room: float) -> float:
    """If nobody used more than this, they would all fit, and so would one more sender."""
    for served, use in enumerate(sorted(uses)):
        if use >= (share := room / (len(uses) - served + 1)):
            return share
        room -= use
    return room
