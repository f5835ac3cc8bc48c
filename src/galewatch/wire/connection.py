"""What both ends of a connection share: framing, a bounded write buffer, and noticing silence."""

import abc
import asyncio
import logging
from typing import Any, cast
from weakref import WeakValueDictionary

from galewatch.errors import Malformed
from galewatch.wire import local
from galewatch.wire.frames import FRAME_BYTES_MAX, Frame, FrameReader, Received, encode

logger = logging.getLogger(__name__)

BEAT_S = 0.4
CALLS_IN_FLIGHT_MAX = 16_384
GATHERED_BYTES_MAX = 128 << 10
"""Copying more would cost as much as the write that it saves."""
_CONGESTED_BYTES = 32 << 20
"""Past this much unsent data, nothing new is started on a connection."""
_UNSENT_BYTES_MAX = 2 * FRAME_BYTES_MAX
"""Past this much, the other side has stopped reading answers that it asked for, and is dropped."""


class _Beat:
    """All of an event loop's connections beat together, on one timer. A member's log has hundreds."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._connections: dict[Connection, None] = {}
        self._timer: asyncio.TimerHandle | None = None
        self.next_at = 0.0

    def add(self, connection: "Connection") -> None:
        self._connections[connection] = None
        if self._timer is None:
            self._wait()

    def remove(self, connection: "Connection") -> None:
        del self._connections[connection]
        if not self._connections:
            cast(asyncio.TimerHandle, self._timer).cancel()
            self._timer = None

    def _wait(self) -> None:
        self.next_at = (round(self._loop.time() / BEAT_S) + 1) * BEAT_S
        self._timer = self._loop.call_at(self.next_at, self._strike)

    def _strike(self) -> None:
        self._wait()
        for connection in list(self._connections):
            connection.quiet_beats += 1
            connection.on_beat()


_beats = WeakValueDictionary[int, _Beat]()
"""By the identity of the loop, which a beat keeps alive."""


class Connection(asyncio.Protocol, abc.ABC):
    """Both event loops that we run on set TCP_NODELAY on every socket themselves."""

    def __init__(self) -> None:
        self.reader = FrameReader()
        self.writable = asyncio.Event()
        self.quiet_beats = 0
        """Silence is counted in beats of our own loop, so that our own stalls do not count against a peer."""
        self.spoke_last = False
        self.closed = False
        self.gathered = bytearray()

    @abc.abstractmethod
    def on_frame(self, frame: Received) -> None: ...

    @abc.abstractmethod
    def on_beat(self) -> None: ...

    @abc.abstractmethod
    def on_closed(self) -> None: ...

    @property
    def is_sending(self) -> bool:
        return not self.transport.is_closing() and self.transport.get_write_buffer_size() > 0

    def send(self, frame: Frame[Any]) -> None:
        self.send_encoded(encode(frame))

    def send_soon(self, data: bytearray) -> None:
        """All that one turn of the event loop sends in this way shares one write, and so one wake-up."""
        if len(self.gathered) + len(data) > GATHERED_BYTES_MAX:
            self.send_encoded(data)
        elif self.gathered:
            self.gathered += data
        else:
            self.gathered = data
            asyncio.get_running_loop().call_soon(self._send_gathered)

    def _send_gathered(self) -> None:
        if self.gathered:
            data, self.gathered = self.gathered, bytearray()
            self.send_encoded(data)

    def send_encoded(self, data: bytes | bytearray) -> None:
        self._send_gathered()
        if self.transport.is_closing():
            return
        self.transport.write(data)
        self.spoke_last = True
        if not self.writable.is_set() and self.transport.get_write_buffer_size() > _UNSENT_BYTES_MAX:
            self.transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(_CONGESTED_BYTES)
        self.writable.set()
        self.beat = _beats.setdefault(id(asyncio.get_running_loop()), _Beat())
        self.beat.add(self)
        local.admit(self.transport)

    def data_received(self, data: bytes) -> None:
        self.quiet_beats, self.spoke_last = 0, False
        try:
            for frame in self.reader.feed(data):
                if self.transport.is_closing():
                    return
                self.on_frame(frame)
        except Malformed as error:
            logger.warning(
                "closing the connection with %s: %s", self.transport.get_extra_info("peername"), error
            )
            self.transport.abort()

    def pause_writing(self) -> None:
        self.writable.clear()

    def resume_writing(self) -> None:
        self.writable.set()

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed = True
        self.beat.remove(self)
        self.writable.set()
        self.on_closed()
