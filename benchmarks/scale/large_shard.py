"""What one shard of a large fleet spends on calm services: `python -m benchmarks.scale.large_shard`.

A shard has a slot for each of the fleet's hosts and tenants, which no replay of a tiled log shows. This one
has two partitions of a fleet of a hundred times, whose series all report every ten seconds, with some noise.
"""

import argparse
import time
from collections import Counter
from collections.abc import Callable
from itertools import count, islice

import numpy as np
import psutil

from galewatch.evidence.frames.samples import Samples
from galewatch.gate import checkpoint
from galewatch.gate.shard.shard import Shard
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster
from galewatch.policy.catalog import STRAY
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.partitions import PARTITIONS, partition_of, partitions_of
from galewatch.policy.slices.slice import Slice
from galewatch.policy.world import World

HOSTS, TENANTS, SERVICES = 10_000, 2_000, 40_000
OWN, START, PERIOD_S, ROUNDS_PER_S, NOISE = (0, 1), 1.8e9, 10, 25, 0.02
HEALTHY_AND_NOISY = {
    "error_rate": (0.001, 0.03),
    "latency_ms": (20, 400),
    "hw_errors": (0, 5),
    "quota_used": (0.5, 1.2),
}


def make_world(scale: int) -> World:
    random, hosts = np.random.default_rng(0), [f"h{number}" for number in range(scale * HOSTS)]
    names = (name for number in count() if partition_of("service", name := f"s{number}") in OWN)
    services = [
        Service(name, f"g{at % 1200}", f"t{at % TENANTS}", [hosts[first + 41 * n] for n in range(3)], "v1")
        for at, name in enumerate(islice(names, scale * SERVICES * len(OWN) // PARTITIONS))
        for first in [random.integers(len(hosts) - 100)]
    ]
    inventory = Inventory(
        hosts=[Host(name, f"r{number // 40}") for number, name in enumerate(hosts)],
        tenants=[Tenant(f"t{number}") for number in range(scale * TENANTS)],
        services=services,
    )
    return World.unpack(World.of(parse_policy(default_policy_text()), inventory).pack())


def own_series(world: World) -> tuple[np.ndarray, np.ndarray]:
    """Returns the series that the shard gets, in a random order, and a healthy and a noisy value for each."""
    series, values = [], []
    for signal, pair in HEALTHY_AND_NOISY.items():
        slots = world.topology.live(of := world.policy.signals[signal].of)
        if of != "instance":
            slots = slots[np.isin(partitions_of(of, world.catalog.names(of))[slots], OWN)]
        series.append(world.series[signal][slots])
        values.append(np.tile(pair, (len(slots), 1)))
    order = np.random.default_rng(1).permutation(sum(map(len, series)))
    return np.concatenate(series)[order], np.concatenate(values)[order]


def make_strays(samples: Samples, rows: np.ndarray, world: World) -> None:
    """Turns these rows into samples of instances that their services do not list yet."""
    for row in rows.tolist():
        series, position = samples.series.item(row), samples.positions.item(row)
        if world.policy.signals[signal := world.signal_of(series)].of == "instance":
            service, host = (world.subject_name(series, of) for of in ("service", "host"))
            samples.strays[position] = signal, service, host, None
            samples.stray_instances[position], samples.series[row] = f"{service}-{host}", STRAY


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=240, help="of log time; the second half is measured")
    parser.add_argument("--late", type=float, default=0, help="seconds by which samples come late")
    parser.add_argument("--strays", type=float, default=0, help="the share that name unlisted instances")
    options = parser.parse_args()
    world, random, spent = make_world(options.scale), np.random.default_rng(2), Counter[str]()
    series, values = own_series(world)
    before, clock = psutil.Process().memory_info().rss, Clock()
    shard = Shard(Slice.whole(world), clock, Roster(), own=OWN)

    def timed(name: str, work: Callable[..., object], *arguments: object) -> object:
        began = time.thread_time()
        result = work(*arguments)
        spent[name] += time.thread_time() - began
        return result

    def seal() -> None:
        states = shard.state().by_partition(world.policy)
        sections = timed("a seal's pause", checkpoint.shards_sections, shard.observations, states, shard.own)
        timed("writing a seal, uncompressed", lambda: [b"".join(content) for _, content in sections])

    shares = np.array_split(np.arange(len(series)), PERIOD_S * ROUNDS_PER_S)
    for number in range(options.seconds * ROUNDS_PER_S):
        if number == len(shares):
            first = spent.copy()
        if number == options.seconds * ROUNDS_PER_S // 2:
            spent.clear()
        rows, clock.time = shares[number % len(shares)], START + number / ROUNDS_PER_S
        positions = clock.position + 1 + 32 * np.arange(len(rows))
        ts, is_noisy = clock.time - 0.04 * random.random(len(rows)), random.random(len(rows)) < NOISE
        ts -= options.late
        columns = positions, series[rows], ts, values[rows, is_noisy.astype(int)]
        samples = Samples(*columns, [(clock.position + 1, clock.time)], {})
        make_strays(samples, np.flatnonzero(random.random(len(rows)) < options.strays), world)
        timed("the fold", shard.observations.fold, samples)
        clock.position = positions.item(-1)
        timed("steps that look for silence" if number % ROUNDS_PER_S == 0 else "other steps", shard.step)
        if number % (5 * ROUNDS_PER_S) == 0:
            timed("surveys", lambda: shard.share(shard.observations.survey()))
        if number % (30 * ROUNDS_PER_S) == 1:
            seal()
    print(f"{len(series):,} series, in ms a second: the first {PERIOD_S} s, and the second half")
    first["in all"], spent["in all"] = first.total(), spent.total()
    for name in first:
        print(f"  {name:32}{1e3 * first[name] / PERIOD_S:8.1f}{2e3 * spent[name] / options.seconds:8.1f}")
    print(f"The shard took {(psutil.Process().memory_info().rss - before) / 1e6:.0f} MB beside its world.")


if __name__ == "__main__":
    main()
