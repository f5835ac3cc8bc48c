"""HTTP calls that are sent at most once, and that tell "never left" from "no answer"."""

import logging
import ssl
from collections.abc import Mapping
from dataclasses import dataclass

import aiohttp
from yarl import URL

from galewatch.actuators.base import Outcome
from galewatch.errors import InvalidInput

log = logging.getLogger(__name__)

CONNECT_TIMEOUT_S = 3.0
ANSWER_TIMEOUT_S = 10.0
ANSWER_BYTES_MAX = 16 << 20  # A list of one node's pods, the longest answer that we read, is a few MiB.
CONNECTIONS_MAX = 256  # Further calls wait for a place, and count as unsent if none comes in time.


@dataclass(frozen=True, slots=True)
class Answer:
    status: int
    body: bytes


class NoAnswer(Exception):
    """A call got no answer. `outcome` is `UNSENT` or `LOST`."""

    def __init__(self, outcome: Outcome) -> None:
        super().__init__(outcome)
        self.outcome = outcome


def parse_http_url(text: str, role: str) -> URL:
    """Parse the address of an HTTP service. `role` names it in the error."""
    try:
        url = URL(text)
    except ValueError as error:
        raise InvalidInput(f"the {role} URL is not valid: {error}") from error
    if url.scheme not in ("http", "https") or not url.host:
        raise InvalidInput(f"the {role} URL must start with http:// or https:// and name a host")
    return url


class Caller:
    """Makes each call on a new connection, follows no redirect and uses no proxy.

    A kept-alive connection can die unnoticed, and a request written to it has an unknown fate. On a new
    connection, a target that is down fails the connect, which proves that nothing was sent.
    """

    def __init__(self, tls: ssl.SSLContext | bool = True, timeout_s: float = ANSWER_TIMEOUT_S) -> None:
        self._tls = tls
        self._timeout = aiohttp.ClientTimeout(total=CONNECT_TIMEOUT_S + timeout_s, connect=CONNECT_TIMEOUT_S)
        self._session: aiohttp.ClientSession | None = None  # A session can be made only on a running loop.

    async def call(
        self, method: str, url: URL, body: object = None, headers: Mapping[str, str] | None = None
    ) -> Answer:
        """Send `body` as JSON. Raises `NoAnswer`."""
        if self._session is None:
            connector = aiohttp.TCPConnector(force_close=True, limit=CONNECTIONS_MAX, ssl=self._tls)
            self._session = aiohttp.ClientSession(connector=connector, timeout=self._timeout)
        try:
            async with self._session.request(
                method, url, json=body, headers=headers, allow_redirects=False
            ) as response:
                return Answer(response.status, await _read_bounded(response))
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            log.warning("could not connect to %s: %s", url.origin(), error)
            raise NoAnswer(Outcome.UNSENT) from error
        except (aiohttp.ClientError, TimeoutError) as error:
            log.warning("no usable answer from %s: %s", url.origin(), type(error).__name__)
            raise NoAnswer(Outcome.LOST) from error

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()


async def _read_bounded(response: aiohttp.ClientResponse) -> bytes:
    body = bytearray()
    async for chunk in response.content.iter_any():
        body += chunk
        if len(body) > ANSWER_BYTES_MAX:
            raise aiohttp.ClientPayloadError(f"the answer is over {ANSWER_BYTES_MAX} bytes")
    return bytes(body)
