"""How long a decision waits in lockstep, and with asks through the log. Every input is a guess.

    python experiments/sharding/waiting.py

Five zones of eight shards get work in slices of 25 ms. A shard's share varies from slice to slice, and `load`
is its mean use of a core. Rare lumps of 100 ms come on top, for one shard in all zones (a wide service) or in
one (the collector). It prints the median and p99, in ms, from a need's slice until clients see its decision.

    fixed   a round is one slice, and no folding overlaps the wait
    paced   the leader ends a round only while fewer than two are unconfirmed, so rounds grow under load
    asks    two confirmations, and numbers in order. The second look costs nothing, which flatters it
"""

import numpy as np

SLICE, SLICES, SHARDS, COMMIT, HOP = 25.0, 8000, 8, 30.0, 1.0
START = np.arange(SLICES) * SLICE


def lockstep(work, window):
    zone, confirmed, shown, first = np.zeros(5), [0.0] * (window or 1), [], 0
    for n in range(SLICES):
        if not window or confirmed[-window] <= START[n]:
            zone = np.maximum(zone, START[n]) + work[first : n + 1].sum(0).max(1) + 2 * HOP
            confirmed.append(np.sort(zone)[1] + COMMIT)
            shown += confirmed[-1:] * (n + 1 - first)
            first = n + 1
    return (np.array(shown) - START[:first])[:-400]


def asks(work):
    free, confirmed = np.zeros((5, SHARDS)), []
    for n in range(SLICES):
        free = np.maximum(free, START[n]) + work[n]
        confirmed.append(np.sort(free, 0)[1] + COMMIT)
    turn = np.minimum(np.ceil(np.array(confirmed) / SLICE).astype(int), SLICES - 1)
    return (np.max(confirmed, 1)[turn] - START[:, None])[:-400]  # In a storm every shard always has a turn.


def main():
    for lumps_per_s in 0, 0.1, 0.5:
        for load in 0.3, 0.5, 0.7, 0.85:
            rng, shape = np.random.default_rng(0), (SLICES, 5, SHARDS)
            work = rng.poisson(20, (SLICES, 1, SHARDS)) / 20 * SLICE * load * rng.lognormal(0, 0.2, shape)
            for where in shape, (SLICES, 1, SHARDS):
                work = work + 100 * (rng.random(where) < lumps_per_s / 2 * SLICE / 1000)
            waits = {"fixed": lockstep(work, 0), "paced": lockstep(work, 2), "asks": asks(work)}
            figures = (
                f"{name} {np.median(one):.0f} / {np.percentile(one, 99):.0f}" for name, one in waits.items()
            )
            print(f"lumps a second in each shard {lumps_per_s}, load {load}:", ", ".join(figures))


if __name__ == "__main__":
    main()
