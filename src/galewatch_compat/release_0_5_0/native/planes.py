"""Packs and unpacks columns of numbers, any number of pieces to a call."""

import ctypes
from collections.abc import Sequence
from ctypes import c_char_p, c_double, c_int64, c_void_p, string_at
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.errors import Malformed
from galewatch_compat.release_0_5_0.native.library import address, kernel

_pack = kernel("pack", c_void_p, c_int64, c_void_p, c_void_p, c_void_p)
_unpack = kernel("unpack", c_void_p, c_int64, c_void_p)


class Packed(msgspec.Struct, frozen=True, array_like=True, gc=False):
    base: int
    planes: bytes
    scale: float = 0.0
    """0 for integers, and for doubles kept as their bits."""
    patched_rows: bytes = b""
    patches: bytes = b""


_NUMBERS = (
    ("count", c_int64),
    ("base", c_int64),
    ("width", c_int64),
    ("scale", c_double),
    ("patch_count", c_int64),
)
_POINTERS = "planes", "patched_rows", "patches"


class _PieceIn(ctypes.Structure):
    _fields_ = (*_NUMBERS, *((name, c_char_p) for name in _POINTERS))


class _PieceOut(ctypes.Structure):
    _fields_ = (*_NUMBERS, *((name, c_void_p) for name in _POINTERS))


def pack(column: NDArray[np.int64] | NDArray[np.float64], counts: Sequence[int]) -> list[Packed]:
    """Cuts a column into pieces of so many rows, and packs each."""
    rows, out = _rows(column, counts), np.empty(10 * len(column), np.uint8)
    scratch = np.empty(max(counts, default=0) + 1, np.int64) if column.dtype == np.float64 else None
    pieces = (_PieceOut * len(counts))(*map(_PieceOut, counts))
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
    rows, pieces = _rows(column, counts), (_PieceIn * len(counts))()
    for number, (one, count) in enumerate(zip(packed, counts, strict=True)):
        width, patches = len(one.planes) // (count or 1), len(one.patches) // 8
        if width > 8 or (len(one.planes), len(one.patched_rows)) != (width * count, 4 * patches):
            raise Malformed(f"a packed column does not have the size of its {count} rows")
        pieces[number] = _PieceIn(
            count, one.base, width, one.scale, patches, one.planes, one.patched_rows, one.patches
        )
    if _unpack(pieces, len(counts), rows) < 0:
        raise Malformed("a packed column has a patch beyond its rows")


def _rows(column: NDArray[Any], counts: Sequence[int]) -> int:
    if min(counts, default=0) < 0 or sum(counts) != len(column):
        raise ValueError(f"pieces of {counts} rows do not make a column of {len(column)}")
    return address(column, np.float64 if column.dtype == np.float64 else np.int64, len(column))
