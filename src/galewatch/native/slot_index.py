"""Finds a target's slot by its name, in 12 bytes for each target where a `dict` takes over a hundred."""

from array import array
from collections.abc import Iterator, Mapping

from galewatch.native.fleet_columns import Blobs

RECENT_MAX = 4096
_NO_SLOT, _HASH_MASK = -1, 2**31 - 1


class SlotIndex(Mapping[str, int]):
    """A chained hash table over a column of names. It grows by linear hashing, one bucket at a time, so no
    step takes longer in a larger fleet. It lists names by slot, so Python's random hashes decide no order."""

    def __init__(self, names: Blobs) -> None:
        self._names, self._count = names, 0
        self._heads, self._half = array("i", [_NO_SLOT]), 1
        """`_half` is the largest power of two that is no more than the number of buckets."""
        self._hashes, self._next = array("i"), array("i")
        self._recent: dict[str, int] = {}
        """A target that stirs is asked for many times in a row."""

    def add_slots(self, count: int) -> None:
        self._hashes.extend(more := array("i", [_NO_SLOT]) * count)
        self._next.extend(more)

    def _bucket(self, hashed: int) -> int:
        bucket = hashed & (2 * self._half - 1)
        return bucket if bucket < len(self._heads) else bucket - self._half

    def find(self, name: str) -> int | None:
        if (slot := self._recent.get(name)) is not None:
            return slot
        slot = self._heads[self._bucket(hashed := hash(name) & _HASH_MASK)]
        while slot != _NO_SLOT:
            if self._hashes[slot] == hashed and self._names[slot].decode() == name:
                if len(self._recent) >= RECENT_MAX:
                    self._recent.clear()
                self._recent[name] = slot
                return slot
            slot = self._next[slot]
        return None

    def add(self, name: str, slot: int) -> None:
        """The name must be new, and the slot free."""
        self._names[slot], self._hashes[slot] = name.encode(), hash(name) & _HASH_MASK
        self._link(slot)
        self._count += 1
        if self._count > len(self._heads):
            self._split()

    def _link(self, slot: int) -> None:
        bucket = self._bucket(self._hashes[slot])
        self._next[slot], self._heads[bucket] = self._heads[bucket], slot

    def _split(self) -> None:
        heads, bucket = self._heads, len(self._heads) - self._half
        slot, heads[bucket] = heads[bucket], _NO_SLOT
        heads.append(_NO_SLOT)
        if len(heads) == 2 * self._half:
            self._half *= 2
        while slot != _NO_SLOT:
            following = self._next[slot]
            self._link(slot)
            slot = following

    def remove(self, name: str) -> None:
        slot = self[name]
        links, at = self._heads, self._bucket(self._hashes[slot])
        while links[at] != slot:
            links, at = self._next, links[at]
        links[at], self._hashes[slot] = self._next[slot], _NO_SLOT
        self._count -= 1
        del self._recent[name]

    def __getitem__(self, name: str) -> int:
        if (slot := self.find(name)) is None:
            raise KeyError(name)
        return slot

    def __contains__(self, name: object) -> bool:
        return name in self._recent or (isinstance(name, str) and self.find(name) is not None)

    def __iter__(self) -> Iterator[str]:
        return (self._names[slot].decode() for slot, hashed in enumerate(self._hashes) if hashed != _NO_SLOT)

    def __len__(self) -> int:
        return self._count
