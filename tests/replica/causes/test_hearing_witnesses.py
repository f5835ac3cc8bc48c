"""A replica votes on a rollback only when it has heard its witnesses. Its peers are in this process."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from galewatch.cluster.config import Machine
from galewatch.errors import Unavailable
from galewatch.replica import api
from galewatch.replica.reasoner import Conclusion
from galewatch.replica.repair import exchange
from galewatch.replica.server.peers import PeerWorkers
from tests.replica.causes.test_causes import USERS, Shop, over_the_wire, worker
from tests.replica.outages import alerts


class Peer:
    """The link to a worker. With None, it is dead."""

    def __init__(self, stances):
        self.stances, self.slots_asked = stances, []

    def start(self, *arguments):
        return asyncio.ensure_future(self.call(*arguments))

    async def call(self, method, wanted, _timeout_s):
        if self.stances is None:
            raise Unavailable("refused")
        if method is api.GROUPS:
            return self.stances.beliefs.group_numbers.astype("<u4").tobytes()
        self.slots_asked.append(len(wanted.slots) // 8)
        return over_the_wire(exchange.offer(self.stances.beliefs, self.stances.prefix, wanted))


@pytest.fixture
def shop():
    """Its own replicas never end a call, so nothing is decided."""
    shop = Shop()
    shop._reasoner.think = lambda question: (1000, None)
    return shop


def peers_of(by_zone):
    """For a worker of zone 0."""
    site = SimpleNamespace(machine=Machine("me", "", 0, 0, False), number=0)
    peers = PeerWorkers(site, None, None)
    peers._links = {(Machine(f"p{zone}", "", 0, zone, False), 0): Peer(one) for zone, one in by_zone.items()}
    return peers


def series_of(stances, service):
    return np.array(stances.beliefs.world.series_about("error_rate", "service", service))


def fetch(stances, by_zone):
    for _ in range(3):
        if stances.beliefs.surroundings.wants_summaries:
            asyncio.run(peers_of(by_zone).fetch_wanted(stances))


def implicated(stances):
    """For each call that it has begun."""
    return [[str(one.cause) for one in its.suspects if one.is_implicated] for its in stances.calls.values()]


@pytest.mark.parametrize("mate", ["dead", "frozen", "of other groups"])
def test_it_abstains_until_another_zone_answers_for_what_its_own_cannot(shop, mate):
    ours = worker(shop, "shop")
    mates = {"dead": None, "frozen": worker(shop, "rest"), "of other groups": worker(shop, "shop")}
    mates["frozen"].frozen = True
    shop.deploy("user0")
    shop.run(4, failing=["db", *USERS])
    fetch(ours, {0: mates[mate]})
    assert implicated(ours) == []
    fetch(ours, {0: mates[mate], 1: None, 3: shop.stances(4)})
    assert implicated(ours) == [["the dependency db"]]


def test_it_hears_of_alerts_in_its_zone_mates_groups():
    shop = Shop(samples=1)
    shop._reasoner.think = lambda question: (1000, None)
    ours, mate = worker(shop, "shop"), worker(shop, "rest")
    shop.names.remove("db")
    shop.run(1)
    mate.beliefs.surroundings.summaries.forget(series_of(mate, "db"))
    shop.deploy("user0")
    mate.beliefs.observations.fold(alerts(series_of(mate, "db"), shop.position, shop.time))
    shop.run(4, failing=["user0"])
    fetch(ours, {0: mate})
    assert implicated(ours) == [["the dependency db"]]


def test_a_yes_is_taken_back_while_its_witnesses_cannot_be_heard_and_needs_no_new_call(shop):
    ours, mate = worker(shop, "shop"), worker(shop, "rest")
    shop.deploy("user0")

    def report_after(seconds, by_zone):
        for _ in range(seconds):
            shop.run(1, failing=["user0"])
            fetch(ours, by_zone)
        report = ours.report("me", "s", 1)
        return len(report.proposals), len(report.withdrawals)

    report_after(4, {0: mate})
    (question,) = ours.calls.values()
    ours.conclude(question, Conclusion(True, question.params, "", []))
    assert report_after(1, {0: mate}) == (1, 0)
    assert report_after(3, {0: None}) == (0, 1)
    assert report_after(1, {0: mate}) == (1, 0)
    assert list(ours.calls.values()) == [question]


@pytest.mark.parametrize(
    ("old", "new", "votes"), [(0, 0, False), (0, 1, False), (0, 2, True), (1, 0, True), (1, 3, True)]
)
def test_a_new_worker_abstains_until_it_has_what_others_have_learnt(shop, old, new, votes):
    shop.deploy("user0")
    shop.run(4, failing=["user0"])
    others = [worker(shop, "shop", "rest", has_peers=True) for _ in range(new)]
    peers = peers_of(dict(zip((2, 3, 4, 1), [*others, *[shop.stances(2)] * old], strict=False)))
    ours = worker(shop, "shop", "rest", has_peers=True)
    shop.run(1, failing=["user0"])
    assert not ours.calls
    asyncio.run(peers.catch_up(ours))
    assert bool(ours.calls) == votes
    assert (ours.beliefs.surroundings.summaries.of(series_of(ours, "db"))["learnt"] > 15).all() == bool(old)


def test_a_new_worker_asks_each_worker_of_another_zone_only_for_what_that_one_reads(shop):
    shop.run(1)
    ours, mates = (
        worker(shop, "shop", "rest", has_peers=True),
        [worker(shop, name) for name in ("shop", "rest")],
    )
    peers = peers_of({})
    peers._links = {(Machine("p", "", 0, 2, False), number): Peer(mate) for number, mate in enumerate(mates)}
    asyncio.run(peers.catch_up(ours))
    read = [len(mate.beliefs.surroundings.sources["error_rate"].read_slots()) for mate in mates]
    assert [link.slots_asked[-1] for link in peers._links.values()] == read
    assert all(read) and not ours.beliefs.surroundings.is_new


def test_a_need_that_began_to_wait_during_a_fetch_is_left_for_the_next(shop, monkeypatch):
    ours = worker(shop, "shop")
    shop.deploy("user0")
    shop.run(4, failing=["user0"])
    (need,), surveyed, survey = ours.awaiting, [], ours.beliefs.surroundings.survey
    monkeypatch.setattr(
        ours.beliefs.surroundings, "survey", lambda *given: surveyed.append(given[0]) or survey(*given)
    )
    ours.fetched(asked_for=set())
    assert (surveyed, ours.awaiting) == ([], {need})
    ours.fetched(asked_for={need})
    assert (set(surveyed), ours.awaiting, ours.calls) == ({need}, {need}, {}), "it still lacks its witnesses"
