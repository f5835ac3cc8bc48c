"""Takes each scrape target's `up` to the series whose end it could explain.

Those are the variants that owe a healthy run or are alerts, and the facts that hold an action back. Each
keeps what it has been told, as `Scrapes`. So nothing here is stored.

Invariant: it knows every series that has such a variant. That it may know others changes no result.
"""

from typing import Any

import numpy as np

from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.native.fold import WATCHED_PLACES
from galewatch.native.layouts import OWES, Records
from galewatch.native.succession import FAILED, FAILURES_GRAIN_S, Scrapes, Up, keys_of
from galewatch.native.table import ConditionTable

_COLUMNS = [f"scrapes_{name}" for name in Scrapes._fields]
_KEY = ["scrapes_target", "scrapes_namesakes"]
_WATCH = ["scrapes_target", "scrapes_failed_from", "scrapes_failed_to", "scrapes_namesakes"]
_WANTS_AND_WATCH = ("variant", "flags", *_WATCH)
_ALERT = int(Origin.ALERT)


def _wants_an_up(variant: Any, flags: Any) -> Any:
    """Tells of one row's fields, or of columns, whether the row owes a healthy run or is an alert's."""
    return (flags & OWES != 0) | (origin_of(variant) == _ALERT)


def _are_wanting(rows: Records) -> Records:
    wanting: Records = _wants_an_up(rows["variant"], rows["flags"])
    return wanting


class Exporters:
    def __init__(self) -> None:
        self._series: dict[int, set[int]] = {}
        """By `keys_of` their targets."""
        self._outages: dict[int, dict[int, tuple[float, float]]] = {}
        """By the keys for failures: each series, and between which times a failure is no news to it."""
        self.watched = np.zeros(WATCHED_PLACES, np.int32)
        """How many of those keys have each remainder. The fold passes over the `up` of all others."""

    def watch(self, series: int, target: int, failed_from: float, failed_to: float, namesakes: int) -> None:
        for key in filter(None, keys_of(target, namesakes)):
            self.watched[key % WATCHED_PLACES] += key not in self._series and key not in self._outages
            if not key & FAILED:
                self._series.setdefault(key, set()).add(series)
                continue
            known, until = self._outages.setdefault(key, {}), failed_to + FAILURES_GRAIN_S
            first, last = known.get(series, (failed_from, until))  # Another variant may know less.
            known[series] = max(first, failed_from), min(last, until)

    def take(self, up: Up) -> set[int]:
        """The series that it may bear on. Those that still want an `up` must be watched again."""
        found = set[int]()
        for key in filter(self._series.__contains__, keys := up.keys):
            self.watched[key % WATCHED_PLACES] -= 1
            found |= self._series.pop(key)
        for key in filter(self._outages.__contains__, keys):
            known, ts = self._outages[key], up.ts
            for series in [series for series, (first, last) in known.items() if not first <= ts < last]:
                found.add(series)
                del known[series]
            if not known:
                self.watched[key % WATCHED_PLACES] -= 1
                del self._outages[key]
        return found

    def watch_rows(self, tables: Tables, series: int) -> None:
        """Call it whenever a series may read otherwise."""
        for table in tables.with_scrapes.get(tables.world.signal_of(series), ()):
            if not table.is_calm(slot := tables.slots.item(series)):
                for variant, flags, *scrapes in table.fields_of(slot, _WANTS_AND_WATCH):
                    if _wants_an_up(variant, flags):
                        self.watch(series, *scrapes)

    def watch_all_rows(self, tables: Tables) -> None:
        for signal, _, table in tables:
            if table.has_scrapes:
                rows = table.stirring_rows
                rows = rows[_are_wanting(rows)]
                series = tables.world.series[signal][rows["slot"]].tolist()
                for one, scrapes in zip(series, rows[_WATCH].tolist(), strict=True):
                    self.watch(one, *scrapes)


def tell_rows(table: ConditionTable, slot: int, up: Up, settles_s: float) -> bool:
    """Of one sample of a target's `up`. Returns whether a resolved alert must now wait for another time."""
    has_changed, silence_s = False, table.rule.unknown_after_s
    if not table.has_scrapes or table.is_calm(slot):
        return False
    for row, wants in zip(table.rows_of(slot), _are_wanting(table.copy_rows(np.array([slot]))), strict=True):
        if wants and not up.keys.isdisjoint(keys_of(*(row[name].item() for name in _KEY))):
            old = Scrapes(*(row[name].item() for name in _COLUMNS))
            new = old.with_up(up, row["heard"].item(), settles_s, silence_s)
            for name, field in zip(_COLUMNS, new, strict=True):
                row[name] = field
            if not row["flags"] & OWES:
                ended = row["ended"].item()
                has_changed |= old.away_until(ended, silence_s) != new.away_until(ended, silence_s)
    return has_changed
