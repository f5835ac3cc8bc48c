"""Questions about the whole fleet's silence. None takes a step of Python for a healthy series."""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.conditions.conditions import FIRING, reading_of
from galewatch.evidence.conditions.tables import Tables
from galewatch.native.layouts import BEHIND, CLEAR, DEPTH, FIRES, LOST_ITS_PACE
from galewatch.native.library import Integers
from galewatch.native.table import ConditionTable
from galewatch.native.table_reader import NEVER_HEARD, ONCE_HEARD, STILL_HEARD
from galewatch.policy.catalog import lengthened
from galewatch.policy.sites.names import UNNAMED, entry_at

STRANGERS_MIN = 6
"""So many bad samples, each of a variant not seen before or again, show a label that never repeats."""
STRANGERS_FOR_S = 30.0
"""They must also go on for this long, since one scrape may well bring many new variants."""
BEHIND_PAGE_S = 60.0
UNHEARD_PAGE_S = 86400.0
LONG_AGO = 1.0


def hosts_heard(tables: Tables, time: float) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """By slot: whether some series of the host or of its instances is reporting, and whether some once did
    and all have ended. Alerts do not count."""
    marks = tables.hear_hosts(LONG_AGO, time)
    return marks == STILL_HEARD, marks == ONCE_HEARD


def silent_series(tables: Tables, time: float) -> dict[str, tuple[int, int]]:
    """By `entry_at` of each signal that a condition reads, and each site: how many series are silent, and how
    many have ever reported. Alerts do not count. A named site from which none has reported is left out."""
    sites, counts = tables.world.topology.sites, {}
    for signal, silent, heard in silent_slots(tables, time):
        if not sites.has_named:
            counts[signal] = len(silent), len(heard)
            continue
        of, size = tables.world.policy.signals[signal].of, len(tables.any_of(signal).first)
        by_slot = lengthened(sites.by_slot(of), size, 0)
        silent_at, heard_at = (
            np.bincount(by_slot.take(slots), minlength=len(sites.names)).tolist() for slots in (silent, heard)
        )
        for site, silent_count, heard_count in zip(sites.names, silent_at, heard_at, strict=True):
            if heard_count or site == UNNAMED:
                counts[entry_at(signal, site)] = silent_count, heard_count
    return counts


def silent_slots(tables: Tables, time: float) -> Iterator[tuple[str, Integers, Integers]]:
    """Yields each signal that a condition reads, its silent slots, and the slots that have ever reported."""
    policy = tables.world.policy
    for signal in dict.fromkeys(condition.signal for condition in policy.conditions.values()):
        table = tables.any_of(signal)
        marks = table.hearing(slots := table.occupied(), time)
        yield signal, slots[marks == ONCE_HEARD], slots if marks.all() else slots[marks != NEVER_HEARD]


def lost_firing(tables: Tables, time: float) -> list[int]:
    series = tables.world.series
    return sorted({one for signal, _, table in tables for one in series[signal][table.lost(time)].tolist()})


def behind(tables: Tables, time: float) -> list[int]:
    """The series that have long been kept from firing or clearing, because their senders are catching up."""
    series, for_s = tables.world.series, min(BEHIND_PAGE_S, tables.world.policy.unknown_after_s / 2)
    slots = ((signal, _held_back(table, time, for_s)) for signal, _, table in tables)
    return sorted({number for signal, found in slots for number in series[signal][found].tolist()})


def _held_back(table: ConditionTable, time: float, for_s: float) -> list[int]:
    """A wait that only a timelier sample can end may hold an undo back for good, so any such row counts."""
    rows = table.stirring_rows
    if table.rule.silent_for_s:  # A stale heartbeat is filed at the threshold. See `arrivals.py`.
        rows = rows[rows["flags"] & FIRES != 0]
        return sorted(rows["slot"][(rows["value"] == table.rule.fires).all(axis=1)].tolist())
    rows = rows[rows["base_behind_until"] > 0]
    until, fall, fires = rows["base_behind_until"], rows["base_fall"], rows["flags"] & FIRES != 0
    is_held = (fires | (fall == LOST_ITS_PACE)) & (time <= rows["heard"] + table.rule.unknown_after_s)
    is_held &= (rows["flags"] & BEHIND != 0) | (rows["state"] != CLEAR)
    is_held &= ((fall >= LOST_ITS_PACE) | (time <= until)) & (
        time > until - rows["base_behind_for_s"] + for_s
    )
    slots = np.unique(rows["slot"][is_held]).tolist()
    return [slot for slot in slots if reading_of(table.read(slot, time)).state is not FIRING]


def unheard(tables: Tables, time: float) -> list[int]:
    """The heartbeats that are overdue, and were last heard before an edit changed what they are. Such a
    subject has no row to fire in, since it may have been left out on purpose."""
    found = set[int]()
    for condition, table in tables.of_silence.items():
        due = time - table.rule.silent_for_s
        slots = table.recorded_at_least("heard", due - UNHEARD_PAGE_S)
        slots = slots[(table.first[slots] == 0) & (table.recorded("heard", slots) < due)]
        found.update(tables.world.series[tables.world.policy.conditions[condition].signal][slots].tolist())
    return sorted(found)


def _has_cut_runs_short(table: ConditionTable, slot: int, silent_before: float) -> bool:
    """Whether three variants in turn have had only bad samples, and too few for a run. Each began after the
    one before had stopped, and the first has fallen silent. One change of a label would leave only two."""
    rows, rule = table.copy_rows(np.array([slot])), table.rule_at(slot)
    is_bad_or_empty = (rows["value"] * rule.fires_sign > rule.fires) | (rows["ts"][:, -DEPTH:] == -math.inf)
    rows = rows[is_bad_or_empty.all(axis=1) & (rows["run"] > 0)]
    first_ended = rows["heard"].min(initial=math.inf)
    second_ended = rows["heard"][rows["born"] > first_ended].min(initial=math.inf)
    return bool(first_ended < silent_before and (rows["born"] > second_ended).any())


def crowded(tables: Tables, time: float) -> list[int]:
    unknown_after_s, found = tables.world.policy.unknown_after_s, set[int]()
    for signal, _, table in tables:
        if table.is_unused:
            continue
        for slot in table.recorded_at_least("strangers_to", time - unknown_after_s).tolist():
            if not table.firing.item(slot) and _has_cut_runs_short(table, slot, time - unknown_after_s):
                found.add(tables.world.series[signal].item(slot))
        slots = table.recorded_at_least("strangers", STRANGERS_MIN)
        full = table.recorded_at_least("overflowed", time - unknown_after_s)
        if not len(slots) and not len(full):
            continue
        first, last = (table.recorded(name, slots) for name in ("strangers_from", "strangers_to"))
        # One doubtful step of a counter is over after a window.
        lasting_s = min(
            STRANGERS_FOR_S, unknown_after_s / 2, table.rule.window_s if table.rule.meter else math.inf
        )
        is_lasting = (last - first >= lasting_s) & (time <= last + unknown_after_s)
        found.update(tables.world.series[signal][slots[is_lasting]].tolist())
        if table.rule.meter:  # It cannot tell which of the counters that find no room are bad.
            found.update(tables.world.series[signal][full].tolist())
        for slot in full[table.firing[full] != 0].tolist():
            if reading_of(table.read(slot, time)).state is not FIRING:  # It has too many pods to count.
                found.add(tables.world.series[signal].item(slot))
    return sorted(found)
