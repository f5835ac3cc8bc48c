"""Up to 0.8.0 a rollback recorded no version, and went with its service. A resent notice repeats none."""

import asyncio

import msgspec
import pytest

from galewatch.gate import checkpoint
from galewatch.gate.gate import Gate
from galewatch.gate.history.rows import HistoryRow, HistoryRows
from galewatch_compat.from_0_8.rollbacks import recall_rollbacks
from tests.gate.orders.test_returned_services import leave_and_return, vote
from tests.gate.rig import Rig


def upgrade(rig, ended, is_forgotten):
    saved = checkpoint.decode(rig.gate.checkpoint())
    if is_forgotten:
        del saved.arbiter.targets[ended.key]
    actions = HistoryRows(
        "actions", recent=[HistoryRow(ended.number, ended.finished, msgspec.json.encode(ended))]
    )
    policy, now = rig.gate.world.policy, saved.memory.clock.time
    asyncio.run(recall_rollbacks(actions, None, saved.arbiter.targets, policy, now))
    rig.gate = Gate(checkpoint.encode(saved))


@pytest.mark.parametrize("left", ["under 0.8.0", "under 0.9.0", "after the upgrade"])
@pytest.mark.parametrize(("version", "age_s", "rollbacks"), [("v2", 13, 1), ("v2", 0, 2), ("v3", 13, 2)])
def test_only_a_new_deploy_is_rolled_back_again(monkeypatch, left, version, age_s, rollbacks):
    (rig := Rig()).bad_deploy("s4", "v2")
    rig.wait(10)
    assert vote(rig) == ["act"]
    with monkeypatch.context() as patch:
        patch.setattr("galewatch.gate.decider.endings.reverted_version", lambda _: "")
        rig.finish()
    ended = rig.acts[rig.last_act().id]
    if left != "after the upgrade":
        leave_and_return(rig)
    upgrade(rig, ended, is_forgotten=left == "under 0.8.0")
    if left == "after the upgrade":
        leave_and_return(rig)
    rig.wait(1)
    rig.send("deploy", None, service="s4", text=version, age_s=age_s)
    rig.errors("s4")
    assert vote(rig, version).count("act") == rollbacks
