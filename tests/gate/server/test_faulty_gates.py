"""Real gates that raise, crash or compute something else, on a record that the test plants."""

import shutil
import time

import pytest

from tests.cluster import samples
from tests.gate.rig import policy_with
from tests.gate.server.conftest import ALL, await_seal, decide, gate_of, order, stopped
from tests.programs import eventually


def resume(cluster):
    cluster.json("POST", "/v1/resume", {"prefix": cluster.json("GET", "/v1/head")["position"]})


def is_stopped(cluster, on=None):
    return bool(cluster.json("GET", "/v1/controls", on=on)["stop"])


def called(cluster):
    return [call["target"] for call in cluster.target.executed]


def test_a_gate_alone_releases_nothing(cluster):
    wanted, before = order(cluster, "h1"), gate_of(cluster, "n1")["decisions"]
    with cluster.paused("gate", *ALL[1:]):
        assert cluster.http("POST", "/v1/actions", wanted, on="n1")[0] == 503
        assert cluster.http("GET", "/v1/decisions", on="n1")[0] == 503
        assert gate_of(cluster, "n1")["decisions"] == before
        assert "h1" not in called(cluster)
    with cluster.paused("gate", *ALL[2:]):
        assert cluster.ended(cluster.decided("drain_host", "h1")) == "done"


def test_a_gate_that_decides_something_else_shows_nobody_and_starts_over(cluster):
    await_seal(cluster)  # The archive keeps the first, so that a later test replays all these records.
    decision = decide(cluster, "h21", "plant:misread:n2:", on="n2")
    assert decision["subject"] == "h21"
    assert cluster.ended(decision) == "done"
    await_seal(cluster)
    assert "disagrees with its peers" in (cluster.plants / "n2.log").read_text()
    assert cluster.decisions(on="n1") == cluster.decisions(on="n2")
    assert "h22" not in called(cluster)


def test_a_gate_that_keeps_disagreeing_is_a_trouble(cluster):
    for _ in range(3):
        decide(cluster, "h21", "plant:misread:n5:")
        await_seal(cluster)
    assert [trouble["key"] for trouble in gate_of(cluster, "n5")["troubles"]] == ["gate_diverges"]
    assert not gate_of(cluster, "n4")["troubles"]


def test_a_record_that_only_one_gate_fails_on_takes_effect_and_that_gate_goes_on_from_a_seal(cluster):
    decision = decide(cluster, "h11", "plant:raise:n2:")
    await_seal(cluster)
    assert decision in cluster.decisions(on="n2")
    assert not is_stopped(cluster)


@pytest.mark.parametrize(
    ("how", "host", "later"), [("raise", "h30", "h35"), ("crash", "h31", "h16"), ("spin", "h32", "h6")]
)
def test_a_record_that_every_gate_fails_on_is_set_aside_and_stops_actions_until_a_person_resumes(
    cluster, how, host, later
):
    before = cluster.decisions()
    status, text = cluster.http("POST", "/v1/actions", order(cluster, host, f"plant:{how}:{','.join(ALL)}:"))
    assert status == 503 or (status == 400 and b"set aside" in text)
    eventually(lambda: is_stopped(cluster), "the stop")
    cluster.wait_ready()
    assert any("set aside" in page["summary"] for page in cluster.json("GET", "/v1/overview")["pages"])
    assert cluster.decisions() == before

    with stopped(cluster, "n3"):
        shutil.rmtree(cluster.folder / "data/n3")
    assert is_stopped(cluster, on="n3")

    resume(cluster)
    cluster.send(samples("hw_errors", 50, host=later))
    assert cluster.ended(cluster.decided("drain_host", later)) == "done"
    assert host not in called(cluster)


def test_gates_that_fail_at_every_step_halt_until_a_person_puts_the_policy_back(cluster):
    def put(policy):
        version = cluster.json("GET", "/v1/policy")["version"]
        cluster.json("PUT", f"/v1/policy?replaces={version}", policy)

    def is_halted():
        status, text = cluster.http("GET", "/v1/controls")
        return status == 200 and b"keep failing" in text

    put(policy_with(signals=["undecidable: {of: host}"]))
    cluster.send(samples("quota_used", 2, tenant="t1"))
    eventually(is_halted, "the gates to halt")
    cluster.wait_ready()
    assert any("keep failing" in page["summary"] for page in cluster.json("GET", "/v1/overview")["pages"])
    put(policy_with())
    resume(cluster)
    assert cluster.ended(cluster.decided("throttle_tenant", "t1")) == "done"


def test_gates_that_replay_from_an_older_seal_pass_over_the_same_records(cluster):
    """n2 and n5 go wrong on the earlier tests' records again. The other three are enough for a seal."""
    before = cluster.decisions()
    with stopped(cluster, *ALL):
        for name in ALL:
            shutil.rmtree(cluster.folder / "data" / name / "seals")
    assert cluster.decisions()[: len(before)] == before
    assert not is_stopped(cluster)


def test_a_look_alike_in_a_batch_that_is_set_aside_holds_its_action_back_after_the_resume(cluster):
    event = {"ts": time.time(), "signal": "burn_in", "host": "h38", "value": 1}
    cluster.json("POST", "/v1/events?producer=poison&seq=1", event)
    eventually(lambda: is_stopped(cluster), "the stop")
    cluster.wait_ready()
    resume(cluster)
    cluster.send(samples("hw_errors", 50, host="h38"))
    assert cluster.decided("drain_host", "h38", "no_action")["rule"] == "unless"
    assert "h38" not in called(cluster)
