"""What a throttle on Kubernetes is known to get wrong."""

import json

import pytest

from tests.actuators.kubernetes.scene import pod, quota, tend
from tests.actuators.kubernetes.test_throttles import limit, release, start, throttled, web
from tests.kubelet import pods_in, running_pods
from tests.kubernetes import control_plane
from tests.programs import eventually


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 348: a loan outlasts the pods that it replaces, so any other pod can take their room",
)
def test_348_the_room_of_a_replaced_pod_does_not_let_a_throttled_namespace_grow(tmp_path):
    with control_plane(tmp_path) as plane:
        plane.create_node("shop")
        plane.kubectl("create", "namespace", "shop")
        start(plane, "shop", 1)
        throttle = throttled(plane, "shop")
        release(plane, "shop")
        eventually(
            lambda: tend(plane, throttle) or limit(plane, "shop") > 1 or "web:v2" in web(plane, "shop"),
            "a loan",
        )
        with running_pods(plane, "shop", ["shop"]):
            eventually(lambda: web(plane, "shop") == ["web:v2"], "the update")
        eventually(lambda: quota(plane, "shop")["status"]["used"] == {"pods": "1"}, "the old pod's room")

        plane.try_kubectl("create", "--filename=-", stdin=json.dumps(pod("shop", "task", None)))
        assert len(pods_in(plane, "shop")) == 1, "a namespace that was throttled at one pod has grown"
