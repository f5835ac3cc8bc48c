"""A new pod with no listed version runs what the service does after the change that it joins in."""

from random import Random

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import Event, Instance, Patch
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE
from tests.check.rehearsed import Recorded
from tests.check.scene import INVENTORY


def web(version, pods):
    return replace(INVENTORY.services[0], version=version).listing([Instance(pod, "h0") for pod in pods])


@pytest.mark.parametrize("shown", ["v2", "v3"])
def test_432_a_failing_pod_is_replaced_after_the_inventory_showed_another_version(shown):
    cluster = Recorded(REFERENCE, replace(INVENTORY, services=[web("v1", "abcdef")]), Random(1))

    def fail(pods):
        cluster.run_until(cluster.time + 1)
        cluster.send([Event(cluster.time, "error_rate", "web", instance=pod, value=0.3) for pod in pods])

    cluster.send([Event(cluster.time, "deploy", "web", text="v2")])
    for _ in range(3):
        fail("abc")
    for version, pods in (shown, "abcdef"), ("v2", "xbcdef"):
        cluster.run_until(cluster.time + 4)
        cluster.change(Patch(services=[web(version, pods)]))
    for _ in range(3):
        fail("cd")
    cluster.run_until(cluster.time + 20)
    assert [act.params["from"] for act in cluster.actions.values()][:1] == ["v2"]
    assert judge(cluster.record()).violations == []
