"""A gateway's copy of the settings, the series' numbers and the aliases, which one stream keeps current.

The copy is refreshed twice a second, and whenever a request needs more. That is enough for events that give
their subjects' ids. One that the copy cannot number carries its names, the gate reads a number that has just
been retired by its name, and the leader declines a frame whose `basis` is too old for that.
Whatever resolves an alias, or hands out a number, must `reach` the head of the log first.
The aliases of a large fleet take much memory and work, so they are kept only from the first `load_directory`.
"""

import asyncio
import gc
from collections import deque
from collections.abc import Collection, Iterator
from itertools import compress, pairwise

import msgspec
import numpy as np
import zstandard
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.errors import Unavailable
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.index import SeriesIndex, Slots
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.ingest.directories import Directories
from galewatch.log.entries import Head, Latest
from galewatch.policy.catalog import BLANK, STRAY, SUBJECTS, Catalog, Key, Naming
from galewatch.policy.schema import Subject

SLOW_S = 60.0
"""For calls whose cost grows with the inventory."""
PATIENCE_S = 2.5
"""How long a request waits for the copy to catch up."""
DIRECTORY_PATIENCE_S = 10.0
CLOSED_KEPT = 2
"""Readers go through the log in order, so they need few closed epochs at a time."""


class Names:
    def __init__(self, gates: GateClient) -> None:
        self._gates = gates
        self.settings: api.ClusterSettings | None = None
        self.index, self.directory = SeriesIndex(Catalog(), {}), Directories()
        self.cursor, self.generation = api.NewsCursor(), -1
        self.is_stuck = False
        """The leader has found the copy too old, a request has waited for the gates in vain, and none has
        told it anything since. Events then carry their names, which costs every reader dearly."""
        self._last_pull_failed = self._wants_aliases = False
        self._first_index = self._wanted_index = self._wanted_numbers = 0
        self._pull: asyncio.Task[None] | None = None
        self._closed = deque[Catalog](maxlen=CLOSED_KEPT)

    async def reach(self, head: Head, *, numbers: bool = False) -> None:
        """Afterwards the policy and aliases are as new as the head. The newest numbers may not be."""
        latest = self._follow_generation(head)
        await self._await(latest.edit, latest.edit if numbers else latest.policy)

    async def load_directory(self) -> None:
        """Until then `directory` may be empty."""
        self._wants_aliases = True
        await self._await(0, 0, DIRECTORY_PATIENCE_S, with_aliases=True)

    async def refresh(self, log_index: int) -> SeriesIndex:
        """Learns everything up to this entry of the log, settings and numbers too."""
        await self._await(log_index, log_index, SLOW_S)
        return self.index

    async def reach_settings(self, log_index: int) -> None:
        await self._await(log_index, 0)

    async def keep_up_with(self, head: Head) -> None:
        """Takes whatever the gate has, and does not hurry it."""
        latest, cursor = self._follow_generation(head), self.cursor
        if self._pull is None and cursor.numbers >= latest.edit and self.settings:
            # Nothing has changed, so a gate that has restarted meanwhile need not send everything again.
            # A head may come late, and says nothing of the entries after it, however far the aliases go.
            self.cursor = replace(
                cursor, aliases=max(cursor.aliases, head.index), numbers=max(cursor.numbers, head.index)
            )
        await asyncio.shield(self._start_pull())

    def _follow_generation(self, head: Head) -> Latest:
        latest = head.latest
        if latest.generation != self.generation:
            # After a restore, the same indexes may hold other entries.
            self.cursor, self.generation = api.NewsCursor(), latest.generation
            self._first_index, self._wanted_index, self._wanted_numbers = head.index, 0, 0
            self._closed.clear()
        return latest

    async def _await(
        self, index: int, numbers: int, patience_s: float = PATIENCE_S, with_aliases: bool = False
    ) -> None:
        if self._has(index, numbers, with_aliases):
            return
        try:
            async with asyncio.timeout(patience_s):
                while not self._has(index, numbers, with_aliases):
                    self._wanted_index = max(self._wanted_index, index)
                    self._wanted_numbers = max(self._wanted_numbers, numbers)
                    await asyncio.shield(self._start_pull())
        except TimeoutError:
            raise Unavailable("this machine has yet to catch up with the policy and inventory") from None

    def _has(self, index: int, numbers: int, with_aliases: bool) -> bool:
        if with_aliases > (cursor := self.cursor).with_aliases:
            return False
        return cursor.settings >= index and cursor.aliases >= index and cursor.numbers >= numbers

    def _start_pull(self) -> asyncio.Task[None]:
        """One runs at a time. It outlives the requests that wait for it, since a whole catalog takes long."""
        if self._pull is None:
            self._pull = asyncio.create_task(self._pull_once())
            self._pull.add_done_callback(lambda pull: pull.cancelled() or pull.exception())
        return self._pull

    async def _pull_once(self) -> None:
        generation, cursor = self.generation, replace(self.cursor, wants_aliases=self._wants_aliases)
        # A gate that is behind, or whose marks are stuck, must still get to tell what it has.
        wanted = api.NewsWanted(cursor, self._first_index, 0)
        if not self._last_pull_failed:
            wanted = api.NewsWanted(cursor, max(wanted.index, self._wanted_index), self._wanted_numbers)
        self._wanted_index, self._wanted_numbers, self._last_pull_failed = 0, 0, True
        try:
            news = await self._gates.ask_any(api.NEWS, wanted, SLOW_S)
            self._last_pull_failed = False
            names, index, directory = news.names, self.index, self.directory
            numberings, settings = names.numberings, news.settings or self.settings
            sites = settings.controls.sites if settings else {}
            if names.whole:
                index, directory = await asyncio.to_thread(_open, names.whole, directory, sites)
            elif any(map(_begins_epoch, numberings)):
                index, numberings = await asyncio.to_thread(_follow_on_a_copy, index, numberings), []
            if generation == self.generation:
                _follow(index, numberings)
                told = names.aliases
                directory.follow_sites(sites)
                directory.follow_leavers(told.leavers, names.cursor.numbers_time)
                directory.update(told.hosts, told.services, told.instances, told.renamed)
                if index is not self.index and index.catalog.size > api.SMALL_FLEET_SERIES:
                    _freeze_heap()
                if self.cursor.with_aliases and not names.cursor.with_aliases:
                    directory = Directories()
                self.index, self.directory, self.cursor = index, directory, names.cursor
                self.settings, self.is_stuck = news.settings or self.settings, False
        finally:
            self._pull = None

    # Reading frames

    async def catalog_of(self, frame: Frame) -> Catalog:
        """A frame gives the oldest version of its batches, so it may hold names that came after that."""
        index, version = self.index, frame.catalog_version
        if version >= index.catalog.epoch_start:
            series = frame.columns[0][frame.columns[0] != STRAY]
            is_known = series.max(initial=0) < index.catalog.size and index.named.take(series).all()
            if version > index.catalog.version or not is_known:
                await self.refresh(frame.entry.index)
        return await self.catalog(version)

    async def keys_of(self, series: list[int], version: int) -> list[Key]:
        catalog = await self.catalog(version)
        return [key for key in catalog.keys_of(np.array(series, np.int64)) if key]

    async def catalog(self, version: int) -> Catalog:
        """The one that reads a frame of this version. The copy must be at least that new."""
        if version >= self.index.catalog.epoch_start:
            return self.index.catalog
        for catalog in self._closed:
            if catalog.epoch_start <= version <= catalog.version:
                return catalog
        stored = await self._gates.ask_any(api.CLOSED_CATALOG, version, SLOW_S)
        if stored is None:
            raise Unavailable(f"the gate does not have the catalog of version {version} yet")
        self._closed.append(catalog := await asyncio.to_thread(Catalog.of_closed, stored))
        return catalog


def _freeze_heap() -> None:
    """A large fleet's names would make each of the collector's frequent passes a long pause."""
    gc.unfreeze()  # The last freeze also caught the requests that were under way.
    gc.collect()
    gc.freeze()


def _as_one(numberings: list[api.Renumbering]) -> tuple[int, list[Naming], Slots, Slots]:
    """What many patches did together. Following a change costs much the same however many slots it has."""
    is_present: dict[Subject, dict[int, bool]] = {of: {} for of in SUBJECTS}
    for numbering in numberings:
        for slots_of, present in (numbering.left, False), (numbering.joined, True):
            for of, slots in slots_of.items():
                for slot in slots:
                    is_present[of][slot] = present
    joined, left = (
        {
            of: [slot for slot, present in slots.items() if present is wanted]
            for of, slots in is_present.items()
        }
        for wanted in (True, False)
    )
    return numberings[-1].version, [naming for one in numberings for naming in one.named], joined, left


def _begins_epoch(numbering: api.Renumbering) -> bool:
    return bool(numbering.reshape and numbering.reshape.freed)


def _follow(index: SeriesIndex, numberings: list[api.Renumbering]) -> None:
    starts = [at for at, one in enumerate(numberings) if one.reshape or at == 0]
    for start, stop in pairwise([*starts, len(numberings)]):
        if reshape := numberings[start].reshape:
            index.reshape(*reshape)
        index.follow_changes(*_as_one(numberings[start:stop]))


def _follow_on_a_copy(index: SeriesIndex, numberings: list[api.Renumbering]) -> SeriesIndex:
    """An epoch gives numbers other meanings, and requests and frames may still be read by the old ones."""
    _follow(index := index.copy(), numberings)
    return index


def read_whole(packed: bytes) -> api.WholeCatalog:
    return msgspec.msgpack.decode(zstandard.decompress(packed), type=api.WholeCatalog)


def _open(
    packed: bytes, directory: Directories, sites: Collection[str] = ()
) -> tuple[SeriesIndex, Directories]:
    """The directory is a new one only if the gate has told every alias."""
    whole = read_whole(packed)
    index = SeriesIndex(catalog := whole.catalog, whole.signals, whole.labels)
    index.follow(catalog.version, [], _bits(whole.present))
    if aliases := whole.aliases:
        directory, hosts = Directories(sites), compress(catalog.hosts, _bits(aliases.hosts))
        directory.update({host: tuple(aliases.of_hosts.get(host, ())) for host in hosts}, {})
        directory.fill(_names_by_service(catalog, aliases))
        directory.recall(aliases.renamed_ago_s)
        directory.follow_leavers((((left.service, left.id), left) for left in aliases.leavers), 0)
    return index, directory


def _names_by_service(
    catalog: Catalog, aliases: api.AllAliases
) -> Iterator[tuple[str, dict[str, str], dict[str, str]]]:
    """Each service, with what a topology's `service_aliases` and `instance_aliases` say of it."""
    ranks, services = np.frombuffer(aliases.ranks, "<i4"), catalog.instances["service"]
    live = np.flatnonzero(ranks != BLANK)
    live = live[np.lexsort((ranks[live], services[live]))]
    bounds = services[live].searchsorted(np.arange(len(catalog.services) + 1)).tolist()
    for slot in np.flatnonzero(_bits(aliases.services)).tolist():
        service, placed, ids = catalog.services[slot], dict[str, str](), dict[str, str]()
        for instance in live[bounds[slot] : bounds[slot + 1]].tolist():
            if not (id_ := catalog.instance_ids[instance]):
                break  # The service lists only hosts.
            placed[id_], ids[id_] = catalog.hosts[catalog.instance_hosts[instance]], id_
            if others := aliases.of_services.get(instance):
                placed |= others
                ids |= dict.fromkeys(others, id_)
        placed.update(aliases.of_services.get(service, {}))
        yield service, placed, ids


def _bits(packed: bytes) -> NDArray[np.bool_]:
    return np.unpackbits(np.frombuffer(packed, np.uint8)).view(np.bool_)
