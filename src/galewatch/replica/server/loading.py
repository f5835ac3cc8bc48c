"""Gets from a gate the evidence that a worker's stream does not bring: all that came before it read a target.

A gate answers from wherever it stands, which is never short of the stream. The worker takes no delivery while
it waits, and puts the evidence in place when its stream has come to that very position.
"""

import asyncio
import time

from galewatch.errors import Unavailable
from galewatch.gate.api import BEHIND, EVIDENCE, EvidenceWanted, Parcel
from galewatch.gate.client import GateClient
from galewatch.gate.dealer.opening import read_evidence
from galewatch.replica.beliefs.steps import PastEvidence
from galewatch.replica.server.feeding.starting import SliceStart
from galewatch.replica.server.progress import Progress
from galewatch.replica.server.source import TRANSFER_S, fetch
from galewatch.replica.server.streams import Starved, WorkerStream
from galewatch.replica.voting.stances import Stances

EMPTY_PULLS_MAX = 3


async def load(stances: Stances, stream: WorkerStream, gates: GateClient) -> None:
    """Opens the stream. The long steps are taken on a thread, so that the worker can say that it is alive."""
    progress = stream.progress
    start, empty_pulls = SliceStart(*await progress.after(stream.open())), 0
    async with stream.reading_ahead():
        parcel = await progress.after(_ask_for_evidence(start.wanted, gates))
        past = progress.through(map(read_evidence, await fetch(gates, parcel, progress)))
        while start.delivery.update.position < parcel.position:
            if later := await stream.next():
                start.add(later)
                progress.advance()
            elif (empty_pulls := empty_pulls + 1) >= EMPTY_PULLS_MAX:
                raise Starved("its events have fallen behind the gate")
        stances.start(await asyncio.to_thread(start.beliefs, stances.zone, parcel.position, past))
    stances.absorb(*start.delivery)


async def _ask_for_evidence(wanted: EvidenceWanted, gates: GateClient) -> Parcel:
    """Bears with a gate that is behind for a while, since giving up would waste the opening."""
    deadline = time.monotonic() + TRANSFER_S
    while True:
        try:
            return await gates.ask(EVIDENCE, wanted, TRANSFER_S)
        except Unavailable as error:
            if BEHIND not in str(error) or time.monotonic() > deadline:
                raise


async def fetch_past(stances: Stances, gates: GateClient) -> PastEvidence | None:
    """Of the targets that have moved to a running worker."""
    targets = stances.beliefs.unseen.wanted()
    try:
        parcel = await gates.ask(EVIDENCE, EvidenceWanted(stances.index, targets))
        parts = list(map(read_evidence, await fetch(gates, parcel, Progress())))
        return PastEvidence(parcel.position + 1, targets, parts, stances.beliefs.unseen.signals)
    except Unavailable:
        return None
