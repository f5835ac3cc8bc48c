"""What every type of receiver has in common."""

import time
from collections.abc import Callable, Container, Sequence

from yarl import URL

from galewatch.actuators.base import Outcome
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.actuators.receivers.messages import Identity, NoticeMessage, PageMessage
from galewatch.errors import InvalidInput

PAUSE_MAX_S = 60.0


class NotTaken(Exception):
    """The receiver did not take a message. The text says why, and holds no secret."""

    def __init__(self, why: str, status: int = 0, *, is_lost: bool = False) -> None:
        super().__init__(why)
        self.status = status
        self.is_about_the_message = status in (400, 413, 422)
        self.is_final = 400 <= status < 500 and status not in (408, 429)
        self.may_have_arrived = is_lost or status >= 500  # A proxy may have passed it on.


class Sender:
    """Sends to one receiver. A call that returns has been taken, and any other raises `NotTaken`."""

    notices_at_once = 1
    keeps_pages = False
    """Whether the receiver holds a page open until it is resolved."""
    names_each_page = False
    """Whether each of an Alertmanager's alerts has an `alertname` of its own."""

    def __init__(self, urls: Callable[[], list[URL]]) -> None:
        """`urls` is asked at each call, since it reads the credentials' file."""
        self._read_urls = urls
        self._caller = new_caller()
        self._paused_until = 0.0

    @property
    def is_paused(self) -> bool:
        """Send nothing meanwhile: Slack turns off a webhook that does not keep to its `Retry-After`."""
        return time.monotonic() < self._paused_until

    def known_urls(self) -> tuple[URL, ...]:
        """Empty if the credentials cannot be read."""
        try:
            return tuple(self._urls())
        except NotTaken:
            return ()

    async def page(self, page: PageMessage) -> None:
        raise NotImplementedError

    async def repeat(self, page: PageMessage) -> None:
        """Says that a page still stands. Most receivers would take that for another page."""

    async def resolve(self, page: PageMessage) -> None:
        """Says that a page's cause has gone, to a receiver that has a word for it."""

    async def tell(self, notices: Sequence[NoticeMessage]) -> None:
        raise NotImplementedError

    async def resend_resolves(self) -> None:
        """For a receiver with several peers, of which `resolve` waits for only one."""

    def cancel_resolves(self, standing: Container[Identity]) -> None:
        """Sends no more resolves for the pages with these identities."""

    def owes_resolve(self, page: PageMessage) -> bool:
        return False

    async def failing_peers(self) -> list[str]:
        return []

    async def close(self) -> None:
        await self._caller.close()

    def _urls(self) -> list[URL]:
        try:
            return self._read_urls()
        except InvalidInput as error:
            raise NotTaken(str(error)) from None

    async def _post(self, url: URL, body: object) -> None:
        await post(self._caller, url, body, on_pause=self._pause)

    def _pause(self, seconds: float) -> None:
        self._paused_until = max(self._paused_until, time.monotonic() + min(seconds, PAUSE_MAX_S))


def new_caller() -> Caller:
    return Caller(path_is_secret=True, status_suffices=True)


async def post(
    caller: Caller,
    url: URL,
    body: object,
    *,
    address: str | None = None,
    on_pause: Callable[[float], None] = lambda _: None,
) -> None:
    try:
        answer = await caller.call("POST", url, body, address=address)
    except NoAnswer as error:
        raise NotTaken(str(error), is_lost=error.outcome is Outcome.LOST) from None
    if not 200 <= answer.status < 300:
        on_pause(answer.retry_after_s)
        raise NotTaken(f"it answered {answer.quoted}", answer.status)
