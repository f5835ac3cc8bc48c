"""docs/walkthrough.md, step by step, with the example's own files. Only the ports differ."""

from contextlib import ExitStack
from pathlib import Path

import yaml

from galewatch.cluster.config import ReasonerSettings
from tests.cluster import running_cluster
from tests.kubernetes import control_plane, is_tainted
from tests.monitoring import node_exporter, prometheus, report
from tests.programs import eventually

EXAMPLE = Path(__file__).parents[2] / "examples/walkthrough"


def prometheus_config(exporter, cluster):
    text = (EXAMPLE / "prometheus.yml").read_text().replace("127.0.0.1:9100", exporter)
    for number, url in enumerate(cluster.access["urls"].values()):
        text = text.replace(f"http://127.0.0.1:{7100 + 20 * number}/", f"{url}/")
    return yaml.safe_load(text)


def test_a_bad_host_is_drained_once_while_the_leader_dies_and_undrained_when_it_recovers(tmp_path):
    def seen(value):
        entries = cluster.lines("/v1/log?limit=100000")
        return any(entry["type"] == "event" and entry["event"].get("value") == value for entry in entries)

    for name in ("kubernetes", "prometheus"):
        (tmp_path / name).mkdir()
    with ExitStack() as stack:
        # 1. Start Galewatch.
        plane = stack.enter_context(control_plane(tmp_path / "kubernetes"))
        for number in range(1, 8):
            plane.create_node(f"node-{number}")
        url = plane.actuator_url
        cluster = stack.enter_context(
            running_cluster(
                tmp_path, actuator=url, reasoner=ReasonerSettings(error=0.05), extra=["--from", url]
            )
        )

        # 2. Start the exporter and Prometheus.
        exporter = stack.enter_context(node_exporter(tmp_path / "textfile"))
        report(tmp_path / "textfile", "hw_errors 0")
        (tmp_path / "prometheus/token").write_text(cluster.access["token"])
        stack.enter_context(prometheus(tmp_path / "prometheus", prometheus_config(exporter, cluster)))
        eventually(lambda: seen(0), "a healthy sample")
        assert not plane.is_closed("node-1")

        # 3. Break the host, and kill the leader.
        leader = cluster.find_leader()
        report(tmp_path / "textfile", "hw_errors 25")
        eventually(lambda: seen(25), "the first bad sample")
        cluster.kill(leader)
        drain = cluster.decided("drain_host", "node-1")
        assert cluster.ended(drain) == "done"
        assert plane.is_closed("node-1")

        # 4. Bring the machine back, and repair the host.
        cluster.start(leader)
        report(tmp_path / "textfile", "hw_errors 0")
        undrain = cluster.decided("undrain_host", "node-1")
        assert cluster.ended(undrain) == "done"
        assert not plane.is_closed("node-1")
        assert undrain["time"] - drain["time"] >= 30

        cluster.wait_ready()
        assert [each for each in cluster.decisions(on=leader) if each["outcome"] == "act"] == [drain, undrain]
        # Every write that the API server took: the taint, the end of the drain, and the undrain, which
        # then hands the node's other taints back.
        assert [
            (is_tainted(node), node["metadata"]["annotations"]["galewatch.io/action"])
            for node in plane.agent_writes("node-1")
        ] == [
            (True, f"drain_host {drain['action']['id']}: running"),
            (True, f"drain_host {drain['action']['id']}: done"),
            *[(False, f"undrain_host {undrain['action']['id']}: done")] * 2,
        ]
