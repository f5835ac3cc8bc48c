"""What a replica blames for a deploy's errors. In each scene s0 has been deployed, and fails."""

import numpy as np
import pytest

from galewatch.evidence.causes import Culprit
from galewatch.policy.parse import parse_policy
from galewatch.replica.causes.summaries import Summaries
from galewatch.replica.causes.weighing import weigh
from tests.gate.rig import policy_with
from tests.replica.outages import BAD, WEAK, Scene

ON_S1 = {n: [1] for n in (0, 2, 3, 4, 5)}
seeds = pytest.mark.parametrize("seed", range(3))


def failing(*arguments, **options):
    scene = Scene(*arguments, **options)
    scene.deploy(0)
    scene.fail(0)
    return scene


def quiet_but(*busy):
    periods = np.full(40, 10.0)
    periods[list(busy)] = 0.1
    return periods


@seeds
def test_a_deploy_that_fails_alone_is_blamed_with_no_wait(seed):
    scene = failing(ON_S1, seed=seed)
    assert (scene.verdict(0), scene.waited_s < 3.1) == ("the deploy", True)


@seeds
@pytest.mark.parametrize(
    ("its_errors", "dependants", "their_errors"),
    [(BAD, [2, 3], BAD), (WEAK, [2], WEAK), (0, [2, 3], WEAK), (WEAK, [], 0)],
)
def test_a_failing_dependency_is_blamed_however_faintly_it_shows(seed, its_errors, dependants, their_errors):
    scene = failing(ON_S1, seed=seed)
    scene.fail(1, errors=its_errors)
    scene.fail(*dependants, errors=their_errors)
    assert scene.verdict(0) == "the dependency s1"


@seeds
def test_a_busy_service_waits_for_its_quiet_dependency(seed):
    scene = failing({0: [1]}, periods=quiet_but(0), seed=seed)
    scene.fail(1)
    assert scene.verdict(0) == "the dependency s1"


@seeds
def test_earlier_spikes_and_failures_accuse_no_fleet_that_has_yet_to_report_again(seed):
    scene = Scene(services=400, hosts=100, periods=[0.1] + [10.0] * 399, noise=0.05, seed=seed)
    scene.fail(*range(390, 400))
    scene.run(30, step_s=1)
    scene.deploy(0)
    scene.fail(0)
    for _ in range(20):
        scene.run(0.1)
        assert scene.survey(0).bearing != Culprit("fleet")


def test_a_dependency_that_has_stopped_reporting_is_not_waited_for_long():
    scene = Scene({0: [1]})
    scene._due[scene.service == 1] = np.inf
    scene.deploy(0)
    scene.fail(0)
    assert (scene.verdict(0), scene.waited_s < 13) == ("the deploy", True)


@seeds
def test_the_deepest_failing_dependency_is_named_even_through_a_deployed_one(seed):
    scene = failing({0: [1], 1: [2], 3: [2]}, seed=seed)
    scene.deploy(1)
    scene.fail(1, 2, 3)
    assert [scene.verdict(0), scene.verdict(1)] == ["the dependency s2"] * 2


@seeds
def test_a_dependencys_own_bad_deploy_is_blamed_and_its_dependants_are_not(seed):
    scene = failing(ON_S1 | {n: [1] for n in range(6, 40)}, seed=seed)
    scene.deploy(1)
    scene.fail(*range(1, 40))
    assert [scene.verdict(0), scene.verdict(1)] == ["the dependency s1", "the deploy"]


@seeds
@pytest.mark.parametrize("deployed", [6, 30, 40])
def test_if_only_what_was_deployed_fails_the_deploys_are_to_blame_a_dependencys_first(seed, deployed):
    scene = failing(ON_S1, seed=seed)
    scene.deploy(*range(1, deployed))
    scene.fail(*range(1, deployed))
    assert {scene.verdict(service) for service in (1, *range(6, deployed))} == {"the deploy"}
    assert {scene.verdict(service) for service in ON_S1} == {"the dependency s1"}
    scene.fail(1, errors=0)
    scene.run(8)
    assert {scene.verdict(service) for service in ON_S1} == {"the deploy"}


@seeds
def test_a_dependencys_bad_deploy_clears_its_only_dependant(seed):
    scene = failing({0: [1]}, seed=seed)
    scene.deploy(1)
    scene.fail(1)
    assert [scene.verdict(0), scene.verdict(1)] == ["the dependency s1", "the deploy"]


@pytest.mark.parametrize("lead_s", [0, 2])
@pytest.mark.parametrize("seed", range(24))
def test_nothing_that_a_deploy_breaks_excuses_it_but_a_dependency_that_fails_in_the_same_sample(seed, lead_s):
    """In any graph, with cycles, on few hosts or many, and with half of its instances failing or all."""
    draw = np.random.default_rng(seed)
    depends_on = {n: [0 if draw.random() < 0.5 else int(draw.integers(n))] for n in range(1, 31)}
    depends_on[0] = draw.choice(range(1, 31), seed % 3, replace=False).tolist()
    scene = Scene(depends_on, hosts=(8, 40)[seed % 2], on={0: range(6)}, noise=0, seed=seed)
    scene.deploy(0)
    scene.errors[(scene.service == 0) & (scene.host < (failing := (3, 6)[seed // 2 % 2]))] = BAD
    scene.run(lead_s)
    for wave in (waves := np.array_split(range(1, 31), draw.integers(1, 4))):
        scene.fail(*wave)
        scene.run(2)
    scene.run(3)
    tied = [f"the dependency s{n}" for n in depends_on[0] if n in waves[0] and failing == 6 and not lead_s]
    assert str(weigh(scene.survey(0).suspects)) in (tied or ["None"])


@seeds
@pytest.mark.parametrize("length", [2, 3, 5])
def test_in_a_cycle_what_failed_first_is_the_cause(seed, length):
    scene = Scene({n: [(n + 1) % length] for n in range(length)}, noise=0, seed=seed)
    scene.deploy(0)
    scene.fail(1)
    scene.run(3)
    scene.fail(*range(length))
    assert scene.verdict(0) == "the dependency s1"


@seeds
def test_another_dependencys_outage_excuses_nobody_who_does_not_need_it(seed):
    scene = failing({0: [1]} | {n: [1, 2] for n in range(3, 25)}, seed=seed)
    scene.fail(*range(2, 25))
    assert scene.verdict(0) == "the deploy"


def test_a_dependency_that_was_failing_while_the_service_was_well_is_no_excuse():
    scene = Scene({0: [1]})
    scene.fail(1)
    scene.run(400, step_s=1)
    scene.deploy(0)
    scene.fail(0)
    assert scene.verdict(0) == "the deploy"


@seeds
@pytest.mark.parametrize(
    ("hosts", "named"), [(range(5), {"the rack r0"}), ((0, 7), {"the host h0", "the host h7"})]
)
def test_a_failing_place_is_blamed(seed, hosts, named):
    scene = Scene(periods=quiet_but(0), seed=seed, on={0: (0, hosts[1], 12)})
    scene.deploy(0)
    scene.fail_hosts(*hosts)
    assert scene.verdict(0) in named


def test_a_neighbour_that_shares_its_hosts_and_fails_by_itself_is_no_place():
    scene = failing(hosts=40, on={n: [(n + step) % 40 for step in range(3)] for n in range(40)})
    scene.fail(1)
    assert scene.verdict(0) == "the deploy"


def test_one_broken_neighbour_excuses_no_service_that_fails_on_other_hosts_too():
    elsewhere = {n: [10 + (n + step) % 10 for step in range(3)] for n in range(2, 40)}
    scene = failing(on=elsewhere | {0: range(6), 1: [0]})
    scene.fail(1)
    assert scene.verdict(0) == "the deploy"


@seeds
@pytest.mark.parametrize(("hosts", "faulty"), [(2, 1), (4, 2)])
def test_faulty_hosts_excuse_no_deploy_that_fails_on_as_many_sound_ones(seed, hosts, faulty):
    """The sound hosts each have one neighbour, so it says little."""
    others = {n: [n % faulty, 10 + n % 10, 10 + (n + 1) % 10] for n in range(1, 16)}
    others |= {n: [10 + (n + step) % 10 for step in range(3)] for n in range(16, 200)}
    sound = {16 + host: [host, 10, 11] for host in range(faulty, hosts)}
    scene = failing(services=200, on=others | sound | {0: range(hosts)}, noise=0, seed=seed)
    scene.fail_hosts(*range(faulty))
    assert scene.verdict(0) == "the deploy"


def test_a_series_that_wanders_within_its_usual_range_is_not_elevated():
    scene = Scene(noise=0)
    scene.fail(1, errors=0.001)
    scene.run(100, step_s=1)
    scene.fail(1, errors=0.0095)
    scene.run(6)
    assert not scene.summaries.of(scene.world.series_about("error_rate", "service", "s1"))["elevated"].any()


@seeds
@pytest.mark.parametrize("depends_on", [{}, {n: [n // 2 + 20] for n in range(20)}])
def test_the_fleet_is_blamed_if_everything_fails(seed, depends_on):
    scene = failing(depends_on, seed=seed)
    scene.fail(*range(40))
    assert scene.verdict(0) == "the whole fleet"


@seeds
def test_the_fleet_is_still_blamed_when_most_that_fail_have_a_failing_dependency(seed):
    scene = failing({n: range(n % 8, n, 8) for n in range(8, 40)} | {0: [1]}, seed=seed)
    scene.fail(*range(32))
    scene.run(5)
    assert scene.verdict(0) == "the whole fleet"


def test_a_survey_of_a_dense_graph_that_fails_reads_a_bounded_number_of_series():
    scene = failing({n: range(n + 1, min(n + 31, 600)) for n in range(600)}, services=1500, hosts=500)
    scene.fail(*range(600))
    scene.run(3)
    survey = scene.survey(0)
    assert survey.bearing is not None
    assert sum(len(slots) for _, slots in survey.heard) < 1500


@seeds
def test_an_outage_that_spreads_over_some_seconds_is_waited_for(seed):
    scene = failing(services=200, hosts=100, periods=0.1, seed=seed)
    for wave in range(5):
        scene.fail(*range(1 + 40 * wave, min(41 + 40 * wave, 200)))
        scene.run(1)
        assert not scene.is_due(0) or scene.survey(0).bearing is not None
    assert scene.verdict(0) == "the whole fleet"


def test_a_failing_hub_excuses_nobody_whose_own_dependency_is_well():
    scene = failing({0: [1], 1: [2]} | {n: [1, 2] for n in range(3, 12)})
    scene.fail(*range(2, 12))
    assert scene.verdict(0) == "the deploy"


def test_errors_that_outlast_their_cause_by_a_run_are_the_deploys_again():
    scene, culprit = failing(ON_S1, noise=0), Culprit("dependency", "s1")
    scene.fail(1, 2, 3)
    since = scene.time
    assert scene.verdict(0) == str(culprit)
    scene.run(5)
    scene.fail(1, 2, 3, errors=0)
    scene.run(1)
    assert (scene.verdict(0), scene.surveyor.revisit(culprit, since, scene.time).is_over) == (
        str(culprit),
        False,
    )
    scene.run(4)
    assert (scene.verdict(0), scene.surveyor.revisit(culprit, since, scene.time).is_over) == (
        "the deploy",
        True,
    )


@pytest.mark.parametrize(("stragglers", "is_over"), [(1, True), (2, False)])
def test_a_dependency_is_over_once_half_of_its_instances_have_recovered(stragglers, is_over):
    scene, culprit = failing(ON_S1, noise=0), Culprit("dependency", "s1")
    scene.fail(1, 2, 3)
    since = scene.time
    scene.run(5)
    scene.fail(1, 2, 3, errors=0)
    scene.errors[(scene.service == 1).nonzero()[0][:stragglers]] = 0.3
    scene.run(5)
    assert scene.surveyor.revisit(culprit, since, scene.time).is_over == is_over


WITH_A_SILENT_SIGNAL_OF_SERVICES = policy_with(
    signals=["losses: {of: service}"],
    conditions=["losing: {signal: losses, fires: {above: 1}, clears: {below: 1}}"],
    actions=[
        "revert: {target: service, reverts_deploy_within_s: 60, when: [{condition: losing, is: firing}]}"
    ],
)


@pytest.mark.parametrize("policy", [policy_with(), WITH_A_SILENT_SIGNAL_OF_SERVICES], ids=["default", "more"])
@pytest.mark.parametrize(
    "culprit", [Culprit("fleet"), Culprit("rack", "r0"), Culprit("host", "h0"), Culprit("dependency", "s1")]
)
def test_a_cause_is_over_only_once_it_is_seen_healthy(culprit, policy):
    scene = failing(policy=parse_policy(policy))
    scene.fail(*range(40))
    since = scene.time
    scene.run(5)
    scene.fail(*range(1, 40), errors=0)
    assert not scene.surveyor.revisit(culprit, since, scene.time).is_over
    scene.run(5)
    assert scene.surveyor.revisit(culprit, since, scene.time).is_over


def test_a_wiped_worker_gets_its_baselines_back_from_a_peer_and_its_news_from_the_fold():
    scene = failing(ON_S1)
    scene.run(2)
    wiped, series = Summaries(scene.world, 1), np.arange(scene.world.catalog.size)
    wiped.seed_from(scene.observations)
    ours = scene.world.series_about("error_rate", "service", "s0")
    assert (wiped.of(ours)["elevated"] & 0b11 == 0b11).all()
    assert wiped.rows["learnt"].max() < scene.summaries.rows["learnt"].max()
    wiped.graft(series, scene.summaries.of(series))
    assert np.array_equal(wiped.rows["usual"], scene.summaries.rows["usual"])
