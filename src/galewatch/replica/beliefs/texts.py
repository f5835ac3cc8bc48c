"""The texts that came with a need's recent samples, for a reasoner that reads them.

Workers are fed no text, since nearly none is ever read. They keep their samples' positions, and look the
text up in the log when a question is asked.
"""

import asyncio
import contextlib
from collections.abc import Sequence

from galewatch.errors import Expired, Unavailable
from galewatch.evidence.frames.frame import Frame
from galewatch.log.client import LogClient
from galewatch.log.entries import Kind

TEXTS_MAX, CHARACTERS_MAX, ENTRIES_MAX = 8, 300, 8
READING_S = 0.25
"""What the log has not given by then is left out."""


async def read_texts(log: LogClient, positions: Sequence[int]) -> tuple[str, ...]:
    """Without repeats, in the order of the positions."""
    texts, unread = dict[str, None](), list(positions)
    with contextlib.suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(READING_S):
            for _ in range(ENTRIES_MAX):
                if not unread or len(texts) >= TEXTS_MAX:
                    break
                try:
                    entries = await log.entries_at(unread[0], 1)
                except Expired:
                    entries, unread = [], [position for position in unread if position > unread[0]]
                for entry in entries:
                    details = Frame(entry).details if entry.kind is Kind.EVENTS and entry.count else {}
                    found = (details.get(position - entry.first) for position in unread)
                    texts |= {one.text[:CHARACTERS_MAX]: None for one in found if one and one.text}
                    unread = [position for position in unread if not entry.first <= position <= entry.last]
    return tuple(texts)[:TEXTS_MAX]
