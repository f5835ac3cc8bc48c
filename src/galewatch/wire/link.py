"""The side of a connection that dials and asks."""

import asyncio
import itertools
import ssl
import time
from collections import deque
from functools import partial
from typing import Any

import msgspec

from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import Expired, InvalidInput, Malformed, Unavailable
from galewatch.wire import frames, instances, local, tls
from galewatch.wire.connection import CALLS_IN_FLIGHT_MAX, Connection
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

_ERRORS = {"unavailable": Unavailable, "invalid": InvalidInput, "expired": Expired}
_DIAL_TIMEOUT_S = 1.5
"""A fresh attempt finds a healed network sooner than the kernel's backed-off retransmissions do."""
_GREETING_TIMEOUT_S = 10.0
"""A peer that has accepted is only busy, or is dialling back. Giving up early would make both sides repeat
the handshakes, which keeps a host that is short of CPU from ever starting."""
_REDIAL_GAP_S = 0.05
_DISTRUST_S = 1.0
"""A bad certificate, or a twin, is the same a moment later, and each handshake costs the other side."""
_UNANSWERED_BEATS_MAX = 5
_IDLE_BEATS = 25
"""A connection that nobody is using is tried this often, which also keeps the other side from closing it."""
_HELD_NOTICES_MAX = 8


class NotSent(Unavailable):
    """The request never left this process, so it certainly had no effect."""


class _Call(msgspec.Struct):
    id: int
    reply: "msgspec.msgpack.Decoder[Any]"
    timeout_s: float
    deadline: float
    may_wait: bool
    queueing: "asyncio.Task[None] | None" = None
    connection: "_Dialled | None" = None
    """Set once the call has been sent."""
    timer: asyncio.TimerHandle | None = None


def fail(answer: "asyncio.Future[Any]", error: Exception) -> None:
    """Ends a call with this error, unless it has ended."""
    if not answer.done():
        answer.set_exception(error)


class Link:
    """The way to one process. It dials when first used, and again whenever the connection is lost or silent.

    Calls leave in the order that they were made.
    """

    def __init__(
        self, local_machine: LocalMachine, machine: Machine, port: Port, is_foreign: bool = False
    ) -> None:
        """A machine `is_foreign` if it is of another generation, where its name is not our peer's."""
        self.machine, self._is_foreign = machine, is_foreign
        self.welcome: Welcome | None = None
        """The answer to the last greeting that had one."""
        self._local_machine = local_machine
        self._port = port
        self._label = f"the {port.name.lower()} process of {machine.name}"
        self._connection: _Dialled | None = None
        self._dialling: asyncio.Task[str | None] | None = None
        self._redial_at = 0.0
        self._distrust, self._distrusted_until = "", 0.0
        self._held: deque[bytearray] = deque(maxlen=_HELD_NOTICES_MAX)
        self._turn = asyncio.Lock()
        self._ids = itertools.count()
        self._in_flight = self._queued = 0

    async def call(self, method: Method[Req, Rep], request: Req, timeout_s: float) -> Rep:
        return await self.start(method, request, timeout_s)

    def start(
        self, method: Method[Req, Rep], request: Req, timeout_s: float, may_wait: bool = False
    ) -> "asyncio.Future[Rep]":
        """A call that costs no task. Cancelling its future, or giving it an exception, gives the call up.

        One that `may_wait` leaves on the event loop's next turn, together with the others of this turn.
        """
        if self._in_flight >= CALLS_IN_FLIGHT_MAX:
            raise NotSent(f"overloaded: {self._in_flight:,} calls to {self._label} are in flight")
        loop, connection, call_id = asyncio.get_running_loop(), self._connection, next(self._ids)
        encoded = frames.encode(Call(call_id, method.name, request))
        call = _Call(call_id, method.reply, timeout_s, loop.time() + timeout_s, may_wait)
        answer: asyncio.Future[Rep] = loop.create_future()
        answer.add_done_callback(partial(self._end, call))
        self._in_flight += 1
        if self._queued or connection is None or not (connection.usable and connection.writable.is_set()):
            self._queued += 1
            call.queueing = loop.create_task(self._send_in_turn(call, encoded, answer))
            call.queueing.add_done_callback(self._leave_queue)
        else:
            connection.ask(call, encoded, answer)
        return answer

    def notify(self, topic: Topic[Req], message: Req) -> None:
        """Never waits. The message is dropped if the connection is congested, or the next dial fails."""
        self.notify_encoded(frames.encode(NoticeFrame(topic.name, message)))

    def notify_encoded(self, notice: bytearray) -> None:
        """Works like `notify`, for a `NoticeFrame` that was encoded once for several links."""
        connection = self._connection
        if connection is None or not connection.usable:
            if time.monotonic() >= self._redial_at:
                self._start_dialling()
            if self._dialling is not None and not self._dialling.done():
                self._held.append(notice)
        elif connection.writable.is_set():
            connection.send_encoded(notice)

    async def greet(self) -> Welcome | None:
        """Dials once. None if nothing answers."""
        self.welcome = None
        await self._start_dialling()
        return self.welcome

    def close(self) -> None:
        if self._dialling is not None:
            self._dialling.cancel()
        if self._connection is not None:
            self._connection.transport.abort()

    def _end(self, call: _Call, _: object) -> None:
        self._in_flight -= 1
        if call.connection is not None:
            del call.connection.waiting[call.id]
        if call.timer is not None:
            call.timer.cancel()
        if call.queueing is not None:
            call.queueing.cancel()
        call.timer = call.queueing = None

    def _leave_queue(self, _: object) -> None:
        self._queued -= 1

    async def _send_in_turn(self, call: _Call, encoded: bytearray, answer: "asyncio.Future[Any]") -> None:
        try:
            async with asyncio.timeout_at(call.deadline):
                connection = await self._writable_connection()
        except TimeoutError:
            fail(answer, NotSent(f"could not reach {self._label} within {call.timeout_s:.2g} s"))
        except Exception as error:
            fail(answer, error.with_traceback(None))
        else:
            if not answer.done():
                connection.ask(call, encoded, answer)

    async def _writable_connection(self) -> "_Dialled":
        async with self._turn:
            while True:
                connection = self._connection
                if connection is None or not connection.usable:
                    # The dial outlives an impatient caller, so that a slow handshake still completes.
                    dialling = self._start_dialling()
                    await asyncio.wait([dialling])
                    refusal = "the link was closed" if dialling.cancelled() else dialling.result()
                    if refusal is not None:
                        raise NotSent(f"cannot reach {self._label}: {refusal}")
                elif connection.writable.is_set():
                    return connection
                else:
                    await connection.writable.wait()

    def _start_dialling(self) -> "asyncio.Task[str | None]":
        if self._dialling is None or self._dialling.done():
            self._redial_at = time.monotonic() + _REDIAL_GAP_S
            self._dialling = asyncio.create_task(self._dial())
        return self._dialling

    async def _connect(self) -> "_Dialled":
        local_machine, machine, factory = self._local_machine, self.machine, partial(_Dialled, self._label)
        if machine == local_machine.machine and (
            nearby := await local.dial(local_machine, self._port, factory)
        ):
            return nearby
        connection, context = factory(), tls.dialling(local_machine)
        encrypted = Encrypted(connection, tls.Encryption(context, machine.host)) if context else None
        await asyncio.get_running_loop().create_connection(
            lambda: encrypted or connection,
            machine.host,
            machine.port + self._port,
            local_addr=(local_machine.machine.host, 0),
        )
        if encrypted:
            await encrypted.shaken_hands()
        return connection

    async def _dial(self) -> str | None:
        """Returns why we were refused. Mere silence is no refusal: the caller may dial again."""
        local_machine, cluster = self._local_machine, self._local_machine.cluster
        connection = None
        try:
            if time.monotonic() < self._distrusted_until:
                return self._distrust
            async with asyncio.timeout(_DIAL_TIMEOUT_S):
                connection = await self._connect()
            who = cluster.generation, local_machine.machine, local_machine.instance
            connection.send(Hello(frames.version_at(self._port), cluster.id, cluster.secret, *who))
            async with asyncio.timeout(_GREETING_TIMEOUT_S):
                welcome = await connection.greeting
            if welcome is None:
                return "it closed the connection"
            # A server dials back, so this keeps such a release out of the log in both directions.
            if is_too_old := welcome.refusal is None and welcome.version < frames.PREVIOUS_VERSION:
                welcome.refusal = f"it runs {frames.TOO_OLD}"
            self.welcome = welcome
            if welcome.refusal is None:
                if welcome.name != self.machine.name:
                    return f"{welcome.name} answers at its address"
                self._connection = connection
                if not self._is_foreign:
                    instances.confirm(welcome.name, welcome.instance, connection)
                for notice in self._held:
                    connection.send_encoded(notice)
            elif welcome.twin or is_too_old:
                self._distrust, self._distrusted_until = welcome.refusal, time.monotonic() + _DISTRUST_S
            return welcome.refusal
        except TimeoutError:
            return None
        except ssl.SSLCertVerificationError as error:
            self._distrust, self._distrusted_until = str(error), time.monotonic() + _DISTRUST_S
            return self._distrust
        except OSError as error:
            return str(error) or type(error).__name__
        finally:
            self._held.clear()
            if connection is not None and connection is not self._connection:
                connection.transport.abort()


class _Dialled(Connection):
    """A silent connection takes no new calls, but stays open for the old ones: the peer may only be busy."""

    def __init__(self, label: str) -> None:
        super().__init__()
        self.greeting: asyncio.Future[Welcome | None] = asyncio.get_running_loop().create_future()
        self.waiting: dict[int, tuple[_Call, asyncio.Future[Any]]] = {}
        self._label = label
        self._retired = False
        self._unanswered_beats = 0

    @property
    def usable(self) -> bool:
        return not self._retired and not self.closed

    def ask(self, call: _Call, encoded: bytearray, answer: "asyncio.Future[Any]") -> None:
        call.connection, self.waiting[call.id] = self, (call, answer)
        self._time_if_due(call, answer)
        (self.send_soon if call.may_wait else self.send_encoded)(encoded)

    def _time_if_due(self, call: _Call, answer: "asyncio.Future[Any]") -> None:
        """Nearly every call is answered long before its deadline, so only the last beat sets its timer."""
        if call.deadline <= self.beat.next_at and call.timer is None:
            late = Unavailable(f"{self._label} did not answer within {call.timeout_s:.2g} s")
            call.timer = asyncio.get_running_loop().call_at(call.deadline, fail, answer, late)

    def _take_answer(self, frame: ReplyFrame[msgspec.Raw] | FailureFrame) -> None:
        call, answer = self.waiting[frame.id]
        if isinstance(frame, FailureFrame):
            fail(answer, _ERRORS[frame.error](frame.message))
        elif not answer.done():
            try:
                answer.set_result(frames.unpack(call.reply, frame.body))
            except Malformed as error:
                fail(answer, Unavailable(f"the answer from {self._label} does not decode: {error}"))
            except Exception as error:  # A type's own check has refused it, which is the caller's business.
                fail(answer, error)

    def on_frame(self, frame: Received) -> None:
        match frame:
            case ReplyFrame() | FailureFrame():
                if frame.id in self.waiting:
                    self._take_answer(frame)
            case PulseFrame():
                pass
            case Welcome() if self.greeting.cancelled():
                pass  # Its link has just been closed.
            case Welcome() if not self.greeting.done():
                self.reader.limit = frames.FRAME_BYTES_MAX
                self.greeting.set_result(frame)
            case _:
                raise Malformed(f"{type(frame).__name__} is out of place")

    def on_beat(self) -> None:
        for call, answer in self.waiting.values():
            self._time_if_due(call, answer)
        expecting = self.spoke_last or bool(self.waiting)
        self._unanswered_beats = min(self._unanswered_beats + 1, self.quiet_beats) if expecting else 0
        if self._unanswered_beats >= _UNANSWERED_BEATS_MAX:
            self._retired = True
            self.writable.set()  # Whoever waits to write should dial again instead.
        if self._retired and not self.waiting:
            self.transport.abort()
        elif self.greeting.done() and (self._unanswered_beats > 1 or self.quiet_beats >= _IDLE_BEATS):
            self.send(PulseFrame())

    def on_closed(self) -> None:
        if not self.greeting.done():
            self.greeting.set_result(None)
        for _, answer in self.waiting.values():
            fail(answer, Unavailable(f"the connection to {self._label} was lost"))
