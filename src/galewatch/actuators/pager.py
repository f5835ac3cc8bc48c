"""Call a person, through Alertmanager or a plain webhook.

Unlike an action, a page is better sent twice than never. Its key and number let the receiver merge repeats.
"""

import asyncio
import re
import socket
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from functools import partial

import xxhash
from yarl import URL

from galewatch.actuators.http import Answer, Caller, NoAnswer
from galewatch.errors import InvalidInput

ALERTMANAGER_PATH = "/api/v2/alerts"
ALERT_LIFETIME = timedelta(hours=4)
"""Far longer than the time between two sendings, so that an outage of ours does not resolve an alert."""
TROUBLE_LIFETIME = timedelta(minutes=15)
"""Only the machine that raised a trouble can resolve it, and it may never come back."""
RESOLVES_AT_ONCE = 500
PEERS_MAX = 16
KEY_MAX, TEXT_MAX, DETAILS_MAX = 255, 1024, 32
BRIEF_MAX = 100
"""For a receiver that turns down the whole page. Some take no more than a text message would."""


@dataclass(frozen=True, slots=True)
class Page:
    key: str
    summary: str
    time: float
    details: dict[str, str] = field(default_factory=dict)
    number: int = 0
    """New each time that the gate raises the key. A machine's own trouble has none."""


def is_alertmanager(url: URL) -> bool:
    return url.path.rstrip("/").endswith(ALERTMANAGER_PATH)


class Pager:
    def __init__(self, urls: Callable[[], list[URL]]) -> None:
        """`urls` gives one webhook, which gets each page as JSON, or the peers of an Alertmanager cluster."""
        self._urls = urls
        caller = partial(Caller, path_is_secret=True, status_suffices=True)
        self._caller, self._peer_callers = caller(), defaultdict[tuple[URL, str | None], Caller](caller)
        """Each peer has connections of its own, so that one which hangs cannot use up the others'."""
        self._calls: set[asyncio.Task[str | None]] = set()
        self._owed: dict[URL, dict[tuple[str, int], tuple[Page, float]]] = {}
        """For each URL, the resolves that not all its peers are known to have, and when each was sent."""

    async def page(self, page: Page) -> str | None:
        """Why no receiver took the page, or `None` if one did."""
        return await self._send(page, first=True, resolved=False)

    async def update(self, page: Page, *, resolved: bool) -> str | None:
        """Says whether a delivered page still stands. A plain webhook would take that for another page."""
        return await self._send(page, first=False, resolved=resolved)

    async def failing_peers(self) -> list[str]:
        """Sends each listed peer no alerts, and says why any did not take that. Pages hide such a failure."""
        try:
            urls = self._urls()
        except InvalidInput:
            return []
        peers = urls if len(urls) > 1 else []
        failures = await asyncio.gather(*(self._to_alertmanager(url, []) for url in peers))
        return [f"{url.origin()} ({why})" for url, why in zip(peers, failures, strict=True) if why]

    def owe_resolve(self, page: Page) -> bool:
        """Leaves its resolve to `resend_resolves`. False if the pager's address cannot be read just now."""
        try:
            urls = self._urls()
        except InvalidInput:
            return False
        for url in filter(is_alertmanager, urls):
            self._owed.setdefault(url, {})[page.key, page.number] = page, time.monotonic()
        return True

    def owes_resolve(self, page: Page) -> bool:
        return any((page.key, page.number) in owed for owed in self._owed.values())

    async def resend_resolves(self) -> None:
        """A resolve counts as sent once one peer has taken it, and another would go on firing for hours.

        So each is sent again, in a batch, until all the peers behind a URL have taken it.
        """
        try:
            urls = self._urls()
        except InvalidInput:
            return
        self._owed = {url: owed for url, owed in self._owed.items() if url in urls}
        await asyncio.gather(*map(self._resend_to, self._owed))

    async def _resend_to(self, url: URL) -> None:
        owed, expired = self._owed[url], time.monotonic() - ALERT_LIFETIME.total_seconds()
        for name in [name for name, (_, since) in owed.items() if since < expired]:
            del owed[name]
        names = list(owed)
        for first in range(0, len(names), RESOLVES_AT_ONCE):
            batch = {name: owed[name] for name in names[first : first + RESOLVES_AT_ONCE] if name in owed}
            alerts = [_as_alert(page, resolved=True) for page, _ in batch.values()]
            if any(await asyncio.gather(*await self._calls_to(url, alerts))):
                return
            for name, sent in batch.items():
                if owed.get(name) is sent:
                    del owed[name]

    async def close(self) -> None:
        await asyncio.gather(*self._calls)
        for caller in self._caller, *self._peer_callers.values():
            await caller.close()

    async def _send(self, page: Page, *, first: bool, resolved: bool) -> str | None:
        try:
            urls = self._urls()
        except InvalidInput as error:
            return str(error)
        if is_alertmanager(urls[0]):
            for url in urls:
                owed = self._owed.setdefault(url, {})
                owed.pop((page.key, page.number), None)
                if resolved:
                    owed[page.key, page.number] = page, time.monotonic()
            alerts = [_as_alert(page, resolved)]
            return await self._any_of(self._to_alertmanager(url, alerts) for url in urls)
        return await _why_not(self._to_webhook(urls[0], page)) if first else None

    async def _to_alertmanager(self, url: URL, alerts: list[dict[str, object]]) -> str | None:
        return await self._any_of(await self._calls_to(url, alerts))

    async def _calls_to(
        self, url: URL, alerts: list[dict[str, object]]
    ) -> list[Coroutine[None, None, str | None]]:
        """Peers do not pass alerts on, so a name with several addresses is sent them at each."""
        return [
            _why_not(self._peer_callers[url.origin(), address].call("POST", url, alerts, address=address))
            for address in await _addresses_of(url)
        ]

    async def _any_of(self, calls: Iterable[Coroutine[None, None, str | None]]) -> str | None:
        """Makes all the calls, and returns as soon as one has succeeded. The others go on."""
        tasks, why_not = list(map(asyncio.create_task, calls)), None
        for task in tasks:
            self._calls.add(task)
            task.add_done_callback(self._calls.discard)
        for ended in asyncio.as_completed(tasks):
            if (why_not := await ended) is None:
                break
        return why_not

    async def _to_webhook(self, url: URL, page: Page) -> Answer:
        whole = {
            "key": _short_key(page.key, KEY_MAX),
            "number": page.number,
            "summary": shorten(page.summary, TEXT_MAX),
            "details": _details(page),
        }
        answer = await self._caller.call("POST", url, whole)
        if answer.status not in (400, 413, 422):
            return answer
        brief = {"key": _short_key(page.key, BRIEF_MAX), "summary": shorten(page.summary, BRIEF_MAX)}
        return await self._caller.call("POST", url, brief | {"details": {}})


async def _why_not(call: Awaitable[Answer]) -> str | None:
    try:
        answer = await call
    except NoAnswer as error:
        return str(error)
    return None if 200 <= answer.status < 300 else f"the pager answered {answer.quoted}"


async def _addresses_of(url: URL) -> list[str | None]:
    """`[None]` leaves the choice to the call, which also says what is wrong with a name that has none."""
    try:
        found = await asyncio.get_running_loop().getaddrinfo(url.raw_host, url.port, type=socket.SOCK_STREAM)
    except (OSError, ValueError):
        return [None]
    addresses = sorted({str(place[0]) for *_, place in found})
    return [*addresses[:PEERS_MAX]] if len(addresses) > 1 else [None]


def shorten(text: str, length: int) -> str:
    """Cuts out the middle, which in a sentence about a long id is the id."""
    half = (length - 3) // 2
    return text if len(text) <= length else f"{text[:half]}...{text[-half:]}"


def _short_key(key: str, length: int) -> str:
    return key if len(key) <= length else f"{key[: length - 17]} {xxhash.xxh3_64_hexdigest(key.encode())}"


def _details(page: Page) -> dict[str, str]:
    return {name: shorten(text, TEXT_MAX) for name, text in list(page.details.items())[:DETAILS_MAX]}


def _as_alert(page: Page, resolved: bool) -> dict[str, object]:
    # Alertmanager identifies an alert by its labels, so they hold only what is the same on every machine.
    # The number makes a second failure under one key a new alert, which notifies.
    labels = {"alertname": "GalewatchPage", "severity": "page", "key": _short_key(page.key, KEY_MAX)}
    # Before 0.27, it refuses an annotation whose name is not an identifier.
    notes = {re.sub(r"^\d|\W", "_", name, flags=re.ASCII): text for name, text in _details(page).items()}
    # Its clock may be behind ours, and an alert that ends in its future is still firing.
    lifetime = ALERT_LIFETIME if page.number else TROUBLE_LIFETIME
    ends = datetime.now(UTC) + (-timedelta(minutes=1) if resolved else lifetime)
    return {
        "labels": labels | {"number": str(page.number)},
        "annotations": notes | {"summary": shorten(page.summary, TEXT_MAX)},
        "startsAt": min(datetime.fromtimestamp(page.time, UTC), ends).isoformat(),
        "endsAt": ends.isoformat(),
    }
