"""A note, kept outside the data folder, of how far that folder had got.

A folder that was restored from a copy, or lost the end of a file, looks healthy by itself. It cannot match
this. The note is written and synced after the entries are, and before they are acknowledged. So it never
claims more than the disk held, or less than was acknowledged. That is what tells a loss from a torn write.
"""

import contextlib

import msgspec

from galewatch.errors import Malformed
from galewatch.log import records
from galewatch.log.messages import LogEnd
from galewatch.log.storage.disk import Disk, DiskFull, read_file, replace_file

_SLOT_BYTES = 4096


class WitnessRecord(msgspec.Struct, frozen=True, array_like=True):
    serial: int
    cluster: str
    identity: str
    term: int
    voted: bool
    end: LogEnd
    other_proofs: str = ""
    """The rest of the identity. An unfinished upgrade may go back to a release that knows only one proof."""

    @property
    def proofs(self) -> str:
        return self.identity + self.other_proofs


_WITNESS_RECORD = msgspec.msgpack.Decoder(WitnessRecord)


def witness_record_in(data: bytes) -> WitnessRecord | None:
    """The later of those that a witness's file holds."""
    sound = []
    for slot in (0, 1):
        with contextlib.suppress(Malformed):
            sound.append(records.decode(_WITNESS_RECORD, data, slot * _SLOT_BYTES)[0])
    return max(sound, key=lambda one: one.serial, default=None)


class Witness:
    """The file has two slots. Writes go to each in turn, so a crash cannot tear both."""

    def __init__(self, disk: Disk, name: str, cluster: str) -> None:
        self._disk = disk
        self._name = name
        self._cluster = cluster
        self._serial = 0
        self._slot = 0
        self._synced = False
        self.found: WitnessRecord | None = None
        """What it said when this process started."""
        data = b""
        with contextlib.suppress(FileNotFoundError):
            data = read_file(disk, name)
        if witness_record := witness_record_in(data):
            self._serial = witness_record.serial
            self.found = witness_record if witness_record.cluster == cluster else None
        self.may_know_entries = (
            self.found.end.last_index > 0 if self.found else bool(data) and not self._serial
        )
        """It said that the folder had held entries, or it was there and could not be made out."""

    def record(self, identity: str, term: int, voted: bool, end: LogEnd) -> None:
        self._serial += 1
        first = identity.partition("|")[0]
        record = records.encode(
            WitnessRecord(self._serial, self._cluster, first, term, voted, end, identity.removeprefix(first))
        )
        if not self._synced:
            self._fill(record.ljust(_SLOT_BYTES, b"\0") * 2)
            self._synced = True
            return
        self._disk.write(self._name, self._slot * _SLOT_BYTES, record)
        self._disk.sync(self._name)
        self._slot = 1 - self._slot

    def _fill(self, both: bytes) -> None:
        """Either slot might be the only durable one. Filling both, in a new file, needs no guess."""
        try:
            replace_file(self._disk, self._name, both)
        except DiskFull:
            # Overwriting takes no room. A crash now can at worst leave the data folder in doubt.
            self._disk.write(self._name, 0, both)
            self._disk.sync(self._name)
            self._disk.sync_folder()
