"""The rival: the fold's quiet loop under numba (`pip install numba`). Run it twice, to fill numba's cache."""

import resource
import time

import numpy as np
from galewatch.native.skim import Skim, new_table

SERIES, COUNT = 2_600_000, 200_000


def megabytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024


def quiet_loop(table, series, ts, value, stale_before):
    for row in range(len(series)):
        one = table[series[row]]
        if ts[row] < stale_before or one[2] < stale_before or value[row] < one[0] or value[row] > one[1]:
            return row
        one[2] = max(one[2], ts[row])
    return -1


ts, value, positions = np.ones(COUNT), np.zeros(COUNT), np.arange(COUNT)
before, start = megabytes(), time.process_time()
import numba  # noqa: E402

compiled = numba.njit(cache=True, nogil=True)(quiet_loop)
compiled(new_table(1), positions[:1], ts, value, 0.0)
print(f"numba starts in {time.process_time() - start:.2f} CPU-s, and adds {megabytes() - before} MB")

table, random = new_table(SERIES), np.random.default_rng(0)
table[:] = -1, 1, 1, 0
rivals = {
    "numba": lambda series: compiled(table, series, ts, value, 0.0),
    "C": lambda series: list(Skim(table, (positions, series, ts, value), [(0, 1, None)], 1, 1).before(COUNT)),
}
times = {name: [] for name in rivals}
for _ in range(50):
    for name, fold in rivals.items():
        series, start = random.integers(0, SERIES, COUNT), time.process_time()
        fold(series)
        times[name].append(time.process_time() - start)
for name, each in times.items():
    print(f"{name}: {np.median(each) / COUNT * 1e9:.1f} ns an event")
