"""Stories in which the gate holds back, although the log allows an action or the checker requires one."""

from tests.gate.deploys.test_spikes_in_verdicts import outcomes
from tests.known_bugs.test_disagreements import bug


@bug("1140: an instance's samples after the next notice count only once they are two minutes old")
def test_1140_a_later_healthy_sample_ends_an_instances_doubt():
    assert outcomes(0.12, values_of_the_last_pod=[0.12]) == ["act"]
