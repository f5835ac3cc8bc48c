"""A *hole* in a service's timeline says that an unknown version ran there. No rollback crosses one.

A hole stands for a deploy notice that named no version, that had no time, or that the gate could not keep.
The ledger keeps the holes, and the timeline gets an entry of the version `UNKNOWN` for each that is still
open. So a hole resets no condition, and leaves nothing behind if it is closed.
"""

from collections.abc import Iterable, Sequence

import msgspec
from msgspec.structs import replace

from galewatch.evidence.deploys.releases import INVENTORY_LAG_S_MAX, UNKNOWN, DeployNotice, History
from galewatch.evidence.deploys.traces import LATE_S

HOLES_MAX = 16


class Hole(msgspec.Struct, frozen=True, array_like=True, gc=False):
    ts: float
    position: int
    sent_ts: float | None = None
    """The date that its notice gave. None for no date or several notices, and then nothing can close it."""
    is_undated: bool = False
    """Its notice had no time. It may be a copy, or tell of a deploy at any time before it arrived."""
    named: tuple[str, ...] = ()
    """The version that such a notice named. A hole that stands for several notices has the last few."""
    short_name: str = ""
    """Its notice named the service only by this, before the service joined, so it may be a namesake's."""

    @property
    def entry(self) -> DeployNotice:
        notice = DeployNotice(UNKNOWN, self.ts, self.position, is_unnamed=True, short_name=self.short_name)
        return replace(notice, is_undated=self.is_undated, named=self.named)


def with_hole(holes: tuple[Hole, ...], new: Hole) -> tuple[Hole, ...]:
    """In order of `ts`. Past the bound a later hole takes an earlier one's place, and bars what that did."""
    if new.sent_ts is not None and any(one.sent_ts == new.sent_ts for one in holes):
        return holes
    found = sorted([*holes, new], key=lambda one: one.ts)
    if len(found) > HOLES_MAX:
        first, second = found[1:3]
        named = tuple(dict.fromkeys(first.named + second.named))[-HOLES_MAX:]
        found[1:3] = [Hole(second.ts, second.position, None, first.is_undated or second.is_undated, named)]
    return tuple(found)


def still_open(holes: tuple[Hole, ...], history: History) -> tuple[Hole, ...]:
    """A notice that is sent again with its version has the same `ts`, and closes its hole for good."""
    if not holes:
        return holes
    named = {one.sent_ts for one in history} - {None}
    return tuple(one for one in holes if one.sent_ts not in named and one.ts > history[0].ts)


def placed(
    notices: Sequence[DeployNotice], holes: Iterable[Hole], earlier: dict[int, DeployNotice]
) -> list[DeployNotice]:
    """A timeline that has no holes, with these. `earlier` has the entries that it had before, by position.

    A new version that only the inventory names, next to a hole, is what that notice left out. It fills the
    hole only for as long as no other notice explains it, so the ledger keeps the hole.
    """
    found = list(notices)
    for hole in holes:
        if not (place := sum((one.ts, one.position) <= (hole.ts, hole.position) for one in found)):
            continue
        near = [at for at in (place - 1, place) if _may_fill(found, at, hole)]
        if near:
            at = min(near, key=lambda at: abs(found[at].ts - hole.ts))
            found[at] = replace(found[at], ts=min(found[at].ts, hole.ts), is_unnamed=True)
        else:
            entry = earlier.get(hole.position, hole.entry)
            found.insert(place, replace(entry, is_undated=hole.is_undated, named=hole.named))
    return found


def _may_fill(notices: Sequence[DeployNotice], at: int, hole: Hole) -> bool:
    """A version that has run before does not: the inventory may only be showing a rollback."""
    if hole.sent_ts is None or not 0 < at < len(notices):
        return False
    notice = notices[at]
    return (
        notice.sent_ts is None
        and not notice.is_unnamed
        and -LATE_S <= notice.ts - hole.ts <= INVENTORY_LAG_S_MAX
        and all(one.version != notice.version for one in notices[:at])
    )
