"""How the successor of a failing instance counts in a version's verdict."""

import pytest

from galewatch.gate import records
from galewatch_lab.check import api
from galewatch_lab.check.judge import judge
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


@pytest.mark.parametrize(("logged", "is_caught"), [(b"0.125", False), (b"0.0", True)])
def test_a_replaced_pod_counts_although_all_its_samples_came_late(logged, is_caught):
    def has(pod):
        story.change(api.Patch(services=[INVENTORY.services[0].listing([api.Instance(pod, "h0")])]))

    story, successor = Story(), {"service": "web", "instance": "b"}
    has("a")
    story.wait(130)  # The hosts that it had before no longer count.
    has("b")
    dates = [story.time - ago for ago in (0.3, 0.2, 0.1)]
    story.send([api.Event(ts, "error_rate", "web", value=0.125, instance="a") for ts in dates])
    story.samples("error_rate", 0.1, 2, successor)
    story.deploy("v2")
    story.samples("error_rate", 0.1, 3, successor)
    for _ in range(30):
        story.wait(5)
        story.samples("error_rate", 0.1, 1, successor)
    assert [decision.rule for decision in story.decisions] == ["unless"]
    story.lines = {
        at: line.replace(b'"value":0.125', b'"value":' + logged) for at, line in story.lines.items()
    }
    broken = judge(story.record()).broken
    assert "ONLY_LOOK_ALIKES" in broken if is_caught else broken == {}
