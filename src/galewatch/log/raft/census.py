"""Who holds which entries. Each member tells all the others, once a second and whenever its segments change.

From that a member knows what it can still copy and from whom, what nobody has, and how many copies of the
rarest entry there are.

Invariant: an entry is called lost only once every other member has said that it lacks it, and has said so
after hearing that this member does. Anything that it said before may be out of date.
"""

import math
from collections import deque
from typing import NamedTuple

from galewatch.log import ranges
from galewatch.log.messages import HeldEntries, Stamp
from galewatch.log.raft.state import MemberState
from galewatch.log.ranges import Ranges

_ROUNDS_FRESH = 3
"""A member that has missed this many rounds no longer counts as a copy."""


class _Heard(NamedTuple):
    holdings: HeldEntries
    at: float


class EntryCensus:
    def __init__(self, state: MemberState, incarnation: int) -> None:
        self._state = state
        self._stamp = self._asked = Stamp(incarnation, 0)
        self._asked_about: Ranges = []
        """What has been missing ever since the holdings with the stamp `_asked` were sent."""
        self._heard: dict[str, _Heard] = {}
        self._told: tuple[Ranges, Ranges] | None = None
        self._told_at = -math.inf
        self._commits = deque([(-math.inf, state.store.commit_index)])
        """When each round began and what had committed, back to one older than all fresh holdings."""

    @property
    def missing(self) -> Ranges:
        """The sealed entries that this member should hold, and does not."""
        store = self._state.store
        # A peer may have deleted what this member has yet to learn has expired.
        expired = max([store.expired.index, *(one.holdings.expired for one in self._heard.values())])
        sealed = ranges.span(expired + 1, max(store.tail.base_index, store.sealed_segments.last_index))
        return ranges.difference(
            sealed, ranges.union(store.sealed_segments.on_disk, store.sealed_segments.archived)
        )

    @property
    def obtainable(self) -> Ranges:
        """The missing entries that a peer has, or knows to be archived."""
        missing = self.missing
        return missing and ranges.intersection(missing, ranges.union(*map(self._known_to, self._state.peers)))

    @property
    def lost(self) -> Ranges:
        asked = ranges.intersection(self.missing, self._asked_about)
        return ranges.difference(asked, self.obtainable) if asked and not self.unheard else []

    @property
    def unheard(self) -> list[str]:
        """A member that is being replaced may be gone for good, so nobody waits for its word."""
        state, heard = self._state, (one.holdings for one in self._heard.values())
        answered = {one.sender for one in heard if one.after and one.after.follows(self._asked)}
        return [name for name in state.peers if name not in answered and name != state.members.leaving]

    @property
    def whole(self) -> bool:
        """Whether this member holds everything that any other still does."""
        return not (missing := self.missing) or missing == self.lost

    @property
    def reaches_room(self) -> bool:
        """Whether this member, as the leader, would have a majority whose disks take writes."""
        own = self.own_holdings
        lately = self._stamp._replace(serial=self._stamp.serial - _ROUNDS_FRESH)
        hear_us = [one for one in self._fresh() if one.after and one.after.follows(lately)]
        able = {one.sender for one in (own, *hear_us) if one.takes_writes}
        return own.takes_writes and self._state.is_majority(able)

    def sources(self, index: int) -> list[str]:
        """The peers that can give the segment with that entry, or its marker."""
        return [name for name in self._state.peers if ranges.contains(self._known_to(name), index)]

    def with_a_copy(self, index: int) -> list[str]:
        """The peers that are up, and have that entry on their own disks."""
        return [one.sender for one in self._fresh() if ranges.contains(one.on_disk, index)]

    @property
    def on_peers_disks(self) -> Ranges:
        return ranges.union(*(one.on_disk for one in self._fresh()))

    @property
    def in_touch(self) -> list[str]:
        return [one.sender for one in self._fresh()]

    @property
    def own_holdings(self) -> HeldEntries:
        return self._holdings(None)

    def fewest_copies(self, peers: list[HeldEntries] | None = None) -> int:
        """Of any committed entry that is not archived, on this disk and the peers', by default as last heard.

        The last few seconds' entries are left out, since the holdings may be older than they are.
        """
        everyone = [self.own_holdings, *(self._fresh() if peers is None else peers)]
        archived = ranges.union(*(one.archived for one in everyone))
        kept = ranges.span(max(one.expired for one in everyone) + 1, max(one.settled for one in everyone))
        counted = ranges.difference(kept, archived)
        # The count can fall only where a counted range begins, or just after one that somebody holds.
        edges = [first for first, _ in counted] + [last + 1 for one in everyone for _, last in one.on_disk]
        return min(
            (
                sum(ranges.contains(one.on_disk, index) for one in everyone)
                for index in edges
                if ranges.contains(counted, index)
            ),
            default=len(everyone),
        )

    def tick(self) -> None:
        state, sealed_segments, round_s = (
            self._state,
            self._state.store.sealed_segments,
            self._state.settings.census_s,
        )
        gap_s = (
            round_s
            if self._told == (sealed_segments.on_disk, sealed_segments.archived)
            else state.settings.resend_s
        )
        if state.now - self._told_at < gap_s or not state.store.repaired:
            return
        self._told, self._told_at = (sealed_segments.on_disk, sealed_segments.archived), state.now
        self._commits.append((state.now, state.store.commit_index))
        while state.now - self._commits[1][0] > (_ROUNDS_FRESH + 1) * round_s:
            self._commits.popleft()
        self._stamp = self._stamp._replace(serial=self._stamp.serial + 1)
        if ranges.difference(self.missing, self._asked_about):
            self._asked = self._stamp
        self._asked_about = self.missing
        # A member that joined while this one was cut off must learn that it has room, or may never lead.
        since = state.now - _ROUNDS_FRESH * round_s
        for name in dict.fromkeys([*state.peers, *(n for n, one in self._heard.items() if one.at >= since)]):
            state.send(name, self._holdings(self._last_stamp(name)))

    def on_holdings(self, holdings: HeldEntries) -> None:
        last = self._last_stamp(holdings.sender)
        if last is None or last.incarnation != holdings.stamp.incarnation:
            self._told = None  # One of us has just started, and should not wait for the next round.
        if last is None or not last.follows(holdings.stamp):
            self._heard[holdings.sender] = _Heard(holdings, self._state.now)

    def _holdings(self, after: Stamp | None) -> HeldEntries:
        state, store = self._state, self._state.store
        unsealed = ranges.span(
            max(store.tail.base_index, store.sealed_segments.last_index) + 1, store.durable_index
        )
        on_disk = ranges.union(store.sealed_segments.on_disk, unsealed)
        takes_writes = not store.short_of_room and not store.stalled(state.now)
        return HeldEntries(
            state.name,
            state.term,
            self._stamp,
            after,
            self._commits[0][1],
            on_disk,
            store.sealed_segments.archived,
            takes_writes,
            store.expired.index,
        )

    def _last_stamp(self, name: str) -> Stamp | None:
        return self._heard[name].holdings.stamp if name in self._heard else None

    def _known_to(self, name: str) -> Ranges:
        heard = self._heard.get(name)
        return ranges.union(heard.holdings.on_disk, heard.holdings.archived) if heard else []

    def _fresh(self) -> list[HeldEntries]:
        state = self._state
        since = state.now - _ROUNDS_FRESH * state.settings.census_s
        heard = (self._heard[name] for name in state.peers if name in self._heard)
        return [one.holdings for one in heard if one.at >= since]
