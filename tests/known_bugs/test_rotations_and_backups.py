"""Rotations, backups and recoveries, and scales that an upgrade finds in force."""

from dataclasses import replace

from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.test_own_objects import give_back, replicas, scale
from tests.known_bugs.staging import given, with_control


@with_control("is_from_0_8_0", False, True, "2361: a note holds only the last action")
def test_2361_two_scales_of_0_8_0_are_both_undone(is_from_0_8_0):
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    server.ask("execute", scale(3))
    server.ask("execute", replace(scale(3), kind="more", verb="scale"))
    given(replicas(server) == 8)
    if is_from_0_8_0:
        metadata = server.edit("statefulsets", "db")["metadata"]
        metadata["labels"] = {"galewatch.io/attempt": metadata["labels"]["galewatch.io/attempt"]}
    server.ask("execute", give_back())
    server.ask("execute", replace(give_back(), kind="give_more_back", undoes="more"))
    assert replicas(server) == 2
