"""What every kind of action has in common. `actuator.py` makes each happen at most once."""

import abc
import re
from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import ClassVar

import xxhash

from galewatch.actuators import wall_time
from galewatch.actuators.base import ActionInForce, ActuatorReply, Attempt, Outcome
from galewatch.actuators.kubernetes.api import Api, Object

LIVE_PODS = "status.phase!=Succeeded,status.phase!=Failed"
NAMES_SHOWN_MAX = 5
PLACE_LABEL = "galewatch.io/written-on"
"""A hash of the path of the object that an action's labels were written on. A copy has another path."""

_ACTIONS_LABEL = re.compile(
    r"galewatch\.io/(attempt|began-on|last-rollback|restarting|evicting|pinned-.*|scaled-.*)"
)
_NAME = re.compile(r"[a-z0-9]([-.a-z0-9]{0,251}[a-z0-9])?")


class ChangeDeclined(Exception):
    """The action must not be done to the object as it stands. The message says why."""


class Deleted(Exception):
    """An object that the attempt may have edited has gone. The message names it."""


class ObjectChange(abc.ABC):
    """One edit to one object, and perhaps work that follows from it."""

    is_undo: ClassVar[bool] = False
    once_deleted: ClassVar[ActuatorReply] = ActuatorReply(Outcome.OVERRULED, "the target was deleted")
    """How an attempt ends if its object goes, with whatever was done to it."""

    def __init__(self, api: Api, attempt: Attempt) -> None:
        self.api = api
        self.attempt = attempt
        self.collection, self.name = self.locate(attempt.target)

    @abc.abstractmethod
    def locate(self, target: str) -> tuple[str, str]:
        """The path of the object's collection, and its name."""

    async def read(self) -> Object:
        return self.own(self.collection, await self.api.get(f"{self.collection}/{self.name}"))

    def own(self, collection: str, found: Object) -> Object:
        """The object, without the labels that actions wrote on one that it was copied from."""
        if self.is_copy(collection, found):
            for name in list(filter(_ACTIONS_LABEL.fullmatch, labels(found))):
                del labels(found)[name]
        return found

    def is_copy(self, collection: str, found: Object) -> bool:
        return labels(found).get(PLACE_LABEL) not in (None, _place(collection, found))

    async def store(self, target: Object) -> None:
        labels(target)[PLACE_LABEL] = _place(self.collection, target)
        await self.api.write(self.collection, target)

    def allows(self, param: str) -> bool:
        return self.attempt.params.get(param) in ("yes", "true", 1)

    def check_identity(self, target: Object) -> None:
        """Declines an object that only has the name of the one that the action was decided for."""
        return

    async def redirect(self, target: Object) -> bool:
        """Whether another object is to be edited instead. If so, `read` gives that one from now on."""
        return False

    @abc.abstractmethod
    async def edit(self, target: Object) -> ActuatorReply:
        """Edit the object in memory, and say how the attempt stands once that is stored. Writes nothing."""

    async def tidy(self) -> None:
        """Make a write that should follow the edit at once. It must be safe to repeat."""
        return

    async def advance(self, target: Object) -> ActuatorReply:
        """Carry on after an edit that left the attempt running. Any machine may call this, at any time."""
        return ActuatorReply(Outcome.DONE)

    def stands(self, target: Object) -> bool:
        """Whether the edit of a running attempt is still in place, so that it may evict."""
        return True

    async def cut_short(self, target: Object, reason: str) -> ActuatorReply:
        """How a running attempt ends if it is never advanced again."""
        return ActuatorReply(Outcome.FAILED, f"aborted: {reason}")

    async def finish(self, target: Object) -> None:
        """Clear up after a running attempt, just before its end is stored with `target`."""
        return

    async def tend(self, target: Object, standing: ActionInForce) -> str | None:
        """Look after an action that has ended and is in force. If someone has undone it, say how."""
        return None


def hashed(text: str) -> str:
    """Short and plain enough for a label."""
    return xxhash.xxh32_hexdigest(text.encode())


def _place(collection: str, found: Object) -> str:
    return hashed(f"{collection}/{found['metadata']['name']}")


def is_name(name: str) -> bool:
    return bool(_NAME.fullmatch(name))


def checked(name: str) -> str:
    """A name goes into a path, where an empty or odd one could mean another object, or all of them."""
    if not is_name(name):
        raise ChangeDeclined(f"{name[:300]!r} is not a Kubernetes name")
    return name


def labels(target: Object) -> dict[str, str]:
    found: dict[str, str] = target["metadata"].setdefault("labels", {})
    return found


def annotations(target: Object) -> dict[str, str]:
    found: dict[str, str] = target["metadata"].setdefault("annotations", {})
    return found


def controller(target: Object) -> Object:
    """The reference to whatever manages the object, or an empty one."""
    return next(
        (each for each in target["metadata"].get("ownerReferences", ()) if each.get("controller")), {}
    )


def is_serving(pod: Object) -> bool:
    conditions = {(each["type"], each["status"]) for each in pod["status"].get("conditions", ())}
    return ("Ready", "True") in conditions and not is_terminating(pod)


def is_terminating(pod: Object) -> bool:
    return "deletionTimestamp" in pod["metadata"]


def place_of(service: str, api: Api) -> tuple[str, str]:
    """The namespace and the name of its workload."""
    namespace, is_named, name = service.partition("/")
    return (namespace, name) if is_named else (api.default_namespace, service)


def is_overdue(pod: Object, by: timedelta = timedelta()) -> bool:
    """Whether it was deleted, and its grace period ended at least that long ago."""
    deadline = pod["metadata"].get("deletionTimestamp")
    return deadline is not None and wall_time.now() >= datetime.fromisoformat(deadline) + by


def some_of(names: Sequence[str]) -> str:
    more = len(names) - NAMES_SHOWN_MAX
    return ", ".join(names[:NAMES_SHOWN_MAX]) + (f" and {more} more" if more > 0 else "")
