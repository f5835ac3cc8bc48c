"""An action changes only the object that it was decided for, and hands back what it took."""

from dataclasses import replace

import pytest

from galewatch.actuators.base import BLOCKED, ActionInForce, Outcome
from galewatch.actuators.kubernetes import PROTECTED_LABEL
from galewatch.actuators.kubernetes.api import ApiError
from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action, allow
from tests.gate.rig import Rig


@pytest.fixture
def server():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    return server


def delete(name="db-0", host="a", **more):
    return replace(action("delete_pod", "shop/db", instance=name, host=host), decided_at=NOW + 0.5, **more)


def scale(by, most=20, target="shop/db"):
    return replace(action("scale", target, by=by, max=most), decided_at=NOW)


def give_back():
    return replace(scale(-3), kind="give_back", verb="scale", undoes="scale")


def replicas(server):
    return server.objects["statefulsets", "db"]["spec"]["replicas"]


@pytest.mark.parametrize("reads_fail", [False, True])
@pytest.mark.parametrize(
    "verb",
    ["drain_host", "undrain_host", "throttle_tenant", "unthrottle_tenant", "restart", "scale", "delete_pod"],
)
def test_a_write_that_landed_is_not_called_refused(server, verb, reads_fail):
    async def refuse_after_the_write(method, path, deliver):
        answer = deliver()
        methods.add(method)
        if method != "GET" or (reads_fail and methods != {"GET"}):
            raise ApiError(403, b"")
        return answer

    methods, server.carry = set(), refuse_after_the_write
    target = {"host": "a", "tenant": "shop"}.get(verb.rpartition("_")[2], "shop/db")
    attempt = action(verb, target, by=1, max=9, instance="db-0", host="a")
    assert server.ask("execute", attempt).outcome == Outcome.LOST
    del server.carry
    assert server.ask("settle", attempt).outcome in (Outcome.RUNNING, Outcome.DONE)


def test_an_action_says_when_it_was_decided_and_what_it_undoes():
    rig = Rig()
    rig.request("drain_host", "h1")
    drain = rig.last_act()
    assert (drain.decided_at, drain.undoes) == (drain.waiting_since, "")
    rig.finish()
    rig.wait(3600)
    rig.request("undrain_host", "h1")
    assert rig.last_act().undoes == "drain_host"


def test_the_last_ready_pod_is_deleted_only_once_another_serves(server):
    del server.objects["pods", "db-1"]
    server.ask("execute", attempt := delete())
    assert ("last ready pod" in server.ask("settle", attempt).note, server.evicted) == (True, [])
    server.add_pod("db-1", "a", NOW + 5)
    server.ask("settle", attempt)
    assert server.evicted == ["db-0"]


@pytest.mark.parametrize("labelled", [("pods", "db-0"), ("statefulsets", "db"), ("namespaces", "shop")])
@pytest.mark.parametrize("is_late", [False, True])
def test_a_protected_pod_is_not_deleted_whenever_the_label_comes(server, labelled, is_late):
    attempt = delete()
    if is_late:
        server.ask("execute", attempt)
    server.edit(*labelled)["metadata"]["labels"][PROTECTED_LABEL] = "true"
    note = server.ask("settle" if is_late else "execute", attempt).note
    assert ("is protected" in note, server.evicted) == (True, [])


def test_a_pods_protection_stands_though_its_workload_declines_any(server):
    server.edit("pods", "db-0")["metadata"]["labels"][PROTECTED_LABEL] = "true"
    server.edit("statefulsets", "db")["metadata"]["labels"][PROTECTED_LABEL] = "false"
    server.ask("execute", drain := action("drain_host", "a"))
    assert ("is protected" in server.ask("settle", drain).note, server.evicted) == (True, [])


@pytest.mark.parametrize(
    ("made", "outcome"), [(-1, Outcome.RUNNING), (0, Outcome.REFUSED), (1, Outcome.DONE)]
)
def test_only_a_pod_that_is_older_than_the_decision_is_deleted(server, made, outcome):
    server.add_pod("db-0", "a", NOW + made)
    assert server.ask("execute", delete()).outcome == outcome


def test_a_name_that_may_never_have_been_a_pods_is_not_called_gone(server):
    attempts = delete("db0"), delete("db-7", by_person=True), delete("db-7")
    assert [server.ask("execute", one).outcome for one in attempts] == ["refused", "refused", "done"]


@pytest.mark.parametrize("is_collected", [False, True])
def test_a_waiting_drain_leaves_a_pod_that_has_lost_its_owner(server, is_collected):
    server.edit("pods", "db-0")["metadata"]["labels"][PROTECTED_LABEL] = "true"
    server.ask("execute", drain := action("drain_host", "a"))
    assert server.ask("settle", drain).note.startswith(BLOCKED)
    server.edit("pods", "db-0")["metadata"]["labels"].clear()
    server.edit("statefulsets", "db")["metadata"]["finalizers"] = ["orphan"]
    if is_collected:
        del server.edit("pods", "db-0")["metadata"]["ownerReferences"]
    assert ("no controller" in server.ask("settle", drain).note, server.evicted) == (True, [])


@pytest.mark.parametrize("verb", ["scale", "restart"])
def test_a_workload_that_was_made_after_the_decision_is_left_alone(server, verb):
    server.add_set("db", "a", "b", made=NOW + 5)
    assert server.ask("execute", replace(scale(1), verb=verb)).outcome == Outcome.REFUSED


@pytest.mark.parametrize(
    ("most", "by_hand", "left"), [(20, None, 2), (3, None, 2), (20, 9, 6), (20, 3, 2), (20, 2, 2), (20, 0, 0)]
)
def test_a_scales_undo_takes_back_only_what_is_left_of_its_step(server, most, by_hand, left):
    server.ask("execute", scale(3, most))
    if by_hand is not None:
        server.edit("statefulsets", "db")["spec"]["replicas"] = by_hand
    assert (server.ask("execute", give_back()).outcome, replicas(server)) == (Outcome.DONE, left)


def test_a_scales_undo_leaves_the_workload_alone_once_its_autoscaler_has_gone(server):
    server.add_autoscaler("db", 3)
    server.ask("execute", scale(3))
    del server.objects["horizontalpodautoscalers", "db"]
    assert (server.ask("execute", give_back()).outcome, replicas(server)) == (Outcome.DONE, 2)


@pytest.mark.parametrize("has_autoscaler", [False, True])
def test_a_scale_whose_undo_the_log_has_lost_counts_as_undone(server, has_autoscaler):
    if has_autoscaler:
        server.add_autoscaler("db", 3)
    server.ask("execute", up := scale(3))
    in_backup = [ActionInForce(up.id, up.kind, up.target)]
    assert not server.ask("tend", in_backup, allow)
    server.ask("execute", give_back())
    assert up.id in server.ask("tend", in_backup, allow)
    assert "nothing is left" in server.ask("execute", give_back()).note


@pytest.mark.parametrize("is_from_0_8_0", [False, True])
def test_a_copy_of_a_workload_is_not_fenced_off_by_its_originals_mark(server, is_from_0_8_0):
    earlier = action("scale", "shop/blue", by=1, max=9)
    server.ask("execute", scale(1))
    server.add_set("blue", "a", made=NOW + 3600)
    copied = dict(server.objects["statefulsets", "db"]["metadata"]["labels"])
    if is_from_0_8_0:
        copied = {"galewatch.io/attempt": copied["galewatch.io/attempt"]}
    server.edit("statefulsets", "blue")["metadata"]["labels"] = copied
    assert server.ask("execute", earlier).outcome == Outcome.DONE
    assert server.ask("execute", replace(earlier, target="shop/db")).is_fenced


def test_a_throttle_records_the_pods_that_a_status_has_yet_to_count(server):
    server.ask("execute", action("throttle_tenant", "shop"))
    (quota,) = server.all("resourcequotas")
    assert quota["metadata"]["annotations"]["galewatch.io/sizes"] == "db=2"


def tended_with(server, pods):
    """The quota, after a throttle that found two pods."""
    server.edit("statefulsets", "db")["spec"]["replicas"] = 9
    server.ask("execute", throttle := action("throttle_tenant", "shop"))
    for number in range(2, pods):
        server.add_pod(f"db-{number}", "a", NOW)
    server.edit("resourcequotas", "galewatch-throttle")["status"] = {"used": {"pods": str(pods)}}
    server.ask("tend", [ActionInForce(throttle.id, throttle.kind, "shop")], allow)
    return server.all("resourcequotas")[0]


def test_a_throttle_lends_nothing_for_pods_that_a_status_has_yet_to_count(server):
    assert tended_with(server, 2)["spec"]["hard"] == {"pods": "2"}


def test_a_throttle_records_the_pods_that_got_in_before_it_was_enforced(server):
    assert tended_with(server, 3)["metadata"]["annotations"]["galewatch.io/sizes"] == "db=3"


def test_a_delete_pod_of_a_workload_that_wants_one_pod_ends():
    server = FakeServer("a")
    server.add_set("db", "a")
    reply = server.ask("execute", delete())
    assert reply.outcome == Outcome.REFUSED and not server.evicted
