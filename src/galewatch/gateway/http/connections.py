"""Bounds what connections hold, with or without a token: descriptors, and bytes that nothing has read.

The HTTP server limits each request, but not their sum, and waits an hour for one that never ends. So each
connection passes through a `HttpConnection` on its way there. A body that a route is reading is not counted
here: see `transfers.py`.
"""

import asyncio
import contextlib
import resource
import select
import socket
import ssl
import time
from collections.abc import Callable
from typing import cast

from aiohttp import EMPTY_PAYLOAD, StreamReader, web
from aiohttp.typedefs import Handler

CONNECTIONS_MAX = 10_000
UNREAD_BYTES_MAX = 64 << 20
"""Of headers, and of the starts of bodies that no route is reading yet."""
TLS_BUFFER_BYTES_MAX = 256 << 20
"""Of all connections. Each one's buffers stay as large as its largest request or answer made them."""
_TLS_BYTES_LEAST, _TLS_BYTES_MOST = 48 << 10, 768 << 10
HEADERS_PATIENCE_S = 60.0
"""From a request's first byte, or from a new connection's start."""
READ_AHEAD_BYTES = 64 << 10
"""The server stops reading a body at twice this, until its route takes some."""
_BACKLOG, _ACCEPTED_AT_ONCE = 4096, 8
_CPU_S_PER_ACCEPT = 0.01
"""A handshake takes about a third of this. A turn of the loop begins one, and more only after long turns."""
_STORING_PER_OTHER = 32
_FRAMING_BYTES = 16
"""Allowed for each line of a request's head, besides its words."""


def connections_allowed() -> int:
    """The other half of the descriptors is for links to the cluster, and for a burst of new connections."""
    return min(CONNECTIONS_MAX, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2)


class Connections:
    def __init__(
        self,
        most: int,
        on_bytes: Callable[[int], None],
        unread_bytes_max: int = UNREAD_BYTES_MAX,
        kind: "Callable[[Connections, asyncio.Protocol], HttpConnection] | None" = None,
        on_cut: Callable[[str], None] = lambda _: None,
    ) -> None:
        """`on_bytes` is told the size of all that arrives, and `on_cut` who has been cut off."""
        self._most, self.on_bytes, self._unread_bytes_max = most, on_bytes, unread_bytes_max
        self._kind, self.on_cut = kind or HttpConnection, on_cut
        self._idle: dict[HttpConnection, None] = {}
        self._busy: dict[HttpConnection, None] = {}
        """Those whose request is with its route."""
        self._storing: dict[HttpConnection, None] = {}
        """Busy with a change that has wholly arrived, and may take effect. In each, the oldest is first."""
        self._holding: dict[HttpConnection, int] = {}
        self._tls_buffers: dict[HttpConnection, int] = {}
        self.unread_bytes = self._tls_bytes = 0
        self.awaited_bytes = 0
        """The whole sizes of the requests that have begun to arrive on the express path."""
        self._accepted_at_cpu_s = 0.0

    def __len__(self) -> int:
        return len(self._idle) + len(self._busy) + len(self._storing)

    def __contains__(self, connection: "HttpConnection") -> bool:
        return connection in self._idle or connection in self._busy or connection in self._storing

    async def listen(
        self, http: Callable[[], asyncio.Protocol], host: str, port: int, tls: ssl.SSLContext | None
    ) -> None:
        """Every gateway of the machine listens on the same port."""
        loop = asyncio.get_running_loop()
        if not tls:
            await loop.create_server(
                lambda: self._kind(self, http()), host, port, backlog=_BACKLOG, reuse_port=True
            )
            return

        # The loop's own server would hide each connection until its handshake ended, if it ever did.
        def accept(listener: socket.socket) -> None:
            with contextlib.suppress(OSError):  # No more are waiting, or one has gone already.
                for _ in range(self._handshakes_due()):
                    self._kind(self, http()).shake_hands(_accept_one_that_waits(listener), tls)

        for family, *_, address in set(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)):
            listener = socket.create_server(address, family=family, backlog=_BACKLOG, reuse_port=True)
            listener.setblocking(False)
            loop.add_reader(listener, accept, listener)

    def _handshakes_due(self) -> int:
        """A request takes a dozen turns of the loop, so a crowd of handshakes in each would make it take
        seconds. Its sender would then try another gateway too, which takes a further handshake."""
        due = min(int((time.thread_time() - self._accepted_at_cpu_s) / _CPU_S_PER_ACCEPT), _ACCEPTED_AT_ONCE)
        self._accepted_at_cpu_s = time.thread_time()
        return max(1, due)

    def add(self, connection: "HttpConnection") -> None:
        """A new one always gets in, since it may bring a stop."""
        if len(self) >= self._most:
            self._displace_one()
        self._idle[connection] = None

    def _displace_one(self) -> None:
        """The larger crowd gives up its oldest. A sender that loses its answer may store its events twice,
        so those go only when they leave next to no room for new connections."""
        crowd = max(self._idle, self._busy, key=len)
        if len(self._storing) > _STORING_PER_OTHER * len(crowd):
            crowd = self._storing
        next(iter(crowd)).cut_off()

    def buffered(self, connection: "HttpConnection", size: int) -> None:
        """A request or answer of this size has passed through its TLS buffers, which hold it twice."""
        size = min(_TLS_BYTES_LEAST + 2 * size, _TLS_BYTES_MOST)
        if connection in self and (growth := size - self._tls_buffers.get(connection, 0)) > 0:
            self._tls_buffers[connection], self._tls_bytes = size, self._tls_bytes + growth
            while self._tls_bytes > TLS_BUFFER_BYTES_MAX:
                self._displace_one()

    def mark(self, connection: "HttpConnection", *, busy: bool, storing: bool = False) -> None:
        if connection in self:
            self._leave_crowd(connection)
            (self._storing if storing else self._busy if busy else self._idle)[connection] = None

    def _leave_crowd(self, connection: "HttpConnection") -> None:
        for crowd in self._idle, self._busy, self._storing:
            crowd.pop(connection, None)

    def charge(self, connection: "HttpConnection", size: int) -> int:
        """Adds to its unread bytes, and returns them. When there are too many, the largest holders go."""
        if connection not in self:
            return 0
        before = self._holding.pop(connection, 0)
        if held := max(0, before + size):
            self._holding[connection] = held
        self.unread_bytes += held - before
        if self.unread_bytes > self._unread_bytes_max:
            # Several at once, or a flood would cost a sort for each packet.
            for largest in sorted(self._holding, key=self._holding.__getitem__, reverse=True):
                if self.unread_bytes > self._unread_bytes_max * 7 // 8:
                    largest.cut_off()
        return held

    def remove(self, connection: "HttpConnection") -> None:
        self._leave_crowd(connection)
        self.unread_bytes -= self._holding.pop(connection, 0)
        self._tls_bytes -= self._tls_buffers.pop(connection, 0)


def _accept_one_that_waits(listener: socket.socket) -> socket.socket:
    """Closes those whose clients gave up in the backlog, since no handshake with them could end."""
    while True:
        accepted, _ = listener.accept()
        (hang_ups := select.poll()).register(accepted, select.POLLRDHUP)
        if not hang_ups.poll(0):
            return accepted
        accepted.close()


class HttpConnection(asyncio.Protocol):
    def __init__(self, connections: Connections, http: asyncio.Protocol) -> None:
        self._connections, self._http = connections, http
        self._transport: asyncio.Transport | None = None
        self._deadline: asyncio.TimerHandle | None = None
        self._is_busy = self._is_lost = False
        self._body: StreamReader = EMPTY_PAYLOAD
        """The latest that is being read, by its route or to be thrown away."""
        self._chunk_framing = 0
        """Charged for that body's chunk sizes and trailers."""
        self._accepted: socket.socket | None = None
        """Only with TLS."""
        self._request_bytes = 0

    def shake_hands(self, accepted: socket.socket, tls: ssl.SSLContext) -> None:
        async def shake() -> None:
            try:
                await asyncio.get_running_loop().connect_accepted_socket(lambda: self, accepted, ssl=tls)
            except OSError:
                self._forget()

        self._accepted, self._handshake = accepted, asyncio.create_task(shake())
        self._enter()
        self.buffered(0)

    def buffered(self, size: int) -> None:
        if self._accepted:
            self._connections.buffered(self, size)

    def _enter(self) -> None:
        self._connections.add(self)
        self._await_headers()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._http.connection_made(transport)
        if not self._accepted:
            self._enter()

    def data_received(self, data: bytes) -> None:
        body = self._body
        is_in_body, body_bytes = not body.is_eof(), body.total_bytes
        self._connections.on_bytes(len(data))
        self._http.data_received(data)
        self._request_bytes += len(data)
        self.buffered(self._request_bytes)
        unread = len(data) - (body.total_bytes - body_bytes)
        if not body.is_eof():
            self._chunk_framing += unread
        if unread and self._connections.charge(self, unread) and not (is_in_body or self._is_busy):
            self._await_headers()

    def pause_writing(self) -> None:
        self._http.pause_writing()

    def resume_writing(self) -> None:
        self._http.resume_writing()

    def connection_lost(self, exc: Exception | None) -> None:
        self._forget()
        self._transport, self._body = None, EMPTY_PAYLOAD
        self._http.connection_lost(exc)

    def cut_off(self) -> None:
        self._forget()
        if self._transport:
            if peer := self._transport.get_extra_info("peername"):
                self._connections.on_cut(peer[0])
            self._transport.abort()
        elif self._accepted:  # Whoever has the socket by now sees its end, and closes it.
            with contextlib.suppress(OSError):
                self._connections.on_cut(self._accepted.getpeername()[0])
                self._accepted.shutdown(socket.SHUT_RDWR)

    def _forget(self) -> None:
        self._is_lost = True
        self._connections.remove(self)
        self._end_deadline()

    def _await_headers(self) -> None:
        if not (self._deadline or self._is_lost):
            self._deadline = asyncio.get_running_loop().call_later(HEADERS_PATIENCE_S, self.cut_off)

    def _end_deadline(self) -> None:
        if self._deadline:
            self._deadline.cancel()
            self._deadline = None

    def _note_arrival(self) -> None:
        if self._is_busy:  # Otherwise it has had its answer, and the body was only thrown away.
            self._connections.mark(self, busy=True, storing=True)

    def begin(self, request: web.Request) -> None:
        self._is_busy = True
        self._connections.mark(self, busy=True)
        if request.method not in ("GET", "HEAD"):
            request.content.on_eof(self._note_arrival)
        self._release(0)
        self._end_deadline()

    def read(self, body: StreamReader) -> None:
        if body is not self._body:
            self._body = body
            self._connections.charge(self, -body.total_bytes)

    def end(self, request: web.Request) -> None:
        """Whatever is still charged afterwards is the start of a later request."""
        self._is_busy, self._request_bytes = False, 0
        self.read(request.content)
        lines = [(request.method, request.raw_path), *request.raw_headers, ("", "")]
        self._connections.mark(self, busy=False)
        if self._release(sum(len(name) + len(value) + _FRAMING_BYTES for name, value in lines)):
            self._await_headers()

    def _release(self, size: int) -> int:
        size, self._chunk_framing = size + self._chunk_framing, 0
        return self._connections.charge(self, -size)


def _connection_of(request: web.Request) -> HttpConnection | None:
    protocol = request.transport and request.transport.get_protocol()
    return protocol if isinstance(protocol, HttpConnection) else None


def reading_body(request: web.Request) -> None:
    """From here on the route answers for the body's bytes."""
    if connection := _connection_of(request):
        connection.read(request.content)


@web.middleware
async def counted(request: web.Request, handler: Handler) -> web.StreamResponse:
    if not (connection := _connection_of(request)):
        return await handler(request)  # Its sender has gone.
    connection.begin(request)
    try:
        response = await handler(request)
        connection.buffered(response.content_length or 0)
        return response
    finally:
        connection.end(request)
