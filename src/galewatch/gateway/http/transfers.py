"""The memory that bodies hold while they cross the network, at whatever pace their peers choose.

A transfer is charged for the bytes that it really holds, never for those that it announces. When there is
too little room, the stalled are cut off first. Then the newest of the large ones are, so that older ones
can finish, and a small request is never shut out by large ones.
"""

import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from galewatch.errors import Unavailable

STEP_BYTES = 64 << 10
STALLED_AFTER_S = 0.5
"""A transfer that takes longer over one step counts as stalled, so a trickle does not keep its room."""
SMALL_BYTES = 256 << 10


@dataclass(eq=False)
class Transfer:
    cut_off: Callable[[], None]
    began: float
    stepped: float
    held: int = 0
    moved_since_step: int = 0


class Transfers:
    def __init__(self, room_bytes: int, clock: Callable[[], float] = time.monotonic) -> None:
        self._room_bytes, self._clock = room_bytes, clock
        self._open: set[Transfer] = set()
        self.held_bytes = 0

    @contextlib.contextmanager
    def open(self, cut_off: Callable[[], None]) -> Iterator[Transfer]:
        """`cut_off` is called at most once, and must make the transfer end."""
        now = self._clock()
        transfer = Transfer(cut_off, now, now)
        self._open.add(transfer)
        try:
            yield transfer
        finally:
            self._close(transfer)

    def moved(self, transfer: Transfer, count: int) -> None:
        transfer.moved_since_step += count
        if transfer.moved_since_step >= STEP_BYTES:
            transfer.moved_since_step, transfer.stepped = 0, self._clock()

    def hold(self, transfer: Transfer, size: int) -> bool:
        """Makes room for it to hold `size` bytes in all. False if it is itself cut off."""
        if transfer in self._open:
            # Otherwise a body as large as a big inventory could never pass.
            size = min(size, self._room_bytes // 2)
            self.held_bytes, transfer.held = self.held_bytes + size - transfer.held, size
        while self.held_bytes > self._room_bytes:
            victim = self._least_deserving()
            self._close(victim)
            victim.cut_off()
        return transfer in self._open

    def _least_deserving(self) -> Transfer:
        stalled_before = self._clock() - STALLED_AFTER_S
        if stalled := [one for one in self._open if one.held and one.stepped < stalled_before]:
            return max(stalled, key=lambda one: one.held)
        return max(self._open, key=lambda one: (one.held > SMALL_BYTES, one.began))

    def _close(self, transfer: Transfer) -> None:
        if transfer in self._open:
            self._open.remove(transfer)
            self.held_bytes -= transfer.held


class Room:
    """A bound on the bodies that wait for something once they have arrived."""

    def __init__(self, room_bytes: int, what: str) -> None:
        self._room_bytes, self._left, self._what = room_bytes, room_bytes, what

    @contextlib.contextmanager
    def hold(self, size: int) -> Iterator[None]:
        size = min(size, self._room_bytes // 2)  # Or the largest could never pass.
        if size > self._left:
            raise Unavailable(f"overloaded: too many {self._what} are waiting")
        self._left -= size
        try:
            yield
        finally:
            self._left += size
