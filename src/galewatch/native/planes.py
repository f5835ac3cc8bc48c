"""Packs and unpacks columns of numbers, any number of pieces to a call."""

from array import array
from collections.abc import Sequence
from ctypes import c_char_p, c_int64, c_void_p, string_at
from itertools import accumulate, pairwise
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Integers, address, kernel

_pack = kernel("pack", c_char_p, c_int64, c_int64, c_int64, c_void_p, c_void_p, c_int64)
_unpack = kernel("unpack", c_char_p, c_int64, c_char_p, c_int64, c_char_p, c_int64)
_count_off = kernel("count_off", c_char_p, c_char_p, c_int64, c_void_p, brief=True)


class Packed(msgspec.Struct, frozen=True, array_like=True, gc=False):
    base: int
    planes: bytes
    scale: float = 0.0
    """0 for integers, and for doubles kept as their bits."""
    patched_rows: bytes = b""
    patches: bytes = b""


ZEROS = Packed(0, b"")
_decode_one = msgspec.msgpack.Decoder(tuple[Packed]).decode


def pack(column: NDArray[np.int64] | NDArray[np.float64], counts: Sequence[int]) -> list[Packed]:
    """Cuts a column into pieces of so many rows, and packs each."""
    _rows(column, counts)
    bounds = pairwise(accumulate(counts, initial=0))
    return [_decode_one(pack_encoded([column[start:stop]]))[0] for start, stop in bounds]


def pack_encoded(columns: Sequence[NDArray[Any]]) -> bytes:
    """An encoded list with one piece for each of these columns, which are equally long."""
    count, doubles = len(columns[0]), sum([(one.dtype == np.float64) << at for at, one in enumerate(columns)])
    scratch_words, out_words = 3 * count + 1, len(columns) * (count + count // 4 + 8)
    buffer, places = np.empty(scratch_words + out_words, np.int64), [_rows(one, [count]) for one in columns]
    scratch = address(buffer, np.int64, 0)
    size = _pack(
        _words(places), len(columns), doubles, count, scratch, scratch + 8 * scratch_words, 8 * out_words
    )
    return string_at(scratch + 8 * scratch_words, size)


def unpack(packed: Sequence[Packed], counts: Sequence[int], column: NDArray[Any]) -> None:
    """Fills the column with the pieces, one after another."""
    unpack_encoded(b"".join(map(msgspec.msgpack.encode, zip(packed))), counts, [column])


def unpack_encoded(content: bytes, counts: Sequence[int], columns: Sequence[NDArray[Any]]) -> None:
    """For each of `counts`, the content has an encoded list with a piece for each column."""
    places = _words([_rows(column, counts) for column in columns])
    if _unpack(content, len(content), _words(counts), len(counts), places, len(columns)) < 0:
        raise Malformed("a packed column does not fit its rows")


def count_off(firsts: Sequence[int], counts: Sequence[int], column: Integers) -> None:
    """Fills the column with runs of consecutive numbers."""
    _count_off(_words(firsts), _words(counts), min(len(firsts), len(counts)), _rows(column, counts))


def _words(numbers: Sequence[int]) -> bytes:
    return array("q", numbers).tobytes()


def _rows(column: NDArray[Any], counts: Sequence[int]) -> int:
    if min(counts, default=0) < 0 or sum(counts) != len(column):
        raise ValueError(f"pieces of {counts} rows do not make a column of {len(column)}")
    return address(column, np.float64 if column.dtype == np.float64 else np.int64, len(column))
