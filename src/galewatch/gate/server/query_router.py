"""The history's way to the query handlers of its dealer and shards, in whichever process those are."""

import asyncio
from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from galewatch.evidence.answers import Answers
from galewatch.evidence.conditions.heard import LastHeard, merged
from galewatch.evidence.portrait import Portrait
from galewatch.gate import api
from galewatch.gate.pipeline.api import Pipeline
from galewatch.gate.query_handlers import (
    ANSWERED,
    EVIDENCE,
    FLEET_SERIES,
    HEARD,
    LIVE_SERIES,
    OPENING,
    PORTRAITS,
    UNDATED,
)
from galewatch.gate.transport import DEALER, Address
from galewatch.gate.view.listings import LIST, Listing, ListingRequest, Row
from galewatch.wire.methods import Method, Rep, Req
from galewatch.wire.parcels import PIECE, Bundle, Parcels

RECOUNT_S = 0.9


class QueryRouter:
    def __init__(self, pipeline: Pipeline) -> None:
        self._pipeline, self._shards, self.parcels = pipeline, pipeline.layout.shard_addresses, Parcels()
        self._counted = 0.0, 0

    async def _ask(self, parts: Sequence[Address], method: Method[Req, Rep], request: Req) -> list[Rep]:
        return await self._pipeline.ask(parts, method, request).all()

    async def ask(self, method: Method[Req, Rep], request: Req) -> Rep:
        """Asks the dealer."""
        return (await self._ask([DEALER], method, request))[0]

    async def fleet_series(self) -> int | None:
        return await self.ask(FLEET_SERIES, None)

    async def live_series(self) -> int:
        """Every worker keeps asking, so a count serves for a while, unless it found no fleet."""
        if (now := asyncio.get_running_loop().time()) > self._counted[0] + RECOUNT_S or not self._counted[1]:
            self._counted = now, await self.ask(LIVE_SERIES, None)
        return self._counted[1]

    async def opening(self, first: api.FeedUpdate) -> api.Parcel:
        return await self._joined([DEALER], OPENING, first)

    async def evidence(self, wanted: api.EvidenceWanted) -> api.Parcel:
        return await self._joined([DEALER, *self._shards], EVIDENCE, wanted)

    async def portraits(self, target: str) -> list[Portrait]:
        return [portrait for own in await self._ask(self._shards, PORTRAITS, target) for portrait in own]

    async def last_heard(self) -> LastHeard:
        return merged(await self._ask(self._shards, HEARD, None))

    async def undated(self) -> dict[str, float]:
        by_shard = await self._ask(self._shards, UNDATED, None)
        return {service: ts for arrivals in by_shard for service, ts in arrivals.items()}

    async def answered(self) -> Answers:
        """Every shard that has a partition says the same."""
        return max(await self._ask(self._shards, ANSWERED, None), key=len)

    async def silent(self, wanted: ListingRequest) -> Listing:
        """The shards' lists end to end. Each is asked in turn, for only the rows that fall to it."""
        total, rows = 0, list[Row]()
        for shard in self._shards:
            rest = replace(wanted, offset=max(0, wanted.offset - total), limit=wanted.limit - len(rows))
            (listing,) = await self._ask([shard], LIST, rest)
            total, rows = total + listing.total, rows + listing.rows
        return Listing(total, rows)

    async def _joined(
        self, parts: list[Address], method: Method[Req, api.Parcel], request: Req
    ) -> api.Parcel:
        """Makes one parcel of those that the parts offer. It says where the first of them stands."""
        parcels = await self._ask(parts, method, request)

        async def bundles() -> AsyncIterator[Bundle]:
            """Each request queues behind the passes that have been dealt, so all parts are asked at once."""
            tickets, count = {part: parcel.ticket for part, parcel in zip(parts, parcels, strict=True)}, 0
            while tickets:
                asked = (self._ask([part], PIECE, (ticket, count)) for part, ticket in tickets.items())
                for part, (bundle,) in zip(list(tickets), await asyncio.gather(*asked), strict=True):
                    if bundle.is_last:
                        del tickets[part]
                    if bundle.pieces or not tickets:
                        yield Bundle(bundle.pieces, is_last=not tickets)
                count += 1

        return replace(parcels[0], ticket=self.parcels.relay(bundles()))
