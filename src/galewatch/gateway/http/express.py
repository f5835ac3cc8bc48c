"""Serves the plainest requests of the busiest routes without the HTTP server, which costs more than they do.

It refuses nothing. It takes a request only if the head is in one strict form and the body follows
quickly. Anything else goes to the server byte for byte, so there is still one judge of what is valid HTTP.
The routes' own handlers run either way.

Invariant: this and the server never disagree about where a request begins. After a head that is not plain, or
a request that does not wait for the server's last answer, the connection is the server's for good.
"""

import asyncio
import functools
import math
import re
import time
from collections.abc import Mapping, Set
from email.utils import formatdate
from typing import NamedTuple, cast

from aiohttp import web
from aiohttp.typedefs import Handler
from multidict import CIMultiDict, MultiDict

from galewatch.gateway.http.bodies import WHOLE
from galewatch.gateway.http.connections import Connections, HttpConnection

HEAD_BYTES_MAX, BODY_BYTES_MAX = 4096, 4 << 20
UNSENT_BYTES_MAX = 16 << 10
ARRIVING_BYTES_MAX = 16 << 20
"""Of all connections, by the sizes that they announce."""
BODY_PATIENCE_S, STEP_BYTES = 0.05, 128 << 10
"""Each step of a body may take so long. Slower ones, and those that find no room, are left to the server,
which shares out room and may send their producers elsewhere."""

_HEAD = re.compile(
    r"((?:GET|POST|PUT|PATCH) /[\w/.-]*)(?:\?([!-~]*))? HTTP/1\.1\r\n"
    r"((?:(?!(?i:content-length):).*+\n)*+)(?:(?i:content-length): (\d{1,10})\r\n((?s:.*)))?",
    re.ASCII,
)
_PLAIN_QUERY = re.compile(r"[a-z]+=[\w.~-]+(?:&[a-z]+=[\w.~-]+)*", re.ASCII)
"""Nothing in it is escaped."""
_HEADERS = re.compile(r"(?:[A-Za-z0-9-]+: [!-~][ -~]*+(?<! )\r\n){1,32}")
_HEADER = re.compile(r"([^:]+): (.+)\r\n")
_FRAMING = re.compile(
    r"\n(?:content-length|transfer-encoding|upgrade|expect|(?:proxy-)?connection(?!: keep-alive\r)):", re.I
)


class ExpressRoute(NamedTuple):
    handler: Handler
    """It raises nothing, and its answer is small."""
    parameters: Set[str]
    """Those that its query may have."""


class _Request(dict[object, object]):
    """As much of the server's request as these routes use."""

    app: web.Application
    method: str
    path: str
    query: MultiDict[str]
    headers: CIMultiDict[str]
    content_length: int
    remote: str | None
    transport: asyncio.Transport | None
    """None once the connection has been lost."""


class _Arriving(NamedTuple):
    request: _Request
    handler: Handler
    body_starts: int
    ends: int


class ExpressConnection(HttpConnection):
    def __init__(
        self,
        app: web.Application,
        routes: Mapping[str, ExpressRoute],
        held: Connections,
        http: asyncio.Protocol,
    ) -> None:
        super().__init__(held, http)
        self._app, self._routes, self._remote = app, routes, None
        self._arriving: _Arriving | None = None
        self._answering: asyncio.Task[None] | None = None
        self._answered: _Request | None = None
        self._body_timer: asyncio.TimerHandle | None = None
        self._kept, self._kept_bytes = list[bytes](), 0
        """Of the request that is arriving, or those behind the one being answered. Charged as unread."""
        self._awaited_bytes = 0
        self._servers_bytes: float = 0
        """What has yet to come of the request that the server has."""
        self._server_is_busy = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._remote = (transport.get_extra_info("peername") or [None])[0]

    def connection_lost(self, exc: Exception | None) -> None:
        if self._answered is not None:
            self._answered.transport = None
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if self._servers_bytes or self._server_is_busy:
            self._pass_on(data)
            return
        if not (self._arriving or self._answering):
            self._arriving = self._read_head(data)
            if self._arriving is None:
                self._server_is_busy = True
                self._pass_on(data)
                return
        if self._arriving and self._kept_bytes + len(data) == self._arriving.ends:
            self._begin(self._arriving, [*self._take_kept(), data])
            return
        if self._kept and len(self._kept[-1]) + len(data) <= HEAD_BYTES_MAX:
            self._kept[-1] += data  # A trickle would otherwise hold many times its bytes.
        else:
            self._kept.append(data)
        self._kept_bytes += len(data)
        self._connections.charge(self, len(data))
        if self._arriving is None:
            cast(asyncio.Transport, self._transport).pause_reading()
        elif self._kept_bytes > self._arriving.ends:
            self._give_up(self._arriving)
        elif self._body_timer is None:
            self._check_progress(self._arriving, 0)

    def _check_progress(self, arriving: _Arriving, due_bytes: int) -> None:
        if self._kept_bytes < due_bytes:
            self._give_up(arriving)
        else:
            later = asyncio.get_running_loop().call_later
            self._body_timer = later(BODY_PATIENCE_S, self._check_progress, arriving, due_bytes + STEP_BYTES)

    def end(self, request: web.Request) -> None:
        super().end(request)
        self._server_is_busy = False

    def _read_head(self, data: bytes) -> _Arriving | None:
        """None if the request is for the server, and then `_servers_bytes` is its size."""
        self._servers_bytes, body_starts = math.inf, data.find(b"\r\n\r\n", 0, HEAD_BYTES_MAX) + 4
        head = data[: body_starts - 2].decode("latin-1")
        if not (match := _HEAD.fullmatch(head)):
            return None
        name, query_text, before, length, after = match.groups()
        if (headers := _plain_headers(before + (after or ""))) is None:
            return None
        self._servers_bytes = ends = body_starts + int(length or 0)
        route = self._routes.get(name)
        if not route or ends > BODY_BYTES_MAX or (query := _plain_query(query_text, route)) is None:
            return None
        if cast(asyncio.Transport, self._transport).get_write_buffer_size() > UNSENT_BYTES_MAX:
            return None  # Its sender is not reading the answers, and the server holds such a one back.
        if ends > len(data):
            if self._connections.awaited_bytes + ends > ARRIVING_BYTES_MAX:
                return None
            self._connections.awaited_bytes += ends
            self._awaited_bytes = ends
        request, self._servers_bytes = _Request(), 0
        request.method, request.path = name.split()
        request.query = query
        request.app, request.remote = self._app, self._remote
        request.headers, request.content_length = headers, ends - body_starts
        return _Arriving(request, route.handler, body_starts, ends)

    def _pass_on(self, data: bytes) -> None:
        self._servers_bytes = (
            self._servers_bytes - len(data) if len(data) <= self._servers_bytes else math.inf
        )
        super().data_received(data)

    def _give_up(self, arriving: _Arriving) -> None:
        self._arriving, self._servers_bytes, self._server_is_busy = None, arriving.ends, True
        if (kept := b"".join(self._take_kept())) and not self._is_lost:
            self._pass_on(kept)

    def _take_kept(self) -> list[bytes]:
        if self._body_timer is not None:
            self._body_timer.cancel()
            self._body_timer = None
        self._connections.awaited_bytes -= self._awaited_bytes
        self._awaited_bytes = 0
        if kept := self._kept:
            self._connections.charge(self, -self._kept_bytes)
            self._kept, self._kept_bytes = [], 0
        return kept

    def _begin(self, arriving: _Arriving, pieces: list[bytes]) -> None:
        """The first piece has the whole head."""
        body = b"".join([memoryview(pieces[0])[arriving.body_starts :], *pieces[1:]])
        self._arriving, arriving.request[WHOLE] = None, body
        self._connections.on_bytes(arriving.ends)
        self._connections.mark(self, busy=True, storing=True)
        self.buffered(arriving.ends)
        self._end_deadline()
        # This ends the server's timer, which would close a connection that seems to it to be idle.
        cast(web.RequestHandler, self._http).keep_alive(True)
        self._answered, arriving.request.transport = arriving.request, self._transport
        self._answering = asyncio.create_task(self._answer(arriving))

    async def _answer(self, arriving: _Arriving) -> None:
        try:
            response = await arriving.handler(cast(web.Request, arriving.request))
            encoded = _encode(cast(web.Response, response))
        except BaseException:
            self.cut_off()
            raise
        finally:
            self._answering = self._answered = None
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(encoded)
            self._connections.mark(self, busy=False)
            if self._kept:
                self._transport.resume_reading()
                self.data_received(b"".join(self._take_kept()))


def _plain_query(text: str | None, route: ExpressRoute) -> MultiDict[str] | None:
    if text is None:
        return MultiDict()
    if not _PLAIN_QUERY.fullmatch(text):
        return None
    words = text.replace("&", "=").split("=")
    names = words[::2]
    is_known = len(route.parameters & set(names)) == len(names)
    return MultiDict(zip(names, words[1::2], strict=True)) if is_known else None


@functools.lru_cache(256)
def _plain_headers(lines: str) -> CIMultiDict[str] | None:
    """`lines` lack the length, which is all that differs among a sender's requests."""
    if not _HEADERS.fullmatch(lines) or _FRAMING.search(f"\n{lines}"):
        return None
    names = set(map(str.lower, headers := CIMultiDict[str](_HEADER.findall(lines))))
    return headers if len(names) == len(headers) and "host" in names else None


def _encode(response: web.Response) -> bytes:
    body = cast(bytes, response.body or b"")
    lines = [f"HTTP/1.1 {response.status} {response.reason}", *map(": ".join, response.headers.items())]
    if response.status != 204:
        lines.append(f"Content-Length: {len(body)}")
    return "\r\n".join([*lines, _date(int(time.time())), "\r\n"]).encode() + body


@functools.lru_cache(1)
def _date(second: int) -> str:
    return f"Date: {formatdate(second, usegmt=True)}"
