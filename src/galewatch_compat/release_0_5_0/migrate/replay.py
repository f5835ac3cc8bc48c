"""Brings 0.4.0's gate to the hand-over: the last entry before the first that this release wrote.

Every member finds the same one, since it reads committed entries only.
"""

import logging
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

from galewatch_compat.release_0_5_0.errors import Malformed
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.log.client import LogClient
from galewatch_compat.release_0_5_0.log.entries import Entry, Kind
from galewatch_compat.release_0_5_0.migrate import checkpoint, history
from galewatch_compat.release_0_5_0.migrate.old_gate.actions import Act
from galewatch_compat.release_0_5_0.migrate.old_gate.gate import Checkpoint, OldGate

log = logging.getLogger(__name__)

RETRY_S = 0.1
READ_WAIT_S = 1.0
PASS_S = 10.0
"""Of log time. A pass that spans a long time must treat more series as if they had fallen silent."""
_OLD_KINDS = Kind.EVENTS, Kind.RECORD, Kind.TICK, Kind.MEMBERS


@dataclass
class Replayed:
    gate: OldGate
    began_at: int
    """The position of the checkpoint that it started from, or 0."""
    stored_decisions: int
    """How many are to be read from the stored history. The gate has made the rest again."""
    ended: dict[str, Act]
    upgraded_at: float
    """The log time of the first entry after the hand-over."""


def is_old(entry: Entry) -> bool:
    """A leader of this release opens with a tick that has a payload, or with a stop before that."""
    return entry.kind in _OLD_KINDS and not (entry.kind is Kind.TICK and entry.payload)


async def replay(data: Path, client: LogClient) -> Replayed:
    saved, ended = checkpoint.read(data, "gate", Checkpoint), {}
    try:
        if saved:
            await _check_in_log(saved.memory.clock, client)
            ended = history.ended_actions(data, saved.memory)
    except Malformed as error:
        log.warning("0.4.0's checkpoint cannot be used, so the whole log is read: %s", error)
        saved = None
    gate = OldGate(saved)
    began_at, stored_decisions = gate.clock.position, gate.memory.totals.decisions
    while True:
        entries = await _read(client, gate.clock.index + 1)
        old = list(takewhile(is_old, entries))
        done = 0
        while done < len(old):
            some = [entry for entry in old[done:] if entry.time <= old[done].time + PASS_S]
            gate.apply(some)
            done += len(some)
        if len(old) < len(entries):
            return Replayed(gate, began_at, stored_decisions, ended | gate.ended, entries[len(old)].time)


async def _check_in_log(clock: Clock, client: LogClient) -> None:
    """After a restore, the log may be shorter than the checkpoint, or have other entries at its index."""
    if clock.index > (await client.barrier()).index:
        raise Malformed("it is ahead of the log")
    if clock.index:
        entry = (await _read(client, clock.index))[0]
        if (entry.term, entry.last, entry.time) != (clock.term, clock.position, clock.time):
            raise Malformed("it names an entry that the log does not hold")


async def _read(client: LogClient, index: int) -> list[Entry]:
    while True:
        if entries := await client.entries(index, READ_WAIT_S):
            return entries
