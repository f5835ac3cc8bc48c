"""A step that never ends fails by name."""

import asyncio
import subprocess
import sys

import pytest

from galewatch.errors import Unavailable
from galewatch_lab.bench.limits import within


def test_a_wait_that_never_ends_is_given_up():
    async def wait():
        async with within(0.01, "reading the log back"):
            await asyncio.Event().wait()

    with pytest.raises(Unavailable, match="reading the log back had not ended"):
        asyncio.run(wait())


def test_a_loop_that_never_ends_is_interrupted():
    """In a process of its own, since pytest's own time limit uses the same signal."""
    program = """
from galewatch_lab.bench.limits import interrupted_after
with interrupted_after(0.01, "checking"):
    while True:
        pass
"""
    run = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert "checking had not ended" in run.stderr
