"""An autoscaler whose bounds are equal holds a count that someone chose."""

from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.test_own_objects import scale


def autoscaled(least, most):
    server = FakeServer("a")
    server.add_set("db", "a")
    server.add_autoscaler("db", most)
    server.edit("horizontalpodautoscalers", "db")["spec"]["minReplicas"] = least
    return server


def limit(server):
    return server.objects["horizontalpodautoscalers", "db"]["spec"]["maxReplicas"]


@pytest.mark.parametrize("count", [1, 3])
def test_5081_only_a_person_raises_a_pinned_autoscaler(count):
    server = autoscaled(count, count)
    refusal = server.ask("execute", scale(2))
    assert refusal.outcome == Outcome.REFUSED and "minReplicas" in refusal.note
    assert limit(server) == count
    server.ask("execute", replace(scale(2), by_person=True))
    assert limit(server) == count + 2


def test_5081_bounds_that_a_scale_brought_together_pin_nothing():
    server = autoscaled(1, 3)
    server.ask("execute", replace(scale(-2), kind="idle", verb="scale"))
    assert limit(server) == 1
    server.ask("execute", scale(1))
    assert limit(server) == 2
