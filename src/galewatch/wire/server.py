"""The side of a connection that answers."""

import asyncio
import hmac
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any, NoReturn

import msgspec

from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Expired, InvalidInput, Malformed, Unavailable
from galewatch.wire import frames, instances, local, tls
from galewatch.wire.connection import CALLS_IN_FLIGHT_MAX, GATHERED_BYTES_MAX, Connection
from galewatch.wire.dial_back import DialBack
from galewatch.wire.encrypted import Encrypted
from galewatch.wire.frames import (
    Call,
    FailureFrame,
    Hello,
    NoticeFrame,
    PulseFrame,
    Received,
    ReplyFrame,
    Welcome,
)
from galewatch.wire.methods import Method, Rep, Req, Topic

_GREETING_BEATS_MAX = 25
_QUIET_BEATS_MAX = 150
_JOINED_BYTES_MAX = 4096
"""A larger reply does not wait for others."""


class Server:
    """Handlers run concurrently, and start in the order that their calls arrived. One that returns a future,
    and is no coroutine, starts at once and costs no task.

    `Unavailable` and `InvalidInput` from a handler are raised again at the caller. Anything else ends
    `serve`.
    """

    def __init__(self, local_machine: LocalMachine) -> None:
        self.local_machine = local_machine
        self.generation = local_machine.cluster.generation
        """Only callers of this generation are let in."""
        self.dial_back = DialBack(local_machine)
        self.methods: dict[str, tuple[Method[Any, Any], Callable[[Any], Any]]] = {}
        self.immediate: set[str] = set()
        self.topics: dict[str, tuple[Topic[Any], Callable[[Any], None]]] = {}
        self.connections: set[_Accepted] = set()
        self.answers: dict[asyncio.Future[Any], None] = {}
        self.failures: asyncio.Queue[Exception] = asyncio.Queue()
        self.sent_much: set[_Accepted] = set()

    def is_sending(self) -> bool:
        """Whether part of a large reply has yet to leave."""
        self.sent_much = {connection for connection in self.sent_much if connection.is_sending}
        return bool(self.sent_much)

    def on(
        self, method: Method[Req, Rep], handler: Callable[[Req], Awaitable[Rep | frames.SharedReply]]
    ) -> None:
        self.methods[method.name] = (method, handler)

    def on_question(self, method: Method[Req, Rep], handler: Callable[[Req], Rep]) -> None:
        """For a handler that never waits. Its reply leaves in the turn of the loop that read the call."""
        self.methods[method.name] = (method, handler)
        self.immediate.add(method.name)

    def on_notice(self, topic: Topic[Req], handler: Callable[[Req], None]) -> None:
        self.topics[topic.name] = (topic, handler)

    async def serve(self, port: Port) -> NoReturn:
        machine, context = self.local_machine.machine, tls.accepting(self.local_machine)

        def accept() -> asyncio.Protocol:
            connection = _Accepted(self, port)
            return Encrypted(connection, tls.Encryption(context, None)) if context else connection

        loop = asyncio.get_running_loop()
        listener = await loop.create_server(accept, machine.host, machine.port + port, backlog=1024)
        nearby = None
        try:
            nearby = await local.listen(self.local_machine, port, lambda: _Accepted(self, port))
            raise await self.failures.get()
        finally:
            listener.close()
            if nearby is not None:
                nearby.close()
            self.dial_back.close()
            for connection in list(self.connections):
                connection.transport.abort()
            for answer in self.answers:
                answer.cancel()


class _Accepted(Connection):
    def __init__(self, server: Server, port: Port) -> None:
        super().__init__()
        self._server = server
        self._version = frames.version_at(port)
        self._greeted = False
        self._beats = 0
        self._in_flight = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._server.connections.add(self)

    def on_closed(self) -> None:
        self._server.connections.discard(self)
        self._server.sent_much.discard(self)

    def on_beat(self) -> None:
        self._beats += 1
        if self.quiet_beats > _QUIET_BEATS_MAX or (not self._greeted and self._beats > _GREETING_BEATS_MAX):
            self.transport.abort()
        elif self._greeted and not self.spoke_last:
            # Bytes have arrived since our last word. Say so, even if they are only part of a large frame.
            self.send(PulseFrame())

    def on_frame(self, frame: Received) -> None:
        match frame:
            case Call() if self._greeted:
                self._start(frame)
            case NoticeFrame() if self._greeted:
                self._deliver(frame)
            case PulseFrame() if self._greeted:
                pass
            case Hello() if not self._greeted:
                self._greet(frame)
            case _:
                raise Malformed(f"{type(frame).__name__} is out of place")

    def _greet(self, hello: Hello) -> None:
        local_machine, generation, caller = self._server.local_machine, self._server.generation, hello.machine
        if hello.version != self._version:
            self._refuse(frames.wrong_version(self._version, hello.version))
        elif hello.cluster != local_machine.cluster.id or not hmac.compare_digest(
            hello.secret.encode(), local_machine.cluster.secret.encode()
        ):
            self._refuse(Welcome("it belongs to another cluster, or has another secret"))
        elif hello.generation != generation:
            cause = f"it is in generation {generation}, not {hello.generation}"
            self._refuse(Welcome(cause, generation, local_machine.machine.name))
        elif caller is None or hello.instance in ("", local_machine.instance):
            self._admit()
        elif instances.live(caller.name) == hello.instance:
            instances.confirm(caller.name, hello.instance, self)
            self._admit()
        else:
            self._server.dial_back.ask(caller).add_done_callback(partial(self._judge, caller.name, hello))

    def _judge(self, name: str, hello: Hello, answer: "asyncio.Future[str | None]") -> None:
        if answer.cancelled() or self.closed:
            return
        if answer.result() == hello.instance:
            instances.confirm(name, hello.instance, self)
            self._admit()
        elif answer.result() is None:
            self._refuse(Welcome(f"it cannot reach {name}'s supervisor at {name}'s address"))
        else:
            self._refuse(Welcome(f"it reaches another {name} at {name}'s address", twin=True))

    def _admit(self) -> None:
        local_machine = self._server.local_machine
        self._greeted = True
        self.reader.limit = frames.FRAME_BYTES_MAX
        who = local_machine.machine.name, local_machine.instance
        self.send(Welcome(None, self._server.generation, *who, version=frames.VERSION))

    def _refuse(self, welcome: Welcome) -> None:
        self.send(welcome)
        self.transport.close()

    def _deliver(self, notice: NoticeFrame[msgspec.Raw]) -> None:
        if notice.topic not in self._server.topics:
            raise Malformed(f"no topic is named {notice.topic!r}")
        topic, handler = self._server.topics[notice.topic]
        message = frames.unpack(topic.message, notice.body)
        try:
            handler(message)
        except Exception as error:
            self._server.failures.put_nowait(error)

    def _start(self, call: Call[msgspec.Raw]) -> None:
        if call.method not in self._server.methods:
            self.send(FailureFrame(call.id, "invalid", f"no method is named {call.method!r}"))
        elif self._in_flight >= CALLS_IN_FLIGHT_MAX or not self.writable.is_set():
            self.send(
                FailureFrame(call.id, "unavailable", "overloaded: too much is in flight on one connection")
            )
        else:
            method, handler = self._server.methods[call.method]
            request = frames.unpack(method.request, call.body)
            try:
                if call.method in self._server.immediate:
                    self.send(ReplyFrame(call.id, handler(request)))
                    return
                if not isinstance(answer := handler(request), asyncio.Future):
                    answer = asyncio.ensure_future(answer)
            except Exception as error:
                self._fail(call.id, error)
            else:
                self._in_flight += 1
                self._server.answers[answer] = None
                answer.add_done_callback(partial(self._finish, call.id))

    def _finish(self, call_id: int, answer: asyncio.Future[Any]) -> None:
        self._in_flight -= 1
        del self._server.answers[answer]
        if not answer.cancelled():
            try:
                if isinstance(reply := answer.result(), frames.SharedReply):
                    self._server.sent_much.add(self)
                    self.send_encoded(reply.heading(call_id))
                    self.send_encoded(reply.body)
                else:
                    self._reply(frames.encode(ReplyFrame(call_id, reply)))
            except Exception as error:
                self._fail(call_id, error)

    def _reply(self, encoded: bytearray) -> None:
        if len(encoded) > GATHERED_BYTES_MAX:
            self._server.sent_much.add(self)
        if self.gathered or (self._in_flight and len(encoded) <= _JOINED_BYTES_MAX):
            self.send_soon(encoded)  # A round answers many calls at once.
        else:
            self.send_encoded(encoded)

    def _fail(self, call_id: int, error: Exception) -> None:
        if isinstance(error, Expired):
            self.send(FailureFrame(call_id, "expired", str(error)))
        elif isinstance(error, Unavailable):
            self.send(FailureFrame(call_id, "unavailable", str(error)))
        elif isinstance(error, InvalidInput):
            self.send(FailureFrame(call_id, "invalid", str(error)))
        else:
            self._server.failures.put_nowait(error)
