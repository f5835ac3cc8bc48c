"""Reads from the log the labels of plain events, which releases up to 0.6.0 stored and ignored."""

import asyncio
import contextlib

from galewatch.errors import Unavailable
from galewatch.evidence.facts.facts import Fact
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.variants import as_labelled, labels_of
from galewatch.evidence.observations import Observations
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry, Kind

OLDER_ENTRIES_MAX = 2000
UNKNOWN = -1
"""In place of a hash of labels: one that no sender has."""


async def senders_at(log: LogClient, positions: set[int]) -> dict[int, int]:
    """The hash of each event's labels, or 0 if it has none. The oldest may be left out."""
    found, reads = dict[int, int](), 0
    with contextlib.suppress(Unavailable):  # What is older has gone too.
        for position in sorted(positions, reverse=True):
            if position not in found and (reads := reads + 1) <= OLDER_ENTRIES_MAX:
                entry, *_ = await log.entries_at(position, 1)
                found |= await asyncio.to_thread(_senders_in, entry, positions)
    return found


def _senders_in(entry: Entry, positions: set[int]) -> dict[int, int]:
    if entry.kind is not Kind.EVENTS:
        return {}
    details = Frame(entry).details
    return {
        position: labels_of(as_labelled(one.labels)) if (one := details.get(position - entry.first)) else 0
        for position in positions.intersection(range(entry.first, entry.last + 1))
    }


def holds_back(series: int, fact: Fact, observations: Observations) -> bool:
    said, actions = (
        (observations.world.signal_of(series), fact.value),
        observations.world.policy.actions.values(),
    )
    return any((caution.fact, caution.equals) == said for action in actions for caution in action.unless)
