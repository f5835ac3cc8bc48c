"""The answer to a stop, which says what may still reach a target after it."""

import asyncio
import contextlib

import msgspec

from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gate.client import GateClient

PATIENCE_S = 1.0
"""The stop holds already, and is acknowledged even if every gate is down."""


class OpenAttempt(msgspec.Struct):
    id: str
    attempt: int
    kind: str
    target: str


class Stopped(msgspec.Struct):
    stopped: bool
    open_attempts: list[OpenAttempt] | None
    """Those that were claimed before the stop, and may still run. Null if no gate said so in time."""


async def stopped_at(gates: GateClient, index: int) -> Stopped:
    """`index` is that of the stop's entry. Nothing is claimed after it, so the list is complete."""
    with contextlib.suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            seen = await gates.ask_any(api.OVERVIEW, index)
        acts = sorted((act for act in seen.unfinished if act.state != "pending"), key=lambda act: act.number)
        return Stopped(True, [OpenAttempt(act.id, act.attempt, act.kind, act.target) for act in acts])
    return Stopped(True, None)
