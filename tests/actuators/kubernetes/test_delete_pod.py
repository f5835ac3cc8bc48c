"""Which pod a `delete_pod` takes, and what it waits for."""

from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes import delete_pod
from galewatch.actuators.kubernetes.api import ApiError
from galewatch.gate import records
from tests.actuators.kubernetes.fake import FakeServer
from tests.actuators.kubernetes.test_own_objects import delete
from tests.runbooks.test_items import CRASHING, Fleet


@pytest.fixture
def server():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    return server


@pytest.mark.parametrize("is_sick_too", [False, True])
def test_2061_a_pod_that_came_before_the_decision_goes_only_for_its_own_samples(server, is_sick_too):
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 999, verb: delete_pod}}")
    site.place(a="h0", b="h2", c="h2")
    site.order(records.Hold("host", "h0", True))
    site.pods(10, a=1, b=0, c=0)
    server.add_pod("db-0", "a", int(site.time) + 1)
    site.pods(10, b=0, c=0, **({"a": 1} if is_sick_too else {}))
    site.order(records.Hold("host", "h0", False))
    site.wait(8)
    (act,) = site.actions.values()

    server.ask("execute", attempt := replace(delete(), decided_at=act.decided_at, ailed_ts=act.ailed_ts))
    server.ask("settle", attempt)
    assert server.evicted == ["db-0"] * is_sick_too


def unready(since, **more):
    conditions = [{"type": "Ready", "status": "False", "lastTransitionTime": f"2027-01-01T00:{since}Z"}]
    return {"phase": "Running", "startTime": "2027-01-01T00:00:00Z", "conditions": conditions} | more


def waiting(reason):
    return {"phase": "Pending", "containerStatuses": [{"state": {"waiting": {"reason": reason}}}]}


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize(
    "status",
    [
        unready("05:00"),
        unready("00:00", containerStatuses=[{"restartCount": 1}]),
        waiting("ImagePullBackOff"),
    ],
)
def test_2352_it_does_not_wait_for_a_broken_pod(server, status, is_late):
    attempt = delete()
    if is_late:
        server.ask("execute", attempt)
    server.edit("pods", "db-1")["status"] = status
    outcome = server.ask("settle" if is_late else "execute", attempt).outcome
    assert (outcome, server.evicted) == (Outcome.FAILED if is_late else Outcome.REFUSED, [])


@pytest.mark.parametrize("status", [unready("00:00"), waiting("ContainerCreating"), {"phase": "Pending"}])
def test_2352_it_waits_for_a_starting_pod_but_not_for_ever(server, status, monkeypatch):
    server.edit("pods", "db-1")["status"] = status
    attempt = delete()
    assert {server.ask(verb, attempt).outcome for verb in ("execute", "settle", "settle")} == {
        Outcome.RUNNING
    }
    monkeypatch.setattr(delete_pod, "PEER_PATIENCE_S", 0)
    assert (server.ask("settle", attempt).outcome, server.evicted) == (Outcome.FAILED, [])


@pytest.mark.parametrize(("since", "outcome"), [("00:00", Outcome.RUNNING), ("05:00", Outcome.FAILED)])
def test_2352_it_does_not_wait_for_a_budget_that_a_broken_pod_has_spent(server, since, outcome):
    def refuse(_):
        raise ApiError(429, b"it would violate the disruption budget")

    server.add_set("db", "a", "b", "b")
    server.edit("pods", "db-2")["status"], server.evict = unready(since), refuse
    server.ask("execute", attempt := delete())
    assert server.ask("settle", attempt).outcome is outcome
