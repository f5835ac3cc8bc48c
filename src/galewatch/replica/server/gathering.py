"""Gathers witnesses' summaries from a large zone's workers, on behalf of all of them.

In a storm each worker wants summaries from every other, several times a second. If they asked one another, a
worker's calls would grow with its zone. So in a large zone each asks only the member's first replicas
process, which has no groups. That joins the requests, sends each worker the slots that it reads, and splits
the answers again.

Invariant: a request gets only what the workers said after it came. A slot that went to the wrong worker is
left out, which its requester takes for "nobody answered", and goes to all of them next time.
"""

import asyncio
import time
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from galewatch.errors import Unavailable
from galewatch.native.library import Integers
from galewatch.native.witnesses import TOLD
from galewatch.policy.catalog import lengthened
from galewatch.replica import api
from galewatch.replica.causes import bulletins
from galewatch.replica.repair.exchange import Offer, SummariesWanted
from galewatch.wire.rpc import Link

DIRECT_MAX = 12
"""In a zone with no more workers than this they ask one another, which saves a hop."""
GAP_S = 0.06
"""The least time between two gatherings, each of which calls every worker."""
ANSWER_S = 0.2
"""A worker that takes longer is left out, so that it does not hold up the rest."""
READERS_KEPT_S, READERS_ANSWER_S = 30.0, 5.0
"""How often a worker is asked which slots it reads, and how long it has to answer."""
_UNKNOWN = -1
_RAW = np.dtype((np.void, TOLD.itemsize))


class Readers:
    """Remembers which worker reads each subject of one signal. Workers go by their places in the zone."""

    def __init__(self) -> None:
        self._workers = np.zeros(0, np.int16)

    def note(self, slots: Integers, worker: int) -> None:
        self._make_room(slots)
        self._workers[slots] = worker

    def answered(self, worker: int, asked: Integers, offered: Integers) -> None:
        """Notes which of the slots that a worker was asked for it does read."""
        self._workers[asked[self._workers[asked] == worker]] = _UNKNOWN
        self.note(offered, worker)

    def split(self, slots: Integers, workers: int) -> list[Integers]:
        """Returns the slots to ask of each worker: its own, and those whose reader is not known."""
        self._make_room(slots)
        readers = self._workers[slots]
        order = readers.argsort(kind="stable")
        unknown, *known = np.split(slots[order], readers[order].searchsorted(np.arange(workers)))
        return [np.concatenate([own, unknown]) for own in known]

    def _make_room(self, slots: Integers) -> None:
        if (last := int(slots.max(initial=0))) >= len(self._workers):
            self._workers = lengthened(self._workers, last * 5 // 4 + 1, _UNKNOWN)


def slots_in(message: Offer | SummariesWanted) -> Integers:
    return np.frombuffer(message.slots, "<i8")


def split_offers(offers: Sequence[Offer], requests: Sequence[SummariesWanted]) -> list[list[Offer]]:
    """Returns each request's answer: one offer of its summaries, and then any bulletins that it wants.

    That offer has the oldest prefix and epoch of all, so it is refused if any one of them would be.
    """
    if not offers:
        return [[] for _ in requests]
    prefix, epoch_start = min(offer.prefix for offer in offers), min(offer.epoch_start for offer in offers)
    slots = np.concatenate([slots_in(offer) for offer in offers])
    told = np.frombuffer(b"".join([offer.told for offer in offers]), TOLD)
    order = np.lexsort((-told["at"], slots))  # If two workers speak of a slot, the newer word comes first.
    slots, rows = np.append(slots[order], -1), told.view(_RAW)
    answers = []
    for request in requests:
        places = slots[:-1].searchsorted(wanted := slots_in(request))
        places = places[slots[places] == wanted]
        own = Offer(
            prefix, epoch_start, request.signal, slots[places].tobytes(), rows[order[places]].tobytes()
        )
        with_bulletins = [
            Offer(offer.prefix, offer.epoch_start, offer.signal, b"", b"", bulletins=chosen)
            for holdings in request.readers
            for offer in offers
            if (chosen := bulletins.choose(offer.bulletins, holdings))
        ]
        answers.append([own, *with_bulletins])
    return answers


class _Request(NamedTuple):
    wanted: SummariesWanted
    answer: "asyncio.Future[list[Offer]]"


class Gatherer:
    """Gathers one signal's summaries from the workers behind these links."""

    def __init__(self, signal: str, links: Sequence[Link], tasks: asyncio.TaskGroup) -> None:
        self.links, self._signal, self._tasks = links, signal, tasks
        self._readers, self._waiting = Readers(), list[_Request]()
        self._next_at = self._readers_due_at = 0.0

    def gather(self, wanted: SummariesWanted) -> "asyncio.Future[list[Offer]]":
        if not self._waiting:
            self._tasks.create_task(self._gather_waiting())
        self._waiting.append(request := _Request(wanted, asyncio.get_running_loop().create_future()))
        return request.answer

    async def _gather_waiting(self) -> None:
        await asyncio.sleep(self._next_at - time.monotonic())
        requests, self._waiting, self._next_at = self._waiting, [], time.monotonic() + GAP_S
        wanted = [request.wanted for request in requests]
        readers = [holdings for request in wanted for holdings in request.readers]
        shares = self._readers.split(np.unique(np.concatenate([*map(slots_in, wanted)])), len(self.links))
        if time.monotonic() >= self._readers_due_at:
            self._readers_due_at = time.monotonic() + READERS_KEPT_S
            for worker in range(len(self.links)):
                self._tasks.create_task(self._learn_slots_of(worker))
        offers = await asyncio.gather(
            *(
                self._ask(worker, SummariesWanted(self._signal, slots.tobytes(), readers))
                for worker, slots in enumerate(shares)
                if readers or len(slots)
            )
        )
        for request, answer in zip(requests, split_offers([*filter(None, offers)], wanted), strict=True):
            if not request.answer.done():  # Its caller may have given up.
                request.answer.set_result(answer)

    async def _ask(self, worker: int, wanted: SummariesWanted) -> Offer | None:
        try:
            offer = await self.links[worker].start(api.SUMMARIES, wanted, ANSWER_S)
        except Unavailable:
            offer = None
        self._readers.answered(worker, slots_in(wanted), slots_in(offer) if offer else np.zeros(0, np.int64))
        return offer

    async def _learn_slots_of(self, worker: int) -> None:
        try:
            slots = await self.links[worker].start(api.READ_SLOTS, self._signal, READERS_ANSWER_S)
        except Unavailable:
            return
        self._readers.note(np.frombuffer(slots, "<u4").astype(np.int64), worker)
