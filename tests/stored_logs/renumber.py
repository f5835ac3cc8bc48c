"""Keeps a stored log true to its story when a change of rule gives its actions other numbers.

Executors and people name an action by its id, which ends in its decision's number. Unless those ids follow
the new numbers, the log's claims and results are about other actions, and it no longer tests what it did.
"""

import re
from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from galewatch.gate import records
from galewatch.log.entries import Entry, Kind

_ACTION = re.compile(r'\d+ decision \d+ act (\S+ \S+) .*?action=\{"id":"([^"]+)"')


class Renumbering:
    """Pairs the actions of a stored transcript with those of a replay, by kind, target and order."""

    def __init__(self, stored: Iterable[str]) -> None:
        self._stored_ids = defaultdict(list)
        for need, action in _actions_in(stored):
            self._stored_ids[need].append(action)
        self._new_ids: dict[str, str] = {}

    def follow(self, replayed: list[str]) -> None:
        """Takes the replay's next lines."""
        for need, action in _actions_in(replayed):
            if (stored_ids := self._stored_ids[need]) and (stored := stored_ids.pop(0)) != action:
                self._new_ids[stored] = action

    def rewrite(self, entry: Entry) -> Entry:
        if not (self._new_ids and entry.kind is Kind.RECORD and entry.payload):
            return entry
        record = records.unpack_record(entry.payload)
        renamed = self._renamed(record)
        return entry if renamed == record else replace(entry, payload=records.pack_record(renamed))

    def _renamed(self, record):
        if isinstance(record, records.Steps):
            return replace(record, steps=[self._renamed(step) for step in record.steps])
        new_id = self._new_ids.get(getattr(record, "action", ""))
        return replace(record, action=new_id) if new_id else record


def _actions_in(lines: Iterable[str]) -> list[tuple[str, str]]:
    return [(found[1], found[2]) for found in map(_ACTION.match, lines) if found]
