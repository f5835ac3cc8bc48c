"""Room that a member keeps back, so that it can still vote, restart and store a stop when its disk is full.

The room is a file. When a write finds no space the file gives up a little, and the write is tried again at
once. Giving up all of it would hand it to whichever program filled the disk.

A member that has been full for a while must first take the leader's snapshot, beside its own. So the room
grows with that.

Only the store's jobs call these methods.
"""

import contextlib
from collections.abc import Callable

from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import Disk, DiskFull

RESERVE = "reserve"
_FIRST_RELEASE_BYTES = 8 << 10
_SHARE_OF_DISK_MAX = 1 / 8


class Reserve:
    def __init__(self, disk: Disk, settings: LogSettings) -> None:
        self.free_bytes, total_bytes = disk.room()
        """On the disk at the last look, not counting the reserve."""
        self.short = False
        """The reserve has been drawn on, or soon will be. The member should be sent only what cannot wait."""
        self._disk = disk
        self._base_bytes, self._bytes_max = settings.reserve_bytes, int(total_bytes * _SHARE_OF_DISK_MAX)
        self._margin_bytes = min(settings.margin_bytes, self._bytes_max)
        self._bytes = disk.size(RESERVE) if RESERVE in disk.names() else 0

    @property
    def usable_bytes(self) -> int:
        """What can be written before the disk counts as full."""
        return max(0, self.free_bytes - self._margin_bytes)

    @property
    def is_nearly_spent(self) -> bool:
        """Whether the room that is left must be kept for stops."""
        return self._bytes + self.free_bytes < min(self._base_bytes, self._bytes_max) // 4

    def top_up(self, snapshot_bytes: int) -> None:
        """The leader's snapshot may be twice as large, with its updates. The file grows in coarse steps."""
        step = self._base_bytes // 4 or 1
        wanted = min(self._base_bytes + 2 * snapshot_bytes // step * step, self._bytes_max)
        self.free_bytes, _ = self._disk.room()
        if 0 < wanted - self._bytes <= self.free_bytes - self._margin_bytes:
            with contextlib.suppress(DiskFull):  # A quota does not show in the free bytes.
                self._disk.allocate(RESERVE, wanted)
                self._disk.sync(RESERVE)
                self._disk.sync_folder()
                self._bytes = wanted
        self.short = self._bytes < wanted or self.free_bytes < self._margin_bytes

    def cover(self, write: Callable[[], None]) -> None:
        """Raises `DiskFull` only once the reserve is spent."""
        release = _FIRST_RELEASE_BYTES
        while True:
            try:
                write()
            except DiskFull:
                self.short = True
                if not self._bytes:
                    raise
                self._bytes = max(0, self._bytes - release)
                self._disk.truncate(RESERVE, self._bytes)
                release *= 2
            else:
                return
