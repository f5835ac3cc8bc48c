"""Nanoseconds an event in the fold, when many samples matter. Run it from the repository's root."""

import sys
import time

sys.path.insert(0, ".")

import numpy as np

from galewatch.evidence.samples import Samples
from tests.cluster import small_inventory
from tests.gate.rig import Rig

COUNT, RUN = 400_000, 4000
random = np.random.default_rng(0)


def measure(name, hot_values=None, age_s=0, silent_s=0):
    """With `hot_values`, one series has half of the traffic."""
    rig = Rig(inventory=small_inventory())
    seen, every = rig.gate.seen, rig.gate.world.series["error_rate"]
    series, value = random.choice(every[1:], COUNT), np.zeros(COUNT)
    if hot_values is not None:
        series[::2], value[::2] = every[0], hot_values
    start = time.process_time()
    for number, first in enumerate(range(0, COUNT, RUN)):
        now, rows = rig.time + number * silent_s, slice(first, first + RUN)
        columns = np.arange(first, first + RUN), series[rows], np.full(RUN, now - age_s), value[rows]
        seen.fold(Samples(*columns, [(first, now, None)], {}))
    print(f"{name}: {(time.process_time() - start) / COUNT * 1e9:.0f}")


measure("all healthy")
measure("the hot series fails steadily", 0.5)
measure("one of its samples in 100 is bad", (random.random(COUNT // 2) < 0.01) * 0.5)
measure("it flaps at every sample", np.arange(COUNT // 2) % 2 * 0.5)
measure("every sample is ten minutes old", age_s=600)
measure("every series went silent before each 4,000 samples", silent_s=200)
