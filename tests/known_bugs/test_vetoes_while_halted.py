"""A vetoed host that leaves and returns while the gates are halted."""

import pytest

from galewatch.gate import records
from galewatch.log.entries import Kind
from tests.gate.rig import Rig
from tests.gate.test_budgets import bare_hosts, budget, policy


def veto_ends(halts):
    rig = Rig(policy(budget("fleet", 1)), bare_hosts())
    rig.fail("h5")
    rig.vote("drain_host", "h5")
    rig.record(records.Approve(rig.last_act().id, False))
    if not rig.gate.memory.controls.holds:
        pytest.fail("no veto was cast")
    for _ in range(3 * halts):
        rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, b"not a frame", 3)))
    rig.patch(remove={"hosts": ["h5"]})
    rig.patch(hosts=[{"id": "h5", "rack": "r"}])
    rig.wait(1)
    rig.heal("h5")
    rig.wait(31)
    rig.fail("h5")
    rig.record(records.Stop(False))
    return not rig.gate.memory.controls.holds


def test_a_healthy_run_after_its_return_ends_the_veto():
    assert veto_ends(halts=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 480: halted gates await no recovery")
def test_480_it_does_so_while_the_gates_are_halted():
    assert veto_ends(halts=True)
