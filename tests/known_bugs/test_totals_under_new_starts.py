"""An agent passes on another's total, and gives its own start as the start time."""

from tests.known_bugs.test_what_fixes_left import still_open
from tests.runbooks.gateway import Gateway
from tests.runbooks.test_counter_resets import POLICY, send


@still_open("bug 2321: a new start soon after another is a reset, which adds the whole total")
def test_2321_a_total_that_never_moves_does_not_fire_when_its_agent_restarts_twice():
    gateway = Gateway(POLICY)
    for age_s, reports in (3600, 8), (-1, 12), (-1, 4):
        start = gateway.time - age_s
        for _ in range(reports):
            send(gateway, "otlp_json", gateway.time + 15, 5000, start)
    assert gateway.states() != {"bad": "firing"}
