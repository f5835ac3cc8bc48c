"""A hold of 0.8.0 frees nothing at the upgrade, and each item's veto goes to whoever cast it."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.gate import checkpoint, records
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.history.rows import Chunk, History, HistoryRow, HistoryRows
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.controls import UNAPPROVED, Controls, Placed
from galewatch.gate.state.coverage import Coverage
from galewatch.log.ledger.attestations import Attested
from galewatch.matchers import Matchers, canonical
from galewatch.policy.items import item_of
from galewatch_compat import reopen
from galewatch_compat.from_0_8.authors import recall_authors
from tests.gate.upgrade.test_reopening import mark_of


@pytest.mark.parametrize(
    ("stored", "held", "free", "released_as"),
    [
        ("id!='h1'", ["h1", "quoted"], [], "id!=\"'h1'\""),
        ("id!~`h.*`", ["h1", "quoted"], [], 'id!~"`h.*`"'),
        ("rack='x'", ["quoted"], ["h1"], "rack=\"'x'\""),
        ("id='h1'", ["h1"], ["quoted"], "id='h1'"),
        ("id!=h1", ["quoted"], ["h1"], "id!=h1"),
    ],
)
def test_a_selector_with_quotes_frees_no_target(rig, monkeypatch, stored, held, free, released_as):
    monkeypatch.setattr(reopen, "_FORMAT_OF_0_8_0", checkpoint.FORMAT)
    rig.patch(hosts=[{"id": "quoted", "rack": "'x'"}])
    rig.record(records.Hold("host", "", True, select=(stored,), author="ann"))
    (mark, digest), marked = mark_of(rig.entries), reopen.MarkedRows()
    marked.read([mark])
    reopening = reopen.Reopening(History(), None, marked.between("", digest), digest)
    reopening.refold(rig.entries, Attested())
    gate = reopening.finish()
    coverage = Coverage(controls := gate.memory.controls, gate.world.topology.labels_of)
    assert [host for host in held + free if coverage.hold_on("host", host)] == held
    release = records.Hold("host", "", False, select=canonical(Matchers([released_as])), author="ann")
    assert controls.prefix_of(release.name) == rig.head
    controls.release(release, rig.head + 1)
    assert (controls.holds, controls.set_at) == ({}, {})


POLICY = SimpleNamespace(
    actions={"stop": SimpleNamespace(undoes=None), "start": SimpleNamespace(undoes="stop")}
)
FIRST = "ada", "ada cancelled it"


def act(unit, ended, kind="stop", by="agent", state="cancelled", target="h1", **more):
    same = {"id": "a", "number": 1, "of": "host", "params": {}, "fence": 1, "position": 1}
    item = item_of({"name": unit})
    return ActionRecord(
        **same, kind=kind, target=target, by=by, item=item, state=state, finished_position=ended, **more
    )


def recalled(ended, in_chunk, unfinished=None):
    """Of unit b, whose veto has been listed under ada's of unit a since position 10."""
    controls = Controls()
    for unit in "ab":
        hold = records.Hold("host", "h1", True, "stop", "recovery", labels={"name": unit})
        controls.place(Placed(msgspec.structs.replace(hold, author=FIRST[0], reason=FIRST[1]), 10, 0))
    lines = [msgspec.json.encode(one) for one in ended]
    actions = HistoryRows(
        "actions", [Chunk("c", 0, 0, 0, 0)], [HistoryRow(0, 0, line) for line in lines[in_chunk:]]
    )

    async def content(_):
        return b"\n".join(lines[:in_chunk])

    asyncio.run(recall_authors(actions, content, {"host:h1": TargetState(unfinished)}, controls, POLICY))
    first, second = ((one.author, one.reason) for one in controls.all_holds)
    assert first == FIRST
    return second


@pytest.mark.parametrize("in_chunk", [0, 1, 2])
@pytest.mark.parametrize(
    ("ended", "expected"),
    [
        ([act("b", 20, note="bob cancelled it: no")], ("bob", "bob cancelled it: no")),
        ([act("b", 20, state="failed", abort="bob cancelled it", note="x")], ("bob", "bob cancelled it")),
        ([act("b", 20, state="done"), act("b", 30, "start", "bob", "done")], ("bob", "bob undid it")),
        ([act("b", 20, note="bob cancelled it"), act("b", 30, note=UNAPPROVED)], ("agent", UNAPPROVED)),
        ([act("b", 20, note=UNAPPROVED), act("b", 30, state="failed", note="overruled")], FIRST),
        ([act("b", 5, note="bob cancelled it"), act("b", 30, target="h2", note="bob cancelled it")], FIRST),
    ],
)
def test_the_last_action_on_an_item_says_whose_its_veto_is(ended, expected, in_chunk):
    assert recalled(ended, in_chunk) == expected


def test_so_does_one_that_is_still_being_aborted():
    running = act("b", None, state="claimed", abort="bob cancelled it")
    assert recalled([], 0, running) == ("bob", "bob cancelled it")
