"""Workloads with one pool label stand in for one another."""

import pytest

from galewatch.actuators.kubernetes.pools import POOL_LABEL
from galewatch.policy.parse import default_policy_text
from tests.discovery.test_fleet import Scene
from tests.gate.rig import Rig
from tests.kubelet import workload


def pools(scene):
    scene.find()
    return {name: service.pool for name, service in scene.logged.services.items() if service.pool}


def test_2323_only_a_label_makes_a_pool_and_only_within_a_namespace():
    scene = Scene()
    scene.put("Namespace", {"metadata": {"name": "test"}})
    shards = [workload("shop", f"disk-{number}", "disk:v1", 1) for number in range(3)]
    for shard in shards:
        scene.put("Deployment", shard)
    assert not pools(scene)

    shards[0]["metadata"]["labels"] = {POOL_LABEL: "osd"}
    shards[1]["spec"]["template"]["metadata"]["labels"][POOL_LABEL] = "osd"
    for shard in *shards, workload("test", "disk-0", "disk:v1", 1, labels={POOL_LABEL: "osd"}):
        scene.put("Deployment", shard)
    assert pools(scene) == {"shop/disk-0": "shop/osd", "shop/disk-1": "shop/osd", "test/disk-0": "test/osd"}

    scene.put("Deployment", workload("shop", "disk-0", "disk:v1", 1))
    assert "shop/disk-0" not in pools(scene)


def daemons(*hosts, first=0):
    common = {"group": "g", "tenant": "t0", "version": "v1", "pool": "disks"}
    return [common | {"id": f"disk{number}", "hosts": [host]} for number, host in enumerate(hosts, first)]


def test_a_pools_last_host_is_drained_only_once_it_has_another():
    rig = Rig()
    rig.patch(tenants=[{"id": "t0"}], services=daemons("h20", "h30", "h30"))
    rig.fail("h20", "h30")
    assert rig.vote("drain_host", "h20") == ["act"]
    assert rig.vote("drain_host", "h30") == ["last_host"]

    rig.patch(services=daemons("h10", first=3))
    assert rig.vote("drain_host", "h30")[-1] == "act"


@pytest.mark.parametrize(("third", "outcome"), [("h30", "last_host"), ("h31", "act")])
def test_a_host_that_members_share_counts_once(third, outcome):
    rig = Rig(default_policy_text().replace(b"hosts: 1", b"hosts: 2"))
    rig.patch(tenants=[{"id": "t0"}], services=daemons("h20", "h30", third))
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == [outcome]


@pytest.mark.parametrize(("is_ready", "outcome"), [(False, "last_host"), (True, "act")])
def test_a_member_that_is_not_ready_stands_in_for_none(is_ready, outcome):
    rig, (first, second) = Rig(), daemons("h20", "h30")
    del second["hosts"]
    for ready in True, is_ready:
        instances = [{"id": "pod", "host": "h30", "ready": ready}]
        rig.patch(tenants=[{"id": "t0"}], services=[first, second | {"instances": instances}])
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == [outcome]


def test_a_drain_that_waits_for_a_service_goes_ahead_once_it_is_redundant():
    rig = Rig()
    daemon = {"id": "disk", "group": "g", "tenant": "t0", "version": "v1", "hosts": ["h20"]}
    rig.patch(tenants=[{"id": "t0"}], services=[daemon])
    rig.fail("h20")
    assert rig.vote("drain_host", "h20") == ["last_host"]

    rig.patch(services=[daemon | {"redundant": True}])
    assert rig.gate.world.topology["disk"].redundant
    assert rig.vote("drain_host", "h20")[-1] == "act"
