"""Every decision ever made, on disk, so that the gate's memory does not grow with them.

Rows wait in memory until the next checkpoint, and reach the disk before it does. A row that is missing or
fails its checksum reads as absent, and the caller asks a peer.
"""

import sqlite3
import threading
from collections.abc import Iterable
from pathlib import Path

import xxhash

from galewatch.gate.api import Row

_SCHEMA = """
CREATE TABLE IF NOT EXISTS decisions (number INTEGER PRIMARY KEY, json BLOB NOT NULL, checksum BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS actions (number INTEGER PRIMARY KEY, json BLOB NOT NULL, checksum BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS progress (key INTEGER PRIMARY KEY, whole_to INTEGER NOT NULL);
PRAGMA user_version = 1;
"""


class History:
    def __init__(self, path: Path) -> None:
        self._writer = sqlite3.connect(path, check_same_thread=False)
        self._writer.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;" + _SCHEMA)
        self._writing = threading.Lock()
        self._reader = sqlite3.connect(path)
        self._unsaved: dict[str, dict[int, bytes]] = {"decisions": {}, "actions": {}}
        found = self._reader.execute("SELECT whole_to FROM progress").fetchone()
        self.whole_to: int = found[0] if found else 0
        """Up to this number, every decision and every action that has ended is here."""

    def add_decision(self, number: int, json: bytes) -> None:
        self._unsaved["decisions"][number] = json

    def add_action(self, number: int, json: bytes) -> None:
        self._unsaved["actions"][number] = json

    def add_rows(self, rows: Iterable[Row]) -> None:
        for row in rows:
            self.add_decision(row.number, row.decision)
            if row.action:
                self.add_action(row.number, row.action)

    def rows(self, first: int, last: int) -> list[Row]:
        """From `first`, as far towards `last` as there is no hole."""
        decisions, actions = self._read("decisions", first, last), self._read("actions", first, last)
        rows = []
        for number in range(first, last + 1):
            if number not in decisions:
                break
            rows.append(Row(number, decisions[number], actions.get(number)))
        return rows

    def _read(self, table: str, first: int, last: int) -> dict[int, bytes]:
        unsaved = self._unsaved[table]
        found = {number: unsaved[number] for number in range(first, last + 1) if number in unsaved}
        if len(found) <= last - first:
            query = f"SELECT number, json, checksum FROM {table} WHERE number BETWEEN ? AND ?"
            for number, json, checksum in self._reader.execute(query, (first, last)):
                if isinstance(json, bytes) and checksum == _checksum(number, json):
                    found[number] = json
        return found

    def unsaved(self) -> dict[str, dict[int, bytes]]:
        return {table: dict(rows) for table, rows in self._unsaved.items()}

    def save(self, tables: dict[str, dict[int, bytes]], whole_to: int) -> None:
        """This blocks, so call it in a thread, and then `release`."""
        with self._writing, self._writer:
            for table, rows in tables.items():
                values = [(number, json, _checksum(number, json)) for number, json in rows.items()]
                self._writer.executemany(f"INSERT OR REPLACE INTO {table} VALUES (?, ?, ?)", values)
            self._writer.execute("INSERT OR REPLACE INTO progress VALUES (0, ?)", (whole_to,))

    def release(self, tables: dict[str, dict[int, bytes]]) -> None:
        for table, rows in tables.items():
            for number in rows:
                self._unsaved[table].pop(number, None)


def _checksum(number: int, json: bytes) -> bytes:
    return xxhash.xxh3_64_digest(json, seed=number)
