"""With no worker and no archive, only the objects' labels outlive snapshots of the five members."""

import asyncio
import json
import shutil
from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome, Withheld
from galewatch.actuators.kubernetes.actuator import Kubernetes
from tests.actuators.kubernetes.scene import action, drained
from tests.cluster import running_cluster, samples
from tests.programs import eventually
from tests.system.repairs import drain, is_stopped, kill_all, put_back
from tests.system.test_snapshots import pages


def test_a_label_that_the_log_lacks_stops_the_cluster_before_it_repeats_the_action(plane, tmp_path):
    plane.create_node("h7")
    with running_cluster(tmp_path, actuator=plane.actuator_url) as cluster:
        kill_all(cluster)
        shutil.copytree(cluster.folder, tmp_path / "snapshot")
        asyncio.run(cluster.start_all())
        lost = drain(cluster, "h7")["action"]["id"]
        kill_all(cluster)
        plane.reopen("h7")
        for name in cluster.names:
            put_back(tmp_path / "snapshot", cluster.folder, name)
        asyncio.run(cluster.start_all())

        cluster.send(samples("hw_errors", 50, host="h7"))
        eventually(lambda: is_stopped(cluster) or plane.is_closed("h7"), "a stop or a second drain")
        assert not plane.is_closed("h7")
        eventually(lambda: any(lost in summary for summary in pages(cluster)), "a page that names it")

        generation = eventually(lambda: cluster.status()["generation"], "a new generation")
        cluster.json("POST", "/v1/resume", {})
        eventually(
            lambda: cluster.send(samples("hw_errors", 50, host="h7")) and plane.is_closed("h7"), "the drain"
        )
        assert cluster.status()["generation"] == generation


def test_a_log_that_lost_a_claim_finds_its_attempt_under_any_fence(plane, name):
    ran, actuator = drained(plane, name), Kubernetes(plane.agent_config)
    for fence in ran.fence - 1, ran.fence + 1:
        assert asyncio.run(actuator.abort(replace(ran, fence=fence), "recovered")).outcome == Outcome.DONE
    refusal = asyncio.run(actuator.execute(replace(ran, id="another", fence=ran.fence - 1)))
    assert (refusal.outcome, refusal.is_fenced, refusal.conflict) == (Outcome.REFUSED, True, "fence")


def test_an_attempt_that_was_voided_is_not_refused_for_its_fence(plane, name):
    """Otherwise a call that its own abort overtook would stop a cluster that had been down."""
    attempt, actuator = action("drain_host", name), Kubernetes(plane.agent_config)
    assert asyncio.run(actuator.abort(attempt, "stopped")).outcome == Outcome.VOID
    refusal = asyncio.run(actuator.execute(attempt))
    assert (refusal.outcome, refusal.conflict) == (Outcome.REFUSED, "other")


def test_the_caller_is_told_only_of_an_action_that_the_label_bears_out(plane, name):
    async def refuse(*told):
        raise Withheld(*told)

    def undrain():
        return asyncio.run(Kubernetes(plane.agent_config, refuse).execute(action("undrain_host", name)))

    first = drained(plane, name)
    with pytest.raises(Withheld) as withheld:
        undrain()
    assert (withheld.value.args, plane.is_closed(name)) == ((first.id, first.fence), True)

    older = {"metadata": {"annotations": {"galewatch.io/action": "drain_host c-0-1: done"}}}
    plane.kubectl("patch", "node", name, "-p", json.dumps(older))
    assert undrain().outcome == Outcome.DONE
