"""Past its capacity a cluster refuses work, and its gates stay close enough to the log for fresh votes."""

import asyncio
import random
from collections import Counter, defaultdict
from types import SimpleNamespace
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.state.clock import LAG_S_MAX
from galewatch.gateway.intake import admission, intake, window
from galewatch.gateway.intake.admission import WAIT_S_MAX, Admission
from galewatch.gateway.intake.costs import Cost, cost_of_patch
from galewatch.log.entries import Appended, BatchStored
from galewatch.replica import api
from galewatch.replica.server.feeder import Feeder
from tests.gateway.intake.model import END_S, SETTLED_S, Cluster, SkippingSelector, on_virtual_time
from tests.gateway.intake.test_shares import StuckGates, store

LONGEST_WAIT_S = WAIT_S_MAX + 2 * intake.SETTLE_EVERY_S
SERIES_AT_TEN_TIMES = 3_000_000


@pytest.mark.parametrize("seed", range(16))
def test_small_senders_of_too_much_leave_votes_fresh_and_the_gates_busy(seed):
    rng = random.Random(seed)
    signal, rate = rng.choice([(None, 60_000), (None, 150_000), ("burn_in", 1500)])
    count, capacity = rng.choice([5, 20, 50]), rate / rng.uniform(1.2, 4)
    cluster = Cluster(capacity).run([(rate // 50, 50 / count, END_S)] * count, signal)
    assert cluster.worst_lag() < 10
    assert cluster.worst_lag(SETTLED_S) < LAG_S_MAX
    assert cluster.taken.total() > 0.9 * capacity * END_S
    assert cluster.longest_wait() < LONGEST_WAIT_S


@pytest.mark.parametrize(
    ("signal", "rate", "capacity"),
    [(None, 600_000, 150_000), (None, 600_000, 100_000), (None, 600_000, 50_000), ("burn_in", 5000, 1250)],
)
def test_a_storm_on_a_host_that_folds_a_fraction_of_it_soon_leaves_votes_fresh(signal, rate, capacity):
    cluster = Cluster(capacity).run([(rate // 50, 10, END_S)] * 5, signal)
    assert cluster.worst_lag(10) < LAG_S_MAX
    assert cluster.stale_until() < 12  # That leaves a reasoner 3 s of the 15.
    assert cluster.taken.total() > 0.9 * capacity * END_S


@pytest.mark.parametrize(
    ("gateways", "series", "capacity"),
    [(1, 0, 3e5), (5, 0, 1e6), (5, 0, 5e6), (6, SERIES_AT_TEN_TIMES, 3e6), (30, SERIES_AT_TEN_TIMES, 8e6)],
)
def test_twice_what_the_gates_can_fold_keeps_them_busy_and_under_two_seconds_behind(
    gateways, series, capacity
):
    cluster = twice_the_capacity(gateways, series, capacity)
    assert cluster.worst_lag() < 1.8
    assert cluster.worst_lag(10) < 1.1
    assert cluster.taken.total() > 0.9 * capacity * 25


def twice_the_capacity(gateways, series, capacity):
    cluster = Cluster(capacity, gateways=gateways, series=series, transit_s=0.15)
    return cluster.run([(int(2 * capacity / gateways / 10), 10, 25)] * gateways)


@pytest.mark.parametrize(
    ("gateways", "times", "rate", "transit_s"),
    [(1, 1, 6e5, 0.3), (2, 10, 6e6, 0.3), (6, 10, 6e6, 0.5), (30, 10, 6e6, 0.3), (6, 10, 6e5, 0.9)],
)
def test_a_storm_that_the_gates_can_fold_hardly_waits(gateways, times, rate, transit_s):
    cluster = Cluster(1.2 * rate, gateways=gateways, series=times * window.BURST_MIN, transit_s=transit_s)
    assert cluster.run([(int(rate / gateways / 20), 20, 10)] * gateways).longest_wait() < 0.15


def test_sixty_gateways_ask_the_gates_no_more_often_than_the_five_members_can():
    cluster = Cluster(15e6, gateways=60, series=10 * SERIES_AT_TEN_TIMES, transit_s=0.3)
    assert not cluster.run([(10_000, 20, 5)] * 60).refused
    assert max(cluster.calls.values()) / 5 < 5 * 2 / window.PROBE_GAP_S


def test_a_delay_that_is_no_queue_does_not_close_the_window():
    cluster = Cluster(7.2e6, gateways=6, series=SERIES_AT_TEN_TIMES, transit_s=1.2)
    assert not cluster.run([(50_000, 20, 20)] * 6).refused


def test_workers_that_are_slower_than_their_gates_and_feeders_set_the_limit():
    (cluster := Cluster(30_000)).only_workers_lag = True
    assert cluster.run([(1200, 10, END_S)] * 5).worst_lag(SETTLED_S) < LAG_S_MAX


def test_a_small_sender_goes_on_through_a_sudden_overload():
    cluster = Cluster(50_000).run([(12_000, 10, END_S, 10)] * 5 + [(10, 5, END_S)] * 5)
    assert {sender for _, sender in cluster.refused} == set(range(5))
    assert cluster.longest_wait(range(5, 10)) < 0.05


def test_senders_share_an_overload_by_their_work_and_not_by_how_often_they_ask():
    cluster = Cluster(100_000, gateways=1).run([(20_000, 50, END_S), (20_000, 5, END_S), (4000, 25, END_S)])
    assert min(cluster.taken.values()) > 0.25 * cluster.taken.total()


def test_a_sender_of_large_batches_is_not_shut_out_by_smaller_ones():
    cluster = Cluster(100_000, gateways=1).run([(200_000, 0.5, END_S), *[(5000, 20, END_S)] * 3])
    assert min(cluster.taken.values()) > 0.1 * cluster.taken.total()


class Roaming(Cluster):
    """Sender 0 comes as a stranger each time, as one does that tries another gateway after each refusal."""

    async def _send(self, gateway, sender, size):
        await super()._send(gateway, sender or (0, self.clock.now), size)


def test_a_backlog_that_is_larger_than_its_senders_share_of_a_wait_is_not_shut_out():
    cluster = Roaming(30_000, gateways=1).run([(20_000, 0.6, END_S, 15), *[(1500, 4, END_S)] * 10])
    taken = sum(count for sender, count in cluster.taken.items() if isinstance(sender, tuple))
    assert taken > 0.5 * cluster.taken.total() / 11


def test_a_body_waits_unparsed_and_is_then_charged_what_it_costs():
    async def scene():
        cluster.running = []
        gateway = cluster.new_gateway(0)
        assert await gateway.turn_to_parse("first", pytest.fail) is None
        await store(gateway, "first", 290_000)
        await store(gateway, "first", 10_000)
        assert await gateway.turn_to_parse("small", lambda: 10) is None
        with pytest.raises(Unavailable, match="overloaded"):
            await gateway.turn_to_parse("flood", lambda: 400_000)
        await asyncio.sleep(cluster.done_at - cluster.clock.now - 0.5)
        waits = [gateway.turn_to_parse(sender, lambda: 60_000) for sender in ("gone", "flood")]
        unused, turn = await asyncio.gather(*waits)
        await store(gateway, "flood", 70_000, turn=turn)
        gateway.give_back(unused)
        gateway.give_back(turn)
        fold_window = gateway.admission.window
        assert fold_window._admitted == fold_window._stored == 370_000

    cluster = Cluster(150_000, gateways=1)
    on_virtual_time(cluster.clock, scene())


def test_refusals_end_with_the_overload():
    cluster = Cluster(80_000).run([(3000, 10, SETTLED_S)] * 5 + [(1200, 10, END_S)] * 5)
    assert 0 < max(time for time, _ in cluster.refused) < SETTLED_S + 5
    assert not any(gateway.admission.window.is_overloaded for gateway in cluster.intakes)


@pytest.mark.parametrize("times", [1, 10])
@pytest.mark.parametrize("pause_s", [2, 5, 20, 1000])
def test_ordinary_load_is_taken_by_gates_that_pause_or_hang(pause_s, times):
    cluster = Cluster(150_000 * times, (10, 10 + pause_s), series=times * window.BURST_MIN)
    assert not cluster.run([(1200 * times, 10, END_S)] * 5).refused


class Scraped(Cluster):
    """From 40 s on, a gateway of its own gets the versions of 40,000 services every 15 s."""

    notice_s, scraping = 0.0, None

    def fold_s(self, count):
        self.scraping = self.scraping or asyncio.create_task(self._scrape())
        return super().fold_s(count) + (count == 2000) * count * self.notice_s

    async def _scrape(self):
        gateway = self.new_gateway(0)
        for due_at in 40, 55, 70:
            await asyncio.sleep(due_at - self.clock.now)
            for _ in range(20):
                await store(gateway, 99, 2000, "deploy")
                await asyncio.sleep(0.03)


@pytest.mark.parametrize("notice_s", [100e-6, 125e-6])
def test_a_scrape_of_every_version_is_taken_and_so_is_ordinary_load_beside_it(notice_s):
    (cluster := Scraped(600_000)).notice_s = notice_s
    cluster.run([(1200, 10, 85)] * 5).scraping.result()
    assert not cluster.refused
    assert cluster.worst_lag() < LAG_S_MAX


def test_no_gateway_adds_a_huge_body_of_facts_while_slow_gates_are_at_another_gateways():
    async def scene():
        cluster.running = []
        first, second = map(cluster.new_gateway, range(2))
        await store(first, 1, 5000, "burn_in")
        with pytest.raises(Unavailable, match="overloaded"):
            await store(second, 2, 5000, "burn_in")
        await asyncio.sleep(12)
        await store(second, 2, 5000, "burn_in")

    cluster = Cluster(500)
    on_virtual_time(cluster.clock, scene())
    assert cluster.worst_lag() < 10.5


class Slowed(Cluster):
    """After 40 s its gates fold half of the ordinary load."""

    def fold_s(self, count):
        return count / (30_000 if self.clock.now > 40 else self.capacity)


def test_gates_that_become_too_slow_for_the_usual_load_soon_have_fresh_votes_again():
    cluster = Slowed(600_000).run([(1200, 10, 100)] * 5)
    assert cluster.worst_lag() < 10
    assert cluster.worst_lag(50) < LAG_S_MAX


def test_a_patch_waits_for_the_same_window_and_is_refused_before_it_is_stored():
    async def scene():
        backend.tokens = SimpleNamespace(basis=None)
        backend.gates.append = mock.AsyncMock(return_value=Appended(1, [BatchStored(1, 1)]))
        backend.gates.answer_to = mock.AsyncMock()
        running = asyncio.create_task((gateway := intake.Intake(backend)).run())
        await gateway.store_patch("ann", None, None, window.BURST_MIN, False, 2)
        with pytest.raises(Unavailable, match="overloaded"):
            await gateway.store_patch("ann", None, None, 2 * window.BURST_MIN, False, 2)
        await gateway.store_patch("bob", None, None, 100, False, 2)
        running.cancel()

    backend = StuckGates()
    on_virtual_time(SkippingSelector(), scene())
    assert backend.gates.append.await_count == 2


def test_a_feeder_says_when_most_of_its_workers_have_come_back_for_more_and_how_busy_they_were(monkeypatch):
    async def scene():
        feeder = Feeder(None, None)
        feeder._by_token = {token: mock.Mock(index=9) for token in ("a", "b", "c", "still loading")}
        for token in "abc":
            await feeder._pull(api.Pull(token, 1, (0, 0)))
        for token, idle_s in ("a", 0.9), ("b", 0.6):
            with pytest.raises(Unavailable, match="catching up"):
                await feeder._await_workers((5, 0))
            await feeder._pull(api.Pull(token, 5, (1, idle_s)))
        feeder._idle = mock.Mock(busy_share=lambda _: 0.2)
        assert await feeder._await_workers((5, 0)) == pytest.approx(0.4)

    monkeypatch.setattr("galewatch.gate.api.WAIT_S", 0.001)
    asyncio.run(scene())


# The core by itself


def stored(core, work, now):
    """Returns whether it was admitted at once. A probe then begins."""
    if is_admitted := not core.admit("flood", Cost(work), now).is_waiting:
        core.window.note_stored(work, int(now * 1000), None)
        core.window.begin_probe(now)
    return is_admitted


def overloaded():
    """It is 2 s, and the gates have folded one of two probes."""
    core = Admission()
    assert all(stored(core, 100_000, now) for now in (0, 0))
    core.observe(0, 1.0, 2)
    for _ in range(3):
        core.window.offer(100_000, 2)
    assert core.window.is_overloaded
    return core


def test_a_large_fleets_patches_pass_the_samples_that_wait_until_they_alone_fill_the_window():
    (core := Admission()).resize(26_000_000, 40)
    assert stored(core, 1_000_000, 0) and not stored(core, 100_000, 0)
    waits = [core.admit("inventory", cost_of_patch(300), step / 500).is_waiting for step in range(1000)]
    assert not any(waits[:700]) and all(waits[800:])


def test_a_sender_that_waited_in_vain_has_one_body_read_and_the_rest_refused_unread():
    core = Admission()
    assert stored(core, window.BURST_MIN, 0) and not stored(core, 400_000, 0)
    assert not core.refusal_unread("flood", 1000, 1)
    assert core.settle(WAIT_S_MAX)[0].refusal
    assert not core.refusal_unread("flood", 1000, WAIT_S_MAX) and not stored(core, 400_000, WAIT_S_MAX)
    assert core.refusal_unread("flood", 1000, WAIT_S_MAX) == admission.OVERLOADED
    assert not core.refusal_unread("other", 1000, WAIT_S_MAX)


def test_two_long_folds_with_a_rest_between_them_are_no_overload():
    core = Admission()
    for sent_at, folded_at in (0, 3), (20, 24):
        assert stored(core, 1000, sent_at)
        core.observe(0, 1.0, folded_at)
    assert stored(core, 1000, 24) and not core.window.is_overloaded


def test_an_overload_outlasts_one_long_pass_but_not_gates_that_hang():
    fold_window = overloaded().window
    assert not fold_window.has_room(1, 25)
    assert fold_window.has_room(1, 600)


def test_decisions_that_are_owed_take_room_in_an_overload():
    def room(decisions_owed):
        (core := overloaded()).observe(decisions_owed, 1.0, 2.1)
        return sum(core.window.has_room(1000, 6) and not core.window.admit(1000, 6, True) for _ in range(999))

    assert room(0) > room(10) > room(10_000) > 0


@pytest.mark.parametrize("times", [1, 10])
def test_a_flood_of_text_is_held_to_its_share_and_another_senders_text_is_not(times):
    (core := Admission()).resize(times * window.BURST_MIN, 5)
    taken = Counter()
    for step in range(6000):
        for sender, size in ("flood", 3_700_000), ("other", 1000):
            if not core.admit(sender, Cost(1, size, size), step / 10).refusal:
                taken[sender] += size
    share = times * admission.TEXT_BYTES_PER_S * (600 + admission.TEXT_CREDIT_S)
    assert taken == {"flood": pytest.approx(share, rel=0.02), "other": 6000 * 1000}
    assert "share of text" in core.refusal_unread("flood", 0, 599.9, is_text=True)


def test_a_sender_that_has_had_its_share_of_text_may_still_send_all_else():
    core = Admission()
    core.admit("collector", Cost(1, 10**8, 10**8), 0.0)
    assert core.admit("collector", Cost(1, 1000, 1000), 1.0).refusal
    assert not core.refusal_unread("collector", 1000, 1.0)
    assert not core.admit("collector", Cost(20, 1000), 1.0).refusal


@pytest.mark.parametrize("seed", range(40))
def test_whatever_the_gates_do_every_request_is_settled_once_in_time_and_in_its_senders_order(seed):
    draw, core, now = random.Random(seed), Admission(), 0.0
    core.resize(0, draw.choice([1, 5, 60]))
    waiting, admitted_at, fold_chance = set(), defaultdict(float), draw.choice([0, 0.02, 0.2])
    for step in range(3000):
        now += draw.uniform(0, 0.05)
        ticket = core.admit(
            draw.randrange(6), Cost(int(10 ** draw.uniform(0, 5.7)), is_patch=step % 3 == 0), now
        )
        waiting.add(ticket)
        settled = [] if ticket.is_waiting else [ticket]
        if core.window.probes and draw.random() < fold_chance:
            core.observe(draw.randrange(100), 1.0, now)
        for ticket in settled + core.settle(now):
            waiting.remove(ticket)
            if not ticket.refusal:
                assert ticket.since > admitted_at[ticket.sender]
                admitted_at[ticket.sender] = ticket.since
                core.window.note_stored(ticket.work, step, step)
        if core.window.probe_due_at() <= now:
            core.window.begin_probe(now)
        assert all(now - ticket.since < WAIT_S_MAX for ticket in waiting)
