"""Fetches the gate's answers to one process's patches, as a stream.

One call is in flight at a time, and it names every patch that waits. The gate answers it as soon as the first
of them is confirmed, for all that are by then. So a round's patches share a call, none waits for a later one,
and a gate that is behind holds one call for each gateway, however many patches wait.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import NamedTuple

from galewatch.errors import Unavailable
from galewatch.gate.api import Lookup
from galewatch.gate.state.memory import Answer
from galewatch.wire.rpc import fail

RETRY_S = 0.1
LOOKUPS_MAX = 1024
"""In one call."""


class _Waiting(NamedTuple):
    lookup: Lookup
    deadline: float
    answer: "asyncio.Future[Answer | None]"


class PatchAnswers:
    def __init__(self, ask: Callable[[list[Lookup]], Awaitable[list[Answer | None]]]) -> None:
        self._ask = ask
        self._waiting: list[_Waiting] = []
        self._asking: asyncio.Task[None] | None = None

    def wait_for(self, lookup: Lookup, patience_s: float) -> "asyncio.Future[Answer | None]":
        """None if no gate has answered in that time."""
        answer: asyncio.Future[Answer | None] = asyncio.get_running_loop().create_future()
        self._waiting.append(_Waiting(lookup, time.monotonic() + patience_s, answer))
        if self._asking is None or self._asking.done():
            self._asking = asyncio.create_task(self._keep_asking())
        return answer

    async def _keep_asking(self) -> None:
        while self._waiting:
            asked = sorted(self._waiting, key=lambda one: one.lookup.index)[:LOOKUPS_MAX]
            try:
                answers = await self._ask([one.lookup for one in asked])
            except Unavailable:
                answers = []
            except Exception as error:
                answers = []
                for one in asked:
                    fail(one.answer, error)
            for one, answer in zip(asked, answers, strict=False):
                if answer is not None and not one.answer.done():
                    one.answer.set_result(answer)
            now = time.monotonic()
            for one in self._waiting:
                if one.deadline <= now and not one.answer.done():
                    one.answer.set_result(None)
            self._waiting = [one for one in self._waiting if not one.answer.done()]
            if answers.count(None) == len(answers):
                await asyncio.sleep(RETRY_S)
