"""Dealing gives each reader what a sift of its own would."""

import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.native.deal import CONSUMERS_MAX, DealRoutes, Route, columns_from, look_up_readers, scattered

FIRST = 2**61


def deal(columns, optional, table):
    """Series 0 is that of strays, which has no route."""
    readers, _ = look_up_readers(
        DealRoutes([Route(len(table) - 1, table[1:], False)]), columns[1], None, (0, 0)
    )
    pieces = scattered(columns, optional, FIRST, readers, everyone=2**64 - 1)
    return {reader: columns_from(*piece, FIRST) for reader, piece in pieces.items()}


def run_of(series, random):
    return FIRST + random.integers(0, 2**32, len(series)), series, *random.random((2, len(series)))


@pytest.mark.parametrize("seed", range(20))
def test_each_reader_gets_its_rows_in_order(seed):
    random = np.random.default_rng(seed)
    table = np.bitwise_and.reduce(random.integers(0, 2**64, (1 + seed % 6, 50), np.uint64))
    table[0] = 0
    whole = run_of(random.integers(0, 50, 15 * seed), random)
    count = 15 * seed
    optional = [
        random.integers(0, most, count) * (random.random(count) < share) if seed % step else None
        for most, share, step in ((2**63, 0.01, 2), (2**32, 0.3, 3), (2**63, 0.003, 5), (2**31, 0.1, 7))
    ]
    dealt = deal(whole, optional, table)
    for reader in range(CONSUMERS_MAX):
        rows = np.flatnonzero(table[whole[1]] >> reader & 1)
        assert (reader in dealt) == bool(len(rows))
        columns, its_optional = dealt.get(reader, ((), ()))
        for column, source in zip((*columns, *its_optional), (*whole, *optional), strict=False):
            wanted = [0] * len(rows) if source is None else source[rows].tolist()
            assert ([0] * len(rows) if column is None else column.tolist()) == wanted


@pytest.mark.parametrize("series", [-1, 50, 2**62])
def test_a_series_outside_the_table_is_refused(series):
    with pytest.raises(Malformed, match="beyond the catalog"):
        run = run_of(np.array([0] * 40 + [series]), np.random.default_rng(0))
        deal(run, [None] * 4, np.ones(50, np.uint64))
