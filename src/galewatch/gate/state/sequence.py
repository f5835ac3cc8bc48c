"""Names a decider's slots and actions, and writes its decisions. The coordinator puts those in sequence."""

from collections.abc import Sequence
from operator import attrgetter

import msgspec

from galewatch.evidence.causes import Culprit
from galewatch.evidence.premises import AGENT
from galewatch.gate.decisions import UNNUMBERED, Decided, Decision, Ordered, Outcome, Voter
from galewatch.gate.state.clock import Clock
from galewatch.policy.world import Need

_PREFIX, _REASONED_AT = attrgetter("prefix"), attrgetter("reasoned_at")


class Slot(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    opened: float


class Totals(msgspec.Struct):
    decisions: int = 0
    digest: str = ""
    """A rolling hash of all decisions."""
    fence: int = 0
    """Every new fence is above this one. See `fences.py` for it and the next."""
    away_from: float = 0.0
    """The log time at which the log's latest absence began."""
    era: str = "0"
    """A random value that the present leader logged. A copy of the cluster has another, and so other ids."""


class DecisionSequence:
    def __init__(self, totals: Totals, clock: Clock) -> None:
        self._totals, self._clock = totals, clock
        self._decided: list[Decided] = []
        self._exchanges = 0
        """These two are of the present round."""
        self._opened_at, self._opened = -1, dict[str, int]()
        """How many slots each need has opened at that position."""

    def open_slot(self, group: str, need: Need) -> Slot:
        """Names a slot by its need and position alone, so that the name is the same in every layout."""
        if self._opened_at != (position := self._clock.position):
            self._opened_at = position
            self._opened.clear()
        name = f"{group}/{position}:{need.kind}:{need.target}"
        self._opened[name] = count = self._opened.get(name, 0) + 1
        if count > 1:
            name = f"{group}/{position}.{count}:{need.kind}:{need.target}"
        return Slot(name, self._clock.time)

    def begin_exchange(self) -> int:
        """Returns how many decisions this round has had here. The commons leaves a gap for those with no
        number, so that no later grant comes before them."""
        self._exchanges += 1
        return len(self._decided)

    def take(self) -> list[Decided]:
        decided, self._decided, self._exchanges = self._decided, [], 0
        return decided

    def action_id(self, cluster: str, number: int) -> str:
        return f"{cluster}-{self._totals.era}-{number}"

    def close(
        self,
        slot: Slot,
        need: Need,
        outcome: Outcome,
        reason: str,
        *,
        number: int = UNNUMBERED,
        by: str = AGENT,
        action: Ordered | None = None,
        rule: str | None = None,
        prefix: int | None = None,
        premises: Sequence[dict[str, str | int]] = (),
        rules_passed: Sequence[str] = (),
        supporters: Sequence[Voter] = (),
        others: Sequence[Voter] = (),
        cause: Culprit | None = None,
    ) -> None:
        """Writes down the slot's decision. Only an action has its `number` yet, which came with its grant."""
        clock = self._clock
        if prefix is None:
            prefix = min(map(_PREFIX, supporters)) if supporters else clock.position - 1
        if not clock.is_fresh(prefix):
            raise AssertionError(f"slot {slot.name} would close at {clock.position} on prefix {prefix}")
        decision = Decision(
            number=number,
            position=clock.position,
            time=clock.time,
            slot=slot.name,
            opened=slot.opened,
            outcome=outcome,
            action=action,
            kind=need.kind,
            subject=need.target,
            by=by,
            rule=rule,
            reason=reason,
            reasoned_at=min(map(_REASONED_AT, supporters)) if supporters else prefix,
            prefix=prefix,
            premises=list(premises),
            rules_passed=list(rules_passed),
            supporters=list(supporters),
            others=list(others),
            cause=cause,
        )
        self._decided.append(Decided(decision.number, self._exchanges, need, msgspec.json.encode(decision)))
