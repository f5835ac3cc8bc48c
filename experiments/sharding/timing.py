"""Timing of two ways to shard the gate: in lockstep, or through the log.

    python experiments/sharding/timing.py [latency] [capacity] [faults] [assumptions]

A seeded discrete-event simulation. Every process works in log order, so events are taken in
that order, for all processes at once, and need no heap. All designs get the same votes, cores
and pauses. Times are seconds, from a vote reaching the leader to its decision being visible.
"""

import os
import sys
from dataclasses import dataclass, replace
from multiprocessing import Pool

import numpy as np

BATCH, START, STORM, END = 0.005, 1.0, 10.0, 25.0  # the leader appends every 5 ms
PEAK, SEAL_AT, NEVER, APART = 5.0, 7.0, 1e3, 1e4
BATCHES, SEEDS = round(END / BATCH), range(5)
SMALL, LARGE = {"rate": 1700, "cost": 0.002}, {"rate": 17000, "cost": 0.0006}


@dataclass(frozen=True)
class Case:
    rate: int = 1700
    cost: float = 0.002  # a shard's mean work for a decision
    shards: int = 8
    arbiter: float = 100e-6
    zones: int = 5
    base: float = 0.25  # of a core, folding events
    after: float = 0.3  # the share of an ordinary decision's work that follows the ruling
    zipf: float = 0.8  # over six services for each decision a second, hashed to shards
    lumps: float = 0.1  # the share of all work that comes in steps of 40 ms
    spread: float = 1 / 3  # each core's speed is 1 +- this: twofold
    gc: bool = True  # 20 to 150 ms, on average every 3 s in each process
    noisy: bool = True  # half speed for 0.5 to 2 s, on average every 10 s in each process
    seal: float = 0.3  # one in every storm
    commit: tuple = (0.010, 0.040)
    round: float = 0.025
    gap: float = 0.025  # the least time between a free shard's marks
    local: float = 0.0002  # one way, in a zone
    hop: float = 0.005  # one way, between zones, for borrowing
    message: float = 10e-6  # the arbiter's work for each message or mark
    broken: tuple = ()  # (zone, process, speed) from PEAK on. Process -1 is the arbiter


def votes(c, seed):
    """Each decision's time, shard, and work before and after its ruling."""
    rng, n, services = np.random.default_rng([seed, 0]), int(c.rate * STORM), 6 * c.rate
    at = START + np.sort(rng.random(n)) * STORM
    weight = np.arange(1, services + 1) ** -float(c.zipf)
    shard = rng.integers(1 << 30, size=services)[rng.choice(services, n, p=weight / weight.sum())]
    chance = c.lumps * c.cost / 0.040
    wide, work = rng.random(n) < chance, rng.exponential(c.cost * (1 - c.lumps) / (1 - chance), n)
    return at, shard % c.shards, np.where(wide, 0.040, work * (1 - c.after)), ~wide * work * c.after


def binned(c, load, step):
    """Each decision's step; then, by step and shard, the count and the two kinds of work."""
    at, shard, pre, post = load
    k, steps = np.ceil(at / step).astype(int), round(END / step)
    sums = (np.bincount(k * c.shards + shard, w, steps * c.shards) for w in (None, pre, post))
    return k, *(x.reshape(steps, c.shards) for x in sums)


class Cores:
    """For each process, the work that it could have done by each time."""

    def __init__(self, c, seed, processes):
        xs, ys, speeds = [], [], []
        for i, (z, p) in enumerate((z, p) for z in range(c.zones) for p in processes):
            rng = np.random.default_rng([seed, 1, z, p + 1])
            speeds.append(1 + c.spread * rng.uniform(-1, 1))
            spells = [(PEAK, NEVER, f) for zone, who, f in c.broken if (zone, who) == (z, p)]
            for on, every, length, f in (c.gc, 3, (0.02, 0.15), 0), (c.noisy, 10, (0.5, 2), 0.5):
                for t in rng.uniform(0, END, rng.poisson(END / every)):
                    spells += [(t, t + rng.uniform(*length), f)] * on
            x = np.unique([0, APART / 2] + [t for s in spells for t in s[:2]])
            speed = np.full(len(x) - 1, speeds[-1])
            for a, b, f in spells:
                speed[(x[:-1] >= a) & (x[:-1] < b)] *= f
            xs.append(x + i * APART)
            ys.append(np.r_[0, np.cumsum(np.maximum(speed, 1e-7) * np.diff(x))] + i * APART)
        self.x, self.y = np.concatenate(xs), np.concatenate(ys)
        self.speed = np.reshape(speeds, (c.zones, -1))
        self.offset = APART * np.arange(len(speeds)).reshape(c.zones, -1)

    def done(self, t):
        return np.interp(t + self.offset, self.x, self.y)

    def run(self, t, work):
        return np.maximum(t, np.interp(self.done(t) + work, self.y, self.x) - self.offset)


def batch(t):
    return np.minimum(np.ceil(t / BATCH - 1e-9), BATCHES).astype(int)


def commits(c, seed):
    """When each batch has committed. Latency drifts over its range, and order is kept."""
    t, knots = np.arange(BATCHES) * BATCH, np.arange(0, END + 1, 0.05)
    delay = np.interp(t, knots, np.random.default_rng([seed, 2]).uniform(*c.commit, len(knots)))
    return np.r_[np.maximum.accumulate(t + delay), NEVER]


def second(t):
    """When two zones have done it (or the only zone)."""
    return np.sort(t, axis=0)[min(1, len(t) - 1)]


def lockstep(c, seed, borrow=False):
    load, log = votes(c, seed), commits(c, seed)
    k, count, pre, post = binned(c, load, c.round)
    shards, arbiter = Cores(c, seed, range(c.shards)), Cores(c, seed, [-1])
    free, idle, ahead = np.zeros((c.zones, c.shards)), np.zeros((c.zones, 1)), 0
    ready = log[batch(np.arange(k.max() + 2) * c.round)]
    fold, marks = c.base * c.round, []

    def gathered(sent, r):  # the 100 ms run from the round's commit, so they do not add up
        if borrow:
            sent = np.minimum(sent, np.maximum(ready[r] + 0.1, second(sent) + c.hop))
        return sent.max(axis=1, keepdims=True) + c.local

    for r in range(k.max() + 1):
        asked = shards.run(np.maximum(free, ready[r]), fold - ahead + pre[r])
        work = count[r].sum() * c.arbiter + 3 * c.shards * c.message
        idle = arbiter.run(np.maximum(idle, gathered(asked, r)), work)
        ruled = np.maximum(asked, idle + c.local)
        ahead = np.clip(shards.done(ruled) - shards.done(np.maximum(asked, ready[r + 1])), 0, fold)
        free = shards.run(ruled, post[r])
        marks.append(arbiter.run(np.maximum(idle, gathered(free, r)), 1e-5)[:, 0])
        if r == round(SEAL_AT / c.round):
            free = shards.run(free, c.seal * shards.speed)
            idle = arbiter.run(idle, c.seal * arbiter.speed)
    marks = np.maximum.accumulate(marks).T
    return log[batch(second(marks))][k] - load[0], in_storm(marks)


def borrowing(c, seed):
    return lockstep(c, seed, borrow=True)


def through_log(c, seed):
    load, log = votes(c, seed), commits(c, seed)
    k, count, pre, post = binned(c, load, BATCH)
    shards, arbiter = Cores(c, seed, range(c.shards)), Cores(c, seed, [-1])
    free, idle = np.zeros((c.zones, c.shards)), np.zeros((c.zones, 1))
    mark, each, last = free - 1, np.arange(c.shards), k.max()
    effect = np.full((BATCHES, c.shards), BATCHES)  # where a mark made at p is in the log twice
    due, finish = np.zeros((2, BATCHES + 1, c.shards))  # asks that take effect at p; their work
    records = np.zeros(BATCHES + 1)
    for p in range(BATCHES):
        work = due[p].sum() * c.arbiter + (records[p] + c.shards) * c.message
        idle = arbiter.run(np.maximum(idle, log[p]), work)
        free = shards.run(np.maximum(free, idle + c.local), c.base * BATCH + pre[p] + finish[p])
        news = count[p] + due[p] > 0
        fresh = news & (free > mark)  # otherwise it rides on the mark that is waiting to go
        mark = np.where(fresh, np.maximum(free, mark + c.gap), mark)
        where = batch(mark)
        np.add.at(records, where[fresh], 1)
        effect[p] = np.where(news, second(where), p)
        due[effect[p], each] += count[p]
        finish[effect[p], each] += post[p]
        if p == round(SEAL_AT / BATCH):
            free = shards.run(free, c.seal * shards.speed)
            idle = arbiter.run(idle, c.seal * arbiter.speed)
        if p >= last and p % 20 == 0 and not due[p + 1 : BATCHES].any():
            break
    confirmed = np.where(due[:-1] > 0, log[effect], 0)  # numbered by position, then by shard
    visible = np.r_[np.maximum.accumulate(confirmed.ravel()), [NEVER] * c.shards]
    stormy = records[round(START / BATCH) : round((START + STORM) / BATCH)].sum() / STORM
    return visible[effect[k, load[1]] * c.shards + load[1]] - load[0], stormy


def in_storm(times):
    return ((times >= START) & (times < START + STORM)).sum() / STORM


DESIGNS = lockstep, borrowing, through_log


def figures(design, c):
    """The median seed's p50 and p99, the worst seed's max, and marks a second."""
    runs = [design(c, seed) for seed in SEEDS]
    p50, p99 = np.median([np.percentile(d, [50, 99]) for d, _ in runs], axis=0)
    return p50, p99, max(d.max() for d, _ in runs), np.median([n for _, n in runs])


def holds(design, c):
    """Is the median seed's p99 under a second?"""
    tally = [0, 0]
    for seed in SEEDS:
        tally[int(np.percentile(design(c, seed)[0], 99) < 1)] += 1
        if max(tally) > len(SEEDS) // 2:
            break
    return tally[1] > tally[0]


def latency(design, c):
    *times, records = figures(design, c)
    return " / ".join(">14 s" if t > 14 else f"{t * 1e3:.0f}" for t in times) + f" ({records:.0f})"


def utilisation(design, c):
    """The highest mean utilisation that holds, to 2.5 points, by varying a decision's cost."""
    low, high = c.base, c.base + 0.8
    for _ in range(5):
        u = (low + high) / 2
        ok = holds(design, replace(c, cost=(u - c.base) * c.shards / c.rate))
        low, high = (u, high) if ok else (low, u)
    return "none" if low == c.base else f"{low:.0%}"


def fewest(design, c):
    for n in (4, 5, 6, 7, 8, 10, 12, 14, 16, 20, 24, 28, 32, 40, 48, 64, 96, 128):
        if c.base + c.rate * c.cost / n < 1.1 and holds(design, replace(c, shards=n)):
            return str(n)
    return ">128"


def table(pool, title, measure, rows):
    cells = [[pool.apply_async(measure, (d, c)) for d in DESIGNS] for _, c in rows]
    print(f"\n| {title} | lockstep | with borrowing | through the log |\n|---|---|---|---|")
    for (name, _), row in zip(rows, cells, strict=True):
        print(f"| {name} | " + " | ".join(x.get() for x in row) + " |", flush=True)


def named(c):
    busy = c.base + c.rate * c.cost / c.shards
    return f"{c.rate:,}/s, {c.arbiter * 1e6:.0f} µs, {c.shards} shards ({busy:.0%})", c


def sizes(cases):
    return [named(replace(c, shards=n)) for c in cases for n in (4, 8, 16, 32)]


def main(parts):
    storms = [Case(**s, arbiter=a * 1e-6) for s in (SMALL, LARGE) for a in (300, 100, 30)]
    able = [c for c in storms if c.rate * c.arbiter < 1]  # in the rest the arbiter needs >1 core
    with Pool(len(os.sched_getaffinity(0))) as pool:
        if "latency" in parts:
            table(pool, "p50 / p99 / max ms (marks/s)", latency, sizes(storms))
        if "capacity" in parts:
            table(pool, "highest utilisation", utilisation, sizes(able))
            table(pool, "fewest shards", fewest, [(named(c)[0].rsplit(",", 1)[0], c) for c in able])
        if "faults" in parts:
            gentle = Case(shards=16, arbiter=30e-6, gc=False, round=0.1)  # here all three hold
            for c in Case(shards=16), Case(**LARGE, shards=32, arbiter=30e-6), gentle:
                dead = [(z, z, 0) for z in range(4)]
                faults = {
                    "none": [],
                    "one shard dead": dead[:1],
                    "one zone dead": [(0, p, 0) for p in range(-1, c.shards)],
                    "three dead in three zones": dead[:3],
                    "four dead in four zones": dead,
                    "a tenth of the speed, two partitions": [(0, 0, 0.1), (1, 1, 0.1)],
                    "a tenth of the speed, one partition": [(0, 0, 0.1), (1, 0, 0.1)],
                }
                rows = [(name, replace(c, broken=tuple(f))) for name, f in faults.items()]
                table(pool, named(c)[0] + ", no GC, 100 ms rounds" * (c is gentle), latency, rows)
        if "assumptions" in parts:
            calm = {"spread": 0, "gc": False, "noisy": False, "seal": 0}
            changes = [
                {},
                {"gc": False},
                {"noisy": False},
                {"spread": 0},
                {"seal": 0},
                {"lumps": 0},
                {"zipf": 0},
                {"zipf": 1},
                {"gc": False, "lumps": 0},
                calm,
                dict(calm, lumps=0, zipf=0),
                {"round": 0.1},
                {"round": 0.1, "gc": False},
                {"gap": 0},
                {"after": 0.7},
                {"hop": 0.001},
                {"round": 0.1, "gc": False, "lumps": 0, "arbiter": 15e-6},
            ]
            for c in Case(shards=16), Case(**LARGE, shards=32, arbiter=30e-6):
                rows = [(str(x), replace(c, **x)) for x in changes]
                table(pool, named(c)[0], latency, rows)
                table(pool, "fewest shards", fewest, rows)


if __name__ == "__main__":
    main(sys.argv[1:] or ["latency", "capacity", "faults", "assumptions"])
