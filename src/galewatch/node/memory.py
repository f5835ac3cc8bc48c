"""Gives memory that has stayed free back to the system. By itself, glibc returns only the top of its heap.

Fresh pages are dear, so buffers that a process keeps freeing and taking again are left with it.
"""

import ctypes
import gc
import itertools
import resource
import time
from collections import deque
from typing import NoReturn

LOOK_EVERY_S, LOOKS = 4.0, 3
FORGET_AFTER_LOOKS = 75
"""A buffer that comes and goes between two looks takes back its pages unseen."""
WORTH_BYTES = 24 << 20
CREEP_BYTES = 4 << 20
"""A peak that rose by less over those looks has passed. A working process always grows a little."""
COLLECT_EVERY_S, COLLECTING_SHARE_MAX = 30.0, 0.002
"""A full collection stops the process, so a larger heap is collected less often."""


class _Usage(ctypes.Structure):
    """glibc's `mallinfo2`."""

    _fields_ = ("others", ctypes.c_size_t * 8), ("free", ctypes.c_size_t), ("at_the_top", ctypes.c_size_t)


def keep_collecting() -> NoReturn:
    """Frees old objects that were dropped in a cycle. Python's own collector counts new objects and not
    bytes, so it would take weeks to look at those.

    One cycle can hold the whole fleet: a failed call's exception refers to the frames that it passed through,
    and one of those refers to the call.
    """
    spent_s = 0.0
    while True:
        time.sleep(max(COLLECT_EVERY_S, spent_s / COLLECTING_SHARE_MAX))
        began = time.thread_time()
        gc.collect()
        spent_s = time.thread_time() - began


def keep_giving_back(collects_itself: bool = False) -> None:
    """Blocks. With a C library other than a recent glibc, it returns at once.

    A process that often `collects_itself` has no old free lists, and needs its frozen objects to stay so.
    """
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "mallinfo2"):
        return
    libc.mallinfo2.restype = _Usage
    free, peaks = deque([0], LOOKS), deque([0], LOOKS)
    given_back = last_peak = 0  # What has been given back still counts as free.
    for look in itertools.count(1):
        time.sleep(LOOK_EVERY_S)
        free.append(libc.mallinfo2().free)
        peaks.append(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10)
        given_back = min(given_back, free[-1]) if look % FORGET_AFTER_LOOKS else 0
        is_past_a_peak = peaks[0] + CREEP_BYTES > peaks[-1] > last_peak + WORTH_BYTES
        if is_past_a_peak or min(free) - given_back > WORTH_BYTES:
            if not collects_itself:
                _empty_free_lists()
            libc.malloc_trim(0)
            given_back, last_peak = libc.mallinfo2().free, peaks[0]


def _empty_free_lists() -> None:
    """Python keeps a few thousand dead tuples for reuse, and each holds on to the megabyte around it.

    Only a full collection drops them. While all objects are frozen, that takes no time.
    """
    gc.freeze()
    gc.collect()
    gc.unfreeze()
