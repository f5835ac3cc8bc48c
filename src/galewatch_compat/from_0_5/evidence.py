"""Brings the evidence of a 0.5.0 checkpoint to today's layout, as plain MessagePack data.

0.5.0 kept a row of samples for each variant, and apart from it a *track* with a pair of machines for each
condition that was not plainly clear. Today each condition has rows of its own, which hold both.
"""

import math
from typing import Any, NamedTuple

import msgspec
import numpy as np

from galewatch.evidence.conditions.heirs import condition_of
from galewatch.evidence.conditions.tables import SLOT, StoredRecords, StoredTable, conditions_by_signal
from galewatch.native import layouts
from galewatch.native.layouts import DEPTH, FIRES, GUESSED, NEITHER, SERIES, Records
from galewatch.policy.world import World

Plain = dict[str, Any]

_OLD_ROW = np.dtype(
    [
        ("heard", "<f8"),
        ("variant", "<i8"),
        ("ts", "<f8", DEPTH),
        ("value", "<f8", DEPTH),
        ("stamp", "<u4", DEPTH),
    ]
)
_STATES = {"clear": layouts.CLEAR, "firing": layouts.FIRING, "unknown": layouts.UNKNOWN, None: NEITHER}
_EARLIER = 4


class _OldMachine(NamedTuple):
    state: str
    proof: tuple[int, int]
    dated: float
    fired: tuple[float, float]
    reset: tuple[float, int]
    last_ts: float
    owed: int
    leads: str | None
    times: list[float]
    first_ts: float
    positions: tuple[int, int]
    longest_gap_s: float
    pair_interval_s: float
    gaps_s: list[float]


def observed_from_0_5_0(old: Plain, world: World) -> Plain:
    owners, rows = np.frombuffer(old["owners"], "<u4").astype(np.int64), np.frombuffer(old["rows"], _OLD_ROW)
    marks = np.frombuffer(old["marks"], "<i8").reshape(-1, 3)
    recovered, slot_of = np.zeros(world.catalog.size, np.int64), np.full(world.catalog.size, -1)
    recovered[marks[:, 0]] = marks[:, 2]
    tables, parts, size = [], list[bytes](), 0
    for signal, names in conditions_by_signal(world.policy).items():
        series = world.series[signal]
        slot_of.fill(-1)
        slot_of[series] = np.arange(len(series))
        chosen = np.flatnonzero(slot_of[owners] >= 0)
        chosen = chosen[np.argsort(slot_of[owners[chosen]], kind="stable")]
        for name in (name for name in names if name == condition_of(name)):
            new, records = _rows(rows[chosen], slot_of[owners[chosen]]), np.zeros(len(series), SERIES)
            new["since"] = new["began"] = recovered[owners[chosen]]
            for at in np.flatnonzero(np.isin(owners[chosen], list(old["tracks"]))).tolist():
                for variant, cells, positions, quiet, deferred in old["tracks"][owners.item(chosen[at])]:
                    if variant == new["variant"][at] and name in cells:
                        is_loud = not deferred and quiet[0] > quiet[1]
                        _take_cell(new[at], records[new["slot"][at]], cells[name], positions, is_loud)
            slots = np.flatnonzero(records["reset_position"])
            places = []
            for part in new, records[slots], slots.astype("<i8").view(SLOT):
                places.append(StoredRecords.of(part.dtype, size, len(part)))
                parts.append(part.tobytes())
                size += part.nbytes
            tables.append(StoredTable(signal, name, *places))
    return {
        "tables": msgspec.to_builtins(tables),
        "records": b"".join(parts),
        "facts": {series: [fact] for series, fact in old["facts"].items()},
        "notices": old["notices"],
        "awaited": old["awaited"],
        "changes": np.ascontiguousarray(marks[marks[:, 1] != 0, :2]).tobytes(),
        "time": 0.0,
    }


def _rows(old: Records, slots: Records) -> Records:
    """Clear ones, with these samples."""
    new = layouts.converted(old, layouts.row_type(_EARLIER))
    new["slot"], new["flags"] = slots, GUESSED
    new["born"] = np.where(old["ts"] > -math.inf, old["ts"], old["heard"][:, None]).min(axis=1)
    return new


def _take_cell(row: np.void, series: np.void, cell: list[Any], positions: list[int], is_loud: bool) -> None:
    """`base` had taken the samples that left the buffer only if the row was loud. Otherwise no run was under
    way, and the buffer leads from the present state to itself."""
    base, now = _OldMachine(*cell[0]), _OldMachine(*cell[1])
    row["state"], row["since"], row["began"] = _STATES[now.state], cell[2], cell[3]
    row["flags"] |= FIRES * (now.state == "firing")
    if now.leads not in (None, now.state):
        row["toward"], row["run"] = _STATES[now.leads], len(now.times)
    machine = base if is_loud else now
    row["base_state"], row["base_dated"], row["base_stands_in"] = (
        _STATES[machine.state],
        machine.dated,
        machine.owed,
    )
    row["base_fired_ts"], row["base_cleared_ts"] = machine.fired
    row["born"] = min(row["born"], machine.fired[0])
    row["base_proof_first"], row["base_proof_last"] = machine.proof
    if is_loud:
        row["position"] = positions
        row["base_leads"], row["base_count"], row["base_first_ts"] = (
            _STATES[base.leads],
            len(base.times),
            base.first_ts,
        )
        row["base_first_position"], row["base_last_position"] = base.positions
        row["base_longest_gap_s"] = base.longest_gap_s
        row["ts"][:_EARLIER] = (base.last_ts - np.cumsum([0, *reversed(base.gaps_s)]))[::-1]
    if now.reset[1]:
        series["reset_ts"], series["reset_position"] = now.reset
        # A machine that became unknown after the deploy must not be cleared by it.
        is_owed = base.reset != now.reset if is_loud else now.state == "clear"
        row["base_resets_owed"] = is_owed
