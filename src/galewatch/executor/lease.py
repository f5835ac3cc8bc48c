"""A deadline for a write, which holds however long the process is paused.

No look at the clock can do that, since the pause may come between the look and the write. So a kernel timer
sends this thread a fatal signal, which takes effect before its next instruction. The supervisor then starts
another executor, as after any crash.
"""

import contextlib
import ctypes
import os
import signal
import struct
import threading
import time
from collections.abc import Iterator

GRACE_S = 1
"""So that a write which began just in time ends no process."""
_SIGEV_THREAD_ID, _TIMER_ABSTIME = 4, 1
_timers = ctypes.CDLL("librt.so.1", use_errno=True)


@contextlib.contextmanager
def until(deadline: float) -> Iterator[None]:
    """Raises `TimeoutError` after that monotonic time. Within `GRACE_S` more, the block or the process ends.

    `signal.setitimer` would not do: another thread may take its signal while this one runs.
    """
    sigevent = struct.pack("Piii", 0, signal.SIGRTMIN, _SIGEV_THREAD_ID, threading.get_native_id())
    itimerspec = struct.pack("llll", 0, 0, *divmod(int((deadline + GRACE_S) * 1e9), 10**9))
    timer = ctypes.c_void_p()
    _check(_timers.timer_create(time.CLOCK_MONOTONIC, sigevent.ljust(64, b"\0"), ctypes.byref(timer)))
    try:
        if time.monotonic() >= deadline:
            raise TimeoutError("the time for the write has passed")
        _check(_timers.timer_settime(timer, _TIMER_ABSTIME, itimerspec, None))
        if time.monotonic() >= deadline:  # A timer that is set for the past may be a moment late.
            raise TimeoutError("the time for the write has passed")
        yield
    finally:
        _timers.timer_delete(timer)


def _check(result: int) -> None:
    if result:
        raise OSError(error := ctypes.get_errno(), os.strerror(error))
