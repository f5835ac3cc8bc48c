"""One process's channels to the gate's other processes."""

import asyncio
import contextlib
import hmac
import logging
import os
import select
import socket
import threading
from collections import Counter, deque
from collections.abc import Callable

import msgspec

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.gate.pipeline.control import Greeting, Peer, decode_greeting
from galewatch.gate.pipeline.replay import RepeatFilter
from galewatch.gate.transport import Address
from galewatch.wire import channel as channels
from galewatch.wire.channel import Channel, Message

log = logging.getLogger(__name__)

HANDSHAKE_S = 60.0
"""The other process may still be starting, on a machine that is short of CPU."""


class Peers:
    """Whatever has come is taken in by `poll`, which works with or without an event loop."""

    def __init__(
        self,
        local_machine: LocalMachine,
        on_message: Callable[[Address, Message], None],
        on_close: Callable[[Address], None],
    ) -> None:
        self._local_machine, self._on_message, self._on_close = local_machine, on_message, on_close
        self.on_greeting: Callable[[Greeting], None] = lambda _: None
        self.sent = Counter[Address]()
        """How many messages this process's part has sent to each other part."""
        self._channels: dict[Address, Channel] = {}
        self._addresses: dict[int, Address] = {}
        """By descriptor."""
        self._successions, self._repeats = Counter[Address](), RepeatFilter()
        self._accepted = deque[tuple[Greeting, Channel]]()
        self._epoll, self._wake_up = select.epoll(), os.eventfd(0, os.EFD_CLOEXEC)
        self._epoll.register(self._wake_up, select.EPOLLIN)

    def __contains__(self, address: Address) -> bool:
        return address in self._channels

    def fileno(self) -> int:
        """The descriptor is readable whenever `poll` has something to do."""
        return self._epoll.fileno()

    def send(self, to: Address, content: bytes, is_control: bool = False) -> None:
        """What is sent to a process that has gone is lost."""
        self.sent[to] += not is_control
        if channel := self._channels.get(to):
            channel.send(content, is_control)

    def poll(self, timeout_s: float = 0) -> None:
        for descriptor, _ in self._epoll.poll(timeout_s):
            if descriptor == self._wake_up:
                os.eventfd_read(descriptor)
                while self._accepted:
                    self._admit(*self._accepted.popleft())
            elif address := self._addresses.get(descriptor):
                self._read(address)

    def _read(self, sender: Address) -> None:
        channel = self._channels[sender]
        try:
            while message := channel.read():
                if message.is_control or self._repeats.is_new(sender):
                    self._on_message(sender, message)
        except EOFError:
            self.drop(sender)
            self._on_close(sender)

    def _add(self, address: Address, channel: Channel) -> None:
        self.drop(address)
        self._channels[address], self._addresses[channel.fileno()] = channel, address
        self._epoll.register(channel.fileno(), select.EPOLLIN)

    def drop(self, address: Address) -> None:
        if channel := self._channels.pop(address, None):
            del self._addresses[channel.fileno()]
            self._epoll.unregister(channel.fileno())
            channel.close()

    def close(self) -> None:
        for address in list(self._channels):
            self.drop(address)
        self._epoll.close()
        os.close(self._wake_up)

    # Opening channels

    async def dial(self, peer: Peer, greeting: Greeting) -> None:
        machine = roster.locate(self._local_machine, peer.machine)
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                encoded = msgspec.msgpack.encode(greeting)
                self._add(
                    peer.address, await channels.dial(self._local_machine, machine, peer.token, encoded)
                )
        except OSError as error:
            cause = str(error) or "it does not answer"
            raise Unavailable(f"{peer.address} cannot be reached on {peer.machine.name}: {cause}") from None

    def keep_accepting(self, handover: socket.socket) -> None:
        """Takes the sockets that the supervisor hands over. It uses a thread, since the dealer may be waiting
        for the very shard that dials."""

        async def accept_all() -> None:
            async with asyncio.TaskGroup() as tasks:
                while descriptors := (await asyncio.to_thread(socket.recv_fds, handover, 1, 1))[1]:
                    tasks.create_task(self._accept(socket.socket(fileno=descriptors[0])))

        threading.Thread(target=asyncio.run, args=[accept_all()], daemon=True).start()

    async def _accept(self, connection: socket.socket) -> None:
        with contextlib.ExitStack() as on_failure:
            on_failure.enter_context(connection)
            try:
                async with asyncio.timeout(HANDSHAKE_S):
                    channel, encoded = await channels.accept(self._local_machine, connection)
                greeting = decode_greeting(encoded)
                if not hmac.compare_digest(
                    greeting.secret.encode(), self._local_machine.cluster.secret.encode()
                ):
                    raise PermissionError("it has another secret")
            except (OSError, EOFError, msgspec.DecodeError) as error:
                log.warning("refusing a connection: %r", error)
                return
            on_failure.pop_all()
        self._accepted.append((greeting, channel))
        os.eventfd_write(self._wake_up, 1)

    def _admit(self, greeting: Greeting, channel: Channel) -> None:
        """A successor fences its predecessor, which may only have been cut off."""
        sender = greeting.sender
        if greeting.successions < self._successions[sender]:
            channel.close()
            return
        self._successions[sender] = greeting.successions
        self._repeats.resume(sender, greeting.messages_before)
        self._add(sender, channel)
        self.on_greeting(greeting)
        self._read(sender)  # What came with the greeting may have left the socket already.
