"""The chart's rollouts, under the real StatefulSet controller. No pod runs: the test says which are ready."""

from tests.deploy.test_chart import CHART, MEMBERS
from tests.kubernetes import control_plane
from tests.programs import eventually

PODS = "api/v1/namespaces/default/pods"
REFUSAL = "the rollout waits"


def test_a_rollout_waits_for_members_that_are_down_also_after_a_second_install(tmp_path):
    with control_plane(tmp_path) as plane:

        def uids():
            return {pod["metadata"]["uid"] for pod in plane.call("GET", PODS)["items"]}

        def are_ready(names):
            for name in MEMBERS:
                ready = {"type": "Ready", "status": str(name in names)}
                status = {"phase": "Running", "conditions": [ready]}
                plane.call("PATCH", f"{PODS}/{name}/status", {"status": status})
            return plane.get("statefulset/gw-member")["status"].get("readyReplicas") == len(names)

        def is_guarded():
            path = f"/{PODS}/{MEMBERS[4]}?dryRun=All"
            return REFUSAL in plane.try_kubectl("delete", "--raw", path).stderr

        def refusals():
            return (tmp_path / "kube-controller-manager.log").read_text().count(REFUSAL)

        def roll_out(down):
            plane.helm(4, "install", "gw", CHART, "--set", "image.repository=galewatch")
            eventually(lambda: len(uids()) == 5 and are_ready(MEMBERS[down:]), "the pods")
            eventually(is_guarded, "the API server to load the policy")
            old, before = uids(), refusals()
            plane.kubectl("delete", "pod", MEMBERS[4], "--dry-run=server")
            plane.helm(4, "upgrade", "gw", CHART, "--reuse-values", "--set", "podAnnotations.new=yes")
            eventually(lambda: refusals() > before or uids() != old, "the rollout to begin")
            assert uids() == old
            eventually(lambda: are_ready(MEMBERS) and not uids() & old, "the rollout to end")

            eventually(lambda: are_ready(MEMBERS[down:]), "members to go down")
            plane.kubectl("scale", "statefulset/gw-member", "--replicas=0")
            eventually(lambda: not uids(), "the pods to go")
            plane.helm(4, "uninstall", "gw")

        roll_out(down=2)

        assert plane.get("validatingadmissionpolicy/galewatch-rollout.default.gw")
        roll_out(down=1)
