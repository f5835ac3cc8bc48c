"""A real API server's Nodes are acted on by their conditions and labels, with no telemetry at all."""

from tests.cluster import running_cluster, webhook
from tests.discovery.scene import logged
from tests.kubernetes import control_plane
from tests.programs import eventually

POLICY = """
format: 1
signals:
  ready: {of: host, metric: kubernetes_node_condition, where: [type=Ready]}
  deadlock: {of: host, metric: kubernetes_node_condition, where: [type=KernelDeadlock]}
conditions:
  down: {signal: ready, fires: {below: 0.5}, clears: {above: 0.5}, samples: 2}
  stuck: {signal: deadlock, fires: {above: 0.5}, clears: {below: 0.5}, samples: 1}
actions:
  fence: {target: host, select: [kubernetes.io/hostname!=b], when: [{condition: down, is: firing}]}
  drain: {target: host, when: [{condition: stuck, is: firing}]}
  undrain: {target: host, undoes: drain, when: [{condition: stuck, is: clear}]}
"""


def test_conditions_are_sent_on_a_change_and_again_and_unknown_is_no_recovery(tmp_path):
    def says(node, **statuses):
        conditions = [{"type": kind, "status": status} for kind, status in statuses.items()]
        plane.call("PATCH", f"api/v1/nodes/{node}/status", {"status": {"conditions": conditions}})

    def ran():
        return [(one["kind"], one["target"]) for one in target.executed]

    (tmp_path / "policy.yaml").write_text(POLICY)
    (tmp_path / "plane").mkdir()
    with control_plane(tmp_path / "plane", with_controllers=False) as plane, webhook() as target:
        for name in "abc":
            plane.create_node(name)
        extra = ["--from", plane.actuator_url, "--policy", tmp_path / "policy.yaml"]
        with running_cluster(tmp_path, actuator=target.url, extra=extra) as cluster:
            says("c", Ready="True", KernelDeadlock="True")
            eventually(ran, "the drain")
            says("c", Ready="True", KernelDeadlock="Unknown")
            says("b", Ready="Unknown")
            says("a", Ready="Unknown")
            eventually(lambda: len(ran()) > 1, "the fence")
            assert ran() == [("drain", "c"), ("fence", "a")]
            events = [
                one["event"] for one in logged(cluster, "event") if one["event"]["signal"] == "deadlock"
            ]
            assert (events[0]["labels"], "value" in events[-1]) == ({"type": "KernelDeadlock"}, False)
