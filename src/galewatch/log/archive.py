"""The archive: where old segments and decisions go, and the places where they went before.

Invariants:
- Nothing is written to a place until a majority of the members is seen to share it. A folder on one machine's
  own disk, or a mount point without its mount, never passes for an archive.
- A member removes its copy of something only after it has itself read the very same bytes back.
- What an earlier archive holds stays readable, and is copied to the present one.

Everything here blocks, so callers run it in threads. Every failure is `Unavailable`.
"""

from collections.abc import Sequence
from functools import partial

import xxhash

from galewatch.errors import Malformed, Unavailable
from galewatch.log import object_store, segment
from galewatch.log.archive_setting import Archives
from galewatch.log.disk import Disk, read_file, replace_file
from galewatch.log.entries import Entry
from galewatch.log.object_store import ObjectStore, check_address
from galewatch.log.segment import Segment, Span

__all__ = ["Archive", "check_address"]


class Archive:
    def __init__(self, archives: Archives, cluster: str, machine: str) -> None:
        self.archives = archives
        self._cluster = cluster
        self._machine = machine
        self._stores: dict[str, ObjectStore] = {}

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
        """Returns once the archive has given back exactly `data`. The name must fit no other content."""
        store = self._current()
        if _whole(store, name) != data:
            store.put(name, data)
            if _whole(store, name) != data:
                raise Unavailable(f"the archive did not give back {name} as it was written: may it be read?")

    def fetch(self, name: str) -> bytes:
        store, size = self._find(name)
        return store.read(name, 0, size)

    def gather(self, name: str) -> None:
        """Sees to it that the present archive holds what was once archived under that name."""
        if self._current().size(name) is None:
            self.keep(name, self.fetch(name))

    def take(self, disk: Disk, local: Segment, generation: int = 0) -> Segment:
        """Returns the marker that may now stand for `local`.

        Raises `Malformed` if the local copy is damaged.
        """
        try:
            data = read_file(disk, local.name)
        except OSError as error:
            raise Malformed(str(error)) from None
        segment.verify_is(local, data)
        marker = local._replace(archived=True)
        held = _whole(self._current(), marker.object_name)
        if held != data:
            # A copy of this cluster, or this one before it was restored, may have other bytes of that name.
            if generation or (held is not None and _is_sound(held)):
                marker = marker._replace(digest=xxhash.xxh3_64_hexdigest(data))
            self.keep(marker.object_name, data)
        replace_file(disk, marker.name, b"")
        return marker

    def read(self, marker: Segment, span: Span) -> list[Entry]:
        name = marker.object_name
        store, size = self._find(name)
        try:
            return segment.read(partial(store.read, name), size, span)
        except Malformed as error:
            raise Unavailable(f"{name} is damaged in the archive: {error}") from None

    def _find(self, name: str) -> tuple[ObjectStore, int]:
        failures = []
        for address in filter(None, (self.archives.current, *self.archives.former)):
            try:
                store = self._store(address)
                if (size := store.size(name)) is not None:
                    return store, size
            except Unavailable as error:
                failures.append(str(error))
        raise Unavailable("; ".join(failures) or f"the archive has lost {name}, or may not be read")

    def _current(self) -> ObjectStore:
        if self.archives.current is None:
            raise Unavailable("there is no archive")
        return self._store(self.archives.current)

    def _store(self, address: str) -> ObjectStore:
        if address not in self._stores:
            self._stores[address] = object_store.connect(address, self._cluster, self._machine)
        return self._stores[address]


def _sign(machine: str) -> str:
    return f"seen-by-{machine}"


def _whole(store: ObjectStore, name: str) -> bytes | None:
    size = store.size(name)
    return None if size is None else store.read(name, 0, size)


def _is_sound(data: bytes) -> bool:
    try:
        segment.verify(data)
    except Malformed:
        return False
    return True
