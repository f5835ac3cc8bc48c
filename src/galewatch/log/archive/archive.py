"""The archive: where old segments and decisions go, and the places where they went before.

Invariants:
- Nothing is written to a place until a majority of the members is seen to share it. A folder on one machine's
  own disk, or a mount point without its mount, never passes for an archive.
- A member removes its copy of something only after it has itself read the very same bytes back.
- What an earlier archive holds stays readable, and is copied to the present one.
- A drill writes nothing to its original's archives, under whatever address it is given them.
- A note of a deletion proves no segment absent: a backup may have brought it back. Only a look does.

Everything here blocks, for a limited time, so callers run it in threads. Every failure is `Unavailable`.
"""

import bisect
import contextlib
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Malformed, Unavailable
from galewatch.log import segment
from galewatch.log.archive import object_store
from galewatch.log.archive.impatient_store import ImpatientStore
from galewatch.log.archive.object_store import DRILLS_CLAIM, DrillsStore, ObjectStore, check_address
from galewatch.log.archive_setting import Archives
from galewatch.log.entries import Entry
from galewatch.log.ledger.ledger import Members
from galewatch.log.segment import Segment, Span
from galewatch.log.storage.disk import Disk, read_file, replace_file

__all__ = ["Archive", "check_address", "signs_of"]

T = TypeVar("T")

_SIGHTING_BYTES_MAX = 4096


class Archive:
    def __init__(
        self,
        archives: Archives,
        cluster: str,
        machine: str,
        originals: Sequence[str] = (),
        originals_signs: Sequence[str] = (),
    ) -> None:
        """Only a drill has the last two: its original's addresses, and `signs_of` its members."""
        self.archives = archives
        self._originals, self._originals_signs = originals, originals_signs
        self._cluster = cluster
        self._machine = machine
        self._stores: dict[str, ObjectStore] = {}

    @classmethod
    def of(cls, local_machine: LocalMachine, archives: Archives) -> "Archive":
        cluster = local_machine.cluster
        # A drill that 0.10.0 made was told of no signs.
        signs = (cluster.originals_signs or signs_of(Members([]))) if cluster.drill else ()
        return cls(archives, cluster.id, local_machine.machine.name, cluster.originals_archives or (), signs)

    def create(self) -> None:
        self._current().create()

    def check(self, members: Sequence[str]) -> None:
        """Leaves this member's sign in the archive, and looks for the others'. Call it before writing."""
        self.keep(_sign(self._machine), self._cluster.encode())
        absent = [name for name in members if self._current().size(_sign(name)) is None]
        if 2 * len(absent) >= len(members):
            raise Unavailable(
                f"{', '.join(absent)} cannot be seen to use the archive that {self._machine} finds at "
                f"{self.archives.current}: is it mounted, and shared?"
            )

    def keep(self, name: str, data: bytes) -> None:
        """Returns once the archive has given back exactly `data`. It replaces any other content."""
        store = self._current()
        if _whole(store, name) != data:
            store.put(name, data)
            if _whole(store, name) != data:
                raise Unavailable(f"the archive did not give back {name} as it was written: may it be read?")

    def sighting(self, generation: int) -> bytes:
        """The newest, or empty. Each generation has its own, since a copy of the cluster may write here."""
        if not (count := self._count_sightings(generation)):
            return b""
        name = _sighting(generation, count - 1)
        return self._from_any([self.archives.current], name, lambda store, size: store.read(name, 0, size))

    def first_sighting(self, generation: int) -> bytes:
        """It takes one call, where finding the newest takes seven. They differ only in write-once storage."""
        return self._current().read(_sighting(generation, 0), 0, _SIGHTING_BYTES_MAX)

    def keep_sighting(self, generation: int, sighting: bytes) -> None:
        """Replaces the newest. Write-once storage refuses that, and is given one under the next number."""
        if count := self._count_sightings(generation):
            with contextlib.suppress(Unavailable):
                return self.keep(_sighting(generation, count - 1), sighting)
        return self.keep(_sighting(generation, count), sighting)

    def _count_sightings(self, generation: int) -> int:
        """They are numbered without gaps, so a search finds the end, and no right to list is needed."""

        def is_missing(number: int) -> bool:
            return not self.holds(_sighting(generation, number))

        count = 0
        while True:
            step = 1
            while not is_missing(count + step - 1):
                count, step = count + step, 2 * step
            count = bisect.bisect_left(range(count + step), True, count, count + step - 1, key=is_missing)
            # Refused keys look like a missing object, so it must be missing twice, around a visible sign.
            self.look_for_sign()
            if is_missing(count):
                return count

    def look_for_sign(self) -> None:
        if not self.holds(sign := _sign(self._machine)):
            raise Unavailable(f"{sign} is gone from {self.archives.current}: is it mounted?")

    def holds(self, name: str) -> bool:
        return self._current().size(name) is not None

    def device(self) -> int | None:
        return self._current().device()

    def fetch(self, name: str) -> bytes:
        return self._from_any(self._addresses, name, lambda store, size: store.read(name, 0, size))

    def take(self, disk: Disk, local: Segment) -> Segment:
        """Returns the marker that may now stand for `local`.

        Raises `Malformed` if the local copy is damaged.
        """
        data = _read_local(disk, local)
        _, marker = _markers_of(local, data)
        self.keep(marker.object_name, data)
        replace_file(disk, marker.name, b"")
        return marker

    def gather(self, disk: Disk, held: Segment) -> None:
        """Returns once the present archive has given back that segment, under each name that is in use.

        Raises `Malformed` if `held` is a local copy, and damaged.
        """
        data = self._read_archived(held) if held.archived else _read_local(disk, held)
        plain, by_content = markers = _markers_of(held, data)
        used = [marker for marker in markers if self._may_be_in_former(marker.object_name)]
        wanted = {*(used or markers), held}  # If no former archive says which are in use, either may be.
        if plain in wanted and (present := _whole(self._current(), plain.object_name)) != data:
            if present is None or not _is_sound(present):
                self.keep(plain.object_name, data)
            elif held == plain or data in self._ask_former(plain.object_name, _whole):
                raise Unavailable(
                    f"{plain.object_name} at {self.archives.current} is from another copy of this cluster"
                )
            else:
                wanted.add(by_content)
        if by_content in wanted:
            self.keep(by_content.object_name, data)

    def delete(self, marker: Segment) -> None:
        plain = marker._replace(digest="")
        for store in self._own_stores():
            # A move may have stored it under its plain name too, but so may another copy of the cluster.
            if (
                marker.digest
                and (data := _whole(store, plain.object_name))
                and plain.marker_for(data) == marker
            ):
                store.delete(plain.object_name)
            store.delete(marker.object_name)

    def announce_deletion(self, generation: int, index: int) -> None:
        """A backup's markers outlive their segments. This tells whoever restores it that none was lost."""
        for store in self._own_stores():
            _note_deletion(store, generation, index)

    def note_left_behind(self, generation: int, index: int) -> None:
        """Says that whatever a move has not brought here, up to that index, had expired."""
        _note_deletion(self._current(), generation, index)

    def copy_deletion_notes(self, generations: Sequence[int]) -> None:
        for generation in generations:
            self.note_left_behind(generation, self.deleted_by([generation]))

    def was_deleted(self, marker: Segment, generations: Sequence[int], members: Sequence[str]) -> bool:
        """Whether one of them has noted its deletion, and no archive in use has it.

        A backup does not know that a later move finished with its archive, which may be gone for good. So a
        former one need not answer, unless a generation after the note's has used it.
        """
        if not marker.archived or self.deleted_by(generations) < marker.last_index:
            return False
        # Refused keys look like a missing object, so it must also show an object that it has.
        known = *map(_sign, members), *map(_deletion, generations)
        for address in self._relied_on:
            try:
                store = self._store(address)
                if store.size(marker.object_name) is not None:
                    return False
                if not any(map(store.size, known)):
                    raise Unavailable(f"an archive that may hold {marker.object_name} is empty or unreadable")
            except Unavailable:
                if not self.archives.created or address == self.archives.current:
                    raise
                since_its_use = [one for one in generations if one >= self.archives.used_by.get(address, 0)]
                if self.deleted_by(since_its_use) < marker.last_index:
                    raise
        return True

    def deleted_by(self, generations: Sequence[int]) -> int:
        """The index up to which any of them is known to have deleted segments."""
        index = 0
        for address in filter(None, self._addresses):
            with contextlib.suppress(Unavailable):
                index = max([index, *(_deleted_from(self._store(address), one) for one in generations)])
        return index

    def read(self, marker: Segment, span: Span) -> list[Entry]:
        name = marker.object_name
        # Until a move has ended, the present archive may hold anything under that name.
        addresses = self._addresses if self.archives.gathered else self._former_first
        return self._from_any(
            addresses, name, lambda store, size: segment.read(partial(store.read, name), size, span)
        )

    @property
    def _former(self) -> list[str]:
        return [address for address in self.archives.former if address != self.archives.current]

    @property
    def _relied_on(self) -> list[str]:
        """The present archive, and the former ones that no move has finished with."""
        archives = self.archives
        former = [] if archives.gathered else [one for one in self._former if one not in archives.drained]
        return [archives.current, *former] if archives.current and archives.created else former

    def _own_stores(self) -> list[ObjectStore]:
        return [self._store(address) for address in self._relied_on if address not in self._originals]

    @property
    def _addresses(self) -> list[str | None]:
        return [self.archives.current, *self._former]

    @property
    def _former_first(self) -> list[str | None]:
        return [*self._former, self.archives.current]

    def _read_archived(self, marker: Segment) -> bytes:
        def checked(store: ObjectStore, size: int) -> bytes:
            data = store.read(marker.object_name, 0, size)
            segment.verify_is(marker._replace(archived=False, digest=""), data)
            if marker not in _markers_of(marker, data):
                raise Malformed("it has another digest")
            return data

        return self._from_any(self._former_first, marker.object_name, checked)

    def _ask_former(self, name: str, ask: Callable[[ObjectStore, str], T | None]) -> list[T]:
        """The answers of those that have that object. Only one that was drained may fail to answer."""
        answers = []
        for address in self._former:
            try:
                answers.append(ask(self._store(address), name))
            except Unavailable:
                if address not in self.archives.drained:
                    raise
        return [answer for answer in answers if answer is not None]

    def _may_be_in_former(self, name: str) -> bool:
        try:
            return bool(self._ask_former(name, _size))
        except Unavailable:
            return True

    def _from_any(self, addresses: list[str | None], name: str, read: Callable[[ObjectStore, int], T]) -> T:
        failures = []
        for address in filter(None, addresses):
            try:
                store = self._store(address)
                if (size := store.size(name)) is not None:
                    return read(store, size)
            except Malformed as error:
                failures.append(f"{name} is damaged in the archive at {address}: {error}")
            except Unavailable as error:
                failures.append(str(error))
        raise Unavailable("; ".join(failures) or f"the archive has lost {name}, or may not be read")

    def _current(self) -> ObjectStore:
        if self.archives.current is None:
            raise Unavailable("there is no archive")
        return self._store(self.archives.current)

    def _store(self, address: str) -> ObjectStore:
        if address not in self._stores:
            store: ObjectStore = ImpatientStore(
                object_store.connect(address, self._cluster, self._machine), address
            )
            if self._originals or self._originals_signs:
                store = DrillsStore(store, address, address in self._originals, self._is_originals)
            self._stores[address] = store
        return self._stores[address]

    def _is_originals(self, store: ObjectStore) -> bool:
        """No drill writes a sighting of an earlier generation, or a member's sign before its claim."""
        found = [name for name in self._originals_signs if store.size(name) is not None]
        has_sighting = any(not name.startswith(_sign("")) for name in found)
        return has_sighting or (bool(found) and store.size(DRILLS_CLAIM) is None)


def signs_of(members: Members) -> list[str]:
    """Returns the objects that these members leave in each archive that they use."""
    sightings = [_sighting(generation, 0) for generation in (*members.forebears, members.generation)]
    return [*sightings, *(_sign(member.name) for member in members.machines)]


def _sign(machine: str) -> str:
    return f"seen-by-{machine}"


def _deletion(generation: int) -> str:
    return f"expired-{generation}"


def _deleted_from(store: ObjectStore, generation: int) -> int:
    note = _whole(store, _deletion(generation))
    return int(note) if note and note.isdigit() else 0


def _note_deletion(store: ObjectStore, generation: int, index: int) -> None:
    if index and _deleted_from(store, generation) < index:
        store.put(_deletion(generation), b"%d" % index)


def _sighting(generation: int, number: int) -> str:
    return f"sighting-{generation}-{number}" if number else f"sighting-{generation}"


def _read_local(disk: Disk, local: Segment) -> bytes:
    try:
        data = read_file(disk, local.name)
    except OSError as error:
        raise Malformed(str(error)) from None
    segment.verify_is(local, data)
    return data


def _markers_of(sealed: Segment, data: bytes) -> tuple[Segment, Segment]:
    """The plain one that earlier releases left, and the one that is named for its content.

    A copy of this cluster, or this one before it was restored, may have other bytes under the plain name.
    """
    plain = sealed._replace(archived=True, digest="")
    return plain, plain.marker_for(data)


def _size(store: ObjectStore, name: str) -> int | None:
    return store.size(name)


def _whole(store: ObjectStore, name: str) -> bytes | None:
    size = store.size(name)
    return None if size is None else store.read(name, 0, size)


def _is_sound(data: bytes) -> bool:
    try:
        segment.verify(data)
    except Malformed:
        return False
    return True
