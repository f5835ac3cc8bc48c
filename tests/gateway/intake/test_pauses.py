"""Gates that pause or falter cost senders nothing, and a pause does not leave an overload's votes stale."""

import pytest

from galewatch.errors import Unavailable
from galewatch.gate.state.clock import LAG_S_MAX
from galewatch.gateway.intake.costs import WORK_S
from galewatch.log.raft.ration import StatementRation
from galewatch.log.requests import Declined
from tests.gateway.intake.model import END_S, Cluster


class Pausing(Cluster):
    """Its gates fold nothing during any of its `pauses`."""

    pauses = ()

    def start_of_next_fold(self):
        start = super().start_of_next_fold()
        return next((end for begin, end in self.pauses if begin <= start < end), start)


@pytest.mark.parametrize("gateways", [6, 20])
def test_a_slow_way_to_the_gates_and_their_pauses_cost_a_storm_no_throughput(gateways):
    cluster = Pausing(8e6, gateways=gateways, series=3_000_000, transit_s=0.5)
    cluster.pauses = [(2.7 * number, 2.7 * number + 0.4) for number in range(10)]
    size = 6_000_000 // gateways // 50
    cluster.run([(size // 10, 50, 5)] * gateways + [(size, 50, 25, 5)] * gateways)
    assert not cluster.refused and cluster.longest_wait() < 0.5
    assert sum(cluster.taken[gateways + number] for number in range(gateways)) > 0.95 * 6e6 * 20


@pytest.mark.parametrize("falters_at", [50.1, 51, 53])
@pytest.mark.parametrize("pauses_are_work", [True, False])
def test_ordinary_load_is_taken_by_gates_that_falter_while_they_catch_up(falters_at, pauses_are_work):
    (cluster := Pausing(600_000)).pauses = [(10, 50), (falters_at, falters_at + 1.5)]
    cluster.pauses_are_work = pauses_are_work
    assert not cluster.run([(1200, 10, 70)] * 5).refused


def test_a_storm_is_refused_by_gates_that_falter_while_they_catch_up():
    (cluster := Pausing(600_000)).pauses = [(10, 50), (51, 52.5)]
    cluster.run([(1200, 10, 70)] * 5 + [(200_000, 5, 53, 51)])
    assert 5 in {sender for _, sender in cluster.refused}


@pytest.mark.parametrize("pauses_are_work", [True, False])
def test_an_overload_has_fresh_votes_as_soon_as_the_gates_have_caught_up_with_a_pause(pauses_are_work):
    (cluster := Cluster(42_000, pause=(20, 22))).pauses_are_work = pauses_are_work
    assert cluster.run([(3000, 1, END_S)] * 50).worst_lag(26) < LAG_S_MAX


@pytest.mark.parametrize(("size", "per_s"), [(2500, 1), (10_000, 0.25)])
def test_notices_that_take_the_gates_four_times_their_estimate_put_off_those_to_come(size, per_s):
    async def book(work_s, key=None):
        if isinstance(wait_s := ration.book(work_s, cluster.clock.now, key=key), Declined):
            raise Unavailable(wait_s.reason)
        return wait_s

    cluster, ration = Cluster(1 / (4 * WORK_S["deploy"])), StatementRation()
    cluster.log.book = book
    cluster.run([(size, per_s, END_S)] * 5, "deploy")
    assert cluster.worst_lag(20) < LAG_S_MAX + 2 * size / cluster.capacity
    assert cluster.taken.total() > 0.9 * cluster.capacity * END_S
