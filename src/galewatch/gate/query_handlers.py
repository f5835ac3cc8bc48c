"""What a dealer and a shard answer to the history: the few things that need the world or the evidence.

A handler whose answer must be of one position reads all that it needs before it first waits, and leaves
anything long to a thread.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import msgspec
import numpy as np
from msgspec.msgpack import encode
from msgspec.structs import replace

from galewatch.evidence.answers import Answers
from galewatch.evidence.conditions.heard import LastHeard, last_heard
from galewatch.evidence.conditions.silence import silent_slots
from galewatch.evidence.portrait import Portrait, portray
from galewatch.gate import api
from galewatch.gate.dealer import opening
from galewatch.gate.dealer.dealer import Dealer
from galewatch.gate.dealer.members import matches_in_steps, members, racks
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.dealer.sites import inventory_in_steps, sizes
from galewatch.gate.retractions import series_about
from galewatch.gate.shard.shard import Shard
from galewatch.gate.view.listings import COUNT_MATCHES, LIST, RACKS, Listing, ListingRequest, Row, Selector
from galewatch.policy.partitions import partition_of
from galewatch.policy.topology import TARGETS
from galewatch.wire.methods import Method
from galewatch.wire.parcels import PIECE, Parcels

Handlers = dict[Method[Any, Any], Callable[[Any], Awaitable[Any]]]


class Drafted(msgspec.Struct, frozen=True):
    """An answer that may not leave yet."""

    encoded: bytes
    index: int
    """Where the dealer stood, which may be ahead of the history."""
    revised_index: int
    """The numbers of series have not changed since this entry."""
    must_be_confirmed: int = 0


class NamesWanted(msgspec.Struct, frozen=True):
    """As in `RecentNames.after`."""

    cursor: api.NewsCursor
    confirmed: int
    settings_index: int


NAMES: Method[NamesWanted, Drafted] = Method("names", NamesWanted, Drafted)
WORLD: Method[None, Drafted] = Method("world", None, Drafted)
SITE_INVENTORY: Method[str, Drafted] = Method("site_inventory", str, Drafted)
SERIES: Method[api.About, Drafted | None] = Method("series", api.About, Drafted | None)
"""None if the policy has no such signal."""
FLEET_SERIES: Method[None, int | None] = Method("fleet_series", None, int | None)
"""None while the first inventory is still coming in pieces."""
LIVE_SERIES: Method[None, int] = Method("live_series", None, int)
OPENING: Method[api.FeedUpdate, api.Parcel] = Method("opening", api.FeedUpdate, api.Parcel)
"""Takes a feed's first update. The world may be of that entry, or of any later one."""
EVIDENCE: Method[api.EvidenceWanted, api.Parcel] = Method("evidence", api.EvidenceWanted, api.Parcel)
"""The dealer's parcel is empty, and says where the shards stand."""
PORTRAITS: Method[str, list[Portrait]] = Method("portraits", str, list[Portrait])
"""Of a shard's own targets that have this id."""
HEARD: Method[None, LastHeard] = Method("heard", None, LastHeard)
UNDATED: Method[None, dict[str, float]] = Method("undated", None, dict[str, float])
ANSWERED: Method[None, Answers] = Method("answered", None, Answers)


class DealerQueryHandlers:
    def __init__(self, dealer: Dealer, epoch: int) -> None:
        self._dealer, self._names, self._parcels = dealer, RecentNames(dealer, epoch), Parcels()
        self.publish = self._names.publish
        self.handlers: Handlers = {
            NAMES: self._later_names,
            WORLD: self._world,
            SITE_INVENTORY: self._site_inventory,
            api.SITE_SIZES: self._site_sizes,
            SERIES: self._series,
            FLEET_SERIES: self._fleet_series,
            LIVE_SERIES: self._live_series,
            LIST: self._members,
            RACKS: self._racks,
            COUNT_MATCHES: self._count_matches,
            OPENING: self._opening,
            EVIDENCE: self._evidence,
            PIECE: self._parcels.piece,
        }

    async def _later_names(self, wanted: NamesWanted) -> Drafted:
        names, must_be_confirmed, whole = self._names.after(wanted.cursor, wanted.confirmed)
        names, place = (
            replace(names, cursor=replace(names.cursor, settings=wanted.settings_index)),
            self._place,
        )
        if whole:
            names = replace(names, whole=await asyncio.to_thread(whole))
        return Drafted(encode(names), *place, must_be_confirmed)

    async def _world(self, _: None) -> Drafted:
        place = self._place
        return Drafted(encode(await asyncio.to_thread(self._dealer.world.pack_later())), *place)

    async def _site_inventory(self, site: str) -> Drafted:
        """It lets the fold go on between its steps, since a large site takes a second to list."""
        world, pieces = self._dealer.world, []
        policy, version = world.policy, world.version
        for piece in inventory_in_steps(world.topology, site):
            pieces.append(piece)
            await asyncio.sleep(0)
        return Drafted(encode(api.SiteInventory(policy, version, pieces)), *self._place)

    async def _site_sizes(self, _: int) -> api.SiteSizes:
        return sizes(self._dealer.world.topology)

    async def _series(self, about: api.About) -> Drafted | None:
        """A patch that is set aside would take its numbers back."""
        world = self._dealer.world
        if about.signal not in world.policy.signals:
            return None
        series = series_about(world, about.signal, about.subject)
        return Drafted(encode(series), *self._place, self._names.changed_index)

    async def _fleet_series(self, _: None) -> int | None:
        world = self._dealer.world
        return None if world.catalog.size and not world.version else world.catalog.size

    async def _live_series(self, _: None) -> int:
        return self._dealer.world.live_series

    async def _members(self, wanted: ListingRequest) -> Listing:
        return members(self._dealer.world.topology, wanted)

    async def _racks(self, _: int) -> list[str]:
        return racks(self._dealer.world.topology)

    async def _count_matches(self, selector: Selector) -> int:
        """It lets the fold go on between its steps, since trying a large fleet takes up to a second."""
        total = 0
        for count in matches_in_steps(self._dealer.world.topology, selector):
            total += count
            await asyncio.sleep(0)
        return total

    async def _opening(self, first: api.FeedUpdate) -> api.Parcel:
        return self._parcel(opening.start(opening.world_pieces(self._dealer.world), first))

    async def _evidence(self, _: api.EvidenceWanted) -> api.Parcel:
        return self._parcel(iter(()))

    def _parcel(self, pieces: Iterator[bytes]) -> api.Parcel:
        return api.Parcel(self._parcels.offer(pieces), self._dealer.clock.index, self._dealer.clock.position)

    @property
    def _place(self) -> tuple[int, int]:
        return self._dealer.clock.index, self._names.changed_index


class ShardQueryHandlers:
    def __init__(self, shard: Callable[[], Shard | None]) -> None:
        """`shard` gives None while it has no partition."""
        self._shard, self._parcels = shard, Parcels()
        self.handlers: Handlers = {
            EVIDENCE: self._evidence,
            PORTRAITS: self._portraits,
            HEARD: self._heard,
            UNDATED: self._undated,
            ANSWERED: self._answered,
            LIST: self._silent,
            PIECE: self._parcels.piece,
        }

    async def _silent(self, wanted: ListingRequest) -> Listing:
        if not (shard := self._shard()):
            return Listing(0, [])
        world, silent = (
            shard.observations.world,
            silent_slots(shard.observations.tables, shard.observations.time),
        )
        each = [world.series[signal].take(slots) for signal, slots, _ in silent]
        series = np.concatenate([np.zeros(0, np.int64), *each])
        keys = zip(*world.catalog.names_of(series[wanted.offset :][: wanted.limit]), strict=True)
        rows = [
            Row("service", service, f"{signal} on {host}" if host else signal)
            if service
            else Row("host" if host else "tenant", host or tenant, signal)
            for signal, service, host, tenant in keys
        ]
        return Listing(len(series), rows)

    async def _heard(self, _: None) -> LastHeard:
        return last_heard(shard.observations.tables) if (shard := self._shard()) else {}

    async def _undated(self, _: None) -> dict[str, float]:
        return shard.observations.histories.undated() if (shard := self._shard()) else {}

    async def _answered(self, _: None) -> Answers:
        return shard.observations.answers if (shard := self._shard()) else {}

    async def _portraits(self, target: str) -> list[Portrait]:
        if not (shard := self._shard()):
            return []
        sorts = [of for of in TARGETS if partition_of(of, target) in shard.own]
        return [
            portray(shard.observations, of, target)
            for of in sorts
            if target in shard.observations.world.targets[of]
        ]

    async def _evidence(self, wanted: api.EvidenceWanted) -> api.Parcel:
        pieces = (
            opening.evidence(shard.observations, wanted, shard.own) if (shard := self._shard()) else iter(())
        )
        return api.Parcel(self._parcels.offer(pieces), 0, 0)
