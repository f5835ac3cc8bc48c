"""Which subjects the holds by selector cover, as the inventory changes."""

from collections import deque
from typing import NamedTuple

from galewatch_lab.check.api import Inventory
from galewatch_lab.check.fleet import Fleet, Subject, subjects_in
from galewatch_lab.check.matchers import matches
from galewatch_lab.check.policy import Target
from galewatch_lab.check.reading.edits import Edits


class Held(NamedTuple):
    kind: str | None
    """The kind of action that is held back, or None for all."""
    subject: Subject


class Selector(NamedTuple):
    kind: str | None
    of: Target
    matchers: frozenset[str]


class Coverage:
    """Ask it in log order. It builds its own copy of the inventory only once a selector is held."""

    def __init__(self, edits: Edits) -> None:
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
            self._matched[new] = {each for each in self._fleet.subjects(new.of) if self._covers(new, each)}
        self._covered = frozenset(
            Held(selector.kind, subject) for selector, matched in self._matched.items() for subject in matched
        )
        return self._covered

    def follow(self, position: int) -> set[Subject]:
        """Call it at each patch. Returns the subjects that came under a selector, or out from under one."""
        named, moved = self._read_until(position) if self._matched else set(), set[Subject]()
        for selector, matched in self._matched.items():
            changed = {each for each in named if self._covers(selector, each) != (each in matched)}
            matched.symmetric_difference_update(changed)
            moved |= changed
        if moved:
            self._covered = None
        return moved

    def _read_until(self, position: int) -> set[Subject]:
        named: set[Subject] = set()
        while self._unread and self._unread[0][0] <= position:
            self._fleet.apply(patch := self._unread.popleft()[1])
            named.update(subjects_in(patch))
        return named

    def _covers(self, selector: Selector, subject: Subject) -> bool:
        is_listed = subject.type == selector.of and self._fleet.knows(subject)
        return is_listed and matches(selector.matchers, self._fleet.labels_of(subject))
