"""Workloads of one pod that share a disruption budget stand in for one another, so `keep` skips them."""

import asyncio

import msgspec
import pytest

from galewatch.discovery.kubernetes.fleet import BUDGET
from galewatch.discovery.kubernetes.objects import Budget
from galewatch.discovery.open import read_once
from tests.discovery.test_fleet import Scene, ready
from tests.gate.rig import Rig
from tests.kubelet import workload
from tests.kubernetes import AGENT, control_plane
from tests.programs import eventually

DISKS = {"shop/disk0", "shop/disk1", "shop/disk2"}
BY_ROLE = {"matchLabels": {"role": "disk"}}


def disk(number, replicas=1):
    manifest = workload("shop", f"disk{number}", "disk:v1", replicas)
    manifest["spec"]["template"]["metadata"]["labels"]["role"] = "disk"
    return manifest


def covered(selector):
    scene = Scene()
    for number in range(3):
        scene.put("Deployment", disk(number))
    assert not redundant(scene)
    budget = {"metadata": {"name": "disks", "namespace": "shop"}, "spec": {"selector": selector}}
    scene.fleet.put(BUDGET, msgspec.convert(budget, Budget), scene.now)
    return scene


def redundant(scene):
    scene.find()
    return {name for name, service in scene.logged.services.items() if service.redundant}


def term(key, operator, *values):
    return {"matchExpressions": [{"key": key, "operator": operator, "values": values}]}


@pytest.mark.parametrize(
    ("selector", "is_pool"),
    [
        (BY_ROLE, True),
        (term("role", "In", "disk", "tape"), True),
        (term("role", "Exists"), True),
        (term("app", "NotIn", "web"), True),
        pytest.param(term("app", "Exists"), False, id="with a workload of several pods"),
        pytest.param(BY_ROLE | term("app", "NotIn", "disk0"), False, id="only two"),
        pytest.param(term("role", "DoesNotExist"), False, id="none of them"),
    ],
)
def test_which_budgets_make_a_pool(selector, is_pool):
    assert redundant(covered(selector)) == (DISKS if is_pool else set())


def test_a_budget_for_a_whole_namespace_makes_none():
    scene = covered({})
    scene.edit(replicas=1)
    assert not redundant(scene)


@pytest.mark.parametrize("how", ["budget deleted", "member deleted", "member scaled"])
def test_a_pool_ends_with_what_made_it(how):
    scene = covered(BY_ROLE)
    assert redundant(scene) == DISKS
    if how == "budget deleted":
        scene.fleet.remove(BUDGET, "shop/disks")
    elif how == "member deleted":
        scene.remove("Deployment", "shop/disk0")
    else:
        scene.put("Deployment", disk(0, replicas=2))
    assert not redundant(scene)


def test_workloads_that_run_different_programs_are_no_pool():
    scene, database = covered(BY_ROLE), disk(3)
    database["spec"]["template"]["spec"]["containers"][0]["name"] = "postgres"
    scene.put("Deployment", database)
    assert redundant(scene) == DISKS
    scene.remove("Deployment", "shop/disk0")
    assert not redundant(scene)


def test_members_are_kept_while_their_node_has_all_of_the_pools_ready_pods():
    def run(number, node, is_ready=True):
        owner = {"kind": "ReplicaSet", "name": f"disk{number}-1", "controller": True}
        metadata = {"name": f"disk{number}-1-x", "namespace": "shop", "ownerReferences": [owner]}
        metadata["labels"], spec = {"pod-template-hash": "1"}, {"nodeName": node, "containers": [{}]}
        scene.put("Pod", {"metadata": metadata, "spec": spec, "status": ready(is_ready)})
        return DISKS - redundant(scene)

    scene = covered(BY_ROLE)
    assert run(0, "a") == {"shop/disk0"}
    assert run(1, "a") == {"shop/disk0", "shop/disk1"}
    assert run(2, "b") == set()
    assert run(2, "b", is_ready=False) == {"shop/disk0", "shop/disk1"}


def test_a_drain_that_waits_for_a_service_goes_ahead_once_it_is_redundant():
    rig = Rig()
    daemon = {"id": "disk", "group": "g", "tenant": "t0", "version": "v1", "hosts": ["h20"]}
    rig.patch(tenants=[{"id": "t0"}], services=[daemon])
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == ["last_host"]

    rig.patch(services=[daemon | {"redundant": True}])
    assert rig.gate.world.topology["disk"].redundant
    assert rig.vote("drain_host", "h20")[-1] == "act"


def test_budgets_are_read_from_a_real_server_and_done_without_if_they_may_not_be(tmp_path):
    def found():
        services = asyncio.run(read_once(plane.actuator_url, None)).services
        return {service.id: service.redundant for service in services}

    with control_plane(tmp_path, with_controllers=False) as plane:
        plane.kubectl("create", "namespace", "shop")
        plane.create(*map(disk, range(3)))
        plane.kubectl("create", "pdb", "disks", "-n", "shop", "--selector=role=disk", "--max-unavailable=1")
        assert found() == dict.fromkeys(DISKS, True)

        rules = [one for one in plane.get("clusterrole/galewatch")["rules"] if one["apiGroups"] != ["policy"]]
        plane.call("PATCH", "apis/rbac.authorization.k8s.io/v1/clusterroles/galewatch", {"rules": rules})
        eventually(
            lambda: plane.try_kubectl("auth", "can-i", "list", "pdb", "--as", AGENT).returncode, "no right"
        )
        assert found() == dict.fromkeys(DISKS, False)
