"""Finds the rows of the gate's lasting state that one step has changed, for the marks to carry.

*Lasting* state is what must survive a change of rules: decisions, actions, budgets, holds, pages, keys and
the like. With its changes in the log, a later release can rebuild it without knowing how this one decided
(`reopen.py`). The evidence is folded again, and votes and open slots are dropped, so neither is logged.

Each process encodes and hashes its own rows, and the coordinator joins the bytes. A step's digest covers the
*sum* of those hashes, so it does not depend on which process had a row, or on the order of the rows.

A row is addressed as in a checkpoint: by the dotted path of a struct or a dictionary, and a key in that.

Invariant: a watched field is a dictionary or holds a frozen value, and a dictionary's values are frozen too.
A change in place would go unseen. So would a dictionary that is replaced: use `refill`.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, MutableMapping, Sequence
from itertools import repeat
from operator import attrgetter
from typing import Any

import msgspec
import xxhash
import zstandard
from msgspec import Raw

from galewatch.packed_dict import PackedDict

_ABSENT: Any = object()
_HASHES = 1 << 64
_ARRAY_32, _MAP_32 = b"\xdd", b"\xdf"  # MessagePack's headers, each followed by a length.
_encode, _hash = msgspec.msgpack.Encoder().encode, xxhash.xxh3_64_intdigest
_compress = zstandard.ZstdCompressor(1).compress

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
    """The actions that ended, in any order."""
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


def _table_at(state: dict[str, Any], path: str) -> dict[Any, Any]:
    for name in path.split("."):
        state = state.setdefault(name, {})
    return state


Run = tuple[int, bytes]
"""A number of items, and the MessagePack of one after another."""


class EncodedRows(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One process's share of a step's `ChangedRows`."""

    removed: dict[str, Run]
    put: dict[str, Run]
    ended: Run
    hash_sum: int


def encode_rows(rows: ChangedRows) -> EncodedRows | None:
    """Encodes and hashes the rows and the actions that ended. Returns None if there are none."""
    if not (rows.removed or rows.put or rows.ended):
        return None
    ended = list(map(_encode, rows.ended))
    hash_sum, removed, put = sum(map(_hash, ended)), dict[str, Run](), dict[str, Run]()
    for sign, tables, runs in ("-", rows.removed, removed), ("+", rows.put, put):
        for path, table in tables.items():
            pairs = list(map(_encode, table.items()))
            hash_sum += sum(map(_hash, pairs, repeat(_hash(f"{sign}{path}".encode()))))
            # Without its first byte, the array of a key and a value is an item of a map.
            runs[path] = len(pairs), b"".join([pair[1:] for pair in pairs])
    return EncodedRows(removed, put, (len(ended), b"".join(ended)), hash_sum % _HASHES)


def join_rows(
    parts: Sequence[EncodedRows], origin: bytes, decisions: list[bytes], judged: list[tuple[int, str]]
) -> tuple[bytes, int]:
    """Returns a step's encoded `ChangedRows`, and the sum of their hashes. It opens no row."""
    removed, put = _joined_tables(part.removed for part in parts), _joined_tables(part.put for part in parts)
    ended = [part.ended for part in parts if part.ended[0]]
    fields = {"origin": origin, "removed": removed, "put": put, "decisions": decisions, "judged": judged}
    fields["ended"] = ended and _joined(_ARRAY_32, ended)
    hash_sum = sum(part.hash_sum for part in parts) + _hash(_encode((origin, decisions, judged)))
    return _encode({name: value for name, value in fields.items() if value}), hash_sum % _HASHES


def _joined_tables(parts: Iterable[dict[str, Run]]) -> dict[str, Raw]:
    runs: dict[str, list[Run]] = {}
    for part in parts:
        for path, run in part.items():
            runs.setdefault(path, []).append(run)
    return {path: _joined(_MAP_32, table) for path, table in runs.items()}


def _joined(header: bytes, runs: list[Run]) -> Raw:
    count = sum(count for count, _ in runs)
    return Raw(b"".join([header, count.to_bytes(4, "big"), *(body for _, body in runs)]))


class _UnopenedRows(ChangedRows):
    put: dict[str, dict[Any, Raw]] = {}
    ended: list[Raw] = []


def hash_sum_of(step: bytes) -> int:
    """Works out again what `join_rows` gave, from the encoded rows that a mark has carried."""
    rows = msgspec.msgpack.decode(step, type=_UnopenedRows)
    parts = [part] if (part := encode_rows(rows)) else []
    return join_rows(parts, rows.origin, rows.decisions, rows.judged)[1]


def digest_after(digest: str, index: int, hash_sum: int) -> str:
    """Each digest covers the one before, so a confirmed one vouches for every row that led to it."""
    return xxhash.xxh3_64_hexdigest(b"%s %d %d" % (digest.encode(), index, hash_sum))


def pack_steps(steps: dict[int, bytes]) -> bytes:
    """Some steps' encoded rows by the index of their entry, as a mark carries them."""
    return _compress(_encode(steps)) if steps else b""


def unpack_steps(packed: bytes) -> dict[int, bytes]:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=dict[int, bytes]) if packed else {}


class TrackedDict(dict[Any, Any], MutableMapping[Any, Any]):
    """A dictionary that remembers which keys have been written."""

    __slots__ = "_number", "_written", "appended", "before"

    def __init__(self, rows: Mapping[Any, Any], number: int, written: set[int]) -> None:
        """It adds its `number` to `written`, so that a step need not look at every table."""
        dict.__init__(self, rows)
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
        self._store(key, value)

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

    _store: Callable[..., None] = dict.__setitem__

    # A dictionary's own versions of these would bypass the three above.
    clear, popitem = MutableMapping.clear, MutableMapping.popitem
    setdefault, update = MutableMapping.setdefault, MutableMapping.update


class _TrackedPackedDict(TrackedDict, PackedDict[Any]):
    """`before` may have a deleted row still packed. That is never compared, unless its table is trimmed."""

    def __init__(self, rows: PackedDict[Any], number: int, written: set[int]) -> None:
        TrackedDict.__init__(self, rows.copy(), number, written)
        PackedDict.__init__(self, rows.value_type, rows.is_in_use)

    _store = PackedDict.__setitem__


put_unwatched: Callable[[dict[Any, Any], Any, Any], None] = dict.__setitem__
drop_unwatched: Callable[[dict[Any, Any], Any, None], Any] = dict.pop
"""These two are for a change that leaves the row's lasting part as it was, or absent."""


def refill(table: dict[Any, Any], rows: Mapping[Any, Any]) -> None:
    """Gives a watched dictionary just these rows."""
    if list(table.items()) != list(rows.items()):
        for key in list(table):  # `clear` would take ever longer to find the first key.
            del table[key]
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
        tracked: Callable[..., TrackedDict] = (
            _TrackedPackedDict if isinstance(rows, PackedDict) else TrackedDict
        )
        self._tables.append((path, table := tracked(rows, len(self._tables), self._written)))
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
