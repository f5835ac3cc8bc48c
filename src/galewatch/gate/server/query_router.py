"""The history's way to the query handlers of its dealer and shards, in whichever process those are."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator, Sequence
from functools import partial

from msgspec.structs import replace

from galewatch.evidence.answers import Answers
from galewatch.evidence.conditions.heard import LastHeard, merged
from galewatch.evidence.portrait import Portrait
from galewatch.gate import api
from galewatch.gate.children.processes import ChildProcesses
from galewatch.gate.gate import Gate
from galewatch.gate.query_handlers import (
    ANSWERED,
    EVIDENCE,
    FLEET_SERIES,
    HEARD,
    LIVE_SERIES,
    OPENING,
    PORTRAITS,
    UNDATED,
    DealerQueryHandlers,
    ShardQueryHandlers,
)
from galewatch.gate.view.listings import LIST, Listing, ListingRequest, Row
from galewatch.wire.methods import Method, Rep, Req
from galewatch.wire.parcels import PIECE, Bundle, Parcels

RECOUNT_S = 0.9
_DEALER = range(1)


class QueryRouter(ABC):
    def __init__(self, shards: int) -> None:
        self._all, self.parcels = range(1 + shards), Parcels()
        self._counted = 0.0, 0

    @abstractmethod
    async def _ask(self, lines: Sequence[int], method: Method[Req, Rep], request: Req) -> list[Rep]:
        """All answer from one position. The dealer's line is 0, and the shards' follow."""

    async def ask(self, method: Method[Req, Rep], request: Req) -> Rep:
        """Asks the dealer."""
        return (await self._ask(_DEALER, method, request))[0]

    async def fleet_series(self) -> int:
        return await self.ask(FLEET_SERIES, None)

    async def live_series(self) -> int:
        """Every worker keeps asking, so a count serves for a while, unless it found no fleet."""
        if (now := asyncio.get_running_loop().time()) > self._counted[0] + RECOUNT_S or not self._counted[1]:
            self._counted = now, await self.ask(LIVE_SERIES, None)
        return self._counted[1]

    async def opening(self, first: api.FeedUpdate) -> api.Parcel:
        return self._joined(await self._ask(_DEALER, OPENING, first))

    async def evidence(self, wanted: api.EvidenceWanted) -> api.Parcel:
        return self._joined(await self._ask(self._all, EVIDENCE, wanted))

    async def portraits(self, target: str) -> list[Portrait]:
        return [one for its in await self._ask(self._all[1:], PORTRAITS, target) for one in its]

    async def last_heard(self) -> LastHeard:
        return merged(await self._ask(self._all[1:], HEARD, None))

    async def undated(self) -> dict[str, float]:
        by_shard = await self._ask(self._all[1:], UNDATED, None)
        return {service: ts for arrivals in by_shard for service, ts in arrivals.items()}

    async def answered(self) -> Answers:
        """Every shard that has a partition says the same."""
        return max(await self._ask(self._all[1:], ANSWERED, None), key=len)

    async def silent(self, wanted: ListingRequest) -> Listing:
        """The shards' lists end to end. Each is asked in turn, for only the rows that fall to it."""
        total, rows = 0, list[Row]()
        for line in self._all[1:]:
            rest = replace(wanted, offset=max(0, wanted.offset - total), limit=wanted.limit - len(rows))
            (its,) = await self._ask([line], LIST, rest)
            total, rows = total + its.total, rows + its.rows
        return Listing(total, rows)

    def _joined(self, by_line: list[api.Parcel]) -> api.Parcel:
        """Each request queues behind the passes that have been dealt, so all lines are asked at once."""

        async def bundles() -> AsyncIterator[Bundle]:
            tickets, count = {line: parcel.ticket for line, parcel in enumerate(by_line)}, 0
            while tickets:
                asked = (self._ask([line], PIECE, (ticket, count)) for line, ticket in tickets.items())
                for line, (bundle,) in zip(list(tickets), await asyncio.gather(*asked), strict=True):
                    if bundle.is_last:
                        del tickets[line]
                    if bundle.pieces or not tickets:
                        yield Bundle(bundle.pieces, is_last=not tickets)
                count += 1

        return replace(by_line[0], ticket=self.parcels.relay(bundles()))


class SingleProcessQueryRouter(QueryRouter):
    def __init__(self, gate: Gate, epoch: int) -> None:
        super().__init__(len(gate.shards))
        dealers = DealerQueryHandlers(gate.dealer, epoch)
        shards = (
            ShardQueryHandlers(partial(lambda at: gate.shards[at], at)) for at in range(len(gate.shards))
        )
        self._handlers, self.publish = [dealers.handlers, *(one.handlers for one in shards)], dealers.publish

    async def _ask(self, lines: Sequence[int], method: Method[Req, Rep], request: Req) -> list[Rep]:
        return [await self._handlers[line][method](request) for line in lines]


class MultiProcessQueryRouter(QueryRouter):
    def __init__(self, child_processes: ChildProcesses) -> None:
        super().__init__(len(child_processes.shards))
        self._child_processes = child_processes

    async def _ask(self, lines: Sequence[int], method: Method[Req, Rep], request: Req) -> list[Rep]:
        return await self._child_processes.ask(lines, method, request).all()
