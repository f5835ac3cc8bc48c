"""No undo lifts a drain or a throttle that another action has in force."""

import pytest

from galewatch.actuators import kubernetes
from galewatch.gate import records
from tests.gate.rig import ACTUATOR, Rig
from tests.runbooks.test_episodes import UNDRAIN, edit
from tests.runbooks.test_items import Fleet
from tests.runbooks.test_outcomes import FAULTY, WHEN, rig_with

DRAIN = f"drain: {{{WHEN}}}"


def waits(rig, kind, target):
    return "act" not in rig.vote(kind, target) and rig.gate.view.blockers[kind, target] == "other_cause"


def drained(more):
    """By `drain`, whose symptom has then gone. `evacuate` has no undo."""
    rig = rig_with(DRAIN, UNDRAIN, f"evacuate: {{{WHEN.replace('bad', 'busy')}{more}}}")
    rig.do("drain", "h1")
    rig.heal("h1")
    return rig


@pytest.mark.parametrize("more", [", verb: drain_host", ""])
def test_an_undo_waits_for_a_kind_that_has_none(more):
    rig = drained(more)
    rig.send("busy", 50, 50, 50, host="h1")
    rig.do("evacuate", "h1")
    assert waits(rig, "undrain", "h1")
    rig.send("busy", 0, 0, 0, host="h1")
    assert rig.vote("undrain", "h1")[-1] == "act"


def test_a_persons_drain_with_no_undo_and_no_symptom_stands_until_it_is_resolved():
    rig = drained(", verb: drain_host")
    rig.request("evacuate", "h1")
    rig.finish()
    assert waits(rig, "undrain", "h1")
    rig.record(records.Resolve(rig.last_act().id, "done"))
    assert rig.vote("undrain", "h1")[-1] == "act"


def test_two_throttles_end_together_and_nobody_is_blamed_for_the_second():
    kinds = "".join(
        f"  {name}: {{target: tenant, verb: throttle_tenant, when: [{{condition: {name}, is: firing}}]}}\n"
        f"  un{name}: {{target: tenant, undoes: {name}, when: [{{condition: {name}, is: clear}}]}}\n"
        for name in ("bad", "busy")
    )
    rig = Rig((FAULTY.replace("of: host", "of: tenant") + kinds).encode())
    tenant = min(rig.gate.world.targets["tenant"])
    for kind, signal in ("bad", "hw_errors"), ("busy", "busy"):
        rig.send(signal, 50, 50, 50, tenant=tenant)
        rig.do(kind, tenant)
    second = rig.last_act()
    rig.send("hw_errors", 0, 0, 0, tenant=tenant)
    assert waits(rig, "unbad", tenant)
    rig.send("busy", 0, 0, 0, tenant=tenant)
    rig.do("unbad", tenant)
    rig.record(records.Reverted(second.id, "busy", tenant, "someone removed the quota"))
    assert rig.vote("unbusy", tenant)[-1:] == ["act"]


def test_a_drain_for_one_item_is_not_lifted_by_anothers_undo():
    site = Fleet(
        text=FAULTY.removeprefix("format: 1").replace("hw_errors", "failed")
        + f"  drain: {{{WHEN}, verb: drain_host, params: {{unit: {{label: name}}}}}}\n  {UNDRAIN}"
    )
    site.units(20, a=50, b=50)
    site.units(20, a=0, b=50)
    assert [act.kind for act in site.actions.values()] == ["drain"] * 2
    site.units(20, a=0, b=0)
    assert [act.kind for act in site.actions.values()] == ["drain"] * 2 + ["undrain"] * 2


def test_a_persons_drain_stays_theirs_when_the_agent_repeats_it():
    rig = drained(", verb: drain_host")
    rig.request("evacuate", "h1")
    rig.finish()
    rig.send("busy", 50, 50, 50, host="h1")
    rig.do("evacuate", "h1")
    rig.send("busy", 0, 0, 0, host="h1")
    assert waits(rig, "undrain", "h1")


@pytest.mark.parametrize(("address", "is_refused"), [("http://other", True), (ACTUATOR, False)])
def test_a_kind_that_awaits_its_undo_is_not_moved_to_another_actuator(address, is_refused):
    rig = rig_with(DRAIN, UNDRAIN)
    rig.do("drain", "h1")
    rig.record(records.Setting("actuator.new", address))
    answer = edit(rig, f"drain: {{{WHEN}, actuator: new}}", UNDRAIN)
    assert ("another actuator could not undo it" in answer.message, bool(answer.error)) == (is_refused,) * 2


def test_a_webhooks_drain_is_not_undone_through_kubernetes():
    rig = rig_with(f"drain: {{{WHEN}, verb: drain_host}}", f"{UNDRAIN[:-1]}, verb: undrain_host}}")
    rig.do("drain", "h1")
    rig.heal("h1")
    rig.record(records.Setting("actuator", f"{kubernetes.PREFIX}/config")).raise_if_refused()
    assert (rig.vote("undrain", "h1"), list(rig.pages)) == (["other_actuator"], ["other_actuator undrain"])
    rig.record(records.Setting("actuator", ACTUATOR))
    rig.do("undrain", "h1")
    assert not rig.pages


def test_an_undo_at_a_new_address_pages():
    rig = drained("")
    rig.record(records.Setting("actuator", "http://other"))
    rig.vote("undrain", "h1")
    rig.claim(act := rig.last_act(), actuator="http://other")
    rig.result(act, "done")
    assert (act.state, list(rig.pages)) == ("done", ["moved undrain h1"])
