"""The webhook actuator: `POST URL/execute` and `POST URL/settle`."""

import contextlib
import dataclasses
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, Literal

import msgspec
from yarl import URL

from galewatch.actuators import wall_time
from galewatch.actuators.base import (
    ActionInForce,
    ActuatorReply,
    Attempt,
    Conflict,
    Outcome,
    Permit,
    Started,
    unconditionally,
)
from galewatch.actuators.http import Caller, HttpResponse, NoAnswer
from galewatch.errors import InvalidInput

EXECUTE_TIMEOUT_S = 300.0
"""From a target that cannot settle, a late answer is the only way to learn the outcome."""
EXPIRES_HEADER, EXPIRES_AFTER_S = "Galewatch-Expires", 10
"""Lets a target that keeps no records turn away a call from an executor that was paused."""
PLAIN_S = 300.0

_FORBIDDEN, _FENCED, _THROTTLED = 403, 409, 429
_CALLER_REJECTED = 401, 407
_BUSY = 408, 425, _THROTTLED


class _Refusal(msgspec.Struct):
    fenced: bool


class _Settlement(msgspec.Struct):
    state: Literal["done", "running", "failed", "overruled", "void", "unknown"]
    note: object = None
    remembers_s: float = math.inf
    fenced: object = None

    @property
    def conflict(self) -> Conflict:
        """A void attempt needs no word of its fence, since the next one gets the 409."""
        if self.fenced is True and self.state in ("void", "failed"):
            return "fence"
        return "unclear" if self.state == "failed" and self.fenced is not False else "other"


class Webhook:
    def __init__(
        self, url: Callable[[], URL], timeout_s: float = EXECUTE_TIMEOUT_S, started: Started = lambda _: None
    ) -> None:
        """`url` is asked at each call, so that new credentials take effect at once."""
        self._url, self._started = url, started
        self._patient, self._prompt = Caller(timeout_s=timeout_s, status_suffices=True), Caller()
        self._connects = True
        self._rejected: Attempt | None = None
        """One that this machine was not allowed to settle."""
        self._plain_until: dict[tuple[str, int], float] = {}
        """By attempt: its refused abort used up the target's limit, so until then it is only settled."""

    async def execute(self, attempt: Attempt, permit: Permit = unconditionally) -> ActuatorReply:
        fields = "id", "attempt", "fence", "kind", "target", "params"
        body = {name: getattr(attempt, name) for name in fields} | (
            {"site": attempt.site} if attempt.site else {}
        )
        headers = {EXPIRES_HEADER: str(int(wall_time.seconds()) + EXPIRES_AFTER_S)}

        def on_status(status: int) -> None:
            if status in (200, 202):
                self._started(attempt)

        try:
            answer = await self._call("POST", "execute", body, permit, headers=headers, on_status=on_status)
        except NoAnswer as error:
            return error.reply
        if answer.status in (200, 202):
            # A target that streams its progress sends its 200 first, and is done when the body ends.
            return ActuatorReply(
                Outcome.DONE if answer.status == 200 and not answer.hung else Outcome.RUNNING
            )
        if answer.status == _FENCED:
            refusal = _quoting(Outcome.REFUSED, answer)
            return dataclasses.replace(refusal, is_fenced=True, conflict=_conflict_in(answer.body))
        if answer.status in _CALLER_REJECTED + _BUSY:
            return _quoting(Outcome.DEFERRED, answer)
        return _quoting(Outcome.REFUSED if 400 <= answer.status < 500 else Outcome.LOST, answer)

    async def settle(self, attempt: Attempt, permit: Permit = unconditionally) -> ActuatorReply:
        return await self._settle(attempt, permit)

    async def abort(self, attempt: Attempt, reason: str) -> ActuatorReply:
        """It rides on `settle`, so a target that cannot abort needs no new route, and simply answers."""
        now, key = time.monotonic(), (attempt.id, attempt.attempt)
        self._plain_until = {other: until for other, until in self._plain_until.items() if now < until}
        if key not in self._plain_until:
            reply = await self._settle(attempt, abort=reason)
            if reply.outcome is not Outcome.CANNOT_SETTLE:
                return reply
        # A target that allows no unknown field turns the question down.
        if (reply := await self._settle(attempt)).is_throttled:
            self._plain_until.setdefault(key, now + PLAIN_S)
        return dataclasses.replace(reply, refused_abort=True)

    async def tend(
        self, in_force: Sequence[ActionInForce], permit: Callable[[ActionInForce], Awaitable[None]]
    ) -> dict[str, str]:
        """The contract has no route for this."""
        return {}

    async def probe(self) -> str | None:
        """The contract has no route for this, so the target is troubled only after a call has failed."""
        try:
            self._url()
            if self._rejected:
                reply = await self._settle(self._rejected)
                return reply.note if reply.outcome is Outcome.UNSENT else None
            if not self._connects:
                await self._call("OPTIONS", "settle")
        except InvalidInput as error:
            return str(error)
        except NoAnswer as error:
            return None if self._connects else str(error)
        return None

    async def close(self) -> None:
        await self._patient.close()
        await self._prompt.close()

    async def _settle(self, attempt: Attempt, permit: Permit | None = None, **more: str) -> ActuatorReply:
        try:
            answer = await self._call(
                "POST", "settle", {"id": attempt.id, "attempt": attempt.attempt} | more, permit
            )
        except NoAnswer as error:
            return error.reply
        self._rejected = attempt if answer.status in _CALLER_REJECTED else None
        if self._rejected:
            return _quoting(Outcome.UNSENT, answer)
        if answer.status in _BUSY or (answer.status >= 500 and answer.status != 501):
            return _quoting(Outcome.LOST, answer)
        if answer.status == 200:
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                told = msgspec.json.decode(answer.body, type=_Settlement)
                note = answer.redact(told.note) if isinstance(told.note, str) else ""
                if told.state != "unknown":
                    return ActuatorReply(
                        Outcome(told.state), note, remembers_s=told.remembers_s, conflict=told.conflict
                    )
                if note:
                    return ActuatorReply(Outcome.CANNOT_SETTLE, note)
        # A redirect or a login page will be the same next time, so a person must look.
        return _quoting(Outcome.CANNOT_SETTLE, answer)

    async def _call(
        self, method: str, route: str, body: object = None, permit: Permit | None = None, **options: Any
    ) -> HttpResponse:
        try:
            url = self._url()
        except InvalidInput as error:
            raise NoAnswer(Outcome.UNSENT, str(error)) from None
        caller = self._patient if route == "execute" else self._prompt
        try:
            where = (url / route).with_query(url.query)
            answer = await caller.call(method, where, body, permit=permit, **options)
        except NoAnswer as error:
            self._connects = error.outcome is not Outcome.UNSENT
            raise
        self._connects = True
        return dataclasses.replace(answer, url=url, path_is_secret=True)  # The route is no secret.


def _conflict_in(body: bytes) -> Conflict:
    """A webhook need not send `fenced`, and its words are no evidence."""
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return "fence" if msgspec.json.decode(body, type=_Refusal).fenced else "other"
    return "presumed"


def _quoting(outcome: Outcome, answer: HttpResponse) -> ActuatorReply:
    is_denied = answer.status in (*_CALLER_REJECTED, _FORBIDDEN)
    return ActuatorReply(
        outcome,
        f"the target answered {answer.quoted}",
        answer.retry_after_s,
        is_denied=is_denied,
        is_throttled=answer.status == _THROTTLED,
    )
