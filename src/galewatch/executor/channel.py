"""All that one machine has to send to one receiver. Each has its own, so one that is down delays no other.

A channel is for a *place*: a receiver's type, address and credentials. It outlives an edit of the receiver
for as long as anything may be open there.

Each listing of the gate's pages says what the receiver should have. A message is checked against the newest
listing just before it leaves, and again afterwards (see `traces.py`).
"""

import asyncio
import logging
import math
import time
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Hashable, Iterator, Mapping
from dataclasses import replace
from functools import cached_property, partial

from galewatch.actuators.receivers.messages import Identity, NoticeMessage, PageMessage, episode_name
from galewatch.actuators.receivers.open import open_sender
from galewatch.actuators.receivers.sender import NotTaken, Sender
from galewatch.actuators.receivers.setting import parse
from galewatch.cluster.config import ZONES, LocalMachine
from galewatch.errors import InvalidInput
from galewatch.executor.deliveries import UNLISTED_PATIENCE_S, Deliveries, PageDelivery, Step
from galewatch.executor.notices import NoticeQueue
from galewatch.executor.traces import ReceiverTrace, ReceiverTraces
from galewatch.gate import work
from galewatch.gate.records import Taken, TroubleIncident, setting_digest
from galewatch.gate.state.actions import number_of
from galewatch.gate.state.leftovers import UNRECORDED, Episode
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

TURN_S = 5.0
"""How long each zone has to deliver a message and log that, before the next one tries."""
FRESH_S = 5.0
"""For how long after it came a listing is good enough to send by."""
TROUBLE_AFTER_S = 60.0
FAILURE_COUNTS_S = 90.0
"""Longer than any wait between two tries, so a failure is forgotten only when nothing is left to send."""
FORMER_TRIES = 5
"""A resolve that a former place rejects outright is then given up, since its key may have been revoked."""
_TROUBLE_LABELS = {"page": "trouble"}


class _Unsent(NotTaken):
    """The message was out of date when it was to leave, or had to wait."""


class Channel:
    def __init__(
        self,
        local_machine: LocalMachine,
        name: str,
        place: str,
        save: Callable[[ReceiverTrace], Awaitable[None]],
        on_paged: Callable[["Channel", PageMessage], None],
    ) -> None:
        """`name` is a receiver's or `pager`. A pager whose `place` is empty takes every page."""
        self._local_machine, self.name, self.place, self._save, self._on_paged = (
            local_machine,
            name,
            place,
            save,
            on_paged,
        )
        self.setting: str | None = None
        """None if the receiver is no longer at this place."""
        self._is_pager = name == "pager"
        self._keeps_incidents = not self._is_pager and parse(place).keeps_incidents
        self._of_gate = Deliveries((local_machine.machine.zone + 1) / ZONES)
        self._leftovers = Deliveries(1, needs_listing=True)
        """It sends each resolve once, as its first step. A leftover's id stands in for its number."""
        self._leftover_pages: dict[int, PageMessage] = {}
        self._of_machine = Deliveries(1)
        self._notices = NoticeQueue()
        self.traces = ReceiverTraces(self._identity, self._keeps_incidents)
        self._unlogged: dict[Deliveries, list[PageDelivery]] = {}
        """What the gate takes for undelivered."""
        self._edited: int | None = None
        self._copied_in: int | None = None
        self._standing: Mapping[Identity, PageMessage] = {}
        self._standing_troubles: dict[Identity, PageMessage] = {}
        self._shown_at, self._stale_since = -math.inf, math.inf
        self._locks = weakref.WeakValueDictionary[Identity, asyncio.Lock]()
        self._failing_since, self._failed_at, self._failure = math.inf, -math.inf, ""

    def follow(self, setting: str | None) -> None:
        if setting != self.setting:
            self.setting, self._notices = setting, NoticeQueue()
            self._start_afresh(self._of_gate, self._of_machine)

    def _start_afresh(self, *some: Deliveries) -> None:
        for deliveries in some:
            deliveries.clear()
            self._unlogged.pop(deliveries, None)

    @cached_property
    def _sender(self) -> Sender:
        try:
            return open_sender(
                self._local_machine.folder,
                self.name,
                self.place,
                self._local_machine.cluster.alertname or "shared",
            )
        except InvalidInput as error:
            raise NotTaken(str(error)) from None

    @property
    def sender(self) -> Sender | None:
        try:
            return self._sender if self.place else None
        except NotTaken:
            return None

    @property
    def destination(self) -> Hashable:
        """The same for receivers that share their alerts or incidents, as two with one routing key do."""
        sender = self.sender
        return (
            (self._is_pager, urls, sender.names_each_page)
            if sender and sender.keeps_pages and (urls := sender.known_urls())
            else self
        )

    def _identity(self, page: PageMessage) -> Identity:
        return (page.key, page.episode) if self._keeps_incidents else page.identity

    def _name_of(self, episode: Episode) -> str:
        return (
            "" if episode.generation == UNRECORDED else episode_name(self._local_machine.cluster.id, *episode)
        )

    def _may_be_originals(self, page: PageMessage) -> bool:
        """A copy may send a page of the gate's that it inherited, but must not take that back."""
        return self._copied_in is not None and _episode_of(page).generation < self._copied_in

    # The gate's pages and notices

    @property
    def is_owed(self) -> bool:
        has_traces = any(not trace.is_trouble for trace in self.traces)
        return any(self._unlogged.values()) or bool(self._notices) or has_traces

    @property
    def is_done(self) -> bool:
        return self.setting is None and not self._leftover_pages and not any(self.traces)

    def taken(self) -> Taken | None:
        """What the gate has yet to hear."""
        if not ((pages := self._taken_of(self._of_gate)) or self._notices.taken):
            return None
        notices = sorted(self._notices.taken)
        return Taken(self.name, setting_digest(self.setting), pages, notices, self._edited)

    def resolved_leftovers(self) -> list[int]:
        return self._taken_of(self._leftovers)

    def _taken_of(self, deliveries: Deliveries) -> list[int]:
        return [one.page.number for one in self._unlogged.get(deliveries, ()) if one.taken]

    def show(
        self, listing: work.ExecutorPages, console: str, turn: Callable[[str], int], now: float
    ) -> dict[Identity, PageMessage]:
        """Takes a listing that was true at `now`. Returns the pages that should be open here."""

        def wait_s(key: str) -> float:
            return TURN_S * (turn(key) + ZONES * listing.is_reserve)

        def owe(deliveries: Deliveries, page: PageMessage, stands: bool = True) -> None:
            delivery = deliveries.show(page, now, wait_s=wait_s(page.key), stands=stands)
            self._unlogged.setdefault(deliveries, []).append(delivery)

        name, standing, self._unlogged, self._leftover_pages = self.name, [], {}, {}
        self._copied_in = listing.copied_in
        if (edit := listing.edits.get(name)) and edit.position != self._edited:
            self._edited = edit.position  # It may have been edited, and put back, between two listings.
            self._start_afresh(self._of_gate)
        for listed in listing.own if self.setting is not None else ():
            episode = self._name_of(listed.incidents.get(name, listed.episode))
            page = PageMessage(
                listed.key, listed.summary, listed.time, listed.details, listed.number, episode=episode
            )
            page = self._labelled(page, listed.labels, _link(console, listed.decision, listed.incident))
            is_for_it = name in listed.sent_to
            if stands := is_for_it and not listed.resolved:
                standing.append(page)
            if not listed.delivered if self._is_pager else name in listed.owed:
                owe(self._of_gate, page, stands)
            elif is_for_it and not self._keeps_incidents:
                self._of_gate.show(page, now, wait_s=wait_s(listed.key), taken=True, stands=stands)
        for id_, left in listing.leftovers.items():
            if (left.opened.receiver, left.opened.place) == (name, self.place):
                episode = self._name_of(left.opened.episode)
                page = PageMessage(left.key, left.summary, left.time, {}, left.opened.number, episode=episode)
                page = self._leftover_pages[id_] = self._labelled(page, left.labels, _link(console, 0))
                if left.due is None:
                    standing.append(page)
                else:
                    owe(self._leftovers, replace(page, number=id_))
        self._of_gate.keep_only_shown(now, set(listing.others))
        self._leftovers.keep_only_shown(now, set())
        notices = {
            number: NoticeMessage(one.action, one.summary, one.labels, _link(console, number))
            for one in (listing.notices.get(name, ()) if self.setting else ())
            for number in [number_of(one.action)]
        }
        self._notices.show(notices, now, wait_s(name))
        self._shown_at, self._stale_since = time.monotonic(), math.inf
        return {self._identity(page): page for page in standing}

    def compare(self, standing: Mapping[Identity, PageMessage], now: float) -> None:
        """Call it after `show`, with all that should be open at its `destination`."""
        self._standing = standing
        if sender := self.sender:
            sender.cancel_resolves(standing)
        owed = (self._message(sort, one) for sort, some in self._unlogged.items() for one in some)
        self.traces.judge(False, standing, now, set(map(self._identity, owed)))

    def _labelled(self, page: PageMessage, labels: dict[str, str], link: str) -> PageMessage:
        return page if self._is_pager else replace(page, labels=labels, link=link)

    def _message(self, deliveries: Deliveries, delivery: PageDelivery) -> PageMessage:
        page = delivery.page
        return self._leftover_pages.get(page.number, page) if deliveries is self._leftovers else page

    # This machine's own pages

    @property
    def gets_troubles(self) -> bool:
        if self.setting is None or self._is_pager:
            return self.setting is not None
        receiver = parse(self.setting)
        return receiver.gets == "pages" and receiver.matches(_TROUBLE_LABELS)

    def trouble_incidents(self) -> Iterator[TroubleIncident]:
        """Yields each incident that this machine has opened here, or is opening, until it is resolved."""
        pages = [trace.page for trace in self.traces if trace.is_trouble and trace.opens]
        pages += self._standing_troubles.values() if self.gets_troubles else ()
        for page in pages if self._keeps_incidents else ():
            if page.episode:
                yield TroubleIncident(
                    self._local_machine.machine.name, page.key, self.name, self.place, *_episode_of(page)
                )

    def show_troubles(self, standing: list[PageMessage], console: str, now: float, *, is_all: bool) -> None:
        """Only if that `is_all` of them is any other resolved."""
        pages = [self._labelled(page, _TROUBLE_LABELS, _link(console, 0)) for page in standing]
        self._standing_troubles = {self._identity(page): page for page in pages}
        for page in pages if self.gets_troubles else ():
            self._of_machine.show(page, now)
        self._of_machine.keep_only_shown(now, set())
        if is_all:
            sender = self.sender if self.setting else None
            corrected = (trace.page for trace in self.traces if trace.is_corrected)
            owed_to_peers = {
                self._identity(page) for page in corrected if sender and sender.owes_resolve(page)
            }
            self.traces.judge(True, self._standing_troubles, now, owed_to_peers)

    # Sending

    def sends_due(self) -> Iterator[Coroutine[None, None, None]]:
        now = time.monotonic()
        if now - self._shown_at > FRESH_S:
            self._stale_since = min(self._stale_since, now)
        if (sender := self.sender) and sender.is_paused:
            return
        for deliveries in self._of_machine, self._of_gate, self._leftovers:
            for delivery, step in deliveries.start(now):
                yield self._deliver(deliveries, delivery, step)
        for are_troubles in True, False:
            for trace, page in self.traces.start(are_troubles):
                yield self._correct(trace, page)
        for batch in self._notices.start(now, self._sender.notices_at_once) if self._notices else ():
            yield self._tell(self._notices, batch)

    async def _deliver(self, deliveries: Deliveries, delivery: PageDelivery, step: Step) -> None:
        page, call, refusal = self._message(deliveries, delivery), self._call_for(deliveries, step), None
        is_originals = call == "resolve" and deliveries is self._of_gate and self._may_be_originals(page)
        if call and self.place and not is_originals:
            is_trouble = deliveries is self._of_machine
            is_wanted = partial(deliveries.wants, delivery, step)
            refusal = await self._send(call, page, is_trouble, is_wanted)
        if isinstance(refusal, _Unsent):
            deliveries.put_back(delivery)
            return
        if refusal and not delivery.failures:
            log.warning("could not send the page %.200s to the %s: %s", page.key, self.name, refusal)
        elif not refusal and call == "page":
            self._on_paged(self, page)
        is_over = not refusal or self._gives_up(refusal, delivery.failures)
        deliveries.finish(delivery, step, time.monotonic(), taken=is_over)

    def _call_for(self, deliveries: Deliveries, step: Step) -> Step | None:
        """Incidents are resolved only when the gate says so, and troubles only as corrections."""
        if deliveries is self._leftovers:
            return "resolve" if step == "page" else None
        if step == "resolve" and deliveries is self._of_machine:
            return None
        return step if step == "page" or not self._keeps_incidents else None

    async def _correct(self, trace: ReceiverTrace, page: PageMessage) -> None:
        def is_wrong() -> bool:
            return not trace.is_corrected and trace.opens != self._stands(page, trace.is_trouble)

        trace.is_corrected |= trace.opens and not trace.is_trouble and self._may_be_originals(page)
        refusal = await self._send("resolve" if trace.opens else "page", page, trace.is_trouble, is_wrong)
        trace.is_corrected |= bool(refusal and self._gives_up(refusal, trace.failures))
        self.traces.finish(trace, time.monotonic(), failed=bool(refusal))

    def _gives_up(self, refusal: NotTaken, earlier_failures: int) -> bool:
        return self.setting is None and refusal.is_final and earlier_failures + 1 >= FORMER_TRIES

    def _stands(self, page: PageMessage, is_trouble: bool) -> bool:
        return self._identity(page) in (self._standing_troubles if is_trouble else self._standing)

    async def _send(
        self, call: Step, page: PageMessage, is_trouble: bool, is_wanted: Callable[[], bool]
    ) -> NotTaken | None:
        """Every page and resolve leaves through here. Returns why it was not taken."""
        opens = call != "resolve"
        # A page and its own resolve must not overtake each other.
        async with self._locks.setdefault(self._identity(page), asyncio.Lock()):
            sender = self.sender
            keeps_pages = bool(sender and sender.keeps_pages)

            def objection() -> _Unsent | None:
                is_known = is_trouble or not keeps_pages or self._knows_enough(opens)
                is_paused = sender and sender.is_paused
                return None if is_wanted() and is_known and not is_paused else _Unsent("it was not sent")

            if (refusal := objection()) or not keeps_pages:
                return refusal or await self._try(call, page)
            if not opens and self._stands(page, is_trouble):
                return None  # It stands for another receiver at the same destination, which will resolve it.
            trace = self.traces.begin(page, opens, is_trouble, time.monotonic())
            await self._save(trace)
            began = time.monotonic()
            outcome = objection() or await self._try(call, page)
            self.traces.end(trace, began, time.monotonic(), outcome)
            return outcome

    def _knows_enough(self, opens: bool) -> bool:
        """A machine that can get no listing pages in the end, since it may be that none can."""
        now = time.monotonic()
        return now - self._shown_at <= FRESH_S or (opens and now - self._stale_since >= UNLISTED_PATIENCE_S)

    async def _try(self, step: Step, page: PageMessage) -> NotTaken | None:
        if cluster_name := self._local_machine.cluster.name:
            page = replace(page, summary=f"[{cluster_name}] {page.summary}")
        try:
            sender = self._sender
            await {"page": sender.page, "repeat": sender.repeat, "resolve": sender.resolve}[step](page)
        except NotTaken as refusal:
            return self._note(refusal)
        return self._note(None) if step == "page" or sender.keeps_pages else None

    async def _tell(self, queue: NoticeQueue, batch: dict[int, NoticeMessage]) -> None:
        try:
            await self._sender.tell(list(batch.values()))
        except NotTaken as refusal:
            if self._failing_since == math.inf:
                log.warning("could not send a notice to the %s: %s", self.name, refusal)
            queue.finish(batch, time.monotonic(), self._note(refusal))
        else:
            queue.finish(batch, time.monotonic(), self._note(None))

    def _note(self, refusal: NotTaken | None) -> NotTaken | None:
        now = time.monotonic()
        if refusal is None or now - self._failed_at > FAILURE_COUNTS_S:
            self._failing_since = math.inf
        if refusal:
            self._failing_since, self._failed_at, self._failure = (
                min(self._failing_since, now),
                now,
                str(refusal),
            )
        return refusal

    def troubles(self, now: float) -> list[Trouble]:
        if self._failed_at - self._failing_since < TROUBLE_AFTER_S or not (self.setting and self.is_owed):
            return []
        is_recent = now - self._failed_at <= FAILURE_COUNTS_S
        return [Trouble(self.name, f"The {self.name} takes nothing: {self._failure}")] * is_recent


def _episode_of(page: PageMessage) -> Episode:
    if not page.episode:
        return Episode(UNRECORDED, page.number)
    _, generation, number = page.episode.rsplit("/", 2)
    return Episode(int(generation), int(number))


def _link(console: str, decision: int, incident: int = 0) -> str:
    if incident:
        return f"{console}/#/incident?id={incident}"
    return f"{console}/#{decision}" if decision else f"{console}/"
