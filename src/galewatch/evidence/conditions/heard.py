"""When each sample signal last arrived, for a person who asks. It is read off the tables, which are in every
seal, so nothing is kept for it and no event pays for it."""

from collections.abc import Iterable, Mapping

from galewatch.evidence.conditions.tables import METER, Tables
from galewatch.native.table import ConditionTable

LastHeard = dict[str, float | None]
"""By signal: the newest `ts` of a value or an alert about a subject in the inventory, or None."""


def last_heard(tables: Tables) -> LastHeard:
    """A counter has arrived as soon as its meter has a sample, though its rate takes a whole window."""
    return {
        signal: max(_newest(tables.any_of(signal)), _newest(its[METER]) if METER in its else 0) or None
        for signal, its in tables.by_signal.items()
    }


def merged(by_shard: Iterable[Mapping[str, float | None]]) -> LastHeard:
    newest: LastHeard = {}
    for heard in by_shard:
        for signal, ts in heard.items():
            newest[signal] = max(newest.get(signal) or 0, ts or 0) or None
    return newest


def _newest(table: ConditionTable) -> float:
    """A series' record remembers the rows that have been dropped for their silence."""
    full_rows, records = table.stirring_rows["heard"], table.records(table.remembered())["heard"]
    return float(max(dates.max(initial=0) for dates in (full_rows, records, table.sampled(table.occupied()))))
