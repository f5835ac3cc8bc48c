"""Says which fields hold the memory that can be reached from an object."""

import gc
import sys
from collections import Counter, deque
from collections.abc import Callable
from types import ModuleType

import msgspec
import numpy as np

FIELDS_NAMED = 3


def census(root: object, size_of: Callable[[object], int] = sys.getsizeof) -> Counter[str]:
    """Bytes, by the last few fields on the shortest way to them.

    An array counts whole, even if it was never written. Functions and their caches do not count.
    """
    sizes: Counter[str] = Counter()
    seen: dict[int, object] = {}
    queue = deque([(root, ())])
    while queue:
        item, path = queue.popleft()
        if id(item) in seen or callable(item) or isinstance(item, ModuleType):
            continue
        seen[id(item)] = item
        sizes[" ".join(path)] += size_of(item) + _viewed_bytes(item)
        for name, value in _fields(item).items():
            queue.append((value, (*path[1 - FIELDS_NAMED :], f"{type(item).__name__}.{name}")))
        queue.extend((each, path) for each in _contents(item))
    return sizes


def _viewed_bytes(item: object) -> int:
    return memoryview(item).nbytes if isinstance(item, memoryview | msgspec.Raw) else 0


def _fields(item: object) -> dict[str, object]:
    if isinstance(item, msgspec.Struct):
        return msgspec.structs.asdict(item)
    return getattr(item, "__dict__", {}) if type(item).__module__.startswith("galewatch") else {}


def _contents(item: object) -> list[object]:
    if isinstance(item, dict):
        return [*item, *dict.values(item)]  # Packed ones count as they are.
    return [item.base] if isinstance(item, np.ndarray) else gc.get_referents(item)
