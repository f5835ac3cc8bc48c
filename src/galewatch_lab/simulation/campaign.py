"""Many seeds, on several cores."""

import multiprocessing
import time
from collections import Counter
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from functools import partial

from galewatch_lab.simulation.run import Outcome, Scope, simulate


@dataclass
class Summary:
    scope: Scope
    seeds: int = 0
    failures: dict[int, str] = field(default_factory=dict)
    simulated_s: float = 0.0
    cpu_s: float = 0.0
    entries: int = 0
    marks: dict[str, int] = field(default_factory=Counter)
    seeds_with: dict[str, int] = field(default_factory=Counter)
    """For each mark, how many seeds reached it."""

    def add(self, outcome: Outcome, cpu_s: float) -> None:
        self.seeds += 1
        self.simulated_s += outcome.simulated_s
        self.cpu_s += cpu_s
        self.entries += outcome.entries
        if outcome.failure is not None:
            self.failures[outcome.seed] = outcome.failure
        for mark, count in outcome.marks.items():
            self.marks[mark] += count
            self.seeds_with[mark] += 1


def run_seeds(
    scope: Scope, seeds: range, workers: int, trace: Callable[[str], None] | None = None
) -> Generator[tuple[Outcome, float], None, None]:
    """Each seed's outcome and CPU time, in the order of the seeds. Closing it drops the rest."""
    if workers == 1 or trace is not None:
        yield from (_timed(scope, seed, trace) for seed in seeds)
        return
    with multiprocessing.get_context("spawn").Pool(workers) as pool:
        yield from pool.imap(partial(_timed, scope), seeds)


def _timed(scope: Scope, seed: int, trace: Callable[[str], None] | None = None) -> tuple[Outcome, float]:
    started = time.process_time()
    return simulate(scope, seed, trace), time.process_time() - started
