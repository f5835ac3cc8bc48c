"""What discovery makes of a node that someone has taken out, and of a condition that nobody renews."""

import random

import pytest

from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.errors import InvalidInput
from galewatch.policy.source_labels import CLUSTER, TAKEN_OUT
from tests.discovery.test_fleet import START, Scene, stamp
from tests.gate.rig import Rig

CORDON = {"spec": {"unschedulable": True}}


def put_node(scene, conditions=(), spec=None, metadata=None):
    scene.put(
        "Node",
        {
            "metadata": {"name": "f", **(metadata or {})},
            "spec": spec or {},
            "status": {"conditions": conditions},
        },
    )


@pytest.mark.parametrize(
    ("node", "how"),
    [
        (CORDON, "cordoned"),
        ({"spec": {"taints": [{"key": "ToBeDeletedByClusterAutoscaler"}]}}, "autoscaler"),
        ({"spec": {"taints": [{"key": "karpenter.sh/disrupted"}]}}, "autoscaler"),
        ({"metadata": {"deletionTimestamp": stamp(START)}}, "deleting"),
        ({"spec": {"taints": [{"key": "DeletionCandidateOfClusterAutoscaler"}]}}, None),
        ({"spec": {"taints": [{"key": "galewatch.io/drained"}]}}, None),
        (CORDON | {"metadata": {"annotations": {"galewatch.io/cordoned-by": "an-action"}}}, None),
    ],
)
def test_3016_a_node_that_someone_else_took_out_says_so(node, how):
    scene = Scene()
    for parts, expected in (node, how), ({}, None):
        put_node(scene, **parts)
        scene.find()
        assert scene.logged.hosts["f"].labels.get(TAKEN_OUT) == expected


def test_3016_a_host_that_was_taken_out_stands_in_for_none_and_is_still_guarded():
    def set_h21(**labels):
        rig.patch(hosts=[{"id": "h21", "rack": rig.gate.world.topology.rack_of("h21"), "labels": labels}])

    rig, service = Rig(), {"group": "g", "tenant": "t0", "version": "v1"}
    services = [service | {"id": "pair", "hosts": ["h30", "h21"]}, service | {"id": "lone", "hosts": ["h21"]}]
    rig.patch(tenants=[{"id": "t0"}], services=services)
    set_h21(**{TAKEN_OUT: "cordoned"})
    rig.fail("h30", "h21")
    assert rig.vote("drain_host", "h30") == rig.vote("drain_host", "h21") == ["last_host"]
    set_h21()
    assert rig.vote("drain_host", "h30")[-1] == "act"


@pytest.mark.parametrize("seed", range(20))
def test_3008_a_condition_has_a_value_only_while_someone_vouches_for_it(seed):
    draw, scene = random.Random(seed), Scene()
    for _ in range(10):
        ready, stated = draw.choice(["True", "False", "Unknown"]), draw.choice(["True", "False"])
        heard_at = scene.now - draw.choice([0, 600, 17 * 86400])
        conditions = [
            {"type": kind, "status": status, "lastHeartbeatTime": stamp(heard_at)}
            for kind, status in (("Ready", ready), ("KernelDeadlock", stated))
        ]
        put_node(scene, conditions)
        for after_s in 0, 400, 600:
            scene.now += after_s
            counts = scene.now - heard_at < 900 and (ready != "Unknown" or stated == "True")
            statuses = scene.fleet.find(scene.logged, scene.now).node_conditions["f"]
            assert statuses == {"Ready": ready, "KernelDeadlock": stated if counts else "Unknown"}


def test_a_heartbeats_life_can_be_set():
    assert LabelKeys.parse("heartbeat_s=3600&rack=a,b") == LabelKeys(rack=["a", "b"], heartbeat_s=3600)
    for wrong in "0", "soon", "", "nan":
        with pytest.raises(InvalidInput, match="heartbeat_s must be a number of seconds"):
            LabelKeys.parse(f"heartbeat_s={wrong}")


def test_3012_every_subject_names_the_cluster_in_which_it_was_found():
    scene = Scene()
    for uid in "east", "west":
        scene.put("Namespace", {"metadata": {"name": "kube-system", "uid": uid}})
        scene.find()
        fleet = scene.logged.inventory()
        assert {subject.labels[CLUSTER] for subject in (*fleet.hosts, *fleet.tenants, *fleet.services)} == {
            uid
        }
