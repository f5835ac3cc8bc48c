"""Which changes are hurried, and which ride on what happens anyway."""

from types import SimpleNamespace

import pytest

from galewatch.gateway.intake.haste import Haste


@pytest.mark.parametrize(("pause_s", "hurried"), [(0.001, True), (0.05, False), (2, True)])
def test_only_a_steady_stream_that_awaits_no_answers_is_left_to_wait(pause_s, hurried):
    clock = SimpleNamespace(now=0.0)
    haste, verdicts = Haste(lambda: clock.now), []
    for _ in range(4):
        with haste.change() as is_hurried:
            verdicts.append(is_hurried)
            clock.now += 0.03
        clock.now += pause_s
    assert verdicts == [True, hurried, hurried, hurried]


def test_changes_that_overlap_wait_however_long_that_goes_on():
    clock = SimpleNamespace(now=0.0)
    haste = Haste(lambda: clock.now)
    with haste.change():
        for _ in range(3):
            with haste.change() as is_hurried:
                assert not is_hurried
                clock.now += 1
