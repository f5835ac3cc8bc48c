"""The few answers that need the world or the evidence, from a dealer and shards in the server's own process.

`Queries` asks for them, and holds each back until what it shows is confirmed.
"""

import asyncio
from collections.abc import Iterator

import msgspec
from msgspec.msgpack import encode
from msgspec.structs import replace

from galewatch.gate import api
from galewatch.gate.dealer import opening
from galewatch.gate.dealer.names import RecentNames
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.gate.retractions import series_about
from galewatch.wire.parcels import Parcels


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
        self.parcels = Parcels()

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

    async def opening(self, first: api.Update) -> api.Parcel:
        """Takes a feed's first update. The world may be of that entry, or of any later one."""
        return self._parcel(opening.start(opening.world_pieces(self._gate.world), first))

    async def evidence(self, wanted: api.EvidenceWanted) -> api.Parcel:
        return self._parcel(opening.evidence(self._gate.seen, wanted))

    def _parcel(self, pieces: Iterator[bytes]) -> api.Parcel:
        return api.Parcel(self.parcels.offer(pieces), self._gate.clock.index, self._gate.clock.position)

    @property
    def series_count(self) -> int:
        return self._gate.world.catalog.size

    @property
    def _place(self) -> tuple[int, int]:
        return self._gate.clock.index, self._names.changed_index
