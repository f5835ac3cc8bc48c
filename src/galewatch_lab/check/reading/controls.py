"""What people had ordered, and what executors had claimed, at each position of the log."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Container, Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import msgspec

from galewatch_lab.check.api import (
    Approve,
    Change,
    Claim,
    Configure,
    Hold,
    Mode,
    NewGeneration,
    Note,
    Order,
    Refused,
    Resolve,
    Result,
    SetMode,
    Steps,
    Stop,
)
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.reading import clock_steps
from galewatch_lab.check.reading.coverage import Coverage, Held, Selector
from galewatch_lab.check.reading.edits import Edits

FRESH_S = 2.0
AGENT = "agent"


class Ordered(NamedTuple):
    position: int
    order: Order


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
        if host and (why := self.forbids(kind, Subject("host", host))):
            return why
        if self.stops:
            return "all actions are stopped"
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
    if hold.select:
        return Selector(hold.kind, hold.of, frozenset(hold.select))
    return Held(hold.kind, Subject(hold.of, hold.target or ""))


def _restricts(in_force: Order) -> bool:
    return not (isinstance(in_force, SetMode) and in_force.mode == "live")


def _keeps_mode(old: Order, new: Order) -> bool:
    """Another time for approvals lifts nothing."""
    return isinstance(old, SetMode) and isinstance(new, SetMode) and old.mode == new.mode


class Orders:
    def __init__(
        self,
        notes: list[tuple[int, Note]],
        edits: Edits,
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
        self._resumed: set[str] = set()
        """The people who have lifted their own stops beside those."""
        self.generation_at = 0
        """Where the last generation began."""
        self.unordered: list[tuple[int, set[Subject]]] = []
        """Where holds expired or a patch changed what they cover, with the subjects that this bears on."""
        self._holders: dict[Held | Selector, dict[str, set[str]]] = defaultdict(dict)
        """Who holds each. With each of them, the people whose holds have ended beside theirs."""
        self.releases: dict[int, tuple[str, bool]] = {}
        """By position: whose word each lifts, and whether it spares others' even if they have no veto."""
        self.cancellers: dict[str, str] = {}
        """Who first cancelled each action."""
        self._expires_at: dict[tuple[Held | Selector, str], int] = {}
        self._placed: dict[tuple[Held | Selector, str], tuple[int, float | None]] = {}
        """Where each author's standing hold was placed, and for how long."""
        self._coverage, self._jumps = Coverage(edits), jumps
        self._edits, self._time_at, self._round_end_at = edits, time_at, round_end_at
        keys: set[str] = set()
        generation = 0
        for position, note in notes:
            self._expire(position - 1)
            if isinstance(note, Change | Configure) and (moved := self._coverage.follow(position)):
                self._put_in_force(replace(self._controls[-1], position=position))
                self.unordered.append((position, moved))
            self._expire(position)  # Only now, since an expiry reads the inventory as of its position.
            if isinstance(note, Order) and note.key:
                if note.key in keys:
                    continue
                keys.add(note.key)
            elif isinstance(note, Refused):
                keys.add(note.order.key)
            if isinstance(note, Configure):
                for kind in sorted(
                    edits.policy_at(position).actions.keys() - edits.policy_at(position - 1).actions
                ):
                    self._switch(position, SetMode(kind, "shadow"))
            elif isinstance(note, NewGeneration) and note.generation > generation:
                generation, self.generation_at = note.generation, position
                self._stop_or_resume(position, Stop(True, author=AGENT))
            elif isinstance(note, Stop):
                self._stop_or_resume(position, note)
            elif isinstance(note, Hold | SetMode):
                self._switch(position, note)
            elif isinstance(note, Approve | Resolve):
                self.all.append(Ordered(position, msgspec.structs.replace(note, key="", author="")))
                if isinstance(note, Approve) and not note.approved:
                    self.cancellers.setdefault(note.action, note.author)
                self.about[note.action].append(self.all[-1])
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

    def _expire(self, until: float) -> None:
        due = [hold for hold, position in self._expires_at.items() if position <= until]
        for switch, author in sorted(due, key=self._expires_at.__getitem__):
            position, before = self._expires_at[switch, author], self._controls[-1]
            if self._let_go(switch, {author}, position):
                continue
            del self._in_force[switch]
            self._put_in_force(replace(before, position=position, holds=before.holds - {switch}))
            freed = [switch] if isinstance(switch, Held) else before.covered - self._controls[-1].covered
            self.unordered.append((position, {each.subject for each in freed}))

    def _let_go(self, switch: Held | Selector, authors: set[str], position: int) -> bool:
        """Returns whether somebody else still holds it."""
        holders = self._holders[switch]
        for author in authors:
            holders.pop(author, None)
            self._expires_at.pop((switch, author), None)
            self._placed.pop((switch, author), None)
        for former in holders.values():
            former |= authors
        if holders:
            self._in_force[switch] = self._in_force[switch]._replace(position=position)
        return bool(holders)

    def _only_for(self, release: Hold) -> str | None:
        """Whoever has or had a hold beside the others lifts no other, unless they name it."""
        holders = self._holders[switch_of(release)]
        is_a_holder = release.author in set(holders).union(*holders.values())
        return release.placed_by or (release.author if is_a_holder else None)

    def _put_in_force(self, controls: Controls) -> None:
        selectors = {each for each in controls.holds if isinstance(each, Selector)}
        self._controls.append(replace(controls, covered=self._coverage.of(selectors, controls.position)))

    def _is_refused(self, position: int, hold: Hold) -> bool:
        """The release of a target's hold may be that of a veto, which no order shows."""
        switch, actions = switch_of(hold), self._edits.policy_at(position).actions
        if not hold.held:
            may_be_a_veto = hold.kind and isinstance(switch, Held)
            if not may_be_a_veto and self._only_for(hold) not in (None, *self._holders[switch]):
                return True
            return isinstance(switch, Selector) and switch not in self._in_force
        if hold.kind and not (hold.kind in actions and actions[hold.kind].target == hold.of):
            return True
        return isinstance(switch, Held) and not self._edits.knows(switch.subject, position)

    def _stop_or_resume(self, position: int, logged: Stop) -> None:
        """Each author's stop stands by itself. A resume lifts those that its sender can have seen."""
        order = Ordered(position, Stop(logged.stopped, reason=logged.reason))
        if logged.stopped:
            self._stops[logged.author] = order
        else:
            shown = {name: max(self.generation_at, stop.position) for name, stop in self._stops.items()}
            if self._is_stale(position, logged, [*shown.values()] or [self.generation_at], bool(shown)):
                return
            spares_others = logged.spares_others and logged.author in {*shown, *self._resumed}
            lifted = [
                author
                for author, prefix in shown.items()
                if logged.prefix is None or prefix <= logged.prefix
                if author in (logged.author, AGENT) or not spares_others
            ]
            if shown and not lifted:
                return
            self.lifts += [(self._stops.pop(author).order, order.order) for author in lifted]
            self._resumed = self._resumed | ({logged.author} & {*lifted}) if self._stops else set()
        self.all.append(order)
        self._put_in_force(replace(self._controls[-1], position=position, stops=frozenset(self._stops)))

    def _cuts_short(self, position: int, hold: Hold) -> bool:
        """Whether a timed hold would end sooner than its author's standing one, which it replaces."""
        placed = self._placed.get((switch_of(hold), hold.author))
        if placed is None or not hold.expires_s:
            return False
        ends = clock_steps.end_of_wait(placed[0], placed[1] or math.inf, self._jumps, self._time_at)
        return clock_steps.end_of_wait(position, hold.expires_s, self._jumps, self._time_at) < ends

    def _switch(self, position: int, logged: Hold | SetMode) -> None:
        """An order that was refused is in the log too."""
        order = msgspec.structs.replace(logged, prefix=None, saw=None, key="", author="")
        switch: object
        match order:
            case Hold():
                switch, loosens, ends = switch_of(order), not order.held, not order.held
                if self._is_refused(position, msgspec.structs.replace(order, author=logged.author)):
                    return
            case SetMode():
                switch, loosens, ends = ("mode", order.kind), order.mode != "shadow", False
        before = self._in_force.get(switch)
        restrains = isinstance(order, Hold) or bool(
            before and _restricts(before.order) and not _keeps_mode(before.order, order)
        )
        shown = max(self.generation_at, before.position if before else 0)
        is_a_lift = loosens or (isinstance(logged, Hold) and self._cuts_short(position, logged))
        if is_a_lift and self._is_stale(position, logged, [shown], restrains):
            return
        if loosens and before:
            self.lifts.append((before.order, order))
        self.all.append(Ordered(position, order))
        if isinstance(logged, Hold) and logged.held:
            self._holders[held := switch_of(logged)].setdefault(logged.author, set())
            self._expires_at.pop((held, logged.author), None)
            self._placed[held, logged.author] = position, logged.expires_s
            if logged.expires_s:
                expires = clock_steps.end_of_wait(position, logged.expires_s, self._jumps, self._time_at)
                self._expires_at[held, logged.author] = self._round_end_at(expires)
        elif isinstance(logged, Hold):
            whose, held = self._only_for(logged), switch_of(logged)
            self.releases[position] = logged.placed_by or logged.author, whose is not None
            if self._let_go(held, set(self._holders[held]) if whose is None else {whose}, position):
                return
        self._put_in_force(self._controls[-1].after(position, order))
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
