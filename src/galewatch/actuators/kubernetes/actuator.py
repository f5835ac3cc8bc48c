"""At-most-once actions on a server that knows nothing of attempts.

Each object carries a mark: the latest attempt on it, and how that attempt stands.

1. An edit and its mark are one write, conditional on the version of the object that was read. So the mark
   is there exactly if the edit was made, and a process that was paused after its read cannot write.
2. An attempt is made only over an earlier mark, so marks only move forward.
3. Settling an attempt that has left no mark writes a `void` mark in its place. By 1 and 2 it can never run.

The mark is a label. `kubectl rollout undo` would replace an annotation with an older revision's.
"""

import logging
import re
from typing import NamedTuple

import xxhash

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.http import NoAnswer
from galewatch.actuators.kubernetes.api import Api, ApiError, Object
from galewatch.actuators.kubernetes.changes import CHANGES, Change, Declined
from galewatch.actuators.kubernetes.kubeconfig import Kubeconfig

log = logging.getLogger(__name__)

MARK_LABEL = "galewatch.io/attempt"
ACTION_ANNOTATION = "galewatch.io/action"  # For people. It is never read back.
WRITE_TRIES = 8  # Status updates change an object's version too, so a conflict is routine.

_MARK = re.compile(r"v1\.(\d+)\.(\d+)\.([0-9a-f]{8})\.(running|done|failed|void)")


class _Mark(NamedTuple):
    fence: int
    attempt: int
    action: str  # A hash of the action's id, since a label holds only 63 plain characters.
    state: Outcome

    @classmethod
    def of(cls, attempt: Attempt, state: Outcome) -> "_Mark":
        return cls(attempt.fence, attempt.attempt, xxhash.xxh32_hexdigest(attempt.id.encode()), state)

    @classmethod
    def on(cls, target: Object) -> "_Mark | None":
        text = target["metadata"].get("labels", {}).get(MARK_LABEL)
        if text is None:
            return None
        if not (match := _MARK.fullmatch(text)):
            raise Declined(f"its label {MARK_LABEL}={text} is not one that this version wrote")
        return cls(int(match[1]), int(match[2]), match[3], Outcome(match[4]))

    def precedes(self, attempt: Attempt) -> bool:
        return (self.fence, self.attempt) < (attempt.fence, attempt.attempt)

    def __str__(self) -> str:
        return f"v1.{self.fence}.{self.attempt}.{self.action}.{self.state}"


class Kubernetes:
    def __init__(self, config: Kubeconfig) -> None:
        self._api = Api(config)

    async def execute(self, attempt: Attempt) -> Outcome:
        try:
            change = self._change_for(attempt)
            for _ in range(WRITE_TRIES):
                target = await change.read()
                mark = _Mark.on(target)
                if mark and not mark.precedes(attempt):
                    raise Declined(f"it is fenced off by the label {MARK_LABEL}={mark}")
                await change.edit(target)
                if await self._write(change, target, change.outcome_of_edit):
                    return change.outcome_of_edit
        except NoAnswer as error:
            return error.outcome
        except (Declined, ApiError) as error:
            log.warning("could not %s %s: %s", attempt.kind, attempt.target, error)
            if isinstance(error, Declined) or error.permanent:
                return Outcome.REFUSED
        return Outcome.LOST

    async def settle(self, attempt: Attempt) -> Outcome:
        try:
            change = self._change_for(attempt)
        except Declined:
            return Outcome.VOID  # `execute` refuses this attempt whenever it is asked.
        try:
            for _ in range(WRITE_TRIES):
                if outcome := await self._try_to_settle(change):
                    return outcome
        except NoAnswer as error:
            return error.outcome
        except (Declined, ApiError) as error:
            log.warning("could not settle %s %s: %s", attempt.kind, attempt.target, error)
            if isinstance(error, Declined) or error.status == 404:  # The mark went with the object.
                return Outcome.CANNOT_SETTLE
        return Outcome.LOST

    async def close(self) -> None:
        await self._api.close()

    def _change_for(self, attempt: Attempt) -> Change:
        if attempt.kind not in CHANGES:
            raise Declined(f"the Kubernetes actuator does only {', '.join(CHANGES)}")
        return CHANGES[attempt.kind](self._api, attempt)

    async def _try_to_settle(self, change: Change) -> Outcome | None:
        """The attempt's state, or `None` if the object changed before that could be recorded."""
        attempt = change.attempt
        target = await change.read()
        mark = _Mark.on(target)
        if mark is None or mark.precedes(attempt):
            state = Outcome.VOID
        elif mark.action != _Mark.of(attempt, mark.state).action:
            raise Declined(f"a later action has replaced its mark with {mark}")
        elif mark.attempt != attempt.attempt:
            return Outcome.VOID  # Nothing else allows a later attempt at the same action.
        elif mark.state is not Outcome.RUNNING:
            return mark.state
        elif (state := await change.advance(target)) is Outcome.RUNNING:
            return state
        return state if await self._write(change, target, state) else None

    async def _write(self, change: Change, target: Object, state: Outcome) -> bool:
        """Store the object with its new mark. False means that it had changed, and nothing was written."""
        attempt, metadata = change.attempt, target["metadata"]
        metadata.setdefault("labels", {})[MARK_LABEL] = str(_Mark.of(attempt, state))
        metadata.setdefault("annotations", {})[ACTION_ANNOTATION] = f"{attempt.kind} {attempt.id}: {state}"
        try:
            await self._api.write(change.collection, target)
        except ApiError as error:
            if error.status == 409:
                return False
            raise
        return True
