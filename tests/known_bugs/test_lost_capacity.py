"""The log does not get back the members that it has lost."""

from galewatch.log.entries import Appended
from tests.known_bugs.staging import with_control
from tests.log.stage import Stage, machine


@with_control("is_asked", True, False, "3035: only a person replaces a dead member")
def test_3035_a_spare_takes_a_dead_members_place_before_the_third_death(is_asked):
    stage = Stage.running()
    leader, first, second, third, _ = stage.cast
    stage.start("spare")
    stage.kill(first, second)
    if is_asked:
        stage.members[leader].replace(first, machine("spare"))
    stage.run(330)
    stage.write()
    stage.kill(third)
    request = stage.submit()
    stage.run(15)
    assert isinstance(stage.answers.get(request), Appended)
