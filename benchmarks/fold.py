"""CPU time of the evidence fold alone, on 40,000 services: `python benchmarks/fold.py`.

It also runs under the Python of an installed 0.5.0, for comparison. The floor is a loop in NumPy that only
reads each sample's row, from a table of the same size.
"""

import time

import msgspec
import numpy as np

from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.observations import Observations
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World

SERVICES, HOSTS, RUN, START = 40_000, 10_000, 4000, 1.8e9
EVENTS_PER_S, ROW_BYTES = 80_000, 128


class Unwatched:
    def moved(self, series: int, position: int) -> None:
        pass


def make_world() -> World:
    services = [
        {
            "id": f"s{number}",
            "group": f"g{number % 1200}",
            "tenant": "t",
            "hosts": [f"h{(number + 7 * place) % HOSTS}" for place in range(3)],
            "version": "v1",
        }
        for number in range(SERVICES)
    ]
    hosts = [{"id": f"h{number}", "rack": f"r{number // 40}"} for number in range(HOSTS)]
    inventory = parse_inventory(
        msgspec.json.encode({"hosts": hosts, "tenants": [{"id": "t"}], "services": services})
    )
    return World.of(parse_policy(default_policy_text()), inventory)


def fold(seen: Observations, series: np.ndarray, values: np.ndarray, start: float = START) -> float:
    """Returns the seconds taken, at `EVENTS_PER_S` of log time."""
    runs = []
    for first in range(0, len(series), RUN):
        positions = np.arange(first, min(first + RUN, len(series)))
        ts, logged = start + positions / EVENTS_PER_S, positions + round((start - START + 60) * EVENTS_PER_S)
        runs.append(
            Samples(logged, series[positions], ts, values[positions], [(logged.item(0), ts.item(-1))], {})
        )
    began = time.thread_time()
    for run in runs:
        seen.fold(run)
    return time.thread_time() - began


def floor_ns(order: np.ndarray) -> float:
    table = np.ones((len(order), ROW_BYTES // 8))
    began = time.thread_time()
    for first in range(0, len(order), RUN):
        table.take(order[first : first + RUN], axis=0)
    return (time.thread_time() - began) / len(order) * 1e9


def main() -> None:
    world, random = make_world(), np.random.default_rng(0)
    every = random.permutation(np.concatenate([world.series["error_rate"], world.series["latency_ms"]]))
    print(f"the floor: {min(floor_ns(random.permutation(len(every))) for _ in range(3)):.0f} ns an event")
    for share in 0, 0.01, 0.02, 0.05, 0.2:
        seen = Observations(world, Unwatched())
        fold(seen, np.tile(every, 5), np.zeros(5 * len(every)), START - 15)
        # Every third round is healthy, so that no series fires.
        spikes = random.random((30, len(every))) < np.array([[1.5], [1.5], [0]] * 10) * share
        seconds = fold(seen, np.tile(every, 30), spikes.reshape(-1) * 1000.0)
        print(f"{share:.0%} of samples spike: {seconds / spikes.size * 1e9:.0f} ns an event")
    began = time.thread_time()
    saved = seen.save()
    took_ms = (time.thread_time() - began) * 1e3
    print(f"a checkpoint: {len(msgspec.msgpack.encode(saved)) / 1e6:.0f} MB, copied in {took_ms:.0f} ms")
    seconds = fold(seen, np.tile(every, 8), np.zeros(8 * len(every)), START + 200)
    print(f"all {len(every):,} series come back from silence: {seconds:.1f} s")


if __name__ == "__main__":
    main()
