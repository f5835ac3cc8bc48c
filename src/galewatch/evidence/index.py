"""From events, which name their series, to `Rows`, which number them."""

from collections.abc import Sequence

import numpy as np

from galewatch.evidence.columns import Floats, Integers
from galewatch.evidence.event import EXACT_BELOW, Event
from galewatch.evidence.frame import Detail, Rows
from galewatch.evidence.table import HashTable
from galewatch.policy.catalog import STRAY, Catalog, Key


class SeriesIndex:
    """Finds series by a 64-bit hash of their names, a whole batch at a time.

    The hash is the interpreter's, keyed afresh in each process, and never stored. Known series are checked
    to be distinct. An unknown name is taken for a known one with a chance of 1 in 10^13.
    """

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog
        self._table = HashTable(np.fromiter(map(hash, catalog.keys()), np.int64, catalog.size - 1))
        self._subjects = {block.signal: block.of for block in catalog.blocks}

    def find(self, keys: Sequence[Key]) -> Integers:
        return self._find_hashes([hash(key) for key in keys])

    def _find_hashes(self, hashes: list[int]) -> Integers:
        return self._table.find(np.fromiter(hashes, np.int64, len(hashes)))

    def rows(self, events: list[Event], source: str | None = None) -> Rows:
        series = self._find_hashes([hash((e.signal, e.service, e.host, e.tenant)) for e in events])
        ts = np.fromiter([event.ts for event in events], np.float64, len(events))
        value = _doubles([event.value for event in events])
        details = {
            row: Detail(row, event.text, event.labels)
            for row, event in enumerate(events)
            if event.text is not None or event.labels is not None
        }
        odd = ((series == STRAY) | (np.abs(value) >= EXACT_BELOW)).nonzero()[0].tolist()
        for row in odd:
            e = events[row]
            integer = str(e.value) if isinstance(e.value, int) and abs(e.value) >= EXACT_BELOW else None
            details[row] = Detail(row, e.text, e.labels, (e.signal, e.service, e.host, e.tenant), integer)
        if odd:
            series[odd] = self.find([self._needed_names(events[row]) for row in odd])
        return Rows(series, ts, value, list(details.values()), self.catalog.version, source)

    def _needed_names(self, event: Event) -> Key:
        """An event may name more than its signal needs, such as the tenant of a service."""
        of = self._subjects.get(event.signal)
        return (
            event.signal,
            event.service if of in ("service", "instance") else None,
            event.host if of in ("host", "instance") else None,
            event.tenant if of == "tenant" else None,
        )


def _doubles(values: list[int | float | None]) -> Floats:
    try:
        return np.array(values, np.float64)
    except OverflowError:
        return np.array([v if v is None else min(max(v, -1e308), 1e308) for v in values], np.float64)
