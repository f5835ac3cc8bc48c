"""What people had ordered, and what executors had claimed, at each position of the log."""

import heapq
import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from dataclasses import dataclass, field, replace
from itertools import takewhile
from operator import itemgetter
from typing import NamedTuple

import msgspec

from galewatch_lab.check.api import (
    Approve,
    Change,
    Claim,
    Configure,
    Given,
    Hold,
    IncidentOrder,
    Mode,
    NewGeneration,
    Note,
    Order,
    Refused,
    Resolve,
    Result,
    Retract,
    Retry,
    Scope,
    SetMode,
    Steps,
    Stop,
)
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.reading import clock_steps
from galewatch_lab.check.reading.coverage import Coverage, Held, Selector, takes_in
from galewatch_lab.check.reading.edits import Edits
from galewatch_lab.check.reading.incidents import Incidents, Joining
from galewatch_lab.check.reading.reach import Reach
from galewatch_lab.check.record import Record

FRESH_S = 2.0
AGENT = "agent"


class Ordered(NamedTuple):
    position: int
    order: Order


class _Holder(NamedTuple):
    author: str
    scope: Scope | None
    """One person's holds with different scopes stand side by side."""


class Retries(NamedTuple):
    """A retry for one target, or for an incident's members."""

    position: int
    kind: str
    subjects: set[Subject]
    prefix: int
    at_most: int | None = None
    is_for_incident: bool = False
    """It then covers only the members on which the agent has given up."""


class Release(NamedTuple):
    author: str
    """Whose word it lifts."""
    spares_others: bool
    """Whether it leaves other people's vetoes even if that author has none."""
    is_scoped: bool


@dataclass(frozen=True)
class Controls:
    """The stop switch, the holds and the modes, from one position on."""

    position: int = 0
    stops: frozenset[str] = frozenset()
    """The authors of the stops that stand."""
    holds: frozenset[Held | Selector] = frozenset()
    covered: frozenset[Held] = frozenset()
    """What the selectors among them match."""
    modes: dict[str, tuple[int, SetMode]] = field(default_factory=dict)
    """For each kind, the order that set its mode, and that order's position."""

    def mode(self, kind: str) -> Mode:
        return self.modes[kind][1].mode if kind in self.modes else "live"

    def forbids(
        self, kind: str, subject: Subject, host: str | None = None, by_operator: bool = False
    ) -> str | None:
        """`host` is that of the instance which the action is aimed at. A hold on one kind binds no person."""
        if self.stops:
            return "all actions are stopped"
        for held in (Held(None, Subject("host", host)), Held(kind, Subject("host", host))) if host else ():
            if held in self.holds or held in self.covered:
                return f"{host} is on hold"
        binding = {Held(None, subject), Held(None if by_operator else kind, subject)}
        return f"{subject.id} is on hold" if binding & self.holds or binding & self.covered else None

    def after(self, position: int, order: Hold | SetMode) -> "Controls":
        if isinstance(order, SetMode):
            return replace(self, position=position, modes=self.modes | {order.kind: (position, order)})
        target = {switch_of(order)}
        return replace(
            self, position=position, holds=self.holds | target if order.held else self.holds - target
        )


def switch_of(hold: Hold) -> Held | Selector:
    if hold.incident:
        return Selector(hold.kind, "host", frozenset(), hold.incident)
    if hold.select:
        return Selector(hold.kind, hold.of, frozenset(hold.select))
    return Held(hold.kind, Subject(hold.of, hold.target or ""))


def _holder_of(hold: Hold) -> _Holder:
    return _Holder(hold.author, hold.scope)


def as_sent(order: Order) -> Order:
    """Returns an order of the log without what a gateway has added to it."""
    bare = msgspec.structs.replace(order, key="", author="", scope=None)
    if isinstance(bare, Stop):
        return Stop(bare.stopped, reason=bare.reason)
    return msgspec.structs.replace(bare, prefix=None, saw=None) if isinstance(bare, Hold | SetMode) else bare


def _restricts(in_force: Order) -> bool:
    return not (isinstance(in_force, SetMode) and in_force.mode == "live")


def _keeps_mode(old: Order, new: Order) -> bool:
    """Another time for approvals lifts nothing."""
    return isinstance(old, SetMode) and isinstance(new, SetMode) and old.mode == new.mode


class Orders:
    def __init__(
        self,
        record: Record,
        notes: list[tuple[int, Note]],
        edits: Edits,
        incidents: Incidents,
        time_at: Callable[[int], float],
        round_end_at: Callable[[float], int],
        jumps: list[clock_steps.Step],
    ) -> None:
        """`round_end_at` gives the end of the first round whose log time is at least that late."""
        self.all: list[Ordered] = []
        self.about: dict[str, list[Ordered]] = defaultdict(list)
        """The approvals, cancellations and resolutions of each action."""
        self.claims: dict[tuple[str, int], list[int]] = {}
        """Where executors tried to claim each attempt at each action."""
        self._steps: dict[str, list[tuple[int, Claim | Result]]] = defaultdict(list)
        self.lifts: list[tuple[Order, Order]] = []
        """Each order that let the agent do more, after the one whose place it took."""
        self._controls = [Controls()]
        self._in_force: dict[object, Ordered] = {}
        self.results: dict[tuple[str, int], str] = {}
        """What executors reported of each action at each position."""
        self.refused_at: dict[str, int] = {}
        """Where the target first refused each action. One ends later if another executor was settling it."""
        self._stops: dict[str, Ordered] = {}
        """The stops that stand, by author."""
        self.generation_at = 0
        """Where the last generation began."""
        self.unordered: list[tuple[int, set[Subject]]] = []
        """Where holds expired or a patch changed what they cover, with the subjects that this bears on."""
        self._holders: dict[Held | Selector, dict[_Holder, set[str]]] = defaultdict(dict)
        """Who holds each. With each of them, the people whose holds have ended beside theirs."""
        self.retractions: list[tuple[int, Retract]] = []
        self.retries: list[Retries] = []
        self.releases: dict[int, Release] = {}
        self.scoped: dict[int, Given] = {}
        """The orders that people gave with a scope, by position. A copy under a used key is left out."""
        self.forbidden: set[int] = set()
        """The positions of those that their scope does not allow."""
        self.cancellers: dict[str, str] = {}
        """Who first cancelled each action."""
        self._expires_at: dict[tuple[Held | Selector, _Holder], int] = {}
        self._placed: dict[tuple[Held | Selector, _Holder], tuple[int, float | None]] = {}
        """Where each author's standing hold was placed, and for how long."""
        self._coverage, self._incidents, self._jumps = Coverage(edits, incidents), incidents, jumps
        self._edits, self._time_at, self._round_end_at = edits, time_at, round_end_at
        self._reach = Reach(record, edits, self._coverage, incidents)
        keys: set[str] = set()
        generation = 0
        joinings = [(joining.position, joining) for joining in incidents.joinings]
        entries: Iterable[tuple[int, Note | Joining]] = notes
        if joinings:  # Members join as a round ends, before the order that ends it.
            entries = heapq.merge(joinings, entries, key=itemgetter(0))
        for position, note in entries:
            self._expire(position - 1)
            if isinstance(note, Change | Configure | Joining):
                self._follow_coverage(position, note.members if isinstance(note, Joining) else ())
            self._expire(position)  # Only now, since an expiry reads the inventory as of its position.
            if isinstance(note, Given):
                is_a_copy = bool(note.key) and note.key in keys
                keys.add(note.key)
                if not is_a_copy and self._is_allowed(position, note):
                    self._obey(position, note)
            elif isinstance(note, Refused):
                keys.add(note.order.key)
            elif isinstance(note, Configure):
                for kind in sorted(
                    edits.policy_at(position).actions.keys() - edits.policy_at(position - 1).actions
                ):
                    self._switch(position, SetMode(kind, "shadow"))
            elif isinstance(note, NewGeneration) and note.generation > generation:
                generation, self.generation_at = note.generation, position
                self._stop_or_resume(position, Stop(True, author=AGENT))
            for step in note.steps if isinstance(note, Steps) else [note]:
                if isinstance(step, Claim) and not step.to_settle:
                    self.claims.setdefault((step.action, step.attempt), []).append(position)
                    self._steps[step.action].append((position, step))
                elif isinstance(step, Result):
                    self.results[step.action, position] = step.outcome
                    if step.outcome == "refused":
                        self.refused_at.setdefault(step.action, position)
                    if step.outcome in ("void", "unsent"):
                        self._steps[step.action].append((position, step))
        self._expire(math.inf)

    def _follow_coverage(self, position: int, joined: Iterable[Subject]) -> None:
        if moved := self._coverage.follow(position, joined):
            self._put_in_force(replace(self._controls[-1], position=position))
            self.unordered.append((position, moved))

    def _is_allowed(self, position: int, order: Given) -> bool:
        if order.scope is not None:
            self.scoped[position] = order
            if not self._reach.allows(order.scope, order, position):
                self.forbidden.add(position)
        return position not in self.forbidden

    def _obey(self, position: int, order: Given) -> None:
        match order:
            case Stop():
                self._stop_or_resume(position, order)
            case Hold() | SetMode():
                self._switch(position, order)
            case Approve() | Resolve():
                self.all.append(Ordered(position, as_sent(order)))
                if isinstance(order, Approve) and not order.approved:
                    self.cancellers.setdefault(order.action, order.author)
                self.about[order.action].append(self.all[-1])
            case Retract():
                self.retractions.append((position, order))
            case Retry() if kind := self._edits.policy_at(position).actions.get(order.kind):
                self.retries.append(
                    Retries(position, order.kind, {Subject(kind.target, order.target)}, order.prefix)
                )
            case IncidentOrder(verb="retry"):
                members = self._reach.members(order, position)
                self.retries.append(Retries(position, order.kind, members, order.prefix, order.at_most, True))
            case IncidentOrder():
                for action in self._awaiting_approval(order, position)[: order.at_most]:
                    self._obey(position, Approve(action, order.verb == "approve", author=order.author))

    def _awaiting_approval(self, order: IncidentOrder, position: int) -> list[str]:
        """Lists the members' actions that have awaited approval from the order's prefix until now."""
        if any(controls.mode(order.kind) != "approve" for controls in self.during(order.prefix, position)):
            return []
        return [
            action.id
            for decided_at, action in self._reach.unfinished_actions(order, position)
            if not (self.approval(action.id, decided_at, position) or self.is_claimed(action.id, position))
            if self._time_at(position) <= self.approval_due(order.kind, decided_at, position)
        ]

    def approval_due(self, kind: str, decided_at: int, position: int) -> float:
        """Returns when an action's time for approval ends. No later order changes that while it waits."""
        since, mode = self.wait_for_approval(kind, decided_at, position)
        return self._time_at(since) + mode.expires_s

    def wait_for_approval(self, kind: str, decided_at: int, position: int) -> tuple[int, SetMode]:
        """Takes a kind that needs approval there. Returns where an action's wait began, and the order."""
        modes = [controls.modes.get(kind) for controls in self.during(decided_at, position)]
        *_, (set_at, mode) = takewhile(lambda pair: pair[1].mode == "approve", filter(None, reversed(modes)))
        return max(set_at, decided_at), mode

    def _expire(self, until: float) -> None:
        due = [hold for hold, position in self._expires_at.items() if position <= until]
        for switch, holder in sorted(due, key=self._expires_at.__getitem__):
            position, before = self._expires_at[switch, holder], self._controls[-1]
            if not self._let_go(switch, {holder}, position):
                del self._in_force[switch]
                self._put_in_force(replace(before, position=position, holds=before.holds - {switch}))
            elif self._controls[-1] is before:
                continue
            freed = [switch] if isinstance(switch, Held) else before.covered - self._controls[-1].covered
            self.unordered.append((position, {each.subject for each in freed}))

    def _let_go(self, switch: Held | Selector, leavers: set[_Holder], position: int) -> bool:
        """Returns whether somebody else still holds it."""
        holders = self._holders[switch]
        for holder in leavers:
            holders.pop(holder, None)
            self._expires_at.pop((switch, holder), None)
            self._placed.pop((switch, holder), None)
        for former in holders.values():
            former.update(holder.author for holder in leavers)
        if holders:
            self._in_force[switch] = self._in_force[switch]._replace(position=position)
        if holders and self.scoped:  # Those who stay may have other scopes.
            self._put_in_force(replace(self._controls[-1], position=position))
        return bool(holders)

    def _only_for(self, release: Hold) -> str | None:
        """Whoever has or had a hold beside the others lifts no other, unless they name it."""
        holders = self._holders[switch_of(release)]
        is_a_holder = release.author in {holder.author for holder in holders}.union(*holders.values())
        return release.placed_by or (release.author if is_a_holder or release.scope is not None else None)

    def _lifted_by(self, release: Hold) -> set[_Holder]:
        """A scoped release leaves a hold by selector that reaches beyond its scope."""
        whose, scope = self._only_for(release), None if release.target else release.scope
        return {
            holder
            for holder in self._holders[switch_of(release)]
            if whose in (None, holder.author)
            if scope is None or (holder.scope is not None and takes_in(scope, holder.scope))
        }

    def _put_in_force(self, controls: Controls) -> None:
        holds = [(switch, holder.scope) for switch in controls.holds for holder in self._holders[switch]]
        selectors = {switch._replace(scope=scope) for switch, scope in holds if isinstance(switch, Selector)}
        self._controls.append(replace(controls, covered=self._coverage.of(selectors, controls.position)))

    def _is_refused(self, position: int, hold: Hold) -> bool:
        """The release of a target's hold may be that of a veto, which no order shows."""
        switch, actions = switch_of(hold), self._edits.policy_at(position).actions
        if not hold.held:
            may_be_a_veto = hold.kind and isinstance(switch, Held)
            if not may_be_a_veto and self._only_for(hold) is not None and not self._lifted_by(hold):
                return True
            return isinstance(switch, Selector) and switch not in self._in_force
        if hold.incident:
            is_known = self._incidents.can_be_named(hold.incident, position)
            return not is_known or hold.kind not in (None, *actions)
        if hold.kind and not (hold.kind in actions and actions[hold.kind].target == hold.of):
            return True
        return isinstance(switch, Held) and not self._edits.knows(switch.subject, position)

    def _stop_or_resume(self, position: int, logged: Stop) -> None:
        """Each author's stop stands by itself. A resume lifts those that its sender can have seen."""
        order = Ordered(position, as_sent(logged))
        if logged.stopped:
            self._stops[logged.author] = order
        else:
            shown = {name: max(self.generation_at, stop.position) for name, stop in self._stops.items()}
            if self._is_stale(position, logged, [*shown.values()] or [self.generation_at], bool(shown)):
                return
            is_only_own = logged.only_own or logged.scope is not None
            lifted = [
                author
                for author, prefix in shown.items()
                if logged.prefix is None or prefix <= logged.prefix
                if author == logged.author or not is_only_own
            ]
            if shown and not lifted:
                return
            self.lifts += [(self._stops.pop(author).order, order.order) for author in lifted]
        self.all.append(order)
        self._put_in_force(replace(self._controls[-1], position=position, stops=frozenset(self._stops)))

    def _cuts_short(self, position: int, hold: Hold) -> bool:
        """Whether a timed hold would end sooner than its author's standing one, which it replaces."""
        placed = self._placed.get((switch_of(hold), _holder_of(hold)))
        if placed is None or not hold.expires_s:
            return False
        ends = clock_steps.end_of_wait(placed[0], placed[1] or math.inf, self._jumps, self._time_at)
        return clock_steps.end_of_wait(position, hold.expires_s, self._jumps, self._time_at) < ends

    def _switch(self, position: int, logged: Hold | SetMode) -> None:
        """An order that was refused is in the log too."""
        order = as_sent(logged)
        switch: object
        match logged:
            case Hold():
                switch, loosens, ends = switch_of(logged), not logged.held, not logged.held
                if self._is_refused(position, logged):
                    return
            case SetMode():
                switch, loosens, ends = ("mode", logged.kind), logged.mode != "shadow", False
        before = self._in_force.get(switch)
        restrains = isinstance(order, Hold) or bool(
            before and _restricts(before.order) and not _keeps_mode(before.order, order)
        )
        shown = [max(self.generation_at, before.position if before else 0)]
        if isinstance(logged, Hold) and logged.placed_by and (named := self._lifted_by(logged)):
            placed_at = (self._placed[switch_of(logged), holder][0] for holder in named)
            shown.append(max(self.generation_at, *placed_at))
        is_a_lift = loosens or (isinstance(logged, Hold) and self._cuts_short(position, logged))
        if is_a_lift and self._is_stale(position, logged, shown, restrains):
            return
        if loosens and before:
            self.lifts.append((before.order, order))
        self.all.append(Ordered(position, order))
        if isinstance(logged, Hold) and logged.held:
            self._holders[held := switch_of(logged)].setdefault(holder := _holder_of(logged), set())
            self._expires_at.pop((held, holder), None)
            self._placed[held, holder] = position, logged.expires_s
            if logged.expires_s:
                expires = clock_steps.end_of_wait(position, logged.expires_s, self._jumps, self._time_at)
                self._expires_at[held, holder] = self._round_end_at(expires)
        elif isinstance(logged, Hold):
            spares_others, is_scoped = self._only_for(logged) is not None, logged.scope is not None
            self.releases[position] = Release(logged.placed_by or logged.author, spares_others, is_scoped)
            if self._let_go(switch_of(logged), self._lifted_by(logged), position):
                return
        switched = order if isinstance(order, SetMode) else logged
        self._put_in_force(self._controls[-1].after(position, switched))
        self._in_force[switch] = self.all[-1]
        if ends:
            del self._in_force[switch]

    def _is_stale(
        self, position: int, lift: Stop | Hold | SetMode, shown: list[int], restrains: bool
    ) -> bool:
        """Whether its sender may have seen none of what it would lift, which is `shown` at these prefixes."""
        if lift.prefix is None:
            return False
        if lift.prefix < min(shown):
            return True
        if lift.saw == "nothing":
            return restrains
        # An earlier generation's position can pass for one of this, but hardly for a recent one.
        return (
            lift.saw == "prefix"
            and self.generation_at > 0
            and lift.prefix not in shown
            and self._time_at(position) - self._time_at(lift.prefix + 1) >= FRESH_S
        )

    def at(self, position: int) -> Controls:
        return self._controls[self._index(position)]

    def during(self, first: int, last: int) -> Iterator[Controls]:
        """All that were in force at some position from `first` to `last`."""
        return map(self._controls.__getitem__, range(self._index(first), self._index(last) + 1))

    def approval(self, action: str, since: int, until: int) -> int | None:
        """The first position in that span at which a person approved this action."""
        return next(
            (
                position
                for position, order in self.about.get(action, [])
                if isinstance(order, Approve) and order.approved and since <= position <= until
            ),
            None,
        )

    def cancelled(self, action: str, ended: int, taken: Container[Order] = ()) -> bool:
        """Whether a person cancelled it.

        After a claim, that counts only if the action ended there, or if the order is known to be `taken`.
        """
        return any(
            position == ended or order in taken or not self.is_claimed(action, position)
            for position, order in self.about.get(action, [])
            if isinstance(order, Approve) and not order.approved and position <= ended
        )

    def is_claimed(self, action: str, position: int) -> bool:
        """Whether its latest attempt had been claimed by then, and neither given back nor found void."""
        attempt, claimed = 1, False
        for at, step in self._steps.get(action, []):
            if at < position and step.attempt == attempt:
                claimed = isinstance(step, Claim)
                attempt += isinstance(step, Result) and step.outcome == "void"
        return claimed

    def resolved_as(self, action: str, position: int | None) -> str | None:
        """What a person said at this position had become of the action."""
        orders = (order for at, order in self.about.get(action, []) if at == position)
        return next((order.state for order in orders if isinstance(order, Resolve)), None)

    def _index(self, position: int) -> int:
        return bisect_right(self._controls, position, key=lambda controls: controls.position) - 1
