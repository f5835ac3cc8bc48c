"""Sends the policy's PromQL queries to the `prometheus` setting, and stores the answers.

Only the gateway beside the log's leader asks, so Prometheus gets each query once, and the answers are dated
by the clock that log time follows.
"""

import asyncio
import contextlib
import logging
import time
from typing import NoReturn

from galewatch.actuators import credentials
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.actuators.prometheus import send_query
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gateway.api.telemetry import reader_of, store
from galewatch.gateway.backend.backend import REFRESH_EVERY_S, Backend, next_beat
from galewatch.gateway.intake.intake import Intake
from galewatch.ingest.queries import ANSWER_BYTES_MAX, Element, decode_answer, elements_of
from galewatch.policy.schema import QUERY_EVERY_S, Signal

log = logging.getLogger(__name__)

PATIENCE_S = 10.0
SENDER = -1
"""For the intake's shares, in which all queries count as one sender."""


class Queries:
    def __init__(self, backend: Backend, intake: Intake) -> None:
        self._backend, self._intake = backend, intake
        self._caller = Caller(timeout_s=PATIENCE_S, bytes_max=ANSWER_BYTES_MAX)

    async def run(self) -> NoReturn:
        await self._backend.until_ready()
        asking: dict[tuple[str, Signal], asyncio.Task[NoReturn]] = {}
        async with contextlib.AsyncExitStack() as stack, asyncio.TaskGroup() as tasks:
            stack.push_async_callback(self._caller.close)
            while True:
                wanted = await self._wanted()
                for one in asking.keys() - wanted:
                    asking.pop(one).cancel()
                for one in wanted - asking.keys():
                    asking[one] = tasks.create_task(self._keep_asking(*one))
                await next_beat(REFRESH_EVERY_S)
        raise AssertionError("the queries have stopped")

    async def _wanted(self) -> set[tuple[str, Signal]]:
        """The signals that this gateway is to ask for now."""
        backend = self._backend
        with contextlib.suppress(Unavailable):
            queries = {(name, one) for name, one in backend.settings.policy.signals.items() if one.query}
            machine = backend.site.machine
            if queries and machine.holds_log and (await backend.log.status()).leader == machine.name:
                return queries
        return set()

    async def _keep_asking(self, name: str, signal: Signal) -> NoReturn:
        answered_at, has_failed = time.monotonic(), False
        while True:
            began = time.monotonic()
            # An answer that the log does not take is lost, and its series fall silent like any others.
            with contextlib.suppress(Unavailable, InvalidInput):
                failure = await self._ask_and_store(name, signal)
                if failure and not has_failed:
                    log.warning("the query of %s fails: %s", name, failure)
                if not (has_failed := bool(failure)):
                    answered_at = time.monotonic()
                elif time.monotonic() - answered_at >= self._backend.settings.policy.unknown_after_s:
                    summary = f"The query of {name} is failing, so it supports no action or undo: {failure}"
                    await self._backend.warn(f"query {name}", summary)
            await asyncio.sleep(began + (signal.every_s or QUERY_EVERY_S) - time.monotonic())

    async def _ask_and_store(self, name: str, signal: Signal) -> str:
        """Returns why the query failed, or "" if it did not."""
        backend, ts, failure = self._backend, time.time(), ""
        try:
            elements = await ask(backend, self._caller, signal.query or "", PATIENCE_S)
            await backend.catch_up()
            await backend.names.load_directory()
            if backend.settings.policy.signals.get(name) != signal:
                return ""
            collected = await asyncio.to_thread(decode_answer, name, elements, reader_of(backend), ts)
        except (InvalidInput, NoAnswer, TimeoutError) as error:
            if backend.settings.policy.signals.get(name) != signal:
                return ""
            failure = str(error) or f"Prometheus gave no answer within {PATIENCE_S:g} s"
            collected = decode_answer(name, [], reader_of(backend), ts, failure)
        await store(backend, self._intake, SENDER, collected)
        return failure


async def ask(backend: Backend, caller: Caller, query: str, patience_s: float) -> list[Element]:
    if (setting := backend.settings.controls.setting("prometheus")) is None:
        raise InvalidInput("no server is set. Run `galewatch settings set prometheus URL`")
    base = credentials.resolve(backend.site.folder, setting)
    async with asyncio.timeout(patience_s):
        answer = await send_query(caller, base, query)
    if answer.status != 200:
        raise InvalidInput(f"{base.origin()} answered {answer.quoted}")
    return await asyncio.to_thread(elements_of, answer.body)
