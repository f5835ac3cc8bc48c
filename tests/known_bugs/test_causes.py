"""Open bugs of how replicas weigh causes. Each test asserts what is promised."""

import numpy as np
import pytest

from tests.replica.outages import Scene


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 231: a healthy sample clears a dependency before its other dependants have reported",
)
def test_231_a_deploy_is_not_blamed_for_an_outage_that_shows_in_dependants_first():
    periods = np.full(40, 10.0)
    periods[[0, 1]] = 0.1
    scene = Scene({n: [1] for n in (0, 2, 3, 4)}, periods=periods, noise=0)
    scene._due[np.isin(scene.service, (2, 3, 4))] = scene.time + 5
    scene.deploy(0)
    scene.fail(0, 2, 3, 4)
    assert scene.verdict(0) == "the dependency s1"


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 232: a yes waits for a dependency's next sample, however late that is due",
)
def test_232_a_bad_deploy_is_blamed_within_15_s_though_its_dependency_reports_seldom():
    periods = np.ones(40)
    periods[1] = 30
    scene = Scene({0: [1]}, periods=periods, noise=0)
    scene._due[scene.service == 1] = scene.time
    scene.run(1)
    scene.deploy(0)
    scene.fail(0)
    assert (scene.verdict(0), scene.waited_s < 18) == ("the deploy", True)
