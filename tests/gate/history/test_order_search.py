"""The search of the history's orders gives what a plain filter would."""

import asyncio
import random

import msgspec
import pytest

from galewatch.gate.given_order import GivenOrder, OrderSearch
from galewatch.gate.history import order_search, rows
from galewatch.gate.history.files import Files

NAMES = ["ada", "adam", 'x","target":"ada', "é\n"]


@pytest.mark.parametrize("seed", range(3))
def test_any_search_in_any_steps_finds_just_the_orders_that_match(seed, tmp_path, monkeypatch):
    monkeypatch.setattr(rows, "CHUNK_ROWS", 8)
    monkeypatch.setattr(order_search, "CHUNKS_PER_STEP", 3)
    rng, history, files = random.Random(seed), rows.History(), Files(tmp_path)
    files.make_folder()
    orders = [
        GivenOrder(
            position=3 * number, time=number, by=by, order="hold", target=target, reason=reason, result="done"
        )
        for number in range(1, 101)
        for by, target, reason in [rng.choices(NAMES, k=3)]
    ]
    history.record_orders(map(msgspec.json.encode, orders))
    history.write_full_chunks(files)

    async def content(name):
        return files.content(name)

    async def found_by(search):
        found = await order_search.search_orders(history.orders, content, search)
        here = msgspec.json.Decoder(GivenOrder).decode_lines(found.lines)
        assert found.count == len(here) <= search.limit
        rest = found.go_on_after and msgspec.structs.replace(search, after=found.go_on_after)
        return here + (await found_by(rest) if rest else [])

    for _ in range(100):
        by, target = rng.choices([None, None, *NAMES], k=2)
        after, since = rng.randrange(-100, 310), rng.randrange(-50, 105)
        search = OrderSearch(
            index=0, after=after, limit=rng.randint(1, 40), since=since, by=by, target=target
        )
        assert asyncio.run(found_by(search)) == [
            order
            for order in orders
            if order.position > after and order.time >= since
            if by in (None, order.by) and target in (None, order.target)
        ]
