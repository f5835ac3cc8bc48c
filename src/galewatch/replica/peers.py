"""What a worker takes from other workers: checkpoints and deltas. The log has the last word on both."""

import asyncio
import contextlib
import logging
import random
from collections import Counter

import msgspec
import numpy as np

from galewatch import checkpoints
from galewatch.cluster.config import Machine, Port, Site
from galewatch.errors import Unavailable
from galewatch.gate import api as gate_api
from galewatch.gate.client import GateClient
from galewatch.log.client import LogClient
from galewatch.policy.world import World
from galewatch.replica import api
from galewatch.replica.deltas import Delta, Excerpt, Outcome, is_borne_out
from galewatch.replica.divergence import Comparison, Round, settle
from galewatch.replica.memory import Checkpoint, Memory
from galewatch.wire.rpc import Link

log = logging.getLogger(__name__)

SPOT_CHECKS = 32
ANSWER_S = 0.7
READING_S = 2.0
"""For one excerpt. Old evidence may be in a slow archive. What is not read in time waits a round."""
TRANSFER_S = 30.0


class Peers:
    def __init__(self, site: Site, log_client: LogClient, gates: GateClient) -> None:
        self._site, self._log, self._gates = site, log_client, gates
        self._links: dict[Machine, Link] = {}
        self._turn = 0
        self.distance = 0
        """From the furthest peer of the last round, less what that round repaired."""
        self.outcomes: Counter[Outcome] = Counter()

    def meet(self, machines: list[Machine]) -> None:
        others = [
            self._site.locate(machine) for machine in machines if machine.name != self._site.machine.name
        ]
        for machine in self._links.keys() - others:
            self._links[machine].close()
        self._links = {m: self._links.get(m) or Link(self._site, m, Port.REPLICAS) for m in others}

    # Checkpoints

    async def gather(self, memory: Memory, own: Checkpoint | None) -> None:
        """Pieces the beliefs together from this machine's checkpoint and its peers'.

        Peers' are borrowed if the log since its own is long, or cannot be read, as when the archive is down.
        """
        head = await self._gates.ask(gate_api.STATUS, None)
        index, position = (own.index, own.position) if own else (0, 0)
        borrow = await self._should_borrow(index, position, head.position)
        if own and not borrow:
            await self._adopt(memory, own, self._site.machine.name)
            borrow = bool(memory.missing.any()) and await self._should_borrow(0, 0, head.position)
        for machine, link in self._links.items() if borrow else ():
            if memory.missing.any():
                with contextlib.suppress(Unavailable):
                    await link.call(api.STATUS, 0, ANSWER_S)
                    sealed = await link.call(
                        api.CHECKPOINT, np.packbits(memory.missing).tobytes(), TRANSFER_S
                    )
                    if theirs := open_checkpoint(sealed, machine.name):
                        await self._adopt(memory, theirs, machine.name)
        if own and memory.missing.any():
            await self._adopt(memory, own, self._site.machine.name)

    async def _should_borrow(self, index: int, position: int, head: int) -> bool:
        return checkpoints.is_far_behind(position, head) or not await self.can_read_after(index)

    async def can_read_after(self, index: int) -> bool:
        try:
            await self._log.entries(index + 1, 0, 1)
        except Unavailable:
            return False
        return True

    async def _adopt(self, memory: Memory, checkpoint: Checkpoint, whose: str) -> None:
        """Spot checks find what is false. What is missing shows in the comparison that precedes voting."""
        if checkpoint.catalog_size > memory.world.catalog.size:
            return
        entries = await self._log.entries(checkpoint.index, gate_api.WAIT_S, 1)
        if not entries and checkpoint.index <= (await self._gates.ask(gate_api.STATUS, None)).index:
            raise Unavailable("the log cannot be read, to check a checkpoint against it")
        if not entries or (entries[0].last, entries[0].time) != (checkpoint.position, checkpoint.time):
            log.warning("ignoring %s's checkpoint of beliefs: its place is not in this log", whose)
            return
        deltas = spot_checks(checkpoint, memory.world)
        excerpt = await self._read(memory, deltas, checkpoint.position)
        if all(excerpt.lacks(d.cited) or is_borne_out(d, excerpt) for d in deltas):
            memory.adopt(checkpoint)
        else:
            log.warning("ignoring %s's checkpoint of beliefs: the log does not bear it out", whose)

    # Deltas

    async def repair(self, memory: Memory) -> None:
        """Compares with every peer, round after round, until the beliefs are within the bound."""
        while (
            await self._round(memory, self._other_zones())
        ).still_wrong > self._site.cluster.divergence_max:
            pass

    async def compare_with_next(self, memory: Memory) -> bool:
        """One round with one peer. True if it changed a belief."""
        links, self._turn = self._other_zones(), self._turn + 1
        return bool(links) and (await self._round(memory, [links[self._turn % len(links)]])).repaired > 0

    def _other_zones(self) -> list[Link]:
        return [link for machine, link in self._links.items() if machine.zone != self._site.machine.zone]

    async def _round(self, memory: Memory, links: list[Link]) -> Round:
        view = memory.view()

        async def ask(link: Link) -> Comparison | None:
            with contextlib.suppress(Unavailable):
                return await link.call(api.COMPARE, view, ANSWER_S)
            return None

        answers = [found for found in await asyncio.gather(*map(ask, links)) if found is not None]
        disputes = [found for found in answers if found.deltas]
        deltas = [delta for found in disputes for delta in found.deltas]
        ours = [Delta.of(memory.beliefs, delta.series) for delta in deltas]
        prefix = max([memory.position] + [found.prefix for found in disputes])
        excerpt = await self._read(memory, deltas + ours, prefix)
        # No await from here on: the caller learns of every change before the beliefs are used again.
        outcome = settle(memory.beliefs, disputes, excerpt, memory.position)
        self.outcomes += outcome.outcomes
        if answers:
            self.distance = outcome.distance
        if outcome.repaired:
            log.warning("repaired the beliefs about %d series from peers and the log", outcome.repaired)
        return outcome

    async def _read(self, memory: Memory, deltas: list[Delta], prefix: int) -> Excerpt:
        """The events that the deltas cite, a whole delta at a time, for as long as `READING_S` allows."""
        excerpt = Excerpt(memory.world, prefix, [])
        cited: dict[int, set[int]] = {}
        for delta in deltas:
            cited.setdefault(delta.series, set()).update(delta.cited)
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(READING_S):
                if deltas:
                    known = await self._gates.ask(gate_api.RETRACTIONS, memory.index)
                    excerpt.retractions = [one.retraction for one in known if one.position <= prefix]
                for positions in cited.values():
                    while lacking := excerpt.lacks(positions):
                        for entry in await self._log.entries_at(lacking[0], 1):
                            excerpt.add(entry, lacking)
        return excerpt


def spot_checks(checkpoint: Checkpoint, world: World) -> list[Delta]:
    """Some of its facts and deploys, among the series that the present policy still reads as such."""
    facts, notices = checkpoint.observed.facts, checkpoint.observed.notices
    lasting = sorted(facts.keys() | notices.keys())
    deltas = []
    for one in random.sample(lasting, min(len(lasting), SPOT_CHECKS)):
        signal = world.policy.signals.get(world.signal_of(one) or "")
        if signal and signal.role == ("deploy" if one in notices else "fact"):
            deltas.append(
                Delta(one, 0, notices=notices[one]) if one in notices else Delta(one, 0, facts[one])
            )
    return deltas


def open_checkpoint(sealed: bytes, whose: str) -> Checkpoint | None:
    return checkpoints.load(
        sealed, msgspec.msgpack.Decoder(Checkpoint).decode, f"{whose}'s checkpoint of beliefs"
    )


def covers_any(sealed: bytes, wanted: bytes) -> bool:
    """Whether a checkpoint has any of these series. It builds no beliefs, so a busy worker can afford it."""
    found = checkpoints.load(
        sealed, msgspec.msgpack.Decoder(_Coverage).decode, "a checkpoint that a peer wants"
    )
    held = found.observed.series if found else b""
    return bool(int.from_bytes(held, "little") & int.from_bytes(wanted, "little"))


class _Series(msgspec.Struct):
    series: bytes


class _Coverage(msgspec.Struct):
    observed: _Series
