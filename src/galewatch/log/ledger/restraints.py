"""Tells from the log's head whether a person has lately held a target back, or cancelled an action.

Names are hashed to a few places, each of which has the index of the newest such order. So the head stays
small, and a stream of orders about other targets seldom makes an executor check again.
The log knows no labels and no members, so an order for a selector or an incident counts for every place.
"""

import msgspec
import xxhash

from galewatch.log.entries import RESTRAINT_PLACES, Entry, Head
from galewatch.log.ledger.orders import FORMAT

TYPES = b"hold", b"approve", b"resolve", b"incident_order"


class _About(msgspec.Struct):
    target: str = ""
    action: str = ""
    select: list[str] | None = None
    held: bool = False
    incident: int | None = None
    verb: str = ""


def after(newest: tuple[int, ...], entry: Entry) -> tuple[int, ...]:
    try:
        about = msgspec.msgpack.decode(memoryview(entry.payload)[len(FORMAT) :], type=_About)
    except ValueError:
        return newest
    if about.select or about.incident:
        return (entry.index,) * RESTRAINT_PLACES if about.held or about.verb == "cancel" else newest
    place = _place(about.target or about.action)
    return (*newest[:place], entry.index, *newest[place + 1 :])


def newest_on(head: Head, *names: str) -> int:
    """No stop, and no order about these targets or actions, comes after this index."""
    return max(head.stop_index, *(head.latest.restraints[_place(name)] for name in names))


def _place(name: str) -> int:
    return xxhash.xxh3_64_intdigest(name.encode()) % RESTRAINT_PLACES
