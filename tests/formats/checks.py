"""What a cluster that has opened a fixture must answer. `freeze_0_5_0.py` tells what it had done."""

import json
import struct
import time

from galewatch.gate.state.controls import UNAPPROVED
from galewatch.policy.parse import parse_accepted_policy
from tests.cluster import samples
from tests.formats.freeze_0_5_0 import digest, errors, whole_log

UNDER_WAY = {"h70": "done", "h80": "cancelled"}
"""How the drains end that were under way at a kill."""


def includes(now, was):
    """A later release may add fields to an answer."""
    if isinstance(was, dict):
        return isinstance(now, dict) and all(key in now and includes(now[key], was[key]) for key in was)
    if isinstance(was, list):
        return isinstance(now, list) and len(now) == len(was) and all(map(includes, now, was))
    return now == was


def check_filters(cluster, decisions):
    """`decisions` are all that the release had made."""
    old = f"/v1/decisions?limit=100000&before={len(decisions) + 1}"
    for name, field in ("target", "subject"), ("kind", "kind"), ("outcome", "outcome"):
        for value in decisions[0][field], decisions[-1][field]:
            assert cluster.lines(f"{old}&{name}={value}") == [one for one in decisions if one[field] == value]
    listed = cluster.lines(f"{old}&actions=1")
    assert [bool(one["action_state"]) for one in listed] == [bool(one["action"]) for one in decisions]
    drained = sum((one["kind"], one["action_state"]) == ("drain_host", "done") for one in listed)
    assert cluster.json("GET", "/v1/outcomes")["kinds"]["drain_host"]["done"] >= drained > 0


def check_the_past(cluster, told):
    check_what_every_release_answers(cluster, told)
    check_filters(cluster, [json.loads(line) for line in told["decisions"].splitlines()])


def may_be_judged_later(action, told):
    """An open outcome is judged once the cluster has run on, but never for an undo or a person's action."""
    if action.get("outcome", "not kept") is not None or action["by"] != "agent":
        return False
    kind = parse_accepted_policy(told["policy"]["text"].encode()).actions.get(action["kind"])
    return not (kind and kind.undoes)


def check_what_every_release_answers(cluster, told):
    for name in cluster.running:
        assert cluster.ask("GET", "/v1/decisions?limit=100000", on=name)[1].startswith(
            told["decisions"].encode()
        )
    assert digest(whole_log(cluster, told["head"])) == told["log"]
    for was in told["actions"]:
        now = cluster.json("GET", f"/v1/actions/{was['id']}")
        if was["finished"]:
            if may_be_judged_later(was, told):
                now["outcome"] = None
            assert includes(now, was), (now, was)
        elif was["target"] == "h60":
            assert (now["state"], now["note"]) == ("unknown", was["note"])
    why = cluster.json("GET", f"/v1/decisions/{cluster.decided('drain_host', 'h10')['number']}/why")
    assert sum(vote["counted"] for vote in why["votes"]) >= 2
    assert [sample["value"] for sample in why["evidence"][0]["series"][0]["samples"]] == [50] * 3
    policy = cluster.json("GET", "/v1/policy")
    assert (policy["version"], policy["text"]) == (told["policy"]["version"], told["policy"]["text"])
    for route in "inventory", "settings", "retractions":
        answer = cluster.json("GET", f"/v1/{route}")
        assert includes(answer, told[route]), (answer, told[route])


def as_inherited(hold):
    """No release before 0.10.0 noted what had left under a veto, so only a person ends one of theirs."""
    is_kept_for_a_person = hold.get("until") == "recovery" and hold.get("reason") != UNAPPROVED
    return hold | {"until": "person"} if is_kept_for_a_person else hold


def check_what_stands(cluster, told, release=None, is_recovered=False):
    """A recovery raises each hold's prefix, so that no order from before it lifts one."""
    seen, was = cluster.json("GET", "/v1/overview"), told["overview"]
    holds = [hold for hold in seen["controls"]["holds"] if hold["target"] != "s44"]
    held = [hold if release == "0.10.0" else as_inherited(hold) for hold in told["controls"]["holds"]]
    if is_recovered:
        held = [{name: value for name, value in hold.items() if name != "prefix"} for hold in held]
    holds, held = (sorted(some, key=lambda hold: hold["target"] or "") for some in (holds, held))
    assert includes(holds, held), holds
    assert includes(seen["controls"]["modes"], told["controls"]["modes"])
    assert {one["target"] for one in was["in_force"]} <= {one["target"] for one in seen["in_force"]}
    pages = " ".join(page["summary"] for page in seen["pages"])
    assert "drain_host of h60 ran" in pages and "throttle_tenant of t3 is blocked" in pages, pages


def check_tokens(cluster, told, release=None):
    """What a release before 0.10.0 called `operate` is now `admin`, and may still manage tokens."""
    operate, admin = ("operate", None) if release == "0.10.0" else ("admin", told["secrets"]["ana"])
    renamed = [
        token | {"roles": [operate if role == "operate" else role for role in token["roles"]]}
        for token in told["tokens"]
    ]
    listed = cluster.json("GET", "/v1/tokens", token=admin)
    assert includes(listed, renamed), listed
    answers = {name: cluster.ask("GET", "/v1/head", token=one)[0] for name, one in told["secrets"].items()}
    assert answers == {"ana": 200, "bob": 401, "sender": 403}


def check_repeats(cluster, told):
    """Whatever a client sends again gets the answer that the release gave."""
    assert cluster.json("POST", "/v1/actions", told["request"]) == cluster.decided("drain_host", "h5")
    for method, (path, body, answer) in ("POST", told["batch"]), ("PATCH", told["patch"]):
        assert includes(cluster.json(method, path, body), answer)


def check_series_numbers(cluster, told):
    """c0 has the series that a0 once had."""

    def send(letter):
        row = struct.pack("<ddQ", time.time(), 0, told["series"][letter][1][0])
        headers = {"Content-Type": "application/vnd.galewatch.columns.v2"}
        return cluster.ask("POST", "/v1/events", row, headers=headers)

    head = cluster.status()["head"]
    assert (send("a")[0], send("c")[0]) == (409, 200)
    events = [one["event"] for one in cluster.lines(f"/v1/log?from={head + 1}") if "event" in one]
    assert [one["host"] for one in events if one["signal"] != "celsius"] == ["c0"]  # That one is a query's.


def check_that_it_goes_on(cluster, told, target):
    """Budgets are still spent, facts and deploys are known, and no action runs twice.

    The target never saw h80's call. That action's deadline has long passed, so it is never sent again, and
    only a new decision drains h80.
    """
    before = {call["id"]: call["target"] for call in told["executed"]}
    for host in set(UNDER_WAY) & set(before.values()):
        assert cluster.ended(cluster.decided("drain_host", host)) == UNDER_WAY[host]
    head = cluster.status()["head"]
    for kind, subject, rule in ("drain_host", "h40", "attempts"), ("drain_host", "h16", "rack_budget"):
        request = {"key": f"new {subject}", "kind": kind, "target": subject, "prefix": head}
        assert cluster.json("POST", "/v1/actions", request)["rule"] == rule

    cluster.json("POST", "/v1/hold", {"target": "s44"})  # Its approval may or may not have expired.
    cluster.json("POST", "/v1/mode", {"kind": "rollback_deploy", "mode": "live"})
    cluster.send([event for service in ("s20", "s24", "s25", "s54") for event in errors(service, 1)])
    faulty = "h1", "h15", "h18", "h30", "c1"
    cluster.send([event for host in faulty for event in samples("hw_errors", 50, host=host)])
    cluster.send(samples("quota_used", 2, tenant="t3"))
    rollback = cluster.decided("rollback_deploy", "s25")
    assert (rollback["action"]["params"], cluster.ended(rollback)) == ({"from": "v2", "to": "v1"}, "done")
    assert cluster.decided("rollback_deploy", "s24", "no_action")["reason"] == "the old version is no better"
    assert cluster.decided("drain_host", "c1", "no_action")["reason"] == "the host is under test"
    # A drain from before the upgrade is undone, which lets the one that waited for its budget go ahead.
    cluster.send(samples("hw_errors", 0, host="h10"))
    assert cluster.ended(cluster.decided("undrain_host", "h10")) == "done"
    assert cluster.ended(cluster.decided("drain_host", "h18")) == "done"

    executed = [body for path, body in target.calls if path == "/execute"]
    assert [body for body in executed if body["id"] in before] == []
    assert {body["target"] for body in executed} - {"h80"} == {"s25", "h10", "h18"}
