"""Searches the history's orders. They have no index: a chunk is skipped by its range, or searched as bytes.

Invariant: a reader gets the true rows or `Unavailable`, never a list with a gap.
"""

import asyncio
from bisect import bisect_right
from collections.abc import Awaitable, Callable
from operator import attrgetter

import msgspec

from galewatch.gate.given_order import FoundOrders, OrderSearch
from galewatch.gate.history.rows import Chunk, HistoryRows

CHUNKS_PER_STEP = 32
"""One answer covers at most so many, which keeps it to a few megabytes."""


class _Heading(msgspec.Struct, gc=False):
    position: int
    time: float


_decode_heading = msgspec.json.Decoder(_Heading).decode


async def search_orders(
    orders: HistoryRows, content: Callable[[str], Awaitable[bytes]], search: OrderSearch
) -> FoundOrders:
    """Takes the search one step further. `content` reads a chunk."""
    first = bisect_right(orders.chunks, search.after, key=attrgetter("highest"))
    chunks = [chunk for chunk in orders.chunks[first:] if chunk.until >= search.since]
    recent, found = orders.recent.copy(), list[bytes]()  # Rows may move to a chunk during any wait.
    for number, chunk in enumerate(chunks, 1):
        found += _matching(await content(chunk.name), search, _is_wholly_in_range(chunk, search))
        if len(found) >= search.limit or number == CHUNKS_PER_STEP:
            return _answer(found, search.limit, chunk.highest)
        await asyncio.sleep(0)
    found += _matching(b"".join(row.json + b"\n" for row in recent), search, is_in_range=False)
    return _answer(found, search.limit, None)


def _is_wholly_in_range(chunk: Chunk, search: OrderSearch) -> bool:
    return chunk.lowest > search.after and chunk.since >= search.since


def _matching(content: bytes, search: OrderSearch, is_in_range: bool) -> list[bytes]:
    """JSON escapes every quote within a string, so a field's name and value can appear only as that field."""
    fields = {b'"by":%b,': search.by, b'"target":%b,': search.target}
    needles = [form % msgspec.json.encode(value) for form, value in fields.items() if value is not None]
    if not all(needle in content for needle in needles):
        return []
    lines = content.split(b"\n")[:-1]
    for needle in needles:
        lines = [line for line in lines if needle in line]
    if is_in_range:
        return lines
    headings = zip(lines, map(_decode_heading, lines), strict=True)
    return [line for line, row in headings if row.position > search.after and row.time >= search.since]


def _answer(found: list[bytes], limit: int, looked_to: int | None) -> FoundOrders:
    if len(found) > limit:
        del found[limit:]
        looked_to = _decode_heading(found[-1]).position
    return FoundOrders(b"\n".join([*found, b""]), len(found), looked_to)
