"""Where a round ends. Gates decide, mark and seal only there, so the log alone says when that is.

Events and routine records leave a round open, and the leader ends it with a tick. Any other record is an
order. It ends its own round, because a log on full disks takes a stop and no tick.
"""

from collections.abc import Iterable

from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.orders import record_type

ROUTINE_TYPES = frozenset({b"report", b"join", b"claim", b"result", b"steps", b"change", b"paged"})
_ALWAYS_ROUTINE = Kind.EVENTS, Kind.RECORDS

Span = tuple[int, int]
"""The indexes after the first, up to and including the second."""
UNREAD = 1 << 62
"""Past every index. A span that ends beyond it is not about rounds: see `Attested.to_log`."""
WHOLE_LOG = 0, UNREAD - 1


def is_routine(kind: Kind, payload: bytes) -> bool:
    """Whether an entry of this kind and payload can wait for a tick."""
    return kind in _ALWAYS_ROUTINE or (kind == Kind.RECORD and record_type(payload) in ROUTINE_TYPES)


def ends_round(entry: Entry, stepwise: Iterable[Span] = ()) -> bool:
    """An entry with no position, such as a mark or a repeated batch, neither ends a round nor opens one.

    Within a `stepwise` span every record ends a round.
    """
    if entry.count > 0 and not is_routine(entry.kind, entry.payload):
        return True
    for after, last in stepwise:
        if after < entry.index <= last < UNREAD:
            return entry.holds_record
    return False
