"""Up to 0.8.0, an order that was set aside got 400 and left no receipt, so a copy could still take effect."""

import asyncio
import contextlib

from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.gate import records
from galewatch.gate.dealer.set_aside import verdict_on
from galewatch.gate.state.answers import OrderAnswers
from galewatch.gate.state.memory import Memory
from galewatch.gate.state.patch_receipts import PatchReceipts
from galewatch.log import passes
from galewatch.log.client import LogClient
from galewatch.log.entries import Entry
from galewatch.log.ledger.attestations import Attested


async def leave_receipts(log: LogClient, attested: Attested, memory: Memory) -> None:
    """It also runs for a log of 0.9.0, which may hold such entries. An order that has a receipt keeps it."""
    for index in attested.set_aside:
        if index <= attested.confirmed:  # The gates pass the later ones themselves.
            with contextlib.suppress(Unavailable):  # An entry that has expired must not bar the upgrade.
                for entry in (await log.entries(index, passes.READ_WAIT_S, 1))[:1]:
                    await asyncio.to_thread(_leave_receipt, attested.remains_of(entry), memory)


def _leave_receipt(entry: Entry, memory: Memory) -> None:
    if not (judged := verdict_on(entry)):
        return
    match judged.order:
        case (records.Change() as change) | records.Refused(order=records.Change() as change):
            if judged.verdict and not (receipts := PatchReceipts(memory)).earlier_answer(change):
                receipts.refuse(change, replace(judged.verdict, position=entry.last))
        case order:
            clock = replace(memory.clock, position=entry.last)
            OrderAnswers(clock, memory.receipts).once(order, lambda: judged.verdict)
