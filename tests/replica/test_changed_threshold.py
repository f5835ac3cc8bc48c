"""What replicas make of samples, beliefs and checkpoints from before the policy or inventory changed."""

import random
import shutil
import time

import pytest
from msgspec.structs import replace

from galewatch.evidence.edits import Edits
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import Need, World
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


@pytest.mark.parametrize(("since", "failing"), [([0.07] * 3, False), ([0.5] * 2, False), ([0.5] * 3, True)])
def test_failing_before_a_deploy_takes_a_new_run_above_a_raised_threshold(since, failing):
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


def test_a_renamed_condition_keeps_what_was_failing_before_a_deploy():
    scribe = Scribe()
    scribe.failing_deploy()
    memory, old = scribe.replica(), scribe.world
    renamed = parse_policy(default_policy_text().replace(b"service_errors", b"service_bad"))
    scribe.world = World(renamed, old.inventory, old.catalog)
    memory = scribe.restarted(memory)
    beliefs = memory.beliefs.about(Need("rollback_deploy", "s0"))
    assert [belief.name for belief in beliefs if belief.about == "failing_before_deploy"] == ["service_bad"]
    assert distance(memory, scribe.replica()) == 0


@pytest.mark.parametrize("failing", [["h0"], ["h0", "h1"]])
def test_an_instance_that_left_after_a_deploy_still_counts_for_it(failing):
    scribe = Scribe()
    scribe.failing_deploy(hosts=failing)
    live, old = scribe.replica(), scribe.world
    first, *rest = old.inventory.services
    assert len(first.hosts) == 3
    smaller = replace(old.inventory, services=[replace(first, hosts=("h0",)), *rest])
    scribe.world = World(old.policy, smaller, old.catalog.extended(old.policy, smaller))
    scribe.edits = Edits(inventory_position=scribe.say("latency_ms", 1, service="s1", host="h1")[0])
    assert was_failing(scribe.replica()) == was_failing(live) == (len(failing) == 2)
