"""A drain never evicts a workload's last ready pod. The tests place the pods, and say which are ready."""

import random
from dataclasses import replace

import pytest

from galewatch.actuators.base import Outcome, Withheld
from galewatch.actuators.kubernetes.api import Api, ApiError
from tests.actuators.kubernetes.scene import action, execute, pod, reply, settle
from tests.kubelet import pods_in, workload
from tests.programs import eventually

OPERATOR = {"apiVersion": "example.test/v1", "kind": "Database", "name": "db", "uid": "7", "controller": True}


def set_ready(plane, namespace, name, truth=True):
    status = {"phase": "Running", "conditions": [{"type": "Ready", "status": str(truth)}]}
    plane.call("PATCH", f"api/v1/namespaces/{namespace}/pods/{name}/status", {"status": status})


def place(plane, namespace, app, *nodes):
    """Binds so many of the app's new pods, and makes them ready. Returns their names."""

    def unbound():
        found = [one for one in pods_in(plane, namespace) if "nodeName" not in one["spec"]]
        names = [one["metadata"]["name"] for one in found if one["metadata"]["labels"]["app"] == app]
        return len(names) >= len(nodes) and names[: len(nodes)]

    names = eventually(unbound, "the pods")
    for name, node in zip(names, nodes, strict=True):
        binding = {"metadata": {"name": name}, "target": {"name": node}}
        plane.call("POST", f"api/v1/namespaces/{namespace}/pods/{name}/binding", binding)
        set_ready(plane, namespace, name)
    return names


def run(plane, namespace, app, kind, *nodes):
    if kind == "Database":
        names = [f"{app}-{number}" for number in range(len(nodes))]
        for name, node in zip(names, nodes, strict=True):
            made = pod(namespace, name, nodeName=node)
            made["metadata"]["ownerReferences"] = [OPERATOR | {"uid": app}]
            plane.create(made)
            set_ready(plane, namespace, name)
        return names
    manifest = workload(namespace, app, "app:v1", len(nodes), kind)
    manifest["spec"] |= {"podManagementPolicy": "Parallel"} if kind == "StatefulSet" else {}
    plane.create(manifest)
    return place(plane, namespace, app, *nodes)


def begin(plane, node):
    drain = action("drain_host", node)
    assert execute(plane, drain) == Outcome.RUNNING
    return drain


@pytest.mark.parametrize("kind", ["Deployment", "StatefulSet", "ReplicaSet", "Database"])
def test_a_pod_whose_peer_died_before_the_listing_waits_for_it(plane, name, kind):
    here, peer = run(plane, name, "web", kind, name, "elsewhere")
    drain = begin(plane, name)
    set_ready(plane, name, peer, False)

    note = reply(plane, "settle", drain).note
    assert (note.startswith("blocked: "), "last ready pod" in note, plane.evictions(name)) == (True, True, [])
    set_ready(plane, name, peer)
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert plane.evictions(name) == [here]


def test_a_pod_whose_node_was_deleted_is_no_peer(plane, name):
    plane.create_node(doomed := f"{name}-doomed")
    run(plane, name, "web", "Deployment", name, doomed)
    plane.kubectl("delete", "node", doomed)

    note = reply(plane, "settle", begin(plane, name)).note
    assert ("last ready pod" in note, plane.evictions(name)) == (True, [])


@pytest.mark.parametrize("was_ready", [False, True])
def test_a_pod_that_becomes_the_last_during_the_first_round_stays(plane, name, monkeypatch, was_ready):
    async def evict_and_swap(*arguments):
        monkeypatch.undo()
        await Api.create(*arguments)
        set_ready(plane, name, here)
        set_ready(plane, name, peer, False)

    plane.create(pod(name, "first"))
    here, peer = run(plane, name, "web", "Deployment", name, "elsewhere")
    set_ready(plane, name, here, was_ready)
    drain = begin(plane, name)
    monkeypatch.setattr(Api, "create", evict_and_swap)

    assert [settle(plane, drain), settle(plane, drain)] == [Outcome.RUNNING] * 2
    assert plane.evictions(name) == ["first"]


def test_another_owners_pod_with_the_same_labels_is_no_peer(plane, name):
    run(plane, name, "web", "Deployment", name)
    hook = pod(name, "hook", "Job", nodeName="elsewhere")
    hook["metadata"]["labels"] = {"app": "web"}
    plane.create(hook)
    set_ready(plane, name, "hook")

    assert "last ready pod" in reply(plane, "settle", begin(plane, name)).note
    assert plane.evictions(name) == []


def test_a_pod_of_another_revision_is_a_peer(plane, name):
    (old,) = run(plane, name, "web", "Deployment", name)
    plane.kubectl("patch", "deployment/web", "-n", name, "-p", '{"spec": {"minReadySeconds": 500}}')
    plane.kubectl("set", "image", "deployment/web", "app=app:v2", "-n", name)
    place(plane, name, "web", "elsewhere")

    settle(plane, begin(plane, name))
    assert plane.evictions(name) == [old]


def test_a_jobs_only_pod_is_evicted(plane, name):
    plane.create(pod(name, "task", "Job", restartPolicy="Never"))
    set_ready(plane, name, "task")

    settle(plane, begin(plane, name))
    assert plane.evictions(name) == ["task"]


@pytest.mark.parametrize("order", [1, -1], ids=["by fence", "against their fences"])
def test_two_drains_neither_rely_on_each_others_pods_nor_wait_for_each_other(plane, name, order):
    plane.create_node(other := f"{name}-b")
    nodes = [name, other][::order]
    drains = [action("drain_host", name), action("drain_host", other)][::order]
    first, second = run(plane, name, "web", "ReplicaSet", *nodes)
    assert [execute(plane, drain) for drain in drains] == [Outcome.RUNNING] * 2

    for drain in drains[0], drains[1], drains[1]:
        assert "last ready pod" in reply(plane, "settle", drain).note
    assert plane.evictions(name) == []
    settle(plane, drains[0])
    assert "last ready pod" in reply(plane, "settle", drains[1]).note
    assert plane.evictions(name) == [first]
    place(plane, name, "web", "elsewhere")
    eventually(lambda: {settle(plane, drain) for drain in drains} == {Outcome.DONE}, "the drains")
    assert plane.evictions(name) == [first, second]


@pytest.mark.parametrize("labelled", ["job", "cronjob"])
def test_only_a_persons_drain_evicts_the_pod_of_a_protected_job(plane, name, labelled):
    plane.kubectl("create", "cronjob", "task", "-n", name, "--image=app:v1", "--schedule=0 0 30 2 *")
    plane.kubectl("create", "job", "task", "-n", name, "--from=cronjob/task")
    plane.kubectl("label", labelled, "task", "-n", name, "galewatch.io/protected=true")
    made = pod(name, task := "task-0", "Job", restartPolicy="Never")  # No controller of Jobs runs here.
    uid = plane.get("job/task", "-n", name)["metadata"]["uid"]
    made["metadata"]["ownerReferences"][0] |= {"apiVersion": "batch/v1", "name": "task", "uid": uid}
    plane.create(made)
    drain = begin(plane, name)

    assert f"{task} is protected" in reply(plane, "settle", drain).note
    assert plane.evictions(name) == []
    settle(plane, replace(drain, by_person=True))
    assert plane.evictions(name) == [task]


def test_a_jobs_pods_stay_if_the_job_may_not_be_read(plane, name, monkeypatch):
    async def without_jobs(api, path, **selectors):
        if "batch" in path:
            raise ApiError(403, b"")
        return await items(api, path, **selectors)

    tasks = [pod(name, f"task-{number}", "Job", restartPolicy="Never") for number in range(2)]
    for task in tasks:
        task["metadata"]["ownerReferences"][0]["apiVersion"] = "batch/v1"
    plane.create(*tasks, pod(name, "web"))
    items = Api.items
    monkeypatch.setattr(Api, "items", without_jobs)

    note = reply(plane, "settle", begin(plane, name)).note
    assert (note.startswith("blocked: "), "rbac.yaml" in note, plane.evictions(name)) == (True, True, ["web"])


@pytest.mark.parametrize("kind", ["pod", "deployment", "namespace"])
def test_only_a_persons_drain_evicts_a_protected_pod(plane, name, kind):
    here, _ = run(plane, name, "web", "Deployment", name, "elsewhere")
    plane.create(pod(name, "other"))
    plane.kubectl("label", "pod/other", "-n", name, "galewatch.io/protected=false")
    labelled = {"pod": here, "deployment": "web", "namespace": name}[kind]
    plane.kubectl("label", kind, labelled, "-n", name, "galewatch.io/protected=true")
    drain = begin(plane, name)

    note = reply(plane, "settle", drain).note
    assert (note.startswith("blocked: "), f"{here} is protected" in note) == (True, True)
    assert plane.evictions(name) == ["other"]
    eventually(lambda: settle(plane, replace(drain, by_person=True)) == Outcome.DONE, "the drain")


def test_each_write_of_a_drain_needs_its_own_permit(plane, name):
    async def twice():
        if next(permits, None) is None:
            raise Withheld("stopped")

    plane.create(*[pod(name, f"web-{number}") for number in range(3)])
    permits, drain = iter([]), action("drain_host", name)
    with pytest.raises(Withheld):
        reply(plane, "execute", drain, twice)
    assert not plane.is_closed(name)

    execute(plane, drain)
    permits = iter(["the list", "an eviction"])
    assert reply(plane, "settle", drain, twice).outcome == Outcome.LOST
    assert plane.evictions(name) == ["web-0"]


@pytest.mark.parametrize("seed", range(3))
def test_no_eviction_takes_a_last_ready_pod_whatever_becomes_ready_between_them(
    plane, name, monkeypatch, seed
):
    def shake():
        for one in rng.sample(sorted(ready), min(3, len(ready))):
            ready[one] = rng.random() < 0.5
            set_ready(plane, name, one, ready[one])

    async def checked(api, path, body):
        evicted = body["metadata"]["name"]
        await create(api, path, body)
        if ready.pop(evicted):
            assert any(is_ready and apps[one] == apps[evicted] for one, is_ready in ready.items()), evicted
        shake()

    rng, create, apps = random.Random(seed), Api.create, {}
    plane.create_node(other := f"{name}-b")
    for kind in "Deployment", "ReplicaSet", "Database":
        nodes = "elsewhere", name, *rng.choices([name, other], k=2)
        apps |= dict.fromkeys(run(plane, name, kind.lower(), kind, *nodes), kind)
    ready = dict.fromkeys(apps, True)
    drains = [begin(plane, name), begin(plane, other)]
    monkeypatch.setattr(Api, "create", checked)

    eventually(lambda: shake() or {settle(plane, one) for one in drains} == {Outcome.DONE}, "the drains")
    assert sorted(map(apps.get, ready)) == ["Database", "Deployment", "ReplicaSet"]


def run_daemons(plane, namespace, *nodes):
    """Each is a Deployment of one. They share a budget that lets all go, so only the drain holds any back."""
    names = []
    for number, node in enumerate(nodes):
        manifest = workload(namespace, f"disk{number}", "disk:v1", 1)
        manifest["spec"]["template"]["metadata"]["labels"]["role"] = "disk"
        plane.create(manifest)
        names += place(plane, namespace, f"disk{number}", node)
    plane.kubectl("create", "pdb", "disks", "-n", namespace, "--selector=role=disk", "--min-available=0")
    return names


def test_a_daemon_is_evicted_only_while_another_of_its_pool_serves(plane, name):
    here, *others = run_daemons(plane, name, name, "elsewhere", "elsewhere")
    plane.kubectl("label", "deployments", "--all", "-n", name, "galewatch.io/pool=disks")
    for other in others:
        set_ready(plane, name, other, False)
    drain = begin(plane, name)
    assert "last ready pod" in reply(plane, "settle", drain).note

    set_ready(plane, name, others[1])
    eventually(lambda: settle(plane, drain) == Outcome.DONE, "the drain")
    assert plane.evictions(name) == [here]


def test_2323_numbered_workloads_under_one_budget_do_not_stand_in_for_each_other(plane, name):
    run_daemons(plane, name, name, "elsewhere", "elsewhere")
    assert "last ready pod" in reply(plane, "settle", begin(plane, name)).note
