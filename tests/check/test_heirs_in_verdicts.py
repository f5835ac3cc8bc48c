"""How the successor of a failing instance counts in a version's verdict."""

import pytest

from galewatch.gate import records
from galewatch.lab.check import api
from tests.check.scene import INVENTORY
from tests.check.test_stories import Story


@pytest.mark.parametrize("added", [[], ["d", "e"]])
def test_a_service_that_has_grown_does_not_count_one_failure_twice(added):
    def has(*pods):
        instances = [api.Instance(pod, "h0") for pod in pods]
        story.change(api.Patch(services=[INVENTORY.services[0].listing(instances)]))

    def errors(value, *pods):
        story.samples("error_rate", value, 3, *({"service": "web", "instance": pod} for pod in pods))

    story = Story()
    story.order(records.Stop(stopped=True))
    has("a", "b", "x", "y", "z")
    errors(0.0, "a", "b", "x", "y", "z")
    story.deploy("v2")
    story.wait(20)
    errors(0.1, "a", "b")
    has(*(pods := ["a2", "b2", "x", "y", "z"]))
    story.wait(0.1)
    has(*pods, *added)
    errors(0.0, "x", "y", "z")
    story.deploy("v3")
    errors(0.1, *pods, *added)
    story.order(records.Stop(stopped=False))
    story.wait(20)
    assert "v1" not in [act.params["to"] for act in story.actions.values()]
