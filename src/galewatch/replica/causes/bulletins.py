"""What workers tell one another of all their services at once: which are in trouble, and which were deployed.

A survey cannot know beforehand which services it must ask that of, so every worker with a slice holds every
other's latest word. That word is an *edition*. In a large fleet it takes megabytes and changes slowly, so a
*bulletin* carries only the changes since the edition that its reader holds.

Invariant: an edition is named by a hash of all that it says. So changes are only ever applied to the very
edition from which they were worked out, whichever worker restarts, and whichever bulletin is lost.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from galewatch.native import marks

ISSUED_EVERY_S = 0.1
"""Whoever asks sooner gets the same edition."""
EDITIONS_KEPT = 32
"""A reader that holds an older one gets the whole of the newest."""

Topic = float
"""It is `TROUBLE`, or a rollback's window. The marks of a window are the services that were deployed, or made
progress, within it. The window stands still while a deploy is excused."""
TROUBLE: Topic = 0.0
"""Its marks are those of `WitnessReader.in_trouble`, by the fleet's slots."""

Holdings = list[int]
"""The names of the editions that one reader holds."""


class Bulletin(msgspec.Struct, frozen=True, array_like=True):
    time: float
    """The log time of its edition."""
    edition: int
    base: int | None
    """The edition that its changes lead from. With None, they lead from nothing."""
    changes: dict[Topic, bytes]
    groups: bytes = b""
    """Those that it speaks for, as `hashed`. They are left out if there is a base, which has the same."""


def hashed(groups: Collection[str]) -> bytes:
    hashes = map(xxhash.xxh3_64_intdigest, map(str.encode, groups))
    return np.sort(np.fromiter(hashes, "<u8", len(groups))).tobytes()


def choose(bulletins: Sequence[Bulletin], holdings: Holdings) -> list[Bulletin]:
    """Of the bulletins in which one worker has answered several readers, returns the one for this reader."""
    usable = [bulletin for bulletin in bulletins if bulletin.base in holdings]
    return (usable or [bulletin for bulletin in bulletins if bulletin.base is None])[:1]


class Editions:
    """Keeps a worker's own recent editions about one signal, for as long as it speaks for the same groups."""

    def __init__(self, groups: bytes) -> None:
        self._groups, self._seed = groups, xxhash.xxh3_64_intdigest(groups)
        self._kept: dict[int, dict[Topic, bytes]] = {}
        """By name, the newest last."""
        self._issued_at = -math.inf

    def is_due(self, time: float) -> bool:
        return time - self._issued_at >= ISSUED_EVERY_S

    def issue(self, time: float, sets: dict[Topic, bytes]) -> None:
        name = xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(sets), self._seed)
        self._kept.pop(name, None)
        self._kept[name], self._issued_at = sets, time
        if len(self._kept) > EDITIONS_KEPT:
            del self._kept[next(iter(self._kept))]

    def bulletins(self, readers: Sequence[Holdings]) -> list[Bulletin]:
        """Returns the newest edition, once for each base that these readers hold."""
        bases = (next((name for name in holdings if name in self._kept), None) for holdings in readers)
        return [self._bulletin(base) for base in dict.fromkeys(bases)]

    def _bulletin(self, base: int | None) -> Bulletin:
        name, sets = next(reversed(self._kept.items()))
        old = {} if base is None else self._kept[base]
        changes = {topic: marks.changes_between(old.get(topic, b""), new) for topic, new in sets.items()}
        return Bulletin(self._issued_at, name, base, changes, self._groups if base is None else b"")


@dataclass(slots=True)
class _HeldEdition:
    time: float
    name: int
    groups: bytes
    covered: int
    """It has a bit for each expected group that it speaks for."""
    sets: dict[Topic, bytes]


class BulletinBoard:
    """Holds the newest edition about each group that other workers read, and counts all their marks."""

    def __init__(self, subjects: int, services: int, expected: bytes = b"") -> None:
        """It serves until the fleet has more slots than these, of the signal's subjects or of services."""
        self._services, self._held = services, list[_HeldEdition]()
        self.trouble = np.zeros(2 * subjects, np.uint8)
        """By mark: how many editions have it."""
        self._counts = {TROUBLE: self.trouble}
        self.complete_at = math.inf
        """The log time since which every expected group has been spoken for."""
        self.expect(expected)

    @property
    def holdings(self) -> Holdings:
        return [edition.name for edition in self._held]

    def counts(self, topic: Topic) -> NDArray[np.uint8]:
        """Returns how many editions have each mark."""
        if topic not in self._counts:
            self._counts[topic] = np.zeros(self._services, np.uint8)
        return self._counts[topic]

    def expect(self, groups: bytes) -> None:
        """Other workers must speak for these groups, which are `hashed`."""
        self.expected = groups
        for edition in self._held:
            edition.covered = self._covered_by(edition.groups)
        self._keep_newest()

    def _covered_by(self, groups: bytes) -> int:
        expected, spoken_for = np.frombuffer(self.expected, "<u8"), np.frombuffer(groups, "<u8")
        if not len(expected):
            return 0
        places, bits = expected.searchsorted(spoken_for), np.zeros(len(expected), np.bool_)
        bits[places[expected.take(places, mode="clip") == spoken_for]] = True
        return int.from_bytes(np.packbits(bits, bitorder="little").tobytes(), "little")

    def take(self, bulletins: Sequence[Bulletin]) -> None:
        """A bulletin whose base it no longer holds is passed over. Its worker will next send all."""
        for bulletin in bulletins:
            edition = next((held for held in self._held if held.name == bulletin.base), None)
            if bulletin.base is None:
                edition = _HeldEdition(-math.inf, 0, bulletin.groups, self._covered_by(bulletin.groups), {})
                self._held.insert(0, edition)
            if edition and bulletin.time >= edition.time:
                edition.time, edition.name = bulletin.time, bulletin.edition
                self._change(edition, bulletin.changes)
        self._keep_newest()

    def _change(self, edition: _HeldEdition, changes: dict[Topic, bytes]) -> None:
        for topic, changed in changes.items():
            edition.sets[topic] = marks.merged(edition.sets.get(topic, b""), changed, self.counts(topic))

    def _keep_newest(self) -> None:
        """Drops each edition all of whose groups a newer one speaks for."""
        lacking, self.complete_at = (1 << len(self.expected) // 8) - 1, math.inf
        newest_first, self._held = sorted(self._held, key=lambda edition: -edition.time), []
        for edition in newest_first:
            if lacking & edition.covered:
                lacking, self.complete_at = lacking & ~edition.covered, edition.time
                self._held.append(edition)
            else:
                self._change(
                    edition, {topic: marks.changes_between(old, b"") for topic, old in edition.sets.items()}
                )
        if lacking:
            self.complete_at = -math.inf
