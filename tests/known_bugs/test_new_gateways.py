"""Bugs 707 and 5483: after a restart of all, little is acknowledged until a gate has caught up.

Paused gates stand for those that take long to catch up on starved cores. The log keeps its majority.
"""

import psutil

from tests.cluster import running_cluster, samples
from tests.known_bugs.staging import with_control
from tests.programs import eventually


@with_control("is_restarted", False, True, "707: only a gate can tell a new gateway the policy")
def test_707_evidence_is_acknowledged_while_no_gate_answers(tmp_path, is_restarted):
    def final_status():
        status, text = cluster.http("POST", "/v1/events?producer=p&seq=1", events, on="n1")
        return (status not in (0, 503) or b"has not read the policy" in text) and status

    with running_cluster(tmp_path) as cluster:
        with cluster.paused("gate", *cluster.running):
            if is_restarted:
                (gateway := psutil.Process(cluster.process("n1", "gateway"))).kill()
                gateway.wait()
            cluster.json("GET", "/v1/whoami", on="n1")  # It has reached the log's leader.
            events = samples("hw_errors", 50, host="h1")
            assert eventually(final_status, "an answer") == 200
        cluster.decided("drain_host", "h1")


@with_control(
    "select", None, ["team=pay"], "5483: a gateway that no gate has configured logs no team's cancel"
)
def test_5483_a_cancel_is_logged_while_no_gate_answers(tmp_path, select):
    def final_answer():
        text = cluster.http("POST", "/v1/actions/a-b-1/cancel", {}, on="n1", token=token)[1]
        return (b"the record is at position" in text or b"has not read the policy" in text) and text

    with running_cluster(tmp_path) as cluster:
        grant = {"name": "ada", "roles": ["operate"]} | ({"select": select} if select else {})
        token = cluster.json("POST", "/v1/tokens", grant)["token"]
        with cluster.paused("gate", *cluster.running):
            (gateway := psutil.Process(cluster.process("n1", "gateway"))).kill()
            gateway.wait()
            assert b"the record is at position" in eventually(final_answer, "an answer")
