"""Runs of moves, against the same patches applied one by one."""

import contextlib

import pytest

from galewatch.errors import InvalidInput
from galewatch.policy import slots
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.patching.mover import Mover
from galewatch.policy.slices.audience import ByPartition
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.world import World
from galewatch_lab.simulation.random_patches import RandomPatches
from tests.policy.test_topology import POLICY


def cutter_of(first):
    world = World.empty().with_policy(POLICY)
    world.topology.is_brief = True
    world.apply(first)
    return Cutter(world, ByPartition({number: range(number, PARTITIONS, 3) for number in range(3)}))


def apply_alone(cutter, patch, time):
    """Returns its cuts, and the slots that it named, or None if it is refused."""
    with contextlib.suppress(InvalidInput):
        cutter.world.vet(patch)
        touched = cutter.world.apply(patch, time)
        return cutter.cut(patch, touched), touched.named


@pytest.mark.parametrize("seed", range(12))
def test_a_run_gives_the_same_world_and_the_same_cuts_as_its_patches_alone(seed, monkeypatch):
    monkeypatch.setattr(slots, "SPARE_MIN", dict.fromkeys(slots.SPARE_MIN, 24))
    patches, longest, with_lost_aliases = RandomPatches(seed), 0, 0
    alone, in_runs = map(cutter_of, [patches.first()] * 2)
    for time in range(0, 3000, 10):
        mover, wanted = Mover(in_runs.world, 0, time), []
        while mover.stage(patch := patches.mostly_moves(alone.world.topology)):
            wanted.append(apply_alone(alone, patch, time))
        if wanted:
            assert [(in_runs.cut_move(moved), moved[4]) for moved in mover.commit()] == wanted
            assert in_runs.world.pack() == alone.world.pack()
            assert in_runs.world.present.tolist() == alone.world.present.tolist()
            assert (
                in_runs.world.topology.serving_hosts.tolist() == alone.world.topology.serving_hosts.tolist()
            )
        assert apply_alone(in_runs, patch, time) == apply_alone(alone, patch, time)
        longest = max(longest, len(wanted))
        with_lost_aliases += any(cut.lost_aliases for cuts, _ in wanted for cut in cuts.values())
    assert longest > 2
    assert with_lost_aliases
