"""Reads from the log under which labels a fact was stated, where 0.6.0 pooled a series' plain events.

Then one test's end does not end another that began before the upgrade. A fact that the log no longer settles
goes to the next plain labels to speak, as it did in 0.6.0.
"""

import asyncio
import contextlib
from itertools import takewhile

from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.evidence.facts import Fact
from galewatch.evidence.frame import Frame
from galewatch.evidence.observations import Observations
from galewatch.evidence.variants import Origin, labels_of, variant
from galewatch.gate.released.recall import OLDER_ENTRIES_MAX
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry


async def recall_senders(log: LogClient, seen: Observations) -> None:
    actions = seen.world.policy.actions.values()
    holding = {(caution.fact, caution.equals) for action in actions for caution in action.unless}
    cited = {
        series: _stated_at(fact)
        for series, its in seen.facts.items()
        for fact in its
        if fact.is_pooled and (seen.world.signal_of(series), fact.value) in holding
    }
    hashes = await _hashes_at(log, {position for its in cited.values() for position in its})
    for series, positions in cited.items():
        if all(position in hashes for position in positions):
            senders = tuple(sorted({hashes[position] for position in positions}))
            seen.facts[series] = tuple(
                replace(one, senders=senders) if one.is_pooled else one for one in seen.facts[series]
            )


def _stated_at(fact: Fact) -> list[int]:
    """The positions of its statements since its value last changed."""
    return [one.position for one in takewhile(lambda one: one.value == fact.value, reversed(fact.statements))]


async def _hashes_at(log: LogClient, positions: set[int]) -> dict[int, int]:
    found, reads = dict[int, int](), 0
    with contextlib.suppress(Unavailable):  # What is older has gone too.
        for position in sorted(positions, reverse=True):
            if position not in found and (reads := reads + 1) <= OLDER_ENTRIES_MAX:
                entry, *_ = await log.entries_at(position, 1)
                found |= await asyncio.to_thread(_hashes_in, entry, positions)
    return found


def _hashes_in(entry: Entry, positions: set[int]) -> dict[int, int]:
    """Each event of a fact has its details."""
    found = {}
    for row, detail in Frame(entry).details.items():
        if entry.first + row in positions:
            labels = {name: value for name, value in (detail.labels or {}).items() if value}
            found[entry.first + row] = labels_of(variant(Origin.PLAIN, labels)) if labels else 0
    return found
