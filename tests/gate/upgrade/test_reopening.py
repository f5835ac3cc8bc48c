"""A later release rebuilds what was confirmed from a seal and the marks, whatever its own rules would do."""

import random

import msgspec
import pytest

from galewatch.errors import Malformed, Refusal
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.history.rows import History
from galewatch.gate.server.confirmer import Confirmer
from galewatch.gate.state_diff import ChangedRows, ChangeTracker, TrackedDict
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.attestations import Attested
from galewatch.policy import slots
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import World
from galewatch_compat.reopen import MarkedRows, Reopening
from galewatch_lab.simulation import later_release
from galewatch_lab.simulation.random_patches import RandomPatches
from tests.gate.orders.test_named_actuators import naming


def mark_of(entries):
    """What a gate that had folded these would log."""
    gate, confirmer = Gate(), Confirmer("a", Attested(), 0, "")
    confirmer.folded(len(entries), gate.apply(entries).steps)
    confirmer.ask_for(len(entries))
    return Entry(0, 1, 0, 0, 0, 0, Kind.MARK, [], [], msgspec.msgpack.encode(confirmer.mark())), gate.digest


def reopened(entries, *other_marks):
    """With no seal, and with `entries` confirmed."""
    (mark, digest), marked = mark_of(entries), MarkedRows()
    marked.read([*other_marks, mark, *other_marks])
    with later_release.installed():
        reopening = Reopening(History(), None, marked.between("", digest), digest)
        reopening.refold(entries, Attested())
        return reopening.finish(), reopening.history


def test_rows_that_were_marked_and_never_confirmed_are_dropped(rig):
    rig.fail("h1", "h11")
    rig.do("drain_host", "h1")
    confirmed = rig.entries.copy()
    rig.do("drain_host", "h11")
    gate, history = reopened(confirmed, mark_of(rig.entries)[0])
    assert (history.total, len(history.actions.recent)) == (1, 1)
    assert list(gate.decider.state.targets) == ["host:h1"]


def test_rows_that_do_not_match_their_digest_are_never_used(rig):
    mark, digest = mark_of(rig.entries)
    rig.entries[-1] = msgspec.structs.replace(
        rig.entries[-1], payload=records.pack_record(records.Setting("actuator", "http://elsewhere"))
    )
    forged, marked = msgspec.msgpack.decode(mark.payload), MarkedRows()
    forged[-1] = msgspec.msgpack.decode(mark_of(rig.entries)[0].payload)[-1]
    marked.read([msgspec.structs.replace(mark, payload=msgspec.msgpack.encode(forged))])
    with pytest.raises(Malformed, match="no mark in the log holds"):
        marked.between("", digest)


@pytest.mark.parametrize("has_room", [False, True])
def test_a_release_that_numbers_series_otherwise_still_reads_the_frames(rig, monkeypatch, has_room):
    if has_room:
        rig.patch(hosts=[{"id": "grows", "rack": "x"}])
    rig.patch(hosts=[{"id": "one", "rack": "x"}, {"id": "other", "rack": "y"}])
    rig.fail("one")
    (mark, digest), marked, stack = mark_of(rig.entries), MarkedRows(), slots._stack
    marked.read([mark])
    monkeypatch.setattr(slots, "_stack", lambda blanks: stack(blanks)[::-1])
    reopening = Reopening(History(), None, marked.between("", digest), digest)
    reopening.refold(rig.entries, Attested())
    cases = reopening.finish().decider.state.cases
    assert [need.target for need, case in cases.items() if case.status.symptoms] == ["one"]


@pytest.mark.parametrize("seed", range(3))
def test_patches_receipts_and_slots_are_rebuilt_though_marks_carry_no_rows_of_them(rig, seed):
    patches, draw = RandomPatches(seed), random.Random(seed)
    for patch in patches.first(), *(patches.next() for _ in range(150)):
        producer = draw.choice([None, "a", "b"])
        seq = producer and rig.gate.dealer.state.last_numbers.get(producer, 0) + draw.choice([0, 1, 1, 1, 2])
        rig.record(records.Change(records.pack_patch(patch), producer, seq or 0, key=draw.choice(["", "k"])))
    gate, _ = reopened(rig.entries)
    receipts = list(rig.gate.dealer.state.patch_receipts.items())
    assert {bool(receipt.answer.error) for _, receipt in receipts} == {False, True}
    assert list(gate.dealer.state.patch_receipts.items()) == receipts
    assert list(gate.dealer.state.last_numbers.items()) == list(rig.gate.dealer.state.last_numbers.items())
    assert gate.world.pack() == rig.gate.world.pack()


def test_an_acknowledged_patch_and_stop_stand_though_the_new_rules_would_refuse_them(rig, monkeypatch):
    gate, _ = reopened(confirmed := rig.entries.copy())
    rig.patch(hosts=[{"id": "acknowledged", "rack": "x"}])
    rig.record(records.Stop(True))
    gate.decides_after = len(rig.entries)
    rig.patch(hosts=[{"id": "later", "rack": "x"}])

    def refuse(*_):
        raise Refusal("conflict", "this release takes no patches")

    monkeypatch.setattr(World, "vet", refuse)
    gate.apply(rig.entries[len(confirmed) :])
    assert gate.memory.controls.stop
    assert {"acknowledged", "later"} & gate.world.targets["host"].keys() == {"acknowledged"}


def test_a_need_that_was_blocked_is_not_decided_again_and_keeps_its_place(rig):
    rig.fail("h1", "h4")
    rig.do("drain_host", "h1")
    rig.do("drain_host", "h4")
    for host in "h9", "h7":
        rig.fail(host)
        rig.wait(0.1)
    decided = len(rig.decisions)
    rig.gate, _ = reopened(rig.entries)
    rig.wait(1)
    assert len(rig.decisions) == decided
    rig.request("undrain_host", "h1", override_hold_down=True)
    rig.finish()
    assert rig.gate.decider.cases.open == {("drain_host", "h9")}


class State(msgspec.Struct):
    table: dict[str, int]
    count: int = 0


@pytest.mark.parametrize(
    "change",
    [
        lambda table: table.update(b=9, z=1, y=2),
        lambda table: table.setdefault("n", table.pop("a")),
        lambda table: table.__setitem__("a", table.pop("a")),
        TrackedDict.clear,
        TrackedDict.popitem,
    ],
)
def test_the_rows_of_any_change_give_the_same_table_in_the_same_order(change):
    state, copy = State({"a": 1, "b": 2}), {"state": {"table": {"a": 1, "b": 2}, "count": 0}}
    watch = ChangeTracker({"state": state}, (), {})
    change(state.table)
    state.count += 1
    msgspec.msgpack.decode(msgspec.msgpack.encode(watch.take()), type=ChangedRows).apply_to(copy)
    assert msgspec.json.encode(copy["state"]) == msgspec.json.encode(state)
    assert watch.take() == ChangedRows()


def test_the_marks_carry_the_tables_that_an_order_gives_whole(rig):
    def as_reopened():
        ours, theirs = rig.gate.memory.controls, reopened(rig.entries)[0].memory.controls
        assert (theirs.named_actuators, theirs.sources) == (ours.named_actuators, ours.sources)
        return list(theirs.named_actuators), theirs.sources[""].scrape_intervals_s if theirs.sources else {}

    rig.configure(naming("rollback_deploy"))
    rig.record(records.Setting("inventory", "http://prometheus"))
    rig.record(records.Follow("n1", "session", "http://prometheus", None))
    rig.record(records.SourceRead("session", scrape_intervals_s={"node": 15.0}))
    assert as_reopened() == (["rollback_deploy"], {"node": 15.0})
    rig.configure(default_policy_text())
    rig.record(records.Setting("inventory", "http://another"))
    assert as_reopened() == ([], {})
