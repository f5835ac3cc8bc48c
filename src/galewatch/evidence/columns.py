"""Lossless packing of a column of numbers into as few bytes as its range needs.

Telemetry is mostly short decimals, whose doubles look random. So a column is first tried as integers over
a power of ten, with the few values that do not fit patched in afterwards. Then the smallest is subtracted,
and bytes of equal weight are stored together, which is what lets the compressor find their pattern.
"""

from collections.abc import Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

T = TypeVar("T", int, float)

_SCALES = (1e3, 1e4, 1e6)
_RAW_BITS = 0.0


class Packed(msgspec.Struct, frozen=True, array_like=True):
    base: int
    planes: bytes
    scale: float = _RAW_BITS
    patched_rows: bytes = b""
    patches: bytes = b""


def pack_integers(column: NDArray[np.integer]) -> Packed:
    wide = column.astype("<i8", copy=False)
    base = int(wide.min())
    width = ((int(wide.max()) - base).bit_length() + 7) // 8
    planes = (wide - base).view(np.uint8).reshape(-1, 8)[:, :width].T
    return Packed(base, planes.tobytes())


def unpack_integers(pieces: Sequence[Packed], counts: Sequence[int]) -> Integers:
    """Several packed columns as one, in as few passes as one takes."""
    column = np.zeros(sum(counts), "<i8")
    octets = column.view(np.uint8).reshape(-1, 8)
    for weight in range(8):
        planes = [p.planes[weight * n : (weight + 1) * n] for p, n in zip(pieces, counts, strict=True)]
        if not any(planes):
            break
        joined = b"".join([plane or bytes(count) for plane, count in zip(planes, counts, strict=True)])
        octets[:, weight] = np.frombuffer(joined, np.uint8)
    column += _spread([piece.base for piece in pieces], counts)
    return column


@np.errstate(invalid="ignore", over="ignore")
def pack_floats(column: Floats) -> Packed:
    for scale in _SCALES:
        scaled = np.rint(column * scale).astype(np.int64)
        misfits = np.flatnonzero(scaled / scale != column)
        if len(misfits) * 8 <= len(column):
            if len(misfits):
                scaled[misfits] = np.delete(scaled, misfits)[0]
            packed = pack_integers(scaled)
            rows, patches = misfits.astype("<u4").tobytes(), column[misfits].astype("<f8").tobytes()
            return Packed(packed.base, packed.planes, scale, rows, patches)
    return pack_integers(column.view(np.int64))


def unpack_floats(pieces: Sequence[Packed], counts: Sequence[int]) -> Floats:
    integers = unpack_integers(pieces, counts)
    column: Floats = integers / _spread([piece.scale or 1.0 for piece in pieces], counts)
    start = 0
    for piece, count in zip(pieces, counts, strict=True):
        rows = slice(start, start := start + count)
        if piece.scale == _RAW_BITS:
            column[rows] = integers[rows].view(np.float64)
        elif piece.patches:
            column[rows][np.frombuffer(piece.patched_rows, "<u4")] = np.frombuffer(piece.patches, "<f8")
    return column


def _spread(values: list[T], counts: Sequence[int]) -> T | NDArray[Any]:
    return values[0] if len(set(values)) == 1 else np.repeat(values, counts)
