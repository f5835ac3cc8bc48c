"""CPU time of the evidence fold alone, on 40,000 services: `python benchmarks/fold.py`."""

import time

import msgspec
import numpy as np

from galewatch.evidence.observations import Observations
from galewatch.evidence.samples import Samples
from galewatch.policy.inventory import parse_inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.world import World

SERVICES, HOSTS, RUN, START = 40_000, 10_000, 4000, 1.8e9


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
    policy = parse_policy(default_policy_text())
    return World.of(policy, inventory)


def fold(seen: Observations, series: np.ndarray, values: np.ndarray, start: float = START) -> float:
    """Returns the seconds taken, at 80,000 events a second of log time."""
    runs = []
    for first in range(0, len(series), RUN):
        positions = np.arange(first, min(first + RUN, len(series)))
        ts = start + positions / 80_000
        runs.append(
            Samples(positions + 1, series[positions], ts, values[positions], [(first + 1, ts[-1])], {})
        )
    began = time.process_time()
    for run in runs:
        seen.fold(run)
    return time.process_time() - began


def main() -> None:
    world, random = make_world(), np.random.default_rng(0)
    every = np.concatenate([world.series["error_rate"], world.series["latency_ms"]])
    for name, count, hot in (
        ("all healthy", 2_000_000, 0.0),
        ("the busiest series fails steadily", 2_000_000, 0.5),
        ("one of its samples in 100 is bad", 2_000_000, (random.random(1_000_000) < 0.01) * 0.5),
        ("it flaps at every sample", 200_000, np.arange(100_000) % 2 * 0.5),
    ):
        series, values = random.choice(every[1:], count), np.zeros(count)
        series[::2], values[::2] = (series[::2] if name == "all healthy" else every[0]), hot
        print(
            f"{name}: {fold(Observations(world, Unwatched()), series, values) / count * 1e9:.0f} ns an event"
        )
    seen = Observations(world, Unwatched())
    fold(seen, every, np.zeros(len(every)))
    print(f"a checkpoint of {len(every):,} series: {len(msgspec.msgpack.encode(seen.save())) / 1e6:.0f} MB")
    seconds = fold(seen, np.tile(every, 8), np.zeros(8 * len(every)), START + 200)
    print(f"all come back from silence: {seconds:.1f} s")


if __name__ == "__main__":
    main()
