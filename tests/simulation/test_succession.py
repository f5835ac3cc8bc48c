import pytest

from galewatch_lab.simulation import succession
from galewatch_lab.simulation.run import Scope, simulate


@pytest.mark.parametrize("step", succession.STEPS)
def test_three_members_decide_without_the_newcomer_and_moved_machines_heal(step, monkeypatch):
    monkeypatch.setattr(succession, "STEPS", [step])
    outcome = simulate(Scope.SUCCESSION, seed=step)
    assert outcome.failure is None
    assert outcome.marks[f"succession: the newcomer died at step {step}"]
    assert outcome.marks["succession: a name is used at another address"] == 2
