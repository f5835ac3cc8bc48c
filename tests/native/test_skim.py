"""What the skim refuses to hand to C."""

import numpy as np
import pytest

from galewatch.native.skim import Skim

INTEGERS, DOUBLES = np.zeros(4, np.int64), np.zeros(4)


@pytest.mark.parametrize(
    "wrong", [INTEGERS[:3], np.zeros(8, np.int64)[::2], INTEGERS.astype(np.int32), DOUBLES]
)
def test_columns_of_the_wrong_shape_never_reach_the_c(wrong):
    for series, variants in (wrong, None), (INTEGERS, wrong):
        with pytest.raises(TypeError):
            Skim((INTEGERS, series, DOUBLES, DOUBLES), variants, [(0, 0.0)])
