"""`galewatch doctor` on a real cluster with shards, as its faults are mended one by one."""

import json
import os
import socket
from unittest import mock

from tests.cluster import running_cluster, samples
from tests.monitoring import prometheus
from tests.operations.stage import galewatch, ok
from tests.programs import eventually
from tests.runner.rig import PASSWORD, runner_in

POLICY = """
format: 1
unknown_after_s: 3600
signals:
  heat: {of: host}
  raid: {of: host, metric: md_disks, where: [state=failed]}
  errors: {of: host, metric: errors_total, rate_s: 600}
  free: {of: host, query: 'label_replace(vector(1), "host", "h3", "", "")', every_s: 1}
conditions: {hot: {signal: heat, fires: {above: 90}, clears: {below: 70}}}
actions: {job: {target: host, actuator: scripts, when: [{condition: hot, is: firing}]}}
"""
NAMES = ["machines", "signals", "unmatched", "actuators", "prometheus", "paging", "tokens"]


def failing(cluster, *words):
    ran = galewatch(cluster, "doctor", "--json", *words)
    checks = json.loads(ran.out)["checks"]
    found = {one["name"]: one["detail"] for one in checks if not one["ok"]}
    assert ([one["name"] for one in checks], ran.code) == (NAMES, int(bool(found)))
    assert PASSWORD not in ran.out and "hunter2" not in ran.out
    return found


def test_it_names_each_fault_and_passes_once_they_are_mended(tmp_path):
    (tmp_path / "policy.yaml").write_text(POLICY)
    with (
        mock.patch.dict(os.environ, GALEWATCH_PROCESSES=os.environ.get("GALEWATCH_PROCESSES", "shards=2")),
        running_cluster(tmp_path, extra=["--policy", tmp_path / "policy.yaml"]) as cluster,
        runner_in(tmp_path) as runner,
        prometheus(tmp_path / "prometheus", {}) as address,
        socket.create_server(("127.0.0.1", 0)) as hung,
    ):
        assert "No declared signal has ever arrived" in ok(cluster, "status")
        found = failing(cluster)
        assert "actuator.scripts is not set, so these run only in shadow: job" in found["actuators"]
        assert "never queried: free" in found["prometheus"] and "no pager" in found["paging"]
        assert "free has never arrived. Its query fails: no server is set" in found["signals"]

        def use(url):
            ok(cluster, "settings", "set", "actuator.scripts", url)

        use(f"http://:hunter2@127.0.0.1:{hung.getsockname()[1]}/hunter2?key=hunter2")
        ok(cluster, "settings", "set", "prometheus", f"http://:hunter2@{address}/wrong")
        reader = ok(cluster, "token", "create", "brief", "--role", "read", "--expires", "6d").strip()
        cluster.send(samples("heat", 20, host="typo") + samples("errors_total", 5, 1, host="h1"))
        cluster.send(samples("md_disks", 2, host="h2", labels={"state": "active"}))
        eventually(lambda: cluster.status()["unmatched"]["series"], "the gateway's review")
        found = failing(cluster)
        assert [line.split()[0] for line in found["signals"].splitlines()] == ["heat", "raid", "free"]
        assert "md_disks" in found["signals"] and "state=failed" in found["signals"]
        assert "heat of host 'typo'" in found["unmatched"] and "'typo'" in found["signals"]
        assert "gave no answer within" in found["actuators"] and "answered 404" in found["prometheus"]
        assert "brief expires" in found["tokens"]

        runner.start()
        use(f"http://:hunter2@127.0.0.1:{runner.port}")
        found = failing(cluster, "--token", reader)
        assert "n1, n2, n3, n4, n5: it answered 401" in found["actuators"] and "brief" not in found["tokens"]

        use(f"http://:{PASSWORD}@127.0.0.1:{runner.port}")
        ok(cluster, "settings", "set", "prometheus", f"http://{address}")
        ok(cluster, "settings", "set", "pager", f"http://127.0.0.1:{hung.getsockname()[1]}/hunter2")
        ok(cluster, "token", "revoke", "brief")
        cluster.json("PATCH", "/v1/inventory", {"hosts": [{"id": "typo", "rack": "r0"}]})
        cluster.send(samples("heat", 20, host="typo"))
        cluster.send(samples("md_disks", 0, host="h2", labels={"state": "failed"}))
        eventually(lambda: not failing(cluster), "every check to pass")
        assert (runner.runs(), cluster.decisions()) == ([], [])
        assert "arrived" not in ok(cluster, "status").partition("Machines")[0]

        cluster.kill("n5")
        found = eventually(lambda: len(found := failing(cluster)) == 1 and found, "a leader")
        assert "n5 does not answer" in found["machines"]
        for name in cluster.running:
            cluster.kill(name)
        ran = galewatch(cluster, "doctor")
        assert (ran.code, ran.out.count("FAIL"), ran.out.count("does not answer")) == (1, 7, 5)

        for name in cluster.names:
            cluster.start(name)
        eventually(lambda: not failing(cluster), "every check to pass, with nothing sent again")
