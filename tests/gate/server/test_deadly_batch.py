"""Real gates that die on a batch even once it is set aside."""

import time

from tests.cluster import samples
from tests.gate.server.planted import DEADLY
from tests.gate.server.test_faulty_gates import resume
from tests.programs import PATIENCE_S, eventually


def test_gates_that_die_on_a_batchs_facts_pass_it_and_act_after_the_resume(cluster):
    def is_stopped():
        return b"set aside" in cluster.http("GET", "/v1/controls")[1]

    event = {"ts": time.time(), "signal": "burn_in", "host": "h38", "value": DEADLY}
    cluster.json("POST", "/v1/events?producer=poison&seq=1", event)
    eventually(is_stopped, "the stop", 3 * PATIENCE_S)
    cluster.wait_ready()
    resume(cluster)
    cluster.send(samples("hw_errors", 50, host="h5"))
    assert cluster.ended(cluster.decided("drain_host", "h5")) == "done"
