"""Two clusters page one PagerDuty service, both directly and through a real Alertmanager's stock route."""

import json
from contextlib import ExitStack

from tests.cluster import running_cluster, samples, webhook
from tests.executor.receiver import running_receiver
from tests.monitoring import alertmanager
from tests.programs import eventually

POLICY = """format: 1
scrape_interval_s: 1
signals: {hw_errors: {of: host}, disk_used: {of: host}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  full: {signal: disk_used, fires: {above: 0.9}, clears: {below: 0.8}}
actions:
  drain_host: {target: host, when: [{condition: faulty, is: firing}]}
  clean_disk: {target: host, when: [{condition: full, is: firing}], stays_in_service: true, settles_s: 1}
rules: {attempts: {type: rate, actions: [clean_disk], times: 1, per_s: 3600}}
"""
ROUTING_KEYS = "direct", "forwarded"
# The hosts are found by name in texts that hold a cluster's id, so no name may pass for hexadecimal digits.


def incidents(events, routing_key):
    """The summaries of the incidents that are open. PagerDuty only logs a trigger for an open one."""
    found = {}
    for event in (event for event in list(events) if event["routing_key"] == routing_key):
        if event["event_action"] == "resolve":
            found.pop(event["dedup_key"], None)
        else:
            found.setdefault(event["dedup_key"], json.dumps(event["payload"]))
    return list(found.values())


def test_each_page_of_each_cluster_has_its_own_incident_and_a_shadow_has_none(tmp_path):
    def are_open(*hosts):
        def named(routing_key):
            texts = incidents(duty.taken, routing_key)
            return sorted(
                max((h for h in ("pg1", "pg2", "pg3") if h in text), default=text) for text in texts
            )

        eventually(lambda: all(named(key) == list(hosts) for key in ROUTING_KEYS), f"incidents for {hosts}")

    (tmp_path / "policy.yaml").write_text(POLICY)
    with ExitStack() as running:
        duty, target = running.enter_context(running_receiver()), running.enter_context(webhook())
        route = {"receiver": "duty", "group_by": ["alertname"], "group_wait": "0s", "group_interval": "1s"}
        forward = {"name": "duty", "pagerduty_configs": [{"routing_key": "forwarded", "url": duty.url}]}
        peer = running.enter_context(
            alertmanager(tmp_path / "peer", {"route": route, "receivers": [forward]})
        )
        extra = ["--policy", tmp_path / "policy.yaml"]
        east, west = (
            running.enter_context(running_cluster(tmp_path / name, actuator=target.url, extra=extra + more))
            for name, more in (("east", ["--name", "the east"]), ("west", []))
        )
        receivers = {
            "direct": {"type": "pagerduty", "url": duty.url, "routing_key": "direct"},
            "peer": {"type": "alertmanager", "url": f"http://{peer}/api/v2/alerts"},
        }
        for cluster in east, west:
            hosts = [{"id": f"pg{number}", "rack": "r0", "protected": True} for number in (1, 2, 3)]
            cluster.json("PATCH", "/v1/inventory", {"hosts": hosts})
            for name, receiver in receivers.items():
                value = json.dumps(receiver | {"where": ["page=~protected|attempts"]})
                cluster.json("POST", "/v1/settings", {"name": f"receiver.{name}", "value": value})

        def is_shadow_blocked():
            east.send(samples("disk_used", 1, host="h1"))
            return any(decision.get("rule") == "attempts" for decision in east.decisions())

        east.json("POST", "/v1/mode", {"kind": "clean_disk", "mode": "shadow"})
        eventually(is_shadow_blocked, "the rate rule to block a shadow")

        east.send(samples("hw_errors", 50, host="pg1"))
        west.send(samples("hw_errors", 50, host="pg3"))
        are_open("pg1", "pg3")
        west.send(samples("hw_errors", 0, host="pg3"))
        are_open("pg1")
        east.send(samples("hw_errors", 50, host="pg1") + samples("hw_errors", 50, host="pg2"))
        are_open("pg2")
        assert all("[the east] drain_host of pg2" in incidents(duty.taken, key)[0] for key in ROUTING_KEYS)
        assert "clean_disk" not in json.dumps(duty.taken)
