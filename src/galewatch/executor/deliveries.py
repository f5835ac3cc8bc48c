"""When to send each page. No IO.

Each page has its own schedule, so one that the receiver refuses delays no other. A page is sent until it is
taken, repeated while it stands, since Alertmanager keeps alerts only in memory, and then resolved.
"""

import math
from dataclasses import dataclass
from typing import Literal

from galewatch.actuators.receivers.messages import PageMessage

REPEAT_EVERY_S = 60.0
RETRY_MAX_S = 15.0
SENDS_AT_ONCE = 16
REQUEUE_EVERY_S = 0.5
UNLISTED_PATIENCE_S = 60.0
"""After this long with no new listing, a page is sent though another machine may have sent it."""

Step = Literal["page", "repeat", "resolve"]


@dataclass
class PageDelivery:
    page: PageMessage
    first_shown: float
    due: float
    taken: bool = False
    stands: bool = True
    failures: int = 0
    sending: bool = False

    @property
    def step(self) -> Step:
        return "page" if not self.taken else "repeat" if self.stands else "resolve"


class Deliveries:
    def __init__(self, phase: float, needs_listing: bool = False) -> None:
        """`phase` is from 0 to 1, and differs between machines, so that their repeats are spread out.

        With `needs_listing`, every try waits for a new listing: for messages that do harm if they are stale.
        """
        self._first_repeat_s, self._needs_listing = REPEAT_EVERY_S * phase, needs_listing
        self._all: dict[tuple[str, int], PageDelivery] = {}
        self._listed: set[tuple[str, int]] = set()
        self._listed_at = self._queued_at = -math.inf
        self._queue: list[PageDelivery] = []
        """Those that were due at `_queued_at`, the most urgent last. It saves a search for each send."""
        self._sending = 0

    def show(
        self, page: PageMessage, now: float, *, wait_s: float = 0, taken: bool = False, stands: bool = True
    ) -> PageDelivery:
        """Lists a page, or says what has become of it. `wait_s` leaves it to another machine at first."""
        name = page.key, page.number
        self._listed.add(name)
        if name in self._all and self._all[name].page.time != page.time:  # A trouble has come back.
            del self._all[name]
        delivery = self._all.setdefault(name, PageDelivery(page, now, now + wait_s))
        if not (delivery.taken or delivery.failures):  # Its turn comes sooner once the zones have been heard.
            delivery.due = min(delivery.due, delivery.first_shown + wait_s)
        before = delivery.step
        delivery.page, delivery.taken, delivery.stands = page, delivery.taken or taken, stands
        if delivery.step != before:
            delivery.due, delivery.failures = now + (self._first_repeat_s if stands else 0), 0
        return delivery

    def keep_only_shown(self, now: float, elsewhere: set[int]) -> None:
        """Ends a listing that was true at `now`. What it left out is resolved, or else is `elsewhere`."""
        awaited = {key for key, number in self._listed if not self._all[key, number].taken}
        for name, delivery in list(self._all.items()):
            if name in self._listed:
                continue
            if not delivery.taken or delivery.due == math.inf or delivery.page.number in elsewhere:
                del self._all[name]
            # A key that was raised again must not look resolved while its new page is on the way.
            elif delivery.stands and delivery.page.key not in awaited:
                delivery.stands, delivery.due = False, now
        self._listed, self._listed_at, self._queued_at = set(), now, -math.inf

    def start(self, now: float) -> list[tuple[PageDelivery, Step]]:
        if now - self._queued_at >= REQUEUE_EVERY_S:
            due = [d for d in self._all.values() if not d.sending and self._is_due(d, now)]
            self._queue = sorted(due, key=lambda d: (d.taken, d.failures, d.due))[::-1]
            self._queued_at = now
        chosen = []
        while self._queue and self._sending < SENDS_AT_ONCE:
            delivery = self._queue.pop()
            delivery.sending, self._sending = True, self._sending + 1
            chosen.append((delivery, delivery.step))
        return chosen

    def wants(self, delivery: PageDelivery, step: Step) -> bool:
        """Whether a step that has started is still the one to take."""
        return self._all.get((delivery.page.key, delivery.page.number)) is delivery and delivery.step == step

    def put_back(self, delivery: PageDelivery) -> None:
        """In place of `finish`, if nothing was sent."""
        delivery.sending, self._sending = False, self._sending - 1

    def clear(self) -> None:
        self._all, self._queue = {}, []

    def finish(self, delivery: PageDelivery, step: Step, now: float, *, taken: bool) -> None:
        self._sending -= 1
        delivery.sending, delivery.taken = False, delivery.taken or taken
        delivery.failures = 0 if taken else delivery.failures + 1
        if not taken:
            delivery.due = now + min(delivery.failures, RETRY_MAX_S)
        elif delivery.stands == (step == "resolve"):  # It changed while the call was in flight.
            delivery.due = now
        else:
            delivery.due = now + REPEAT_EVERY_S if delivery.stands else math.inf

    def _is_due(self, delivery: PageDelivery, now: float) -> bool:
        """An old listing does not show what the other machines have delivered, or what has been resolved."""
        if delivery.step == "repeat" or self._needs_listing:
            return delivery.due <= self._listed_at
        if delivery.step == "page" and not delivery.failures:
            return delivery.due <= max(self._listed_at, now - UNLISTED_PATIENCE_S)
        return delivery.due <= now
