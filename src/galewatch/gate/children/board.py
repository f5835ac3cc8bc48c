"""A little shared memory, in which each of a gate's processes shows how far it is."""

import mmap
import os

from galewatch import memfd

_FIELDS, _FIELD_BYTES = 2, 8
_POSITION, _LOG_TIME = range(_FIELDS)


class ProgressBoard:
    """It has a line for each process, which only that one writes."""

    def __init__(self, descriptor: int) -> None:
        self._numbers = memoryview(mmap.mmap(descriptor, 0)).cast("d")

    @staticmethod
    def create(lines: int) -> int:
        """Returns a descriptor, which the caller must close."""
        descriptor = memfd.create("board")
        os.ftruncate(descriptor, lines * _FIELDS * _FIELD_BYTES)
        return descriptor

    def reach(self, line: int, position: int, log_time: float) -> None:
        self._numbers[line * _FIELDS + _POSITION] = position
        self._numbers[line * _FIELDS + _LOG_TIME] = log_time

    def place(self, line: int) -> tuple[int, float]:
        return int(self._numbers[line * _FIELDS + _POSITION]), self._numbers[line * _FIELDS + _LOG_TIME]
