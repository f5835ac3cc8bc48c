"""The report of what the agent did and would have done, and the rows that it is made from."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

import msgspec

from galewatch.wire.rpc import Method

EPISODES_PATH = "noted.episodes"
"""Under this path a step's rows have each new `EpisodeRow`'s JSON, by kind and target."""

EpisodeEvent = Literal["blocked", "vetoed", "cleared_by_itself", "recovered_with", "recovered_without"]


class EpisodeRow(msgspec.Struct, frozen=True, gc=False):
    """Something about a need that no decision or action says."""

    time: float
    """Of the decision that it is about. For a veto, of the veto."""
    kind: str
    target: str
    event: EpisodeEvent
    value: float
    """A count. For a veto it is the number of the action's decision, and for a recovery the seconds."""


def episode_lines(by_need: Mapping[tuple[str, str], Sequence[bytes]]) -> Iterator[bytes]:
    """Yields a step's rows in an order that does not depend on which decider had each."""
    return (line for need in sorted(by_need) for line in by_need[need])


class RecoveryTimes(msgspec.Struct, frozen=True):
    """The median seconds from the agent's decision until the symptom went, or null for none."""

    with_action: float | None = msgspec.field(name="with")
    without: float | None


class KindReport(msgspec.Struct, frozen=True):
    ran: int
    helped: int
    shadowed: int
    cleared_by_itself: int
    """The shadows whose symptom went with no real action on that target."""
    blocked: int
    """Each target counts once in an episode, whether its action would be real or a shadow."""
    vetoed: int
    recovery_s: RecoveryTimes


class TrustReport(msgspec.Struct, frozen=True):
    kinds: dict[str, KindReport]
    """Every kind of the policy, and each former one that has a count."""


class ReportWanted(msgspec.Struct, frozen=True):
    index: int
    """The gate answers once it has reached this entry."""
    since: float


REPORT: Method[ReportWanted, TrustReport] = Method("report", ReportWanted, TrustReport)
