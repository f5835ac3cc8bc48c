"""Packs and unpacks columns of numbers, any number of pieces to a call."""

import ctypes
from array import array
from collections.abc import Sequence
from ctypes import c_char_p, c_double, c_int64, c_void_p, string_at
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.library import Integers, address, kernel

_pack = kernel("pack", c_void_p, c_int64, c_void_p, c_void_p, c_void_p)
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


class _Piece(ctypes.Structure):
    _fields_ = (
        *((name, c_int64) for name in ("count", "base", "width")),
        ("scale", c_double),
        ("patch_count", c_int64),
        *((name, c_void_p) for name in ("planes", "patched_rows", "patches")),
    )


def pack(column: NDArray[np.int64] | NDArray[np.float64], counts: Sequence[int]) -> list[Packed]:
    """Cuts a column into pieces of so many rows, and packs each."""
    rows, out = _rows(column, counts), np.empty(10 * len(column), np.uint8)
    scratch = np.empty(max(counts, default=0) + 1, np.int64) if column.dtype == np.float64 else None
    pieces = (_Piece * len(counts))(*map(_Piece, counts))
    _pack(pieces, len(counts), rows, None if scratch is None else scratch.ctypes.data, out.ctypes.data)
    return [
        Packed(
            piece.base,
            string_at(piece.planes, piece.width * piece.count),
            piece.scale,
            string_at(piece.patched_rows, 4 * piece.patch_count) if piece.patch_count else b"",
            string_at(piece.patches, 8 * piece.patch_count) if piece.patch_count else b"",
        )
        for piece in pieces
    ]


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
