"""The work that an input makes for a gate and a replica grows no faster than the input."""

import sys

import pytest

from tests.scale.inputs import INPUTS

USUAL = 70
"""Just past the width from which a service is treated as wide."""


def lines_run(scene):
    """Counts the lines of Python that its input runs. What one line copies or searches is not seen."""

    def count(frame, event, argument):
        nonlocal lines
        lines += 1
        return count

    lines, earlier = 0, sys.gettrace()
    next(scene)
    sys.settrace(count)
    try:
        next(scene, None)
    finally:
        sys.settrace(earlier)
    return lines


@pytest.mark.parametrize("name", INPUTS)
def test_ten_times_the_input_is_no_more_than_ten_times_the_work(name):
    usual, tenfold = (lines_run(INPUTS[name](size)) for size in (USUAL, 10 * USUAL))
    assert tenfold <= 11 * usual
