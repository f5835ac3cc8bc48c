"""True time, and the one source of chance.

Invariant: the seed alone decides what happens. Events run in the order of their times and then of their
scheduling, and nothing reads a real clock or the address of an object.
"""

import heapq
import itertools
import math
import random
from collections import Counter
from collections.abc import Callable
from typing import Any

EPOCH = 1_800_000_000.0
"""What a clock that is right shows when a run begins."""


class Broken(Exception):
    """The system broke a promise or an invariant."""


class Timeline:
    def __init__(self, seed: str, trace: Callable[[str], None] | None = None) -> None:
        self.now = 0.0
        self.rng = random.Random(seed)
        self.serials = itertools.count()
        self.marks: Counter[str] = Counter()
        """How often each fault struck, and each rare branch ran."""
        self.trace = trace
        self._agenda: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []

    def after(self, delay_s: float, action: Callable[..., object], *arguments: object) -> None:
        heapq.heappush(self._agenda, (self.now + delay_s, next(self.serials), action, arguments))

    def run(self, finished: Callable[[], bool]) -> None:
        while not finished():
            self.now, _, action, arguments = heapq.heappop(self._agenda)
            action(*arguments)

    def chance(self, probability: float) -> bool:
        return self.rng.random() < probability

    def between(self, low: float, high: float) -> float:
        """Every order of magnitude is as likely as any other."""
        return math.exp(self.rng.uniform(math.log(low), math.log(high)))

    def mark(self, what: str, detail: object = "") -> None:
        self.marks[what] += 1
        self.note(f"{what} {detail}")

    def note(self, text: str) -> None:
        if self.trace is not None:
            self.trace(f"{self.now:9.4f} {text}")
