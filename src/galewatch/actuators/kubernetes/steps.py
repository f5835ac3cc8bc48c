"""What is left of each `scale` on an object, kept in its labels. No IO.

A *step* is the range of counts that an action covers. Steps in one direction lie on top of one another, so
undoing one moves those above it, and a count that someone has put back takes away from those that it no
longer reaches. Each direction counts without the other's steps: 6 to 4 to 6 is `6.4` and `6.8`.
"""

import re
from typing import NamedTuple

from galewatch.actuators.kubernetes.api import Object
from galewatch.actuators.kubernetes.change import hashed, labels

STEP_LABEL = "galewatch.io/scaled-"
"""With a hash of the kind and the item. Its value is such as `4.7`, and `undone.HASH` after the undo.
A label cannot begin with a minus sign, so `m` stands for that."""
UNDONE = "undone"
LABELS_MAX = 64
"""Items come and go, so past this number the labels of undone steps are dropped."""


class ScaleStep(NamedTuple):
    before: int
    after: int

    @property
    def size(self) -> int:
        return self.after - self.before

    def left_at(self, count: int) -> "ScaleStep":
        """The part that this count still reaches."""
        nearer = min if self.size > 0 else max
        return ScaleStep(nearer(self.before, count), nearer(self.after, count))

    def moved(self, by: int) -> "ScaleStep":
        return ScaleStep(self.before + by, self.after + by)

    def __str__(self) -> str:
        return f"{self.before}.{self.after}".replace("-", "m")


def label_for(kind: str, item: str = "") -> str:
    return STEP_LABEL + hashed(kind + item)


def in_force(target: Object) -> dict[str, ScaleStep]:
    return {
        name: ScaleStep(*(int(one.replace("m", "-")) for one in found.groups()))
        for name, step in labels(target).items()
        if name.startswith(STEP_LABEL) and (found := re.fullmatch(r"(m?\d+)\.(m?\d+)", step))
    }


def opposed(target: Object, by: int) -> int:
    """The sum of the steps whose direction is not that of `by`."""
    return sum(one.size for one in in_force(target).values() if one.size * by < 0)


def trim(target: Object, count: int) -> None:
    """Cuts each step down to what this count leaves of it. After `3.5`, a count of 3 leaves nothing."""
    whole, reached = in_force(target), {by > 0: count - opposed(target, by) for by in (1, -1)}
    left = {name: one.left_at(reached[one.size > 0]) for name, one in whole.items()}
    was, now = (sum(one.size for one in its.values()) for its in (whole, left))
    if was != now and was * now <= 0:  # All that they did together has been put back.
        left = dict.fromkeys(whole, ScaleStep(count, count))
    labels(target).update({name: str(one) for name, one in left.items()})


def add(target: Object, label: str, new: ScaleStep) -> None:
    trim(target, new.before)
    labels(target).pop(label, None)
    if len(names := [name for name in labels(target) if name.startswith(STEP_LABEL)]) >= LABELS_MAX:
        for name in set(names) - in_force(target).keys():
            del labels(target)[name]
    labels(target)[label] = str(new.moved(-opposed(target, new.size)))


def remove(target: Object, label: str, action: str, step: ScaleStep, by: int) -> None:
    """Steps that were made on top of the undone one now begin `by` further back. To those in the other
    direction, any part of it that stays is now part of the count."""
    for name, one in in_force(target).items():
        if one.size * by > 0:
            labels(target)[name] = str(one.moved(step.size + by))
        elif (one.before - step.after) * by <= 0:
            labels(target)[name] = str(one.moved(by))
    labels(target)[label] = undone(action)


def undone(action: str) -> str:
    return f"{UNDONE}.{hashed(action)}"
