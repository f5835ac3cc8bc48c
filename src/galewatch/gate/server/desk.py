"""The few answers that need the world or the evidence, from a dealer and shards in the server's own process.

`Queries` asks for them, and holds each back until what it shows is confirmed.
"""

import asyncio

import msgspec
from msgspec.msgpack import encode
from msgspec.structs import replace

from galewatch.gate import api
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.dealer.opening import captured, compress, opening
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.gate.retractions import series_about
from galewatch.gate.view.feed import Feeds


class Drafted(msgspec.Struct, frozen=True):
    """An answer that may not leave yet."""

    encoded: bytes
    index: int
    """Where the dealer stood, which may be ahead of the history."""
    revised_index: int
    """The numbers of series have not changed since this entry."""
    must_be_confirmed: int = 0


class Desk:
    def __init__(self, gate: Gate, epoch: int) -> None:
        self._gate, self._names = gate, RecentNames(gate, epoch)

    def publish(self, output: Output) -> None:
        self._names.publish(output)

    async def names(self, cursor: api.Cursor, confirmed: int, settings_index: int) -> Drafted:
        """Of `api.Names`, as in `RecentNames.after`."""
        names, must_be_confirmed, whole = self._names.after(cursor, confirmed)
        names, place = replace(names, cursor=replace(names.cursor, settings=settings_index)), self._place
        if whole:
            names = replace(names, whole=await asyncio.to_thread(whole))
        return Drafted(encode(names), *place, must_be_confirmed)

    async def world(self) -> Drafted:
        place = self._place
        return Drafted(encode(await asyncio.to_thread(self._gate.world.pack_later())), *place)

    async def series(self, about: api.About) -> Drafted | None:
        """None if the policy has no such signal. A patch that is set aside would take its numbers back."""
        world = self._gate.world
        if about.signal not in world.policy.signals:
            return None
        return Drafted(
            encode(series_about(world, about.signal, about.subject)), *self._place, self._names.changed_index
        )

    async def opening(self, session: api.Session, feeds: Feeds) -> bytes:
        """Opens the session's feed, at the very entry of the evidence that it returns."""
        feed = feeds.open(session.worker, session.session, session.remote)
        return await asyncio.to_thread(compress, captured(opening(self._gate, feed)))

    @property
    def _place(self) -> tuple[int, int]:
        return self._gate.clock.index, self._names.changed_index
