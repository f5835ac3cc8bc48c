"""Settings and pages in a running cluster."""

import json
import time

import pytest
import yaml

from tests.cluster import running_cluster, small_inventory, webhook
from tests.executor.receiver import running_receiver
from tests.monitoring import alertmanager, fetch
from tests.operations.stage import galewatch, ok, running_target
from tests.programs import eventually, free_port


@pytest.fixture(scope="module")
def pager():
    with running_receiver() as receiver:
        yield receiver


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, pager):
    """It has no actuator at first. Each test sets its own, and has its own rack."""
    extra = ["--pager", pager.url.replace("//", "//ann:first-password@")]
    with running_cluster(
        tmp_path_factory.mktemp("executor"), inventory=small_inventory(100), extra=extra
    ) as running:
        yield running


def drain(cluster, host):
    return json.loads(ok(cluster, "act", "drain_host", host, "--json"))


def test_a_running_attempt_stays_with_its_actuator_when_the_setting_moves(cluster):
    with running_target() as old, webhook() as new:
        ok(cluster, "settings", "set", "actuator", old.url)
        old.stalls.add("h0")
        running = drain(cluster, "h0")
        eventually(lambda: old.effects, "the first drain to start")
        ok(cluster, "settings", "set", "actuator", new.url, "-m", "moved")
        assert cluster.ended(drain(cluster, "h10")) == "done"
        # The call still hangs, so only a settle can end it.
        assert cluster.ended(running) == "done"
    assert [[call["target"] for call in calls] for calls in (old.effects, new.executed)] == [["h0"], ["h10"]]
    shown = json.loads(ok(cluster, "settings", "show", "--json"))["actuator"]
    assert shown == {"value": new.url, "author": "admin", "reason": "moved"}


def test_no_password_reaches_the_log_or_any_answer(cluster):
    with webhook() as target:
        url = target.url.replace("//", "//ann:second-password@")
        said = ok(cluster, "settings", "set", "actuator", "-", typed=url + "\n")
        assert cluster.ended(drain(cluster, "h20")) == "done"
    said += ok(cluster, "settings", "show") + ok(cluster, "status", "--json")
    said += json.dumps(cluster.lines("/v1/log?limit=100000")) + (cluster.folder / "cluster.json").read_text()
    said += "".join(path.read_text() for path in cluster.folder.parent.glob("*.log"))
    assert target.url in said and "-password" not in said
    assert url + "\n" in [path.read_text() for path in (cluster.folder / "secrets").iterdir()]


def test_a_target_that_nobody_reaches_pages_once_and_its_work_waits(cluster, pager):
    def troubles():
        return [page for page in pager.taken if page["key"].startswith("trouble actuator")]

    nowhere = f"http://127.0.0.1:{free_port()}"
    ok(cluster, "settings", "set", "actuator", nowhere)
    waiting = drain(cluster, "h30")
    assert f"cannot connect to {nowhere}" in eventually(troubles, "a page")[0]["summary"]
    with webhook() as target:
        ok(cluster, "settings", "set", "actuator", target.url)
        assert cluster.ended(waiting) == "done"
    assert [page["details"]["machines"] for page in troubles()] == [", ".join(cluster.names)]


def test_a_refused_page_holds_up_no_other(cluster, pager):
    def choosy(page):
        offered.append(page)
        return 400 if "h40" in page["summary"] else 200, {}

    offered, pager.answer = [], choosy
    with running_target() as target:
        target.loses |= {"h40", "h50"}
        ok(cluster, "settings", "set", "actuator", target.url)
        lost = [drain(cluster, "h40")]
        eventually(lambda: any("h40" in page["summary"] for page in offered), "the first page")
        lost.append(drain(cluster, "h50"))
        eventually(lambda: any("h50" in page["summary"] for page in pager.taken), "the second page")
        pager.answer = lambda _: (200, {})
        eventually(lambda: any("h40" in page["summary"] for page in pager.taken), "the first page again")
        for decision in lost:
            ok(cluster, "resolve", decision["action"]["id"], "done")


def test_only_an_abort_is_sent_past_a_stop_that_the_gates_have_yet_to_apply(cluster):
    def others():
        return sum("abort" not in call for call in target.taken)

    def slow(call):
        return 202 if "kind" in call else 200, {"state": "failed" if "abort" in call else "running"}

    with running_receiver() as target:
        target.answer = slow
        ok(cluster, "settings", "set", "actuator", target.url)
        running = drain(cluster, "h70")
        eventually(lambda: len(target.taken) > 1, "a settle")
        with cluster.paused("gate", *cluster.running):
            cluster.json("POST", "/v1/stop")
            before = others()
            time.sleep(4)  # It would settle once a second.
            eventually(lambda: any("abort" in call for call in target.taken), "an abort")
            assert others() <= before + 1  # One call may have been on its way.
        assert cluster.ended(running) == "failed"
    assert target.taken[-1]["abort"] == "admin stopped all actions"
    ok(cluster, "resume")


@pytest.mark.parametrize(("status", "host", "state"), [(307, "h80", "unknown"), (503, "h90", "claimed")])
def test_a_person_can_end_an_action_whose_target_gives_only_odd_answers(cluster, status, host, state):
    def shown():
        found = cluster.json("GET", f"/v1/actions/{action}")
        return found["state"], found["note"]

    with running_receiver() as target:
        target.answer = lambda _: (status, "try later")
        ok(cluster, "settings", "set", "actuator", target.url)
        action = drain(cluster, host)["action"]["id"]
        eventually(lambda: shown() == (state, f'the target answered {status}: "try later"'), "its words")
        ok(cluster, "cancel", action)
        assert "failed" in ok(cluster, "resolve", action, "failed")


def test_the_reasoner_and_the_archive_are_set_and_the_unedited_file_is_not_blamed(cluster, tmp_path):
    assert '"seed":7' in ok(cluster, "settings", "set", "reasoner", '{"median_s": 0.05, "seed": 7}')
    ok(cluster, "settings", "set", "archive", tmp_path)
    assert cluster.json("GET", "/v1/settings", on="n5")["archive"]["value"] == str(tmp_path)
    cluster.wait_ready()
    assert "settings set reasoner" not in ok(cluster, "status")
    ok(cluster, "settings", "unset", "archive")


def test_a_standing_page_reaches_a_new_alertmanager_and_is_resolved_there(cluster, pager, tmp_path):
    def alerts():
        return [alert for alert in json.loads(fetch(url)) if alert["labels"]["key"] == f"unknown {action}"]

    silent = {"route": {"receiver": "nobody"}, "receivers": [{"name": "nobody"}]}
    with running_target() as target, alertmanager(tmp_path, silent) as address:
        target.loses.add("h61")
        ok(cluster, "settings", "set", "actuator", target.url)
        action = drain(cluster, "h61")["action"]["id"]
        eventually(lambda: any(action in page["key"] for page in pager.taken), "the page")
        # It has been delivered, so only a repeat can bring it here, as after Alertmanager's restart.
        ok(cluster, "settings", "set", "pager", url := f"http://{address}/api/v2/alerts")
        eventually(alerts, "the alert")
        ok(cluster, "resolve", action, "done")
        eventually(lambda: not alerts(), "its resolution")
        ok(cluster, "settings", "set", "pager", pager.url)


def test_kubernetes_refuses_other_kinds_and_a_missing_token_is_only_a_trouble(cluster, tmp_path):
    (token := tmp_path / "token").write_text("t")
    config = {
        "current-context": "a",
        "contexts": [{"name": "a", "context": {"cluster": "a", "user": "a"}}],
        "clusters": [{"name": "a", "cluster": {"server": f"https://127.0.0.1:{free_port()}"}}],
        "users": [{"name": "a", "user": {"tokenFile": str(token)}}],
    }
    (tmp_path / "config").write_text(json.dumps(config))
    executor = cluster.process("n1", "executor")
    ok(cluster, "settings", "set", "actuator", f"kubernetes://{tmp_path}/config")
    token.unlink()
    eventually(lambda: str(token) in json.dumps(cluster.status("n1")["troubles"]), "the trouble")
    assert cluster.process("n1", "executor") == executor

    in_force = cluster.json("GET", "/v1/policy")
    policy = yaml.safe_load(in_force["text"])
    policy["actions"]["reboot"] = policy["actions"]["drain_host"]
    status, answer = cluster.ask("PUT", f"/v1/policy?replaces={in_force['version']}", policy)
    assert (status, b"cannot do the policy's reboot" in answer) == (400, True)


def test_without_an_actuator_every_action_is_a_shadow(cluster):
    assert "http://" in galewatch(cluster, "settings", "set", "actuator", "nowhere").err
    ok(cluster, "settings", "unset", "actuator")
    assert cluster.ended(drain(cluster, "h60")) == "shadow"
