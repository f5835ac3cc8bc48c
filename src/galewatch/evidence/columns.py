"""Lossless packing of a column of numbers into as few bytes as its range needs.

Telemetry is mostly short decimals, whose doubles look random. So a column is first tried as integers over
a power of ten, with the few values that do not fit patched in afterwards. Then the smallest is subtracted,
and bytes of equal weight are stored together, which is what lets the compressor find their pattern.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]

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


def unpack_integers(packed: Packed, count: int) -> Integers:
    column = np.zeros(count, "<i8")
    octets = column.view(np.uint8).reshape(count, 8)
    for weight, plane in enumerate(np.frombuffer(packed.planes, np.uint8).reshape(-1, count)):
        octets[:, weight] = plane
    column += packed.base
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


def unpack_floats(packed: Packed, count: int) -> Floats:
    integers = unpack_integers(packed, count)
    if packed.scale == _RAW_BITS:
        return integers.view(np.float64)
    column = integers / packed.scale
    if packed.patches:
        column[np.frombuffer(packed.patched_rows, "<u4")] = np.frombuffer(packed.patches, "<f8")
    return column
