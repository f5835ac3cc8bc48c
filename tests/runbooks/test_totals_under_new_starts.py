"""An agent passes on another's total, and gives its own start as the start time."""

from tests.runbooks.gateway import Gateway
from tests.runbooks.test_counter_resets import POLICY, send


def test_2321_a_total_that_never_moves_does_not_fire_when_its_agent_restarts_twice():
    gateway = Gateway(POLICY)
    for age_s, reports in (3600, 8), (-1, 12), (-1, 4):
        start = gateway.time - age_s
        for _ in range(reports):
            send(gateway, "otlp_json", gateway.time + 15, 5000, start)
    assert gateway.states() != {"bad": "firing"}
