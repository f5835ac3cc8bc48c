"""A kind for services whose signal is about the service itself, and so about no host."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check import api
from galewatch_lab.check.policy import REFERENCE, Condition, Kind, Premise, Signal, Threshold
from tests.check.test_stories import Story

QUEUES = replace(
    REFERENCE,
    signals={"queue": Signal("service")},
    conditions={"backed_up": Condition("queue", Threshold(above=6), Threshold(below=3))},
    actions={"restart": Kind("service", [Premise("backed_up", "firing")])},
    rules={},
)
CRASH = pytest.mark.xfail(
    strict=True, raises=IndexError, reason="bug 3560: a service's slot is read as a host's"
)


@pytest.mark.parametrize("service", ["s0", pytest.param("s29", marks=CRASH)])
def test_3560_a_service_fails_in_a_fleet_with_more_services_than_hosts(service):
    story = Story(QUEUES)
    story.change(api.Patch(services=[api.Service(f"s{n}", "g1", "t", ["h0"], "v1") for n in range(30)]))
    story.samples("queue", 9, 3, {"service": service})
    assert story.taken() == [("restart", service)]
