"""The whole log in about nine bytes an entry, with the changes of evidence that it holds."""

from bisect import bisect_left, bisect_right

import numpy as np

from galewatch.lab.check.api import Configure, Join, Note, digest
from galewatch.lab.check.conditions import Conditions, Stretch
from galewatch.lab.check.controls import Orders
from galewatch.lab.check.fleet import Fleet, Series
from galewatch.lab.check.promises import Check, Findings
from galewatch.lab.check.record import Reconfigured, Record
from galewatch.lab.check.scan import Columns, Deploy, Excuse, scan
from galewatch.lab.check.terms import Epoch, Terms


class Log:
    """Arrays are indexed by position. Position 0 stands for the empty prefix."""

    def __init__(self, record: Record, workers: int, findings: Findings) -> None:
        self.head = 0
        self.notices: list[Deploy | Excuse] = []
        self.epochs = [Epoch(0, Fleet(record.run.inventory), Terms())]
        self.configured_at: dict[int, int] = {}
        """For each version of the policy and inventory, the position at which it was replaced."""
        self._successors = {
            change.replaces: (change.inventory and Fleet(change.inventory), change.terms)
            for change in record.all(Reconfigured)
        }
        self.series = Series([self.epochs[0].fleet, *(f for f, _ in self._successors.values() if f)])
        # Entries are stamped in bulk, so times are kept only where they change.
        self._stamped_at = [0]
        self._stamps = [-np.inf]
        conditions = Conditions(self.series, self.epochs[0])
        notes: list[tuple[int, Note]] = []
        is_event, lines, events = bytearray(1), bytearray(4), bytearray(4)  # These grow in place.
        for page in scan(self.series.table, record.log, workers):
            if not len(page.positions):
                continue
            if not self._extend(page, findings):
                break
            self._fold(page, conditions)
            self.notices += page.notices
            notes += page.notes
            is_event += page.is_event.data
            lines += page.line_hashes.data
            events += page.event_hashes.data
        self.changes = conditions.changes()
        self.orders = Orders(notes, self.epoch_at)
        self.workers = {note.worker for _, note in notes if isinstance(note, Join)}
        self.is_event = np.frombuffer(is_event, np.bool_)
        self._line_hashes = np.frombuffer(lines, np.uint32)
        self._event_hashes = np.frombuffer(events, np.uint32)

    def _fold(self, page: Columns, conditions: Conditions) -> None:
        deploys = [notice for notice in page.notices if isinstance(notice, Deploy)]
        rest = Stretch(int(page.positions[0]), page.times, page.samples, deploys)
        for position, note in page.notes:
            if not isinstance(note, Configure) or note.replaces in self.configured_at:
                continue
            self.configured_at[note.replaces] = position
            if note.replaces in self._successors:
                fleet, terms = self._successors[note.replaces]
                self.epochs.append(
                    Epoch(position, fleet or self.epochs[-1].fleet, terms or self.epochs[-1].terms)
                )
                before, rest = rest.split(position)
                conditions.fold(before)
                conditions.enter(self.epochs[-1])
        conditions.fold(rest)

    def _extend(self, page: Columns, findings: Findings) -> bool:
        expected = np.arange(self.head + 1, self.head + 1 + len(page.positions))
        steps = np.diff(page.times, prepend=self._stamps[-1])
        wrong = (page.positions != expected) | (steps < 0)
        at = int(np.argmax(wrong))
        if not findings.expect(
            Check.LOG_DENSE,
            not wrong.any(),
            lambda: f"entry {expected[at]} has position {page.positions[at]}, and time moves by {steps[at]}",
        ):
            return False
        self._stamped_at += page.positions[steps > 0].tolist()
        self._stamps += page.times[steps > 0].tolist()
        self.head = int(expected[-1])
        return True

    def epoch_at(self, position: int) -> Epoch:
        return self.epochs[bisect_right(self.epochs, position, key=lambda epoch: epoch.position) - 1]

    def time_at(self, position: int) -> float:
        return self._stamps[bisect_right(self._stamped_at, max(position, 0)) - 1]

    def first_at(self, time: float) -> int:
        """The first position whose time is at least `time`, or one past the head."""
        index = bisect_left(self._stamps, time)
        return self._stamped_at[index] if index < len(self._stamps) else self.head + 1

    def lines_digest(self, first: int, count: int) -> int:
        return digest(self._line_hashes[first : first + count])

    def events_digest(self, first: int, count: int) -> int:
        return digest(self._event_hashes[first : first + count])
