"""Decides which requests a gateway takes now, which wait, and which it refuses. It has no IO and no clock.

Each batch of evidence and each patch has one `Cost`, and is classified once:

    small   Its sender is among those that want least (`shares.py`). It goes in at once.
    patch   It goes ahead of samples, which cost more if the inventory lacks what they name.
    bulk    It goes in when the window has room (`window.py`). Senders take turns by the work that they bring.

An order does not come here at all, so nothing holds up a stop.

Lines and columns that must wait do so before they are parsed, with a cost that is guessed from their number.
No request waits for more than `WAIT_S_MAX`, and none passes an earlier one of its own sender.
"""

import heapq
import itertools
from collections import defaultdict, deque
from collections.abc import Hashable

import msgspec

from galewatch.cluster.sizing import SERIES_PER_SHARD, SHARDS_MAX
from galewatch.gateway.intake.costs import Cost
from galewatch.gateway.intake.shares import SENDERS_MAX, SenderShares
from galewatch.gateway.intake.window import BURST_MIN, LEAST_PER_S, STALE_S, FoldWindow

WAIT_S_MAX = 1.5
RESERVE_PER_S = 50_000
"""Small senders have this much at each gateway, which is a small part of what the gates fold."""
OVERLOAD_RESERVE_SHARE = 0.5
"""In an overload they have no more than this part of what is folded."""
DETAIL_BYTES_PER_SAMPLE = 4
"""A sender is as large for so many bytes of texts and labels as for one sample."""
UNBOOKED_SHARE = 0.1
"""All gateways together let the senders of the fewest statements have this part of a gate's time, by role."""
TEXT_BYTES_PER_S, TEXT_CREDIT_S = 500_000, 60.0
"""One sender's share of text at one gateway, which grows with the fleet, and how much of it may be saved."""
HELD_BYTES_MAX, HELD_BYTES_RESERVED = 96 << 20, 16 << 20
"""For bodies, from their last byte to their answer. The second is more room for small senders only."""
HELD_BYTES_EACH = 4096
_GOLDEN_RATIO = 1.6180339887
"""The fractions of its multiples are spread evenly."""

OVERLOADED = "overloaded: the cluster is taking as much as it can decide on in time"
NO_MEMORY = "overloaded: too many requests are waiting to be stored"
TOO_MUCH_TEXT = (
    "overloaded: this sender has had its share of text, which is {:.1f} MB a second at each gateway"
)


class Ticket(msgspec.Struct, eq=False, gc=False):
    """One request's place. If it no longer waits and has no `refusal`, it has been admitted."""

    sender: Hashable
    work: int
    since: float
    is_small: bool
    is_patch: bool
    is_waiting: bool = False
    refusal: str | None = None


class Admission:
    def __init__(self) -> None:
        self.window, self._shares = FoldWindow(), SenderShares(RESERVE_PER_S)
        self._statement_shares = defaultdict[str, SenderShares](lambda: SenderShares(RESERVE_PER_S))
        self._gateways, self._held_bytes = 1, 0
        self._shards = 1.0
        """A fleet of this size is given so many shards, which fold statements side by side."""
        self._text_paid_at: dict[Hashable, float] = {}
        """When each sender's share will have covered the text that it has sent."""
        self._arrivals, self._queues = deque[Ticket](), dict[Hashable, deque[Ticket]]()
        """The tickets that wait, in the order of their coming and by sender."""
        self._turns: list[tuple[int, int, deque[Ticket]]] = []
        """A heap of the queues, for fair queueing. A turn counts the work that its sender has had."""
        self._work_had: dict[Hashable, int] = {}
        self._turn, self._numbers = 0, itertools.count()
        self._passed_over: set[Hashable] = set()
        """These were refused. They keep their places, or smaller requests could shut them out for good."""

    def resize(self, series: int, gateways: int) -> None:
        """Takes the numbers of the fleet's series and of the whole cluster's gateways."""
        self._gateways, self._shards = gateways, min(max(1.0, series / SERIES_PER_SHARD), SHARDS_MAX)
        self.window.resize(series, gateways)

    def refusal_unread(self, sender: Hashable, size: int, now: float, is_text: bool = False) -> str | None:
        """Returns why a body of this size would be read or parsed in vain, if it would.

        A sender whose last request waited in vain needs only one more in the queue to keep its place.
        One that has had its share of text may still send all else, so only a body that `is_text` is refused.
        """
        window, refusal = self.window, None
        held_bytes = self._held_bytes + size + HELD_BYTES_EACH
        is_stale = window.is_overloaded and window.lag_s(now) > STALE_S + WAIT_S_MAX
        is_backed_up = sender in self._passed_over and sender in self._queues
        owes_text = is_text and self._text_paid_at.get(sender, now) > now
        if not (is_stale or is_backed_up or held_bytes > HELD_BYTES_MAX or owes_text):
            return None
        is_small = self._shares.is_small(sender, now)
        if held_bytes > HELD_BYTES_MAX + is_small * HELD_BYTES_RESERVED:
            refusal = NO_MEMORY
        elif is_backed_up or (is_stale and not is_small and not window.has_room(0, now)):
            refusal = OVERLOADED
            window.note_wait(now)
        elif owes_text:
            refusal = TOO_MUCH_TEXT.format(self._text_bytes_per_s / 1e6)
        if refusal:
            self._shares.note_unread(sender)
        return refusal

    def hold(self, size: int) -> None:
        self._held_bytes += size + HELD_BYTES_EACH

    def release(self, size: int) -> None:
        self._held_bytes -= size + HELD_BYTES_EACH

    def to_book(self, sender: Hashable, cost: Cost, now: float) -> dict[str, float]:
        """Returns the statements that need a turn from the leader (`log/raft/ration.py`) before `admit`.

        One body of statements can take a gate seconds, so gateways must not each let one in at once.
        The time that is booked is one shard's, so the ration grows with the fleet.
        """
        work_per_s = RESERVE_PER_S * self._gateways / UNBOOKED_SHARE / self._shards
        return {
            role: work_s / self._shards
            for role, work_s in (cost.statements_s or {}).items()
            if not self._statement_shares[role].take(sender, round(work_s * work_per_s), now)
        }

    def is_full(self, now: float) -> bool:
        return bool(self._queues) or not self.window.has_room(0, now)

    def may_be_small(self, sender: Hashable, events: int, now: float) -> bool:
        return self._shares.has_room(sender, events, now) and sender not in self._queues

    def correct(self, ticket: Ticket, cost: Cost, now: float) -> None:
        """Charges the real cost of a request that was admitted at a guess. It may still refuse its text."""
        sender, more = ticket.sender, cost.work - ticket.work
        if cost.text_bytes and not self._take_text(sender, cost.text_bytes, now):
            ticket.refusal = TOO_MUCH_TEXT.format(self._text_bytes_per_s / 1e6)
            return
        self._shares.note_more(sender, more + cost.detail_bytes // DETAIL_BYTES_PER_SAMPLE)
        self.window.admit(more, now, is_paced=True)
        if sender in self._work_had:
            self._work_had[sender] += more
        ticket.work = cost.work

    def admit(self, sender: Hashable, cost: Cost, now: float) -> Ticket:
        """If the ticket waits, a later call of `settle` returns it."""
        size = cost.work + cost.detail_bytes // DETAIL_BYTES_PER_SAMPLE
        is_small = self._shares.take(sender, size, now) and sender not in self._queues
        ticket, window = Ticket(sender, cost.work, now, is_small, cost.is_patch), self.window
        if cost.text_bytes and not self._take_text(sender, cost.text_bytes, now):
            ticket.refusal = TOO_MUCH_TEXT.format(self._text_bytes_per_s / 1e6)
            return ticket
        if window.offer(cost.work, now):
            self._resize_reserve()
        if cost.is_patch and sender not in self._queues and window.admit_ahead(cost.work, now):
            return ticket
        if is_small or (not self._queues and window.has_room(cost.work, now)):
            window.admit(cost.work, now, is_paced=not is_small)
            return ticket
        if sender not in self._queues:
            self._queues[sender] = deque([ticket])
            if sender not in self._passed_over:
                self._work_had[sender] = max(self._turn, self._work_had.get(sender, 0))
            self._give_turn(sender)
        else:
            self._queues[sender].append(ticket)
        ticket.is_waiting = True
        self._arrivals.append(ticket)
        return ticket

    @property
    def has_waiting(self) -> bool:
        return bool(self._queues)

    def settle(self, now: float) -> list[Ticket]:
        """Returns the tickets that wait no longer. Call it after `observe`, and often while any wait."""
        settled, window, turns, arrivals = [], self.window, self._turns, self._arrivals
        for queue in list(self._queues.values()):
            while queue and queue[0].is_patch and window.admit_ahead(queue[0].work, now):
                settled.append(ticket := self._end_wait(queue, now))
                self._passed_over.discard(ticket.sender)
        while turns and (not turns[0][2] or window.has_room(turns[0][2][0].work, now)):
            turn, _, queue = heapq.heappop(turns)
            if queue:
                settled.append(ticket := self._end_wait(queue, now))
                window.admit(ticket.work, now, is_paced=True)
                self._turn = max(self._turn, turn)
                self._work_had[ticket.sender] = max(self._turn, self._work_had[ticket.sender] + ticket.work)
                self._passed_over.discard(ticket.sender)
                if queue:
                    self._give_turn(ticket.sender)
        while arrivals and (not arrivals[0].is_waiting or now - arrivals[0].since >= WAIT_S_MAX):
            if (ticket := arrivals.popleft()).is_waiting:
                ticket.refusal = OVERLOADED
                self._passed_over.add(ticket.sender)
                settled.append(self._end_wait(self._queues[ticket.sender], now))
        if not arrivals:
            turns.clear()
        if len(self._work_had) > SENDERS_MAX:
            self._work_had = {sender: self._work_had[sender] for sender in self._queues}
            self._passed_over.clear()
        return settled

    def observe(self, decisions_owed: int, busy_share: float, now: float) -> None:
        """As `FoldWindow.observe`."""
        self.window.observe(decisions_owed, busy_share, now)
        self._resize_reserve()
        paid = self._text_paid_at.items()
        self._text_paid_at = {sender: paid_at for sender, paid_at in paid if paid_at > now - TEXT_CREDIT_S}

    def _resize_reserve(self) -> None:
        window = self.window
        reserve = OVERLOAD_RESERVE_SHARE * window.fair_per_s if window.is_overloaded else RESERVE_PER_S
        self._shares.resize(min(max(LEAST_PER_S, reserve), RESERVE_PER_S))

    def _give_turn(self, sender: Hashable) -> None:
        """The turn falls at an evenly drawn point of the request's work.

        Were it at the end, a request larger than a sender's share of `WAIT_S_MAX` would always be refused,
        and its sender would start afresh at the next gateway. This way its chance is that share over its
        size, so it gets its share wherever it goes.
        """
        queue, number = self._queues[sender], next(self._numbers)
        turn = self._work_had[sender] + round(queue[0].work * (number * _GOLDEN_RATIO % 1))
        heapq.heappush(self._turns, (turn, number, queue))

    def _end_wait(self, queue: deque[Ticket], now: float) -> Ticket:
        (ticket := queue.popleft()).is_waiting = False
        if not queue:
            del self._queues[ticket.sender]
        self.window.note_wait(now)
        return ticket

    @property
    def _text_bytes_per_s(self) -> float:
        return TEXT_BYTES_PER_S * self.window.largest / BURST_MIN

    def _take_text(self, sender: Hashable, size: int, now: float) -> bool:
        paid_at = max(self._text_paid_at.get(sender, now - TEXT_CREDIT_S), now - TEXT_CREDIT_S)
        if paid_at <= now and (sender in self._text_paid_at or len(self._text_paid_at) < SENDERS_MAX):
            self._text_paid_at[sender] = paid_at + size / self._text_bytes_per_s
        return paid_at <= now
