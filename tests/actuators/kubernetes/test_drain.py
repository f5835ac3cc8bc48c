"""Drains: which pods go, what halts them, and what an undrain lifts."""

import json
from datetime import timedelta

import pytest

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes import api, eviction
from galewatch.actuators.kubernetes import drain as draining
from galewatch.actuators.kubernetes.api import Api
from galewatch.actuators.kubernetes.mark import AttemptMark
from tests.actuators.kubernetes.scene import (
    abort,
    action,
    ask,
    drained,
    execute,
    held_by_a_budget,
    pod,
    pods,
    reply,
    settle,
    tend,
)
from tests.kubernetes import is_tainted
from tests.programs import eventually


def test_a_drain_taints_evicts_what_can_move_and_waits_for_it_to_go(plane, name):
    plane.create(pod(name, "web", grace_s=600), pod(name, "agent", "DaemonSet"))
    drain = action("drain_host", name)

    assert execute(plane, drain) == Outcome.RUNNING
    assert plane.is_closed(name)
    assert [settle(plane, drain), settle(plane, drain)] == [Outcome.RUNNING] * 2
    assert [each for each, metadata in pods(plane, name).items() if "deletionTimestamp" in metadata] == [
        "web"
    ]

    plane.kubectl("delete", "pod/web", "-n", name, "--force")  # What its kubelet would do.
    assert settle(plane, drain) == Outcome.DONE
    assert execute(plane, action("undrain_host", name)) == Outcome.DONE
    assert not plane.is_closed(name)


def test_a_drain_waits_for_a_disruption_budget(plane, name):
    held_by_a_budget(plane, name, "db")
    plane.create(pod(name, "web"))
    drain = action("drain_host", name)
    execute(plane, drain)

    assert [settle(plane, drain), settle(plane, drain)] == [Outcome.RUNNING] * 2
    assert list(pods(plane, name)) == ["db"]
    note = reply(plane, "settle", drain).note
    assert note.startswith("blocked: ") and "disruption budget db" in note

    plane.kubectl("delete", "pdb/db", "-n", name)
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert not pods(plane, name)


def test_a_drain_does_not_wait_for_ever_on_a_dead_kubelet(plane, name, monkeypatch):
    monkeypatch.setattr(draining, "DELETION_PATIENCE", timedelta(seconds=1))
    monkeypatch.setattr(api, "PAGE_SIZE", 1)
    plane.create(*[pod(name, f"web-{number}", grace_s=1) for number in range(3)])
    drain = action("drain_host", name)
    execute(plane, drain)

    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert ["deletionTimestamp" in metadata for metadata in pods(plane, name).values()] == [True] * 3


def test_a_drain_stops_when_a_person_reopens_the_node(plane, name):
    plane.create(pod(name, "web"))
    drain = action("drain_host", name)
    execute(plane, drain)
    plane.reopen(name)

    assert [settle(plane, drain), abort(plane, drain)] == [Outcome.OVERRULED] * 2
    assert list(pods(plane, name)) == ["web"]
    assert not plane.is_closed(name)


@pytest.mark.parametrize("when", ["before", "during", "after"])
def test_a_persons_cordon_is_never_lifted(plane, name, when):
    drain = action("drain_host", name)
    for stage, call, outcome in (
        ("before", lambda: execute(plane, drain), Outcome.RUNNING),
        ("during", lambda: settle(plane, drain), Outcome.DONE),
    ):
        if when == stage:
            plane.kubectl("cordon", name)
        assert call() == outcome
    if when == "after":
        plane.kubectl("cordon", name)

    undone = reply(plane, "execute", action("undrain_host", name))
    assert (undone.outcome, "someone else's" in undone.note) == (Outcome.DONE, True)
    assert (plane.is_cordoned(name), is_tainted(plane.get("node", name))) == (True, False)


@pytest.mark.parametrize("ending", [Outcome.DONE, Outcome.FAILED, Outcome.OVERRULED])
def test_2065_a_refused_drain_shows_itself_to_operators_and_a_cordon_made_meanwhile_stays(
    plane, name, ending
):
    def effects():
        taints = plane.get("node", name)["spec"].get("taints", ())
        return sorted(one["effect"] for one in taints if one["key"] == "node.kubernetes.io/unschedulable")

    held_by_a_budget(plane, name, "db")
    execute(plane, drain := action("drain_host", name))
    assert not effects()
    assert settle(plane, drain) == Outcome.RUNNING
    assert (effects(), plane.is_cordoned(name)) == (["PreferNoSchedule"], False)
    plane.kubectl("cordon", name)

    if ending is Outcome.DONE:
        plane.kubectl("delete", "pdb/db", "-n", name)
    elif ending is Outcome.FAILED:
        abort(plane, drain)
    else:
        plane.reopen(name)
    eventually(lambda: settle(plane, drain) == ending, "the drain's end")
    assert "PreferNoSchedule" not in effects()
    assert execute(plane, action("undrain_host", name)) == Outcome.DONE
    assert plane.is_cordoned(name)


def test_other_taints_stay_and_a_second_drain_adds_no_second_taint(plane, name):
    plane.kubectl("taint", "node", name, "example.test/gpu=yes:NoSchedule")
    before = plane.get("node", name)["spec"]
    drained(plane, name)
    drained(plane, name)
    assert len(plane.get("node", name)["spec"]["taints"]) == len(before["taints"]) + 1

    execute(plane, action("undrain_host", name))
    assert plane.get("node", name)["spec"] == before


def drained_by_0_7_0(plane, node, state="done", has_cordoned=True):
    """It made no cordon of its own on a node that had one."""
    drain = action("drain_host", node)
    metadata = {
        "labels": {"galewatch.io/attempt": str(AttemptMark.of(drain, Outcome(state)))},
        "annotations": {"galewatch.io/cordoned-by": drain.id} if has_cordoned else {},
    }
    patch = json.dumps({"metadata": metadata, "spec": {"unschedulable": True}})
    plane.kubectl("patch", "node", node, "--field-manager=galewatch", "-p", patch)
    return drain


@pytest.mark.parametrize("is_drained_again", [False, True])
@pytest.mark.parametrize("person", ["nothing", "cordoned first", "cordoned anew", "applied a cordon"])
def test_a_node_that_0_7_0_cordoned_is_undrained_but_for_a_persons_cordon(
    plane, name, person, is_drained_again
):
    if person == "cordoned first":
        plane.kubectl("cordon", name)
    drain = drained_by_0_7_0(plane, name, has_cordoned=person != "cordoned first")
    if person == "cordoned anew":
        plane.kubectl("uncordon", name)
        plane.kubectl("cordon", name)
    if person == "applied a cordon":
        node = {"apiVersion": "v1", "kind": "Node", "metadata": {"name": name}}
        manifest = json.dumps(node | {"spec": {"unschedulable": True}})
        plane.kubectl("apply", "--server-side", "--filename=-", stdin=manifest)
    if is_drained_again:
        drained(plane, name)

    assert tend(plane, drain) is None
    assert execute(plane, action("undrain_host", name)) == Outcome.DONE
    assert plane.is_closed(name) == plane.is_cordoned(name) == (person != "nothing")


@pytest.mark.parametrize("is_cordoned_again", [False, True])
def test_an_uncordon_overrules_a_drain_that_0_7_0_began(plane, name, is_cordoned_again):
    plane.create(pod(name, "web"))
    drain = drained_by_0_7_0(plane, name, "running")
    plane.kubectl("uncordon", name)
    if is_cordoned_again:
        plane.kubectl("cordon", name)

    assert (settle(plane, drain), plane.evictions(name)) == (Outcome.OVERRULED, [])


def test_a_drain_is_done_when_an_autoscaler_deletes_its_node(plane, name):
    drain = action("drain_host", name)
    execute(plane, drain)
    plane.kubectl("delete", "node", name)

    assert settle(plane, drain) == Outcome.DONE


def test_an_aborted_drain_evicts_nothing_more_from_any_machine_and_can_be_undone(plane, name):
    held_by_a_budget(plane, name, "db")
    drain = action("drain_host", name)
    execute(plane, drain)
    assert settle(plane, drain) == Outcome.RUNNING

    assert abort(plane, drain) == Outcome.FAILED
    plane.kubectl("delete", "pdb/db", "-n", name)
    late = reply(plane, "settle", drain)
    assert (late.outcome, "a person stopped it" in late.note) == (Outcome.FAILED, True)
    assert (plane.evictions(name), plane.is_closed(name)) == ([], True)

    assert execute(plane, action("undrain_host", name)) == Outcome.DONE
    assert not plane.is_closed(name)


@pytest.mark.parametrize("ending", [Outcome.FAILED, Outcome.OVERRULED])
def test_an_abort_or_a_reopening_halts_a_round_of_evictions(plane, name, monkeypatch, ending):
    async def evict_and_interrupt(*arguments):
        monkeypatch.undo()
        await Api.create(*arguments)
        if ending is Outcome.FAILED:
            await ask(plane, "abort", drain, "a hold")
        else:
            plane.reopen(name)

    plane.create(*[pod(name, f"web-{number}") for number in range(3)])
    drain = action("drain_host", name)
    execute(plane, drain)
    monkeypatch.setattr(Api, "create", evict_and_interrupt)

    assert [settle(plane, drain), settle(plane, drain)] == [Outcome.RUNNING, ending]
    assert list(pods(plane, name)) == ["web-1", "web-2"]


def test_a_check_of_the_node_that_has_grown_old_licenses_no_eviction(plane, name, monkeypatch):
    monkeypatch.setattr(eviction, "CHECK_LIFETIME_S", 0)
    plane.create(pod(name, "web"))
    drain = action("drain_host", name)
    execute(plane, drain)

    assert settle(plane, drain) == Outcome.RUNNING
    assert list(pods(plane, name)) == ["web"]


SCRATCH = {"volumes": [{"name": "scratch", "emptyDir": {}}]}


PROTECTED = [("force", {"owner": None}), ("delete_emptydir_data", SCRATCH)]


def test_a_pod_that_comes_back_to_the_closed_node_is_evicted_once(plane, name):
    held_by_a_budget(plane, name, "db")
    plane.create(pod(name, "tolerant"))
    drain = action("drain_host", name)
    execute(plane, drain)
    settle(plane, drain)
    plane.create(pod(name, "tolerant"))  # What its controller would do.
    assert settle(plane, drain) == Outcome.RUNNING

    plane.kubectl("delete", "pdb/db", "-n", name)
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert plane.evictions(name) == ["tolerant", "db"]
    assert f"{name}/tolerant" in reply(plane, "settle", drain).note


@pytest.mark.parametrize(("param", "traits"), PROTECTED)
def test_a_drain_that_kubectl_would_refuse_changes_nothing_unless_told(plane, name, param, traits):
    plane.create(pod(name, "precious", **traits), pod(name, "web"), pod(name, "logs", "DaemonSet", **SCRATCH))
    for params in ({}, {param: "no"}, {param: 0}):
        refusal = reply(plane, "execute", action("drain_host", name, **params))
        assert refusal.outcome == Outcome.REFUSED
        assert param in refusal.note
        assert refusal.note.endswith(f": {name}/precious")
    assert plane.agent_writes(name) == plane.evictions(name) == []

    drain = action("drain_host", name, **{param: "yes"})
    execute(plane, drain)
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert list(pods(plane, name)) == ["logs"]


@pytest.mark.parametrize("traits", [traits for _, traits in PROTECTED])
@pytest.mark.parametrize("evictions_began", [False, True])
def test_a_drain_is_not_done_if_such_a_pod_arrives_later(plane, name, traits, evictions_began):
    plane.create(pod(name, "web"))
    drain = action("drain_host", name)
    execute(plane, drain)
    if evictions_began:
        settle(plane, drain)
    plane.create(pod(name, "precious", **traits))

    assert settle(plane, drain) == Outcome.FAILED
    assert plane.evictions(name) == ["web"] * evictions_began


def test_a_reopening_wins_even_if_the_node_is_cordoned_before_we_look(plane, name):
    plane.create(pod(name, "web"))
    drain = action("drain_host", name)
    execute(plane, drain)
    plane.reopen(name)
    plane.kubectl("cordon", name)

    assert settle(plane, drain) == Outcome.OVERRULED
    assert plane.evictions(name) == []
