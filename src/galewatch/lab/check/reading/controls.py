"""What people had ordered, and what executors had claimed, at each position of the log."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import msgspec

from galewatch.lab.check.api import (
    Approve,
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
from galewatch.lab.check.fleet import Subject
from galewatch.lab.check.reading.edits import Edits

FRESH_S = 2.0


class Ordered(NamedTuple):
    position: int
    order: Order


@dataclass(frozen=True)
class Controls:
    """The stop switch, the holds and the modes, from one position on."""

    position: int = 0
    stopped: bool = False
    holds: frozenset[tuple[str | None, Subject]] = frozenset()
    """Each with the kind of action that it is about, or None for all."""
    modes: dict[str, tuple[int, SetMode]] = field(default_factory=dict)
    """For each kind, the order that set its mode, and that order's position."""

    def mode(self, kind: str) -> Mode:
        return self.modes[kind][1].mode if kind in self.modes else "live"

    def forbids(self, kind: str, subject: Subject, host: str | None = None) -> str | None:
        """`host` is that of the instance which the action is aimed at."""
        if host and (why := self.forbids(kind, Subject("host", host))):
            return why
        if self.stopped:
            return "all actions are stopped"
        return f"{subject.id} is on hold" if self.holds & {(None, subject), (kind, subject)} else None

    def after(self, position: int, order: Stop | Hold | SetMode) -> "Controls":
        if isinstance(order, Stop):
            return replace(self, position=position, stopped=order.stopped)
        if isinstance(order, SetMode):
            return replace(self, position=position, modes=self.modes | {order.kind: (position, order)})
        target = {(order.kind, Subject(order.of, order.target))}
        return replace(
            self, position=position, holds=self.holds | target if order.held else self.holds - target
        )


def _restricts(in_force: Order) -> bool:
    return not (isinstance(in_force, SetMode) and in_force.mode == "live")


class Orders:
    def __init__(self, notes: list[tuple[int, Note]], edits: Edits, time_at: Callable[[int], float]) -> None:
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
        self._reused: set[object] = set()
        """The switches that have borne more than one restriction. A lift must then say which it means."""
        self.generation_at = 0
        """Where the last generation began."""
        self._awaits_resume = False
        """Nobody has resumed since then, though some may have stopped again."""
        self._edits, self._time_at = edits, time_at
        keys: set[str] = set()
        generation = 0
        for position, note in notes:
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
                self._awaits_resume = True
                self._switch(position, Stop(True))
            elif isinstance(note, Stop | Hold | SetMode):
                self._switch(position, note)
            elif isinstance(note, Approve | Resolve):
                self.all.append(Ordered(position, msgspec.structs.replace(note, key="")))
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

    def _switch(self, position: int, logged: Stop | Hold | SetMode) -> None:
        """An order that was refused is in the log too."""
        order = msgspec.structs.replace(logged, prefix=None, saw=None, key="")
        switch: object
        match order:
            case Stop():
                switch, loosens, ends = "stop", not order.stopped, not order.stopped
            case Hold():
                subject = Subject(order.of, order.target)
                switch, loosens, ends = (order.kind, subject), not order.held, not order.held
                if order.held and not self._edits.knows(subject, position):
                    return
            case SetMode():
                switch, loosens, ends = ("mode", order.kind), order.mode != "shadow", False
        before = self._in_force.get(switch)
        if loosens and self._is_stale(position, logged, switch):
            return
        if loosens and before:
            self.lifts.append((before.order, order))
        if before and _restricts(before.order):
            is_by_two_people = before.order.reason and order.reason not in ("", before.order.reason)
            if is_by_two_people or (loosens and order != before.order):
                self._reused.add(switch)
        self.all.append(Ordered(position, order))
        self._controls.append(self._controls[-1].after(position, order))
        self._in_force[switch] = self.all[-1]
        if ends:
            del self._in_force[switch]
            self._awaits_resume &= switch != "stop"

    def _is_stale(self, position: int, lift: Stop | Hold | SetMode, switch: object) -> bool:
        """Whether its sender may not have seen what it would lift."""
        before = self._in_force.get(switch)
        if lift.prefix is None:
            return False
        if lift.prefix < max(self.generation_at, before.position if before else 0):
            return True
        if lift.saw == "nothing":
            return before is not None and _restricts(before.order) and switch in self._reused
        # An earlier generation's position can pass for one of this, but hardly for a recent one.
        return (
            lift.saw == "prefix"
            and self._awaits_resume
            and lift.prefix != max(self.generation_at, before.position if before else 0)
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

    def cancelled(self, action: str, ended: int) -> bool:
        """Whether a person cancelled it. After a claim, that counts only if the action ended there."""
        return any(
            position == ended or not self.is_claimed(action, position)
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
