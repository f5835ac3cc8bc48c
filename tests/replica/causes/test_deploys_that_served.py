"""A deploy that served well before its errors began is blamed only if something else points at it."""

import pytest

from tests.replica.outages import BAD, WEAK, Scene

OTHERS = 10, 11, 12, 13
seeds = pytest.mark.parametrize("seed", range(4))


def served(length, seed, *, others=OTHERS, **options):
    """s0 was deployed 10 s ago. It and the `others` depend on s1, which is in a cycle of `length` with it."""
    cycle = {n: [(n + 1) % length] for n in range(length)}
    scene = Scene({n: [1] for n in (0, *others)} | cycle, seed=seed, **options)
    scene.deploy(0)
    scene.run(10)
    return scene


@seeds
@pytest.mark.parametrize("length", [2, 3, 5])
@pytest.mark.parametrize("others", [(), OTHERS])
def test_a_cycle_that_fails_at_once_does_not_convict_the_deploy(seed, length, others):
    scene = served(length, seed, others=others)
    scene.fail(*range(length), *others)
    assert scene.verdict(0) == "the dependency s1"


@seeds
@pytest.mark.parametrize("errors", [0, WEAK])
def test_in_a_cycle_other_dependants_speak_for_a_dependency_that_shows_little(seed, errors):
    scene = served(2, seed)
    scene.fail(0, *OTHERS)
    scene.fail(1, errors=errors)
    assert scene.verdict(0) == "the dependency s1"


@seeds
def test_a_slow_scrape_does_not_make_a_dependency_come_second(seed):
    scene = served(2, seed, periods=[1, 10] + [1] * 38)
    scene.fail(0, 1, *OTHERS)
    assert scene.verdict(0) == "the dependency s1"


@seeds
@pytest.mark.parametrize("lead_s", [4, 6])
def test_an_outages_first_victim_waits_for_it_to_show(seed, lead_s):
    scene = served(0, seed)
    scene.fail(0)
    for _ in range(2 * lead_s):
        scene.run(0.5)
        assert not scene.is_due(0)
    scene.fail(1, *OTHERS)
    assert scene.verdict(0) == "the dependency s1"


@seeds
@pytest.mark.parametrize("count", [1, 4])
def test_a_places_first_victim_waits_if_anything_else_has_just_begun_to_fail(seed, count):
    far = {n: [17, 18, 19] for n in range(1, 1 + count)}
    scene = Scene(services=150, on=far | {0: [0, 1, 2]}, noise=0, seed=seed)
    scene.deploy(0)
    scene.run(10)
    scene.fail(0, *far)
    scene.run(5)
    assert not scene.is_due(0)
    scene.fail_hosts(*range(5))
    assert scene.verdict(0) != "the deploy"


@seeds
@pytest.mark.parametrize("length", [0, 2, 3])
def test_a_deploy_that_fails_late_and_alone_is_blamed_within_10_s(seed, length):
    scene = served(length, seed)
    scene.fail(0)
    assert (scene.verdict(0), scene.waited_s < 10) == ("the deploy", True)


@seeds
@pytest.mark.parametrize("length", [2, 3, 5])
def test_a_deploy_that_fails_before_the_rest_of_its_cycle_is_blamed(seed, length):
    scene = served(length, seed)
    scene.fail(0)
    scene.run(2)
    scene.fail(*range(length), *OTHERS)
    assert scene.verdict(0) == "the deploy"


@seeds
def test_errors_that_keep_to_the_rolled_out_half_are_the_deploys_even_in_a_cycle(seed):
    scene = served(2, seed, on={0: range(6)})
    scene.errors[(scene.service == 0) & (scene.host < 3)] = BAD
    scene.fail(1, *OTHERS)
    scene.run(10)
    assert (scene.survey(0).bearing, scene.survey(0).awaits_s) == (None, 0)
