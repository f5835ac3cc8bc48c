"""`restart`, `scale` and `delete_pod`, and kinds whose names are not their verbs."""

import json
from dataclasses import replace

import pytest

from galewatch.actuators.base import BLOCKED, ActionInForce, Outcome
from galewatch.actuators.kubernetes.templates import Template
from tests.actuators.kubernetes.scene import (
    abort,
    action,
    allow,
    deploy,
    execute,
    finish_rollout,
    pod,
    pods,
    reply,
    settle,
    start_pods,
)
from tests.cluster import running_cluster, samples
from tests.kubelet import workload
from tests.programs import eventually


def verb(name, namespace, **params):
    return replace(action("my remedy", f"{namespace}/web", **params), verb=name)


def serve(plane, namespace, kind):
    """Two ready pods on the test's node."""
    template = {"metadata": {"labels": {"app": "web"}}, "spec": pod(namespace, "web")["spec"]}
    spec = {"replicas": 2, "selector": {"matchLabels": {"app": "web"}}, "template": template}
    plane.create(
        {
            "apiVersion": "apps/v1",
            "kind": kind,
            "metadata": {"name": "web", "namespace": namespace},
            "spec": spec,
        }
    )

    def is_up():
        start_pods(plane, namespace)
        return plane.get(f"{kind}/web", "-n", namespace)["status"].get("availableReplicas") == 2

    eventually(is_up, "two ready pods")
    return uids(plane, namespace)


def uids(plane, namespace):
    return {one["uid"]: name for name, one in pods(plane, namespace).items()}


def spec_of(plane, namespace, kind="Deployment"):
    return plane.get(f"{kind}/web", "-n", namespace)["spec"]


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
def test_a_restart_replaces_every_pod_once_and_keeps_the_version(plane, name, kind):
    before, version = serve(plane, name, kind), Template.of(spec_of(plane, name, kind)["template"])
    restart = verb("restart", name)
    assert execute(plane, restart) == Outcome.RUNNING
    edited = spec_of(plane, name, kind)
    assert [settle(plane, restart), execute(plane, restart)] == [Outcome.RUNNING] * 2
    finish_rollout(plane, name, restart)
    assert not before.keys() & uids(plane, name).keys()
    assert (spec_of(plane, name, kind), Template.of(edited["template"])) == (edited, version)


def test_a_paused_deployment_is_not_restarted(plane, name):
    deploy(plane, name, "v1")
    plane.kubectl("rollout", "pause", "deployment/web", "-n", name)
    assert execute(plane, verb("restart", name)) == Outcome.REFUSED


def test_a_restart_that_a_partition_keeps_from_its_pods_is_not_done(plane, name):
    serve(plane, name, "StatefulSet")
    assert execute(plane, restart := verb("restart", name)) == Outcome.RUNNING
    partition = '{"spec": {"updateStrategy": {"rollingUpdate": {"partition": 2}}}}'
    plane.kubectl("patch", "statefulset/web", "-n", name, "-p", partition)
    assert settle(plane, restart) == Outcome.OVERRULED
    assert execute(plane, verb("restart", name)) == Outcome.REFUSED


def test_a_restart_that_a_person_undoes_is_overruled(plane, name):
    serve(plane, name, "Deployment")
    assert execute(plane, restart := verb("restart", name)) == Outcome.RUNNING
    eventually(lambda: len(pods(plane, name)) == 3, "the first new pod")
    plane.kubectl("rollout", "undo", "deployment/web", "-n", name)
    assert settle(plane, restart) == Outcome.OVERRULED


def test_a_scale_down_from_above_its_max_takes_only_its_step(plane, name):
    deploy(plane, name, "v1", replicas=6)
    assert execute(plane, verb("scale", name, by=-1, max=3)) == Outcome.DONE
    assert spec_of(plane, name)["replicas"] == 5


def test_a_scale_counts_once_and_stays_within_its_bounds(plane, name):
    deploy(plane, name, "v1", replicas=2)
    done, refused = Outcome.DONE, Outcome.REFUSED
    steps = (2, 5, done, 4), (2, 5, done, 5), (2, 5, refused, 5), (1, 3, refused, 5), (-9, 5, done, 1)
    for by, most, outcome, replicas in (*steps, (-1, 5, refused, 1), (0.5, 5, refused, 1)):
        scale = verb("scale", name, by=float(by), max=float(most))
        assert [execute(plane, scale), execute(plane, scale)] == [outcome] * 2
        assert spec_of(plane, name)["replicas"] == replicas
    late = verb("scale", name, by=1, max=5)
    assert settle(plane, late) == Outcome.VOID
    assert (execute(plane, late), spec_of(plane, name)["replicas"]) == (refused, 1)


def test_under_an_autoscaler_a_scale_moves_its_limit(plane, name):
    deploy(plane, name, "v1", replicas=1)
    earlier = verb("scale", name, by=1, max=9)
    assert execute(plane, earlier) == Outcome.DONE
    plane.kubectl("autoscale", "deployment/web", "-n", name, "--min=2", "--max=4")
    scale = verb("scale", name, by=3, max=9)
    outcomes = settle(plane, earlier), execute(plane, scale), execute(plane, scale), settle(plane, scale)
    assert set(outcomes) == {Outcome.DONE}
    assert (spec_of(plane, name)["replicas"], spec_of(plane, name, "hpa")["maxReplicas"]) == (2, 7)
    overtaken = verb("scale", name, by=1, max=9)
    execute(plane, verb("restart", name))
    assert (execute(plane, overtaken), spec_of(plane, name, "hpa")["maxReplicas"]) == (Outcome.REFUSED, 7)


def test_the_deployer_can_apply_its_own_replicas_after_a_scale(plane, name):
    manifest = json.dumps(workload(name, "web", "app:v1", 2))
    assert not plane.try_kubectl("apply", "--server-side", "-f", "-", stdin=manifest).returncode
    assert execute(plane, verb("scale", name, by=1, max=9)) == Outcome.DONE
    assert not plane.try_kubectl("apply", "--server-side", "-f", "-", stdin=manifest).returncode
    assert spec_of(plane, name)["replicas"] == 2


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
def test_only_that_pod_is_evicted_even_if_its_name_comes_back(plane, name, kind):
    (_, doomed), (spared, _) = serve(plane, name, kind).items()
    delete = verb("delete_pod", name, instance=f"{name}/{doomed}", host=name)
    assert [execute(plane, delete), settle(plane, delete)] == [Outcome.RUNNING] * 2
    eventually(lambda: len(uids(plane, name)) == 2, "its successor")
    after = uids(plane, name)
    assert [settle(plane, delete), execute(plane, delete)] == [Outcome.DONE] * 2
    assert uids(plane, name) == after and spared in after


def test_a_disruption_budget_holds_an_eviction_until_it_is_aborted(plane, name):
    before = serve(plane, name, "Deployment")
    plane.kubectl("create", "pdb", "web", "-n", name, "--selector=app=web", "--min-available=2")
    execute(plane, delete := verb("delete_pod", name, instance=min(before.values()), host=name))
    assert reply(plane, "settle", delete).note.startswith(BLOCKED)
    assert abort(plane, delete) == Outcome.FAILED
    plane.kubectl("delete", "pdb", "web", "-n", name)
    assert (settle(plane, delete), uids(plane, name)) == (Outcome.FAILED, before)


def test_a_pod_that_is_protected_or_anothers_is_not_evicted(plane, name):
    own = min(serve(plane, name, "Deployment").values())
    plane.kubectl("label", "pod", own, "-n", name, "galewatch.io/protected=true")
    plane.create(pod(name, "other", owner=None))
    for instance in own, "other", "":
        assert execute(plane, verb("delete_pod", name, instance=instance, host=name)) == Outcome.REFUSED


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet"])
def test_a_pod_on_another_node_is_neither_evicted_nor_called_gone(plane, name, kind):
    before = serve(plane, name, kind)
    for host in "10.0.0.7", "elsewhere":
        delete = verb("delete_pod", name, instance=min(before.values()), host=host)
        assert execute(plane, delete) == Outcome.REFUSED
    assert uids(plane, name) == before


def test_a_drain_under_another_name_is_done_and_tended(plane, name):
    drain = replace(action("too_hot", name), verb="drain_host")
    assert [execute(plane, drain), settle(plane, drain)] == [Outcome.RUNNING, Outcome.DONE]
    plane.kubectl("taint", "node", name, "galewatch.io/drained-")
    assert drain.id in reply(
        plane, "tend", [ActionInForce(drain.id, drain.kind, name, verb=drain.verb)], allow
    )


LADDER = """format: 1
signals: {crashes: {of: instance}}
conditions: {crashing: {signal: crashes, fires: {above: 1}, clears: {below: 1}}}
actions:
  add_room:
    target: service
    when: [{condition: crashing, is: firing, on_more_than: 0}]
    verb: scale
    params: {by: {value: 1}, max: {value: 9}}
    settles_s: 1
  replace: {target: instance, when: [{condition: crashing, is: firing}], verb: delete_pod, after: add_room}
"""


def test_five_real_machines_scale_a_service_and_then_evict_its_crashing_pod(plane, name, tmp_path):
    def crashes_until_gone():
        cluster.send(samples("crashes", 5, service=service["id"], host=name, instance=f"{name}/{bad}"))
        return bad not in pods(plane, name)

    bad, good = serve(plane, name, "Deployment").values()
    instances = [{"id": f"{name}/{one}", "host": name} for one in (bad, good)]
    service = {"id": f"{name}/web", "group": "g", "tenant": name, "version": "v1", "instances": instances}
    inventory = {"hosts": [{"id": name, "rack": "r"}], "tenants": [{"id": name}], "services": [service]}
    (policy := tmp_path / "policy.yaml").write_text(LADDER)
    with running_cluster(
        tmp_path, inventory=inventory, actuator=plane.actuator_url, extra=["--policy", policy]
    ) as cluster:
        eventually(crashes_until_gone, "the eviction")
        assert cluster.ended(cluster.decided("replace", service["id"])) == "done"
        first = cluster.decided("add_room", service["id"])["action"]["id"]
        assert cluster.json("GET", f"/v1/actions/{first}")["outcome"] == "did_not_help"
    assert (spec_of(plane, name)["replicas"], good in pods(plane, name)) == (3, True)
