"""Changing the policy and the inventory of a running cluster."""

import asyncio
import json
import re
from pathlib import Path

import pytest

from galewatch.policy.parse import default_policy_text
from tests.cluster import QUICK, Cluster, samples, small_inventory
from tests.operations.stage import faulty, galewatch, ok
from tests.programs import eventually

DEFAULT = default_policy_text().decode()
WITH_FANS = (
    DEFAULT.replace("signals:\n", "signals:\n  fan_rpm: {of: host}\n")
    .replace(
        "conditions:\n",
        "conditions:\n  stalled: {signal: fan_rpm, fires: {below: 100}, clears: {above: 900}}\n",
    )
    .replace(
        "actions:\n",
        "actions:\n  replace_fan: {target: host, when: [{condition: stalled, is: firing}],"
        " params: {fans: {value: 1}}}\n",
    )
)


@pytest.fixture
def file(tmp_path):
    def write(text):
        (tmp_path / "file").write_text(text if isinstance(text, str) else json.dumps(text))
        return tmp_path / "file"

    return write


def version(cluster):
    return cluster.json("GET", "/v1/policy")["version"]


def test_a_file_is_checked_without_a_cluster(file):
    assert "is valid" in ok(None, "policy", "check", file(ok(None, "policy", "show", "--default")))
    wrong = galewatch(None, "policy", "check", file(DEFAULT.replace("signal: hw_errors", "signal: hw")))
    assert (wrong.code, "conditions.host_faulty.signal" in wrong.err) == (2, True)
    assert (
        "'t9' is not listed"
        in galewatch(
            None,
            "inventory",
            "check",
            file(json.dumps(small_inventory()).replace('"tenant": "t3"', '"tenant": "t9"')),
        ).err
    )


def test_the_manual_s_and_the_examples_files_are_valid(file):
    root = Path(__file__).parents[2]
    manual = (root / "docs/policy.md").read_text()
    ok(None, "policy", "check", file(re.search(r"```yaml\n(.*?)```", manual, re.DOTALL)[1]))
    manual = (root / "docs/inventory.md").read_text()
    ok(None, "inventory", "check", file(re.search(r"```json\n(.*?)```", manual, re.DOTALL)[1]))
    ok(None, "policy", "check", root / "examples/nab/policy.yaml")


def test_a_difference_is_by_meaning(cluster, file):
    assert ok(cluster, "policy", "diff", file("# A comment.\n" + DEFAULT)) == "No difference.\n"
    edited = DEFAULT.replace("above: 10}", "above: 20}").replace("  last_host:", "  # last_host:")
    assert ok(cluster, "policy", "diff", file(edited)).splitlines() == [
        '- rules.last_host: {"type": "keep", "action": "drain_host", "hosts": 1}',
        "~ conditions.host_faulty.fires.above: 10.0 -> 20.0",
        "0 added, 1 removed, 1 changed.",
    ]


def test_a_policy_is_tried_on_stored_evidence_and_then_applied(cluster, target, file):
    cluster.send(samples("fan_rpm", 0, host="h100") + samples("hw_errors", 15, host="h105") + faulty("h110"))
    before, candidate = version(cluster), file(WITH_FANS.replace("above: 10}", "above: 20}"))
    found = json.loads(ok(cluster, "policy", "test", candidate, "--json"))
    assert found["differences"] == [
        {"kind": "drain_host", "target": "h105", "current": 1, "candidate": 0},
        {"kind": "replace_fan", "target": "h100", "current": 0, "candidate": 1},
    ]
    assert ("h110", "act") in [(decision["subject"], decision["outcome"]) for decision in found["decisions"]]
    assert "Targets treated differently: 2" in ok(cluster, "policy", "test", candidate, "--last", "15m")
    assert galewatch(cluster, "policy", "apply", file(WITH_FANS), typed="n\n").code == 1
    assert (version(cluster), target.kinds("h100")) == (before, [])

    said = ok(cluster, "policy", "apply", file(WITH_FANS), typed="y\n")
    try:
        assert f"version {before + 1}" in said and "replace_fan is in shadow mode" in said
        assert ok(cluster, "policy", "show") == WITH_FANS
        cluster.send(samples("fan_rpm", 0, host="h101"))
        assert cluster.ended(cluster.decided("replace_fan", "h101")) == "shadow"
        assert target.kinds("h101") == []
        ok(cluster, "mode", "replace_fan", "live")
        assert eventually(lambda: target.kinds("h101"), "the real one") == ["replace_fan"]
        own = json.loads(ok(cluster, "act", "replace_fan", "h102", "--param", "fans=2", "--json"))
        assert (own["action"]["params"], cluster.ended(own)) == ({"fans": 2}, "done")
        assert "is a number" in galewatch(cluster, "act", "replace_fan", "h103", "--param", "fans=all").err
        assert "h110" in [force["target"] for force in cluster.json("GET", "/v1/overview")["in_force"]]
        refused = galewatch(cluster, "policy", "apply", file(DEFAULT), "--yes")
        assert "replace_fan is in force on the host h101" in refused.err
    finally:
        cluster.send(samples("fan_rpm", 1000, host="h101"))
        eventually(
            lambda: all(
                one["kind"] != "replace_fan" for one in cluster.json("GET", "/v1/overview")["in_force"]
            ),
            "the fan's symptom to go",
        )
        ok(cluster, "policy", "apply", file(DEFAULT), "--yes")


def test_an_edit_may_keep_a_name_that_would_be_refused_as_a_new_one(tmp_path, file):
    def declaring(*names):
        return DEFAULT.replace(
            "signals:\n", "signals:\n" + "".join(f"  {one}: {{of: host}}\n" for one in names)
        )

    old = Cluster(tmp_path / "cluster")
    asyncio.run(old.init(small_inventory(), None, QUICK, []))
    for written in tmp_path.rglob("policy.yaml"):
        written.write_text(declaring("crc_total"))  # As the `init` of 0.7.0 would have.
    try:
        asyncio.run(old.start_all())
        for command in ["diff"], ["test"], ["apply", "--yes"]:
            refused = galewatch(old, "policy", *command, file(declaring("crc_total", "ecc_total")))
            assert "signals.ecc_total" in refused.err
            ok(old, "policy", *command, file(declaring("crc_total", "ecc")))
        assert (
            old.ask("PUT", f"/v1/policy?replaces={version(old)}", declaring("ecc_total").encode())[0] == 400
        )
    finally:
        for name in old.running:
            old.kill(name)


def test_a_replay_can_start_late_in_the_log(cluster, file):
    stored = cluster.send(faulty("h120"))
    found = json.loads(ok(cluster, "policy", "test", file(DEFAULT), "--last", 1, "--json"))
    ends = found["window"]["first"], found["window"]["last"]
    times = [cluster.lines(f"/v1/log?from={at}&limit=1")[0]["time"] for at in ends]
    before = cluster.lines(f"/v1/log?from={found['window']['first'] - 1}&limit=1")[0]["time"]
    assert before < times[1] - 1 <= times[0]
    assert (found["window"]["last"] >= stored["first"], found["differences"]) == (True, [])


def test_an_inventory_grows_while_running(cluster, file):
    grown = small_inventory(300)
    grown["hosts"] += [{"id": "new", "rack": "r-new"}, {"id": "t1", "rack": "r-new"}]
    assert '+ hosts.new: {"rack": "r-new"}' in ok(cluster, "inventory", "apply", file(grown), "--yes")
    assert json.loads(ok(cluster, "inventory", "show")) == grown
    cluster.send(faulty("new"))
    assert cluster.ended(cluster.decided("drain_host", "new")) == "done"
    assert "names a host and a tenant" in galewatch(cluster, "hold", "t1").err
    assert "The tenant t1" in ok(cluster, "hold", "t1", "--of", "tenant")
    ok(cluster, "release", "t1", "--of", "tenant")
    now = version(cluster)
    assert cluster.json("PUT", f"/v1/inventory?replaces={now - 1}", grown) == {
        "version": now,
        "changed": False,
    }
    grown["hosts"].pop()  # Other files share this cluster, and mean the tenant by `t1`.
    ok(cluster, "inventory", "apply", file(grown), "--yes")


def test_a_wrong_or_outdated_replacement_changes_nothing(cluster):
    now = version(cluster)
    for query, text, status, cause in (
        (f"?replaces={now}", "format: 1\nsignals: [", 400, "line 2"),
        (f"?replaces={now + 1}", WITH_FANS, 409, f"now at version {now}"),
        ("", WITH_FANS, 400, "replaces"),
    ):
        answer = cluster.ask("PUT", f"/v1/policy{query}", text.encode())
        assert (answer[0], cause in answer[1].decode()) == (status, True), answer
    assert version(cluster) == now


def test_what_a_repeated_key_or_a_respelt_number_would_change_is_refused(cluster):
    before = version(cluster)
    patch = b'{"hosts": [{"id": "twice", "rack": "r0", "protected": true, "protected": false}]}'
    policy = WITH_FANS.replace("{value: 1}", "{value: 1.10}").encode()
    for method, path, body, cause in (
        ("PATCH", "/v1/inventory", patch, b"twice"),
        ("POST", "/v1/hold", b'{"target": "h1", "target": "h2"}', b"twice"),
        ("PUT", f"/v1/policy?replaces={before}", policy, b"1.10 is ambiguous"),
    ):
        status, answer = cluster.ask(method, path, body)
        assert (status, cause in answer) == (400, True), answer
    assert version(cluster) == before


def test_the_log_can_be_read_without_its_events(cluster):
    first = cluster.send(samples("hw_errors", 0, 5, host="h0"))["first"]
    start = max(1, first - 1000)
    span = f"/v1/log?from={start}&limit={first + 3 - start}"
    whole, inventory_summary = cluster.lines(span), cluster.lines(f"{span}&events=0")
    assert (
        inventory_summary[-1]["type"] == "events"
        and inventory_summary[-1]["position"] + inventory_summary[-1]["count"] == first + 3
    )
    assert [line for line in inventory_summary if line["type"] != "events"] == [
        line for line in whole if line["type"] != "event"
    ]
    runs = (line for line in inventory_summary if line["type"] == "events")
    assert [(run["position"] + nth, run["time"]) for run in runs for nth in range(run["count"])] == [
        (line["position"], line["time"]) for line in whole if line["type"] == "event"
    ]
