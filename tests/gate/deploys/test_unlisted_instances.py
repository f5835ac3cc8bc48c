"""Samples that come before the inventory lists their instance speak of its version, and fire nothing."""

import random

import pytest

from galewatch.evidence.deploys.releases import current_release
from galewatch.evidence.deploys.storage import unlisted
from galewatch.evidence.deploys.storage.ledger import KEPT_S
from galewatch.evidence.deploys.traces import TraceStanding, continued, traces_of, word_of
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from tests.evidence.rationing import limit
from tests.gate.deploys.test_version_cohorts import on_v1, once_settled, swap
from tests.gate.deploys.test_versions import V1, V2, V3
from tests.gate.pods import pods


def catch_up(web, are_versioned):
    web.deploy("v3")
    web.scrape(bad=V3, times=2)
    swap(web, V1, V2, are_versioned=are_versioned, version="v2")
    swap(web, V2, V3, are_versioned=are_versioned, version="v3")


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("are_versioned", [False, True])
@pytest.mark.parametrize(("is_good", "last_good"), [(True, "v2"), (False, "v1")])
def test_a_version_is_judged_though_the_inventory_lags_by_all_its_life(
    restarts, are_versioned, is_good, last_good
):
    web = on_v1(are_versioned)
    web.deploy("v2")
    web.scrape(V2 * is_good, V2 * (not is_good), times=15)
    if restarts:
        web.gate = Gate(web.gate.checkpoint())
    catch_up(web, are_versioned)
    assert once_settled(web, V3) == ("v3", last_good)


@pytest.mark.parametrize(
    ("subject", "last_good"), [({"service": "web"}, "v2"), ({"service": "web", "host": "h0"}, "v1")]
)
def test_a_retraction_reaches_them(subject, last_good):
    web = on_v1()
    web.deploy("v2")
    web.scrape(V2)
    first = web.head + 1
    web.scrape(bad=V2, times=15)
    web.record(records.Retract("error_rate", subject, Retraction([], first, web.head, web.time)))
    catch_up(web, True)
    assert once_settled(web, V3) == ("v3", last_good)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("are_versioned", [False, True])
@pytest.mark.parametrize("is_good", [False, True])
@pytest.mark.parametrize("short_of", ["keeping", "keeping noting", "reading", "room"])
def test_what_is_left_out_leaves_the_version_unknown(monkeypatch, restarts, are_versioned, is_good, short_of):
    if short_of == "room":
        limit(monkeypatch, "newcomers", 1)
    else:
        for ration in short_of.split():
            limit(monkeypatch, ration, 12)
    web = on_v1(are_versioned)
    web.deploy("v2")
    web.scrape(V2, times=4)
    web.scrape(V2 * is_good, V2 * (not is_good), times=11)
    if restarts:
        web.gate = Gate(web.gate.checkpoint())
    catch_up(web, are_versioned)
    assert once_settled(web, V3) is None
    assert current_release(web.gate.observations.notices("web"), [], 900).in_doubt == "v2"


def test_a_flood_is_kept_only_as_far_as_its_ration():
    web = on_v1()
    web.scrape(pods("v2", range(3), each=6000), times=6)
    kept = web.gate.observations.histories.unlisted.newcomers
    assert 40_000 <= sum(len(one.samples) // 32 for one in kept) < 100_000


def test_they_call_for_no_action():
    web = on_v1()
    web.deploy("v2")
    web.scrape(bad=V2, times=5)
    swap(web, V1, V2, version="v2")
    web.scrape(bad=V2, times=2)
    assert web.proposed is None


def test_only_so_many_are_kept_and_only_so_long(monkeypatch):
    limit(monkeypatch, "newcomers", 4)
    web = on_v1()
    kept = web.gate.observations.histories.unlisted
    web.scrape(pods("v2", range(3), each=2), times=unlisted.SAMPLES_MAX + 5)
    assert len(kept.newcomers) == 4
    web.wait(KEPT_S + 1)
    web.scrape(V3[:1], times=unlisted.SAMPLES_MAX + 5)
    assert [len(one.samples) for one in kept.newcomers] == [32 * unlisted.SAMPLES_MAX]


def standing(values, listed_at):
    web = on_v1()
    for at, is_bad in enumerate(values):
        if at == listed_at:
            swap(web, [], V2[:1])
        web.scrape(V2[:1] * (not is_bad), V2[:1] * is_bad, times=1)
    observations, world = web.gate.observations, web.gate.world
    table, slot = (
        observations.tables.by_condition["service_errors"],
        world.topology.instance("web", None, V2[0]),
    )
    early = observations.histories.ledgers[observations.histories.series_of("web")].early.get(slot, {})
    own = traces_of(table, world.topology.instances_of("service", world.targets["service"]["web"]))[slot]
    (trace,) = continued(early.get("service_errors", []), own, table.rule)
    word = word_of(trace, table.rule, (0, 0), (web.time, 0), False, [])
    return word.standing, word.run, word.fired_ts


@pytest.mark.parametrize("seed", range(60))
def test_a_trace_says_the_same_wherever_its_instance_was_listed(seed):
    rng = random.Random(seed)
    values = [is_bad for is_bad in rng.sample([True, False] * 2, 3) for _ in range(rng.randint(1, 4))]
    late = standing(values, rng.randrange(1, len(values)))
    assert late == pytest.approx(standing(values, 0), abs=0.1, rel=0)


@pytest.mark.parametrize("seed", range(20))
def test_one_that_fired_before_it_was_listed_is_well_only_after_a_healthy_run(seed):
    rng = random.Random(seed)
    values = [True] * 4 + [one == "x" for _ in range(6) for one in rng.choice([".x", "..x", ".xx"])] + [False]
    listed_at = rng.randint(3, 6)
    assert standing(values, listed_at)[0] is not TraceStanding.WELL
    assert standing([*values, False, False], listed_at)[0] is TraceStanding.WELL


@pytest.mark.parametrize("listed_at", [1, 2])
@pytest.mark.parametrize("run", ["xxx", "xxxx"])
def test_one_whose_only_bad_run_the_listing_cuts_in_two_is_well_only_after_a_healthy_run(run, listed_at):
    values = [one == "x" for one in run + ".x.x..x..x.x..x.."]
    assert standing(values, listed_at)[0] is not TraceStanding.WELL
    assert standing([*values, False], listed_at)[0] is TraceStanding.WELL


def test_one_whose_only_bad_run_gave_way_to_later_samples_is_well_only_after_a_healthy_run(monkeypatch):
    monkeypatch.setattr(unlisted, "SAMPLES_MAX", 6)
    values = [one == "x" for one in "xxx.x.x..x..x.x..x.."]
    assert standing(values, 12)[0] is not TraceStanding.WELL
    assert standing([*values, False], 12)[0] is TraceStanding.WELL
