"""What one worker pays for the rest of a large fleet: following its graph, and its zone's bulletins.

    python -m benchmarks.beliefs.large_fleet [--scale 100] [--workers 20] [--seconds 40]

The tables are filled at random. Their sizes and rates are those of a recorded ordinary day, times the scale.
"""

import argparse
import os
import time
from collections import Counter
from contextlib import contextmanager

import msgspec
import numpy as np

from galewatch.native import marks
from galewatch.replica.causes.bulletins import TROUBLE, BulletinBoard, Editions, hashed
from galewatch.replica.causes.graph import Graph, Rewiring, StoredGraph

SERVICES, INSTANCES, HOSTS, GROUPS = 40_000, 142_000, 10_000, 1_200
MOVES_PER_S, TROUBLED, DEPLOYED = 230, 2_300, 4_500
PASSES_PER_S, FETCHES_PER_S, WINDOW_S, PERIOD_S = 25, 4, 900.0, 4.2

spent_s, longest_s = Counter(), Counter()


@contextmanager
def timed(name):
    began = time.thread_time()
    yield
    spent_s[name] += (took_s := time.thread_time() - began)
    longest_s[name] = max(longest_s[name], took_s)


def encoded(names):
    return msgspec.Raw(msgspec.msgpack.encode(names))


def follow_graph(scale, seconds, rng):
    services, instances, hosts = SERVICES * scale, INSTANCES * scale, HOSTS * scale
    stored = StoredGraph(
        0,
        (np.arange(instances) * services // instances).astype("<i4").tobytes(),
        rng.integers(hosts, size=instances).astype("<i4").tobytes(),
        *(b"", b""),
        encoded([f"service-{number}" for number in range(services)]),
        encoded([f"host-{number}" for number in range(hosts)]),
        encoded([f"rack-{number // 40}" for number in range(hosts)]),
    )
    with timed("opening the graph"):
        graph = Graph(stored)
    for _ in range(seconds * PASSES_PER_S):
        slots = np.unique(rng.integers(instances, size=MOVES_PER_S * scale // PASSES_PER_S))
        moves = np.array([slots, *(rng.integers(count, size=len(slots)) for count in (services, hosts))])
        with timed("following moves"):
            graph.follow(Rewiring(0, moves.tobytes()))


def editions_of(scale, workers, worker, rng):
    """Yields what one worker says at each fetch."""
    shapes = {TROUBLE: (TROUBLED, 2 * INSTANCES, PERIOD_S), WINDOW_S: (DEPLOYED, SERVICES, WINDOW_S)}
    drawn = {topic: np.zeros(count * scale // workers, np.int64) for topic, (count, *_) in shapes.items()}
    while True:
        for topic, (_, slots, lasts_s) in shapes.items():
            are_new = (drawn[topic] == 0) | (rng.random(len(drawn[topic])) < 1 / lasts_s / FETCHES_PER_S)
            drawn[topic][are_new] = rng.integers(slots * scale // workers, size=are_new.sum())
        yield {topic: np.unique(drawn[topic]) * workers + worker for topic in drawn}


def exchange_bulletins(scale, workers, seconds, rng):
    groups = [f"group-{number}" for number in range(GROUPS * scale)]
    mates = [
        (Editions(hashed(groups[worker::workers])), editions_of(scale, workers, worker, rng))
        for worker in range(workers)
    ]
    board, sent_bytes = BulletinBoard(INSTANCES * scale, SERVICES * scale, hashed(groups)), 0
    for fetch in range(seconds * FETCHES_PER_S):
        bulletins = []
        for worker, (editions, said) in enumerate(mates):
            marked = next(said)
            with timed("others" if worker else "issuing bulletins"):
                editions.issue(fetch, {topic: marks.set_of(marked[topic]) for topic in marked})
                bulletins += editions.bulletins([board.holdings])
        sent_bytes += len(msgspec.msgpack.encode(bulletins))
        with timed("taking bulletins"):
            board.take(bulletins)
    del spent_s["others"]
    print(f"bulletins to one worker: {sent_bytes / seconds / 1e6:.2f} MB/s")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scale", type=int, default=100)
    parser.add_argument("--workers", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=40)
    options, rng = parser.parse_args(), np.random.default_rng(1)
    follow_graph(options.scale, options.seconds, rng)
    exchange_bulletins(options.scale, options.workers, options.seconds, rng)
    print(f"opening the graph: {spent_s.pop('opening the graph'):.2f} s")
    for name, total_s in spent_s.items():
        print(f"{name}: {1e3 * total_s / options.seconds:.1f} ms/s, at most {1e3 * longest_s[name]:.0f} ms")
    print(f"load average {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    main()
