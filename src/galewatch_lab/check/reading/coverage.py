"""Which subjects the holds by selector cover, as the inventory changes."""

from collections import deque
from collections.abc import Iterable
from typing import NamedTuple

from galewatch_lab.check.api import Inventory, Scope
from galewatch_lab.check.fleet import Fleet, Subject, subjects_in
from galewatch_lab.check.matchers import equality_of, label_of, matches
from galewatch_lab.check.policy import Target
from galewatch_lab.check.reading.edits import Edits
from galewatch_lab.check.reading.incidents import Incidents


class Held(NamedTuple):
    kind: str | None
    """The kind of action that is held back, or None for all."""
    subject: Subject


class Selector(NamedTuple):
    kind: str | None
    of: Target
    matchers: frozenset[str]
    incident: int | None = None
    """With one, it covers whatever has ever joined that, of any type."""
    scope: Scope | None = None
    """It covers only the targets that are in this too."""


def is_within(scope: Scope | None, labels: dict[str, str]) -> bool:
    return scope is None or any(matches(selector, labels) for selector in scope)


def takes_in(wide: Scope, narrow: Scope) -> bool:
    """Whether the matchers alone show that one scope has all of another's targets."""

    def follows(matcher: str, given: Iterable[str]) -> bool:
        fixed = dict(filter(None, map(equality_of, given)))
        return matches([matcher], fixed) if label_of(matcher) in fixed else matcher in given

    return all(any(all(follows(each, own) for each in other) for other in wide) for own in narrow)


class Coverage:
    """Ask it in log order. It copies the inventory only once a selector or a scope needs that."""

    def __init__(self, edits: Edits, incidents: Incidents) -> None:
        self._incidents = incidents
        self._fleet = Fleet(Inventory([], [], []))
        later = ((edit.position, edit.patch) for edit in edits.all if edit.patch)
        self._unread = deque([(0, edits.patches[0]), *later])
        self._matched: dict[Selector, set[Subject]] = {}
        self._covered: frozenset[Held] | None = None
        """What `of` last gave, while that holds. Most orders change no selector."""

    def of(self, selectors: set[Selector], position: int) -> frozenset[Held]:
        """What these cover at that position. They are the ones that `follow` then keeps up to date."""
        if selectors:
            self._read_until(position)
        if self._covered is not None and selectors == self._matched.keys():
            return self._covered
        self._matched = {one: its for one, its in self._matched.items() if one in selectors}
        for new in selectors - self._matched.keys():
            subjects = (
                self._incidents.ever_in(new.incident, position)
                if new.incident
                else self._fleet.subjects(new.of)
            )
            self._matched[new] = {each for each in subjects if self._covers(new, each, position)}
        self._covered = frozenset(
            Held(selector.kind, subject) for selector, matched in self._matched.items() for subject in matched
        )
        return self._covered

    def follow(self, position: int, joined: Iterable[Subject] = ()) -> set[Subject]:
        """Call it at each patch, and as subjects join an incident.

        Returns the subjects that came under a selector, or out from under one.
        """
        named, moved = self._read_until(position).union(joined) if self._matched else set(), set[Subject]()
        for selector, matched in self._matched.items():
            changed = {each for each in named if self._covers(selector, each, position) != (each in matched)}
            matched.symmetric_difference_update(changed)
            moved |= changed
        if moved:
            self._covered = None
        return moved

    def is_in(self, scope: Scope | None, subject: Subject, position: int) -> bool:
        """A subject that the inventory lacks is in no scope."""
        if scope is not None:
            self._read_until(position)
        return self._is_in(scope, subject)

    def _is_in(self, scope: Scope | None, subject: Subject) -> bool:
        return scope is None or (
            self._fleet.knows(subject) and is_within(scope, self._fleet.labels_of(subject))
        )

    def _read_until(self, position: int) -> set[Subject]:
        named: set[Subject] = set()
        while self._unread and self._unread[0][0] <= position:
            self._fleet.apply(patch := self._unread.popleft()[1])
            named.update(subjects_in(patch))
        return named

    def _covers(self, selector: Selector, subject: Subject, position: int) -> bool:
        if selector.incident:
            is_a_member = subject in self._incidents.ever_in(selector.incident, position)
            return is_a_member and self._is_in(selector.scope, subject)
        is_listed = subject.type == selector.of and self._fleet.knows(subject)
        is_matched = is_listed and matches(selector.matchers, self._fleet.labels_of(subject))
        return is_matched and self._is_in(selector.scope, subject)
