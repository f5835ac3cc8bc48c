"""People's stops, the caps and a rack's brake, on one real cluster."""

import pytest

from tests.cluster import running_cluster, samples, small_inventory
from tests.operations.stage import galewatch, ok
from tests.programs import eventually

POLICY = """format: 1
signals:
  ready: {of: host}
  heat: {of: host}
  errors: {of: tenant}
  latency: {of: instance}
  crashes: {of: instance}
conditions:
  down: {signal: ready, fires: {below: 0.5}, clears: {above: 0.5}}
  hot: {signal: heat, fires: {above: 0.5}, clears: {below: 0.5}}
  slow: {signal: latency, fires: {above: 0.5}, clears: {below: 0.5}}
  crashing: {signal: crashes, fires: {above: 0.5}, clears: {below: 0.5}}
  zone_bad: {signal: errors, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  power_cycle: {target: host, when: [{condition: down, is: firing}]}
  evacuate: {target: host, verb: drain_host, when: [{condition: hot, is: firing}]}
  restart: {target: service, when: [{condition: slow, is: firing}], select: [id!=lone], settles_s: 3600}
  replace: {target: instance, when: [{condition: crashing, is: firing}]}
  shed: {target: service, when: [{condition: slow, is: firing}], select: [id=lone]}
  unshed: {target: service, undoes: shed, when: [{condition: slow, is: clear}]}
  shift_away: {target: tenant, when: [{condition: zone_bad, is: firing}], params: {zone: {label: zone}}}
  shift_back: {target: tenant, undoes: shift_away, when: [{condition: zone_bad, is: clear}]}
rules:
  one_zone: {type: budget, action: shift_away, per: fleet, share: 0, at_least: 1}
  each_rack: {type: budget, action: evacuate, per: rack, share: 0, at_least: 10}
  rack_storm: {type: brake, actions: [power_cycle], condition: down, min_healthy: 0.51, per: rack}
"""
HOSTS = small_inventory()["hosts"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    folder = tmp_path_factory.mktemp("restraints")
    (policy := folder / "policy.yaml").write_text(POLICY)
    with running_cluster(folder, actuator=target.url, extra=["--policy", policy]) as running:
        yield running


def decided(cluster, kind):
    """Gives the targets of the kind's decisions, by outcome or by the rule that blocked them."""
    found = {}
    for decision in cluster.decisions():
        if decision["kind"] == kind:
            found.setdefault(decision.get("rule") or decision["outcome"], []).append(decision["subject"])
    return found


def test_each_persons_stop_stands_and_is_shown(cluster):
    """Bugs 3002, 3143 and 138."""
    bob = ok(cluster, "token", "create", "bob", "--role", "operate").strip()
    ok(cluster, "stop", "-m", "migration")
    ok(cluster, "stop", "-m", "incident", "--token", bob)
    controls = cluster.json("GET", "/v1/controls")
    first, second = controls["stops"]
    assert controls["stop"] == second
    eventually(lambda: cluster.status()["stops"] == [first, second], "the status to list both")
    assert "Stopped by admin: migration\nStopped by bob: incident" in ok(cluster, "status")
    assert cluster.ask("POST", "/v1/resume", {})[0] == 409
    answer = cluster.json("POST", "/v1/resume", {"prefix": first["prefix"]})
    assert answer == {"stopped": True, "lifted": [first], "stops": [second]}
    ok(cluster, "stop", "-m", "deploy")
    for _ in range(2):
        ran = galewatch(cluster, "resume", "--own")
        assert ran.code and "stopped by bob (incident)" in ran.err
    ok(cluster, "stop", "-m", "deploy")
    said = ok(cluster, "resume", "--placed-by", "bob")
    assert "by bob (incident).\nLifted the stop by admin (deploy).\nResumed." in said


def test_no_order_without_a_prefix_ends_a_hold_sooner(cluster):
    """Bugs 138 and 3144."""
    ok(cluster, "hold", "t2", "-m", "forensics")
    for path, more in ("/v1/release", {}), ("/v1/hold", {"expires_s": 1}):
        assert cluster.ask("POST", path, {"target": "t2"} | more)[0] == 409
    assert "cuts short the hold by admin (forensics)" in ok(cluster, "hold", "t2", "--expires", 1)
    eventually(lambda: not cluster.json("GET", "/v1/controls")["holds"], "the hold to expire")


def test_a_hold_covers_the_pod_that_an_order_puts_on_another_host(cluster):
    """Bug 3145."""
    ok(cluster, "hold", "h20")
    cluster.send(samples("crashes", 1, service="s20", host="h20", instance="a", labels={"pod": "a"}))
    eventually(lambda: "hold" in decided(cluster, "replace"), "the agent to be blocked")
    ran = galewatch(cluster, "act", "replace", "s20", "--param", "instance=a", "--param", "host=h21")
    assert ran.code == 2 and "its samples come from h20" in ran.err
    ok(cluster, "release", "h20")


def test_a_retraction_brings_back_the_veto_of_a_pod_that_has_left(cluster):
    """Bug 3142."""

    def run_on(host):
        service = {"id": "lone", "group": "g0", "tenant": "t0", "version": "v1", "hosts": [host]}
        cluster.json("PATCH", "/v1/inventory", {"services": [service]})

    def vetoes():
        return [hold["until"] for hold in cluster.json("GET", "/v1/controls")["holds"]]

    run_on("h30")
    cluster.send(samples("latency", 1, service="lone", host="h30"))
    assert cluster.ended(cluster.decided("shed", "lone")) == "done"
    ok(cluster, "act", "unshed", "lone")
    assert vetoes() == ["recovery"]
    first = cluster.json("GET", "/v1/head")["position"]

    def has_recovered():
        cluster.send(samples("latency", 0, service="lone", host="h30"))
        return not vetoes()

    eventually(has_recovered, "the veto to end")
    run_on("h31")
    ok(cluster, "retract", "latency", "--service", "lone", "--first", first, "--reason", "it lied")
    eventually(lambda: vetoes() == ["person"], "the veto to stand again")
    ok(cluster, "release", "lone", "--kind", "shed")


def test_a_drain_by_another_name_is_capped(cluster):
    """Bugs 3019 and 3140: a budget for each rack does not replace the cap."""
    cluster.send([sample for host in HOSTS for sample in samples("heat", 1, host=host["id"])])
    eventually(lambda: len(set().union(*decided(cluster, "evacuate").values())) == 40, "all to be decided")
    eventually(lambda: len(decided(cluster, "evacuate").get("act", ())) >= 6, "six drains")
    found = decided(cluster, "evacuate")
    assert (len(found["act"]), found.keys()) == (6, {"act", "host_budget_evacuate"})


def test_restarts_are_capped(cluster):
    """Bug 3141."""
    services = [service["id"] for service in small_inventory()["services"]]
    for service in services:
        galewatch(cluster, "act", "restart", service)
    found, allowed = decided(cluster, "restart"), max(5, len(services) // 4)
    assert (found["act"], found["disruption_budget"]) == (services[:allowed], services[allowed:])


def test_a_budget_of_one_shifts_one_zone(cluster):
    """Bug 3020."""
    for zone in "abc":
        cluster.send([sample | {"labels": {"zone": zone}} for sample in samples("errors", 1, tenant="t0")])
    assert cluster.ended(cluster.decided("shift_away", "t0")) == "done"
    eventually(lambda: "one_zone" in decided(cluster, "shift_away"), "the second zone to be blocked")
    assert decided(cluster, "shift_away")["act"] == ["t0"]


def test_a_dead_rack_is_left_alone_and_a_dead_host_elsewhere_is_not(cluster):
    """Bug 3021."""
    rack = {host["id"] for host in HOSTS if host["rack"] == HOSTS[0]["rack"]}
    dead = rack | {lone := HOSTS[-1]["id"]}
    cluster.send(
        [
            sample
            for host in HOSTS
            for sample in samples("ready", int(host["id"] not in dead), host=host["id"])
        ]
    )
    cluster.decided("power_cycle", lone)
    eventually(lambda: set(decided(cluster, "power_cycle").get("rack_storm", ())) == rack, "the brake")
    assert decided(cluster, "power_cycle")["act"] == [lone]


def test_a_budget_with_select_is_told_where_that_goes(tmp_path):
    """Bug 3022."""
    (policy := tmp_path / "policy.yaml").write_text(POLICY.replace("share: 0,", "share: 0, select: [a=b],"))
    assert "give the kind `select`" in galewatch(None, "policy", "check", policy).err
