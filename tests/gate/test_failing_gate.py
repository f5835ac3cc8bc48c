"""No state keeps the gates down: a person can always read, put a policy back, and resume."""

import contextlib

import msgspec
import pytest

from galewatch.gate import records
from galewatch.gate.decider.ballots import Ballots
from galewatch.gate.decider.reviews import TargetReviews
from galewatch.gate.decider.slots import Slots
from galewatch.gate.gate import Gate
from galewatch.gate.shard.watches import NeedWatch
from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import Failure, MarkWithRows
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.parse import default_policy_text
from tests.gate.rig import WORKERS, Rig, policy_with

STRICTER_UNDO = policy_with(
    signals=["self_test: {of: host}"],
    conditions=["passes: {signal: self_test, fires: {above: 0.5}, clears: {below: 0.5}}"],
).replace(b"host_faulty, is: clear}", b"host_faulty, is: clear}, {condition: passes, is: firing}")


@pytest.mark.parametrize("is_pending", [False, True])
def test_an_undo_that_an_edit_makes_stricter_waits_for_its_new_premise(rig, is_pending):
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.heal("h5")
    rig.wait(1)
    if is_pending:
        rig.wait(31)
        assert rig.vote("undrain_host", "h5")[-1] == "act"
        rig.wait(61)  # Its votes lapse, and the partition forgets it.
    assert rig.configure(STRICTER_UNDO).error is None
    assert not rig.live
    rig.heal("h5")
    rig.wait(31)
    rig.wait(14)
    assert not (rig.live or rig.pages)
    rig.send("self_test", 1, 1, 1, host="h5")
    assert rig.vote("undrain_host", "h5")[-1] == "act"


class Members(Rig):
    """As five gates do together. They step a round that raises record by record, and set aside the entry that
    raises then. Each time they start over from before it."""

    set_aside = 0

    def append(self, kind, payload=b"", count=1):
        before, entry = self.gate.checkpoint(), self.entry(kind, payload, count)
        if kind is Kind.RECORD and not ends_round(entry):
            with contextlib.suppress(OverflowError):
                self.take(self.gate.apply([entry]))
                return self.take(self.gate.apply([self.entry(Kind.TICK)]))
            del self.entries[entry.index :]
            self.gate = Gate(before)
            self.gate.stepwise = [(entry.index - 1, entry.index)]
        try:
            return self.take(self.gate.apply([entry]))
        except OverflowError:
            self.gate, self.set_aside = Gate(before), self.set_aside + 1
            return self.take(self.gate.set_aside(entry))

    def rejoin(self):
        for name in WORKERS:
            self.record(records.Join(name, "s"))


@pytest.mark.parametrize(
    ("owner", "name"),
    [(Slots, "consider"), (Ballots, "voters"), (TargetReviews, "_review"), (NeedWatch, "read")],
)
def test_a_person_gets_the_gates_out_of_any_error_while_deciding(monkeypatch, owner, name):
    rig, sound = Members(), getattr(owner, name)

    def faulty(*arguments):
        if "odd" in rig.gate.world.policy.signals:
            raise OverflowError("planted")
        return sound(*arguments)

    monkeypatch.setattr(owner, name, faulty)
    assert rig.configure(policy_with(signals=["odd: {of: host}"])).error is None
    for _ in range(20):
        rig.fail("h5")
        rig.rejoin()
        rig.vote("drain_host", "h5")
        rig.wait(1)
    assert rig.set_aside <= 3
    assert rig.gate.memory.controls.stop
    assert any("stopped until you resume" in page.summary for page in rig.pages.values())

    hold = records.Hold("host", "h15", True)
    first = rig.record(hold)  # It may be the entry that halts the gates.
    assert (rig.record(hold) if "set aside" in first.message else first).error is None
    assert rig.configure(default_policy_text()).error is None
    assert rig.record(records.Stop(False)).error is None
    rig.rejoin()
    assert rig.vote("drain_host", "h5")[-1] == "act"
    assert rig.set_aside <= 3


def test_a_halted_gate_aborts_what_runs_and_keeps_its_result(monkeypatch):
    rig = Members()
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.claim(act := rig.last_act())
    with monkeypatch.context() as patch:
        patch.setattr(TargetReviews, "_review", lambda *_: 10.0**1000)
        rig.heal("h5")
        for _ in range(5):
            rig.wait(1)
        assert act.abort
        rig.result(act, "done")
        assert act.state == "done"
        assert rig.record(records.Request("drain_host", "h15", rig.head, key="k")).error == "conflict"
        rig.record(records.Stop(False))  # Too soon: it fails again, and stays as it was.
        rig.wait(31)
        assert (rig.set_aside, bool(rig.gate.memory.controls.stop)) == (4, True)
    rig.record(records.Stop(False))
    rig.rejoin()
    assert rig.vote("undrain_host", "h5") == ["act"]


def test_a_resume_that_could_not_know_of_the_gates_own_stop_does_not_lift_it(rig):
    def state(statement):
        rig.append(Kind.MARK, msgspec.msgpack.encode(statement), count=0)
        rig.gate = Gate(rig.gate.checkpoint())

    rig.take(rig.gate.set_aside(failed := rig.entry(Kind.EVENTS, b"not a frame", 3)))
    state(MarkWithRows("n1", 0, failed.index, failed.index - 1))
    state(Failure("n1", 0, failed.index, "it died"))
    assert rig.record(records.Stop(False, prefix=rig.head)).error == "stale"
    too_soon = rig.head
    rig.wait(1)
    state(MarkWithRows("n1", 1, failed.index, len(rig.entries)))
    seen = rig.head
    rig.fail("h5")
    assert rig.record(records.Stop(False, prefix=too_soon)).error == "stale"
    assert rig.record(records.Stop(False, prefix=seen)).error is None


def test_a_look_at_a_veto_that_fails_costs_a_halted_gate_one_entry(monkeypatch):
    def faulty(*_):
        raise OverflowError("planted")

    rig = Members()
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.record(records.Approve(rig.last_act().id, False))
    for _ in range(3):
        rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, b"not a frame", 3)))
    monkeypatch.setattr("galewatch.gate.shard.shard.is_recovery", faulty)
    for _ in range(5):
        rig.wait(1)
    assert rig.set_aside == 1
