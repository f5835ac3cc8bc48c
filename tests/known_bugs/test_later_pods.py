"""What `delete_pod` cannot tell from a pod's age."""

from dataclasses import replace

import pytest

from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.test_own_objects import delete
from tests.gate.rig import Rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 2061: an action lacks its evidence's time")
def test_2061_a_pod_that_came_between_the_last_bad_sample_and_the_decision_stays():
    rig, server = Rig(), FakeServer("a", "b")
    rig.fail("h1")  # The gate dates the actions of every kind alike.
    rig.wait(10)
    rig.vote("drain_host", "h1")
    act = rig.last_act()
    server.add_set("db", "a", "b", made=act.waiting_since - 100)
    server.add_pod("db-0", "a", act.waiting_since - 5)

    server.ask("execute", attempt := replace(delete(), decided_at=act.decided_at))
    server.ask("settle", attempt)
    assert not server.evicted
