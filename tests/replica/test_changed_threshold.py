"""A belief that was right under an earlier policy is no reason to distrust the checkpoint that holds it."""

import time

from galewatch.policy.parse import default_policy_text
from tests.cluster import running_cluster, samples
from tests.programs import eventually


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
