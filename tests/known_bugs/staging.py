"""What several expected failures need to set their scenes."""

import asyncio
import selectors

import pytest

from tests.known_bugs.test_disagreements import bug


def given(is_staged):
    """A scene that did not come about fails its test. An `assert` would pass for the expected failure."""
    if not is_staged:
        pytest.fail("the scene did not come about")


def with_control(name, control, trigger, reason):
    """Runs a test twice. It must pass with the value `control`, and fail with `trigger`."""
    return pytest.mark.parametrize(name, [control, pytest.param(trigger, marks=bug(reason))])


class _JumpingSelector(selectors.DefaultSelector):
    now = 0.0

    def select(self, timeout=None):
        given(timeout is not None)
        self.now += timeout
        return super().select(0)


def run_in_virtual_time(scenario):
    """Like `asyncio.run`, but the loop's clock jumps to each timer. It suits no thread and no real IO."""
    loop = asyncio.SelectorEventLoop(selector := _JumpingSelector())
    loop.time = lambda: selector.now
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        return runner.run(scenario)
