"""What an executor may ask of a target, and what it can learn.

An actuator sends each attempt at most once, and reports a target's trouble as an outcome, never by raising.
Only `VOID` allows another attempt, and only `UNSENT` allows the same one to be sent again.

Just before each effect, with nothing left to wait for, an actuator awaits its caller's `Permit`.
"""

import enum
import math
from collections.abc import Awaitable, Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from typing import Literal, Protocol

BLOCKED = "blocked: "
"""Begins the note of a running attempt that something holds up. A minute of the same note pages."""

Lease = Callable[[], AbstractContextManager[None]]
"""Entered around a write, it keeps that from leaving long after its permit."""

Permit = Callable[[], Awaitable[Lease | None]]
"""Returns if an effect is allowed at this moment, and raises `Withheld` if not."""


class Withheld(Exception):
    """An effect is no longer allowed, or that cannot be told. It says nothing of the target.

    It leaves an actuator only if the call has changed nothing.
    """


async def unconditionally() -> None:
    """The permit of a caller that has no orders to obey."""


Recognise = Callable[[str, int], Awaitable[None]]
"""Is told the id and fence of the last action that a target remembers, before another is made over it.

It raises `Withheld` if the log should know that action and does not.
"""


async def any_action(action: str, fence: int) -> None:
    """What a caller that has no log recognises."""


Started = Callable[["Attempt"], None]
"""Is told that a target has begun an attempt, while the call that sent it is still open."""


@dataclass(frozen=True, slots=True)
class Attempt:
    """One try at one action. `fence` rises from each action on a target to the next."""

    id: str
    attempt: int
    fence: int
    kind: str
    target: str
    params: Mapping[str, object]
    known_bad: tuple[str, ...] = ()
    """For a rollback, the versions between `to` and `from` that were seen failing."""
    templates: Mapping[str, str] = field(default_factory=dict)
    """For a rollback, the service's `templates` in the inventory."""
    by_person: bool = False
    """Protection holds back only the agent's own actions."""
    verb: str = ""
    """What Kubernetes is to do, if that is not the kind's name."""
    decided_at: float = math.inf
    """Log time. An object that was made later is not the one that was meant, whatever its name."""
    undoes: str = ""
    """The kind whose effect it takes back, if it is an undo."""
    undone: str = ""
    undone_params: Mapping[str, object] = field(default_factory=dict)
    """The id and parameters of that kind's action."""
    item: str = ""
    """The part of the target that it is for, if its kind has items. An undo has its action's."""
    ailed_ts: float = math.inf
    """Of the item's last bad sample before the decision. Nothing is known against a pod made later."""
    cluster: str = ""
    """The Kubernetes cluster in which the target was discovered, if it was."""
    site: str = ""
    """The target's. A named site's prefix begins `target`, and the parameter `host`."""


@dataclass(frozen=True, slots=True)
class ActionInForce:
    """An action that has ended, and is in force."""

    id: str
    kind: str
    target: str
    went_here: bool = True
    """It is known to have been sent to the actuator that is asked about it."""
    rolling_back: frozenset[str] = frozenset()
    """The services that have a rollback under way, which it must not hold up."""
    verb: str = ""
    cluster: str = ""
    """The Kubernetes cluster in which it was carried out, if that is known."""
    site: str = ""


class Outcome(enum.StrEnum):
    DONE = "done"
    RUNNING = "running"  # It started. Settle it until it ends.
    FAILED = "failed"  # It started, and will not succeed. What it changed stays in force until it is undone.
    OVERRULED = "overruled"  # It started, and then a person put the target back. Nothing is left to undo.
    VOID = "void"  # It never started, and the target refuses it from now on.
    REFUSED = "refused"  # The target declined the action: it did not run and never will.
    DEFERRED = "deferred"  # The target turned this attempt away for now. Once it is void, try another.
    UNSENT = "unsent"  # This machine could not reach the target, and the call changed nothing there.
    LOST = "lost"  # No usable answer. The call may or may not have taken effect.
    CANNOT_SETTLE = "cannot_settle"  # The target has no way to say what became of an attempt.


Conflict = Literal["fence", "other", "unclear", "presumed"]
"""Whether a target turned an attempt away for its fence. It said so (`fence`), or said that it did not
(`other`). Otherwise that is `presumed` of a 409, and `unclear` of an attempt that it settles as failed."""


@dataclass(frozen=True, slots=True)
class ActuatorReply:
    outcome: Outcome
    note: str = ""
    """Why, in the target's own words. It is logged and shown to people, so it must hold no secret."""
    wait_s: float = 0
    """How long the target asked to be left alone."""
    is_fenced: bool = False
    """With `REFUSED`: the fence was too low, or the target had voided or already had that attempt."""
    remembers_s: float = math.inf
    """With `VOID`: how far back the target's record goes. It says nothing of an older attempt."""
    is_denied: bool = False
    """The target did not accept the login."""
    conflict: Conflict = "presumed"
    is_throttled: bool = False
    """The target answered 429, so all calls to it should slow down, and not only this attempt's."""
    refused_abort: bool = False
    """The target has turned an abort down, whatever became of the plain question that followed."""


class Actuator(Protocol):
    """Making one connects to nothing. It reads its credentials when it uses them."""

    async def execute(self, attempt: Attempt, permit: Permit) -> ActuatorReply:
        """Send the attempt, once. Never answers `VOID` or `CANNOT_SETTLE`."""

    async def settle(self, attempt: Attempt, permit: Permit) -> ActuatorReply:
        """Ask what became of an attempt. Safe to repeat, from any machine, and from several at once.

        Never answers `REFUSED` or `DEFERRED`. With `RUNNING`, the note says what the attempt waits for.
        """

    async def abort(self, attempt: Attempt, reason: str) -> ActuatorReply:
        """Like `settle`, but first stop whatever the attempt has yet to do. It undoes nothing.

        It is how a stop reaches the target, so it needs no permit.
        An attempt that was cut short has `FAILED`. One that cannot be stopped is still `RUNNING`.
        """

    async def tend(
        self, in_force: Sequence[ActionInForce], permit: Callable[[ActionInForce], Awaitable[None]]
    ) -> dict[str, str]:
        """Look after these. Returns the id of each that someone else has undone, with a note of how."""

    async def probe(self) -> str | None:
        """Why this machine cannot use the target now, or `None` if it can. It changes nothing there."""

    async def close(self) -> None: ...
