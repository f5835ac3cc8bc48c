"""After a stop, needs that will take nothing of a budget hold its room, one slot after another."""

import pytest

from galewatch.gate import records
from tests.gate.rig import Rig
from tests.gate.test_budgets import HOSTS, bare_hosts, budget, policy

BUG = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 477: each older need takes its 13 s")


@pytest.mark.parametrize("older", [1, pytest.param(7, marks=BUG)])
def test_477_older_needs_that_get_no_votes_delay_another_by_one_slot_at_most(older):
    rig = Rig(policy(budget("fleet", 1)), bare_hosts())
    rig.record(records.Stop(True))
    rig.fail(*HOSTS[:older])
    rig.wait(1)
    rig.fail("h39")
    rig.record(records.Stop(False))
    for _ in range(15):
        rig.wait(1)
        rig.vote("drain_host", "h39")
    assert [act.target for act in rig.live.values()] == ["h39"]
