"""A call that was claimed before a stop may still reach its target, so the stop says which those are."""

from tests.cluster import running_cluster, samples
from tests.operations.stage import ok, running_target
from tests.programs import eventually


def test_a_stop_names_the_attempts_that_are_still_open(tmp_path):
    with running_target() as target, running_cluster(tmp_path, actuator=target.url) as cluster:
        target.delays.add("h7")
        cluster.send(samples("hw_errors", 50, host="h7"))
        call = eventually(lambda: target.arrived, "the call")[0]
        with cluster.paused("executor", *cluster.running):
            first = cluster.json("POST", "/v1/stop", {"key": "k"})
            eventually(lambda: f"drain_host h7: {call['id']}, attempt 1" in ok(cluster, "stop"), "the line")
        eventually(lambda: "No attempt is open" in ok(cluster, "stop"), "the attempt to be voided")
        assert cluster.json("POST", "/v1/stop", {"key": "k"}) == first
        with cluster.paused("gate", *cluster.running):
            assert "may still run" in ok(cluster, "stop")
