"""The machines and settings at the end of a salvaged log, as far as they can be told without a gate."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial

import msgspec

from galewatch.cluster.config import Machine
from galewatch.errors import Malformed
from galewatch.gate import records
from galewatch.gate.history import snapshot
from galewatch.gate.state.sites import Site
from galewatch.log.entries import Entry
from galewatch.log.ledger.orders import type_of
from galewatch.recovery.remains import entries_in
from galewatch.recovery.salvage import Salvage, content_of, has_survived


# The parts of a checkpoint that every release has stored alike.
class _Worker(msgspec.Struct):
    machine: Machine


class _Roster(msgspec.Struct):
    workers: dict[str, _Worker] = {}


class _Controls(msgspec.Struct):
    settings: dict[str, records.Setting] = {}
    sites: dict[str, Site] = {}


class _DealerState(msgspec.Struct):
    """Up to 0.7.0 it was part of the memory."""

    roster: _Roster


class _Memory(msgspec.Struct):
    controls: _Controls


@dataclass
class LoggedCluster:
    machines: dict[str, Machine] = field(default_factory=dict)
    settings: dict[str, str | None] = field(default_factory=dict)

    def take(self, record: records.Record) -> None:
        match record:
            case records.Configure(founders=[_, *_]) if not self.machines:
                self._enlist(record.founders)
                self.settings = {str(name): value for name, value in record.settings.items()}
            case records.NewGeneration(machines=[_, *_]):
                self.machines = {}
                self._enlist(record.machines)
            case records.Enlist():
                self.machines = {
                    name: one for name, one in self.machines.items() if name not in record.without
                }
                self._enlist(record.machines)
            case records.Setting():
                self.settings[record.name] = record.value

    def _enlist(self, machines: list[Machine]) -> None:
        self.machines |= {machine.name: machine for machine in machines}


def logged_in(found: Salvage) -> LoggedCluster:
    logged, start = LoggedCluster(), 0
    for seal in reversed(found.seals):
        if has_survived(seal, found.sources):
            sealed = snapshot.Sealed(seal.snapshot, partial(content_of, found.sources))
            memory = msgspec.msgpack.decode(sealed["memory"], type=_Memory)
            dealers = msgspec.msgpack.decode(sealed.get("dealer") or sealed["memory"], type=_DealerState)
            machines = {worker.machine.name: worker.machine for worker in dealers.roster.workers.values()}
            logged = LoggedCluster(
                machines, {name: one.value for name, one in memory.controls.settings.items()}
            )
            logged.settings |= {site.setting: site.value for site in memory.controls.sites.values()}
            start = seal.index
            break
    for entry in _entries_after(found, start):
        if type_of(entry) in (b"configure", b"generation", b"enlist", b"setting"):
            with contextlib.suppress(Malformed):
                logged.take(records.unpack_record(entry.payload))
    return logged


def _entries_after(found: Salvage, index: int) -> Iterator[Entry]:
    for sealed, path in found.sealed.items():
        if sealed.last_index > index and not sealed.archived:
            yield from (entry for entry in entries_in(path.read_bytes()) if entry.index > index)
    yield from (entry for entry in found.tail if entry.index > index)
