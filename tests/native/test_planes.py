"""The C packs columns into the very bytes that plain numpy does, and gets the columns back."""

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from galewatch.errors import Malformed
from galewatch.native.planes import Packed, pack, unpack


def plain_integers(column):
    base = int(column.min())
    width = ((int(column.max()) - base).bit_length() + 7) // 8
    return Packed(base, (column - base).view(np.uint8).reshape(-1, 8)[:, :width].T.tobytes())


@np.errstate(invalid="ignore", over="ignore")
def plain_doubles(column):
    for scale in 1e3, 1e4, 1e6:
        product = column * scale
        scaled = np.rint(np.where(abs(product) < 2.0**63, product, 0)).astype(np.int64)
        misfits = np.flatnonzero(scaled / scale != column)
        if len(misfits) * 8 <= len(column):
            scaled[misfits] = np.delete(scaled, misfits)[0]
            packed, rows = plain_integers(scaled), misfits.astype("<u4").tobytes()
            return Packed(packed.base, packed.planes, scale, rows, column[misfits].tobytes())
    return plain_integers(column.view(np.int64))


@st.composite
def integer_piece(draw):
    least = draw(st.integers(-(2**63), 2**63 - 1))
    most = min(least + 2 ** draw(st.integers(0, 64)) - 1, 2**63 - 1)
    return draw(st.lists(st.integers(least, most), max_size=70))


@st.composite
def double_piece(draw):
    scale = 10 ** draw(st.integers(0, 7))
    decimals = [number / scale for number in draw(st.lists(st.integers(-(10**13), 10**13), max_size=70))]
    for misfit in draw(st.lists(st.floats(), max_size=6)):
        decimals.insert(draw(st.integers(0, len(decimals))), misfit)
    return decimals


def check(pieces, dtype, plain):
    column, counts = np.array([row for piece in pieces for row in piece], dtype), list(map(len, pieces))
    packed, back = pack(column, counts), np.empty_like(column)
    for one, piece in zip(packed, pieces, strict=True):
        assert one == plain(np.array(piece, dtype)) if piece else not one.planes
    unpack(packed, counts, back)
    assert np.array_equal(back, column, equal_nan=True)


@settings(max_examples=300)
@given(st.lists(integer_piece(), max_size=4))
def test_integers(pieces):
    check(pieces, np.int64, plain_integers)


@settings(max_examples=300)
@given(st.lists(double_piece(), max_size=4))
def test_doubles(pieces):
    check(pieces, np.float64, plain_doubles)


@pytest.mark.parametrize(
    "damage",
    [
        {"planes": bytes(7)},
        {"planes": bytes(9 * 8)},
        {"patched_rows": b""},
        {"patches": bytes(16)},
        {"patched_rows": (8).to_bytes(4, "little")},
        {"patched_rows": b"\xff" * 4},
    ],
)
def test_a_damaged_piece_is_refused(damage):
    (packed,) = pack(np.array([1.5] * 6 + [2.5, np.pi]), [8])
    with pytest.raises(Malformed):
        unpack([msgspec.structs.replace(packed, **damage)], [8], np.empty(8))


@pytest.mark.parametrize("counts", [[3], [5], [6, -2]])
def test_pieces_must_make_up_the_column(counts):
    with pytest.raises(ValueError, match="do not make"):
        pack(np.zeros(4), counts)
