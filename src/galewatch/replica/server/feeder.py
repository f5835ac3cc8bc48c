"""Feeds events to the workers on machines without a log member.

A member whose zone has such machines reasons about nothing itself, so its replicas' process does this work,
on other cores than the gate's. The feeder knows nothing of sessions or decisions. A worker takes events only
as far as the gate has spoken to it, so whatever ends its session at the gate also ends its use of these.
"""

import asyncio
from functools import partial
from typing import NoReturn

from galewatch.bell import Bell
from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api as gate_api
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch.policy.topology import Touched
from galewatch.policy.world import World
from galewatch.replica import api
from galewatch.replica.server.shares import Dealer, Share
from galewatch.wire.rpc import Server

PASSES_AHEAD = 2


class Feeder:
    def __init__(self, log_client: LogClient) -> None:
        self._log, self._world, self._world_index = log_client, World.empty(), 0
        self._shares: dict[str, Share] = {}
        self._dealer: Dealer | None = None
        self._read_index = self._dealt_index = 0
        self._passes = asyncio.Queue[tuple[Entry, Dealer, asyncio.Future[dict[Share, bytes] | None]]](
            PASSES_AHEAD
        )
        self._bell = Bell()

    async def run(self, server: Server) -> None:
        server.on(api.SUBSCRIBE, self._subscribe)
        server.on(api.PULL_SHARE, self._pull)
        server.on(gate_api.REACH, self._reach)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_reading())
            tasks.create_task(self._keep_delivering())

    def follow(self, world: World, touched: Touched | None) -> None:
        """This process's world has taken a patch, or been replaced."""
        self._world = world
        if self._dealer and not (touched and self._dealer.follow(touched)):
            self._seat(self._shares)

    def reached(self, index: int) -> None:
        """The world has taken every edit up to this entry."""
        self._world_index = index
        self._bell.ring()

    async def _subscribe(self, wanted: api.Subscription) -> int:
        # One that has been paused must catch up, or lose its old shares, before anyone else waits for it.
        await self._reach(wanted.index)
        if not await self._bell.wait(lambda: self._world_index >= wanted.index, gate_api.WAIT_S):
            raise Unavailable("the feeder is catching up with the policy and the inventory")
        others = {worker: share for worker, share in self._shares.items() if worker != wanted.worker}
        if not others:
            self._read_index = self._dealt_index = wanted.index
        self._seat(others | {wanted.worker: Share(wanted.session, wanted.others, self._read_index)})
        return self._read_index

    async def _pull(self, pull: api.Pull) -> api.Dealt:
        share = self._shares.get(pull.worker)
        if share and share.session == pull.session:
            await self._bell.wait(lambda: share.reaches(pull.to), gate_api.WAIT_S)
            if self._shares.get(pull.worker) is share:
                return share.take(pull.after, pull.to)
        raise Unavailable(f"{pull.worker}'s share of the events was closed")

    async def _reach(self, index: int) -> None:
        if not await self._bell.wait(lambda: not self._shares or self._dealt_index >= index, gate_api.WAIT_S):
            raise Unavailable("the feeder is catching up with the log")

    def _seat(self, shares: dict[str, Share]) -> None:
        self._shares, self._dealer = shares, Dealer(self._world, shares.values()) if shares else None
        self._bell.ring()

    async def _keep_reading(self) -> NoReturn:
        while True:
            if not await self._bell.wait(lambda: self._dealer, 60):
                continue
            index = self._read_index
            entries = await passes.read_after(self._log, index)
            # Shares may have come and gone meanwhile. Each of the present ones starts at `_read_index`.
            if entries and index == self._read_index and (dealer := self._dealer):
                self._read_index = entries[-1].index
                dealing = passes.begin(partial(_deal, dealer, entries), sum(e.count for e in entries))
                await self._passes.put((entries[-1], dealer, dealing))

    async def _keep_delivering(self) -> NoReturn:
        while True:
            last, dealer, dealing = await self._passes.get()
            pieces = await dealing
            if pieces is not None:
                for share in dealer.shares:
                    share.add(last, pieces.get(share, b""))
            if lost := [share for share in dealer.shares if pieces is None or share.closed]:
                self._seat({worker: share for worker, share in self._shares.items() if share not in lost})
            self._dealt_index = max(self._dealt_index, last.index)
            self._bell.ring()


def _deal(dealer: Dealer, entries: list[Entry]) -> dict[Share, bytes] | None:
    try:
        return dealer.deal(entries)
    except Malformed:
        return None  # The gates will set it aside, and every worker start again beyond it.
