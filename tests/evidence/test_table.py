import numpy as np
import pytest

from galewatch.evidence.table import HashTable


def draw(seed, count):
    return np.random.default_rng(seed).integers(-(2**63), 2**63 - 1, count)


@pytest.mark.parametrize("count", [0, 1, 2, 819, 820, 100_000])
def test_known_hashes_get_their_numbers_and_others_get_zero(count):
    hashes = draw(count, count)
    table = HashTable(hashes)
    assert table.find(hashes).tolist() == list(range(1, count + 1))
    assert not table.find(np.append(draw(7**9, 10_000), [0, -1, 1])).any()


def test_every_bit_is_compared():
    hashes = draw(1, 5000)
    table = HashTable(hashes)
    for bit in range(64):
        assert not table.find(hashes ^ np.int64(1) << bit).any()


def test_hashes_that_crowd_two_slots_make_the_table_grow():
    hashes = np.arange(1, 5) << 10
    assert HashTable(hashes).find(hashes).tolist() == [1, 2, 3, 4]


def test_equal_hashes_are_refused():
    with pytest.raises(RuntimeError, match="share a hash"):
        HashTable(np.array([5 << 40, 99, 5 << 40]))
