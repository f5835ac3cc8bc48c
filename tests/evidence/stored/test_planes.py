"""Records that are stored as planes of bytes."""

import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.native.frozen import from_planes, to_planes
from galewatch.native.layouts import SERIES


@pytest.mark.parametrize("count", [1, 63, 64, 65, 1000])
@pytest.mark.parametrize("share", [0, 0.3, 1])
def test_only_the_bytes_that_vary_are_stored_and_all_come_back(count, share):
    rng, size = np.random.default_rng(count), SERIES.itemsize
    raw, varies = rng.integers(256, size=(count, size), dtype=np.uint8), rng.random(size) < share
    raw[:, ~varies] = raw[0, ~varies]
    bits, stored = to_planes(raw.view(SERIES)[:, 0])
    assert len(stored) <= size + count * varies.sum()
    assert from_planes(bits, stored, count, SERIES).tobytes() == raw.tobytes()
    with pytest.raises(Malformed):
        from_planes(bits, stored[:-1], count, SERIES)
