"""Dealing gives each reader what a sift of its own would."""

import numpy as np
import pytest

from galewatch.errors import Malformed
from galewatch.native.deal import CONSUMERS_MAX, Route, Routes, gathered, rows_by_reader


def deal(columns, series, table):
    """Series 0 is that of strays, which has no route."""
    routes, readers = Routes([Route(len(table) - 1, table[1:], False)]), np.empty(len(series), np.uint64)
    routes.look_up(series, 0, len(series), readers)
    rows, by_reader = rows_by_reader(readers)
    counts = [by_reader.get(reader, 0) for reader in range(CONSUMERS_MAX)]
    return [np.frombuffer(b"".join(gathered(one, rows, counts)), one.dtype) for one in columns], counts


def run_of(series, random):
    return random.integers(0, 2**62, len(series)), series, *random.random((2, len(series)))


@pytest.mark.parametrize("seed", range(20))
def test_each_reader_gets_its_rows_in_order(seed):
    random = np.random.default_rng(seed)
    table = np.bitwise_and.reduce(random.integers(0, 2**64, (1 + seed % 6, 50), np.uint64))
    table[0] = 0
    whole = run_of(random.integers(0, 50, 15 * seed), random)
    dealt, counts = deal(whole, whole[1], table)
    rows = [np.flatnonzero(table[whole[1]] >> reader & 1) for reader in range(CONSUMERS_MAX)]
    assert counts == list(map(len, rows))
    for column, source in zip(dealt, whole, strict=True):
        assert column.tolist() == source[np.concatenate(rows)].tolist()


@pytest.mark.parametrize("series", [-1, 50, 2**62])
def test_a_series_outside_the_table_is_refused(series):
    with pytest.raises(Malformed, match="beyond the catalog"):
        run = run_of(np.array([0] * 40 + [series]), np.random.default_rng(0))
        deal(run, run[1], np.ones(50, np.uint64))
