"""What a worker with a slice has been told of the rest of the fleet, for one signal. Slots are the fleet's.

It keeps the summaries that its surveys have lately asked for, and each other worker's newest bulletin.
"""

import math
from collections.abc import Collection, Sequence

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.native.layouts import Records
from galewatch.native.library import Integers
from galewatch.native.witnesses import CALM, RISEN, RISING, TOLD, UNTOLD

GUESTS_MIN = 4096
GUESTS_KEPT_S = 5.0
"""An older summary gives up its room when that is needed."""
_RAW = np.dtype((np.void, TOLD.itemsize))
"""NumPy copies records field by field, which is far slower."""


class ServicesDigest(msgspec.Struct, frozen=True):
    """What one worker says of all its services at once. A survey cannot know which to ask this of."""

    groups: bytes
    """Those that it speaks for, as `hashed`."""
    troubled: bytes
    """`Reader.in_trouble`, by the fleet's slots, as 32-bit numbers."""
    deployed: dict[float, bytes]
    """For each rollback's window: the services that were deployed, or made progress, within it.
    It stands still while a deploy is excused."""


def hashed(groups: Collection[str]) -> bytes:
    return np.array(sorted(xxhash.xxh3_64_intdigest(name.encode()) for name in groups), "<u8").tobytes()


class ServicesDigests:
    def __init__(self) -> None:
        self._newest: dict[bytes, tuple[float, ServicesDigest]] = {}
        """By its groups, with its log time."""
        self._others = np.zeros(0, "<u8")
        self._covers: dict[bytes, int] = {}
        """For some of `_newest`: a bit for each of `_others` that it speaks for."""
        self._current: list[ServicesDigest] = []
        self.complete_at = math.inf
        """The log time since which every other group has been spoken for."""

    def expect(self, others: bytes) -> None:
        """Of these groups."""
        self._others, self._covers = np.frombuffer(others, "<u8"), {}
        self._choose()

    def forget(self) -> None:
        self._newest, self._covers = {}, {}
        self._choose()

    def take(self, bulletins: Sequence[tuple[float, ServicesDigest]]) -> None:
        for time, bulletin in bulletins:
            if bulletin.groups not in self._newest or time >= self._newest[bulletin.groups][0]:
                self._newest[bulletin.groups] = time, bulletin
        self._choose()

    def _choose(self) -> None:
        """Keeps the newest word on each group."""
        lacking, self._current, self.complete_at = (1 << len(self._others)) - 1, [], math.inf
        for groups, (time, bulletin) in sorted(self._newest.items(), key=lambda item: -item[1][0]):
            if groups not in self._covers:
                bits = np.packbits(np.isin(self._others, np.frombuffer(groups, "<u8")), bitorder="little")
                self._covers[groups] = int.from_bytes(bits.tobytes(), "little")
            if lacking & self._covers[groups]:
                lacking, self.complete_at = lacking & ~self._covers[groups], time
                self._current.append(bulletin)
            else:
                del self._newest[groups], self._covers[groups]
        self.complete_at = -math.inf if lacking else self.complete_at

    def troubled(self) -> Integers:
        return np.frombuffer(b"".join([one.troubled for one in self._current]), "<u4").astype(np.int64)

    def deployed(self, within_s: float, services: int) -> NDArray[np.bool_]:
        """For each of so many services."""
        slots = np.frombuffer(b"".join([one.deployed.get(within_s, b"") for one in self._current]), "<u4")
        flags = np.zeros(services, np.bool_)
        flags[slots[slots < services]] = True
        return flags


class PeerSummaries:
    def __init__(self, places: NDArray[np.int32]) -> None:
        self.places = places
        """Each subject's own slot if the worker reads it, or else the complement of its row in `guests`."""
        self.trouble = np.zeros(len(places), np.uint8)
        """Of each subject, as the bulletins have it."""
        self._make_room(np.zeros(0, _RAW), np.zeros(0, np.int64), GUESTS_MIN)

    def take_trouble(self, troubled: Integers) -> None:
        """In place of all that it had. If two zones have spoken of a subject, its graver state counts."""
        troubled = troubled[troubled < 2 * len(self.trouble)]
        self.trouble.fill(CALM)
        self.trouble[troubled >> 1] = RISING
        self.trouble[troubled[troubled & 1 == 1] >> 1] = RISEN

    def _make_room(self, kept: Records, slots: Integers, count: int) -> None:
        self._raw, self._slots, self._used = np.zeros(count, _RAW), np.zeros(count, np.int64), 1 + len(kept)
        self.guests: Records = self._raw.view(TOLD)
        """The first stays blank. The array is replaced when it is full."""
        self.guests[0], self._told_at = UNTOLD, self.guests["at"]
        self._raw[1 : self._used], self._slots[1 : self._used] = kept, slots
        self.places[slots] = ~np.arange(1, self._used)

    def take(self, slots: Integers, told: Records, time: float) -> None:
        """What other workers have said of these. `time` is this worker's own log time."""
        if self._used + len(slots) > len(self._raw):
            self._evict(time - GUESTS_KEPT_S, len(slots))
        strangers = slots[self.places.take(slots) == -1]
        rows, self._used = np.arange(self._used, self._used + len(strangers)), self._used + len(strangers)
        self.places[strangers], self._slots[rows] = ~rows, strangers
        rows = ~np.minimum(self.places.take(slots), -1)
        is_news = (rows > 0) & (told["at"] >= self._told_at[rows])
        self._raw[rows[is_news]] = told.view(_RAW)[is_news]

    def _evict(self, before: float, wanted: int) -> None:
        rows = np.arange(1, self._used)
        rows = rows[self.places[self._slots[rows]] == ~rows]
        self.places[self._slots[rows]] = -1
        rows = rows[self._told_at[rows] >= before]
        self._make_room(self._raw[rows], self._slots[rows], GUESTS_MIN + 2 * (len(rows) + wanted))
