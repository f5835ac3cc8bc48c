"""What has been stated of one subject's fact, under one set of labels."""

import math
from typing import NamedTuple

STATEMENTS_KEPT = 8


class Statement(NamedTuple):
    date: float
    position: int
    sent_ts: float
    value: float | None


class Fact:
    def __init__(self) -> None:
        self._statements: list[Statement] = []
        self._repeats: list[Statement] = []
        self._count = 0
        self._doubted = False

    def state(self, new: Statement) -> bool:
        """Returns whether it is now the one that holds."""
        self._count += 1
        if any(new[2:] == old[2:] for old in self._statements):
            self._repeats.append(new)
            return False
        self._statements.append(new)
        is_latest = new == max(self._statements)
        self._doubted &= not is_latest
        return is_latest

    def retract(self, first: int, last: int) -> None:
        """The product keeps only a few statements, and of a repeat perhaps nothing."""
        before = len(self._statements)
        self._statements = [each for each in self._statements if not first <= each.position <= last]
        self._repeats = [each for each in self._repeats if not first <= each.position <= last]
        if len(self._statements) < before:
            self._doubted |= self._count > STATEMENTS_KEPT or bool(self._repeats)

    def says(self, value: float) -> set[bool]:
        latest = max(self._statements, default=Statement(-math.inf, 0, 0, None))
        return {False, True} if self._doubted else {latest.value == value}
