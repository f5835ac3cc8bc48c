import pytest

from galewatch_lab.simulation.run import Scope, simulate
from galewatch_lab.simulation.upgrades import Upgrades


@pytest.mark.parametrize("way", Upgrades.WAYS, ids=lambda way: way.__name__)
def test_a_cluster_is_upgraded_under_faults(way, monkeypatch):
    monkeypatch.setattr(Upgrades, "WAYS", [way])
    outcome = simulate(Scope.UPGRADES, 0)
    assert outcome.failure is None
    assert outcome.marks["upgrade: a later release took over"]
