"""Bug 2112: the one part of a gate that is known never to level off."""

import asyncio

from benchmarks.beliefs.census import census
from galewatch.gate.history import index
from tests.gate.server.test_search import Past
from tests.known_bugs.staging import given, with_control


@with_control("more", 0, 20_000, "2112: the index keeps some bytes of every decision in memory")
def test_2112_the_index_of_decisions_levels_off(tmp_path, monkeypatch, more):
    async def size_after(decisions):
        past.grow(decisions)
        given(await past.reader.index.catch_up())
        return sum(size for field, size in census(past.reader.index).items() if "_Block" in field)

    monkeypatch.setattr(index, "BLOCK_ROWS", 1000)
    past = Past(tmp_path)
    first = asyncio.run(size_after(20_000))
    given(first)
    assert asyncio.run(size_after(more)) < 1.1 * first
