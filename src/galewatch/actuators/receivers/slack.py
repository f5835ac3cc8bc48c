"""Pages and notices as messages to one of Slack's incoming webhooks."""

import html
from collections.abc import Iterable, Sequence

from galewatch.actuators.receivers.messages import TEXT_MAX, NoticeMessage, PageMessage, shorten
from galewatch.actuators.receivers.sender import Sender

NOTICE_MAX = 400


class Slack(Sender):
    notices_at_once = 40
    """Slack takes about one message a second, and cuts each at 40,000 characters."""

    async def page(self, page: PageMessage) -> None:
        facts: dict[str, str] = {
            name: page.labels[name] for name in ("kind", "target") if name in page.labels
        }
        facts |= page.short_details()
        if "targets" in facts:
            facts.pop("target", None)
        lines = (f"{name}: {shorten(text, TEXT_MAX)}" for name, text in facts.items() if text)
        await self._say([shorten(page.summary, TEXT_MAX), *lines, page.link])

    async def tell(self, notices: Sequence[NoticeMessage]) -> None:
        await self._say(f"{shorten(one.summary, NOTICE_MAX)} ({one.action}) {one.link}" for one in notices)

    async def _say(self, lines: Iterable[str]) -> None:
        # Mentions and disguised links are written between < and >, so a user's text can make neither.
        await self._post(self._urls()[0], {"text": html.escape("\n".join(lines), quote=False)})
