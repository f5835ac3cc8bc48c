"""A worker that loads names its groups, and each shard gives what it would for their targets' names."""

import numpy as np
import pytest

from galewatch.evidence.stored import split
from galewatch.policy.slices.audience import ByGroup
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.slices.slice import Slice
from tests.replica.test_following import Followed
from tests.replica.test_slices import targets_of


@pytest.mark.parametrize("is_whole", [True, False])
def test_groups_stand_for_the_targets_that_they_own_or_second(is_whole):
    fleet = Followed(40).gate.world
    cutter = Cutter(fleet, ByGroup({0: (groups := fleet.groups[::3]), 1: fleet.groups[:2]}))
    named = targets_of(Slice.open(cutter.opening(0)), groups)
    world = fleet if is_whole else Slice.open(cutter.opening(1)).world
    by_groups = split.of_targets(world, {}, [*groups, "gone"])
    assert 0 < len(by_groups) < np.count_nonzero(world.present)
    assert by_groups.tolist() == split.of_targets(world, named).tolist()
