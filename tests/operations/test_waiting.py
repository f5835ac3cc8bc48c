"""`wait_for` at two sites, on one real cluster."""

import json

from tests.cluster import running_cluster, samples, small_inventory
from tests.operations.stage import galewatch, ok
from tests.programs import eventually

POLICY = """format: 1
signals: {hw_errors: {of: host}, ceph: {of: site, metric: ceph_health}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  unwell: {signal: ceph, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  drain: {target: host, when: [{condition: faulty, is: firing}], settles_s: 3600}
rules:
  ceph_ok: {type: wait_for, actions: [drain], condition: unwell}
"""


def test_each_site_waits_for_its_own_health(tmp_path, target):
    (policy := tmp_path / "policy.yaml").write_text(POLICY)
    with running_cluster(tmp_path, actuator=target.url, extra=["--policy", policy]) as cluster:
        ok(cluster, "settings", "set", "site.east", "{}")
        cluster.json("PATCH", "/v1/inventory?site=east", {"hosts": [{"id": "h1", "rack": "r"}]})
        eventually(lambda: cluster.ask("GET", "/v1/why?target=east/(site)")[0] == 200, "the stand-ins")
        assert "Send the metric ceph_health, or" in galewatch(cluster, "doctor").out

        cluster.send(samples("hw_errors", 50, host="h1"))
        cluster.json("POST", "/v1/events?site=east", samples("hw_errors", 50, host="h1"))
        assert cluster.decided("drain", "east/h1", "blocked")["reason"].startswith(
            "unwell at east is unknown"
        )
        cluster.json("POST", "/v1/events?site=east", samples("ceph_health", 0))
        drained = cluster.decided("drain", "east/h1")
        assert "one drain at a time at each site" in ok(cluster, "why", drained["number"])
        assert "unwell is unknown" in ok(cluster, "why", "h1")
        cluster.send(samples("ceph_health", 0))
        cluster.decided("drain", "h1")

        (same := tmp_path / "same.json").write_text(json.dumps(small_inventory()))
        assert "(site)" not in ok(cluster, "inventory", "diff", same) + str(
            cluster.json("GET", "/v1/inventory")
        )
