"""Call a person, through Alertmanager or a plain webhook.

Unlike an action, a page is better sent twice than never. Its `key` lets the receiver merge repeats.
"""

import logging
from dataclasses import asdict, dataclass
from datetime import UTC, datetime, timedelta

from yarl import URL

from galewatch.actuators.http import Caller, NoAnswer, parse_http_url

log = logging.getLogger(__name__)

ALERTMANAGER_PATH = "/api/v2/alerts"
# Alertmanager reports an alert with no end as resolved after five minutes, whether or not anyone has looked.
ALERT_LIFETIME = timedelta(hours=4)


@dataclass(frozen=True, slots=True)
class Page:
    key: str
    summary: str
    details: dict[str, str]


class Pager:
    def __init__(self, url: URL) -> None:
        self._url = url
        self._to_alertmanager = url.path.rstrip("/").endswith(ALERTMANAGER_PATH)
        self._caller = Caller()

    async def page(self, page: Page) -> bool:
        """Whether the receiver took the page. If it did not, send it again later."""
        body = [_as_alert(page)] if self._to_alertmanager else asdict(page)
        try:
            answer = await self._caller.call("POST", self._url, body)
        except NoAnswer:
            return False
        taken = 200 <= answer.status < 300
        if not taken:
            log.warning("paging %s: the receiver answered %d: %r", page.key, answer.status, answer.body[:200])
        return taken

    async def close(self) -> None:
        await self._caller.close()


def open_pager(url: str) -> Pager:
    """A URL that ends in `/api/v2/alerts` is an Alertmanager. Any other gets each page as JSON."""
    return Pager(parse_http_url(url, "pager"))


def _as_alert(page: Page) -> dict[str, object]:
    # Alertmanager identifies an alert by its labels, so they hold only what is the same on every machine.
    return {
        "labels": {"alertname": "GalewatchPage", "severity": "page", "key": page.key},
        "annotations": {**page.details, "summary": page.summary},
        "endsAt": (datetime.now(UTC) + ALERT_LIFETIME).isoformat(),
    }
