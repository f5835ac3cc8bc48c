"""When one machine sends the notices that wait for one receiver. No IO.

They may be thousands, and the receiver slow. So a zone does not step in because a notice is old, as it does
for a page, but only when nobody has delivered any for a while. It steps back once another zone delivers one.
"""

import math
from itertools import islice

from galewatch.actuators.receivers.messages import NoticeMessage
from galewatch.actuators.receivers.sender import NotTaken
from galewatch.executor.deliveries import RETRY_MAX_S, SENDS_AT_ONCE

APART_MAX = 5
"""So many are sent one by one, even to a receiver that takes several in a message."""


class NoticeQueue:
    def __init__(self) -> None:
        self._listed: dict[int, NoticeMessage] = {}
        """By the number of the decision."""
        self.taken: set[int] = set()
        """From this machine, and still listed."""
        self._due: dict[int, float] = {}
        """Of those that are neither taken nor on their way."""
        self._sending: set[int] = set()
        self._calls = self._failures = 0
        self._stalled_since = self._resumes_at = self._wait_s = 0.0

    def __bool__(self) -> bool:
        return bool(self._listed)

    def show(self, listed: dict[int, NoticeMessage], now: float, wait_s: float) -> None:
        if not self._listed or self._listed.keys() - listed.keys() - self.taken:
            self._stalled_since = now
        self._listed, self.taken, self._wait_s = listed, self.taken & listed.keys(), wait_s
        busy = self.taken | self._sending
        self._due = {number: self._due.get(number, -math.inf) for number in listed if number not in busy}

    def start(self, now: float, at_once: int) -> list[dict[int, NoticeMessage]]:
        """Each is one call. A receiver that takes several `at_once` is a chat, and gets them in order."""
        if now < max(self._stalled_since + self._wait_s, self._resumes_at):
            return []
        calls_max = SENDS_AT_ONCE if at_once == 1 and not self._failures else 1
        size, batches = at_once if len(self._due) > APART_MAX else 1, []
        while self._calls < calls_max:
            if not (numbers := list(islice((n for n, due in self._due.items() if due <= now), size))):
                break
            for number in numbers:
                del self._due[number]
            self._sending.update(numbers)
            self._calls += 1
            batches.append({number: self._listed[number] for number in numbers})
        return batches

    def finish(self, batch: dict[int, NoticeMessage], now: float, refusal: NotTaken | None) -> None:
        self._calls -= 1
        self._sending.difference_update(batch)
        listed = [number for number in batch if number in self._listed]
        if refusal is None:
            self._failures = 0
            self.taken.update(listed)
        elif refusal.is_about_the_message:
            self._due.update(dict.fromkeys(listed, now + RETRY_MAX_S))
        else:
            self._failures += now >= self._resumes_at  # Calls that failed together count once.
            self._resumes_at = now + min(self._failures, RETRY_MAX_S)
            # They wait a little longer than the rest, in case it is they that the receiver fails on.
            self._due.update(dict.fromkeys(listed, self._resumes_at + min(self._failures, RETRY_MAX_S)))
