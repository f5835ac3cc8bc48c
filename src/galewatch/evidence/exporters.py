"""Takes each scrape target's `up` to the series whose end it could explain.

Those are the variants that owe a healthy run or are alerts, and the facts that hold an action back. Each
keeps what it has been told, as `Scrapes`. So nothing here is stored.

Invariant: it knows every series that has such a variant. That it may know others changes no result.
"""

import numpy as np

from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.frames.variants import Origin, origin_of
from galewatch.native.fold import WATCHED_PLACES
from galewatch.native.layouts import OWES, Records
from galewatch.native.succession import Scrapes, Up, keys_of
from galewatch.native.table import Table

_COLUMNS = [f"scrapes_{name}" for name in Scrapes._fields]
_KEY = ["scrapes_target", "scrapes_namesakes"]


def _are_wanting(rows: Records) -> Records:
    wanting: Records = (rows["flags"] & OWES != 0) | (origin_of(rows["variant"]) == Origin.ALERT)
    return wanting


class Exporters:
    def __init__(self) -> None:
        self._series: dict[int, set[int]] = {}
        """By `keys_of` their targets."""
        self.watched = np.zeros(WATCHED_PLACES, np.int32)
        """How many of those keys have each remainder. The fold passes over the `up` of all others."""

    def watch(self, target: int, namesakes: int, series: int) -> None:
        for key in filter(None, keys_of(target, namesakes)):
            self.watched[key % WATCHED_PLACES] += key not in self._series
            self._series.setdefault(key, set()).add(series)

    def take(self, up: Up) -> set[int]:
        """The series that it may bear on. Those that still want an `up` must be watched again."""
        found = set[int]()
        for key in filter(self._series.__contains__, up.keys):
            self.watched[key % WATCHED_PLACES] -= 1
            found |= self._series.pop(key)
        return found

    def watch_rows(self, tables: Tables, series: int) -> None:
        """Call it whenever a series may read otherwise."""
        slot = tables.slots.item(series)
        for table in tables.of_series(series).values():
            if table.has_scrapes and not table.is_calm(slot):
                rows = table.copy_rows(np.array([slot]))
                for target, namesakes in rows[_are_wanting(rows)][_KEY].tolist():
                    self.watch(target, namesakes, series)

    def watch_all_rows(self, tables: Tables) -> None:
        for signal, _, table in tables:
            if table.has_scrapes:
                rows = table.rows[: table.native.used]
                rows = rows[_are_wanting(rows)]
                series = tables.world.series[signal][rows["slot"]].tolist()
                for (target, namesakes), one in zip(rows[_KEY].tolist(), series, strict=True):
                    self.watch(target, namesakes, one)


def tell_rows(table: Table, slot: int, up: Up, settles_s: float) -> bool:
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
