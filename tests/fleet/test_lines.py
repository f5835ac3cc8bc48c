"""Lines that are joined by overlapping copies must equal those that are joined plainly."""

import numpy as np
import pytest

from galewatch_lab.fleet.lines import Pieces, join_lines


@pytest.mark.parametrize("count", [1, 2, 50_000])
def test_no_padding_is_left_and_no_text_is_overwritten(count):
    random = np.random.default_rng(count)
    middles, endings = ([letter * length for length in range(1, 90)] for letter in "me")
    stamps_ms = np.sort(random.integers(1_800_000_000_000, 1_800_000_003_000, count))
    middle_of, ending_of = random.integers(0, len(middles), (2, count))
    plainly = "".join(
        f'{{"ts":{stamp // 1000}.{stamp % 1000:03}{middles[middle]}{endings[ending]}'
        for stamp, middle, ending in zip(stamps_ms, middle_of, ending_of, strict=True)
    )
    assert join_lines(stamps_ms, Pieces(middles), middle_of, Pieces(endings), ending_of) == plainly.encode()
