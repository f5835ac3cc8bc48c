"""Converts a member's data folder with no cluster running."""

import asyncio

import msgspec

from galewatch.cluster.config import LocalMachine
from galewatch.errors import Unavailable
from galewatch.gate.history import snapshot as today
from galewatch.gate.history.files import Files
from galewatch.log.entries import Entry, Head, Kind
from galewatch.recovery.remains import entries_in
from galewatch_compat.from_0_5.convert import convert
from galewatch_compat.release_0_5_0.gate.gate import Gate
from galewatch_compat.release_0_5_0.gate.history import snapshot
from galewatch_compat.release_0_5_0.log.attestations import Attested
from galewatch_compat.release_0_5_0.log.entries import Entry as ReleasedEntry
from galewatch_compat.reopen import Reopening

OPENING_TICK = Kind.TICK, b"\x01\x02\x03\x04"


class Log:
    """A fixture's longest log, and then what the first leader of this release appends."""

    def __init__(self, folder, opening=OPENING_TICK):
        paths = (sorted(one.glob("*.open")) for one in folder.glob("data/*/log"))
        self.all = max(([e for path in own for e in entries_in(path.read_bytes())] for own in paths), key=len)
        self.last_old = self.all[-1]
        self.append(*opening)

    def append(self, kind, payload):
        last, term = self.all[-1], self.last_old.term + 1
        self.all.append(
            Entry(last.index + 1, term, last.last + 1, 1, last.time, last.steady, kind, [], [], payload)
        )

    def attested(self):
        attested = Attested()
        for entry in msgspec.msgpack.decode(msgspec.msgpack.encode(self.all), type=list[ReleasedEntry]):
            attested.apply(entry)
        return attested

    async def barrier(self):
        return Head(self.all[-1].index, self.all[-1].last)

    async def entries(self, index, _wait_s):
        return self.all[index - 1 : index + 499]

    async def entries_at(self, position, count):
        return [e for e in self.all if e.last >= position and e.first < position + count][:500]


class Converted:
    """`gate` and `history` are 0.5.0's, and `decisions` is their JSON Lines."""

    def __init__(self, folder, name, log=None):
        local_machine, log = LocalMachine.load(folder, name), log or Log(folder)
        self._files = Files(local_machine.data)
        self.snapshot = asyncio.run(convert(local_machine, log, self._files, self, log.attested()))
        self.history, checkpoint = snapshot.parse(self.snapshot)
        self.gate = Gate(checkpoint)
        self.decisions, self.actions = self._lines(self.history.decisions), self._lines(self.history.actions)

    def reopened(self):
        """Today's gate, as a hand-over makes it."""
        return Reopening(*today.parse(self.snapshot), [], "").finish()

    def _lines(self, rows):
        chunks = [self._files.content(chunk.name) for chunk in rows.chunks]
        return b"".join([*chunks, *(row.json + b"\n" for row in rows.recent)]).decode()

    async def content(self, name):
        """As `Repair` does, for a member that has no peers."""
        if found := self._files.content(name):
            return found
        raise Unavailable(f"no member holds {name}")
