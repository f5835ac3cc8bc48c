"""The settings `receiver.NAME` and `console`: checking them, and keeping their secrets out of the log."""

from functools import lru_cache
from typing import Literal

import msgspec
from msgspec.structs import replace
from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.api import CredentialsRequest
from galewatch.actuators.urls import parse_http_url
from galewatch.errors import InvalidInput
from galewatch.json_text import decode_written
from galewatch.matchers import as_typed, compiled

RECEIVERS_MAX = 64


class Receiver(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    type: Literal["slack", "pagerduty", "alertmanager", "webhook"]
    url: str
    gets: Literal["pages", "notices"] = "pages"
    where: tuple[str, ...] = ()
    routing_key: str | None = None
    """Only as a person gives it. It is never logged."""
    alertname: Literal["shared", "per_page"] | None = None
    """For an Alertmanager. Without it, the cluster's own choice holds."""

    def matches(self, labels: dict[str, str]) -> bool:
        return compiled(self.where).match(labels)

    @property
    def keeps_incidents(self) -> bool:
        """It keeps a page open until it is told otherwise, so a resolve is owed to it as the page was."""
        return self.type == "pagerduty"


@lru_cache(4 * RECEIVERS_MAX)
def parse(logged: str) -> Receiver:
    return _decode(logged)


@lru_cache(4 * RECEIVERS_MAX)
def place_of(name: str, logged: str) -> str:
    """A receiver's or the pager's setting, less all that does not say where its alerts or incidents are."""
    if name == "pager":
        return logged
    receiver = parse(logged)
    return msgspec.json.encode(Receiver(receiver.type, receiver.url, alertname=receiver.alertname)).decode()


def _decode(text: str) -> Receiver:
    try:
        return decode_written(text.encode(), Receiver)
    except msgspec.DecodeError as error:
        raise InvalidInput(f'a receiver is JSON such as {{"type": "slack", "url": "URL"}}: {error}') from None


def check(text: str, file: str) -> tuple[str, CredentialsRequest | None]:
    """The text to log and, if it has secrets, what to keep in the file of that name."""
    given = _decode(text)
    as_typed(given.where, "the receiver's where")
    if given.gets == "notices" and given.type not in ("slack", "webhook"):
        raise InvalidInput(f"a receiver of type {given.type} gets only pages: notices need slack or webhook")
    url, taken = credentials.split(given.url, "receiver", file)
    if given.type != "alertmanager" and len(url.split()) > 1:
        raise InvalidInput("only a receiver of type alertmanager may have several addresses in its url")
    if given.type != "alertmanager" and given.alertname:
        raise InvalidInput("only a receiver of type alertmanager takes an alertname")
    is_kept_already = taken is None and credentials.name_in(url) is not None
    if given.routing_key is not None:
        if given.type != "pagerduty":
            raise InvalidInput("only a receiver of type pagerduty takes a routing_key")
        if is_kept_already:
            raise InvalidInput("a new routing_key needs the receiver's whole url beside it")
    if routing_key := (given.routing_key or "").strip():
        whole = URL(given.url).with_fragment(routing_key)
        url, taken = credentials.naming(str(whole.origin()), file), CredentialsRequest(file, str(whole))
    elif given.type == "pagerduty" and not is_kept_already:
        raise InvalidInput("a receiver of type pagerduty needs a routing_key")
    return msgspec.json.encode(replace(given, url=url, routing_key=None)).decode(), taken


def check_console(text: str) -> str:
    url = parse_http_url(text, "console")
    if url != url.with_user(None).with_query(None).with_fragment(None):
        raise InvalidInput("the console URL goes into every link, so it must have no password, '?' or '#'")
    return str(url).rstrip("/")
