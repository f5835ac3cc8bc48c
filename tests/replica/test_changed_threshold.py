"""What replicas make of beliefs and checkpoints from before a threshold changed."""

import time

import pytest

from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World
from tests.cluster import running_cluster, samples
from tests.programs import eventually
from tests.replica.scribe import Scribe, held


@pytest.mark.parametrize(("errors", "still_failing"), [(0.07, False), (0.5, True)])
def test_a_service_was_failing_before_its_deploy_only_by_the_raised_threshold(errors, still_failing):
    scribe = Scribe()
    for host in "h0", "h1":
        scribe.say("error_rate", *[errors] * 3, service="s0", host=host)
    memory, old = scribe.replica(), scribe.world
    raised = parse_policy(default_policy_text().replace(b"above: 0.05", b"above: 0.1"))
    scribe.world = World(raised, old.inventory, old.catalog.extended(raised, old.inventory))
    for host in "h0", "h1":
        scribe.say("error_rate", *[errors] * 3, service="s0", host=host)
    scribe.say("deploy", text="v2", service="s0")
    memory = scribe.catch_up(scribe.restarted(memory))
    assert bool(held(memory, "failing_before_deploy", "rollback_deploy", "s0")) == still_failing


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
