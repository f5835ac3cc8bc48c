"""Recomputes the decision history, by folding the log from its first entry through a second gate.

It runs as a child of the gate, at the lowest priority, and writes a history of its own. That is used only
if the fold ends on the running gate's digest, which covers every byte of every decision.
"""

import asyncio
import contextlib
import logging
import os
import sys
from pathlib import Path

from galewatch.cluster.config import Site
from galewatch.errors import Malformed, Unavailable
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.gate import Gate
from galewatch.gate.history.store import History, remove
from galewatch.log.client import LogClient

log = logging.getLogger(__name__)

READ_BYTES_MAX = 1 << 20
UNSAVED_ROWS_MAX = 5000
RETRY_S = 0.5


def scratch_path(site: Site) -> Path:
    return site.data / "gate" / "recomputed.sqlite"


async def in_child_process(site: Site) -> bool:
    """Says whether `scratch_path` now holds every decision that had been made when this was called."""
    arguments = "recompute", site.folder, site.machine.name, site.data
    child = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", "galewatch.node", *arguments, stdin=asyncio.subprocess.PIPE
    )
    try:
        return await child.wait() == 0
    finally:
        with contextlib.suppress(ProcessLookupError):
            child.kill()


async def serve(site: Site) -> None:
    os.nice(19)
    with contextlib.closing(LogClient(site)) as log_client:
        goal = await GateClient(site, log_client).ask(api.STATUS, None, 30)
        await fold(log_client, goal, scratch_path(site))


async def fold(log_client: LogClient, goal: api.GateStatus, path: Path) -> None:
    remove(path)
    gate = Gate()
    with contextlib.closing(History(path)) as history:
        while (index := gate.clock.index) < goal.index:
            try:
                entries = await log_client.entries(index + 1, api.WAIT_S, READ_BYTES_MAX)
            except Unavailable:
                await asyncio.sleep(RETRY_S)
                continue
            history.record(gate.apply(entries[: goal.index - index]))
            if history.unsaved >= UNSAVED_ROWS_MAX or gate.clock.index == goal.index:
                if not await history.save():
                    raise Unavailable(f"{path} cannot be written")
                log.info("recomputed %d of %d decisions", history.whole_to, goal.decisions)
    if (digest := gate.memory.totals.digest) != goal.hash:
        raise Malformed(f"up to entry {goal.index} the log's decisions hash to {digest}, not {goal.hash}")
