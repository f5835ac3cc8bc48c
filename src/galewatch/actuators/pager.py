"""Call a person, through Alertmanager or a plain webhook.

Unlike an action, a page is better sent twice than never. Its key and number let the receiver merge repeats.
"""

import re
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta

import xxhash
from yarl import URL

from galewatch.actuators.http import Answer, Caller, NoAnswer
from galewatch.errors import InvalidInput

ALERTMANAGER_PATH = "/api/v2/alerts"
ALERT_LIFETIME = timedelta(hours=4)
"""Far longer than the time between two sendings, so that an outage of ours does not resolve an alert."""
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


class Pager:
    def __init__(self, url: Callable[[], URL]) -> None:
        """A URL that ends in `/api/v2/alerts` is an Alertmanager. Any other gets each page as JSON."""
        self._url = url
        self._caller = Caller()

    async def page(self, page: Page) -> str | None:
        """Why the receiver did not take the page, or `None` if it did."""
        return await self._send(page, first=True, resolved=False)

    async def update(self, page: Page, *, resolved: bool) -> str | None:
        """Says whether a delivered page still stands. A plain webhook would take that for another page."""
        return await self._send(page, first=False, resolved=resolved)

    async def close(self) -> None:
        await self._caller.close()

    async def _send(self, page: Page, *, first: bool, resolved: bool) -> str | None:
        try:
            url = self._url()
            if url.path.rstrip("/").endswith(ALERTMANAGER_PATH):
                answer = await self._caller.call("POST", url, [_as_alert(page, resolved)])
            elif first:
                answer = await self._to_webhook(url, page)
            else:
                return None
        except (NoAnswer, InvalidInput) as error:
            return str(error)
        return None if 200 <= answer.status < 300 else f"the pager answered {answer.quoted}"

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
    ends = datetime.now(UTC) + (-timedelta(minutes=1) if resolved else ALERT_LIFETIME)
    return {
        "labels": labels | {"number": str(page.number)},
        "annotations": notes | {"summary": shorten(page.summary, TEXT_MAX)},
        "startsAt": min(datetime.fromtimestamp(page.time, UTC), ends).isoformat(),
        "endsAt": ends.isoformat(),
    }
