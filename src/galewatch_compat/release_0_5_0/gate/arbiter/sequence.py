"""Numbers the slots, decisions and actions, and keeps the running hash of what has been decided."""

from collections.abc import Sequence

import msgspec
import xxhash

from galewatch_compat.release_0_5_0.evidence.premises import AGENT
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.decisions import Decision, Ordered, Outcome, Voter
from galewatch_compat.release_0_5_0.policy.world import Need


class Slot(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    opened: float


class Totals(msgspec.Struct):
    slots: int = 0
    decisions: int = 0
    digest: str = ""
    """A rolling hash of all decisions."""
    fence: int = 0
    era: str = "0"
    """A random value that the present leader logged. A copy of the cluster has another, and so other ids."""


class DecisionSequence:
    def __init__(self, totals: Totals, clock: Clock) -> None:
        self._totals, self._clock = totals, clock
        self.decided: list[tuple[Decision, bytes, str]] = []
        """Each new decision with its JSON and the digest after it, until the gate takes them."""

    def open_slot(self, group: str) -> Slot:
        self._totals.slots += 1
        return Slot(f"{group}/{self._totals.slots}", self._clock.time)

    @property
    def next_number(self) -> int:
        return self._totals.decisions + 1

    def next_action_id(self, cluster: str) -> str:
        return f"{cluster}-{self._totals.era}-{self.next_number}"

    def next_fence(self) -> int:
        """It follows log time, so a cluster restored from a backup goes on above the fences that it lost."""
        self._totals.fence = max(self._totals.fence + 1, int(self._clock.time * 1000))
        return self._totals.fence

    def close(
        self,
        slot: Slot,
        need: Need,
        outcome: Outcome,
        reason: str,
        *,
        by: str = AGENT,
        action: Ordered | None = None,
        rule: str | None = None,
        prefix: int | None = None,
        premises: Sequence[dict[str, str | int]] = (),
        rules_passed: Sequence[str] = (),
        supporters: Sequence[Voter] = (),
        others: Sequence[Voter] = (),
    ) -> Decision:
        clock = self._clock
        if prefix is None:
            prefix = min((voter.prefix for voter in supporters), default=clock.position - 1)
        if not clock.is_fresh(prefix):
            raise AssertionError(f"slot {slot.name} would close at {clock.position} on prefix {prefix}")
        decision = Decision(
            number=self.next_number,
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
            reasoned_at=min((voter.reasoned_at for voter in supporters), default=prefix),
            prefix=prefix,
            premises=list(premises),
            rules_passed=list(rules_passed),
            supporters=list(supporters),
            others=list(others),
        )
        line = msgspec.json.encode(decision)
        self._totals.decisions += 1
        self._totals.digest = xxhash.xxh3_64_hexdigest(self._totals.digest.encode() + line)
        self.decided.append((decision, line, self._totals.digest))
        return decision
