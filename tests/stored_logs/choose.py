"""Stores the recorded logs that add branch coverage: `python -m tests.stored_logs.choose FOLDER`.

`FOLDER` is one that `record` has written into. This needs the package `coverage`. Run `refresh` afterwards.
"""

import heapq
import math
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

import coverage

from tests.stored_logs import storage
from tests.stored_logs.driver import Replay, limits_of

MEASURED = [f"*/galewatch/{part}/*" for part in ("gate", "evidence")]
WORTH = {0: 5, 1: 1}
"""Of a branch, by how many logs take it already. One log may pass through it to no visible effect."""
TRANSCRIPTS_BYTES = 300_000
"""The room that is left for new transcripts, and for old ones to grow."""


class Measured(NamedTuple):
    bundle: str
    name: str
    size: int
    branches: set[int]


def measure(folder: Path, bundle: str) -> list[Measured]:
    measured, tracer = [], coverage.Coverage(data_file=None, branch=True, include=MEASURED)
    for log in storage.read_logs(bundle, folder):
        tracer.erase()
        with limits_of(log), tracer.collect():
            Replay(log).advance(len(log.entries))
        data = tracer.get_data()
        branches = {(path, arc) for path in data.measured_files() for arc in data.arcs(path)}
        measured.append(Measured(bundle, log.name, len(storage.pack([log])), set(map(hash, branches))))
    return measured


def measure_all(folder: Path) -> list[Measured]:
    with ProcessPoolExecutor(4) as pool:  # Its processes are forked, so they all hash alike.
        return [log for logs in pool.map(partial(measure, folder), storage.bundles(folder)) for log in logs]


def choose(stored: list[Measured], candidates: list[Measured], room: int) -> list[Measured]:
    """Takes the candidate that adds most for its size, until none that fits adds anything."""
    taken, chosen = Counter(branch for log in stored for branch in log.branches), []
    names = {(log.bundle, log.name) for log in stored}
    queue = [(-math.inf, at) for at, log in enumerate(candidates) if (log.bundle, log.name) not in names]
    while queue:
        log = candidates[at := heapq.heappop(queue)[1]]
        gain = sum(WORTH.get(taken[branch], 0) for branch in log.branches) / log.size
        if not gain or log.size > room:
            continue
        if queue and -queue[0][0] > gain:  # Gains only fall, so those in the queue are upper bounds.
            heapq.heappush(queue, (-gain, at))
        else:
            chosen.append(log)
            taken.update(log.branches)
            room -= log.size
    return chosen


def store(chosen: list[Measured], folder: Path) -> None:
    names = defaultdict(set)
    for log in chosen:
        names[log.bundle].add(log.name)
    for bundle, wanted in names.items():
        old = storage.read_logs(bundle) if storage.logs_path(bundle).exists() else []
        storage.write_logs(
            bundle, old + [log for log in storage.read_logs(bundle, folder) if log.name in wanted]
        )


if __name__ == "__main__":
    recorded = Path(sys.argv[1])
    free = storage.BYTES_MAX - TRANSCRIPTS_BYTES - storage.stored_bytes()
    store(added := choose(measure_all(storage.FOLDER), measure_all(recorded), free), recorded)
    print(f"{len(added)} logs were added.")
