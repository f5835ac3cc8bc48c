"""A `delete_pod` that waits for another ready pod."""

from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.scene import action
from tests.actuators.kubernetes.test_own_objects import delete
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 2324: neither relies on the other's pod, and they take no turns")
def test_2324_a_drain_and_a_delete_pod_do_not_wait_for_each_other():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    attempts = delete(), action("drain_host", "b")
    for verb in "execute", "settle", "settle", "settle":
        for attempt in attempts:
            server.ask(verb, attempt)
    assert len(server.evicted) == 1
