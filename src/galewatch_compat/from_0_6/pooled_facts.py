"""Reads from the log under which labels a fact was stated, where 0.6.0 pooled a series' plain events.

Then one test's end does not end another that began before the upgrade. A fact that the log no longer settles
ends only at a statement with no labels, and pages once another contradicts it.
"""

from itertools import takewhile

from msgspec.structs import replace

from galewatch.evidence.facts.facts import Fact
from galewatch.evidence.observations import Observations
from galewatch.log.client import LogClient
from galewatch_compat.senders import UNKNOWN, holds_back, senders_at


async def recall_senders(log: LogClient, observations: Observations) -> None:
    cited = {
        series: _stated_at(fact)
        for series, its in observations.facts.items()
        for fact in its
        if fact.is_pooled and holds_back(series, fact, observations)
    }
    found = await senders_at(log, {position for its in cited.values() for position in its})
    for series, positions in cited.items():
        senders = tuple(sorted({found.get(position, UNKNOWN) for position in positions}))
        observations.facts[series] = tuple(
            replace(one, senders=senders) if one.is_pooled else one for one in observations.facts[series]
        )


def _stated_at(fact: Fact) -> list[int]:
    """The positions of its statements since its value last changed."""
    return [one.position for one in takewhile(lambda one: one.value == fact.value, reversed(fact.statements))]
