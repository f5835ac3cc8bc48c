"""What a machine's first worker does for all of them: it chooses their number, and speaks for them."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from galewatch.cluster import sizing
from galewatch.cluster.config import LocalMachine
from galewatch.cluster.workers import worker_name, worker_port
from galewatch.errors import Unavailable
from galewatch.gate.api import Assignment
from galewatch.replica import api
from galewatch.trouble import Trouble
from galewatch.wire.machine import MachineClient
from galewatch.wire.rpc import Link

STATUS_S = 0.9
OUTAGE_S = 60.0
"""A worker that restarts is voting again well within this."""


class WorkerPool:
    def __init__(self, local_machine: LocalMachine) -> None:
        self._local_machine, self._supervisor = local_machine, MachineClient(local_machine)
        self._links: dict[int, Link] = {}
        """To the others, by number."""
        self._answered_at: dict[int, float] = {}
        self._running = 0
        """How many the supervisor was last told to run."""

    def wanted(self, assignment: Assignment) -> int:
        """Moving groups has a cost, so a crew that is running shrinks only by half or more."""
        series, share = assignment.series, assignment.share
        least, size, most = (
            self._size_for(one, share)
            for one in (sizing.with_slack(series), series, int(series * sizing.SLACK))
        )
        return (
            assignment.crew if self._running and least <= assignment.crew < max(2 * size, most + 1) else size
        )

    def _size_for(self, series: int, share: float) -> int:
        holds_log, workers = (
            self._local_machine.machine.holds_log,
            sizing.processes(self._local_machine, series, share).workers,
        )
        return 1 if holds_log and not share else workers + (holds_log and workers > 1)

    async def run(self, size: int) -> None:
        for number in range(size, len(self._links) + 1):
            self._links.pop(number).close()
        for number in range(len(self._links) + 1, size):
            self._links[number] = Link(self._local_machine, self._local_machine.machine, worker_port(number))
            self._answered_at[number] = time.monotonic()
        with contextlib.suppress(Unavailable):  # The next assignment brings another try.
            if size != self._running:
                await self._supervisor.run("replicas", size)
                self._running = size

    async def ask_others(self, position: int) -> list[api.WorkerStatus]:
        return await asyncio.gather(
            *(self._ask(number, link, position) for number, link in self._links.items())
        )

    async def _ask(self, number: int, link: Link, position: int) -> api.WorkerStatus:
        name = worker_name(self._local_machine.machine.name, number)
        with contextlib.suppress(Unavailable):
            status = await link.call(api.STATUS, position, STATUS_S)
            self._answered_at[number] = time.monotonic()
            return status
        silent = [Trouble("worker_silent", f"Its worker {name} does not answer.")]
        line = api.WorkerLine(name, 0, 0, "an answer")
        troubles = silent if time.monotonic() - self._answered_at[number] >= OUTAGE_S else []
        return api.WorkerStatus(f"its worker {name} to answer", 0, 0, 0, 0, 0, 0, 0, troubles, workers=[line])


def together(first: api.WorkerStatus, others: list[api.WorkerStatus]) -> api.WorkerStatus:
    """One machine's. Only the first calls a model."""
    every, texts = [first, *others], dict[str, dict[str, None]]()
    for trouble in (trouble for one in every for trouble in one.troubles):
        texts.setdefault(trouble.key, {})[trouble.summary] = None
    return replace(
        first,
        waiting_for=next(filter(None, (one.waiting_for for one in every)), None),
        prefix=min(one.prefix for one in every),
        groups=sum(one.groups for one in every),
        reasoner_calls=sum(one.reasoner_calls for one in every),
        divergence=max(one.divergence for one in every),
        grafts=sum(one.grafts for one in every),
        deltas_rejected=sum(one.deltas_rejected for one in every),
        troubles=[Trouble(key, " ".join(its)) for key, its in texts.items()],
        workers=[line for one in every for line in one.workers],
    )
