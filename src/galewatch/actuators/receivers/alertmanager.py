"""Pages as alerts, for all the peers of an Alertmanager cluster."""

import asyncio
import re
import socket
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Coroutine, Iterable
from datetime import UTC, datetime, timedelta

from yarl import URL

from galewatch.actuators import lookups, wall_time
from galewatch.actuators.http import CONNECT_TIMEOUT_S, Caller
from galewatch.actuators.receivers.messages import TEXT_MAX, Identity, PageMessage, shorten
from galewatch.actuators.receivers.sender import NotTaken, Sender, new_caller, post

ALERT_NAME = "GalewatchPage"
ALERT_LIFETIME = timedelta(hours=4)
"""Far longer than the time between two sendings, so that an outage of ours does not resolve an alert."""
TROUBLE_LIFETIME = timedelta(minutes=15)
"""Only the machine that raised a trouble can resolve it, and it may never come back."""
RESOLVES_AT_ONCE = 500
PEERS_MAX = 16
LOOKUP_PATIENCE_S = 0.5
"""After this, a message goes to the addresses that the name had last."""

Call = Coroutine[None, None, str | None]
"""It gives the reason why the alerts were not taken, or None."""


class Alertmanager(Sender):
    keeps_pages = True

    def __init__(self, urls: Callable[[], list[URL]], names_each_page: bool = False) -> None:
        super().__init__(urls)
        self.names_each_page = names_each_page
        self._peer_callers = defaultdict[tuple[URL, str | None], Caller](new_caller)
        """Each peer has connections of its own, so that one which hangs cannot use up the others'."""
        self._callers_in_use = Counter[tuple[URL, str | None]]()
        self._addresses: dict[str, list[str]] = {}
        self._lookups: dict[str, tuple[float, asyncio.Task[None]]] = {}
        """Each name's latest, and when it began."""
        self._calls: set[asyncio.Task[str | None]] = set()
        self._owed: dict[URL, dict[Identity, tuple[PageMessage, float]]] = {}
        """For each URL, the resolves that not all its peers are known to have, and when each was sent."""

    async def page(self, page: PageMessage) -> None:
        await self._send(page, resolved=False)

    repeat = page

    async def resolve(self, page: PageMessage) -> None:
        await self._send(page, resolved=True)

    async def failing_peers(self) -> list[str]:
        """Sends each listed peer no alerts, and says why any did not take that. Pages hide such a failure."""
        try:
            urls = self._urls()
        except NotTaken:
            return []
        peers = urls if len(urls) > 1 else []
        failures = await asyncio.gather(*(self._to_any_address(url, []) for url in peers))
        return [f"{url.origin()} ({why})" for url, why in zip(peers, failures, strict=True) if why]

    def cancel_resolves(self, standing: Container[Identity]) -> None:
        for owed in self._owed.values():
            for name in [name for name in owed if name in standing]:
                del owed[name]

    def owes_resolve(self, page: PageMessage) -> bool:
        return any(page.identity in owed for owed in self._owed.values())

    async def resend_resolves(self) -> None:
        """A resolve counts as sent once one peer has taken it, and another would go on firing for hours.

        So each is sent again, in a batch, until all the peers behind a URL have taken it.
        """
        try:
            urls = self._urls()
        except NotTaken:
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
            alerts = [_as_alert(page, True, self.names_each_page) for page, _ in batch.values()]
            if any(await asyncio.gather(*await self._calls_to(url, alerts))):
                return
            for name, sent in batch.items():
                if owed.get(name) is sent:
                    del owed[name]

    async def close(self) -> None:
        await asyncio.gather(*self._calls)

    async def _send(self, page: PageMessage, *, resolved: bool) -> None:
        urls = self._urls()
        may_be_missed = resolved and (len(urls) > 1 or len(await self._addresses_of(urls[0])) > 1)
        for url in urls:
            owed = self._owed.setdefault(url, {})
            owed.pop(page.identity, None)
            if may_be_missed:
                owed[page.identity] = page, time.monotonic()
        alerts = [_as_alert(page, resolved, self.names_each_page)]
        if why_not := await self._any_of(self._to_any_address(url, alerts) for url in urls):
            raise NotTaken(why_not, is_lost=True)

    async def _to_any_address(self, url: URL, alerts: list[dict[str, object]]) -> str | None:
        return await self._any_of(await self._calls_to(url, alerts))

    async def _calls_to(self, url: URL, alerts: list[dict[str, object]]) -> list[Call]:
        """Peers do not pass alerts on, so a name with several addresses is sent them at each."""
        return [self._call(url, address, alerts) for address in await self._addresses_of(url)]

    async def _call(self, url: URL, address: str | None, alerts: list[dict[str, object]]) -> str | None:
        self._callers_in_use[peer := (url.origin(), address)] += 1
        try:
            await post(self._peer_callers[peer], url, alerts, address=address)
        except NotTaken as error:
            return str(error)
        finally:
            self._callers_in_use[peer] -= 1
            if not self._callers_in_use[peer]:  # Pods move, so this address may never be used again.
                del self._callers_in_use[peer]
                await self._peer_callers.pop(peer).close()
        return None

    async def _addresses_of(self, url: URL) -> list[str | None]:
        """`[None]` leaves the choice to the call, which also says what is wrong with a name that has none."""
        host = url.raw_host or ""
        if host not in self._lookups or self._lookups[host][1].done():
            self._lookups[host] = time.monotonic(), asyncio.create_task(self._look_up(host))
        began, lookup = self._lookups[host]
        patience_s = LOOKUP_PATIENCE_S if host in self._addresses else CONNECT_TIMEOUT_S
        await asyncio.wait([lookup], timeout=began + patience_s - time.monotonic())
        return [*self._addresses.get(host, ())] or [None]

    async def _look_up(self, host: str) -> None:
        try:
            self._addresses[host] = sorted(await lookups.addresses_of(host))[:PEERS_MAX]
        except (OSError, ValueError) as error:
            # If the name is gone, and not just its server silent, its addresses may now be another's.
            if not (isinstance(error, socket.gaierror) and error.errno == socket.EAI_AGAIN):
                self._addresses.pop(host, None)

    async def _any_of(self, calls: Iterable[Call]) -> str | None:
        """Makes all the calls, and returns as soon as one has succeeded. The others go on."""
        tasks, why_not = list(map(asyncio.create_task, calls)), None
        for task in tasks:
            self._calls.add(task)
            task.add_done_callback(self._calls.discard)
        for ended in asyncio.as_completed(tasks):
            if (why_not := await ended) is None:
                break
        return why_not


def _with_plain_names(texts: dict[str, str]) -> dict[str, str]:
    """Before 0.27, Alertmanager refuses a label or an annotation whose name is not an identifier."""
    return {re.sub(r"^\d|\W", "_", name, flags=re.ASCII): text for name, text in texts.items()}


def _as_alert(page: PageMessage, resolved: bool, has_own_name: bool) -> dict[str, object]:
    # Alertmanager identifies an alert by its labels, so they hold only what is the same on every machine.
    own = {"alertname": ALERT_NAME, "severity": "page", "key": page.short_key(), "number": str(page.number)}
    if page.episode:
        own |= {"galewatch_cluster": page.cluster, "galewatch_episode": page.episode}
        if has_own_name:  # The stock route groups by `alertname`, and a group is one incident at PagerDuty.
            own["alertname"] = f"{ALERT_NAME} {page.unique_key()}"
    # Its clock may be behind ours, and an alert that ends in its future is still firing.
    lifetime = ALERT_LIFETIME if page.number else TROUBLE_LIFETIME
    ends = wall_time.now() + (-timedelta(minutes=1) if resolved else lifetime)
    return {
        "labels": _with_plain_names(page.labels) | own,
        "annotations": _with_plain_names(page.short_details()) | {"summary": shorten(page.summary, TEXT_MAX)},
        "startsAt": min(datetime.fromtimestamp(page.time, UTC), ends).isoformat(),
        "endsAt": ends.isoformat(),
        **({"generatorURL": page.link} if page.link else {}),
    }
