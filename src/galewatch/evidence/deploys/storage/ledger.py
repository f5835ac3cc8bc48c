"""What the inventory has said of one service's versions and instances, each thing with its date.

Nothing of that depends on a deploy's notice, which may come before or after any of it. The ledger also keeps
the service's holes. `timeline.py` and `verdicts.py` draw the conclusions.

Slots and series have the fleet's numbers here and in a verdict's proofs, even in a slice. They outlive their
instances, and by the next seal a slice may have given its own number to another.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec

from galewatch.evidence.deploys.releases import ANY_CONDITION, Waits
from galewatch.evidence.deploys.storage.holes import Hole
from galewatch.evidence.deploys.traces import Trace
from galewatch.evidence.retraction import Retraction

RULE_WINDOW_S = 300.0
"""The longest that recording rules usually take a rate over."""
LINGERING_MAX = 256
DEPARTED_MIN = 64
"""A ledger keeps so many instances that have left, or twice as many as the service had."""
KEPT_S = 300.0
"""For so long after an instance has come or gone, or a version was replaced, late news of it counts."""


class Shown(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A change of the service's `version`."""

    version: str
    time: float
    position: int
    by_label: bool = False


class VersionRollout(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """How the instances of one version have fared."""

    progress: float = -math.inf
    """The time of its latest progress before it first completed, if the inventory's source tells."""
    ready_until: float = -math.inf
    """When more than half of the service's instances last ceased to be ready on it, or to list it."""
    unready_since: float = math.inf
    """It had served, and then most of its instances ceased to be ready."""
    unready_until: float = math.inf
    """When the unready ones were taken away. If they become ready instead, both are forgotten."""
    cut_short: int = 0
    """How many of its instances in a row have left with bad samples, while too few fired for a rollback."""
    cut_short_since: float = math.inf
    """When those became too many for chance."""
    counts_from: Waits = ()
    listed_until: float = -math.inf
    """When the inventory last ceased to list any instance with it."""
    cut_short_firing: int = 0
    """How many of `cut_short` had a whole bad run."""


class InstancePeriod(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """An instance, for as long as it was listed with one version."""

    slot: int
    version: str | None
    is_named: bool
    is_ready: bool
    since: float = -math.inf
    """Minus infinity if that was long ago."""
    left: float = math.inf
    among: int = 0
    """How many instances had its version just before it left."""
    traces: dict[str, list[Trace]] = {}
    """By the condition that a rollback rests on."""
    signs: list[Trace] = []
    """Of other signals, which can only show that it ran."""
    series: dict[str, int] = {}
    """By condition, like the next."""
    rows: dict[str, bytes] = {}
    """Copies of its rows, for as long as late samples are filed in them."""
    passed_at: float = -math.inf
    """When it was given its version in place. Its traces go back further, to the version before."""
    is_lost: bool = False
    """Its late samples may go astray: they name an alias that it lost, or a host that the service left."""
    early: dict[str, list[Trace]] = {}
    """By condition: of its samples from before it was listed."""
    past: bytes = b""
    """Once it has left: `traces`, `signs`, `series` and `rows`, encoded. Those are then empty."""
    late: bytes = b""
    """Samples that came after it had left, and are not in its rows yet. See `instance_periods.opened`."""
    id: str = ""
    """The instance's. Empty if an earlier release stored the stay."""
    parting: bytes = b""
    """In place of `past`: its rows as they were, packed. Only tables with the same rules can read them."""

    def packed(self) -> "InstancePeriod":
        """In a third of the memory."""
        past = _encode((self.traces, self.signs, self.series, self.rows))
        return msgspec.structs.replace(
            self, past=past, traces=EMPTY, signs=NO_TRACES, series=EMPTY, rows=EMPTY
        )

    def unpacked(self) -> "InstancePeriod":
        """The reverse. `InstanceHistoryReader.unpacked` also takes one that has a `parting`."""
        assert not self.parting
        if not self.past:
            return self
        traces, signs, series, rows = _decode_past(self.past)
        return msgspec.structs.replace(self, past=b"", traces=traces, signs=signs, series=series, rows=rows)


EMPTY: dict[Any, Any] = {}
"""Shared by frozen records, to save memory. Nothing may add to it."""
NO_TRACES: list[Trace] = []
_decode_past = msgspec.msgpack.Decoder(
    tuple[dict[str, list[Trace]], list[Trace], dict[str, int], dict[str, bytes]]
).decode
_encode = msgspec.msgpack.Encoder().encode


class Lingering(NamedTuple):
    """An instance that left while a recording rule showed it failing."""

    name: str
    """What the rule calls it: its id, or `@` and its host."""
    version: str
    until: float
    """The rule may go on averaging its errors for so long."""
    condition: str = ANY_CONDITION


class ResidualErrors(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """An instance with no listed version that was replaced while a recording rule showed it failing."""

    name: str
    """What the rule calls it, as in `lingering`. Empty for the entries of a service's `hosts`."""
    fired_ts: float
    """Only the notices can tell which version's errors these are."""
    until: float
    has_returned: bool = False
    condition: str = ANY_CONDITION
    share: float = 1.0
    """For the entries of `hosts`: the part of them that was failing."""


Leftover = TypeVar("Leftover", Lingering, ResidualErrors)


def last_few(found: list[Leftover]) -> tuple[Leftover, ...]:
    """Of each condition, so that one's cannot push out another's."""
    by_condition: dict[str, list[Leftover]] = {}
    for one in found:
        by_condition.setdefault(one.condition, []).append(one)
    return tuple(one for its in by_condition.values() for one in its[-LINGERING_MAX:])


class VersionLedger(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    shown: tuple[Shown, ...] = ()
    rollouts: dict[str, VersionRollout] = {}
    """By version, the least recently changed first."""
    unversioned_ready_until: float = -math.inf
    """As `VersionRollout.ready_until`, for instances with no listed version."""
    joined: dict[int, float] = {}
    """By slot: when an instance lately came, or was given another version. An entry of `hosts` that came
    with a deploy is kept until that deploy has been judged."""
    departed: tuple[InstancePeriod, ...] = ()
    """Those that ended lately, the oldest first."""
    lingering: tuple[Lingering, ...] = ()
    retractions: tuple[Retraction, ...] = ()
    """The last few that took samples which a rollback rests on."""
    reported: float = math.inf
    """A `ts` by which the service is known to have sent samples."""
    review_at: float = math.inf
    rests_until: float = -math.inf
    """A wide service is not judged again before this."""
    passed: dict[int, float] = {}
    """By slot: `InstancePeriod.passed_at`, for as long as the instance keeps that version."""
    early: dict[int, dict[str, list[Trace]]] = {}
    """By slot: `InstancePeriod.early`, for those of `joined` that have any."""
    echoes: tuple[ResidualErrors, ...] = ()
    """As `lingering`, for instances with no listed version."""
    holes: tuple[Hole, ...] = ()
    """In order of `ts`."""
    unready: tuple[tuple[float, float], ...] = ()
    """If instances have had no listed version: the last few periods in which no more than half of the
    service's were ready. Only the notices can tell which versions those were on."""

    def with_move(
        self, time: float, ended: Sequence[InstancePeriod], came: Iterable[int], width: int
    ) -> "VersionLedger":
        """Records that some instances' periods ended and others' began, in a service that had so many."""
        joined, passed, early = self.joined.copy(), self.passed.copy(), self.early.copy()
        for period in ended:
            for by_slot in joined, passed, early:
                by_slot.pop(period.slot, None)
        joined.update(dict.fromkeys(came, time))
        most = 2 * max(width, len(ended), self.departed[-1].among if self.departed else 0)
        return msgspec.structs.replace(
            self,
            joined=joined or EMPTY,
            passed=passed or EMPTY,
            early=early or EMPTY,
            departed=(*self.departed, *ended)[-max(DEPARTED_MIN, most) :],
        ).due_by(time + KEPT_S)

    def with_echoes(self, echoes: list[ResidualErrors], time: float) -> "VersionLedger":
        """One that has returned is kept until no run can still begin before its end."""
        kept = [one for one in echoes if one.until + KEPT_S * one.has_returned > time]
        return msgspec.structs.replace(self, echoes=last_few(kept))

    def due_by(self, time: float) -> "VersionLedger":
        """With a review by that log time, or as soon after as it has rested."""
        return msgspec.structs.replace(self, review_at=min(self.review_at, max(self.rests_until, time)))


BLANK, NO_ROLLOUT = VersionLedger(), VersionRollout()
