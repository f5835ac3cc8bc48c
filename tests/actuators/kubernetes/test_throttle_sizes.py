"""Which pods a throttle counts."""

import pytest

from galewatch.actuators.base import ActionInForce
from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action, allow

QUOTA = "resourcequotas", "galewatch-throttle"


@pytest.fixture
def server():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    server.edit("statefulsets", "db")["status"]["replicas"] = 2
    return server


def limit_after_tending(server, throttle):
    pods = len(server.all("pods"))
    server.edit("statefulsets", "db")["status"]["replicas"] = pods
    server.edit(*QUOTA)["status"] = {"used": {"pods": str(pods)}, "hard": {"pods": "2"}}
    server.ask("tend", [ActionInForce(throttle.id, throttle.kind, "shop")], allow)
    return server.objects[QUOTA]["spec"]["hard"]["pods"]


def test_a_pod_that_was_ending_at_a_throttle_comes_back(server):
    server.edit("pods", "db-0")["metadata"]["deletionTimestamp"] = "2099-01-01T00:00:00Z"
    server.ask("execute", throttle := action("throttle_tenant", "shop"))
    del server.objects["pods", "db-0"]
    assert limit_after_tending(server, throttle) == "2"


def test_a_limit_that_a_person_puts_back_stays(server):
    server.ask("execute", throttle := action("throttle_tenant", "shop"))
    limits = [limit_after_tending(server, throttle)]
    server.add_pod("db-2", "a", NOW + 3600)
    for limit in "3", "2":
        server.edit(*QUOTA)["spec"]["hard"]["pods"] = limit
        limits.append(limit_after_tending(server, throttle))
    assert limits == ["2", "3", "2"]
