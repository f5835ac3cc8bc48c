"""Workers that are behind keep their groups for longer than they did in 0.9.0."""

from tests.known_bugs.test_disagreements import bug
from tests.scale.test_slow_loading import lose_groups_when_behind


@bug("3820: the roster cannot tell whether the rest of a zone could bear the groups of half of it")
def test_3820_half_of_a_zone_that_advances_and_never_catches_up_loses_its_groups():
    assert lose_groups_when_behind(machines=2)
