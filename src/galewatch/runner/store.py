"""The runner's durable record of attempts and fences, in SQLite.

The newest attempts are kept whole. An older one leaves only its mark in a Bloom filter of a fixed size, and
counts as `unknown` from then on. A filter errs only towards "seen", so no attempt is ever taken for new or
called void after it has been started.

A folder may have replaced an earlier one, whose attempts it lacks. So it knows its own age. That
counts from its first opening since the host booted, because a wall clock may have been wrong in between.
"""

import asyncio
import hashlib
import sqlite3
import struct
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeVar

from galewatch.cluster.folder import sync
from galewatch.errors import InvalidInput, Unavailable

FILE = "runner.sqlite"
FORMAT = 1
ATTEMPTS_KEPT = 100_000
BLOCK_BYTES = 512
"""The filter has 65,536 such blocks, which is 32 MiB. An attempt sets 16 bits of one block."""
LOCK_PATIENCE_S = 2.0
"""A runner that was killed a moment ago may not have let go yet."""

_SCHEMA = f"""
CREATE TABLE IF NOT EXISTS attempts (
    serial INTEGER PRIMARY KEY, id TEXT NOT NULL, attempt INTEGER NOT NULL, state TEXT NOT NULL,
    note TEXT NOT NULL DEFAULT '', pid INTEGER, born REAL, UNIQUE (id, attempt));
CREATE TABLE IF NOT EXISTS fences (target TEXT PRIMARY KEY, fence INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS forgotten (block INTEGER PRIMARY KEY, bits BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS beginning (boot TEXT PRIMARY KEY, monotonic REAL NOT NULL);
PRAGMA user_version = {FORMAT};
"""
_INTERRUPTED = "the runner was killed before the command's end was on record"

T = TypeVar("T")
State = Literal["running", "done", "failed", "void", "unknown"]


class Key(NamedTuple):
    id: str
    attempt: int


class Record(NamedTuple):
    state: State
    note: str = ""
    pid: int | None = None
    born: float | None = None
    """When that process began, which tells it from a later one with its number."""


_FORGOTTEN = Record("unknown", "the runner has had this attempt, too long ago to know what became of it")


class AttemptStore:
    """Its methods read and write. Only `durably` commits, so a server calls them through that."""

    def __init__(self, folder: Path, kept: int = ATTEMPTS_KEPT) -> None:
        self._kept = kept
        self._waiting: list[tuple[Callable[[], Any], asyncio.Future[Any]]] = []
        self._writer: asyncio.Task[None] | None = None
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        (folder / FILE).touch(mode=0o600)  # Commands' output may be private.
        try:
            self._open(folder / FILE)
        except sqlite3.Error as error:
            if error.sqlite_errorcode == sqlite3.SQLITE_BUSY:
                raise InvalidInput(f"{folder} is in use by another runner") from None
            raise Unavailable(f"{folder / FILE}: {error}") from None
        sync(folder)
        sync(folder.resolve().parent)

    def _open(self, path: Path) -> None:
        self._db = db = sqlite3.connect(path, timeout=LOCK_PATIENCE_S, check_same_thread=False)
        db.executescript(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL"
        )
        if db.execute("PRAGMA user_version").fetchone()[0] > FORMAT:
            raise InvalidInput(f"{path} was written by a later release")
        db.executescript(_SCHEMA)
        with db:
            db.execute(
                "UPDATE attempts SET state = 'unknown', note = ? WHERE state = 'running'", [_INTERRUPTED]
            )
            boot = Path("/proc/sys/kernel/random/boot_id").read_text()
            db.execute("DELETE FROM beginning WHERE boot != ?", [boot])
            db.execute("INSERT OR IGNORE INTO beginning VALUES (?, ?)", [boot, time.monotonic()])
        self._began: float = db.execute("SELECT monotonic FROM beginning").fetchone()[0]
        # The last runner may have died between a write and its sync, and this one answers from that write.
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()

    @property
    def age_s(self) -> float:
        """It has every attempt that the runner was sent in this last span of time."""
        return time.monotonic() - self._began

    async def close(self) -> None:
        if self._writer:
            await self._writer
        self._db.close()

    def durably(self, step: Callable[[], T]) -> asyncio.Future[T]:
        """Runs a step with no other in between, and gives its result once it is synced, or `Unavailable`.

        Steps run and are answered in the order of these calls. Those that wait together share one sync.
        """
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._waiting.append((step, future))
        self._writer = self._writer or asyncio.create_task(self._write())
        return future

    async def _write(self) -> None:
        while self._waiting:
            batch, self._waiting = self._waiting, []
            try:
                results = await asyncio.to_thread(self._commit, [step for step, _ in batch])
            except Exception as error:
                for _, future in batch:
                    if not future.cancelled():
                        future.set_exception(Unavailable(f"the runner cannot keep its record: {error}"))
            else:
                for (_, future), result in zip(batch, results, strict=True):
                    if not future.cancelled():
                        future.set_result(result)
        self._writer = None

    def _commit(self, steps: list[Callable[[], Any]]) -> list[Any]:
        with self._db:
            return [step() for step in steps]

    def fence(self, target: str) -> int:
        row = self._db.execute("SELECT fence FROM fences WHERE target = ?", [target]).fetchone()
        return int(row[0]) if row else 0

    def raise_fence(self, target: str, fence: int) -> None:
        self._db.execute("INSERT OR REPLACE INTO fences VALUES (?, ?)", [target, fence])

    def find(self, key: Key) -> Record | None:
        query = "SELECT state, note, pid, born FROM attempts WHERE id = ? AND attempt = ?"
        if row := self._db.execute(query, key).fetchone():
            return Record(*row)
        block, mark = _mark_of(key)
        return _FORGOTTEN if self._bits(block) & mark == mark else None

    def add(self, key: Key, state: State) -> Record:
        """For an attempt that `find` does not know. The oldest make room for it, unless they are running."""
        added = self._db.execute("INSERT INTO attempts (id, attempt, state) VALUES (?, ?, ?)", [*key, state])
        old = "FROM attempts WHERE serial <= ? AND state != 'running'"
        last = [(added.lastrowid or 0) - self._kept]
        for row in self._db.execute(f"SELECT id, attempt {old}", last).fetchall():
            block, mark = _mark_of(Key(*row))
            bits = (self._bits(block) | mark).to_bytes(BLOCK_BYTES)
            self._db.execute("INSERT OR REPLACE INTO forgotten VALUES (?, ?)", [block, bits])
        self._db.execute(f"DELETE {old}", last)
        return Record(state)

    def update(self, key: Key, record: Record) -> None:
        self._db.execute(
            "UPDATE attempts SET state = ?, note = ?, pid = ?, born = ? WHERE id = ? AND attempt = ?",
            [*record, *key],
        )

    def _bits(self, block: int) -> int:
        row = self._db.execute("SELECT bits FROM forgotten WHERE block = ?", [block]).fetchone()
        return int.from_bytes(row[0]) if row else 0


def _mark_of(key: Key) -> tuple[int, int]:
    """A block of the filter, and the bits in it that stand for the attempt."""
    digest = hashlib.blake2b(f"{key.attempt} {key.id}".encode(), digest_size=34).digest()
    block, *places = struct.unpack(">17H", digest)
    return block, sum({1 << place % (8 * BLOCK_BYTES) for place in places})
