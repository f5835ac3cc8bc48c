"""What a replica blames when errors are heard of only while they last. s0 has been deployed, and fails."""

import numpy as np
import pytest

from galewatch.evidence.causes import Culprit
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.replica.causes.weighing import weigh
from tests.replica.outages import Scene

AT_ONCE = default_policy_text().replace(b"reset_by_deploy: true}", b"reset_by_deploy: true, samples: 1}")
BY_ALERTS = {"policy": parse_policy(AT_ONCE), "is_sampled": False}


def blamed(scene):
    scene.run(1)
    return str(weigh(scene.survey(0).suspects) or "the deploy")


@pytest.mark.parametrize(
    ("others", "cause"), [(3, "the deploy"), (20, "the deploy"), (90, "the whole fleet")]
)
@pytest.mark.parametrize("by", ["alerts", "samples"])
def test_the_fleet_is_blamed_only_if_most_of_it_fails(others, cause, by):
    apart = {n: range(3 * n, 3 * n + 3) for n in range(100)}
    scene, failing = Scene(services=100, hosts=300, on=apart, **BY_ALERTS), [0, *range(10, 10 + others)]
    scene.deploy(0)
    if by == "alerts":
        scene.alert(*failing)
    else:
        scene.fail(*failing)
        scene._due[np.isin(scene.service, failing)] = scene.time
        scene.run(4)
    assert blamed(scene) == cause


def test_services_that_never_report_do_not_hide_an_outage_of_all_that_do():
    scene = Scene(services=100, hosts=100)
    scene._due[scene.service >= 25] = np.inf
    scene.run(130, step_s=1)
    scene.deploy(0)
    scene.fail(*range(100))
    scene.run(4)
    assert blamed(scene) == "the whole fleet"


@pytest.mark.parametrize(("lead_s", "cause"), [(10, "the dependency s1"), (400, "the deploy")])
def test_an_alert_that_stood_while_the_service_was_well_is_no_excuse(lead_s, cause):
    scene = Scene({0: [1]}, **BY_ALERTS)
    for age_s in range(0, lead_s, 10):
        scene.alert(1, age_s=age_s)
        scene.run(10, step_s=10)
    scene.deploy(0)
    scene.alert(0)
    assert blamed(scene) == cause


@pytest.mark.parametrize("culprit", [Culprit("dependency", "s1"), Culprit("fleet")])
def test_a_cause_is_over_once_its_alerts_have_resolved(culprit):
    scene = Scene({0: [1]}, **BY_ALERTS)
    since = scene.time
    scene.deploy(0)
    scene.alert(*range(40))
    scene.run(5)
    assert not scene.surveyor.revisit(culprit, since, scene.time).is_over
    scene.alert(*range(1, 40), is_firing=False)
    scene.run(1)
    assert scene.surveyor.revisit(culprit, since, scene.time).is_over
