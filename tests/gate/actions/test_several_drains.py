"""A policy with two kinds of drain: an undo returns the host only when neither has cause to keep it out."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from tests.gate.rig import Rig, policy_with

WAITS = "other_cause"


def two_drains(more=""):
    return Rig(
        policy_with(
            signals=["ecc: {of: host}"],
            conditions=["ecc: {signal: ecc, fires: {above: 5}, clears: {below: 1}}"],
            actions=[
                f"drain_ecc: {{target: host, when: [{{condition: ecc, is: firing}}]{more}}}",
                "undrain_ecc: {target: host, undoes: drain_ecc, when: [{condition: ecc, is: clear}]}",
            ],
        )
    )


@pytest.fixture
def rig():
    rig = two_drains()
    drain(rig)
    return rig


def drain(rig):
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.wait(31)


def ecc(rig, *values):
    rig.send("ecc", *values, host="h5")


def undo(rig):
    """What becomes of `undrain_host` once its own cause has gone."""
    rig.heal("h5")
    return rig.vote("undrain_host", "h5")[-1]


@pytest.mark.parametrize("is_taken", [False, True])
def test_it_waits_while_the_other_symptom_fires(rig, is_taken):
    ecc(rig, 9, 9, 9)
    if is_taken:
        rig.do("drain_ecc", "h5")
        rig.wait(31)
    assert undo(rig) == WAITS
    rig.gate = Gate(rig.gate.checkpoint())
    ecc(rig, 0, 0)
    assert rig.vote("undrain_host", "h5")[-1] == WAITS
    ecc(rig, 0)
    assert rig.vote("undrain_host", "h5")[-1] == "act"


def test_it_waits_for_a_series_that_fired_and_fell_silent_and_a_person_is_told(rig):
    ecc(rig, 9, 9, 9)
    rig.wait(121)
    assert undo(rig) == WAITS
    rig.wait(61)
    assert "other_cause undrain_host" in rig.pages
    ecc(rig, 3, 3, 3, 0, 0)
    assert undo(rig) == WAITS
    ecc(rig, 0)
    assert undo(rig) == "act" and "other_cause undrain_host" not in rig.pages


@pytest.mark.parametrize("values", [(), (0, 0, 0), (9, 9, 9, 0, 0, 0)])
def test_a_silent_series_that_owes_nothing_holds_nothing_back(rig, values):
    if values:
        ecc(rig, *values)
    rig.wait(121)
    assert undo(rig) == "act"


def test_it_waits_again_when_the_other_recovery_is_retracted(rig):
    ecc(rig, 9, 9, 9)
    first = rig.head + 1
    ecc(rig, *[0] * 9)
    rig.heal("h5")
    rig.wait(1)
    rig.record(records.Retract("ecc", {"host": "h5"}, Retraction([], first, rig.head, rig.time)))
    assert rig.vote("undrain_host", "h5")[-1] == WAITS


def test_it_waits_until_a_resolved_alert_is_proven(rig):
    alert = variant(Origin.ALERT, {"alertname": "Ecc"})
    for value in 9, 0:
        rig.wait(1)
        rows = rig.index().rows([Event(rig.time, "ecc", host="h5", value=value)], "alertmanager", [alert])
        rig.append(Kind.EVENTS, pack_frame([rows]))
    for seconds, outcome in (280, WAITS), (60, "act"):
        for _ in range(seconds // 10):
            rig.send("hw_errors", 0, host="h5")
            rig.wait(10)
        assert rig.vote("undrain_host", "h5")[-1] == outcome


def test_it_waits_for_a_persons_drain_of_the_other_kind_and_their_own_undo_does_not(rig):
    rig.request("drain_ecc", "h5")
    rig.finish()
    rig.wait(31)
    assert undo(rig) == WAITS
    rig.fail("h5")
    assert rig.request("undrain_ecc", "h5").outcome == "act"
    rig.finish()
    rig.wait(31)
    assert undo(rig) == "act"


def test_a_pending_undo_is_cancelled_if_the_other_cause_comes_before_its_claim(rig):
    assert undo(rig) == "act"
    act = rig.last_act()
    ecc(rig, 9, 9, 9)
    rig.claim(act)
    assert (act.state, act.note) == ("cancelled", "the symptom of drain_ecc on h5 still fires")


def test_a_cause_that_comes_back_between_the_two_undos_pages_and_a_person_can_drain_again(rig):
    ecc(rig, 9, 9, 9)
    rig.do("drain_ecc", "h5")
    rig.wait(31)
    ecc(rig, 0, 0, 0)
    assert undo(rig) == "act"
    rig.finish()
    assert not rig.pages
    ecc(rig, 9, 9, 9)
    rig.wait(31)
    assert list(rig.pages) == ["back in service drain_ecc"]
    assert rig.request("drain_ecc", "h5").outcome == "act"
    rig.finish()
    assert not rig.pages


def test_a_kind_in_shadow_mode_holds_back_no_real_undo(rig):
    ecc(rig, 9, 9, 9)
    assert undo(rig) == WAITS
    rig.record(records.SetMode("drain_ecc", "shadow"))
    assert rig.vote("undrain_host", "h5")[-1] == "act"


def test_a_kind_that_leaves_the_host_in_service_holds_nothing_back():
    drain(rig := two_drains(", stays_in_service: true"))
    ecc(rig, 9, 9, 9)
    assert undo(rig) == "act"


def test_separate_shards_decide_the_same(rig):
    ecc(rig, 9, 9, 9)
    undo(rig)
    ecc(rig, 0, 0, 0)
    assert rig.vote("undrain_host", "h5") == [WAITS, "act"]
    (split := Gate(shards=5)).apply(rig.entries)
    assert split.decider.state == rig.gate.decider.state


def test_it_waits_while_part_of_the_symptom_of_a_drain_in_force_lasts():
    both = "[{condition: hot, is: STATE}, {condition: fan, is: STATE}]"
    rig = Rig(
        policy_with(
            signals=["hot: {of: host}", "fan: {of: host}"],
            conditions=[
                f"{one}: {{signal: {one}, fires: {{above: 5}}, clears: {{below: 1}}}}"
                for one in ("hot", "fan")
            ],
            actions=[
                f"drain_hot: {{target: host, when: {both.replace('STATE', 'firing')}}}",
                f"undrain_hot: {{target: host, undoes: drain_hot, when: {both.replace('STATE', 'clear')}}}",
            ],
        )
    )
    drain(rig)
    for signal in "hot", "fan":
        rig.send(signal, 9, 9, 9, host="h5")
    rig.do("drain_hot", "h5")
    rig.wait(31)
    rig.send("fan", 0, 0, 0, host="h5")
    assert undo(rig) == WAITS
    rig.wait(61)
    assert "other_cause undrain_host" in rig.pages
    rig.send("hot", 0, 0, 0, host="h5")
    assert undo(rig) == "act"


def test_a_persons_drain_is_not_merged_into_one_that_another_undo_is_lifting(rig):
    ecc(rig, 9, 9, 9)
    rig.do("drain_ecc", "h5")
    rig.wait(31)
    ecc(rig, 0, 0, 0)
    assert undo(rig) == "act"
    assert rig.request("drain_ecc", "h5").rule == "unfinished"
