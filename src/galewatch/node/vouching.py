"""Tells the log which of a machine's workers are starting, and at work.

A worker that imports its code or decodes a large slice can be silent for seconds. Only its supervisor can
tell that from a worker that is lost, whose groups must move at once.
"""

import asyncio
import contextlib
from typing import NoReturn

import msgspec

from galewatch.cluster.config import LocalMachine
from galewatch.cluster.workers import worker_name
from galewatch.errors import Unavailable
from galewatch.log.client import LogClient
from galewatch.log.entries import Kind
from galewatch.log.ledger.orders import pack_record
from galewatch.node.children import ChildGroup

VOUCH_EVERY_S = 0.5


class Voucher(msgspec.Struct, frozen=True, tag="report"):
    """The gate reads it as a `Report` of no session. Importing that would load all the gate's libraries."""

    worker: str
    session: str = ""
    seq: int = 0
    prefix: int = 0


async def keep_vouching(local_machine: LocalMachine, workers: ChildGroup) -> NoReturn:
    async def vouch(number: int) -> None:
        record = pack_record(Voucher(worker_name(local_machine.machine.name, number)))
        with contextlib.suppress(Unavailable):
            await log.append(Kind.RECORD, record, resend=True)

    with contextlib.closing(log := LogClient(local_machine)):
        while True:
            starting = [number for number, child in enumerate(workers.children) if child.is_starting]
            await asyncio.gather(asyncio.sleep(VOUCH_EVERY_S), *map(vouch, starting))
