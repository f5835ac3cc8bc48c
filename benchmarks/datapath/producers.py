"""What a batch costs a lone member, and the longest step of a seal, by the number of producers.

PYTHONPATH=. python benchmarks/datapath/producers.py
"""

import itertools
import time

from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.log.ledger.ledger import BATCHES_REMEMBERED
from tests.log.stage import Stage, matching_marks

BATCHES_IN_FRAME, FRAMES_IN_ROUND, ROUNDS = 16, 50, 200
FRAMES_IN_SEGMENT = 1000
"""As at a hundred times the benchmark's fleet. These frames have next to no payload."""


def measure(producers):
    stage = Stage.running(1, segment_entries=FRAMES_IN_SEGMENT)
    for mark in matching_marks():
        stage.write(mark, kind=Kind.MARK)
    stage.run(1)
    member, names = stage.members["a"], [f"load-0123456789-{number}" for number in range(producers)]
    batches = (FrameBatch(300, name, seq, seq) for seq in itertools.count(1) for name in names)

    def run_round():
        """Returns its CPU seconds, without the disk's work."""
        frames = [list(itertools.islice(batches, BATCHES_IN_FRAME)) for _ in range(FRAMES_IN_ROUND)]
        began = time.thread_time()
        for frame in frames:
            member.append(0, Kind.EVENTS, b"rows", frame)
        job = member.take_work().job
        spent_s = time.thread_time() - began
        while job:
            job.run()
            began = time.thread_time()
            member.job_done()
            job = member.take_work().job
            spent_s += time.thread_time() - began
        return spent_s

    for _ in range(BATCHES_REMEMBERED):  # Fill every history.
        frame = Entry(0, 0, 1, 1, 0, 0, Kind.EVENTS, list(itertools.islice(batches, producers)), [], b"")
        member.store.ledger._remember_batches(frame)
    for _ in range(ROUNDS // 4):
        run_round()
    rounds_s = [run_round() for _ in range(ROUNDS)]
    batch_us = 1e6 * sum(rounds_s) / (ROUNDS * FRAMES_IN_ROUND * BATCHES_IN_FRAME)
    print(f"{producers:,} producers: {batch_us:.1f} µs a batch, longest round {1000 * max(rounds_s):.0f} ms")


if __name__ == "__main__":
    for count in 1000, 20_000, 65_536:
        measure(count)
