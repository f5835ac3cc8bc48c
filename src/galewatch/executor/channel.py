"""All that one machine has to send to one receiver. Each has its own, so one that is down delays no other."""

import asyncio
import logging
import math
import time
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from dataclasses import replace
from functools import cached_property

from galewatch.actuators.receivers.messages import Notice, Page
from galewatch.actuators.receivers.open import open_sender
from galewatch.actuators.receivers.sender import NotTaken, Sender
from galewatch.actuators.receivers.setting import leaves_incidents, parse
from galewatch.cluster.config import ZONES, Site
from galewatch.errors import InvalidInput
from galewatch.executor.deliveries import Deliveries, Delivery, Step
from galewatch.executor.notices import NoticeQueue
from galewatch.gate import work
from galewatch.gate.records import Taken, setting_digest
from galewatch.gate.state.actions import number_of
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

TURN_S = 5.0
"""How long each zone has to deliver a message and log that, before the next one tries."""
TROUBLE_AFTER_S = 60.0
FAILURE_COUNTS_S = 90.0
"""Longer than any wait between two tries, so a failure is forgotten only when nothing is left to send."""
FORMER_TRIES = 5
"""A resolve to an earlier setting is then given up, since its key may have been revoked."""


class Channel:
    def __init__(self, site: Site, name: str, setting: str) -> None:
        """`name` is a receiver's or `pager`. A pager whose `setting` is empty takes every page."""
        self._site, self.name, self.setting = site, name, setting
        self._receiver = None if name == "pager" else parse(setting)
        self._owes_resolves = bool(self._receiver and self._receiver.keeps_incidents)
        self._of_gate = Deliveries((site.machine.zone + 1) / ZONES)
        self._resolves = Deliveries(1, needs_listing=True)
        self._of_machine = Deliveries(1)
        self._notices = NoticeQueue()
        self._unlogged: dict[int, Delivery] = {}
        self._unlogged_resolves: dict[int, Delivery] = {}
        """These two hold what the gate takes for undelivered."""
        self._former: dict[int, list[str]] = {}
        """By a page's number: the earlier settings that its resolve must also go to."""
        self._former_of_troubles: dict[str, list[str]] = {}
        """The same for this machine's own pages, by key."""
        self._standing_troubles: list[str] = []
        self._key_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self._failing_since, self._failed_at, self._failure = math.inf, -math.inf, ""

    def succeed(self, old: "Channel") -> None:
        """Takes on the resolves of this machine's own pages that went to the receiver's last setting."""
        self._former_of_troubles = old._former_of_troubles
        if self._receiver and leaves_incidents(old.setting, self.setting):
            for key in old._standing_troubles:
                self._former_of_troubles.setdefault(key, []).append(old.setting)

    @cached_property
    def _sender(self) -> Sender:
        try:
            return open_sender(self._site.folder, self.name, self.setting)
        except InvalidInput as error:
            raise NotTaken(str(error)) from None

    @property
    def sender(self) -> Sender | None:
        try:
            return self._sender if self.setting else None
        except NotTaken:
            return None

    # The gate's pages and notices

    @property
    def is_owed(self) -> bool:
        return bool(self._unlogged or self._unlogged_resolves or self._notices)

    def taken(self) -> Taken | None:
        """What the gate has yet to hear."""
        pages, resolves = (
            [number for number, delivery in unlogged.items() if delivery.taken]
            for unlogged in (self._unlogged, self._unlogged_resolves)
        )
        if not (pages or resolves or self._notices.taken):
            return None
        return Taken(self.name, setting_digest(self.setting), pages, resolves, sorted(self._notices.taken))

    def show(self, listing: work.Pages, console: str, turn: Callable[[str], int], now: float) -> None:
        def wait_s(key: str) -> float:
            return TURN_S * (turn(key) + ZONES * listing.is_reserve)

        name, self._unlogged, self._unlogged_resolves, self._former = self.name, {}, {}, {}
        for one in listing.own:
            page = Page(one.key, one.summary, one.time, one.details, one.number)
            is_owed = name in one.owed if self._receiver else not one.delivered
            if self._receiver:
                page = replace(page, labels=one.labels, link=_link(console, one.decision))
            if is_owed or not self._receiver or (name in one.receivers and not self._owes_resolves):
                delivery = self._of_gate.show(
                    page, now, wait_s=wait_s(one.key), taken=not is_owed, stands=not one.resolved
                )
                if is_owed:
                    self._unlogged[one.number] = delivery
            elif name in one.unresolved:
                self._unlogged_resolves[one.number] = self._resolves.show(page, now, wait_s=wait_s(one.key))
                self._former[one.number] = [setting for its, setting in one.former if its == name]
        self._of_gate.keep_only_shown(now, set(listing.others))
        self._resolves.keep_only_shown(now, set())
        notices = {
            number: Notice(one.action, one.summary, one.labels, _link(console, number))
            for one in listing.notices.get(name, ())
            for number in [number_of(one.action)]
        }
        self._notices.show(notices, now, wait_s(name))

    # This machine's own pages

    def show_troubles(self, standing: list[Page], gone: list[Page], console: str, now: float) -> set[str]:
        """Returns the keys of those that have `gone`, and whose resolves it has yet to deliver."""
        labels, unresolved = {"page": "trouble"}, set()
        if self._receiver and not (self._receiver.gets == "pages" and self._receiver.matches(labels)):
            return set()
        self._standing_troubles = [page.key for page in standing]
        for pages, stands in (standing, True), (gone, False):
            for page in pages:
                sent = replace(page, labels=labels, link=_link(console, 0)) if self._receiver else page
                delivery = self._of_machine.show(sent, now, taken=not stands, stands=stands)
                if not stands and (
                    delivery.due < math.inf or (self.sender and self.sender.owes_resolve(sent))
                ):
                    unresolved.add(page.key)
        self._of_machine.keep_only_shown(now, set())
        return unresolved

    # Sending

    def sends_due(
        self, before_trouble: Callable[[Page], Awaitable[None]], on_paged: Callable[["Channel", Page], None]
    ) -> Iterator[Coroutine[None, None, None]]:
        async def send(deliveries: Deliveries, delivery: Delivery, step: Step) -> None:
            page = delivery.page
            if self.setting and step == "page" and deliveries is self._of_machine:
                await before_trouble(page)
            # PagerDuty knows only the key, so a page must not overtake the resolve of the one before.
            async with self._key_locks.setdefault(page.key, asyncio.Lock()):
                refusal = await self._try(call := self._call_for(deliveries, step), page)
                if call == "resolve" and not refusal:
                    refusal = await self._resolve_at_former(delivery, deliveries is self._of_machine)
            if refusal and not delivery.failures:
                log.warning("could not send the page %.200s to the %s: %s", page.key, self.name, refusal)
            elif not refusal and step == "page" and deliveries is not self._resolves:
                on_paged(self, page)
            deliveries.finish(delivery, step, time.monotonic(), taken=not refusal)

        now = time.monotonic()
        for deliveries in self._of_machine, self._of_gate, self._resolves:
            for delivery, step in deliveries.start(now):
                yield send(deliveries, delivery, step)
        for batch in self._notices.start(now, self._sender.notices_at_once) if self._notices else ():
            yield self._tell(batch)

    def _call_for(self, deliveries: Deliveries, step: Step) -> Step | None:
        """Where the gate keeps count of resolves, only those that it lists are sent."""
        if deliveries is self._resolves:
            return "resolve" if step == "page" else None
        is_for_gate_to_say = self._owes_resolves and deliveries is self._of_gate and step != "page"
        return None if is_for_gate_to_say or not self.setting else step

    async def _try(self, step: Step | None, page: Page) -> NotTaken | None:
        try:
            if step:
                sender = self._sender
                await {"page": sender.page, "repeat": sender.repeat, "resolve": sender.resolve}[step](page)
        except NotTaken as refusal:
            return self._note(refusal)
        return self._note(None) if step == "page" else None

    async def _resolve_at_former(self, delivery: Delivery, is_trouble: bool) -> NotTaken | None:
        page, failed = delivery.page, None
        for setting in (
            self._former_of_troubles.get(page.key, []) if is_trouble else self._former.get(page.number, [])
        ):
            sender = open_sender(self._site.folder, self.name, setting)
            try:
                await sender.resolve(page)
            except NotTaken as refusal:
                failed = NotTaken(f"under an earlier setting, {refusal}")
            finally:
                await sender.close()
        if failed and delivery.failures + 1 < FORMER_TRIES:
            return failed
        if is_trouble:
            self._former_of_troubles.pop(page.key, None)
        return None

    async def _tell(self, batch: dict[int, Notice]) -> None:
        try:
            await self._sender.tell(list(batch.values()))
        except NotTaken as refusal:
            if self._failing_since == math.inf:
                log.warning("could not send a notice to the %s: %s", self.name, refusal)
            self._notices.finish(batch, time.monotonic(), self._note(refusal))
        else:
            self._notices.finish(batch, time.monotonic(), self._note(None))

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
        if self._failed_at - self._failing_since < TROUBLE_AFTER_S or not (self._receiver and self.is_owed):
            return []
        is_recent = now - self._failed_at <= FAILURE_COUNTS_S
        return [Trouble(self.name, f"The {self.name} takes nothing: {self._failure}")] * is_recent


def _link(console: str, decision: int) -> str:
    return f"{console}/#{decision}" if decision else f"{console}/"
