"""The actuators that one executor has open, and whether this machine can use each."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.base import (
    ActionInForce,
    Actuator,
    ActuatorReply,
    Outcome,
    Permit,
    Recognise,
    Started,
    Withheld,
    any_action,
)
from galewatch.actuators.open import open_actuator
from galewatch.errors import InvalidInput
from galewatch.executor.core import ActuatorCall
from galewatch.trouble import Trouble

log = logging.getLogger(__name__)

PROBE_EVERY_S = 1.0
IDLE_PROBE_EVERY_S = 30.0
"""So that an expired token comes to light before the incident that needs it."""
TENDED_S = 10.0
"""An actuator stays open for so long after an action in force was last looked after through it."""
UNANSWERED_S = 20.0
"""A target that takes connections, but has answered nothing useful for this long, is a trouble too."""


class OpenActuator:
    def __init__(self, setting: str) -> None:
        self.setting = setting
        self.actuator: Actuator | None = None
        self.unreachable: str | None = None
        """Why. Until a probe passes, this machine leaves the target's work to the others."""
        self.failing: tuple[float, float, str] | None = None
        """The first and the last of an unbroken run of useless answers, and the last one's note."""
        self.calls = 0
        self.tended_at = -math.inf
        self.login = setting
        """The setting whose credentials it uses: its own, until the target denies those."""
        self.may_be_stranger = False
        """That login has another query, which may hold a new key, or may name another account."""
        self.is_denied = False
        self._surprise = ""

    def surprised_by(self, error: Exception) -> str:
        """The note for a failure that the actuator did not foresee. Its own text could hold a password."""
        note = f"calling it raised {type(error).__name__}, which this machine has logged"
        if note != self._surprise:
            self._surprise = note
            log.error("the actuator %s failed", credentials.address_of(self.setting), exc_info=error)
        return note

    def note(self, reply: ActuatorReply, now: float) -> None:
        if reply.outcome is Outcome.UNSENT:
            self.unreachable = reply.note or "it cannot be reached"
        elif reply.outcome in (Outcome.LOST, Outcome.DEFERRED):
            since = self.failing[0] if self.failing and now - self.failing[1] < UNANSWERED_S else now
            self.failing = since, now, reply.note
        elif reply.outcome is not Outcome.VOID:  # A void between two useless answers is no progress.
            self.failing = None

    def trouble(self, now: float) -> str | None:
        if self.failing and not self.unreachable:
            first, last, note = self.failing
            return note if last - first >= UNANSWERED_S > now - last else None
        return self.unreachable


class OpenActuators:
    def __init__(
        self,
        folder: Path,
        tasks: asyncio.TaskGroup,
        recognise: Recognise = any_action,
        started: Started = lambda _: None,
    ) -> None:
        self._folder, self._tasks, self._recognise, self._started = folder, tasks, recognise, started
        self._targets: dict[str, OpenActuator] = {}
        self._wanted: Mapping[str, set[str]] = {}
        self._current: Mapping[str, str] = {}

    @property
    def usable(self) -> set[str]:
        return {name for name, target in self._targets.items() if target.actuator and not target.unreachable}

    def keep(self, settings: Mapping[str, set[str]], current: Mapping[str, str]) -> None:
        """Opens these, and closes each of the others once its calls have ended.

        Each has those that took its place. `current` has those that are set now, by their settings' names.
        """
        self._wanted, self._current = settings, current
        for setting in sorted(settings - self._targets.keys()):
            self._open(setting)

    def _open(self, setting: str) -> OpenActuator:
        self._targets[setting] = target = OpenActuator(setting)
        self._tasks.create_task(self._tend(target))
        return target

    async def call(self, call: ActuatorCall, permit: Permit) -> ActuatorReply:
        target = self._targets.get(call.actuator)
        if target is None or target.actuator is None:
            return ActuatorReply(Outcome.UNSENT)
        if (may_be_stranger := target.may_be_stranger) and call.verb == "execute":
            return ActuatorReply(Outcome.UNSENT)  # It is then claimed anew, for the present setting.
        target.calls, login = target.calls + 1, target.login
        try:
            if call.verb == "abort":
                reply = await target.actuator.abort(call.attempt, call.reason)
            elif call.verb == "settle":
                reply = await target.actuator.settle(call.attempt, permit)
            else:
                reply = await target.actuator.execute(call.attempt, permit)
        except Withheld:
            return ActuatorReply(Outcome.UNSENT)  # Which is no fault of the target's.
        except Exception as error:
            reply = ActuatorReply(Outcome.LOST, target.surprised_by(error))
        finally:
            target.calls -= 1
        if may_be_stranger and reply.outcome is Outcome.VOID:
            reply = ActuatorReply(
                Outcome.CANNOT_SETTLE, "only the new key was asked, which may be another account's"
            )
        target.is_denied = reply.is_denied
        self._renew_login(target)
        if reply.is_denied and target.login != login and call.verb != "execute":
            return ActuatorReply(Outcome.LOST)  # So the question is asked again.
        target.note(reply, time.monotonic())
        return reply

    async def tend(
        self, setting: str, in_force: list[ActionInForce], permit: Callable[[ActionInForce], Awaitable[None]]
    ) -> dict[str, str]:
        target = self._targets.get(setting) or self._open(setting)
        target.tended_at = time.monotonic()
        if target.actuator is None:
            return {}
        try:
            return await target.actuator.tend(in_force, permit)
        except Exception as error:
            target.note(ActuatorReply(Outcome.LOST, target.surprised_by(error)), time.monotonic())
            return {}

    def troubles(self) -> Iterator[Trouble]:
        for setting, target in self._targets.items():
            if why := target.trouble(time.monotonic()):
                address = credentials.address_of(setting)
                if names := [name for name, value in self._current.items() if value == setting]:
                    yield Trouble(min(names), f"The actuator {address} cannot be used: {why}")
                else:
                    yield Trouble("former_actuator", f"An action at {address} cannot be settled: {why}")

    async def _tend(self, target: OpenActuator) -> None:
        def url() -> URL:
            return credentials.resolve(self._folder, target.login)

        actuator: Actuator | None = None
        probed = -math.inf
        while (
            target.setting in self._wanted or target.calls or time.monotonic() - target.tended_at < TENDED_S
        ):
            self._renew_login(target)  # The target may have had its new password before the setting did.
            if target.unreachable or time.monotonic() - probed >= IDLE_PROBE_EVERY_S:
                try:
                    actuator = actuator or await asyncio.to_thread(
                        open_actuator, target.setting, url, self._recognise, self._started
                    )
                    target.unreachable = await actuator.probe()
                except Exception as error:
                    target.unreachable = target.surprised_by(error)
                target.actuator, probed = actuator, time.monotonic()
            await asyncio.sleep(PROBE_EVERY_S)
        del self._targets[target.setting]
        if actuator:
            await actuator.close()

    def _renew_login(self, target: OpenActuator) -> None:
        if target.setting in self._current.values():
            target.login, target.may_be_stranger = target.setting, False
        elif target.is_denied and (found := self._successor(target.setting)):
            target.login, target.may_be_stranger = found

    def _successor(self, former: str) -> tuple[str, bool] | None:
        """The setting that replaced this one, if only its password or query differs. And if the query does.

        Another account at the same address has its own records, and would call this one's attempts void.
        """
        successors = self._wanted.get(former, set())
        if len(successors) != 1:
            return None
        (successor,) = successors
        with suppress(InvalidInput):
            old, new = (credentials.resolve(self._folder, one) for one in (former, successor))
            has_other_query, old, new = old.query != new.query, old.with_query(None), new.with_query(None)
            if new.with_user(None) == old or new.with_password(None) == old.with_password(None):
                return successor, has_other_query
        return None
