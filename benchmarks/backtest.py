"""Times `policy test --prometheus` on a backfilled Prometheus: `python -m benchmarks.backtest HOSTS HOURS`.

Each host is scraped every 15 s at a moment of its own, for a gauge, a counter and `up`. The policies read
both metrics and one query. One host runs hot for ten minutes, and only the candidate must drain it.
"""

import asyncio
import os
import random
import resource
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from yarl import URL

from galewatch.backtest.backtest import backtest
from galewatch.policy.inventory import Host, Inventory
from galewatch.policy.parse import parse_policy
from galewatch.policy.world import World
from tests.monitoring import backfill, prometheus

SINCE = 1_700_006_400
POLICY = b"""
format: 1
signals:
  celsius: {of: host}
  errors: {of: host, metric: errors_total, rate_s: 60}
  kelvin: {of: host, query: celsius + 273}
conditions:
  hot: {signal: celsius, fires: {above: %d}, clears: {below: 60}}
  noisy: {signal: errors, fires: {above: 10}, clears: {below: 5}}
  frozen: {signal: kelvin, fires: {below: 273}, clears: {above: 280}}
actions:
  drain_host: {target: host, when: [{condition: hot, is: firing}]}
"""


def samples(hosts: int, length_s: int) -> Iterator[str]:
    offsets = [random.uniform(0, 15) for _ in range(hosts)]
    for second in range(0, length_s, 15):
        for host, offset in enumerate(offsets):
            heat = 85 if host == 1 and 0 <= second - length_s // 2 < 600 else random.randrange(30, 50)
            for name, value in ("up", 1), ("celsius", heat), ("errors_total", second):
                yield f'{name}{{job="node",instance="h{host}:9100"}} {value} {SINCE + second + offset:.3f}'


def main(hosts: int, hours: int) -> None:
    fleet = Inventory([Host(f"h{n}", f"r{n // 20}") for n in range(hosts)], [], [])
    world, candidate = World.of(parse_policy(POLICY % 90), fleet), parse_policy(POLICY % 80)
    with tempfile.TemporaryDirectory() as folder:
        backfill(Path(folder), samples(hosts, 3600 * hours))
        with prometheus(Path(folder), {}) as address:
            began, cpu = time.monotonic(), time.process_time()
            found = asyncio.run(
                backtest(URL(f"http://{address}"), world, candidate, SINCE, SINCE + 3600 * hours)
            )
            wall_s, cpu_s = time.monotonic() - began, time.process_time() - cpu
    assert [one.target for one in found.differences] == ["h1"] and not found.no_samples, found
    peak, load = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10, os.getloadavg()[0]
    print(f"{found.events:,} samples: {wall_s:.1f} s, {cpu_s:.1f} CPU-s, {peak} MiB, load {load:.0f}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
