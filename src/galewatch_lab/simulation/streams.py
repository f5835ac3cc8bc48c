"""TCP over the simulated network: bytes stay in order, and loss or a cut link only holds them up.

Bytes that were written before a close still arrive, however late. Only a power cut forgets them.
"""

import asyncio
import errno
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from galewatch_lab.simulation.host import Host
    from galewatch_lab.simulation.process import Process

_RESEND_FIRST_S = 0.2
_RESEND_LAST_S = 3.2
_ORPHAN_S = 20.0
"""How long the kernel goes on sending for a socket that was closed."""
_SYN_RESEND_S = 1.0


class Listener:
    sockets = ()

    def __init__(self, process: "Process", port: int, factory: Callable[[], asyncio.Protocol]) -> None:
        self.process, self.factory, self._port = process, factory, port
        process.host.listeners[port] = self
        process.resources[self.close] = None

    def close(self) -> None:
        if self.process.host.listeners.get(self._port) is self:
            del self.process.host.listeners[self._port]

    async def wait_closed(self) -> None:
        pass


async def connect(
    process: "Process", host: "Host", port: int, factory: Callable[[], asyncio.Protocol]
) -> tuple["Stream", asyncio.Protocol]:
    here, network = process.host, process.host.network
    while not (network.passes(here, host) and network.passes(host, here)):
        await asyncio.sleep(_SYN_RESEND_S)
    await asyncio.sleep(network.delay_s(here, host) + network.delay_s(host, here))
    listener = host.listeners.get(port)
    if listener is None:
        raise ConnectionRefusedError(errno.ECONNREFUSED, "Connection refused")
    near, far = Stream(process), Stream(listener.process)
    near.peer, far.peer = far, near
    listener.process.call_soon(far.open, listener.factory)
    return near, near.open(factory)


class Stream(asyncio.Transport):
    """One end of a connection."""

    peer: "Stream"

    def __init__(self, process: "Process") -> None:
        super().__init__()
        self._process, self._host, self._timeline = process, process.host, process.timeline
        self.serial = next(self._timeline.serials)
        self._boots = process.host.boots
        self._unsent: list[bytes] = []
        self._sending = False
        self._closed_at: float | None = None
        process.resources[self.close] = None

    def open(self, factory: Callable[[], asyncio.Protocol]) -> asyncio.Protocol:
        self._protocol = factory()
        self._protocol.connection_made(self)
        return self._protocol

    def write(self, data: "bytes | bytearray | memoryview[Any]") -> None:
        if self._closed_at is None:
            self._unsent.append(bytes(data))
            self._send()

    def close(self) -> None:
        if self._closed_at is None:
            self._closed_at = self._timeline.now
            del self._process.resources[self.close]
            self._process.call_soon(lambda: self._protocol.connection_lost(None))
            self._send()

    def abort(self) -> None:
        self.close()

    def reset(self) -> None:
        """As when something on the path forgets the connection."""
        self._unsent.clear()
        self.peer._unsent.clear()
        self.close()

    def get_protocol(self) -> asyncio.Protocol:
        return self._protocol

    def is_closing(self) -> bool:
        return self._closed_at is not None

    def get_write_buffer_size(self) -> int:
        return sum(map(len, self._unsent))

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        """A run sends too little to fill a buffer."""

    def pause_reading(self) -> None:
        """A run sends too little to fill a buffer."""

    def resume_reading(self) -> None:
        """A run sends too little to fill a buffer."""

    def _send(self) -> None:
        if not self._sending:
            self._sending = True
            delay_s = self._host.network.delay_s(self._host, self.peer._host)
            self._timeline.after(delay_s, self._arrive, _RESEND_FIRST_S)

    def _arrive(self, resend_s: float) -> None:
        here, peer, network = self._host, self.peer, self._host.network
        if here.boots != self._boots or not here.powered:
            return
        if here is not peer._host and (not network.passes(here, peer._host) or network.loses()):
            if self._closed_at is None or self._timeline.now - self._closed_at < _ORPHAN_S:
                self._timeline.after(resend_s, self._arrive, min(2 * resend_s, _RESEND_LAST_S))
            return
        data, self._unsent, self._sending = b"".join(self._unsent), [], False
        if peer._closed_at is None:
            peer._process.deliver(peer._receive, data, self._closed_at is not None)
        elif self._closed_at is None and not peer._sending_still() and network.passes(peer._host, here):
            self._process.deliver(self.close)

    def _sending_still(self) -> bool:
        return self._sending and self._host.boots == self._boots and bool(self._unsent)

    def _receive(self, data: bytes, last: bool) -> None:
        if data and self._closed_at is None:
            self._protocol.data_received(data)
        if last:
            self.close()
