"""`why`, `act`, `decisions` and `status` say what the gate did, and no more."""

import asyncio
import functools
import json
import time
from unittest import mock

from msgspec.structs import replace

from galewatch.gate import api
from galewatch.gate.retractions import series_about
from galewatch.gateway.api import why
from galewatch.policy.caps import rules_in_force
from tests.cluster import samples
from tests.gate.rig import Rig, policy_with
from tests.operations.stage import faulty, healthy, ok
from tests.programs import eventually


def checks(cluster, decision):
    found = cluster.json("GET", f"/v1/decisions/{decision['number']}/why")["checks"]
    return {check["name"]: (check["passed"], check["detail"]) for check in found}


def test_a_rollbacks_budget_has_a_window_and_each_replica_one_vote(cluster):
    cluster.send([{**samples("deploy", None, 1, service="s240")[0], "text": "v2"}])
    for host in "h240", "h241":
        cluster.send(samples("error_rate", 1, service="s240", host=host))
    decision = cluster.decided("rollback_deploy", "s240")
    assert cluster.ended(decision) == "done"
    assert checks(cluster, decision)["rollback_budget"] == (
        True,
        "rollback_deploy on at most 10% of each site (or 4, if that is more) in any 900 s",
    )
    said = ok(cluster, "why", decision["number"])
    assert f"Action {decision['action']['id']}: done" in said
    assert [said.count(f"{voter['replica']} (for)") for voter in decision["supporters"]] == [1] * len(
        decision["supporters"]
    )


def test_a_declared_look_alike_is_the_gates_own_check(cluster):
    cluster.send(samples("burn_in", 1, 1, host="h250") + faulty("h250"))
    held_back = checks(cluster, cluster.decided("drain_host", "h250", "no_action"))
    assert list(held_back) == ["still true", "unless"]
    assert held_back["unless"][0] is False and "the host is under test" in held_back["unless"][1]
    cluster.send(samples("burn_in", 0, 1, host="h250"))
    drained = checks(cluster, cluster.decided("drain_host", "h250"))
    assert drained["unless"][0] and drained["rack_budget"][1].endswith("at once")


def test_a_target_is_explained_as_it_goes_from_unheard_to_drained(cluster):
    def asked():
        return cluster.json("GET", "/v1/why?target=h125")

    def states():
        found = asked()
        return found["conditions"]["host_faulty"]["state"], found["actions"]["drain_host"]["state"]

    def disk(name, value, count):
        cluster.send(samples("hw_errors", value, count, host="h125", labels={"disk": name}))

    assert states() == ("never", "not_needed")
    disk("a", 0, 3)
    assert states() == ("clear", "not_needed")
    disk("b", 50, 1)
    assert states() == ("pending", "not_needed")
    ok(cluster, "hold", "h125", "-m", "cable swap")
    cluster.send(samples("burn_in", 1, 1, host="h125"))
    disk("c", 60, 3)
    assert states() == ("firing", "look_alike")
    assert [
        (one["labels"], one["state"], one["value"]) for one in asked()["conditions"]["host_faulty"]["series"]
    ] == [({"disk": "c"}, "firing", 60), ({"disk": "b"}, "pending", 50), ({"disk": "a"}, "clear", 0)]
    cluster.send(samples("burn_in", 0, 1, host="h125"))
    assert states() == ("firing", "held") and "cable swap" in ok(cluster, "why", "h125")
    ok(cluster, "release", "h125")
    drain = cluster.decided("drain_host", "h125")
    eventually(lambda: states() == ("firing", "in_force"), "the drain's end")
    assert [(one["decision"], one["state"]) for one in asked()["history"]] == [(drain["number"], "done")]
    assert f"Decision {drain['number']}, drain_host" in ok(cluster, "why", "h125", "--of", "host")
    assert "rollback_deploy: not_needed" in ok(cluster, "why", "s1")
    assert "throttle_tenant: not_needed" in ok(cluster, "why", "t1")


def test_a_persons_action_claims_no_check_that_it_skipped(cluster):
    drain = json.loads(ok(cluster, "act", "drain_host", "h260", "--json"))
    assert cluster.ended(drain) == "done"
    undo = json.loads(
        ok(cluster, "act", "undrain_host", "h260", "--override-hold-down", "-m", "oops", "--json")
    )
    assert not {"unless", "supported"} & checks(cluster, drain).keys()
    assert checks(cluster, undo)["hold_down"] == (False, "not checked, since admin overrode it")
    assert cluster.ended(undo) == "done"


def test_a_shadow_is_called_one(cluster):
    ok(cluster, "mode", "throttle_tenant", "shadow")
    try:
        said = ok(cluster, "act", "throttle_tenant", "t3")
        assert "shadow, not executed" in said
        assert "shadow, not executed" in ok(cluster, "why", said.split()[0])
        assert "shadow, not executed" in ok(
            cluster, "decisions", "--after", int(said.split()[0]) - 1, "-n", 1
        )
    finally:
        ok(cluster, "mode", "throttle_tenant", "live")


def test_an_expired_approval_is_not_put_down_to_a_person(cluster):
    ok(cluster, "mode", "drain_host", "approve", "--expires", 1)
    try:
        cluster.send(faulty("h270"))
        blocked = checks(cluster, cluster.decided("drain_host", "h270", "blocked"))
        assert blocked["hold"] == (
            False,
            "drain_host is held back on h270 by agent: nobody approved it in time",
        )
        status = " ".join(ok(cluster, "status").split())
        assert "host h270 drain_host agent nobody approved it in time its symptom has gone" in status
        assert "resolved Approve drain_host of h270" in status
    finally:
        cluster.send(healthy("h270"))
        ok(cluster, "mode", "drain_host", "live")


def test_a_decision_is_still_explained_once_its_kind_has_another_type_of_target():
    declared = "restart: {target: service, when: [{condition: service_slow, is: firing}]}"
    world = Rig(policy_with(actions=[declared])).gate.world

    async def ask_any(method, about):
        return series_about(world, about.signal, about.subject) if method is api.SERIES else []

    backend = mock.AsyncMock(settings=mock.Mock(policy=world.policy), **{"gates.ask_any": ask_any})
    backend.names.refresh.return_value.catalog = world.catalog
    backend.log.status.return_value.expired.position = 0
    premise = {"condition": "host_faulty", "subject": "h5", "state": "firing", "since": 9}
    shown = asyncio.run(
        why._evidence(backend, mock.Mock(kind="restart", subject="h5"), premise, backend.settings.policy)
    )
    assert (shown["premise"], shown["series"]) == (premise, [])


def test_a_vote_is_found_though_its_service_changed_group_while_the_slot_was_open():
    rig = Rig()
    rig.errors("s4", 0, instances=3)
    rig.bad_deploy("s4", "v2")
    rig.wait(0)
    service = rig.gate.world.topology["s4"]
    rig.patch(services=[replace(service, group=next(g for g in rig.gate.world.groups if g != service.group))])
    assert rig.vote("rollback_deploy", "s4", params={"from": "v2", "to": "v1"}) == ["act"]
    decision, voter = rig.decisions[-1], rig.decisions[-1].supporters[0]
    backend = mock.AsyncMock()
    backend.log.entries_at.return_value = [entry for entry in rig.entries if entry.first == voter.position]
    assert asyncio.run(why.read_proposal(backend, decision, voter)).call == voter.call


def test_each_disk_of_a_host_is_a_series_of_its_own_and_the_failing_one_comes_first(cluster):
    for bad in 0, 0, 0, 51, 52, 53:
        points = [
            {
                "timeUnixNano": str(time.time_ns()),
                "asDouble": bad if disk == 12 else 0,
                "attributes": [
                    {"key": key, "value": {"stringValue": value}}
                    for key, value in (("host", "h95"), ("disk", f"d{disk}"))
                ],
            }
            for disk in range(24)
        ]
        scope = {"metrics": [{"name": "hw_errors", "gauge": {"dataPoints": points}}]}
        body = {"resourceMetrics": [{"scopeMetrics": [scope]}]}
        cluster.json("POST", "/v1/metrics", body, headers={"Content-Type": "application/json"})
    decision = cluster.decided("drain_host", "h95")
    (found,) = cluster.json("GET", f"/v1/decisions/{decision['number']}/why")["evidence"]
    assert [sample["value"] for sample in found["series"][0]["samples"]] == [0, 0, 0, 51, 52, 53]
    assert found["series_total"] == 24


def test_a_decision_is_explained_by_the_policy_of_its_time(cluster):
    def apply(text):
        cluster.json(
            "PUT", f"/v1/policy?replaces={cluster.json('GET', '/v1/policy')['version']}", text.encode()
        )

    cluster.send(faulty("h285"))
    decision, before = cluster.decided("drain_host", "h285"), cluster.json("GET", "/v1/policy")["text"]
    changes = ("{above: 10}", "{above: 99}"), ("seconds: 30", "seconds: 45"), ("hw_errors", "faults")
    apply(functools.reduce(lambda text, change: text.replace(*change), changes, before))
    try:
        found = cluster.json("GET", f"/v1/decisions/{decision['number']}/why")
        assert found["evidence"][0]["fires"]["above"] == 10 and found["policy"] == "its own"
        assert [sample["leads"] for sample in found["evidence"][0]["series"][0]["samples"]] == ["firing"] * 3
        assert checks(cluster, decision)["hold_down"] == (True, "30 s between actions on one target")
    finally:
        apply(before)


def test_a_cap_that_the_policy_did_not_declare_is_described_and_only_for_its_own_kind():
    declared = Rig().gate.world.policy
    policy = replace(declared, rules={"hold_down": declared.rules["hold_down"]})

    def described(kind):
        passed = list(rules_in_force(policy))
        decision = mock.Mock(kind=kind, by="agent", supporters=[], premises=[], action=None, rule=None)
        decision.rules_passed = passed
        return {check.name: check.detail for check in why._checks(decision, policy)}

    assert list(described("drain_host")) == ["hold_down", "host_budget"]
    assert list(described("undrain_host")) == ["hold_down"]
    assert list(described("throttle_tenant")) == ["hold_down", "throttle_budget"]
    assert "at most 25% of the fleet" in described("throttle_tenant")["throttle_budget"]
