"""Packs a table's records to about a seventh of their size, each by itself and without loss.

Most of a row's 64-bit words are blank, or repeat another, or follow two others at an even step. So a *plan*
has a guess for each word, made from words that it has dealt with before. For every eight guesses one byte
says which were wrong, and each of those is followed by a code for the error. A code's lowest set bit gives
its length, of one to eight bytes. Code 0 means that the word is 0. A first byte of 0 is followed by the word.

A plan is stored with what it packed, so a later release may guess otherwise, or have other columns.
`journal/packed-rows.md` compares this with planes of bytes.
"""

from collections.abc import Iterator
from ctypes import c_int64, c_void_p
from functools import lru_cache
from itertools import chain, pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.errors import Malformed
from galewatch.native.layouts import CLEAR, DEPTH, GUESSED, SERIES, STRETCHES, Records, blank_rows
from galewatch.native.library import kernel

Guess = tuple[int, int, int, int, int, int]
"""As in `packing.h`."""
Plan = tuple[Guess, ...]

_SUM, _STAMPS, _ANCHOR, _HIGH_HALF, _DECIMAL = _KINDS = range(5)
"""The word is a + b - c + a constant, or the hashes of two `ts`, or the hash of a sample. Or else it needs no
others: it has a small number in its high half, or it is a number with at most four decimals."""
SPOILT_BYTES = 8
"""Packing may write so far beyond its end."""

_pack = kernel("pack_records", c_void_p, c_void_p, c_int64, c_void_p, brief=True)
_unpack = kernel("unpack_records", c_void_p, c_void_p, c_int64, c_int64, c_void_p)


class _Planner:
    def __init__(self, usual: Records) -> None:
        """A word that is given no guess is taken to be as in this record."""
        self._fields, self._usual = dict(usual.dtype.fields or {}), usual.view(np.uint64).tolist()
        self._guesses: dict[int, Guess] = {}

    def __getitem__(self, column: str) -> list[int]:
        """The places of its words, if the record has it."""
        if column not in self._fields:
            return []
        dtype, offset = self._fields[column][:2]
        return list(range(offset // 8, (offset + dtype.itemsize + 7) // 8))

    def guess(self, place: int, kind: int, *others: int) -> None:
        a, b, c, *_ = *others, *[len(self._usual)] * 3
        self._guesses[place] = place, kind, a, b, c, 0 if others else self._usual[place]

    def like(self, column: str, other: int) -> None:
        self.guess(self[column][0], _SUM, other)

    def in_even_steps(self, places: list[int]) -> None:
        self.guess(places[0], _SUM, len(self._usual))
        self.guess(places[1], _SUM, places[0])
        for first, second, third in zip(places, places[1:], places[2:], strict=False):
            self.guess(third, _SUM, second, second, first)

    def plan(self) -> Plan:
        for place in sorted(set(range(len(self._usual))) - self._guesses.keys()):
            self.guess(place, _SUM)
        return tuple(self._guesses.values())


def _in_groups(places: list[int], size: int) -> Iterator[list[int]]:
    return (places[at : at + size] for at in range(0, len(places), size or 1))


@lru_cache(256)
def plan_for_rows(dtype: np.dtype[Any], samples: int) -> Plan:
    """`samples` make a run."""
    usual = blank_rows(1, dtype)
    usual["flags"] = GUESSED
    row = _Planner(usual)
    ts, sent_ts, values = row["ts"], row["sent_ts"], row["value"]
    row.guess(row["slot"][0], _HIGH_HALF)
    row.in_even_steps(ts[::-1])
    row.in_even_steps([*row["position"][::-1], *row["base_last_position"]])
    for place in values:
        row.guess(place, _DECIMAL)
    for place, dated in zip(sent_ts, ts[-DEPTH:], strict=True):
        row.guess(place, _SUM, dated)
    for place, hashed in zip(row["stamp"], _in_groups(sent_ts, 2), strict=True):
        row.guess(place, _STAMPS, *hashed)
    row.guess(row["anchor"][0], _ANCHOR, sent_ts[-1], values[-1])
    row.like("heard", ts[-1])
    row.like("base_dated", ts[max(0, len(ts) - DEPTH - samples)])
    starts = [(ts[-DEPTH - 1], row["base_last_position"][0])]
    for first, last, position, _ in _in_groups(row["trace"], len(row["trace"]) // STRETCHES):
        row.guess(last, _SUM, starts[-1][0])
        row.guess(first, _SUM, last)
        row.guess(position, _SUM, starts[-1][1])
        starts.append((first, position))
    run_ts, run_position = starts[:2][-1]
    row.like("base_first_position", run_position)
    row.like("base_first_ts", run_ts)
    row.like("born", row["base_first_ts"][0])
    row.like("resumed", row["born"][0])
    for later, place in pairwise([*row["heard"], *row["marks"][-2::-2]]):
        row.guess(place, _SUM, later)
        row.guess(place + 1, _DECIMAL)
    return row.plan()


@lru_cache(256)
def compiled_plan_for_rest(dtype: np.dtype[Any]) -> NDArray[np.uint64]:
    """Returns a `struct plan` for only those words of a row that stand still while it is calm (`calm.h`)."""
    usual = blank_rows(1, dtype)
    usual["flags"], usual["base_leads"] = GUESSED, CLEAR
    row = _Planner(usual)
    laid = "slot", "variant", "anchor", "heard", "base_last_position", "value", "sent_ts", "position", "stamp"
    left_out = {place for column in (*laid, "ts") for place in row[column]}
    first_ts, first_position = row["base_first_ts"][0], row["base_first_position"][0]
    for place in first_ts, first_position:
        row.guess(place, _SUM)
    for column in "base_dated", "born":
        row.like(column, first_ts)
    row.like("resumed", row["born"][0])
    left_out.update(row["trace"][1:2])
    for first, last, position, counts in _in_groups(row["trace"], len(row["trace"]) // STRETCHES):
        row.guess(last, _SUM, first_ts)
        row.guess(first, _SUM, first_ts if last in left_out else last)
        row.guess(position, _SUM, first_position)
        row.guess(counts, _HIGH_HALF)
        first_ts, first_position = first, position
    guesses = [guess for guess in row.plan() if guess[0] not in left_out]
    return np.array([len(guesses), *chain.from_iterable(guesses)], np.uint64)


SERIES_PLAN = _Planner(np.zeros(1, SERIES)).plan()


@lru_cache(256)
def compiled(plan: Plan) -> NDArray[np.uint64]:
    """As a `struct plan`."""
    words = len(plan)
    is_whole = sorted(one[0] for one in plan) == list(range(words))
    if not is_whole or any(one[1] not in _KINDS or min(one) < 0 or max(one[2:5]) > words for one in plan):
        raise Malformed("the plan of some stored records names a word or a kind of guess that there is not")
    return np.array([words, *chain.from_iterable(plan)], np.uint64)


def packed_bytes_max(plan: Plan) -> int:
    """Of one record."""
    return 9 * len(plan) + (len(plan) + 7) // 8


def pack(plan: Plan, records: Records) -> bytes:
    if not len(records):
        return b""
    native, words = compiled(plan), records.view(np.uint64).reshape(len(records), len(plan))
    out = np.empty(len(records) * packed_bytes_max(plan) + SPOILT_BYTES, np.uint8)
    return out[: _pack(native.ctypes.data, words.ctypes.data, len(records), out.ctypes.data)].tobytes()


def unpack(plan: Plan, stored: NDArray[np.uint8], count: int, dtype: np.dtype[Any]) -> Records:
    """Of the first so many records in `stored`."""
    if 8 * len(plan) == dtype.itemsize and 0 <= count <= len(stored):
        native, out = compiled(plan), np.empty(count, dtype)
        if _unpack(native.ctypes.data, stored.ctypes.data, len(stored), count, out.ctypes.data):
            return out
    raise Malformed(f"{count} stored records do not fit their columns, or end too soon")
