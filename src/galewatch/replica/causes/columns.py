"""Compact tables by slot. A change costs a few steps of Python, however large the table is."""

from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from galewatch.policy.catalog import lengthened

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
    """A short name takes 16 bytes here, and five times that as a Python string. A blank slot's is empty."""

    def __init__(self, names: Sequence[str]) -> None:
        self._names = np.array(names, np.dtypes.StringDType())
        self._are_named: NDArray[np.bool_] = self._names != ""
        self._found: dict[str, list[int]] = {}

    def __len__(self) -> int:
        return len(self._names)

    def __getitem__(self, slot: int) -> str:
        name: str = self._names.item(slot)
        return name

    def listed(self) -> list[str]:
        names: list[str] = self._names.tolist()
        return names

    def listed_later(self) -> Callable[[], list[str]]:
        """Returns a function that lists the names as they are now, on any thread."""
        return self._names.copy().tolist

    def are_named(self, slots: NDArray[np.int64] | Slots) -> NDArray[np.bool_]:
        return self._are_named[slots]

    def fit(self, count: int) -> None:
        if more := count - len(self._names):
            self._names = np.concatenate([self._names, np.zeros(more, self._names.dtype)])
            self._are_named = lengthened(self._are_named, count)

    def rename(self, slot: int, name: str) -> bool:
        """Returns whether that changed it."""
        if (old := self[slot]) != name:
            self._found.pop(old, None)
            self._found.pop(name, None)
            self._names[slot], self._are_named[slot] = name, bool(name)
        return old != name

    def slots_of(self, name: str) -> list[int]:
        """It takes a scan of all names, but the few that are asked for are asked for again and again."""
        if (found := self._found.get(name)) is None:
            if len(self._found) >= FOUND_KEPT:
                self._found.clear()
            found = self._found[name] = np.flatnonzero(self._names == name).tolist()
        return found
