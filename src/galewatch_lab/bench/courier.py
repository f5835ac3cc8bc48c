"""Gets one producer's batches acknowledged, one at a time, by whichever machine will answer.

A refusal moves on to the next machine. Silence does too, but the silent request is left running: a frozen
machine then costs a fraction of a second, and a slow one's work is not thrown away. Resending is safe
because every try carries the same producer and number.
"""

import asyncio
import time
from collections import deque
from collections.abc import Mapping, Sequence

import aiohttp
import msgspec
import numpy as np

from galewatch.client import Client, Producer
from galewatch.errors import InvalidInput
from galewatch_lab.check.record import Answer

PATIENCE_MIN_S = 0.2
PAUSE_AFTER_REFUSAL_S = 0.01
"""Grows with each refusal of one batch, so that an outage is not met with a flood of retries."""
PAUSE_MAX_S = 0.1


class _Stored(msgspec.Struct):
    first: int
    count: int


class _Changed(msgspec.Struct):
    position: int


class Courier:
    _ROUTE = "POST", "/v1/events"

    def __init__(self, session: aiohttp.ClientSession, urls: Mapping[str, str], producer: str) -> None:
        """Machines are tried in the order of `urls`, starting from the one that last answered."""
        self._session = session
        self._urls = dict(urls)
        self._producer = producer
        self._machines = deque(urls)
        self._usual_wait_s = 0.0
        """It rises at once and falls slowly, so that an overloaded cluster is not sent each batch twice."""

    def follow(self, urls: Mapping[str, str]) -> None:
        """The machines have changed. Start again from the first of these."""
        self._urls.update(urls)
        self._machines = deque(urls)

    async def deliver(self, seq: int, body: bytes, answers: list[Answer]) -> None:
        """Return once the batch is stored. Every try is added to `answers`, even if this is cancelled."""
        flying: dict[asyncio.Task[Answer], str] = {}
        patience_s = max(PATIENCE_MIN_S, 4 * self._usual_wait_s)
        try:
            while True:
                if (machine := self._machines[0]) not in flying.values():
                    flying[asyncio.create_task(self._post(machine, seq, body, answers))] = machine
                done, _ = await asyncio.wait(flying, timeout=patience_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    del flying[task]
                    if (answer := task.result()).status == 200:
                        if answer.machine in self._machines:
                            self._machines.rotate(-self._machines.index(answer.machine))
                        wait_s = answer.returned - answer.invoked
                        self._usual_wait_s = max(
                            wait_s, self._usual_wait_s + (wait_s - self._usual_wait_s) / 16
                        )
                        return
                if done:
                    await asyncio.sleep(min(PAUSE_MAX_S, PAUSE_AFTER_REFUSAL_S * len(answers)))
                self._machines.rotate(-1)
        finally:
            for task in flying:
                task.cancel()
            await asyncio.gather(*flying, return_exceptions=True)

    async def _post(self, machine: str, seq: int, body: bytes, answers: list[Answer]) -> Answer:
        method, path = self._ROUTE
        url = f"{self._urls[machine]}{path}?producer={self._producer}&seq={seq}"
        invoked, status, stored = time.time(), 0, _Stored(0, 0)
        try:
            async with self._session.request(method, url, data=body) as response:
                text = await response.read()
            status = response.status
            if status == 200:
                stored = self._read(text)
            elif status < 500:
                raise InvalidInput(f"{url} was refused with {status}: {text.decode(errors='replace')}")
        except (aiohttp.ClientError, TimeoutError):
            pass  # Status 0 records that no answer came.
        finally:
            answer = Answer(machine, invoked, time.time(), status, stored.first, stored.count)
            answers.append(answer)
        return answer

    def _read(self, answer: bytes) -> _Stored:
        return msgspec.json.decode(answer, type=_Stored)


class PatchCourier(Courier):
    """For changes to the inventory."""

    _ROUTE = "PATCH", "/v1/inventory"

    def _read(self, answer: bytes) -> _Stored:
        return _Stored(msgspec.json.decode(answer, type=_Changed).position, 1)


class ColumnCourier:
    """Leaves all that to the Python client, and sends columns. Its tries are recorded as one."""

    def __init__(self, client: Client, producer: str, series: Sequence[int]) -> None:
        self._client, self._producer = client, Producer(client, producer)
        self._series = np.array(series)

    async def deliver(self, seq: int, body: bytes, answers: list[Answer]) -> None:
        """`body` is from `Feed.columns`."""
        assert seq == self._producer.next_seq
        rows, ts, value = np.frombuffer(body).reshape(3, -1)
        invoked, status, first, count = time.time(), 0, 0, 0
        try:
            stored = await self._producer.send_columns(self._series[rows.astype(np.int64)], ts, value)
            status, first, count = 200, stored.first, stored.count
        finally:
            answers.append(Answer(self._client.machine, invoked, time.time(), status, first, count))
