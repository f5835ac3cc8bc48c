"""The record stays bounded, and what it has let go of never counts as new."""

import asyncio
import sqlite3

import pytest

from galewatch.errors import Unavailable
from galewatch.runner.store import FILE, AttemptStore, Key, Record


def test_old_attempts_become_unknown_unless_they_are_running(tmp_path):
    async def fill():
        store = AttemptStore(tmp_path, kept=100)
        await store.durably(lambda: store.add(Key("slow", 1), "running"))
        await store.durably(lambda: [store.add(Key(str(n), 1), "done") for n in range(5000)])
        assert await store.durably(lambda: store.find(Key("slow", 1))) == Record("running")
        await store.close()

    asyncio.run(fill())
    with sqlite3.connect(tmp_path / FILE) as db:
        assert db.execute("SELECT count(*) FROM attempts").fetchone() == (101,)
    db.close()
    store = AttemptStore(tmp_path)
    assert [store.find(Key(str(n), 1)).state for n in range(5000)] == ["unknown"] * 4900 + ["done"] * 100
    assert not any(store.find(Key(str(n), 2)) for n in range(5000))


def test_a_damaged_record_is_not_taken_for_an_empty_one(tmp_path):
    (tmp_path / FILE).write_bytes(b"damage" * 1000)
    with pytest.raises(Unavailable, match=r"runner\.sqlite: file is not a database"):
        AttemptStore(tmp_path)
