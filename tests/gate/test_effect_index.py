"""The overview's actions in force are kept up to date, and are not worked out again for each question."""

import pytest

from galewatch.gate.decider.for_replicas import standings_of
from galewatch.gate.view.effects import EffectIndex
from galewatch.gate.view.overview import overview
from tests.gate.commons.test_pools import HOSTS, Pools
from tests.gate.layouts.contention import ContendedWalk

NO_LIMIT = "type: budget, action: drain, per: rack, share: 1"


@pytest.mark.parametrize("seed", range(4))
def test_the_index_says_what_a_new_one_would(seed):
    walk, most = ContendedWalk(seed), 0
    for step in range(150):
        walk.step()
        view = walk.rig.gate.view
        view.effects.refresh(step % 3)
        if step % 5 == 0:
            kept, index = overview(view), view.effects
            view.effects = EffectIndex(view.targets, view.kinds)
            assert kept == overview(view)
            view.effects, most = index, max(most, len(kept.in_force))
            assert sum(kept.effects.in_force.values()) == len(kept.in_force)
    assert most


@pytest.mark.parametrize("seed", range(4))
def test_standings_that_were_worked_out_over_many_passes_are_the_present_ones(seed):
    walk, most = ContendedWalk(seed), 0
    for step in range(150):
        walk.step()
        view = walk.rig.gate.view
        view.known_standings.refresh(step % 7)
        if step % 10 == 9:
            assert view.known_standings.take() == standings_of(view.targets, view.standings)
            most = max(most, len(view.targets))
    assert most


def test_a_question_costs_only_the_targets_that_have_changed_and_lists_only_what_was_asked_for():
    rig = Pools(NO_LIMIT)
    for name in HOSTS:
        rig.drain(name)
    view = rig.gate.view
    assert overview(view, 0).in_force == []
    rig.undrain("x3")
    rig.patch(remove={"hosts": ["a0"]})
    rig.wait(0.01)
    assert view.effects.stale_count <= 2
    seen = overview(view, 2)
    assert [action.target for action in seen.in_force] == ["x2", "x1"]
    assert (seen.effects.in_force, seen.effects.departed) == ({"drain": len(HOSTS) - 2}, 1)
    assert [view.effects.is_acted_on(f"host:{name}") for name in ("x2", "x3", "none")] == [True, False, False]
