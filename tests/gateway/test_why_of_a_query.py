"""`why` shows a scrape once, although the log has it in several answers."""

import asyncio
from types import SimpleNamespace

from galewatch.gateway.api import why
from tests.gateway.test_query_turns import POLICY


def test_answers_from_one_scrape_are_shown_as_one_sample(monkeypatch):
    async def scan(*_):
        yield [SimpleNamespace(key="h1", variant=0, ts=ts) for ts in (60, 60, 60, 120, 120, 180)]

    monkeypatch.setattr(why, "scan", scan)
    backend = SimpleNamespace(settings=SimpleNamespace(policy=POLICY), log_readers=asyncio.Semaphore())
    shown = asyncio.run(why._collect(backend, SimpleNamespace(signal="errors"), 1, 1, 9, 3))
    assert [one.ts for one in shown["h1", 0]] == [60, 120, 180]
