"""Pages and notices as plain JSON."""

from collections.abc import Mapping, Sequence

from galewatch.actuators.receivers.messages import TEXT_MAX, NoticeMessage, PageMessage, shorten
from galewatch.actuators.receivers.sender import NotTaken, Sender

BRIEF_MAX = 100
"""For a receiver that turns down the whole message. Some take no more than a text message would."""


class WebhookSender(Sender):
    async def page(self, page: PageMessage) -> None:
        whole = {
            "key": page.short_key(),
            "number": page.number,
            "summary": shorten(page.summary, TEXT_MAX),
            "details": page.short_details(),
            **({"labels": page.labels, "link": page.link} if page.link else {}),
        }
        brief = {"key": page.short_key(BRIEF_MAX), "summary": shorten(page.summary, BRIEF_MAX), "details": {}}
        await self._offer(whole, brief)

    async def tell(self, notices: Sequence[NoticeMessage]) -> None:
        for one in notices:
            brief = {"notice": one.action, "summary": shorten(one.summary, BRIEF_MAX)}
            more = {"summary": shorten(one.summary, TEXT_MAX), "labels": one.labels, "link": one.link}
            await self._offer(brief | more, brief)

    async def _offer(self, whole: Mapping[str, object], brief: Mapping[str, object]) -> None:
        url = self._urls()[0]
        try:
            await self._post(url, whole)
        except NotTaken as refusal:
            if not refusal.is_about_the_message:
                raise
            await self._post(url, brief)
