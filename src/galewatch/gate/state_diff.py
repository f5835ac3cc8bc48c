"""Finds the rows of the gate's lasting state that one step has changed, for the marks to carry.

*Lasting* state is what must survive a change of rules: decisions, actions, budgets, holds, pages, keys and
the like. With its changes in the log, a later release can rebuild it without knowing how this one decided
(`reopen.py`). The evidence is folded again, and votes and open slots are dropped, so neither is logged.

A row is addressed as in a checkpoint: by the dotted path of a struct or a dictionary, and a key in that.

Invariant: a watched field is a dictionary or holds a frozen value, and a dictionary's values are frozen too.
A change in place would go unseen. So would a dictionary that is replaced: use `refill`.
"""

from collections.abc import Callable, Collection, Mapping, MutableMapping
from operator import attrgetter
from typing import Any

import msgspec
import xxhash
import zstandard

_ABSENT: Any = object()

Trim = Callable[[Any], object]
"""Gives the part of a row that lasts, or None if none does."""


class ChangedRows(msgspec.Struct, omit_defaults=True):
    """What one step changed. This layout is the same in every release."""

    origin: bytes = b""
    """In a log's first step: the checkpoint of a blank gate, for a log that ends before its first seal."""
    removed: dict[str, dict[Any, None]] = {}
    put: dict[str, dict[Any, Any]] = {}
    """Applied after `removed`, so a row that is in both moves to the end of its table."""
    decisions: list[bytes] = []
    """As JSON."""
    ended: list[Any] = []
    """The actions that ended."""
    judged: list[tuple[int, str]] = []
    """Actions' outcomes, each after the number of its decision."""

    def apply_to(self, state: dict[str, Any]) -> None:
        """`state` is a checkpoint of the release that wrote the rows, decoded without types."""
        for path, keys in self.removed.items():
            table = _table_at(state, path)
            for key in keys:
                table.pop(key, None)
        for path, rows in self.put.items():
            _table_at(state, path).update(rows)


NO_ROWS = ChangedRows()


def _table_at(state: dict[str, Any], path: str) -> dict[Any, Any]:
    for name in path.split("."):
        state = state.setdefault(name, {})
    return state


def digest_after(digest: str, index: int, rows: bytes) -> str:
    """Each digest covers the one before, so a confirmed one vouches for every row that led to it."""
    return xxhash.xxh3_64_hexdigest(b"%s %d %s" % (digest.encode(), index, rows))


def pack_steps(steps: dict[int, bytes]) -> bytes:
    """Some steps' encoded rows by the index of their entry, as a mark carries them."""
    return zstandard.compress(msgspec.msgpack.encode(steps), 1) if steps else b""


def unpack_steps(packed: bytes) -> dict[int, bytes]:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=dict[int, bytes]) if packed else {}


class TrackedDict(dict[Any, Any], MutableMapping[Any, Any]):
    """A dictionary that remembers which keys have been written."""

    __slots__ = "_number", "_written", "appended", "before"

    def __init__(self, rows: Mapping[Any, Any], number: int, written: set[int]) -> None:
        """It adds its `number` to `written`, so that a step need not look at every table."""
        super().__init__(rows)
        self._number, self._written = number, written
        self.before: dict[Any, Any] = {}
        """What each written key held when the step began."""
        self.appended: dict[Any, None] = {}
        """The keys that are new, or were deleted and set again, in the order in which they now stand."""

    def __setitem__(self, key: Any, value: Any) -> None:
        if key not in self:
            self.appended[key] = None
        if key not in self.before:
            self.before[key] = self.get(key, _ABSENT)
            self._written.add(self._number)
        dict.__setitem__(self, key, value)

    def __delitem__(self, key: Any) -> None:
        self.before.setdefault(key, dict.pop(self, key))
        self.appended.pop(key, None)
        self._written.add(self._number)

    def pop(self, key: Any, default: Any = _ABSENT, /) -> Any:
        if default is not _ABSENT and key not in self:
            return default
        value = self[key]
        del self[key]
        return value

    # A dictionary's own versions of these would bypass the three above.
    clear, popitem = MutableMapping.clear, MutableMapping.popitem
    setdefault, update = MutableMapping.setdefault, MutableMapping.update


put_unwatched: Callable[[dict[Any, Any], Any, Any], None] = dict.__setitem__
drop_unwatched: Callable[[dict[Any, Any], Any, None], Any] = dict.pop
"""These two are for a change that leaves the row's lasting part as it was, or absent."""


def refill(table: dict[Any, Any], rows: Mapping[Any, Any]) -> None:
    """Gives a watched dictionary just these rows."""
    if list(table.items()) != list(rows.items()):
        table.clear()
        table.update(rows)


class ChangeTracker:
    """Turns the dictionaries of some structs into `TrackedDict`s, so call it before anything else holds
    one."""

    def __init__(
        self, structs: Mapping[str, msgspec.Struct], working: Collection[str], trims: Mapping[str, Trim]
    ) -> None:
        """All are by path. `working` names the fields that do not last."""
        self._tables: list[tuple[str, TrackedDict]] = []
        self._written: set[int] = set()
        self._scalars: list[_Scalars] = []
        self._trims, self._noted = trims, dict[str, dict[Any, Any]]()
        for path, struct in structs.items():
            self._watch(path, struct, working)

    def _watch(self, path: str, struct: msgspec.Struct, working: Collection[str]) -> None:
        scalars = []
        for name, value in msgspec.structs.asdict(struct).items():
            if (inner := f"{path}.{name}") in working:
                continue
            if isinstance(value, dict):
                setattr(struct, name, self.table(inner, value))
            elif isinstance(value, msgspec.Struct) and not value.__struct_config__.frozen:
                self._watch(inner, value, working)
            elif isinstance(value, list | set):
                raise TypeError(f"{inner} can change in place: make it a dictionary or a tuple")
            else:
                scalars.append(name)
        if scalars:
            self._scalars.append(_Scalars(path, struct, scalars))

    def table(self, path: str, rows: Mapping[Any, Any]) -> TrackedDict:
        """The watched dictionary to use in place of `rows`."""
        self._tables.append((path, table := TrackedDict(rows, len(self._tables), self._written)))
        return table

    def note(self, path: str, key: object, value: object) -> None:
        """Adds a row that no watched struct holds."""
        self._noted.setdefault(path, {})[key] = value

    def take(self) -> ChangedRows:
        """What has changed since the last call."""
        rows, self._noted = ChangedRows(put=self._noted), {}
        for scalars in self._scalars:
            if (now := scalars.read(scalars.struct)) != scalars.last:
                rows.put[scalars.path] = scalars.take(now)
        if self._written:
            for number in sorted(self._written):
                self._take_from(*self._tables[number], rows)
            self._written.clear()
        return rows

    def _take_from(self, path: str, table: TrackedDict, rows: ChangedRows) -> None:
        trim = self._trims.get(path)
        # The order of the writes may differ between gates. The order of a table does not.
        for key in [*sorted(table.before.keys() - table.appended.keys()), *table.appended]:
            old, new = table.before[key], table.get(key, _ABSENT)
            if trim:
                old = _ABSENT if old is _ABSENT else trim(old) or _ABSENT
                new = _ABSENT if new is _ABSENT else trim(new) or _ABSENT
            if is_removed := old is not _ABSENT and (new is _ABSENT or key in table.appended):
                rows.removed.setdefault(path, {})[key] = None
            if new is not _ABSENT and (is_removed or new != old):
                rows.put.setdefault(path, {})[key] = new
        table.before.clear()
        table.appended.clear()


class _Scalars:
    """A struct's other fields, which are few enough to compare at every step."""

    def __init__(self, path: str, struct: msgspec.Struct, names: list[str]) -> None:
        self.path, self.struct, self._names = path, struct, names
        self.read = attrgetter(*names, "__class__")  # With a single name it would not give a tuple.
        self.last: tuple[object, ...] = self.read(struct)

    def take(self, now: tuple[object, ...]) -> dict[str, object]:
        """The fields that differ between the `last` reading and this one."""
        last, self.last = self.last, now
        return {name: new for name, old, new in zip(self._names, last, now, strict=False) if new != old}
