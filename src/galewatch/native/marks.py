"""Compares and merges sets of marks, through `marks.c`.

A mark is a number below 2**31. A set is its marks in rising order, as 32-bit numbers. A list of changes has
the same form: each is twice a mark, and one more if the mark is in the set afterwards.
"""

from ctypes import c_char_p, c_int64, c_void_p

import numpy as np
from numpy.typing import NDArray

from galewatch.native.library import Integers, address, kernel

_merge = kernel("marks_merge", c_char_p, c_int64, c_char_p, c_int64, c_void_p, c_void_p, c_int64, brief=True)
_compare = kernel("marks_compare", c_char_p, c_int64, c_char_p, c_int64, c_void_p, brief=True)


def set_of(marks: Integers) -> bytes:
    """Takes distinct marks in any order."""
    return np.sort(marks.astype("<u4")).tobytes()


def changes_between(old: bytes, new: bytes) -> bytes:
    if old == new:
        return b""
    out = np.empty((len(old) + len(new)) // 4, np.uint32)
    return out[: _compare(old, len(old) // 4, new, len(new) // 4, address(out, np.uint32, 0))].tobytes()


def merged(marks: bytes, changes: bytes, counts: NDArray[np.uint8]) -> bytes:
    """Returns the set after the changes. It adds 1 to the count of each mark that enters, and takes 1 from
    that of each that leaves. Marks beyond `counts` go uncounted."""
    if not changes:
        return marks
    out = np.empty((len(marks) + len(changes)) // 4, np.uint32)
    given = marks, len(marks) // 4, changes, len(changes) // 4
    size = _merge(*given, address(out, np.uint32, 0), address(counts, np.uint8, 0), len(counts))
    return out[:size].tobytes()
