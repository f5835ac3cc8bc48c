"""A cluster of 0.4.0 that was killed in mid-action opens whole. See `freeze_0_4_0_killed.py`."""

import shutil
import subprocess
import sys

import pytest

from tests.cluster import Cluster, samples
from tests.formats.fixtures import at_its_ports, expected, later_target, rewrite, started
from tests.formats.freeze_0_4_0_killed import errors
from tests.formats.full_disk import start_with_no_room_for_seals
from tests.programs import eventually


@pytest.fixture
def folder(tmp_path):
    with at_its_ports("0.4.0-killed", tmp_path) as unpacked:
        yield unpacked


def action(cluster, kind, subject):
    return cluster.json("GET", f"/v1/actions/{cluster.decided(kind, subject)['action']['id']}")


def request(cluster, kind, subject):
    body = {
        "key": f"new {kind} {subject}",
        "kind": kind,
        "target": subject,
        "prefix": cluster.status()["head"],
    }
    return cluster.json("POST", "/v1/actions", body)


def test_it_opens_whole_and_no_action_runs_twice(folder):
    told = expected(folder)
    shutil.rmtree(folder / "data/n2/gate")
    with later_target(told) as actuator:
        rewrite(folder, actuator=actuator.url.replace("//", "//agent:hunter2@"))
        with started(folder) as cluster:
            check_the_past(cluster, told)
            check_what_stands(cluster, told)
            check_that_it_goes_on(cluster)
            executed = [body for path, body in actuator.calls if path == "/execute"]
            again = [
                (b["target"], b["attempt"])
                for b in executed
                if b["id"] in {c["id"] for c in told["executed"]}
            ]
            assert again == [("h80", 2)]
            assert not {"h1", "h10", "h15", "h30", "h40", "s20", "s24", "s54"} & {
                b["target"] for b in executed
            }
            assert b"hunter2" not in cluster.ask("GET", "/v1/settings")[1]
            assert cluster.ask("GET", "/v1/decisions", on="n2")[1].startswith(told["decisions"].encode())
            eventually(lambda: not list(folder.glob("data/*/*/checkpoint")), "0.4.0's files to go")


def check_the_past(cluster, told):
    assert cluster.ask("GET", "/v1/decisions")[1].startswith(told["decisions"].encode())
    log = cluster.lines("/v1/log?limit=100000")
    assert [entry for entry in log if entry["type"] == "event"] == told["events"]
    assert {"connect", "configure", "report", "retract"} <= {entry["type"] for entry in log}
    for was in told["actions"]:
        if was["target"] not in ("h70", "h80", "s44"):  # The last one's approval expires as the fixture ages.
            now = cluster.json("GET", f"/v1/actions/{was['id']}")
            assert {field: now[field] for field in was} == was
    why = cluster.json("GET", f"/v1/decisions/{cluster.decided('drain_host', 'h10')['number']}/why")
    assert sum(vote["counted"] for vote in why["votes"]) >= 2
    assert [sample["value"] for sample in why["evidence"][0]["series"][0]["samples"]] == [50] * 3
    assert {one["signal"] for one in cluster.json("GET", "/v1/retractions")} == {"burn_in", "hw_errors"}
    words = "policy", "test", cluster.folder / "policy.yaml", "-c", cluster.folder, "--last", "1e9"
    subprocess.run([sys.executable, "-m", "galewatch", *words], check=True, capture_output=True)


def check_what_stands(cluster, told):
    seen = cluster.json("GET", "/v1/overview", token=told["token"])
    controls = seen["controls"]
    holds = {(hold["target"], hold.get("kind")): hold["author"] for hold in controls["holds"]}
    holds.pop(("s44", "rollback_deploy"), None)
    assert holds.keys() == {("h1", None), ("t1", None), ("h30", "drain_host"), ("s54", "rollback_deploy")}
    assert (holds["h1", None], holds["h30", "drain_host"], controls["stop"]) == ("ana", "admin", None)
    modes = {kind: its["mode"] for kind, its in controls["modes"].items() if its["mode"] != "live"}
    assert modes == {"unthrottle_tenant": "shadow", "rollback_deploy": "approve"}
    assert {"h5", "h10", "t2"} <= {force["target"] for force in seen["in_force"]}
    pages = " ".join(page["summary"] for page in seen["pages"])
    for words in (
        "Approve rollback_deploy of s44",
        "drain_host of h60 ran",
        "rules.attempts.per_s",
        "version of s55",
    ):
        assert words in pages
    assert cluster.json("POST", "/v1/actions", told["request"]) == cluster.decided("drain_host", "h5")
    assert request(cluster, "drain_host", "h40")["rule"] == "attempts"


def check_that_it_goes_on(cluster):
    assert [cluster.ended(cluster.decided("drain_host", host)) for host in ("h70", "h80")] == ["done"] * 2
    cluster.json("POST", "/v1/mode", {"kind": "rollback_deploy", "mode": "live"})

    cluster.send([event for service in ("s20", "s24", "s25", "s54") for event in errors(service, 1)])
    cluster.send([event for host in ("h15", "h30", "h50") for event in samples("hw_errors", 50, host=host)])
    assert cluster.decided("rollback_deploy", "s25")["action"]["params"] == {"from": "v2", "to": "v1"}
    assert cluster.decided("rollback_deploy", "s24", "no_action")["reason"] == "the old version is no better"
    assert cluster.ended(cluster.decided("drain_host", "h50")) == "done"

    # Old evidence can be taken back, and an inherited veto waits for a person.
    cluster.json("POST", "/v1/retractions", {"signal": "burn_in", "host": "h92", "first": 1})
    cluster.send(samples("hw_errors", 0, host="h30"))
    (veto,) = (hold for hold in cluster.json("GET", "/v1/controls")["holds"] if hold["target"] == "h30")
    assert veto["until"] == "person"
    cluster.json("POST", "/v1/release", {name: veto[name] for name in ("target", "kind", "prefix")})
    assert b"h30" not in cluster.ask("GET", "/v1/controls")[1]


def test_files_that_disagree_start_it_stopped_and_no_claim_is_settled(folder):
    told = expected(folder)
    with later_target(told) as usual, later_target(told) as other:
        rewrite(folder, actuator=usual.url)
        own = shutil.copytree(folder, folder.with_name("own"))
        rewrite(own, actuator=other.url)
        with started(folder, {"n1": None, "n2": None, "n3": own, "n4": None, "n5": None}) as cluster:
            assert f"n3 has {other.url}" in cluster.json("GET", "/v1/controls")["stop"]["reason"]
            cluster.json("POST", "/v1/resume")
            cluster.send(samples("hw_errors", 50, host="h35"))
            assert cluster.ended(cluster.decided("drain_host", "h35")) == "done"
            claimed = action(cluster, "drain_host", "h70")
            assert claimed["state"] == "unknown"
            cluster.json("POST", f"/v1/actions/{claimed['id']}/resolve", {"state": "done"})
            old = {call["id"] for call in told["executed"]}
            assert [body for _, body in usual.calls + other.calls if body["id"] in old] == []


def test_any_three_finish_a_conversion_that_was_cut_short_and_lose_no_stop(folder):
    told, cluster = expected(folder), Cluster(folder)
    rewrite(folder, actuator=None)
    try:
        for name in cluster.names:
            start_with_no_room_for_seals(cluster, name)
        output = folder.with_name("n1.log")
        eventually(lambda: "No space left" in output.read_text(), "a failure")
        words = "stop", "--local", "-c", folder
        subprocess.run([sys.executable, "-m", "galewatch", *words], check=True, capture_output=True)
    finally:
        for name in cluster.running:
            cluster.kill(name)
    assert len(list(folder.glob("data/*/gate/checkpoint"))) == 5
    with started(folder, dict.fromkeys(["n1", "n4", "n5"])) as cluster:
        assert cluster.json("GET", "/v1/controls")["stop"]
        cluster.start("n2")  # It finds the seal there, and only copies it.
        cluster.wait_ready()
        for name in cluster.running:
            assert cluster.ask("GET", "/v1/decisions", on=name)[1].startswith(told["decisions"].encode())
