"""Two kinds of `scale` that are in force on one workload."""

from dataclasses import replace

from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.test_own_objects import replicas, scale


def test_2320_two_scales_that_are_undone_in_their_own_order_leave_the_first_count():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    for kind in "busy", "behind":
        server.ask("execute", replace(scale(2), kind=kind, verb="scale"))
    for kind in "busy", "behind":
        server.ask("execute", replace(scale(-2), kind=f"not_{kind}", verb="scale", undoes=kind))
    assert replicas(server) == 2
