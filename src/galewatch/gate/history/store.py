"""Every decision ever made, on disk, so that the gate's memory does not grow with them.

Rows wait in memory until the next checkpoint, and reach the disk before it does. They stay in memory until
the one after, since that is where nearly all readers are. A row that is missing or fails its checksum reads
as absent, and a file that SQLite cannot read is replaced by an empty one. `historian.py` fills such holes.
"""

import asyncio
import logging
import sqlite3
import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import takewhile
from pathlib import Path

import msgspec
import xxhash

from galewatch.gate.api import Row
from galewatch.gate.gate import Output

log = logging.getLogger(__name__)

ROWS_PER_INSERT = 300
"""SQLite hands the interpreter back and forth at each statement, which a busy gate pays for."""

_SCHEMA = """
CREATE TABLE IF NOT EXISTS decisions (number INTEGER PRIMARY KEY, json BLOB NOT NULL, checksum BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS actions (number INTEGER PRIMARY KEY, json BLOB NOT NULL, checksum BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS progress (key INTEGER PRIMARY KEY, whole_to INTEGER NOT NULL);
PRAGMA user_version = 1;
"""


@dataclass
class _Table:
    name: str
    unsaved: dict[int, bytes] = field(default_factory=dict)
    last_saved: dict[int, bytes] = field(default_factory=dict)


class History:
    def __init__(self, path: Path) -> None:
        self._path, self._writing = path, threading.Lock()
        self._decisions, self._actions = _Table("decisions"), _Table("actions")
        self.whole_to = 0
        """Up to this number, every decision and every action that has ended is here, as far as is known."""
        try:
            self._open()
        except sqlite3.DatabaseError as error:
            self._start_afresh(error)

    def _open(self) -> None:
        self._writer = sqlite3.connect(self._path, check_same_thread=False, cached_statements=4)
        self._reader = sqlite3.connect(self._path)
        self._writer.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;" + _SCHEMA)
        found = self._reader.execute("SELECT CAST(whole_to AS INTEGER) FROM progress").fetchone()
        self.whole_to = max(0, found[0] or 0) if found else 0

    def _start_afresh(self, error: sqlite3.DatabaseError) -> None:
        log.error("the decision history is damaged, and will be rebuilt: %s", error)
        self.close()
        remove(self._path)
        self._open()

    def close(self) -> None:
        with self._writing:
            self._reader.close()
            self._writer.close()

    def record(self, output: Output) -> None:
        for decision, json, _ in output.decisions:
            self._decisions.unsaved[decision.number] = json
            self.whole_to += self.whole_to == decision.number - 1
        for act in output.acts.values():
            if act.finished is not None:
                self._actions.unsaved[act.fence] = msgspec.json.encode(act)

    def add(self, rows: Iterable[Row]) -> None:
        for row in rows:
            self._decisions.unsaved[row.number] = row.decision
            if row.action:
                self._actions.unsaved[row.number] = row.action

    # Reading: from the first of `numbers`, for as long as no decision is missing.

    def decisions(self, numbers: range) -> list[bytes]:
        return list(takewhile(bool, self._read(self._decisions, numbers)))

    def rows(self, numbers: range) -> list[Row]:
        found = zip(numbers, self.decisions(numbers), self._read(self._actions, numbers), strict=False)
        return [Row(number, decision, action or None) for number, decision, action in found]

    def _read(self, table: _Table, numbers: range) -> list[bytes]:
        """Empty bytes stand for what is absent."""
        unsaved, last_saved = table.unsaved.get, table.last_saved.get
        found = [unsaved(number) or last_saved(number, b"") for number in numbers]
        if all(found):
            return found
        query = f"SELECT number, json, checksum FROM {table.name} WHERE number BETWEEN ? AND ?"
        try:
            stored = self._reader.execute(query, (numbers[found.index(b"")], numbers[-1])).fetchall()
        except sqlite3.DatabaseError as error:
            self._start_afresh(error)
            return found
        for number, json, checksum in stored:
            if number in numbers and isinstance(json, bytes) and checksum == _checksum(number, json):
                found[number - numbers.start] = json
        return found

    # Writing

    @property
    def unsaved(self) -> int:
        return len(self._decisions.unsaved)

    async def save(self) -> bool:
        """Says whether every row so far is now on disk."""
        writer, batches = self._writer, [(t, t.unsaved.copy()) for t in (self._decisions, self._actions)]
        try:
            await asyncio.to_thread(self._write, writer, batches, self.whole_to)
        except sqlite3.OperationalError as error:
            log.warning("the decision history cannot be written, so it stays in memory: %s", error)
            return False
        except sqlite3.DatabaseError as error:
            if writer is self._writer:
                self._start_afresh(error)
        if writer is not self._writer:
            return False
        for table, rows in batches:
            table.last_saved = rows
            table.unsaved = {number: json for number, json in table.unsaved.items() if number not in rows}
        return True

    def _write(
        self, writer: sqlite3.Connection, batches: list[tuple[_Table, dict[int, bytes]]], whole_to: int
    ) -> None:
        with self._writing, writer:
            for table, rows in batches:
                numbers = sorted(rows)
                for start in range(0, len(numbers), ROWS_PER_INSERT):
                    some = numbers[start : start + ROWS_PER_INSERT]
                    values = [value for n in some for value in (n, rows[n], _checksum(n, rows[n]))]
                    places = ",".join(["(?,?,?)"] * len(some))
                    writer.execute(f"INSERT OR REPLACE INTO {table.name} VALUES {places}", values)
            writer.execute("INSERT OR REPLACE INTO progress VALUES (0, ?)", (whole_to,))


def remove(path: Path) -> None:
    for suffix in "-wal", "-shm", "":
        path.with_name(path.name + suffix).unlink(missing_ok=True)


def _checksum(number: int, json: bytes) -> bytes:
    return xxhash.xxh3_64_digest(json, seed=number)
