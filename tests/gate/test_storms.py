"""A deploy of the whole fleet is worked through in turn, and holds up nothing else. These count work."""

import random

import pytest

from galewatch.evidence.allowance import Allowance
from galewatch.evidence.deploys.judging.unanimous import Review
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.samples import Samples
from galewatch.gate.pipeline.local import apart_from, heavy_entries
from galewatch.log.entries import Kind
from galewatch.policy.world import Need
from galewatch.replica.voting import head_starts
from galewatch.replica.voting.options import Options
from galewatch.replica.voting.stances import Stances
from tests.cluster import small_inventory
from tests.evidence.rationing import limit, neighbours
from tests.gate.rig import refolded
from tests.replica.test_following import Followed, known, over_the_wire

SERVICES, BURST, PER_S = 120, 10, 4
PARAMS = {"from": "v2", "to": "v1"}


@pytest.fixture(autouse=True)
def small_allowances(monkeypatch):
    monkeypatch.setattr(head_starts, "Allowance", lambda **_: Allowance(float(PER_S), BURST))
    for ration in "failing", "deployed", "verdicts":
        limit(monkeypatch, ration, BURST, PER_S)


class Fleet(Followed):
    """All its services are in one partition, which must get the whole of each ration."""

    def __init__(self, beside="s0"):
        super().__init__()
        inventory = small_inventory(SERVICES)
        for service, name in zip(inventory["services"], neighbours(beside, SERVICES), strict=True):
            service["id"] = name
        self.configure(inventory=inventory)
        self.services = sorted(self.gate.world.topology)
        self.scrape(0)

    def frame(self, events):
        return Kind.EVENTS, pack_frame([self.index().rows(events)]), len(events)

    def scrape(self, value, services=None):
        topology = self.gate.world.topology
        instances = [(one, host) for one in services or self.services for host in topology[one].hosts]
        for _ in range(3):
            self.wait(0.1)
            self.append(*self.frame([Event(self.time, "error_rate", *one, value=value) for one in instances]))

    def notices(self, version="v2"):
        self.wait(0.1)
        return self.frame([Event(self.time, "deploy", one, text=version) for one in self.services])

    @property
    def open(self):
        return self.gate.decider.cases.open


def test_an_unrelated_need_does_not_wait_for_a_bad_deploy_of_the_whole_fleet():
    fleet = Fleet()
    fleet.append(*fleet.notices())
    fleet.scrape(0.5)
    fleet.send("quota_used", 2, 2, 2, tenant="t0")
    assert fleet.vote("throttle_tenant", "t0") == ["act"]
    assert BURST <= len(fleet.open) <= 2 * BURST + 2 * PER_S
    opened = set(fleet.open)
    for _ in range(SERVICES // PER_S):
        fleet.wait(1)
        opened |= fleet.open
    assert {need.target for need in opened} == set(fleet.services)

    assert refolded(fleet.entries, lambda: 3) == fleet.gate.checkpoint()


@pytest.mark.parametrize("seed", range(6))
def test_services_that_have_recovered_hold_up_none_that_is_failing(seed):
    fleet, rng = Fleet(), random.Random(seed)
    fleet.append(*fleet.notices())
    fleet.scrape(0.5)
    failing = rng.sample(fleet.services, 12)
    fleet.scrape(0, [one for one in fleet.services if one not in failing[:6]])
    fleet.scrape(0.5, failing)
    for _ in range(5):
        fleet.wait(1)
    assert {need.target for need in fleet.open} == set(failing)
    assert refolded(fleet.entries, lambda: 3) == fleet.gate.checkpoint()


def test_a_need_that_the_arbiter_knows_of_never_waits():
    fleet = Fleet()
    fleet.append(*fleet.notices())
    fleet.scrape(0.5)
    fleet.wait(0.1)
    first = min(fleet.open)
    fleet.scrape(0, [first.target])
    assert fleet.vote(*first, params=PARAMS) == ["no_action"]


def test_verdicts_come_in_turn_and_say_the_same_but_a_failing_service_has_its_own_at_once(monkeypatch):
    fleet, judged, verdict = Fleet(), [], Review.verdict
    monkeypatch.setattr(Review, "verdict", lambda *args: judged.append(1) or verdict(*args))
    fleet.append(*fleet.notices())
    fleet.wait(0.1)
    assert len(judged) <= BURST + PER_S
    fleet.scrape(0.5, [last := fleet.services[-1]])
    fleet.wait(0.1)
    assert fleet.vote("rollback_deploy", last, params=PARAMS) == ["act"]
    for _ in range(10):
        fleet.wait(SERVICES / PER_S / 10)
        fleet.scrape(0)
    verdicts = [fleet.gate.observations.notices(one)[-1].before for one in fleet.services]
    assert {(one.version, one.heard, one.failing, one.doubted) for one in verdicts} == {("v1", True, (), ())}


def test_services_that_are_deployed_again_and_again_do_not_multiply_the_verdicts_of_a_second(monkeypatch):
    fleet, judged, verdict = Fleet(), [], Review.verdict
    monkeypatch.setattr(Review, "verdict", lambda *args: judged.append(1) or verdict(*args))
    for number in range(2, 18):
        fleet.append(*fleet.notices(f"v{number}"))
    for _ in range(40):
        fleet.wait(1)
        fleet.scrape(0)
    judged.clear()
    fleet.gate.observations.rations.settle(fleet.time + 1e6)
    for number in range(2):
        fleet.append(*fleet.notices(f"w{number}"))
    for _ in range(20):
        fleet.wait(1)
    assert len(judged) <= (BURST + 21 * PER_S) * 8  # Each review takes 15.


def test_a_worker_takes_few_head_starts_and_reasons_about_each_rollback_once_it_is_asked():
    fleet = Fleet()
    feed, stances = fleet.worker(stances=Stances(0, Options(neighbours=False)))  # Else needs share calls.
    fleet.append(*fleet.notices())
    fleet.scrape(0.5)
    stances.absorb(feed.take())
    assert len(stances.calls) <= 3 * BURST + 2 * PER_S
    called = set(stances.calls)
    for _ in range(SERVICES // PER_S + 5):
        fleet.wait(1)
        stances.absorb(feed.take())
        called |= stances.calls.keys()
    assert {seat.need for seat in called} == {Need("rollback_deploy", one) for one in fleet.services}


def test_an_entry_with_many_notices_reaches_the_workers_before_the_gate_folds_it(monkeypatch):
    monkeypatch.setattr("galewatch.gate.pipeline.local.HEAVY_STATEMENTS", SERVICES)
    fleet = Fleet()
    (feed, early), frame = fleet.worker(), fleet.notices()
    early.absorb(feed.take())
    entry = fleet.entry(*frame)
    assert heavy_entries(Samples.read(fleet.entries), fleet.gate.world) == {entry.index}
    assert fleet.feeds.foretell(entry, fleet.gate.world) == [feed]
    early.absorb(over_the_wire(feed.take()))
    assert (early.index, early.beliefs.observations.notices(fleet.services[0])[-1].version) == (
        entry.index,
        "v2",
    )
    late_feed, late = fleet.worker("n2")
    fleet.take(fleet.gate.apply([entry]))
    assert not feed.take().samples
    late.absorb(late_feed.take())
    for observations in fleet.gate.observations, early.beliefs.observations, late.beliefs.observations:
        observations.expire(fleet.time + 60, fleet.head)
    assert (
        known(early.beliefs.observations, None)
        == known(late.beliefs.observations, None)
        == known(fleet.gate.observations, None)
    )


def test_heavy_entries_are_each_folded_by_themselves():
    runs = apart_from(Fleet().entries[:8], {2, 3, 6})
    assert [[entry.index for entry in run] for run in runs] == [[1], [2], [3], [4, 5], [6], [7, 8]]
