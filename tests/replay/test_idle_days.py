from unittest import mock

from galewatch.backtest.rehearsal import Rehearsal
from galewatch.backtest.trial import ReplayWindow, Trial
from galewatch.log.entries import Kind
from tests.gate.rig import Rig


def test_a_replay_takes_few_steps_through_a_day_with_no_evidence():
    rig = Rig()
    rig.fail("h5")
    rig.time += 86_400
    rig.append(Kind.TICK)
    trial = Trial(rig.gate.world, rig.gate.world.policy, ReplayWindow(1, rig.head))
    with mock.patch.object(Rehearsal, "_step", autospec=True, side_effect=Rehearsal._step) as step:
        for entry in rig.entries:
            trial.replay(entry)
        assert [one.kind for one in trial.findings().decisions] == ["drain_host"]
    assert step.call_count < 5000
