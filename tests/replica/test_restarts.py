"""Workers that begin in the middle of an outage which stays under every threshold."""

import numpy as np
import pytest

from galewatch.backtest.rehearsal import NAME
from galewatch.evidence.causes import Culprit
from galewatch.gate.dealer.opening import opening
from galewatch.replica.causes.summaries import Summaries
from galewatch.replica.voting.stances import Stances
from tests.replica.causes.test_causes import Shop
from tests.replica.outages import Scene

USUAL, FAINT = 0.001, 0.018
S1 = Culprit("dependency", "s1")


def restart(scene):
    """Returns the summaries that it had."""
    old, scene.summaries = scene.summaries, Summaries(scene.world, 0)
    scene.summaries.seed_from(scene.observations)
    scene.new_surveyor(0)
    return old


def excused(faint, seed=0):
    scene = Scene({n: [1] for n in (0, 2, 3, 4)}, noise=0, seed=seed)
    scene.fail(1, 2, 3, 4, errors=USUAL)
    scene.run(200, step_s=1)
    scene.deploy(0)
    scene.fail(0)
    scene.fail(*faint, errors=FAINT)
    since = scene.time
    scene.run(6)
    assert scene.verdict(0) == str(S1)
    return scene, lambda: scene.surveyor.revisit(S1, since, scene.time).is_over


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("faint", [[1], [2, 3, 4]])
def test_with_no_past_it_neither_ends_the_excuse_nor_votes_until_the_errors_fall(faint, seed):
    scene, is_over = excused(faint, seed)
    for _ in range(2):
        restart(scene)
        for _ in range(20):
            assert not (is_over() or scene.is_due(0))
            scene.run(2, step_s=0.5)
    scene.fail(*faint, errors=USUAL)
    scene.run(5)
    assert (is_over(), scene.verdict(0), scene.waited_s) == (True, "the deploy", 0)


def test_a_peers_past_settles_it_at_once_and_is_not_lost_to_a_worker_without_one():
    scene, is_over = excused([1])
    old, series = restart(scene), np.arange(scene.world.catalog.size)
    scene.run(1)
    old.graft(series, scene.summaries.of(series))
    scene.summaries.graft(series, old.of(series))
    scene.surveyor.refresh()
    assert (is_over(), scene.verdict(0), scene.waited_s) == (False, str(S1), 0)


@pytest.mark.parametrize("seed", range(6))
def test_a_restart_holds_back_no_bad_deploy_in_a_healthy_fleet(seed):
    scene = Scene({n: [1] for n in (0, 2, 3, 4)}, seed=seed)
    scene.deploy(0)
    scene.fail(0)
    scene.run(10)
    restart(scene)
    assert (scene.verdict(0), scene.waited_s < 5) == ("the deploy", True)


def test_a_level_that_was_learnt_before_the_errors_began_is_no_doubt():
    scene = Scene({0: [1]}, noise=0)
    scene.fail(1, errors=FAINT)
    scene.run(10)
    restart(scene)
    scene.run(10)
    scene.deploy(0)
    scene.fail(0)
    assert (scene.verdict(0), scene.waited_s < 3.1) == ("the deploy", True)


def test_a_restart_of_every_worker_rolls_back_no_excused_deploy():
    shop = Shop()
    shop.deploy("user0")
    shop.run(15, failing=["user0"], faint=["db"])
    assert [str(one.cause) for one in shop.decisions] == ["the dependency db"]
    for zone, name in enumerate(list(shop._replicas)):
        shop._replicas[name] = feed, stances = shop._feeds.open(name, NAME), Stances(zone)
        stances.start_from(opening(shop._gate, feed))
    shop.run(90, failing=["user0"], faint=["db"])
    assert not shop.rolled_back()
    assert [(page.key, page.resolved) for page in shop.pages] == [("outage dependency db", False)]
    shop.run(15, failing=["user0"])
    assert shop.rolled_back() == ["user0"]
