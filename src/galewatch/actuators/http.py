"""HTTP calls that are sent at most once, and that tell "never left" from "no answer"."""

import asyncio
import base64
import contextlib
import functools
import json
import re
import ssl
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from email.utils import mktime_tz, parsedate_tz
from urllib.parse import unquote_to_bytes

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.client_proto import ResponseHandler
from aiohttp.http import StreamWriter
from yarl import URL

from galewatch.actuators import url_headers
from galewatch.actuators.base import ActuatorReply, Outcome, Permit, Withheld
from galewatch.actuators.lookups import HostResolver
from galewatch.errors import InvalidInput

CONNECT_TIMEOUT_S = 3.0
ANSWER_TIMEOUT_S = 10.0
ANSWER_BYTES_MAX = 16 << 20
QUOTED_MAX = 300
REDACTED_MAX = 64 << 10
SECRET_CHARS_MIN = 4
CONNECTIONS_MAX = 2048  # Further calls wait for a place, and count as unsent if none comes in time.

_BLANK_LINE = b"\r\n\r\n"
_RUN = re.compile(r"[A-Za-z0-9]+")


@dataclass(frozen=True, slots=True)
class HttpResponse:
    status: int
    body: bytes
    retry_after_s: float
    url: URL = field(repr=False)
    path_is_secret: bool = False
    hung: bool = False
    """Its body was still open when the caller's time ran out."""
    sent_secrets: tuple[str, ...] = field(default=(), repr=False)
    """The values of the headers that its URL asked for."""

    @property
    def quoted(self) -> str:
        """The status and both ends of the body, for a person."""
        words = self.excerpt(self.body[: 2 * REDACTED_MAX].decode(errors="replace"), QUOTED_MAX)
        return f"{self.status}: {words}" if words else str(self.status)

    def excerpt(self, text: str, length: int) -> str:
        """Returns both ends of a text, redacted. A server may quote the request before it gives its cause."""
        # Cutting comes last, so that it cannot leave half a password. So a huge text loses its end.
        words, end = " ".join(self.redact(text[:REDACTED_MAX]).split()), length // 2
        if len(words) <= length or len(text.encode(errors="replace")) > REDACTED_MAX:
            return words[:length]
        return f"{words[: length - end - 3]}...{words[-end:]}"

    def redact(self, text: str) -> str:
        """Error pages and redirects often repeat the request, and what we quote from them is logged.

        They escape it in many ways, none of which changes letters and digits. So each run of those goes too.
        """
        url = self.url
        login = [url.user or "", url.password or ""]
        values = [*login, *url.query.values(), *self.sent_secrets, url.path if self.path_is_secret else ""]
        secrets = {*login, url.raw_user or "", url.raw_password or "", *url.raw_query_string.split("&")}
        # A short value, such as the 1 of `v=1`, goes only with its name, or the text would be garbled.
        secrets |= {f"{name}={value}" for name, value in url.query.items()}
        secrets |= {
            part
            for value in values
            for part in (value, *_RUN.findall(value))
            if len(part) >= SECRET_CHARS_MIN
        }
        secrets |= {header.removeprefix("Basic ").rstrip("=") for header in _login_of(url).values()}
        patterns = [
            re.escape(secret) if len(secret) >= SECRET_CHARS_MIN else rf"(?<!\w){re.escape(secret)}(?!\w)"
            for secret in sorted(secrets - {""}, key=len, reverse=True)
        ]
        return re.sub("|".join(patterns), "***", text) if patterns else text


class NoAnswer(Exception):
    """A call got no answer. `outcome` is `UNSENT` or `LOST`."""

    def __init__(self, outcome: Outcome, why: str) -> None:
        super().__init__(why)
        self.outcome, self.reply = outcome, ActuatorReply(outcome, why)


class _PermittedBody(aiohttp.BytesPayload):
    """Asks its permit once the connection is open. aiohttp keeps the headers back until the body comes."""

    def __init__(self, body: object, permit: Permit) -> None:
        super().__init__(json.dumps(body).encode(), content_type="application/json")
        self._permit = permit
        self.is_kept_back = False
        self.refusal: Withheld | None = None
        """aiohttp turns it into an error of the connection."""

    async def write_with_length(self, writer: AbstractStreamWriter, content_length: int | None) -> None:
        self.is_kept_back = True
        try:
            lease = await self._permit()
        except Withheld as refusal:
            self.refusal = refusal
            raise
        assert isinstance(writer, StreamWriter)
        with lease() if lease else contextlib.nullcontext():
            self.is_kept_back = False
            # This hands the request to the kernel at once, and lets no other task run.
            await writer.write(self._value, drain=False)


class _HeadersFirst(ResponseHandler):
    """Parses an answer's headers apart from its body.

    aiohttp drops all that it has parsed of one read if any of it is malformed. A 202 whose `Content-Length`
    is too small would then look like no answer at all.
    """

    def data_received(self, data: bytes) -> None:
        while self._payload in (None, aiohttp.EMPTY_PAYLOAD) and (at := data.find(_BLANK_LINE)) >= 0:
            super().data_received(data[: at + len(_BLANK_LINE)])
            if not (data := data[at + len(_BLANK_LINE) :]):
                return
        super().data_received(data)
        if self._payload and not self._payload.is_eof() and self.exception():
            self._payload.set_exception(aiohttp.ClientPayloadError("the body is malformed"))


def retry_after_s(headers: Mapping[str, str]) -> float:
    """The header holds either seconds or a date. Anything else asks for no wait."""
    text = headers.get("Retry-After", "")
    if re.fullmatch(r"[0-9]{1,10}(\.[0-9]+)?", text):
        return float(text)
    try:
        return max(0.0, mktime_tz(date) - time.time()) if (date := parsedate_tz(text)) else 0.0
    except (ValueError, OverflowError):  # Such as a year of five digits.
        return 0.0


def _login_of(url: URL) -> dict[str, str]:
    """HTTP Basic, with the bytes that the URL spells: UTF-8 for any letter, as RFC 7617 has it.

    aiohttp would send Latin-1, which has no way to write most letters.
    """
    if url.raw_user is None and url.raw_password is None:
        return {}
    login = unquote_to_bytes(f"{url.raw_user or ''}:{url.raw_password or ''}")
    return {"Authorization": f"Basic {base64.b64encode(login).decode()}"}


async def _headers_of(url: URL) -> dict[str, str]:
    try:
        return await asyncio.to_thread(url_headers.headers_of, url)
    except InvalidInput as error:
        raise NoAnswer(Outcome.UNSENT, f"cannot call {url.origin()}: {error}") from None


class Caller:
    """Makes each call on a new connection, follows no redirect and uses no proxy.

    A kept-alive connection can die unnoticed, and a request written to it has an unknown fate. On a new
    connection, a target that is down fails the connect, which proves that nothing was sent.
    """

    def __init__(
        self,
        tls: ssl.SSLContext | bool = True,
        timeout_s: float = ANSWER_TIMEOUT_S,
        bytes_max: int = ANSWER_BYTES_MAX,
        *,
        path_is_secret: bool = False,
        status_suffices: bool = False,
        hung_servers_max: int = 1,
    ) -> None:
        """If the `status_suffices`, an answer whose body breaks off counts as one with no body.

        A server gets `CONNECTIONS_MAX` at most. It takes `hung_servers_max` with so many to hold up the rest.
        """
        self._connections_max = hung_servers_max * CONNECTIONS_MAX
        self._status_suffices = status_suffices
        self._tls, self._bytes_max, self._path_is_secret = tls, bytes_max, path_is_secret
        self._total_s = CONNECT_TIMEOUT_S + timeout_s
        self._session: aiohttp.ClientSession | None = None  # A session can be made only on a running loop.

    async def call(
        self,
        method: str,
        url: URL,
        body: object = None,
        headers: Mapping[str, str] | None = None,
        *,
        address: str | None = None,
        permit: Permit | None = None,
        on_status: Callable[[int], None] = lambda _: None,
    ) -> HttpResponse:
        """Send `body` as JSON, or a form as it is. `address` is one of the URL's host's. Raises `NoAnswer`.

        With a `permit`, no byte is sent until that has returned, and its `Withheld` is passed on.
        `on_status` is told the status before the body is read.
        """
        permitted = _PermittedBody(body, permit) if permit else None
        data = body if isinstance(body, aiohttp.FormData) else permitted
        where, tls_name, head, asked_for = url, None, None, dict[str, str]()
        if parameters := url_headers.parameters_of(url):
            where, asked_for = url.without_query_params(*parameters), await _headers_of(url)
        if address:
            where, tls_name = where.with_host(address), url.raw_host if url.scheme == "https" else None
            headers = {"Host": url.with_user(None).raw_authority, **(headers or {})}
        if self._session is None:
            self._session = self._new_session()
        headers = _login_of(url) | asked_for | dict(headers or {})
        try:
            async with (
                asyncio.timeout(self._total_s),  # aiohttp's own swallows a cancellation that comes with it.
                self._session.request(
                    method,
                    where.with_user(None),
                    json=None if data else body,
                    data=data,
                    headers=headers,
                    allow_redirects=False,
                    server_hostname=tls_name,
                ) as response,
            ):
                head = HttpResponse(
                    response.status,
                    b"",
                    retry_after_s(response.headers),
                    url,
                    self._path_is_secret,
                    sent_secrets=tuple(asked_for.values()),
                )
                on_status(response.status)
                return replace(head, body=await read_bounded(response, self._bytes_max))
        # These errors' own texts may quote the whole URL, and so its credentials.
        except aiohttp.ClientConnectorError as error:
            raise NoAnswer(Outcome.UNSENT, f"cannot connect to {url.origin()}: {error.__cause__}") from error
        except aiohttp.ConnectionTimeoutError as error:
            raise NoAnswer(Outcome.UNSENT, f"cannot connect to {url.origin()}: timed out") from error
        # A `ValueError` is a URL that cannot go on the wire, such as one whose host is no valid name.
        except (aiohttp.ClientError, OSError, ValueError) as error:
            if permitted and permitted.refusal:
                raise permitted.refusal from None
            if head and self._status_suffices:
                return replace(head, hung=isinstance(error, TimeoutError))
            outcome = Outcome.UNSENT if permitted and permitted.is_kept_back else Outcome.LOST
            raise NoAnswer(outcome, f"no answer from {url.origin()}: {type(error).__name__}") from error

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()

    def _new_session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(
            force_close=True,
            limit=self._connections_max,
            limit_per_host=CONNECTIONS_MAX,
            ssl=self._tls,
            resolver=HostResolver(),
        )
        connecting = aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S)
        if not self._status_suffices:
            return aiohttp.ClientSession(connector=connector, timeout=connecting)
        # Nothing about the body may hide the status, and aiohttp fails on an encoding that it lacks.
        protocol: type[ResponseHandler] = _HeadersFirst
        connector._factory = functools.partial(protocol, loop=asyncio.get_running_loop())
        plain = {"Accept-Encoding": "identity"}
        return aiohttp.ClientSession(
            connector=connector, timeout=connecting, headers=plain, auto_decompress=False
        )


async def read_bounded(response: aiohttp.ClientResponse, bytes_max: int) -> bytes:
    body = bytearray()
    async for chunk in response.content.iter_any():
        body += chunk
        if len(body) > bytes_max:
            raise aiohttp.ClientPayloadError(f"the answer is over {bytes_max} bytes")
    return bytes(body)
