"""Keeps a data folder to one machine, or one recovery, at a time."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

from galewatch.errors import InvalidInput
from galewatch_compat.old_folder import LOCK

PATIENCE_S = 2.0
"""A machine that was killed a moment ago may not have let go yet."""


@contextlib.contextmanager
def locked(data: Path) -> Iterator[None]:
    """It writes nothing, so the folder may be a backup that is mounted read-only.

    The lock is on the folder itself. 0.5.0 locked a file in it, so that is locked too.
    """
    with contextlib.ExitStack() as held:
        for path in filter(Path.exists, (data, data / LOCK)):
            descriptor, deadline = held.enter_context(_opened(path)), time.monotonic() + PATIENCE_S
            while not _try_to_lock(descriptor):
                if time.monotonic() > deadline:
                    raise InvalidInput(f"{data} is in use by another machine's processes")
                time.sleep(0.05)
        yield


@contextlib.contextmanager
def in_turn(folder: Path) -> Iterator[None]:
    """For a brief change to a folder that several machines may share. It waits for the others."""
    with _opened(folder) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield


@contextlib.contextmanager
def _opened(path: Path) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _try_to_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True
