"""Records that are packed by a plan."""

import math

import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.native.fold import WATCHED_PLACES, Fold, Routes
from galewatch.native.layouts import SERIES, row_type
from galewatch.native.packing import SERIES_PLAN, pack, packed_bytes_max, plan_for_rows, unpack
from galewatch.native.table import ConditionTable
from galewatch.native.table_layout import Rule

ROWS = row_type(4), row_type(60, counts_bad=True, has_choice=True), row_type(4, marks=10, has_trace=False)
PLANS = [(SERIES, SERIES_PLAN), *((one, plan_for_rows(one, samples)) for one in ROWS for samples in (3, 500))]
NUMBERS = [0.0, -0.0, math.inf, -math.inf, math.nan, 0.0062, -53.9, 0.1 + 0.2, 1e11, 1e300, 5e-324, 1.8e9]


def as_array(packed):
    return np.frombuffer(packed, np.uint8)


@pytest.mark.parametrize(("dtype", "plan"), PLANS)
def test_any_bits_come_back_and_a_cut_is_noticed(dtype, plan):
    rng, shape = np.random.default_rng(0), (500, len(plan))
    of_any_length = rng.integers(2**64, size=shape, dtype=np.uint64) >> rng.integers(
        64, size=shape, dtype="u8"
    )
    words = np.where(rng.random(shape) < 0.5, of_any_length, rng.choice(NUMBERS, shape).view(np.uint64))
    records = words.view(dtype)[:, 0]
    for some in records, *np.split(records, len(records)):
        packed = as_array(pack(plan, some))
        assert len(packed) <= len(some) * packed_bytes_max(plan)
        assert unpack(plan, packed, len(some), dtype).tobytes() == some.tobytes()
        with pytest.raises(Malformed):
            unpack(plan, packed[:-1], len(some), dtype)


@pytest.mark.parametrize("wrong", [(1, 0, 16, 16, 16, 0), (0, 9, 16, 16, 16, 0), (0, 0, 17, 16, 16, 0)])
def test_a_plan_that_does_not_fit_is_refused(wrong):
    with pytest.raises(Malformed):
        unpack((wrong, *SERIES_PLAN[1:]), as_array(bytes(100)), 1, SERIES)


def test_a_healthy_row_packs_to_a_seventh():
    """This fails if the guesses no longer match what the fold writes."""
    table, routes, steps = (
        ConditionTable(Rule(1.0, 5.0, -1.0, -4.0, samples=3, clears_samples=3), 1),
        Routes(1),
        np.arange(20),
    )
    routes.by_series["table"] = routes.add_signal([table], steps[:1])
    columns = 1000 * steps + 1, 0 * steps, 1.8e9 + 15 * steps, steps / 100
    fold = Fold(columns, [None] * 4, [(1, 1.9e9)], np.zeros(WATCHED_PLACES, np.int32))
    fold.aim(routes, 10**6)
    assert not fold.go()
    rows = table.copy_rows(steps[:1])
    assert 0 < 7 * len(pack(plan_for_rows(table.row_type, 3), rows)) < rows.nbytes
