"""What is left of each `scale` on an object, kept in its labels. No IO.

A *step* is the range of counts that an action covers. Steps lie on top of one another, so undoing one moves
those above it, and a count that someone has put back takes away from those that it no longer reaches.
"""

import re
from typing import NamedTuple

from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import hashed, labels

STEP_LABEL = "galewatch.io/scaled-"
"""With a hash of the kind and the item. Its value is such as `4.7`, and `undone.HASH` after the undo."""
UNDONE = "undone"
LABELS_MAX = 64
"""Items come and go, so past this number the labels of undone steps are dropped."""


class Step(NamedTuple):
    before: int
    after: int

    @property
    def size(self) -> int:
        return self.after - self.before

    def left_at(self, count: int) -> "Step":
        """The part that this count still reaches."""
        nearer = min if self.size > 0 else max
        return Step(nearer(self.before, count), nearer(self.after, count))

    def __str__(self) -> str:
        return f"{max(0, self.before)}.{max(0, self.after)}"


def label_for(kind: str, item: str = "") -> str:
    return STEP_LABEL + hashed(kind + item)


def in_force(target: Object) -> dict[str, Step]:
    return {
        name: Step(int(found[1]), int(found[2]))
        for name, step in labels(target).items()
        if name.startswith(STEP_LABEL) and (found := re.fullmatch(r"(\d+)\.(\d+)", step))
    }


def add(target: Object, label: str, new: Step) -> None:
    """After `3.5` and a deploy that sets 3, a new `3.5` leaves nothing of the first."""
    earlier = in_force(target)
    earlier.pop(label, None)
    # A step in the other direction has moved the count too, and has put nothing back.
    count = new.before - sum(one.size for one in earlier.values() if one.size * new.size < 0)
    labels(target).update(
        {name: str(one.left_at(count)) for name, one in earlier.items() if one.size * new.size > 0}
    )
    if len(names := [name for name in labels(target) if name.startswith(STEP_LABEL)]) >= LABELS_MAX:
        for name in set(names) - earlier.keys():
            del labels(target)[name]
    labels(target)[label] = str(new)


def remove(target: Object, label: str, action: str, step: Step, by: int) -> None:
    """Steps that were made on top of the undone one now begin `by` further back."""
    for name, one in in_force(target).items():
        if (one.before - step.after) * by <= 0:
            labels(target)[name] = str(Step(one.before + by, one.after + by))
    labels(target)[label] = undone(action)


def undone(action: str) -> str:
    return f"{UNDONE}.{hashed(action)}"
