"""The table of one condition, with the changes that Python makes to it. `fold.py` files its samples."""

from array import array
from collections.abc import Iterator
from ctypes import c_double, c_int64, c_void_p

import numpy as np

from galewatch.errors import Malformed
from galewatch.native.layouts import OWES, SERIES, Records, converted
from galewatch.native.library import Floats, Integers, address
from galewatch.native.table_layout import of_slots, of_table
from galewatch.native.table_memory import SLOTS_PER_BLOCK
from galewatch.native.table_reader import TableReader

_unjudge_alerts = of_table("unjudge_alerts", c_void_p, c_int64, c_double, c_int64, c_void_p)
_end_unanswered = of_table("end_unanswered", c_void_p, c_int64, c_double, c_double, c_int64, c_void_p)
_take_silence = of_table("take_silence", c_void_p, c_double, c_int64, c_void_p)
_stand_in = of_table("stand_in", c_int64, c_int64, c_int64, c_double, c_int64)
_refresh = of_slots("refresh", c_int64, c_void_p)
_add_reset = of_slots("add_reset", c_double, c_int64, c_int64, c_int64, c_void_p)
_drop_reset = of_slots("drop_reset", c_double, c_int64, c_int64, c_void_p)
_load_rows = of_table("load_rows", c_void_p, c_int64)
_forget = of_slots("forget")


class ConditionTable(TableReader):
    # Each of these returns the slots whose readings may have changed, if it returns any.

    def unjudge_alerts(self, slots: Integers, time: float, position: int) -> Integers:
        """Gives these slots' alerts a notification with no value. The result lasts until the next call."""
        self.announce()
        given = address(slots, np.int64, len(slots)), len(slots)
        return self.changed[: _unjudge_alerts(self.address, *given, time, position, self._changed_at)]

    def end_unanswered(self, slots: Integers, ts: float, time: float, position: int) -> Integers:
        """Ends these slots' rows that have no sample of a query's answer. The result lasts likewise."""
        self.announce()
        given = address(slots, np.int64, len(slots)), len(slots)
        return self.changed[: _end_unanswered(self.address, *given, ts, time, position, self._changed_at)]

    def take_silence(self, since: Floats, time: float, position: int) -> Integers:
        """Makes each row fire that has had no value since its slot's time. The result lasts likewise."""
        self.announce()
        given = address(since, np.float64, len(self.first))
        return self.changed[: _take_silence(self.address, given, time, position, self._changed_at)]

    def set_debt(self, row: np.void, owes: bool) -> None:
        """Of one of `rows_of`. Whatever this says, a row owes while it fires, and not while it is clear."""
        if owes != bool(row["flags"] & OWES):
            row["flags"] ^= OWES
            self.owing[row["slot"]] = self.owing.item(row["slot"]) + (1 if owes else -1)

    def refresh(self, slots: Integers, position: int) -> Integers:
        self.announce(slots)
        return self._column(_refresh, slots, np.int64, position)

    def add_reset(
        self, slots: list[int], moment: tuple[float, int], spares: bool, position: int
    ) -> list[int]:
        self.announce(slots)
        listed, out = self._listed(slots), array("q", slots)
        count = _add_reset(self.address, listed, len(slots), *moment, spares, position, out.buffer_info()[0])
        return out[:count].tolist()

    def drop_reset(self, slots: list[int], moment: tuple[float, int], position: int) -> list[int]:
        self.announce(slots)
        listed, out = self._listed(slots), array("q", slots)
        count = _drop_reset(self.address, listed, len(slots), *moment, position, out.buffer_info()[0])
        return out[:count].tolist()

    def stand_in(self, left: int, joined: int, variant: int, time: float, position: int) -> bool:
        self.announce([joined])
        self.make_room()
        return bool(
            _stand_in(self.address, self._checked(left), self._checked(joined), variant, time, position)
        )

    def forget(self, slots: list[int]) -> None:
        _forget(self.address, self._listed(slots), len(slots))

    # Rows and hints

    def all_rows(self) -> Records:
        """Expands every calm row, and returns a view through which all rows can be changed."""
        self.announce()
        self._expand_all()
        return self.stirring_rows

    def rows_of(self, slot: int) -> Iterator[np.void]:
        """Views, through which a row can be changed. `refresh` must follow."""
        self.announce([slot])
        number = self.first_full_row(slot)
        while number:
            yield (row := self.rows[number])
            number = row["next"]

    def set_hint_run(self, run: int) -> None:
        """A shorter run towards firing gives no hint. Every slot that this may bear on is hinted at."""
        slots = np.union1d(self.take_hints(), self.unwell())
        self._hints[: len(slots)], self._hinted[slots] = slots, 1
        self.native.hint_run, self.native.hint_count = run, len(slots)

    def take_hints(self) -> Integers:
        slots = self._hints[: self.native.hint_count].astype(np.int64)
        self._hinted[slots], self.native.hint_count = 0, 0
        return slots

    # Loading

    def reload(self, rows: Records) -> None:
        """Replaces its rows. Each series that has some must keep some."""
        self.announce()
        native = self.native
        native.used = native.calm_rows.used = native.chunks.used = 1
        native.free = native.calm_rows.free = native.chunks.free = 0
        native.held = native.calm_rows.held = native.chunks.held = native.further = native.last_found = 0
        self.first[:] = self.firing[:] = self.owing[:] = 0
        self.load(rows, remembered := self.remembered(), self.records(remembered))

    def load(self, rows: Records, slots: Integers, series: Records) -> None:
        """Fills some empty slots with rows, which are in order of slot, and gives some their records."""
        rows = np.ascontiguousarray(converted(rows, self.row_type))
        self.announce(rows["slot"])
        if (used := self.native.held + 1 + len(rows)) > self.native.capacity:
            self._hold(2 * max(used, len(self.first)))
        is_beyond = len(slots) and slots.max() >= len(self.first)
        if is_beyond or not _load_rows(self.address, rows.ctypes.data, len(rows)):
            raise Malformed("a stored table's rows are out of order, repeated, or beyond the catalog")
        if len(slots):
            self.set_records(slots, converted(series, SERIES))
            self._due[slots] = self._blocks_due[slots // SLOTS_PER_BLOCK] = 0
