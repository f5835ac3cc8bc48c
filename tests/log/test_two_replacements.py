"""One member is replaced at a time, and a replacement that has finished stays finished."""

import pytest

from galewatch.errors import InvalidInput
from tests.log.stage import Stage, machine


def test_a_second_replacement_waits_for_the_first_and_does_not_undo_its_answer():
    stage = Stage.running()
    leader, one, other, *_ = stage.cast
    replace = stage.members[leader].replace
    assert not replace(one, machine("f"))
    stage.run(1)
    with pytest.raises(InvalidInput, match=f"f is replacing {one}"):
        replace(other, machine("g"))
    stage.start("f")
    stage.until(lambda: not stage.members[leader].members.votes(one))
    stage.run(1)
    assert not replace(other, machine("g"))
    stage.run(1)
    assert replace(one, machine("f"))
