"""Pages as events of PagerDuty's Events API v2.

A page is not repeated: that would open an incident again which a person has resolved.
"""

from galewatch.actuators.receivers.messages import TEXT_MAX, PageMessage, most_severe, shorten
from galewatch.actuators.receivers.sender import NotTaken, Sender

SOURCE_MAX = 255
THROTTLED_S = 30.0
"""PagerDuty documents no `Retry-After`, and asks for this long between tries after a 429."""


class PagerDuty(Sender):
    keeps_pages = True

    async def page(self, page: PageMessage) -> None:
        payload = {
            "summary": shorten(page.summary, TEXT_MAX),
            "source": shorten(page.labels.get("target", "Galewatch"), SOURCE_MAX),
            "severity": most_severe([page.details]),
            "custom_details": page.labels | page.short_details(),
        }
        links = [{"href": page.link, "text": "Open in Galewatch"}]
        if runbook := page.details.get("runbook_url"):
            links.append({"href": runbook, "text": "Runbook"})
        await self._send("trigger", page, {"payload": payload, "links": links})

    async def resolve(self, page: PageMessage) -> None:
        await self._send("resolve", page, {})

    async def _send(self, action: str, page: PageMessage, more: dict[str, object]) -> None:
        url = self._urls()[0]  # The credentials' file keeps the routing key as the URL's fragment.
        if not (routing_key := url.fragment):
            raise NotTaken("its credentials hold no routing key: set the receiver again, with `routing_key`")
        event = {"routing_key": routing_key, "event_action": action, "dedup_key": page.unique_key()}
        try:
            await self._post(url.with_fragment(None), event | more)
        except NotTaken as refusal:
            if refusal.status == 429:
                self._pause(THROTTLED_S)
            refusal.args = (str(refusal).replace(routing_key, "***"),)
            raise
