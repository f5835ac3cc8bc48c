"""The webhook actuator: `POST URL/execute` and `POST URL/settle`."""

import logging
from typing import Literal

import msgspec
from yarl import URL

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.http import Answer, Caller, NoAnswer

log = logging.getLogger(__name__)

EXECUTE_TIMEOUT_S = 300.0
"""From a target that cannot settle, a late answer is the only way to learn the outcome."""


class _Settlement(msgspec.Struct):
    state: Literal["done", "running", "failed", "void"]


class Webhook:
    def __init__(self, url: URL, timeout_s: float = EXECUTE_TIMEOUT_S) -> None:
        self._url = url
        self._callers = {"execute": Caller(timeout_s=timeout_s), "settle": Caller()}

    async def execute(self, attempt: Attempt) -> Outcome:
        try:
            answer = await self._post("execute", msgspec.to_builtins(attempt))
        except NoAnswer as error:
            return error.outcome
        if answer.status == 200:
            return Outcome.DONE
        if answer.status == 202:
            return Outcome.RUNNING
        log.warning(
            "executing %s: the actuator answered %d: %r", attempt.id, answer.status, answer.body[:200]
        )
        return Outcome.REFUSED if 400 <= answer.status < 500 else Outcome.LOST

    async def settle(self, attempt: Attempt) -> Outcome:
        try:
            answer = await self._post("settle", {"id": attempt.id, "attempt": attempt.attempt})
        except NoAnswer as error:
            return error.outcome
        if answer.status == 404:
            return Outcome.CANNOT_SETTLE
        if answer.status != 200:
            log.warning("settling %s: the actuator answered %d", attempt.id, answer.status)
            return Outcome.LOST
        try:
            return Outcome(msgspec.json.decode(answer.body, type=_Settlement).state)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            log.warning("settling %s: the actuator's answer is not valid: %s", attempt.id, error)
            return Outcome.LOST

    async def close(self) -> None:
        for caller in self._callers.values():
            await caller.close()

    async def _post(self, verb: str, body: object) -> Answer:
        return await self._callers[verb].call("POST", (self._url / verb).with_query(self._url.query), body)
