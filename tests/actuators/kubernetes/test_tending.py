"""An action counts as undone only on the word of the cluster that it was done to."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.actuators.base import Outcome
from galewatch.gate import records
from galewatch.gate.view.dispatch import Dispatcher
from galewatch.gate.view.overview import overview
from galewatch.log.entries import Head
from galewatch.policy.source_labels import CLUSTER
from tests.actuators.kubernetes.scene import abort, action, ask, execute, settle, tend
from tests.executor.test_permits import tend_once
from tests.gate.rig import Rig

ACTUATOR = "kubernetes:///old"


def discover_in(rig, cluster):
    host = next(host for host in rig.gate.world.topology.inventory().hosts if host.id == "h5")
    rig.patch(hosts=[msgspec.structs.replace(host, labels={CLUSTER: cluster})])


def news_of_a_reopened_node(plane, actuator, is_marked, cluster=None):
    """The gate has a drain in force, which went to `ACTUATOR`. Returns what tending at `actuator` logs."""

    async def answer(value):
        return value

    rig, logged = Rig(), []
    rig.record(records.Setting("actuator", ACTUATOR))
    if cluster:
        discover_in(rig, cluster)
    rig.fail("h5")
    assert rig.vote("drain_host", "h5")[-1] == "act"
    rig.claim(rig.last_act(), actuator=ACTUATOR)
    rig.result(rig.last_act(), "done")
    assert rig.last_act().state == "done"
    plane.try_kubectl("delete", "node", "h5")
    plane.create_node("h5")
    if is_marked:
        drain = replace(action("drain_host", "h5"), id=rig.last_act().id)
        assert (execute(plane, drain), settle(plane, drain)) == (Outcome.RUNNING, Outcome.DONE)
        plane.reopen("h5")
    machine = SimpleNamespace(
        actuator_for=lambda *_: actuator,
        actuators={"actuator": actuator},
        sites={},
        barrier=lambda: answer(Head(0, 0)),
        machine="n1",
        ask=lambda _, wanted: answer(Dispatcher(rig.gate.view).in_force(wanted.machine)),
        append=lambda record: answer(logged.append(record.note)),
        tend=lambda _, *arguments: ask(plane, "tend", *arguments),
    )
    asyncio.run(tend_once(machine))
    return logged


@pytest.mark.parametrize(
    ("actuator", "is_marked", "is_undone"),
    [
        pytest.param("kubernetes:///new", False, False, id="another actuator's"),
        pytest.param("kubernetes:///new", True, True, id="another kubeconfig for the same cluster"),
        pytest.param(ACTUATOR, False, True, id="registered anew"),
    ],
)
def test_a_drain_is_called_undone_only_where_it_was_done(plane, actuator, is_marked, is_undone):
    assert news_of_a_reopened_node(plane, actuator, is_marked) == ["someone reopened the node"] * is_undone


def test_3164_a_namesake_in_another_cluster_does_not_show_a_drain_to_be_undone(plane):
    own = plane.get("namespace/kube-system")["metadata"]["uid"]
    assert news_of_a_reopened_node(plane, ACTUATOR, False, "the-west") == []
    assert news_of_a_reopened_node(plane, ACTUATOR, False, own) == ["someone reopened the node"]


@pytest.mark.parametrize("cluster", ["the-east", "the-west"])
def test_3164_an_undo_that_is_done_in_another_cluster_than_its_action_pages(cluster):
    rig = Rig()
    discover_in(rig, "the-east")
    rig.fail("h5")
    rig.do("drain_host", "h5")
    discover_in(rig, cluster)
    rig.wait(31)
    rig.request("undrain_host", "h5")
    rig.finish()
    assert ("moved undrain_host h5" in rig.pages) == (cluster == "the-west")


def test_a_reopening_during_a_second_drain_undoes_the_first_too(plane, name):
    execute(plane, first := action("drain_host", name))
    assert abort(plane, first) == Outcome.FAILED
    execute(plane, second := action("drain_host", name))
    plane.reopen(name)

    assert settle(plane, second) == Outcome.OVERRULED
    assert tend(plane, first) == "someone reopened the node"


@pytest.mark.parametrize("kinds", [("drain_host", "undrain_host"), ("throttle_tenant", "unthrottle_tenant")])
def test_an_undo_that_the_log_has_lost_is_noticed(plane, name, kinds):
    done, undo = (action(kind, name) for kind in kinds)
    execute(plane, done)
    assert (settle(plane, done), tend(plane, done)) == (Outcome.DONE, None)
    assert execute(plane, undo) == Outcome.DONE

    assert tend(plane, done).startswith("someone")


@pytest.mark.parametrize("stage", ["claimed", "done", "drained again", "lost from the log"])
def test_the_agents_own_undo_is_not_taken_for_a_persons(stage):
    """Tending may read the node just after the undo, so the gate has the last word."""
    rig = Rig()
    rig.request("drain_host", "h5")
    rig.finish(drain := rig.last_act())
    if stage != "lost from the log":
        rig.request("undrain_host", "h5", override_hold_down=True)
        (rig.claim if stage == "claimed" else rig.finish)(rig.last_act())
    if stage == "drained again":
        rig.request("drain_host", "h5", override_hold_down=True)
        rig.finish()
    before = overview(rig.gate.view).in_force, dict(rig.gate.memory.controls.holds)

    rig.record(records.Reverted(drain.id, "drain_host", "h5", "someone reopened the node"))
    is_unchanged = before == (overview(rig.gate.view).in_force, rig.gate.memory.controls.holds)
    assert is_unchanged == (stage != "lost from the log")
