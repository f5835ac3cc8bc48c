import pytest

from galewatch_lab.simulation.disasters import Disasters
from galewatch_lab.simulation.run import Scope, simulate


@pytest.mark.parametrize("disaster", Disasters.ALL, ids=lambda disaster: disaster.__name__)
def test_a_cluster_comes_through_each_disaster(disaster, monkeypatch):
    monkeypatch.setattr(Disasters, "ALL", [disaster])
    outcome = simulate(Scope.DISASTERS, 0)
    assert outcome.failure is None
    assert any(mark.startswith("disaster: ") for mark in outcome.marks)
