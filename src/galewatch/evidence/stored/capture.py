"""A fold's state at one instant, from which parts are cut later while the fold goes on.

Invariant: a part's bytes depend only on the log and on which series it has. They show nothing of the slice's
own numbers, of where rows lay, or of restores on the way.
"""

from collections.abc import Callable, Collection, Mapping
from functools import cached_property, reduce
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.evidence.conditions.tables import SLOT, StoredRecords, StoredTable, Tables
from galewatch.evidence.deploys.releases import History
from galewatch.evidence.deploys.storage.ledger import VersionLedger
from galewatch.evidence.deploys.storage.packed_store import PackedStore
from galewatch.evidence.stored.numbers import FleetNumbers
from galewatch.evidence.stored.observed import Observed
from galewatch.native.frozen import FrozenTable, Scratch
from galewatch.native.layouts import SERIES
from galewatch.native.packing import SERIES_PLAN, Plan, pack
from galewatch.policy.catalog import SUBJECTS, Numbers

T = TypeVar("T")


class Capture:
    """While it is referred to, the fold packs the rows that it changes."""

    def __init__(
        self,
        tables: Tables,
        changed: Numbers,
        rest: Observed,
        timelines: PackedStore[History],
        ledgers: PackedStore[VersionLedger],
        numbers: FleetNumbers,
        only: NDArray[np.bool_] | None,
    ) -> None:
        """`changed`, `rest` and the stores are copies of all but the tables, in the fold's own numbers."""
        world, self._changed, self._rest = tables.world, changed, rest
        self._signals, self._timelines, self._ledgers = world.policy.signals, timelines, ledgers
        self._series, self._occupied = world.series, list[tuple[str, Numbers]]()
        self._fleet_series = numbers.fleet_numbers(np.arange(len(changed)))
        self._fleet_slots = {
            of: numbers.fleet_slots(of, np.arange(world.catalog.subjects(of))) for of in SUBJECTS
        }
        self._signal_of, self._slot_of = world.series_signal, tables.slots
        self._tables: dict[str, dict[str, FrozenTable]] = {}
        for signal, name, table in tables:
            if not table.is_unused:
                wanted = None if only is None else only[world.series[signal]]
                frozen = FrozenTable(table, self._fleet_slots[self._signals[signal].of], wanted)
                self._tables.setdefault(signal, {})[name] = frozen
                self._occupied.append((signal, table.occupied()))
        self._scratch = Scratch()
        self._keys: dict[int, NDArray[np.bool_]] = {}

    def close(self) -> None:
        del self._tables, self._scratch

    def series_with_evidence(self) -> Numbers:
        """Returns the series of which a part could have anything, in rising order."""
        has_any, rest = self._changed != 0, self._rest
        for signal, slots in self._occupied:
            has_any[self._series[signal].take(slots)] = True
        stores = self._timelines, self._ledgers
        for by_series in rest.facts, rest.labels, rest.clusters, rest.rosters, rest.moves, *stores:
            has_any[np.fromiter(by_series, np.int64, len(by_series))] = True
        return np.flatnonzero(has_any)

    def part(
        self, series: Numbers, partitions: Collection[int] = (), only_to_encode: bool = False
    ) -> Observed:
        """No series may be asked for twice. `partitions` says whose rations and waiting rooms go along.

        A part that is `only_to_encode` has MessagePack in place of its timelines and ledgers.
        """
        timelines, ledgers = (
            store.encoded_item if only_to_encode else store.peek for store in (self._timelines, self._ledgers)
        )
        series, rest = series[self._fleet_series[series].argsort(kind="stable")], self._rest
        changed = series[self._changed[series] != 0]
        changes = np.stack([self._fleet_series[changed], self._changed[changed]], axis=1).astype("<i8")
        tables, records = self._stored_tables(series)
        return replace(
            reduce(
                Observed.with_rooms, filter(None, map(self._rooms.get, partitions)), Observed(time=rest.time)
            ),
            tables=tables,
            records=records,
            facts=self._among(rest.facts, series),
            labels=self._among(rest.labels, series),
            clusters=self._among(rest.clusters, series),
            rosters=self._among(rest.rosters, series),
            notices=self._among(self._timelines, series, timelines),
            ledgers=self._among(self._ledgers, series, ledgers),
            moves=self._among(rest.moves, series),
            changes=memoryview(changes.tobytes()),
        )

    @cached_property
    def _rooms(self) -> dict[int, Observed]:
        return self._rest.rooms()

    def _among(
        self, by_series: Mapping[int, T], series: Numbers, read: Callable[[int], Any] | None = None
    ) -> dict[int, T]:
        if not by_series:
            return {}
        if (is_key := self._keys.get(id(by_series))) is None:
            is_key = np.zeros(len(self._changed), np.bool_)
            is_key[np.fromiter(by_series, np.int64)] = True
            self._keys[id(by_series)] = is_key
        own = series[is_key[series]]
        values = map(read or by_series.__getitem__, own.tolist())
        return dict(zip(self._fleet_series[own].tolist(), values, strict=True))

    def _stored_tables(self, series: Numbers) -> tuple[list[StoredTable], memoryview]:
        signals, names = self._signal_of[series], [None, *self._signals]
        tables, out = [], _Output()
        for signal, frozen in self._tables.items():
            if not len(its := series[signals == names.index(signal)]):
                continue
            slots = self._slot_of[its].astype(np.int64)
            slots = slots[self._fleet_slots[self._signals[signal].of][slots].argsort(kind="stable")]
            for name, table in frozen.items():
                rows, count, records, owners = table.take(slots, self._scratch)
                if count or len(records):
                    stored = (
                        out.add(rows, count, table.row_type, table.plan),
                        out.add(pack(SERIES_PLAN, records), len(records), SERIES, SERIES_PLAN),
                        out.add(owners.tobytes(), len(owners), SLOT),
                    )
                    tables.append(StoredTable(signal, name, *stored))
        return tables, memoryview(out.content).toreadonly()


class _Output:
    def __init__(self) -> None:
        self.content = bytearray()

    def add(
        self, data: bytes | memoryview, count: int, dtype: np.dtype[Any], plan: Plan = ()
    ) -> StoredRecords:
        offset = len(self.content)
        self.content += data
        return StoredRecords.of(dtype, offset, count, plan if count else ())
