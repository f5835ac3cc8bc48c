"""Reads the decisions and ended actions that a gate of 0.4.0 stored, in SQLite, before its checkpoint."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path

import msgspec
import xxhash

from galewatch_compat.release_0_5_0.errors import Malformed
from galewatch_compat.release_0_5_0.gate.decisions import Ordered
from galewatch_compat.release_0_5_0.gate.history.rows import Row
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Act
from galewatch_compat.release_0_5_0.migrate.old_gate.gate import Memory


class _Heading(msgspec.Struct):
    time: float
    action: Ordered | None


_heading, _act = msgspec.json.Decoder(_Heading).decode, msgspec.json.Decoder(Act).decode


def ended_actions(data: Path, memory: Memory) -> dict[str, Act]:
    """By id. It raises `Malformed` unless the history is whole, and is the one that led to `memory`."""
    digest, ordered = "", []
    for _, json in _rows(data, "decisions", memory.totals.decisions):
        digest = xxhash.xxh3_64_hexdigest(digest.encode() + json)
        if action := _heading(json).action:
            ordered.append(action.id)
    if digest != memory.totals.digest:
        raise Malformed("some of its decisions are missing")
    # The history was saved before the checkpoint, or on its own, so it may know of later ends.
    live = {act.id for dossier in memory.dossiers.values() if (act := dossier.unfinished)}
    stored = (_act(json) for _, json in _rows(data, "actions", memory.totals.decisions))
    ended = {act.id: act for act in stored if act.id not in live}
    if lost := set(ordered) - live - ended.keys():
        raise Malformed(f"the end of action {min(lost)} is missing")
    return ended


def decisions(data: Path, count: int) -> Iterator[Row]:
    return (Row(number, _heading(json).time, json) for number, json in _rows(data, "decisions", count))


def _rows(data: Path, table: str, last: int) -> Iterator[tuple[int, bytes]]:
    if not last:
        return
    address = (data / "gate" / "history.sqlite").absolute().as_uri() + "?mode=rw"
    query = f"SELECT number, json, checksum FROM {table} WHERE number BETWEEN 1 AND ? ORDER BY number"
    try:
        with contextlib.closing(sqlite3.connect(address, uri=True)) as database:
            for number, json, checksum in database.execute(query, (last,)):
                if not isinstance(json, bytes) or checksum != xxhash.xxh3_64_digest(json, seed=number):
                    raise Malformed(f"row {number} of its {table} is damaged")
                yield number, json
    except sqlite3.Error as error:
        raise Malformed(f"its history cannot be read: {error}") from None
