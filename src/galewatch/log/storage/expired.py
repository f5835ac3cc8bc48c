"""What one disk knows of expiry: how far its segments may be gone on purpose.

A restarted member's ledger is that of its last snapshot, which may be from before a deletion. So the horizon
has a file of its own, which is on disk before anything is deleted, and after the entry that allowed it.
"""

import contextlib
from collections.abc import Iterable

import msgspec

from galewatch.errors import Malformed
from galewatch.log import records
from galewatch.log.entries import Horizon
from galewatch.log.segment import Segment

EXPIRED = "expired"
_HORIZON = msgspec.msgpack.Decoder(Horizon)


def horizon_in(content: bytes) -> Horizon:
    """A damaged file says that nothing has expired. The log then says it again."""
    with contextlib.suppress(Malformed):
        return records.decode(_HORIZON, content)[0]
    return Horizon()


def expired_among(names: Iterable[str], through: int) -> list[Segment]:
    """The segments and markers up to that index, oldest first. Names sort by index, so few are parsed."""
    first_kept = f"{through + 1:016}"
    named = map(Segment.named, sorted(name for name in names if name < first_kept))
    return [one for one in named if one and one.last_index <= through]
