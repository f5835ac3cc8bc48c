"""The label that records the latest attempt on an object, and how that attempt stands.

It is a label because `kubectl rollout undo` replaces a Deployment's annotations with an older revision's.
"""

import re
from typing import NamedTuple

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.fence import given_at
from galewatch.actuators.kubernetes.api import Api, Object
from galewatch.actuators.kubernetes.change import ChangeDeclined, annotations, hashed, labels

MARK_LABEL = "galewatch.io/attempt"
CLUSTER_LABEL = "galewatch.io/written-by"
"""A hash of the id of the Galewatch that wrote the mark. A copy may keep labels and drop annotations."""
ACTION_ANNOTATION = "galewatch.io/action"  # The mark has only a hash of the id.
NOTE_ANNOTATION = "galewatch.io/note"

_MARK = re.compile(r"v1\.(\d+)\.(\d+)\.([0-9a-f]{8})\.(running|done|failed|overruled|void)")


class AttemptMark(NamedTuple):
    fence: int
    attempt: int
    action: str  # A hash of the action's id, since a label holds only 63 plain characters.
    state: Outcome

    @classmethod
    def of(cls, attempt: Attempt, state: Outcome) -> "AttemptMark":
        return cls(attempt.fence, attempt.attempt, hashed(attempt.id), state)

    @classmethod
    def on(cls, target: Object, label: str = MARK_LABEL) -> "AttemptMark | None":
        text = labels(target).get(label)
        if text is None:
            return None
        if not (match := _MARK.fullmatch(text)):
            raise ChangeDeclined(f"its label {label}={text} is not one that this version can read")
        return cls(int(match[1]), int(match[2]), match[3], Outcome(match[4]))

    def is_of(self, action: str) -> bool:
        return self.action == hashed(action)

    def records(self, attempt: Attempt) -> bool:
        return self.is_of(attempt.id) and self.attempt == attempt.attempt

    def precedes(self, attempt: Attempt) -> bool:
        """A log that has lost an action's claim may not know the fence under which it was sent."""
        return self.attempt < attempt.attempt if self.is_of(attempt.id) else self.fence < attempt.fence

    def __str__(self) -> str:
        return f"v1.{self.fence}.{self.attempt}.{self.action}.{self.state}"


def annotated_action(target: Object) -> str:
    """The id in its annotation, if it has one."""
    return annotations(target).get(ACTION_ANNOTATION, "").partition(" ")[2].rpartition(": ")[0]


def cluster_of(action: str) -> str:
    """As `CLUSTER_LABEL` has it. An id begins with its cluster's."""
    return hashed(action.partition("-")[0])


def is_younger_than_its_mark(target: Object, api: Api) -> bool:
    mark = AttemptMark.on(target)
    return mark is not None and api.made_between(target)[0] > given_at(mark.fence) + 1


def is_from_another_cluster(target: Object, attempt: Attempt, api: Api) -> bool:
    """Whether it was made from one that another Galewatch had marked.

    One of our own that was restored from a backup keeps its fence, as does one that both clusters act on.
    """
    action = annotated_action(target)  # Earlier releases wrote no such label.
    cluster = cluster_of(action) if "-" in action else labels(target).get(CLUSTER_LABEL)
    return cluster not in (None, cluster_of(attempt.id)) and is_younger_than_its_mark(target, api)


def is_running_on(target: Object) -> bool:
    """Whether an action is under way on it. Unlike `AttemptMark.on`, it takes any label."""
    return labels(target).get(MARK_LABEL, "").endswith(f".{Outcome.RUNNING}")
