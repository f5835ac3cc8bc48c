"""What a worker keeps to save work says the same as working it out again."""

import math
import random

import numpy as np
import pytest

from galewatch.evidence import premises
from galewatch.evidence.deploys.releases import DeployNotice, Verdict
from galewatch.evidence.premises import Standing
from galewatch.policy import slots
from galewatch.policy.inventory import Host, Patch, Service
from galewatch.policy.world import Need
from galewatch.replica.causes import service_order
from galewatch.replica.causes.columns import NameColumn
from galewatch.replica.causes.graph import Graph, Rewirer
from galewatch.replica.causes.witnesses import Draws
from galewatch.replica.voting.plans import PlanCache
from tests.replica.outages import POLICY, Scene


def test_only_a_rollbacks_signal_has_summaries_and_they_outlast_the_catalogs_growth(monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 2))
    scene = Scene()
    world, summaries = scene.world, scene.summaries
    assert len(summaries.rows) == 1 + len(world.series["error_rate"])
    before, hosts = summaries.of(scene._series), [f"new{number}" for number in range(500)]
    touched = world.apply(
        Patch([Host(one, "r0") for one in hosts], [], [Service("wide", "g", "t", hosts, "v1")])
    )
    summaries.follow(touched)
    assert touched.grew and before["learnt"].all() and np.array_equal(summaries.of(scene._series), before)
    assert (summaries.of(world.series_about("error_rate", "service", "wide"))["heard"] == -math.inf).all()


def test_draws_of_instances_follow_each_move():
    world, draw = Scene().world, random.Random(0)
    rewirer = Rewirer(world.topology, graph := Graph.of(world.topology))
    kept, compared = Draws(graph, 3), 0
    for _ in range(30):
        hosts = [f"h{host}" for host in draw.sample(range(20), 3)]
        patch = Patch(services=[Service(f"s{draw.randrange(40)}", "g", "t", hosts, "v1")])
        rewirer.note(patch, touched := world.apply(patch))
        rewired = graph.follow(rewirer.take())
        if touched.grew or touched.closed:
            kept = Draws(graph, 3)
        else:
            kept.follow(rewired)
            compared += 1
        new = Draws(Graph.of(world.topology), 3)
        assert [kept.instances(one) for one in range(40)] == [new.instances(one) for one in range(40)]
        assert all(map(np.array_equal, kept.sample("instance"), new.sample("instance")))
        assert [kept.neighbours(one, 0) for one in range(20)] == [new.neighbours(one, 0) for one in range(20)]
    assert compared > 20


@pytest.mark.parametrize("seed", range(5))
def test_each_sites_first_services_follow_those_that_come_and_go(seed, monkeypatch):
    monkeypatch.setattr(service_order, "FIRST_COUNT", 4)
    draw, beginnings = random.Random(seed), ["", "east/", "west/"]
    names = NameColumn([f"{draw.choice(beginnings)}s{slot}" for slot in range(24)])
    kept, sites = service_order.ServiceOrder(names, seed), ["", "east"]
    for turn in range(300):
        name = draw.choice(["", f"{draw.choice(beginnings)}new{turn}"])
        names.rename(slot := draw.randrange(24), name)
        kept.follow([slot])
        sites = [*sites, "west"] if turn == 150 else sites
        for site in sites:
            new = service_order.ServiceOrder(names, seed)
            assert kept.first_at(site, sites) == new.first_at(site, sites)


@pytest.mark.parametrize("rises", ["nothing", "a neighbour", "its dependency", "a dependant", "the fleet"])
def test_an_acquittal_stands_until_a_witness_rises(rises):
    on = {0: [0, 1, 2], 1: [3, 4, 5], 2: [6, 7, 8], 3: [0, 1, 2]} | {n: [9 + n % 11] for n in range(4, 190)}
    scene = Scene({0: [1], 2: [1]}, services=190, noise=0, on=on)
    scene.deploy(0)
    scene.fail(0)
    assert scene.verdict(0) == "the deploy"
    cleared_survey = scene.survey(0).cleared_survey
    failing = {"a neighbour": [3], "its dependency": [1], "a dependant": [2], "the fleet": range(4, 20)}
    scene.fail(*failing.get(rises, [4]))
    scene.run(1)
    inquiry = scene.surveyor.inquiry(Need("rollback_deploy", "s0"), scene.time)
    assert inquiry.upholds(cleared_survey) == (rises == "nothing")


def test_a_kept_plan_ends_on_time_and_follows_the_standing():
    need, plans, action = Need("rollback_deploy", "s0"), PlanCache(), POLICY.actions["rollback_deploy"]
    notices = (
        DeployNotice("v1", -math.inf, 0),
        DeployNotice("v2", 100.0, 7, 100.0, before=Verdict("v1", -math.inf, 100.0)),
    )
    ends, found = 100.0 + action.reverts_deploy_within_s, []
    for standing, time in [
        (Standing(), ends - 2),
        (Standing(unfinished=need.kind), ends - 1),
        (Standing(), ends),
        (Standing(), ends + 1),
    ]:
        found.append(plans.of(need, action, standing, notices, time))
        assert found[-1] == premises.plan(need.kind, action, standing, notices, time)
    assert [plan is not None for plan in found] == [True, False, True, False]


@pytest.mark.parametrize("slot", [-1, 10**6])
def test_a_slot_that_is_out_of_range_is_refused(slot):
    scene = Scene()
    with pytest.raises(IndexError):
        scene.sources["error_rate"].reader().told(np.array([slot]).tobytes(), scene.time)
