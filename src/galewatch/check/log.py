"""The whole log in about nine bytes an entry, with the changes of evidence that it holds."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence

import numpy as np

from galewatch.check.api import digest
from galewatch.check.conditions import Conditions
from galewatch.check.fleet import Fleet
from galewatch.check.promises import Check, Findings
from galewatch.check.record import Page
from galewatch.check.scan import Columns, Deploy, Excuse, scan


class Log:
    """Arrays are indexed by position. Position 0 stands for the empty prefix."""

    def __init__(self, fleet: Fleet, pages: Sequence[Page], workers: int, findings: Findings) -> None:
        self.head = 0
        self.notices: list[Deploy | Excuse] = []
        # Entries are stamped in bulk, so times are kept only where they change.
        self._stamped_at = [0]
        self._stamps = [-np.inf]
        conditions = Conditions(len(fleet.subject_of))
        is_event, lines, events = [np.zeros(1, np.bool_)], [np.zeros(1, np.uint32)], [np.zeros(1, np.uint32)]
        for page in scan(fleet, pages, workers):
            if not len(page.positions):
                continue
            if not self._extend(page, findings):
                break
            conditions.fold(page)
            self.notices += page.notices
            is_event.append(page.is_event)
            lines.append(page.line_hashes)
            events.append(page.event_hashes)
        self.changes = conditions.changes()
        self.is_event = np.concatenate(is_event)
        self._line_hashes = np.concatenate(lines)
        self._event_hashes = np.concatenate(events)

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
