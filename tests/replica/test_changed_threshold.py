"""What replicas make of samples, beliefs and checkpoints from before the policy or inventory changed."""

import random
import shutil
import time
from itertools import combinations, product

import pytest

from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.cluster import running_cluster, samples
from tests.programs import eventually
from tests.replica.scribe import Scribe, distance, held


def test_checkpoints_are_still_taken_after_a_threshold_is_raised(tmp_path):
    with running_cluster(tmp_path) as cluster:
        errors = [e for host in ("h1", "h2") for e in samples("error_rate", 0.07, service="s1", host=host)]
        cluster.send([*errors, {"ts": time.time(), "service": "s1", "signal": "deploy", "text": "v2"}])
        version = cluster.json("GET", "/v1/policy")["version"]
        raised = default_policy_text().replace(b"above: 0.05", b"above: 0.1")
        assert raised != default_policy_text()
        cluster.json("PUT", f"/v1/policy?replaces={version}", raised)
        for _ in range(2):  # The first may have been captured earlier.
            saved, since = cluster.folder / "data/n1/replicas/checkpoint", time.time()
            eventually(lambda: saved.exists() and saved.stat().st_mtime > since, "a checkpoint")  # noqa: B023
        cluster.kill("n1")
        cluster.start("n1")
        cluster.wait_ready()
    assert "does not bear it out" not in "".join(log.read_text() for log in tmp_path.rglob("n1.log"))


def test_a_wiped_machine_makes_nobody_forget_what_failed_under_the_old_threshold(tmp_path):
    def errors(value):
        return [e for host in ("h1", "h2") for e in samples("error_rate", value, service="s1", host=host)]

    with running_cluster(tmp_path) as cluster:
        cluster.send([*errors(0.07), {"ts": time.time(), "service": "s1", "signal": "deploy", "text": "v2"}])
        version = cluster.json("GET", "/v1/policy")["version"]
        raised = default_policy_text().replace(b"above: 0.05", b"above: 0.1")
        cluster.json("PUT", f"/v1/policy?replaces={version}", raised)
        for name in cluster.names:
            cluster.kill(name)
            shutil.rmtree(cluster.folder / "data" / name / "replicas")
            cluster.start(name)
            cluster.wait_ready()
        cluster.send(errors(0.5))
        cluster.decided("rollback_deploy", "s1", "no_action")
    assert "repaired" not in "".join(log.read_text() for log in tmp_path.rglob("n?.log"))


def errors(scribe, *values):
    for host in "h0", "h1":
        scribe.say("error_rate", *values, service="s0", host=host)


def was_failing(memory):
    return bool(held(memory, "failing_before_deploy", "rollback_deploy", "s0"))


@pytest.mark.parametrize(
    ("since", "failing"),
    [([0.07], False), ([0.07] * 3, False), ([0.07, 0.5, 0.5], False), ([0.5] * 2, True), ([0.5] * 3, True)],
)
def test_a_failure_outlasts_a_raised_threshold_only_while_its_samples_are_above_it(since, failing):
    scribe = Scribe()
    errors(scribe, 0.5, 0.5, 0.5)
    live = scribe.replica()
    scribe.fire_errors_above(0.1)
    errors(scribe, *since)
    scribe.say("deploy", text="v2", service="s0")
    assert was_failing(scribe.catch_up(scribe.restarted(live))) == was_failing(scribe.replica()) == failing


@pytest.mark.parametrize("seed", range(30))
def test_beliefs_do_not_depend_on_when_a_replica_read_the_log(seed):
    scribe, rng = Scribe(), random.Random(seed)
    errors(scribe, 0)
    checkpoints, deploy_at, threshold = [], rng.randrange(8, 16), 0.05
    for step in range(16):
        checkpoints.append(scribe.replica())
        if step == deploy_at:
            scribe.say("deploy", text="v2", service="s0")
        elif rng.random() < 0.2:
            scribe.fire_errors_above(threshold := 0.15 - threshold)
        else:
            errors(scribe, *[rng.choice([0.07, 0.07, 0.5, 0.5, 0.03, 0])] * rng.randint(1, 3))
    whole = scribe.replica()
    believed = was_failing(whole)
    for memory in checkpoints:
        returned = scribe.catch_up(scribe.restarted(memory))
        assert returned.beliefs.seen.cells == whole.beliefs.seen.cells
        assert was_failing(returned) == believed
    amnesiac = scribe.replica(after=scribe.head - 1)
    scribe.round(whole, amnesiac)
    scribe.round(amnesiac, whole)
    assert was_failing(whole) == was_failing(amnesiac) == believed


@pytest.mark.parametrize("threshold", [b"0.05", b"0.9"])
def test_a_renamed_condition_keeps_what_was_failing_before_a_deploy(threshold):
    scribe = Scribe()
    scribe.failing_deploy()
    memory = scribe.replica()
    scribe.edit(default_policy_text().replace(b"service_errors", b"service_bad").replace(b"0.05", threshold))
    memory = scribe.catch_up(scribe.restarted(memory))
    assert distance(memory, scribe.replica()) == 0
    scribe.round(memory, scribe.replica(after=scribe.head - 1))
    beliefs = memory.beliefs.about(Need("rollback_deploy", "s0"))
    assert [belief.name for belief in beliefs if belief.about == "failing_before_deploy"] == ["service_bad"]


HOSTS = [hosts for size in (1, 2, 3) for hosts in combinations(["h0", "h1", "h2"], size)]


@pytest.mark.parametrize("at_deploy", HOSTS)
def test_a_deploy_is_judged_on_the_instances_that_it_had(at_deploy):
    for failing, later in product(HOSTS, [*HOSTS, ("h0", "h1", "h2", "h3", "h4")]):
        scribe = Scribe()
        for host in failing:
            scribe.say("error_rate", 0.5, 0.5, 0.5, service="s0", host=host)
        scribe.run_s0_on(at_deploy)
        scribe.say("deploy", text="v2", service="s0")
        live = scribe.replica()
        scribe.run_s0_on(["h1"])
        scribe.run_s0_on(later)
        live, late = scribe.catch_up(scribe.restarted(live)), scribe.replica()
        amnesiac = scribe.replica(after=scribe.head - 1)
        for memory, peer in (live, amnesiac), (amnesiac, live), (live, late):
            scribe.round(memory, peer)
        truth = 2 * len({*failing} & {*at_deploy}) > len(at_deploy)
        assert [was_failing(memory) for memory in (live, late, amnesiac)] == [truth] * 3, (failing, later)
