"""Calls kernels that write some bytes into a buffer."""

import ctypes
import mmap
from typing import Any


class Writer:
    """Such a kernel takes its subject, a buffer and the buffer's size. It returns the size that it needs."""

    def __init__(self, subject: int) -> None:
        self._subject = subject
        self._make_buffer(4096)

    def _make_buffer(self, size: int) -> None:
        self._buffer, self._room = mmap.mmap(-1, size, mmap.MAP_PRIVATE), size  # It is the quickest to slice.
        self._buffer_at = ctypes.addressof(ctypes.c_char.from_buffer(self._buffer))

    def written(self, function: Any, *arguments: Any) -> bytes:
        while (size := function(self._subject, self._buffer_at, self._room, *arguments)) > self._room:
            self._make_buffer(size * 5 // 4)
        return self._buffer[:size]
