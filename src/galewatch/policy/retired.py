"""A queue of numbers in which each can also be found by a hash. It takes no object for any of them.

A large fleet has hundreds of thousands of retired slots, and an epoch frees most of them at once.
"""

from array import array

import numpy as np

from galewatch.policy.catalog import Numbers

NONE = -1
_BUCKETS_MIN = 64


class RetiredQueue:
    def __init__(self, numbers: Numbers, hashes: Numbers) -> None:
        """The oldest first. No number is negative."""
        count = len(numbers)
        self.numbers = array("q", numbers.tobytes())
        """By place. One that has been removed leaves `NONE`."""
        self._hashes = array("q", hashes.tobytes())
        self._mask = max(_BUCKETS_MIN, 2 << count.bit_length()) - 1
        pairs = np.sort((hashes & self._mask) << 32 | np.arange(count))
        buckets, places = pairs >> 32, pairs.astype(np.intc)
        is_last = np.diff(buckets, append=NONE) != 0
        newest, earlier = np.full(self._mask + 1, NONE, np.intc), np.full(count, NONE, np.intc)
        newest[buckets[is_last]] = places[is_last]
        earlier[places[1:]] = np.where(is_last, NONE, places)[:-1]
        self._newest, self._earlier = array("i", newest.tobytes()), array("i", earlier.tobytes())
        """A chain of places for each bucket of hashes."""

    def kept(self, start: int = 0) -> tuple[Numbers, Numbers]:
        """The numbers that have not been removed, and their hashes, without the `start` oldest."""
        numbers, hashes = np.frombuffer(self.numbers, np.int64), np.frombuffer(self._hashes, np.int64)
        places = np.flatnonzero(numbers != NONE)[start:]
        return numbers.take(places), hashes.take(places)

    def append(self, number: int, hashed: int) -> bool:
        """Returns whether the queue is now crowded, and should be built anew from what it has `kept`."""
        bucket, place = hashed & self._mask, len(self.numbers)
        self.numbers.append(number)
        self._hashes.append(hashed)
        self._earlier.append(self._newest[bucket])
        self._newest[bucket] = place
        return place >= self._mask

    def find(self, hashed: int, before: int = NONE) -> int:
        """The newest place with this hash, or the newest `before` one that was found."""
        place = self._newest[hashed & self._mask] if before == NONE else self._earlier[before]
        while place != NONE and self._hashes[place] != hashed:
            place = self._earlier[place]
        return place

    def remove(self, place: int) -> None:
        links, at = self._newest, self._hashes[place] & self._mask
        while links[at] != place:
            links, at = self._earlier, links[at]
        links[at], self.numbers[place] = self._earlier[place], NONE
