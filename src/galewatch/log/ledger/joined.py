"""Joins routine records into one entry, and splits that entry again for its readers.

An entry costs every member much the same however small it is, so the leader appends a round's routine
records as one `Kind.RECORDS` entry. Each record in it still has a position and an index of its own.
`LogClient` splits the entry, so readers see the entries that there would have been without joining, and
can set one of them aside alone.

Release 0.9.0 cannot read such an entry. So a leader joins nothing until the log holds `MAY_JOIN`, and
a member bars earlier releases from its folder before it stores that mark.
"""

from collections.abc import Iterable

import msgspec

from galewatch.errors import InvalidInput
from galewatch.log.entries import Entry, Kind

MAY_JOIN = b"\x91\xa8may_join"
"""The payload of a `Kind.MARK` entry. A leader appends it once no member can run 0.9.0 again."""
FIRST_RULES = 10
"""A cluster whose gates have confirmed output under these rules cannot go back to 0.9.0."""


class Records(msgspec.Struct, array_like=True):
    """The payload of a `Kind.RECORDS` entry."""

    through_last_patch: int
    """How many of the records there are up to the last that changes the inventory. It is 0 if none does."""
    payloads: list[bytes]


class _Heading(msgspec.Struct, array_like=True):
    through_last_patch: int


_records, _headings = msgspec.msgpack.Decoder(Records), msgspec.msgpack.Decoder(_Heading)


def allows_joining(entry: Entry) -> bool:
    return entry.kind == Kind.MARK and entry.payload == MAY_JOIN


def unpack(payload: bytes) -> Records:
    try:
        return _records.decode(payload)
    except msgspec.DecodeError as error:
        raise InvalidInput(f"joined records do not decode: {error}") from None


def last_patch_index(entry: Entry) -> int | None:
    """Returns the index of a joined entry's last patch, without unpacking its records."""
    count = _headings.decode(entry.payload).through_last_patch
    return entry.first_index + count - 1 if count else None


def split(entries: Iterable[Entry]) -> list[Entry]:
    """Returns the entries with each joined one replaced by a `Kind.RECORD` entry for each of its records."""
    plain: list[Entry] = []
    record = Kind.RECORD
    for entry in entries:
        if entry.kind is not Kind.RECORDS:
            plain.append(entry)
            continue
        index, first = entry.first_index, entry.first
        term, time, steady, batches, skipped = (
            entry.term,
            entry.time,
            entry.steady,
            entry.batches,
            entry.skipped,
        )
        plain += [
            Entry(index + number, term, first + number, 1, time, steady, record, batches, skipped, payload)
            for number, payload in enumerate(unpack(entry.payload).payloads)
        ]
    return plain
