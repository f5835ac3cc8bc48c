"""Keeps a data folder to one machine, or one recovery, at a time."""

import contextlib
import fcntl
import time
from collections.abc import Iterator
from pathlib import Path

from galewatch.errors import InvalidInput

NAME = "lock"
PATIENCE_S = 2.0
"""A machine that was killed a moment ago may not have let go yet."""


@contextlib.contextmanager
def locked(data: Path, create: bool = True) -> Iterator[None]:
    """Without `create` nothing is written, so the folder may be a backup that is mounted read-only."""
    if not create and not (data / NAME).exists():
        yield
        return
    with (data / NAME).open("a" if create else "r") as lock:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            except BlockingIOError:
                if time.monotonic() > deadline:
                    raise InvalidInput(f"{data} is in use by another machine's processes") from None
                time.sleep(0.05)
        yield
