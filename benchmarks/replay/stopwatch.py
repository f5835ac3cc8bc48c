"""Times stretches of one thread's work, and says where that time goes."""

import random
import signal
import time
from collections import Counter
from pathlib import Path
from types import FrameType

SAMPLE_EVERY_S = 2e-4
SHOWN_SHARE_MIN = 0.003
_LEFT_OUT = str(Path(__file__).parents[1]), "<"
"""The starts of the file names of the benchmarks' own frames, and of the interpreter's."""


class Stopwatch:
    """Adds up the thread's CPU time while it runs."""

    def __init__(self) -> None:
        self.spent_s, self.is_running = 0.0, False

    def start(self) -> None:
        self.is_running = True
        self.spent_s -= time.thread_time()

    def stop(self) -> None:
        self.spent_s += time.thread_time()
        self.is_running = False


class Profile:
    """Samples the stack while a stopwatch runs. A tracing profiler would overstate small functions."""

    def __init__(self, watch: Stopwatch) -> None:
        self._watch, self._stacks = watch, Counter[tuple[str, ...]]()
        signal.signal(signal.SIGALRM, self._sample)

    def switch(self, on: bool) -> None:
        """The first sample comes at a random time, so that samples do not keep step with rounds."""
        signal.setitimer(signal.ITIMER_REAL, on * random.uniform(1e-5, SAMPLE_EVERY_S), SAMPLE_EVERY_S)

    def _sample(self, _: int, frame: FrameType | None) -> None:
        stack = []
        while frame and self._watch.is_running:
            if frame.f_code is Profile._sample.__code__:
                return  # The last sample is still being taken.
            if not (path := frame.f_code.co_filename).startswith(_LEFT_OUT):
                stack.append(f"{path.rpartition('/')[2].removesuffix('.py')}:{frame.f_code.co_qualname}")
            frame = frame.f_back
        if stack:
            self._stacks[tuple(reversed(stack))] += 1

    def print_tree(self) -> None:
        """Each function's share in percent, under its caller."""
        tree, total = Counter[tuple[str, ...]](), self._stacks.total()
        for stack, count in self._stacks.items():
            tree.update({stack[:depth]: count for depth in range(1, len(stack) + 1)})

        def largest_first(stack: tuple[str, ...]) -> list[tuple[int, str]]:
            return [(-tree[stack[:depth]], name) for depth, name in enumerate(stack, 1)]

        for stack in sorted(tree, key=largest_first):
            if tree[stack] >= SHOWN_SHARE_MIN * total:
                print(f"{100 * tree[stack] / total:5.1f} {' ' * len(stack)}{stack[-1]}")
