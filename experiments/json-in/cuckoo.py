"""A fixed table from 64-bit hashes to small numbers, read a whole column at a time.

It is a cuckoo table: a hash is in one of two slots, so a lookup is two gathers and no loop. A slot is one
word. Its place already says what the hash's low bits are, so those bits hold the number instead, and all
64 are still compared.
"""

import numpy as np

Integers = np.ndarray

_EVICTION_ROUNDS_MAX = 200
_DOUBLINGS_MAX = 3


class HashTable:
    """Numbers the hashes from 1, in the order given. Any other hash gets 0."""

    def __init__(self, hashes: Integers) -> None:
        bits = max(10, (len(hashes) * 5 // 4).bit_length())
        for extra in range(_DOUBLINGS_MAX + 1):
            self._low = (1 << bits + extra) - 1
            self._halves = np.zeros((2, self._low + 1), np.int64)
            if self._fill(hashes) and (self.find(hashes) == np.arange(1, len(hashes) + 1)).all():
                return
        raise RuntimeError("two series share a hash: start again, which draws a new hash key")

    def find(self, hashes: Integers) -> Integers:
        return self._probe(0, hashes) | self._probe(1, hashes.byteswap())

    def _probe(self, half: int, hashes: Integers) -> Integers:
        slots = hashes & self._low
        numbers: Integers = self._halves[half].take(slots) ^ hashes ^ slots
        numbers *= numbers.view(np.uint64) <= self._low
        return numbers

    def _fill(self, hashes: Integers) -> bool:
        """Everyone without a slot takes one at once. Those evicted or overwritten try the other half."""
        by_number = np.append(0, hashes)
        homeless = np.arange(1, len(by_number))
        for turn in range(_EVICTION_ROUNDS_MAX):
            if not len(homeless):
                return True
            half = self._halves[turn % 2]
            keys = by_number[homeless].byteswap() if turn % 2 else by_number[homeless]
            slots = keys & self._low
            evicted = half[slots] & self._low
            half[slots] = keys ^ slots | homeless
            won = half[slots] & self._low == homeless
            homeless = np.append(homeless[~won], evicted[won & (evicted != 0)])
        return False
