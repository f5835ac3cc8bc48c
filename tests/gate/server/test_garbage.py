import gc
import weakref

import pytest

from galewatch.gate.pipeline.garbage import ALL_EVERY_S, LockstepCollector


class Cycle:
    def __init__(self):
        self.itself = self


@pytest.fixture
def collector():
    collector = LockstepCollector()
    collector.follow(10.2)
    yield collector
    gc.enable()


def test_garbage_goes_when_the_logs_second_ends_however_much_there_is(collector):
    garbage = weakref.ref(Cycle())
    for _ in range(200_000):
        Cycle()
    collector.follow(10.9)
    assert garbage()
    collector.follow(11.0)
    assert not garbage()


def test_old_garbage_goes_too(collector):
    garbage = weakref.ref(cycle := Cycle())
    collector.follow(11.0)
    del cycle
    collector.follow(ALL_EVERY_S)
    assert not garbage()
