"""Compact tables by slot. A change costs a few steps of Python, however large the table is."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.native.library import Integers
from galewatch.native.texts import Texts, hash_of

Slots = NDArray[np.int32]

FOUND_KEPT = 10_000


def _packed(items: Slots, keys: Slots) -> tuple[memoryview, memoryview]:
    """The items in the order of their keys and then of themselves, and where each key's begin."""
    ordered = np.sort(keys.astype(np.int64) << 32 | items).astype(np.int32)
    return ordered.data, np.concatenate([[0], np.bincount(keys).cumsum()]).astype(np.int32).data


def _unpacked(items: memoryview, starts: memoryview, key: int) -> list[int]:
    return items[starts[key] : starts[key + 1]].tolist() if 0 <= key < len(starts) - 1 else []


class Edges:
    """Which slots each one points to, in the order in which they were given, and which point to it."""

    def __init__(self, sources: Slots, targets: Slots) -> None:
        """`sources` are in rising order."""
        self.count = len(targets)
        self._forward = targets.data, _packed(targets, sources)[1]
        self._backward = _packed(sources, targets)
        self._changed: dict[int, list[int]] = {}
        self._toggled: dict[int, set[int]] = {}
        """By target: the sources that have begun or ceased to point to it."""

    def pairs(self) -> tuple[Slots, Slots]:
        """What the constructor takes."""
        targets, starts = map(np.asarray, self._forward)
        sources = np.repeat(np.arange(len(starts) - 1), np.diff(starts))
        kept = ~np.isin(sources, list(self._changed))
        new = np.array([(one, to) for one, its in self._changed.items() for to in its]).reshape(-1, 2)
        sources, targets = np.append(sources[kept], new[:, 0]), np.append(targets[kept], new[:, 1])
        order = sources.argsort(kind="stable")
        return sources[order].astype(np.int32), targets[order].astype(np.int32)

    def targets(self, source: int) -> list[int]:
        changed = self._changed.get(source)
        return _unpacked(*self._forward, source) if changed is None else changed

    def sources(self, target: int) -> set[int]:
        return set(_unpacked(*self._backward, target)).symmetric_difference(self._toggled.get(target, ()))

    def point(self, source: int, targets: list[int]) -> set[int]:
        """Returns the targets that it has gained or lost."""
        if (old := self.targets(source)) != targets:
            self._changed[source], self.count = targets, self.count + len(targets) - len(old)
        for target in (toggled := set(old).symmetric_difference(targets)):
            self._toggled.setdefault(target, set()).symmetric_difference_update([source])
        return toggled


class NameColumn:
    """Names by slot, with no Python object for any. A blank slot's is empty."""

    def __init__(self, names: msgspec.Raw | Sequence[str]) -> None:
        """`names` may be an array of MessagePack."""
        self.texts = Texts(names, "")
        self._hashes: Integers | None = None
        """They are made when a name is first looked up."""
        self._found: dict[str, list[int]] = {}

    def __len__(self) -> int:
        return len(self.texts)

    def __getitem__(self, slot: int) -> str:
        return self.texts[slot]

    def are_named(self, slots: Integers | Slots) -> NDArray[np.bool_]:
        return self.texts.spans.take(slots).astype(np.bool_)

    def fit(self, count: int) -> None:
        if count > len(self):
            self.texts.lengthen(count)
            self._hashes = None
            self._found.pop("", None)

    def rename(self, slot: int, name: str) -> bool:
        """Returns whether that changed it."""
        if (old := self[slot]) != name:
            self._found.pop(old, None)
            self._found.pop(name, None)
            self.texts[slot] = name
            if self._hashes is not None:
                self._hashes[slot] = hash_of(name)
        return old != name

    def slots_of(self, name: str) -> list[int]:
        """It scans all hashes, but the few names that are asked for are asked for again and again."""
        if (found := self._found.get(name)) is None:
            if len(self._found) >= FOUND_KEPT:
                self._found.clear()
            if self._hashes is None:
                self._hashes = self.texts.hashes()
            alike = np.flatnonzero(self._hashes == hash_of(name)).tolist()
            found = self._found[name] = [slot for slot in alike if self[slot] == name]
        return found
