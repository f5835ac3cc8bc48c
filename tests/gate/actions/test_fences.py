"""Fences rise on each target, and a log that is put back gives a lower one, whose refusal it heeds."""

import pytest

from galewatch.actuators.fence import given_at
from galewatch.gate import records
from galewatch.gate.decider import fences
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from tests.gate.rig import Rig


@pytest.fixture
def rig():
    rig = Rig()
    rig.time = 1_800_000_000.0
    rig.record(records.NewGeneration(int(rig.time) + 1, "an absence before this one is known"))
    rig.record(records.Stop(False))
    rig.wait(5)
    return rig


def be_away(rig, seconds=20):
    rig.time += seconds
    rig.append(Kind.TICK)


def snapshot(rig):
    """Returns what puts it back."""
    checkpoint, entries, steady = rig.gate.checkpoint(), list(rig.entries), rig.steady

    def put_back():
        rig.gate, rig.entries, rig.steady = Gate(checkpoint), list(entries), steady
        be_away(rig)

    return put_back


def claimed(rig, kind="drain_host", host="h5"):
    assert rig.request(kind, host).outcome == "act"
    rig.claim(act := rig.last_act())
    return act


def refuse(rig, act):
    rig.record(records.Result(act.id, act.attempt, "e", "refused", is_fenced=True))


def test_fences_rise_on_a_target_from_above_those_of_earlier_releases():
    rig, given = Rig(), [4_000_000_000_000]
    for kind in "drain_host", "undrain_host", "drain_host":
        given.append((act := claimed(rig, kind)).fence)
        rig.result(act, "done")
        rig.wait(1000)
    assert given == sorted(set(given))


def test_a_new_clusters_fences_are_above_those_of_the_one_that_it_replaces(monkeypatch):
    def fence_of_one_founded_at(time):
        def entry(rig, *what):
            rig.time = max(rig.time, time)
            return original(rig, *what)

        monkeypatch.setattr(Rig, "entry", entry)
        return claimed(Rig()).fence

    original = Rig.entry
    assert fence_of_one_founded_at(1.8e9) < fence_of_one_founded_at(1.8e9 + 60)


def test_a_log_that_is_put_back_gives_a_lower_fence_until_a_generation_begins(rig):
    put_back = snapshot(rig)
    lost = claimed(rig).fence
    put_back()
    act = claimed(rig)
    assert act.fence < lost
    refuse(rig, act)
    assert (act.state, act.ends_generation) == ("unknown", rig.gate.memory.controls.generation)
    rig.record(records.NewGeneration(int(rig.time), "its fence was refused"))
    assert act.ends_generation is None
    rig.record(records.Resolve(act.id, "failed"))
    rig.record(records.Stop(False))
    rig.wait(1000)
    act = claimed(rig)
    assert lost < act.fence < 2**63
    assert given_at(act.fence) == int(rig.time)
    refuse(rig, act)
    assert (act.state, act.ends_generation) == ("claimed", None)
    rig.result(act, "void")
    assert (act.state, act.ends_generation) == ("failed", None)


def test_an_action_that_the_snapshot_shows_as_pending_gets_a_lower_fence(rig):
    rig.request("drain_host", "h5")
    put_back, pending = snapshot(rig), rig.acts[(act := rig.last_act()).id]
    rig.claim(pending)
    lost = act.fence
    put_back()
    rig.claim(pending)
    assert act.fence < lost


def test_an_action_that_was_never_sent_does_not_lift_the_next_above_a_lost_one(rig):
    put_back = snapshot(rig)
    lost = claimed(rig).fence
    put_back()
    rig.result(act := claimed(rig), "unsent")
    rig.wait(1000)
    assert act.state == "cancelled"
    assert claimed(rig).fence < lost


@pytest.mark.parametrize("voided_by", ["a takeover", "an abort"])
@pytest.mark.parametrize(("conflict", "stops"), [("other", False), ("presumed", True)])
def test_only_its_target_clears_the_refusal_of_an_attempt_that_may_be_void(rig, voided_by, conflict, stops):
    be_away(rig)
    act = claimed(rig)
    if voided_by == "a takeover":
        rig.claim(act, "other", to_settle=True)
    else:
        rig.record(records.Stop(True))
    rig.record(records.Result(act.id, act.attempt, "e", "refused", is_fenced=True, conflict=conflict))
    assert (act.state, act.ends_generation is not None) == ("unknown" if stops else "claimed", stops)


def test_a_refusal_begins_no_generation_in_a_log_that_was_never_away(rig):
    refuse(rig, act := claimed(rig))
    assert (act.state, act.ends_generation) == ("claimed", None)
    rig.result(act, "void")
    assert (act.state, act.ends_generation) == ("failed", None)


def test_the_fences_of_a_target_that_was_forgotten_still_rise(rig, monkeypatch):
    monkeypatch.setattr(fences, "TARGETS_MAX", 1)
    monkeypatch.setattr(fences, "decider_partition", lambda name: 0)  # Each partition forgets by itself.
    first = (act := claimed(rig)).fence
    rig.result(act, "done")
    claimed(rig, host="h15")
    rig.wait(1000)
    assert list(rig.gate.decider.state.ranks) == ["h15"]
    assert claimed(rig, "undrain_host").fence > first


def test_no_gate_can_tell_snapshots_that_lost_a_stop_from_a_power_cut(rig):
    """So whatever kept the stop would also stop every cluster that has merely restarted."""
    put_back, time = snapshot(rig), rig.time
    be_away(rig)
    after_a_power_cut = list(rig.entries), rig.gate.checkpoint()
    rig.record(records.Stop(True, author="ann"))
    rig.time = time
    put_back()
    assert (rig.entries, rig.gate.checkpoint()) == after_a_power_cut
