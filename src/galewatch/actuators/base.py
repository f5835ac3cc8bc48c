"""What an executor may ask of a target, and what it can learn.

An actuator sends each attempt at most once, and reports a target's trouble as an outcome, never by raising.
Only `VOID` and `UNSENT` prove that an attempt did not run and cannot run later.
"""

import enum
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Protocol


@dataclass(frozen=True, slots=True)
class Attempt:
    """One try at one action. `fence` rises from each action on a target to the next."""

    id: str
    attempt: int
    fence: int
    kind: str
    target: str
    params: Mapping[str, object]


class Outcome(enum.StrEnum):
    DONE = "done"
    RUNNING = "running"  # It started. Settle it until it ends.
    FAILED = "failed"  # It started, and will not succeed.
    VOID = "void"  # It never started, and the target refuses it from now on.
    REFUSED = "refused"  # The target declined to execute it: it did not run and never will.
    UNSENT = "unsent"  # This request never left the machine. From `settle`, that says nothing of the attempt.
    LOST = "lost"  # No usable answer. The request may or may not have taken effect.
    CANNOT_SETTLE = "cannot_settle"  # The target has no way to say what became of an attempt.


class Actuator(Protocol):
    async def execute(self, attempt: Attempt) -> Outcome:
        """Send the attempt, once. The answer is `DONE`, `RUNNING`, `REFUSED`, `UNSENT` or `LOST`."""

    async def settle(self, attempt: Attempt) -> Outcome:
        """Ask what became of an attempt. Safe to repeat, from any machine. Never answers `REFUSED`."""

    async def close(self) -> None: ...
