"""A restraint binds the effect that the person saw, and nobody else's order ends it."""

import pytest

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from tests.gate.incidents.racks import RackRig
from tests.gate.rig import Rig, policy_with

TWINS = policy_with(
    signals=["heat: {of: host}", "lag: {of: instance}"],
    conditions=[
        "hot: {signal: heat, fires: {above: 10}, clears: {below: 1}}",
        "lags: {signal: lag, fires: {above: 10}, clears: {below: 1}}",
    ],
    actions=[
        "evacuate: {target: host, verb: drain_host, when: [{condition: hot, is: firing}]}",
        "cool: {target: host, stays_in_service: true, when: [{condition: hot, is: firing}]}",
        "abort_canary: {target: service, reverts_deploy_within_s: 900, when: [{condition: lags, is:"
        " firing, on_more_than: 0}]}",
    ],
)


def hold(what, **more):
    return records.Hold(**{"of": "host", "target": "", "held": True} | what | more)


@pytest.mark.parametrize("retry", ["held back", "awaits approval"])
@pytest.mark.parametrize(("kind", "signal"), [("drain", "hw_errors"), ("restart", "unit_failed")])
@pytest.mark.parametrize(("state", "times"), [("done", 1), ("failed", 2)])
def test_a_retry_ends_when_its_action_is_resolved_as_done(retry, kind, signal, state, times):
    """Bug 5021."""
    rig = RackRig()
    rig.ail(signal, "a0")
    rig.run_all("failed")
    (first,) = rig.acts
    rig.record(
        hold({"target": "a0"}, kind=kind) if retry == "held back" else records.SetMode(kind, "approve")
    )
    assert not rig.retry(kind, "a0").error
    rig.run_and_settle()
    rig.vote_for_all()
    assert len(rig.live) == (retry == "awaits approval")
    assert not rig.record(records.Resolve(first, state, author="ada")).error
    rig.record(hold({"target": "a0"}, kind=kind, held=False))
    rig.record(records.SetMode(kind, "live"))
    for _ in range(2):
        rig.run_and_settle()
    assert len(rig.taken(kind)) == times


@pytest.mark.parametrize("answers", [["void"], ["unsent"], ["unknown", "void"]], ids=str)
@pytest.mark.parametrize(("kind", "signal"), [("drain", "hw_errors"), ("restart", "unit_failed")])
@pytest.mark.parametrize(("state", "times"), [("done", 1), ("failed", 2)])
def test_a_retry_that_was_claimed_and_never_ran_ends_there_too(answers, kind, signal, state, times):
    """Bug 5480."""
    rig = RackRig()
    rig.ail(signal, "a0")
    rig.run_all("failed")
    (first,) = rig.acts
    assert not rig.retry(kind, "a0").error
    for _ in range(2):
        rig.scrape(4)
    rig.vote_for_all()
    (retry,) = rig.runnable()
    rig.claim(retry)
    for answer in answers[:-1]:
        rig.result(retry, answer)
    assert not rig.record(records.Resolve(first, state, author="ada")).error
    rig.result(retry, answers[-1])
    for _ in range(2):
        rig.run_and_settle()
    assert len(rig.taken(kind)) == times


def cancel(rig):
    assert not rig.record(records.Approve(rig.last_act().id, False, author="ada")).error


def lag(rig, value):
    for host in rig.gate.world.topology["s4"].hosts:
        rig.send("lag", value, value, value, service="s4", host=host)


def test_a_cancelled_rollback_runs_under_no_other_kind_until_the_next_deploy():
    """Bug 5022."""
    rig = Rig(TWINS)
    rig.bad_deploy("s4", "v2")
    rig.vote("rollback_deploy", "s4", params={"from": "v2", "to": "v1"})
    cancel(rig)
    lag(rig, 50)
    assert rig.vote("abort_canary", "s4", params={"from": "v2", "to": "v1"})[-1] == "operator"
    rig.errors("s4", 0, instances=3)
    lag(rig, 0)
    rig.wait(100)
    assert not any(key.startswith("old_veto") for key in rig.pages)
    rig.send("deploy", None, service="s4", text="v3")
    lag(rig, 50)
    rig.wait(0.1)
    assert rig.block_on("abort_canary", "s4") is None


@pytest.mark.parametrize("end", ["release", "recovery"])
def test_a_cancelled_drain_holds_back_another_drain_and_pages(end):
    rig = Rig(TWINS)
    rig.fail("h1")
    rig.vote("drain_host", "h1")
    cancel(rig)
    for _ in range(4):
        rig.wait(20)
        rig.fail("h1")
        rig.send("heat", 50, 50, 50, host="h1")
        assert set(rig.vote("evacuate", "h1")) == {"operator"}
    assert "galewatch release h1 --kind drain_host" in rig.pages["old_veto drain_host"].summary
    assert rig.block_on("cool", "h1") is None
    if end == "release":
        rig.record(records.Hold("host", "h1", False, "drain_host", author="ada"))
    else:
        rig.heal("h1")
    assert rig.vote("evacuate", "h1")[-1] == "act"


def test_an_approval_that_expired_binds_no_other_kind():
    rig = Rig(TWINS)
    rig.record(records.SetMode("drain_host", "approve", 5))
    rig.fail("h1")
    rig.vote("drain_host", "h1")
    rig.wait(6)
    assert rig.block_on("drain_host", "h1").rule == "operator"
    assert rig.block_on("evacuate", "h1") is None


@pytest.mark.parametrize(("host", "error"), [("a0", None), ("a7", "forbidden")])
def test_the_gate_checks_the_scope_of_an_order_whose_gateway_did_not_know_the_target(host, error):
    """Bug 5026."""
    rig, ada = RackRig(), {"author": "ada", "scope": (("team=db",),)}
    rig.ail("hw_errors", host)
    rig.vote_for_all()
    act = rig.last_act()
    rig.claim(act)
    assert rig.record(records.Approve(act.id, False, **ada)).error == error
    rig.result(act, "failed")
    assert rig.record(records.Resolve(act.id, "failed", **ada)).error == error


SHED = b"""format: 1
signals: {latency: {of: instance}}
conditions: {slow: {signal: latency, fires: {above: 0.5}, clears: {below: 0.5}}}
actions:
  shed: {target: service, when: [{condition: slow, is: firing, on_more_than: 0}]}
  unshed: {target: service, undoes: shed, when: [{condition: slow, is: clear}]}
"""


@pytest.mark.parametrize(
    ("steps", "vetoes"),
    [
        ("veto lie leave retract recover", ["person"]),
        ("veto lie leave recover retract", ["person"]),
        ("lie leave veto retract recover", ["person"]),
        ("lie leave retract veto recover", ["person"]),
        ("veto lie leave return retract recover", ["person"]),
        ("veto lie leave recover", []),
        ("veto leave_later lie retract recover", []),
    ],
)
def test_a_pod_that_left_on_retracted_samples_leaves_its_veto_to_a_person(steps, vetoes):
    """Bug 5022. In the last story a healthy pod had left before any sample that is retracted."""
    rig, lies = Rig(SHED), []

    def report(value, *hosts):
        for host in hosts:
            rig.send("latency", value, value, value, service="s4", host=host)
        rig.wait(1)

    liar, other, healthy = rig.gate.world.topology["s4"].hosts
    report(0, healthy)
    report(1, liar, other)
    rig.do("shed", "s4")
    for step in steps.split():
        if step == "veto":
            rig.request("unshed", "s4")
            rig.finish()
        elif step == "lie":
            lies.append(rig.head + 1)
            report(0, liar)
        elif step == "retract":
            retraction = Retraction([], lies[0], lies[0] + 2, rig.time)
            assert not rig.record(records.Retract("latency", {"service": "s4"}, retraction)).error
        elif step == "recover":
            report(0, *rig.gate.world.topology["s4"].hosts)
        else:
            hosts = {
                "leave": [other, healthy],
                "leave_later": [liar, other],
                "return": [liar, other, healthy],
            }
            rig.move("s4", *hosts[step])
        rig.wait(1)
    assert [hold.until for hold in rig.gate.memory.controls.all_holds] == vetoes


@pytest.mark.parametrize(("meanwhile", "is_held", "error"), [("alice", False, None), ("bob", True, "stale")])
def test_a_release_that_names_its_author_is_overtaken_only_by_that_author(meanwhile, is_held, error):
    """Bug 5027."""
    rig, on = Rig(), {"target": "h1"}
    for author in "alice", "bob":
        rig.record(hold(on, author=author))
    release = hold(on, held=False, author="bob", placed_by="bob", prefix=rig.head)
    rig.record(hold(on, held=is_held, author=meanwhile))
    assert rig.record(release).error == error
