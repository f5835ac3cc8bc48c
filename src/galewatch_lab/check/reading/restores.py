"""After a restore: the one history that is left, the log as far as it was kept and all that followed.

A restore may lose the log's end, and then uses its positions and decision numbers again. What had been seen
of that end is taken out of the record. All else is held to every check, before the restore and after it.
"""

import dataclasses
from collections.abc import Iterator

from msgspec.structs import replace

from galewatch_lab.check.record import (
    ActionRead,
    Batch,
    Call,
    DecisionsRead,
    Execute,
    LogRead,
    Observation,
    OperatorRequest,
    Patched,
    Record,
    Restore,
    Settle,
)


def surviving(record: Record) -> Record:
    seen = record.seen
    for restore in sorted(record.all(Restore), key=lambda each: each.time):
        decided = {
            decision.action.id
            for read in seen
            if isinstance(read, DecisionsRead)
            for decision in read.decisions
            if decision.action and decision.position <= restore.decided
        }
        seen = [left for each in seen for left in _left_of(each, restore, decided)]
    return dataclasses.replace(record, seen=seen)


def _left_of(seen: Observation, restore: Restore, decided: set[str]) -> Iterator[Observation]:
    kept, last = restore.kept, restore.decided
    match seen:
        case Batch() | Patched() if seen.scheduled < restore.time:
            lost = any(each.status == 200 and each.first > kept for each in seen.answers)
            yield from [seen] * (not lost)
        case Execute() | Settle() if seen.time < restore.time:
            yield from [seen] * (seen.id in decided)
        case Call() if seen.invoked < restore.time:
            match seen:
                case LogRead() if seen.count and seen.start + seen.count - 1 <= kept:
                    yield replace(seen, limit=seen.count)
                case DecisionsRead() if decisions := [d for d in seen.decisions if d.position <= last]:
                    yield replace(seen, limit=len(decisions), decisions=decisions)
                case ActionRead(view=view) if view and 0 < (view.finished_position or 0) <= last:
                    yield seen
                case OperatorRequest(decision=decision) if not decision or decision.position <= last:
                    yield seen
        case _:
            yield seen
