"""Undos come neither too soon nor never, and steps are neither stuck nor skipped."""

import pytest

from galewatch.gate import records
from tests.gate.rig import Rig
from tests.runbooks.test_episodes import UNDRAIN, climb, edit, ladder, running
from tests.runbooks.test_items import Fleet
from tests.runbooks.test_outcomes import FAULTY, WHEN, rig_with


def test_an_undrain_waits_for_an_item_whose_own_drain_is_blocked():
    site = Fleet(
        text=FAULTY.removeprefix("format: 1").replace("hw_errors", "failed")
        + f"  drain: {{{WHEN}, verb: drain_host, params: {{unit: {{label: name}}}}}}\n  {UNDRAIN}\n"
        + "rules: {once: {type: rate, actions: [drain], times: 1, per_s: 3600}}"
    )
    site.units(20, a=50, b=0)
    site.units(20, a=50, b=50)
    site.units(20, a=0, b=50)
    assert [act.kind for act in site.actions.values()] == ["drain"]
    site.units(20, a=0, b=0)
    assert [act.kind for act in site.actions.values()] == ["drain", "undrain"]


def one_a_day(*kinds):
    rule = "rules: {daily: {type: budget, action: drain, per: fleet, share: 0, at_least: 1, within_s: 86400}}"
    rig = Rig((FAULTY + "".join(f"  {kind}\n" for kind in kinds) + rule).encode())
    rig.fail("h1")
    return rig


def test_only_a_person_retries_a_failure_in_the_place_that_it_has():
    rig = one_a_day(f"drain: {{{WHEN}, verb: drain_host}}")
    rig.result(running(rig, "drain"), "failed")
    assert climb(rig) == ["drain"]
    for result in "failed", "refused", "done":
        assert not rig.request("drain", "h1").rule
        rig.claim(act := rig.last_act())
        rig.result(act, result)
        assert rig.request("drain", "h2").rule == "daily"
    assert (rig.last_act().state, rig.request("drain", "h1").rule) == ("done", "daily")


def test_rollbacks_of_one_version_that_keeps_coming_back_take_one_place():
    rig = Rig()
    first, second = sorted(rig.gate.world.targets["service"])[:2]
    for service in [first, second] * 3:  # The default budget has four places.
        rig.wait(70)
        rig.send("deploy", None, service=service, text="v2")
        assert rig.request("rollback_deploy", service).action
        rig.finish()
    assert [act.state for act in rig.acts.values()] == ["done"] * 6


def test_a_step_that_left_nothing_is_taken_again_in_the_place_that_it_has():
    rig = one_a_day(*ladder("drain", "reboot"))
    act = running(rig, "drain")
    rig.record(records.Hold("host", "h1", True))
    rig.result(act, "failed")
    rig.record(records.Hold("host", "h1", False, prefix=rig.head))
    rig.record(records.Resolve(act.id, "failed"))
    assert climb(rig, 4) == ["drain", "drain", "reboot"]


@pytest.mark.parametrize("fate", ["moved", "moved later", "stopped", "still failing"])
def test_an_undrain_does_not_wait_for_the_instances_that_its_drain_took_away(fate):
    text = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    kinds = f"  drain: {{{WHEN}}}\n  {UNDRAIN}\n  restart: {{{WHEN.replace('bad', 'busy')}}}\n"
    rig = Rig((text + kinds).encode())
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    service = min(rig.gate.world.targets["service"])
    rig.move(service, "new", "h1")
    rig.send("busy", 50, 50, 50, service=service, host="new")
    rig.do("restart", "new")
    rig.send("busy", 50, service=service, host="new")
    rig.fail("new")
    rig.do("drain", "new")
    if fate == "moved":
        rig.move(service, "h1", "h2")
    rig.heal("new")
    if fate != "moved":
        assert rig.vote("undrain", "new") == ["other_cause"]
    if fate == "moved later":
        rig.move(service, "h1", "h2")
    for _ in range(0 if "moved" in fate else 8):
        rig.wait(rig.gate.world.policy.unknown_after_s / 4)
        rig.heal("new")
        if fate == "still failing":
            rig.send("busy", 50, 50, 50, service=service, host="new")
    assert ("act" in rig.vote("undrain", "new")) == (fate != "still failing")


@pytest.mark.parametrize("order", [("drain", "reboot", "a last sample"), ("reboot", "drain")])
def test_a_host_stays_drained_until_it_comes_back_from_its_reboot(order):
    text = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    reboot = f"reboot: {{{WHEN.replace('bad', 'busy')}, settles_s: 60}}"
    rig = Rig(f"{text}  drain: {{{WHEN}}}\n  {UNDRAIN}\n  {reboot}\n".encode())
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    service = min(rig.gate.world.targets["service"])
    rig.move(service, "new", "h1")
    for step in order:
        rig.fail("new") if step == "drain" else rig.send("busy", 50, 50, 50, service=service, host="new")
        if step != "a last sample":
            rig.do(step, "new")
    rig.wait(300)
    rig.heal("new")
    assert rig.vote("undrain", "new") == ["other_cause"]
    rig.send("busy", 0, 0, 0, service=service, host="new")
    rig.vote("undrain", "new")
    assert rig.last_act().kind == "undrain"


@pytest.mark.parametrize("order", [("drain", "reboot"), ("reboot", "drain")])
@pytest.mark.parametrize("leave_after_s", [1, 300])
@pytest.mark.parametrize("came_back", [False, True])
def test_instances_that_leave_do_not_show_that_their_host_came_back(order, leave_after_s, came_back):
    text = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    reboot = f"reboot: {{{WHEN.replace('bad', 'busy')}, settles_s: 60}}"
    rig = Rig(f"{text}  drain: {{{WHEN}}}\n  {UNDRAIN}\n  {reboot}\n".encode())
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    service = min(rig.gate.world.targets["service"])
    rig.move(service, "new", "h1")
    for step in order:
        rig.fail("new") if step == "drain" else rig.send("busy", 50, 50, 50, service=service, host="new")
        rig.do(step, "new")
    rig.wait(61)
    if came_back:
        rig.send("busy", 50, service=service, host="new")
    rig.wait(leave_after_s)
    rig.move(service, "h1", "h2")
    rig.heal("new")  # A sensor outside the host reads healthy, as one of heat does once it is off.
    assert rig.vote("undrain", "new") == ["act" if came_back else "other_cause"]


def test_a_ladder_goes_on_once_a_person_has_finished_a_drain_with_no_undo():
    rig = rig_with(f"drain: {{{WHEN}, verb: drain_host}}", f"reboot: {{{WHEN}, after: drain, settles_s: 10}}")
    rig.result(act := running(rig, "drain"), "failed")
    rig.record(records.Resolve(act.id, "done"))
    assert climb(rig) == ["drain", "reboot"]


def with_added(first):
    rig = rig_with(*ladder("kick", "reboot"))
    climb(rig)
    assert edit(rig, *ladder(first, "kick", "reboot", "fence")).error is None
    for kind in first, "fence":
        rig.record(records.SetMode(kind, "live", prefix=rig.head))
    return rig


@pytest.mark.parametrize("first", ["drain", "save"])
def test_no_step_follows_one_that_an_edit_added_until_that_has_not_helped(first):
    rig = with_added(first)
    rig.record(records.Hold("host", "h1", True, first, author="ann"))
    assert climb(rig) == ["kick", "reboot"]
    assert "no better reboot" in rig.pages
    rig.record(records.Hold("host", "h1", False, first, author="ann", prefix=rig.head))
    rig.do(first, "h1")
    assert "act" not in rig.vote("fence", "h1")
    assert climb(rig) == ["kick", "reboot", first, "fence"]


def test_a_persons_drain_stands_in_for_one_that_an_edit_added():
    rig = with_added("drain")
    rig.request("drain", "h1")
    rig.finish()
    assert climb(rig) == ["kick", "reboot", "drain", "fence"]


@pytest.mark.parametrize("params", ["", ", params: {card: {label: card}}"], ids=["whole", "items"])
@pytest.mark.parametrize("neighbour", ["none", "is silent", "leaves later", "reports again"])
def test_the_failing_instances_departure_does_not_show_that_its_host_came_back(params, neighbour):
    text = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    when = "target: host, when: [{condition: busy, is: firing, on_more_than: 0.4}]"
    reboot = f"reboot: {{{when}{params}, settles_s: 60}}"
    rig = Rig(f"{text}  drain: {{{WHEN}}}\n  {UNDRAIN}\n  {reboot}\n".encode())
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    failing, well = sorted(rig.gate.world.targets["service"])[:2]
    rig.fail("new")
    rig.do("drain", "new")
    for service, value in [(failing, 50), (well, 0)][: 1 + (neighbour != "none")]:
        rig.move(service, "new", "h1")
        rig.send("busy", *[value] * 3, service=service, host="new", labels={"card": service})
    assert rig.vote("reboot", "new", params={"card": failing} if params else {}) == ["act"]
    rig.finish(rig.last_act())
    for service in [failing, well][: 1 + (neighbour == "leaves later")]:
        rig.wait(5)
        rig.move(service, "h1", "h2")
    rig.wait(5)
    if neighbour == "reports again":
        rig.send("busy", 0, 0, 0, service=well, host="new", labels={"card": well})
    rig.wait(11)
    rig.heal("new")
    assert rig.vote("undrain", "new") == ["act" if neighbour == "reports again" else "other_cause"]
