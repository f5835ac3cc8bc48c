"""Every request takes effect once, however many copies of it the gate folds."""

import msgspec
import pytest

from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state import answers, patch_receipts
from galewatch.gate.state.memory import DealerState
from galewatch.log.entries import Kind
from galewatch.policy.inventory import parse_patch
from tests.gate.rig import Rig


@pytest.fixture
def rig():
    return Rig()


def change(producer=None, seq=0, key="", **parts):
    return records.Change(records.pack_patch(parse_patch(msgspec.json.encode(parts))), producer, seq, key=key)


def host(name):
    return {"hosts": [{"id": name, "rack": "r0"}]}


def fold_quickly(rig, orders):
    """Without the rig's checks at each entry. Returns the last answer."""
    for order in orders:
        rig.gate.apply([rig.entry(Kind.RECORD, records.pack_record(order))])
    position = rig.head
    rig.gate.apply([rig.entry(Kind.TICK)])
    return rig.gate.view.answers[position]


ON_A_NEW_HOST = {"services": [{"id": "late", "group": "g0", "tenant": "t0", "hosts": ["x"], "version": "v1"}]}


@pytest.mark.parametrize("sender", [("p", 1, ""), ("p", 1, "k"), (None, 0, "k")])
def test_a_patch_that_was_refused_never_applies_from_a_late_copy(rig, sender):
    refusal = rig.record(change(*sender, **ON_A_NEW_HOST))
    assert refusal.error == "conflict"
    rig.patch(**host("x"))
    rig.gate = Gate(rig.gate.checkpoint())
    assert rig.record(change(*sender, **ON_A_NEW_HOST)) == refusal
    assert "late" not in rig.gate.world.topology
    assert not rig.record(change(*sender[:2], key="another try", **ON_A_NEW_HOST)).error
    assert "late" in rig.gate.world.topology


def test_a_patch_that_came_before_its_turn_may_be_sent_again(rig):
    assert rig.record(change("p", 2, **host("second"))).error == "gap"
    rig.record(change("p", 1, **host("first")))
    assert not rig.record(change("p", 2, **host("second"))).error


def test_a_patch_with_only_a_key_does_not_undo_a_later_one(rig):
    first = rig.record(change(key="k", **host("x")))
    rig.patch(remove={"hosts": ["x"]})
    assert rig.record(change(key="k", **host("x"))) == first
    assert "x" not in rig.gate.world.targets["host"]


def test_a_producers_last_64_patches_are_remembered_and_no_others(rig):
    start = rig.head
    fold_quickly(rig, (change("p", seq) for seq in range(1, 71)))
    assert rig.record(change("p", 7)).position == start + 7
    assert rig.record(change("p", 7, **host("other"))).error == "conflict"
    assert rig.record(change("p", 6)).error == "too_old"
    assert len(rig.gate.dealer.state.patch_receipts) == 64


def test_as_many_producers_of_patches_are_remembered_as_of_events(rig):
    empty, start = change().patch, rig.head
    fold_quickly(rig, (records.Change(empty, f"p{number}", 1) for number in range(65_536)))
    assert fold_quickly(rig, [change("p0", 1)]).position == start + 1
    assert not fold_quickly(rig, [change("p0", 2), change("one more", 1)]).error
    assert not fold_quickly(rig, [change("p0", 2)]).error
    # The one that was pushed out has lost its answer, and kept its number.
    assert [fold_quickly(rig, [change("p1", seq)]).error for seq in (1, 3, 2)] == ["too_old", "gap", None]


def test_a_stream_of_patches_does_not_make_the_gate_forget_an_order(rig, monkeypatch):
    monkeypatch.setattr(answers, "RECEIPTS_MAX", 5)
    rig.record(stop := records.Stop(True, key="k"))
    rig.record(records.Stop(False))
    fold_quickly(rig, (change(key=str(number)) for number in range(10)))
    rig.record(stop)
    assert rig.gate.memory.controls.stop is None


def test_an_action_that_was_refused_does_not_use_up_its_key_or_come_back(rig):
    request = records.Request("drain_host", "x", rig.head, key="k")
    assert rig.record(request).error
    rig.patch(**host("x"))
    assert rig.record(request).error
    assert rig.record(records.Request("drain_host", "x", rig.head, key="k")).decision == 1


def retraction(rig, key, name="h1"):
    return records.Retract("burn_in", {"host": name}, Retraction([], 1, rig.head, rig.time), key=key)


def test_a_retraction_that_is_sent_again_spares_later_evidence(rig):
    rig.send("burn_in", 1, host="h1")
    first = rig.record(retraction(rig, "k"))
    rig.send("burn_in", 1, host="h1")
    assert rig.record(retraction(rig, "k")) == first
    assert list(rig.gate.memory.retractions) == [first.position]


def test_the_gate_finds_the_series_of_a_retraction_at_its_position(rig):
    assert "no series of burn_in" in rig.record(retraction(rig, "early", "x")).message
    rig.patch(**host("x"))
    taken = rig.gate.memory.retractions[rig.record(retraction(rig, "late", "x")).position]
    assert taken.series == rig.index().find([("burn_in", None, "x", None)]).tolist()


def test_the_gate_decides_what_the_target_of_a_hold_is(rig):
    def guess(target, held=True):
        return rig.record(records.Hold("host", target, held, is_guess=True))

    assert (guess("t1").of, guess("nothing").error) == ("tenant", "invalid")
    rig.patch(**host("t2"))
    assert "a host and a tenant" in guess("t2").message
    assert guess("s1").of == "service"
    rig.patch(remove={"services": ["s1"]})
    assert guess("s1", held=False).of == "service"
    assert [hold.target for hold in rig.gate.memory.controls.all_holds] == ["t1"]


def test_old_patches_receipts_are_dropped_many_at_once(monkeypatch):
    """Each search for the oldest takes as long as many patches do."""
    monkeypatch.setattr(patch_receipts, "PATCH_RECEIPTS_MAX", limit := 300)
    state, obeyed, oldest = DealerState(), [], set()
    patches = patch_receipts.PatchReceipts(state)
    for number in range(2000):
        for key in number, max(0, number - limit + 1):
            if not patches.earlier_answer(copy := change(key=str(key), **host("h"))):
                patches.accept(copy, number)
                obeyed.append(key)
        oldest.add(next(iter(state.patch_receipts)))
        assert len(state.patch_receipts) < 2 * limit
    assert obeyed == list(range(2000))
    assert len(oldest) < 10
