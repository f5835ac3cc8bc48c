"""A large cluster's delay is long and uneven even with no queue. That must not be taken for an overload."""

import asyncio
import math
import random
from collections import Counter

import pytest

from galewatch.errors import Unavailable
from galewatch.gateway.intake.costs import PATCH_WEIGHT
from galewatch.log.entries import Appended
from tests.gateway.intake.model import Cluster
from tests.gateway.intake.test_shares import store

GATEWAYS, SERIES, LOAD_PER_S = 40, 26_000_000, 6_000_000
COLD_S, CYCLE_S, END_S = 8, 5, 70
BATCH_S, RETRY_S = 0.25, 0.2


class Uneven(Cluster):
    """Its gates stall for 1 to 3 s in every 5, and fold `capacity` on average, or a third of it while cold.

    An entry then takes 0.5 to 1.5 s more to be seen folded. Senders try again, with their whole backlog.
    """

    def __init__(self, capacity, seed, stalls_s=(1, 3), delays_s=(0.5, 1.5), largest=500_000):
        super().__init__(capacity, gateways=GATEWAYS, series=SERIES, transit_s=0)
        draw, self.largest = random.Random(seed), largest
        self.stalls_s = [draw.uniform(*stalls_s) for _ in range(100)]
        self.delays_s = [draw.uniform(*delays_s) for _ in range(500)]
        self.seen_at, self.backlogs_s = 0.0, Counter()

    def folded_at(self, start, count):
        cycle = int(start / CYCLE_S)
        while True:
            working_s = CYCLE_S - self.stalls_s[cycle]
            start, stall_at = max(start, cycle * CYCLE_S), cycle * CYCLE_S + working_s
            per_s = self.capacity * CYCLE_S / working_s / (3 if start < COLD_S else 1)
            if start + count / per_s <= stall_at:
                return start + count / per_s
            count -= max(0, stall_at - start) * per_s
            cycle += 1

    async def _append(self, kind, payload, batches, **_):
        count, now = sum(batch.count for batch in batches), self.clock.now
        self.rest_until(now)
        self.done_at = self.folded_at(max(self.done_at, now), count)
        self.seen_at = max(self.seen_at, self.done_at + self.delays_s[int(self.done_at)])
        self.lags.append((now, self.seen_at - now))
        return Appended(self.seen_at, self.verdicts(batches))

    async def keep_sending(self, gateway, sender, per_s, largest):
        await asyncio.sleep(random.Random(sender).uniform(0, BATCH_S))
        while (now := self.clock.now) < END_S:
            backlog = int(now * per_s) + 1 - self.taken[sender]
            second = math.floor(now)
            self.backlogs_s[second] = max(self.backlogs_s[second], backlog / per_s)
            try:
                self.taken[sender] += (await store(gateway, sender, min(backlog, largest))).count
                await asyncio.sleep(BATCH_S if backlog <= largest else 0)
            except Unavailable:
                self.refused.append((self.clock.now, sender))
                await asyncio.sleep(RETRY_S)

    def storm(self):
        """Each gateway has two senders of evidence, and one of work that comes in pieces like patches."""
        per_s = LOAD_PER_S / GATEWAYS
        return self.run(
            [(0.48 * per_s, self.largest)] * 2 * GATEWAYS + [(0.04 * per_s, 3 * PATCH_WEIGHT)] * GATEWAYS
        )


@pytest.mark.parametrize(
    "scene",
    [
        {"seed": 0},
        {"seed": 0, "stalls_s": (0, 0.5), "delays_s": (0.8, 1.2), "largest": 40_000},
        {"seed": 1, "largest": 40_000},
        {"seed": 0, "stalls_s": (0, 0), "delays_s": (1.2, 1.2)},
        {"seed": 0, "stalls_s": (0, 0), "delays_s": (1.2, 1.2), "largest": 40_000},
        {"seed": 0, "stalls_s": (0, 0), "delays_s": (3, 3), "largest": 40_000},
    ],
)
def test_a_cold_start_at_full_rate_is_taken_whole_and_its_backlog_is_worked_off(scene):
    cluster = Uneven(1.3 * LOAD_PER_S, **scene).storm()
    assert cluster.taken.total() > LOAD_PER_S * (END_S - 1)
    assert max(cluster.backlogs_s[second] for second in range(END_S - 10, END_S)) < 4


def test_gates_that_are_slow_to_answer_do_not_seem_to_fall_behind():
    (cluster := Cluster(1.3 * LOAD_PER_S, gateways=10, series=3_000_000)).round_trip_s = 0.15
    assert not cluster.run([(LOAD_PER_S // 200, 20, 20)] * 10).refused
    assert cluster.taken.total() / 20 > 0.9 * LOAD_PER_S


class Lumpy(Uneven):
    """Passes grow with the queue, and take longer through the later stages. The busy share comes late."""

    def busy_share(self, span_s):
        now, spans_s = self.clock.now - 0.8, (1, max(1, span_s))
        return 0.9 * max(1 - (self.idle_s_by(now) - self.idle_s_by(now - each)) / each for each in spans_s)

    async def _append(self, kind, payload, batches, **_):
        await asyncio.sleep(0.15)
        self.rest_until(now := self.clock.now)
        self.done_at = self.folded_at(max(self.done_at, now), sum(batch.count for batch in batches))
        self.seen_at = max(self.seen_at, self.done_at + 0.2 + min(self.done_at - now, 1))
        self.lags.append((now, self.seen_at - now))
        return Appended(self.seen_at, self.verdicts(batches))


def test_gateways_do_not_let_their_backlogs_in_together_each_time_that_the_gates_have_drained():
    cluster = Lumpy(1_080_000, 0, (0, 0.6), largest=20_000)
    cluster.gateways, cluster.series = 10, 5_200_000
    cluster.run([(6000, 20_000)] * 200)
    assert cluster.worst_lag(20) < 3.3
    assert cluster.taken.total() > 0.75 * cluster.capacity * END_S
