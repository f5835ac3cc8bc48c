"""Puts Python's small objects on huge pages, through `arenas.c`."""

import ctypes
from ctypes import c_void_p

from galewatch.native.library import kernel


def use_huge_pages() -> None:
    """For a process that reads a large heap at random. `journal/the-arbiter-alone.md` has the gain."""
    functions = (ctypes.cast(kernel(name), c_void_p) for name in ("take_arena", "give_back_arena"))  # type: ignore[arg-type]
    ctypes.pythonapi.PyObject_SetArenaAllocator((c_void_p * 3)(None, *functions))


def keep_freed_blocks() -> None:
    """For a process that makes columns of many megabytes. glibc would map fresh pages for each."""
    trim_threshold, mmap_threshold = -1, -3  # Their numbers in `malloc.h`.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(mmap_threshold, 32 << 20)
        mallopt(trim_threshold, 64 << 20)
