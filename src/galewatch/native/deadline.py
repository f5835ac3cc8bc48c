"""A deadline for a write to a socket, which holds however long the process is paused.

No look at the clock can do that, since the pause may come between the look and the write.
"""

import contextlib
import os
import time
from collections.abc import Iterator
from ctypes import c_int64

from galewatch.native.library import kernel

_set = kernel("deadline_set", c_int64, c_int64, brief=True)
_clear = kernel("deadline_clear", c_int64, brief=True)


@contextlib.contextmanager
def writable_until(deadline: float, socket: int) -> Iterator[None]:
    """In the block, this thread's writes to that descriptor fail from that time of `time.monotonic` on.

    Raises `TimeoutError` if it has passed already. The block must not close the socket.
    """
    if (timer := _set(socket, int(deadline * 1e9))) < 0:
        raise OSError(-timer, os.strerror(-timer))
    try:
        if (
            time.monotonic() >= deadline
        ):  # The signal of a timer that is set for the past may be a moment late.
            raise TimeoutError("the time for the write has passed")
        yield
    finally:
        _clear(timer)
