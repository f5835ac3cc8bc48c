"""A budget and a brake for each value of a label, on one real cluster."""

from tests.cluster import running_cluster, samples, small_inventory
from tests.programs import eventually

POLICY = """format: 1
signals: {ready: {of: host}, disk: {of: host}}
conditions:
  down: {signal: ready, fires: {below: 0.5}, clears: {above: 0.5}}
  full: {signal: disk, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  power_cycle: {target: host, when: [{condition: down, is: firing}]}
  clean: {target: host, when: [{condition: full, is: firing}], settles_s: 3600}
rules:
  one_a_pool: {type: budget, action: clean, per: {label: pool}, share: 0, at_least: 1}
  storm: {type: brake, actions: [power_cycle], condition: down, min_healthy: 0.51, per: {label: pool}}
"""
POOLS = {"h0": "a", "h1": "a", "h2": "b", "h3": "b", "h4": "b"}


def test_each_pool_is_judged_by_itself(tmp_path, target):
    (policy := tmp_path / "policy.yaml").write_text(POLICY)
    with running_cluster(tmp_path, actuator=target.url, extra=["--policy", policy]) as cluster:

        def relabel(pools):
            hosts = [host for host in small_inventory()["hosts"] if host["id"] in pools]
            hosts = [host | {"labels": {"pool": pools[host["id"]]}} for host in hosts]
            cluster.json("PATCH", "/v1/inventory", {"hosts": hosts})

        def first_decision(kind, host):
            def found():
                return [d for d in cluster.decisions() if (d["kind"], d["subject"]) == (kind, host)]

            return eventually(found, f"a decision on {kind} of {host}")[0]

        def fill(host):
            cluster.send(samples("disk", 1, host=host))
            return first_decision("clean", host)

        relabel(POOLS)
        assert [fill(host)["outcome"] for host in ("h0", "h2")] == ["act", "act"]
        relabel({"h0": "c"})
        assert fill("h1")["reason"] == "pool pool=a has 1 under clean, and allows 1"

        cluster.send([sample for host in ("h3", "h4") for sample in samples("ready", 1, host=host)])
        cluster.send([sample for host in ("h1", "h2") for sample in samples("ready", 0, host=host)])
        assert first_decision("power_cycle", "h1")["reason"].startswith(
            "down is clear on 0 of 1 in pool pool=a"
        )
        assert first_decision("power_cycle", "h2")["outcome"] == "act"
