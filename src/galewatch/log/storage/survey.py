"""What a starting member finds in its data folder, and whether that can be believed.

    identity        written once; a copy of it is a different file, which the witness can tell
    promises        term and vote
    snapshot        the ledger as of the end of a sealed segment, and updates as far as the newest
    N.open          the entries from index N on, of a segment that is not sealed yet
    *.segment       sealed segments, which are not opened here
    expired         how far segments have been deleted on purpose
    reserve         room that is kept back for a full disk
    *.unreadable    what could not be read; `bad_sectors` has just set it aside
    *.damaged       what could not be used, kept until it has been replaced from peers

Nothing is changed here. The repairs that are needed are returned, and become the store's first job.

Invariant: a start destroys nothing that `recover` could use. Before a disk in doubt loses any byte of its
open segments, all of them are copied, as one set. The first set ends in `.open.damaged`, and those of later
starts in `.open.2.damaged` and so on.
"""

import itertools
import re
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import msgspec

from galewatch.errors import InvalidInput, Malformed
from galewatch.log import records, segment
from galewatch.log.entries import Horizon
from galewatch.log.ledger import joined
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.segment import Segment
from galewatch.log.settings import LogSettings
from galewatch.log.storage.disk import PARTIAL, UNREADABLE, Disk, is_same_file, read_file, replace_file
from galewatch.log.storage.expired import EXPIRED, horizon_in
from galewatch.log.storage.tail import Tail
from galewatch.log.storage.witness import WitnessRecord

IDENTITY = "identity"
PROMISES = "promises"
SNAPSHOT = "snapshot"
DAMAGED = ".damaged"
_OPEN = re.compile(r"([0-9]{16})\.open")
OPEN_OR_COPY = re.compile(r"([0-9]{16})\.open(|.*\.damaged|\.unreadable)")
"""It gives an open segment's first index, and the ending that its set of copies shares."""
_BAR = " (the cluster has moved on to rules 10 or later, so upgrade this machine)"
"""Releases 0.6.0 to 0.9.0 take a folder with this after its cluster's id for another's, and print it."""

Step = Callable[[], None]


class Promises(msgspec.Struct, frozen=True):
    cluster: str
    """The lineage, perhaps with the bar on earlier releases."""
    term: int = 0
    vote: str | None = None
    doubt: str | None = None
    """Why this disk may lack something that the member once acknowledged. Kept until it has caught up."""

    @property
    def lineage(self) -> str:
        return self.cluster.replace(_BAR, "")

    def barring_earlier_releases(self) -> "Promises":
        """Returns promises on which releases up to 0.9.0 exit before they touch the folder.

        Those releases would take a joined entry for damage, and cut the log short there.
        """
        if _BAR in self.cluster:
            return self
        cluster_id, dash, generation = self.cluster.partition("-")
        return msgspec.structs.replace(self, cluster=cluster_id + _BAR + dash + generation)


_PROMISES = msgspec.msgpack.Decoder(Promises)


def open_name(first_index: int) -> str:
    return f"{first_index:016}.open"


@dataclass
class DiskFindings:
    promises: Promises
    ledger: Ledger
    tail: Tail
    snapshot: bytes = b""
    expired: Horizon = field(default_factory=Horizon)
    offsets: dict[int, list[int]] = field(default_factory=dict)
    """For each open segment, where its records start, and then where the last one ends."""
    sealed: list[Segment] = field(default_factory=list)
    damaged: list[str] = field(default_factory=list)
    unusable: list[str] = field(default_factory=list)
    """The open segments of which the log keeps nothing."""
    repairs: list[Step] = field(default_factory=list)

    def suspect(self, doubt: str) -> None:
        if self.promises.doubt is None:
            self.promises = msgspec.structs.replace(self.promises, doubt=doubt)


def survey(
    disk: Disk, witness_record: WitnessRecord | None, cluster: str, settings: LogSettings
) -> DiskFindings:
    names = sorted(disk.names())
    ledger = Ledger(settings.producers_max)
    found = DiskFindings(Promises(cluster), ledger, Tail(ledger.last, settings))
    found.sealed = [sealed for name in names if (sealed := Segment.named(name))]
    found.damaged = [name for name in names if name.endswith(DAMAGED)]
    # The promises are written before any repair, through a partial file of their own.
    leftovers = [name for name in names if name.endswith(PARTIAL) and name != PROMISES + PARTIAL]
    found.repairs += [partial(disk.remove, name) for name in leftovers]
    _read_promises(disk, names, found, cluster)
    for name in names:
        if name.endswith(UNREADABLE):
            doubt = f"{name.removesuffix(UNREADABLE)} could not be read"
            found.promises = msgspec.structs.replace(found.promises, doubt=doubt)
            _set_aside(disk, name, found)
            found.repairs.append(disk.sync_folder)
    if EXPIRED in names:
        found.expired = horizon_in(read_file(disk, EXPIRED))
    if SNAPSHOT in names:
        _read_snapshot(disk, found, settings)
    contents = {int(match[1]): read_file(disk, name) for name in names if (match := _OPEN.fullmatch(name))}
    for first_index, data in contents.items():
        _read_open_segment(disk, first_index, data, found)
    _cross_examine(disk, names, found, witness_record)
    unsealed = found.tail.between(found.tail.base_index, found.tail.last.index)
    if found.ledger.may_join or any(map(joined.allows_joining, unsealed)):  # The promises may have been lost.
        found.promises = found.promises.barring_earlier_releases()
    is_cut = any(offsets[-1] < len(contents[first_index]) for first_index, offsets in found.offsets.items())
    if found.promises.doubt is not None and (is_cut or found.unusable):
        _keep_copies(disk, {open_name(first_index): data for first_index, data in contents.items()}, found)
    else:
        found.repairs += [partial(disk.remove, name) for name in found.unusable]
    if found.promises.doubt is None:  # A crash came between the end of a doubt and the removal of these.
        found.repairs += [partial(disk.remove, name) for name in found.damaged]
        found.damaged = []
    # After a failed sync, the kernel serves bytes that it will never write. Only writing them anew helps.
    # The witness of a disk in doubt speaks of the time before, so it vouches for none of these bytes.
    synced_index = witness_record.end.last_index if witness_record and found.promises.doubt is None else 0
    for first_index, offsets in found.offsets.items():
        data = contents[first_index]
        entries = found.tail.between(first_index - 1, found.tail.last.index)[: len(offsets) - 1]
        last_index = entries[-1].index if entries else first_index - 1
        if offsets[-1] < len(data) or last_index > synced_index:
            vouched = offsets[sum(entry.index <= synced_index for entry in entries)]
            found.repairs.append(
                partial(_write_anew, disk, open_name(first_index), data[: offsets[-1]], vouched)
            )
    return found


def _keep_copies(disk: Disk, segments: dict[str, bytes], found: DiskFindings) -> None:
    """It takes the first set that holds nothing else, so that starts which crash do not fill the disk."""
    kept = [match for name in disk.names() if (match := OPEN_OR_COPY.fullmatch(name))]

    def is_free(ending: str) -> bool:
        names = (match[0] for match in kept if match[2] == ending)
        return all(read_file(disk, name) == segments.get(name.removesuffix(ending)) for name in names)

    endings = itertools.chain([DAMAGED], (f".{number}{DAMAGED}" for number in itertools.count(2)))
    ending = next(filter(is_free, endings))
    for name, data in segments.items():
        found.damaged.append(name + ending)
        if name in found.unusable:  # This takes no room.
            found.repairs.append(partial(disk.rename, name, name + ending))
        else:
            found.repairs.append(partial(replace_file, disk, name + ending, data))


def _write_anew(disk: Disk, name: str, data: bytes, vouched_bytes: int) -> None:
    """A new file is safest, since a crash then cannot touch the old one. A full disk has no room for it."""
    if disk.room()[0] > 2 * len(data):
        replace_file(disk, name, data)
    else:
        disk.write(name, vouched_bytes, data[vouched_bytes:])
        disk.truncate(name, len(data))
        disk.sync(name)
        disk.sync_folder()


def _read_promises(disk: Disk, names: list[str], found: DiskFindings, cluster: str) -> None:
    if PROMISES not in names:
        found.suspect("its disk is empty")
        return
    try:
        found.promises, _ = records.decode(_PROMISES, read_file(disk, PROMISES))
    except Malformed as error:
        found.suspect(f"its {PROMISES} file is damaged: {error}")
    if found.promises.lineage != cluster:
        raise InvalidInput(f"the data folder belongs to cluster {found.promises.lineage}, not to {cluster}")


def _read_snapshot(disk: Disk, found: DiskFindings, settings: LogSettings) -> None:
    data = read_file(disk, SNAPSHOT)
    try:
        found.ledger, update_at, end = Ledger.read(data, settings.producers_max)
    except Malformed as error:
        found.suspect(f"its {SNAPSHOT} file is damaged: {error}")
        _set_aside(disk, SNAPSHOT, found)
    else:
        found.snapshot = data[:end]
        found.tail = Tail(found.ledger.last, settings)
        if update_at < len(data):  # The last update may be torn, or its sync may have failed.
            found.repairs.append(partial(_write_anew, disk, SNAPSHOT, found.snapshot, update_at))


def _read_open_segment(disk: Disk, first_index: int, data: bytes, found: DiskFindings) -> None:
    name, tail = open_name(first_index), found.tail
    if first_index <= tail.base_index:
        _finish_sealing(disk, name, data, found)
        return
    if first_index != tail.segment_starts[-1]:
        found.suspect(f"the entries before {name} are missing")
        found.unusable.append(name)
        return
    offsets = found.offsets[first_index] = [0]
    try:
        while offsets[-1] < len(data) and tail.segment_starts[-1] == first_index:
            entry, end = records.decode(segment.ENTRY, data, offsets[-1])
            tail.append(entry)
            offsets.append(end)
    except records.Torn:
        pass  # If this was ever acknowledged, the witness will say so.
    except Malformed as error:
        found.suspect(f"{name} is damaged: {error}")


def _finish_sealing(disk: Disk, name: str, data: bytes, found: DiskFindings) -> None:
    """The snapshot has passed this file. It was either about to be renamed, or about to be removed."""
    try:
        sealed = segment.verify(data)
    except Malformed:
        found.unusable.append(name)
    else:
        found.sealed.append(sealed)
        found.repairs.append(partial(disk.rename, name, sealed.name))


def _set_aside(disk: Disk, name: str, found: DiskFindings) -> None:
    found.damaged.append(name + DAMAGED)
    found.repairs.append(partial(disk.rename, name, name + DAMAGED))


def _cross_examine(
    disk: Disk, names: list[str], found: DiskFindings, witness_record: WitnessRecord | None
) -> None:
    promises, tail = found.promises, found.tail
    if witness_record is None:
        found.suspect("its witness file is missing or unreadable")
    elif IDENTITY not in names or not is_same_file(disk.identity(IDENTITY), witness_record.proofs):
        found.suspect("its data folder is a copy of the one that it last wrote")
    elif (promises.term, promises.vote is not None) < (witness_record.term, witness_record.voted):
        found.suspect(f"its disk has gone back: it had promised more in term {witness_record.term}")
    elif witness_record.end.last_index > tail.base_index and not tail.has(witness_record.end):
        found.suspect(
            f"its log ends at entry {tail.last.index}, but had reached {witness_record.end.last_index}"
        )
    if promises.term < tail.last.term:
        found.suspect("its promises are older than its entries")
        found.promises = msgspec.structs.replace(found.promises, term=tail.last.term)
