"""Where memory comes from: Python's small objects, through `arenas.c`, and large arrays."""

import contextlib
import ctypes
import mmap
from ctypes import c_void_p
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from galewatch.native.library import kernel

_MAPPED_BYTES_MIN, _HUGE_BYTES_MIN = 1 << 18, 1 << 22
_IN_PLACE_MIN = 1_000_000

Item = TypeVar("Item", bound=np.generic)


def use_huge_pages() -> None:
    """For a process that reads a large heap at random, or wakes cold. See `journal/the-arbiter-alone.md`."""
    functions = (ctypes.cast(kernel(name), c_void_p) for name in ("take_arena", "give_back_arena"))  # type: ignore[arg-type]
    ctypes.pythonapi.PyObject_SetArenaAllocator((c_void_p * 3)(None, *functions))


def keep_freed_blocks() -> None:
    """For a process that makes columns of many megabytes. glibc would map fresh pages for each."""
    trim_threshold, mmap_threshold = -1, -3  # Their numbers in `malloc.h`.
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(mmap_threshold, 32 << 20)
        mallopt(trim_threshold, 64 << 20)


def reserved(count: int, dtype: np.dtype[Any], on_huge_pages: bool = False) -> NDArray[Any]:
    """Zeros, of which only the pages that are written take memory.

    `malloc` may clear a large block by hand, or fill a huge page just to write its header.
    """
    if (size := count * dtype.itemsize) < _MAPPED_BYTES_MIN:
        return np.zeros(count, dtype)
    return np.frombuffer(mapped(size, on_huge_pages), dtype)


def mapped(size: int, on_huge_pages: bool) -> mmap.mmap:
    pages = mmap.mmap(-1, size, mmap.MAP_PRIVATE)
    with contextlib.suppress(AttributeError, OSError):  # Not every kernel has huge pages.
        pages.madvise(
            mmap.MADV_HUGEPAGE if on_huge_pages and size >= _HUGE_BYTES_MIN else mmap.MADV_NOHUGEPAGE
        )
    return pages


def lengthened(array: NDArray[Item], size: int, filling: int = 0) -> NDArray[Item]:
    """Returns the same array if it is long enough. Zeros that are never written take no memory."""
    if len(array) >= size:
        return array
    longer = np.zeros(size, array.dtype)
    longer[: len(array)] = array
    if filling:
        longer[len(array) :] = filling
    return longer


def with_room(values: NDArray[Any], dtype: type[Item]) -> NDArray[Item]:
    """Returns a copy that `lengthened_in_place` can lengthen without moving it."""
    copy = lengthened_in_place(np.zeros(0, dtype), len(values))
    copy[:] = values
    return copy


def lengthened_in_place(array: NDArray[Item], size: int, filling: int = 0) -> NDArray[Item]:
    """As `lengthened`, for an array that has only ever grown this way. The result may share its memory.

    A large one gets addresses to grow into, since copying it to fresh pages would stop the process.
    """
    if size < _IN_PLACE_MIN or size <= len(array):
        return lengthened(array, size, filling)
    room: NDArray[Item] | None = array.base
    if room is None or len(room) < size:
        room = reserved(3 * size, array.dtype, on_huge_pages=True)
        room[: len(array)] = array
    if filling:
        room[len(array) : size] = filling
    return room[:size]
