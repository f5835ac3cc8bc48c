"""The time that an actuator or a receiver is told, and by which its timestamps are judged.

Any machine's executor may make a call, so no one machine's clock may decide what the call does.
"""

import time
from collections.abc import Callable
from contextvars import ContextVar
from datetime import UTC, datetime

clock = ContextVar[Callable[[], float]]("clock")
"""An executor sets it to the time that the log's members agree on, for all the tasks that it starts."""


def seconds() -> float:
    """Unix time."""
    return clock.get(time.time)()


def now() -> datetime:
    return datetime.fromtimestamp(seconds(), UTC)
