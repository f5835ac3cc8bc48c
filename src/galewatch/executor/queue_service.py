"""Carries requests between executors and the actuators' queues, and keeps this machine's share of the queues.

Each actuator's queue is kept by the first member that answers, in an order that all machines agree on. An
executor that reaches none keeps the queue itself, so a queue is never a reason for a call not to be made.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Container, Iterable
from typing import NoReturn

import xxhash

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import InvalidInput, Unavailable
from galewatch.executor.actuator_queue import ActuatorQueue, QueueGrants, QueueRequest
from galewatch.executor.core import Executor
from galewatch.gate.client import GateClient
from galewatch.wire.fanout import Fanout
from galewatch.wire.link import Link
from galewatch.wire.rpc import Method, Server

ASK: Method[QueueRequest, QueueGrants] = Method("actuator_queue.ask", QueueRequest, QueueGrants)
ANNOUNCE: Method[dict[str, float], None] = Method("actuator_queue.announce", dict[str, float], None)
"""It names actuators that have a queue, each with what is left of its `Retry-After`."""
LIST: Method[None, dict[str, float]] = Method("actuator_queue.list", None, dict[str, float])
"""It asks for what the machine would announce, and for the pauses that it has heard of."""

ASK_EVERY_S = 0.1
ANSWER_S = 1.0
SHUNNED_S = 10.0
"""A member that gave no answer is passed over for this long, or until it answers `LIST`."""
ANNOUNCE_EVERY_S = 2.0


def keepers_of(actuator: str, members: Iterable[str]) -> list[str]:
    return sorted(members, key=lambda name: xxhash.xxh32_intdigest((name + actuator).encode()))


class QueueService:
    def __init__(
        self,
        local_machine: LocalMachine,
        gates: GateClient,
        core: Executor,
        usable: Callable[[], Container[str]],
        on_grant: Callable[[], None],
    ) -> None:
        self._local_machine, self._gates, self._core = local_machine, gates, core
        self._usable, self._on_grant = usable, on_grant
        self._queues: dict[str, ActuatorQueue] = {}
        self._has_news = asyncio.Event()
        self._asking: set[str] = set()
        self._shunned_until: dict[str, float] = {}
        self._has_shunned = asyncio.Event()

    def serve_on(self, server: Server) -> None:
        server.on(ASK, self._on_ask)
        server.on(ANNOUNCE, self._on_announce)
        server.on(LIST, self._on_list)

    async def learn_of_queues(self) -> None:
        """For an executor that has just started, and must not call before the next announcement comes."""

        async def hear_from(keeper: Link) -> None:
            with contextlib.suppress(Unavailable, InvalidInput):
                await self._on_announce(await keeper.call(LIST, None, ANSWER_S))

        await asyncio.gather(*map(hear_from, self._gates.beside_gates(Port.EXECUTOR)))

    async def keep_seeking_keepers(self) -> NoReturn:
        """A keeper that is back serves its own executor, so there are two queues until the others return."""

        async def seek(keeper: Link) -> None:
            with contextlib.suppress(Unavailable, InvalidInput):
                await keeper.call(LIST, None, ANSWER_S)
                self._shunned_until.pop(keeper.machine.name, None)

        while True:
            await self._has_shunned.wait()
            now = time.monotonic()
            self._shunned_until = {name: until for name, until in self._shunned_until.items() if now < until}
            if not self._shunned_until:
                self._has_shunned.clear()
            keepers = self._gates.beside_gates(Port.EXECUTOR)
            await asyncio.gather(*(seek(one) for one in keepers if one.machine.name in self._shunned_until))
            await asyncio.sleep(ASK_EVERY_S)

    def start_asking(self, tasks: asyncio.TaskGroup) -> None:
        """Each actuator has its own task, so that one queue's slow keeper holds up no other."""
        for actuator in self._core.limits.asking:
            if actuator not in self._asking:
                self._asking.add(actuator)
                tasks.create_task(self._keep_asking(actuator))

    async def keep_announcing(self) -> NoReturn:
        """Tells every machine of the queues that are kept here, so that none needs a 429 of its own."""
        executors = Fanout(self._local_machine, Port.EXECUTOR)
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._has_news.wait(), ANNOUNCE_EVERY_S if self._queues else None)
            self._has_news.clear()
            now = time.monotonic()
            self._queues = {name: queue for name, queue in self._queues.items() if queue.is_kept(now)}
            if pauses := self._needed(now):
                await executors.ask(roster.read(self._local_machine).machines, ANNOUNCE, pauses)
            await asyncio.sleep(ASK_EVERY_S)

    async def _keep_asking(self, actuator: str) -> None:
        while actuator in self._core.limits.asking:
            grants = await self._ask(self._core.limits.request(actuator, time.monotonic(), self._usable()))
            self._core.hear_grants(actuator, grants, time.monotonic())
            if grants.calls:
                self._on_grant()
            await asyncio.sleep(ASK_EVERY_S)
        self._asking.remove(actuator)

    async def _ask(self, request: QueueRequest) -> QueueGrants:
        keepers = {link.machine.name: link for link in self._gates.beside_gates(Port.EXECUTOR)}
        for name in keepers_of(request.actuator, keepers):
            if time.monotonic() >= self._shunned_until.get(name, -math.inf):
                try:
                    return await keepers[name].call(ASK, request, ANSWER_S)
                except Unavailable:
                    self._shunned_until[name] = time.monotonic() + SHUNNED_S
                    self._has_shunned.set()
        return await self._on_ask(request)

    async def _on_ask(self, request: QueueRequest) -> QueueGrants:
        now = time.monotonic()
        if is_new := request.actuator not in self._queues:
            self._queues[request.actuator] = ActuatorQueue(now, request.rate_max)
        if is_new or request.throttled_in is not None:
            self._has_news.set()
        return self._queues[request.actuator].ask(request, now)

    async def _on_list(self, _: None) -> dict[str, float]:
        now = time.monotonic()
        return self._needed(now) | self._core.limits.pauses(now)

    def _needed(self, now: float) -> dict[str, float]:
        return {name: queue.pause_s(now) for name, queue in self._queues.items() if queue.is_needed(now)}

    async def _on_announce(self, pauses: dict[str, float]) -> None:
        for actuator, pause_s in pauses.items():
            self._core.limits.hear_of_queue(actuator, pause_s, time.monotonic())
