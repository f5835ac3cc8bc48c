import pytest

from galewatch.lab.simulation.restores import RESTORES
from galewatch.lab.simulation.run import Scope, simulate


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("scope", [Scope.RESTORES, Scope.SIGNALS])
def test_a_gate_that_is_restored_or_reopened_is_the_same_gate(scope, seed):
    outcome = simulate(scope, seed)
    assert outcome.failure is None
    assert outcome.marks["gate: a restore matched"] == RESTORES
    assert outcome.marks["decision: act"]
