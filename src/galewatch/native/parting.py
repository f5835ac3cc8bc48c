"""What becomes of a subject's rows when it leaves the inventory. `pasts.c` has the kernels."""

import ctypes
from collections.abc import Sequence
from ctypes import c_char_p, c_double, c_int64, c_void_p
from functools import partial

from galewatch.errors import Malformed
from galewatch.native.library import kernel
from galewatch.native.packing import SERIES_PLAN, compiled, plan_for_rows
from galewatch.native.table import ConditionTable
from galewatch.native.writer import Writer

_pack = kernel("pack_parting", c_void_p, c_void_p, c_int64, c_int64, brief=True)
_read = kernel("read_parting", c_void_p, c_void_p, c_int64, c_char_p, c_int64, brief=True)
_forget = kernel("forget_in_tables", c_void_p, c_int64, brief=True)


def _pointers(addresses: Sequence[int]) -> ctypes.Array[c_void_p]:
    """Returns an array of them that ends with a null."""
    return (c_void_p * (len(addresses) + 1))(*addresses)


class SubjectTables:
    """All the tables of one sort of subject."""

    def __init__(self, tables: Sequence[ConditionTable]) -> None:
        self._tables = tables
        self.forget = partial(_forget, _pointers([table.address for table in tables]))
        """Drops the rows and the records of one slot."""


class Findings(ctypes.Structure):
    """A `struct parting`. Its last four fields say what the newest packing found."""

    _fields_ = (
        *((name, c_void_p) for name in ("tables", "plans", "record_plan")),
        *((name, c_int64) for name in ("count", "kept", "judged")),
        ("first_ts", c_double),
        *((name, c_int64) for name in ("by_host", "has_labels", "is_calm")),
    )


class Parting:
    """Packs an instance's rows with the seals' packer, and reads them again under the same rules."""

    def __init__(
        self, judged: list[ConditionTable], signs: list[ConditionTable], every: list[ConditionTable]
    ) -> None:
        """The tables of `judged` and `signs` are packed. `every` has all tables of instances."""
        kept = judged + signs
        self._tables = kept + [table for table in every if table not in kept]
        self._plans = [compiled(plan_for_rows(table.row_type, table.rule.samples)) for table in kept]
        self._plans.append(compiled(SERIES_PLAN))
        *plans, record_plan = (plan.ctypes.data for plan in self._plans)
        self._pointers = _pointers([table.address for table in self._tables]), _pointers(plans)
        counts = len(self._tables), len(kept), len(judged)
        self.found = Findings(*map(ctypes.addressof, self._pointers), record_plan, *counts)
        self._address = ctypes.addressof(self.found)
        self._written = Writer(self._address).written
        self.pack = partial(self._written, _pack)
        """Returns one slot's rows, packed, and sets `found`."""

    def read(self, packed: bytes) -> bytes:
        """Returns MessagePack. For each packed table it has the traces, and `ConditionTable.parted_rows`."""
        if not (written := self._written(_read, packed, len(packed))):
            raise Malformed("the stored rows of an instance that left do not fit the policy's tables")
        return written
