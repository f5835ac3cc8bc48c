"""An agent passes on another's total, and gives its own start as the start time."""

import pytest

from galewatch.evidence.conditions.silence import crowded
from tests.runbooks.gateway import Gateway
from tests.runbooks.test_counter_resets import POLICY, send


def test_2321_a_total_that_never_moves_does_not_fire_when_its_agent_restarts_twice():
    gateway = Gateway(POLICY)
    for age_s, reports in (3600, 8), (-1, 12), (-1, 4):
        start = gateway.time - age_s
        for _ in range(reports):
            send(gateway, "otlp_json", gateway.time + 15, 5000, start)
    assert gateway.states() != {"bad": "firing"}


def states_over(gateway, lives, total, step):
    """`lives` has how many reports each run of the agent sends. Returns the state after each report."""
    states = []
    for reports in lives:
        start = gateway.time + 14
        for _ in range(reports):
            send(gateway, "otlp_json", gateway.time + 15, total := total + step, start)
            states.append(gateway.states()["bad"])
        gateway.restart()
    return states


@pytest.mark.parametrize("lives", [[1] * 16, [8, 1, 1, 1, 1, 12], [2, 1, 2, 1, 1, 3, 1, 1, 1]])
@pytest.mark.parametrize("step", [0, 3])
def test_2696_a_healthy_total_does_not_fire_however_few_reports_each_run_sends(lives, step):
    assert "firing" not in states_over(Gateway(POLICY), lives, 100_000, step)


@pytest.mark.parametrize("reports", [1, 2])
def test_2696_the_runs_that_follow_a_true_reset_are_not_taken_for_more(reports):
    gateway = Gateway(POLICY)
    states_over(gateway, [8], 100_000, 0)
    assert "firing" not in states_over(gateway, [reports] * 12, 200, 0)


def test_2696_a_person_is_told_while_it_lasts():
    gateway = Gateway(POLICY)
    states_over(gateway, [1] * 16, 100_000, 3)
    assert crowded(gateway.observations.tables, gateway.time) == [gateway.series("errors")]
    assert states_over(gateway, [16], 100_048, 3)[-1] == "clear"
    assert not crowded(gateway.observations.tables, gateway.time)


def test_2696_a_rate_that_is_bad_either_way_fires():
    assert states_over(Gateway(POLICY), [1] * 10, 100_000, 150)[-1] == "firing"


@pytest.mark.parametrize(("total", "state"), [(5, "clear"), (300, "unknown")])
def test_2696_a_fault_ends_only_if_the_rate_is_healthy_either_way(total, state):
    gateway = Gateway(POLICY)
    assert states_over(gateway, [10], 0, 300)[-1] == "firing"
    assert states_over(gateway, [1] * 20, total, 0)[-1] == state


def test_a_person_is_told_within_seconds_of_a_checker_that_restarts_every_second():
    gateway = Gateway(POLICY.replace("rate_s: 60", "rate_s: 3"))
    for _ in range(10):
        send(gateway, "otlp_json", gateway.time + 1, 20, gateway.time + 0.01)
    assert crowded(gateway.observations.tables, gateway.time) == [gateway.series("errors")]


def test_a_drained_hosts_checker_that_begins_to_restart_is_no_recovery_and_pages():
    """It counts 20 errors a second throughout."""
    gateway, states = Gateway(POLICY.replace("rate_s: 60", "rate_s: 3")), []
    start = gateway.time
    for second in range(1, 11):
        send(gateway, "otlp_json", start + second, 20 * second, start)
    assert gateway.states() == {"bad": "firing"}
    for _ in range(15):
        send(gateway, "otlp_json", gateway.time + 1, 20, gateway.time + 0.01)
        states.append(gateway.states()["bad"])
    assert "clear" not in states and crowded(gateway.observations.tables, gateway.time) == [
        gateway.series("errors")
    ]
