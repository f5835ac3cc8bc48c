"""What the gate puts out: decisions, and pages for a person."""

from typing import Literal

import msgspec
import xxhash

from galewatch.gate.clock import Clock
from galewatch.policy.schema import Params
from galewatch.policy.world import Need

PAGES_MAX = 4096
PAGE_QUIET_S = 3600
"""One cause pages once in this long."""

Outcome = Literal["act", "no_action", "merged", "blocked", "escalated"]


class Ordered(msgspec.Struct, frozen=True):
    id: str
    kind: str
    target: str
    params: Params


class Voter(msgspec.Struct, frozen=True):
    replica: str
    position: int
    """Of the report that holds its latest proposal, trace included."""
    call: str
    prefix: int
    reasoned_at: int
    summary: str


class Decision(msgspec.Struct, frozen=True, kw_only=True):
    """As `GET /v1/decisions` shows it."""

    number: int
    position: int
    time: float
    slot: str
    opened: float
    outcome: Outcome
    action: Ordered | None
    kind: str
    subject: str
    by: str
    rule: str | None
    reason: str
    reasoned_at: int
    prefix: int
    premises: list[dict[str, str | int]]
    rules_passed: list[str]
    supporters: list[Voter]
    others: list[Voter]
    """Replicas that had voted and were not counted in favour: dissenters, and those that lagged."""


class Page(msgspec.Struct):
    key: str
    summary: str
    details: dict[str, str]
    steady: float
    delivered: bool = False
    number: int = 0
    """New each time that the key is raised."""
    time: float = 0
    resolved: bool = False


class Slot(msgspec.Struct, frozen=True, array_like=True, gc=False):
    name: str
    opened: float


class Totals(msgspec.Struct):
    """The running totals of everything that the gate has put out."""

    slots: int = 0
    decisions: int = 0
    raised: int = 0
    digest: str = ""
    """A rolling hash of all decisions. Members compare it."""
    pages: dict[str, Page] = {}


class Outlet:
    def __init__(self, totals: Totals, clock: Clock) -> None:
        self._totals, self._clock = totals, clock
        self.decided: list[tuple[Decision, bytes, str]] = []
        """Each new decision with its JSON and the digest after it, until the gate's driver takes them."""
        self.paged = False

    def open_slot(self, group: str) -> Slot:
        self._totals.slots += 1
        return Slot(f"{group}/{self._totals.slots}", self._clock.time)

    @property
    def next_number(self) -> int:
        return self._totals.decisions + 1

    def close(
        self,
        slot: Slot,
        need: Need,
        outcome: Outcome,
        reason: str,
        *,
        by: str,
        action: Ordered | None = None,
        rule: str | None = None,
        prefix: int | None = None,
        premises: list[dict[str, str | int]] | None = None,
        rules_passed: list[str] | None = None,
        supporters: list[Voter] | None = None,
        others: list[Voter] | None = None,
    ) -> Decision:
        clock, supporters = self._clock, supporters or []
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
            premises=premises or [],
            rules_passed=rules_passed or [],
            supporters=supporters,
            others=others or [],
        )
        line = msgspec.json.encode(decision)
        self._totals.decisions += 1
        self._totals.digest = xxhash.xxh3_64_hexdigest(self._totals.digest.encode() + line)
        self.decided.append((decision, line, self._totals.digest))
        return decision

    def page(self, key: str, summary: str, **details: str) -> None:
        pages = self._totals.pages
        if key not in pages:
            if len(pages) == PAGES_MAX:
                del pages[next(iter(pages))]
            self._totals.raised += 1
            pages[key] = Page(
                key, summary, details, self._clock.steady, False, self._totals.raised, self._clock.time
            )
            self.paged = True

    def delivered(self, keys: list[str]) -> None:
        for key in keys:
            if key in self._totals.pages:
                self._totals.pages[key].delivered = self.paged = True

    def sweep(self) -> None:
        pages = self._totals.pages
        quiet_from = self._clock.steady - PAGE_QUIET_S
        for key in [key for key, page in pages.items() if page.delivered and page.steady < quiet_from]:
            del pages[key]
            self.paged = True
