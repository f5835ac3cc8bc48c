"""0.6.0 kept less with an action in force. The history and the log give the rest."""

import asyncio

import msgspec
import pytest

from galewatch.gate import checkpoint, records
from galewatch.gate.gate import Gate
from galewatch.gate.history.repair import Lost
from galewatch.gate.history.rows import Chunk, HistoryRow, HistoryRows
from galewatch.log.ledger.rounds import WHOLE_LOG
from galewatch.policy.parse import default_policy_text
from galewatch_compat.from_0_6.forces import recall_forces
from tests.formats.state.test_pooled_facts import LogOf
from tests.gate.rig import Rig

PARAMS = {"grace_s": 30.0}


def upgrade(rig, has_log=True, in_chunk=False, is_lost=False):
    """Takes from each force what 0.6.0 did not keep, and recalls it. Says whether all of that came back."""
    before, state = dict(rig.gate.decider.targets.states), msgspec.msgpack.decode(rig.gate.checkpoint())
    checkpoint.gather_deciders(state)
    for target in state["arbiter"]["targets"].values():
        for force in target.get("in_force", {}).values():
            for name in "params", "rollback", "half_undone":
                force.pop(name, None)
    rig.gate = Gate(msgspec.msgpack.encode(state))
    ended = sorted((one for one in rig.acts.values() if one.finished), key=lambda one: one.finished_position)
    rows = [HistoryRow(one.number, one.finished, msgspec.json.encode(one)) for one in ended]
    chunk = Chunk("actions-0", 1, len(rig.decisions), rows[0].time, rows[-1].time)
    actions = HistoryRows("actions", [chunk]) if in_chunk else HistoryRows("actions", recent=rows)

    async def content(name):
        if is_lost:
            raise Lost(name)
        return b"".join(row.json + b"\n" for row in rows)

    states = rig.gate.decider.targets.states
    asyncio.run(recall_forces(LogOf(rig, has_log), actions, content, states, rig.gate.world))
    return states == before


def drained():
    line = b"    unless: [{fact: burn_in"
    rig = Rig(default_policy_text().replace(line, b"    params: {grace_s: {value: 30}}\n" + line))
    rig.fail("h5")
    rig.do("drain_host", "h5", params=PARAMS)
    return rig


def ask(rig, kind):
    return rig.request(kind, "h5", override_hold_down=True, reason="mine").outcome


def undrain(rig, outcome):
    assert ask(rig, "undrain_host") == "act"
    rig.gate.stepwise = [WHOLE_LOG]  # 0.6.0 ended an action at its result's own position.
    rig.claim(act := rig.last_act())
    rig.result(act, outcome)
    if outcome == "unknown":
        assert not rig.record(records.Resolve(act.id, "failed", author="ann")).error


@pytest.mark.parametrize("in_chunk", [False, True])
def test_asking_for_an_action_that_is_in_force_is_merged(in_chunk):
    rig = drained()
    assert upgrade(rig, in_chunk=in_chunk)
    assert ask(rig, "drain_host") == "merged"


def test_a_lost_part_of_the_history_does_not_hold_up_the_upgrade():
    assert not upgrade(drained(), in_chunk=True, is_lost=True)


@pytest.mark.parametrize(
    ("outcome", "has_log", "is_whole"),
    [
        ("failed", True, False),
        ("refused", True, True),
        ("overruled", True, True),
        ("unknown", True, True),
        ("failed", False, False),
        ("unknown", False, True),
    ],
)
def test_only_an_undo_that_failed_part_way_leaves_a_drain_in_doubt(outcome, has_log, is_whole):
    rig = drained()
    undrain(rig, outcome)
    assert upgrade(rig, has_log)
    assert (ask(rig, "drain_host") == "merged") == is_whole


def test_a_failed_undo_of_an_earlier_drain_does_not_count():
    rig = drained()
    undrain(rig, "failed")
    undrain(rig, "done")
    assert ask(rig, "drain_host") == "act"
    rig.finish()
    assert upgrade(rig)


def test_a_half_done_rollback_that_a_person_finishes_counts():
    rig = Rig()
    rig.bad_deploy("s1", "v2")
    rig.vote("rollback_deploy", "s1", params={"from": "v2", "to": "v1"})
    rig.claim(act := rig.last_act())
    rig.result(act, "failed")
    assert upgrade(rig)
    rig.record(records.Resolve(act.id, "done", author="ann"))
    assert [one.to for one in rig.gate.decider.targets.standing(act.key).rollbacks] == ["v1"]
