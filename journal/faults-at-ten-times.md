# Faults at ten times

## The question for separate machines

One host of 32 cores is full before a storm at ten times begins, so it cannot say what a fault costs at that size. It cannot drop unsynced writes either.
On 15 machines of 8 cores, in a storm: what is p99 when the leader loses power, a zone or two are cut off, or a worker's machine dies? How soon is a wiped member ready?
And in the hard storm, what does the arbiter spend its time on once it has fallen behind?
The host's kernel also has no `netem`, so distant zones need separate machines too.

## What came out

[Scale](../docs/scale.md) has the tables and the three clusters. All runs were model-run, and each is a single run.

| row | goal | result | |
|---|---|---|---|
| The leader loses power | p99 ≤ 5 s, none missed | 4.28 s, none missed | Met |
| One zone is cut off, then two | p99 ≤ 5 s; none later than 15 s | 4.61 s with one missed; then 4.15 s, and 10.1 at most | Met in the second run, which did not cut off the leader |
| A worker's machine dies | p99 ≤ 4 s | 4.12 s, and 4.33 within the storm | Missed. The same cluster took 5.96 s with no fault, so its cores are the limit |
| A wiped member rejoins | 2 minutes; none later than 15 s | 30 and 33 s. One action of 15,109 was not taken, which the checker excused | Met, with a log of only a minute. [A longer one takes longer](an-hour-of-faults.md) |
| Zones 40 ms apart | Within 0.5 s; the same leader | 0.45 s more | Met |

The leader's loss and the distant zones ran only at `39ed4a00`, before the last changes to marks, renewals and the arbiter.

**The missed rollback was the gate's.** Before the notice, two of the service's five hosts had sent one healthy sample, one had sent a spike, and two nothing.
The first diagnosis was that the checker asked too much, and a patch to loosen it was ready. An independent reader then showed that 0.7.0 rolled back. So it was [a regression](bug-1070-a-spike-leaves-a-version-unknown.md), and the gate was changed.

## The hard storm

| commit, seed | cluster | p50, p99 s | later than 15 s | missed or escalated | events' acknowledgement, p99 s |
|---|---|---|---|---|---|
| `39ed4a00`, 7105, with profilers | A | 11.8, 17.1 | 10.4% | 3 of 23,073 | 10.7 |
| `026e3f18`, 7111, with one profiler | B, which is slower | 10.7, 14.3 | 0.25% | 1 of 22,630 | 6.5 |

Between them, [lag stopped making work](lag-must-not-make-work.md). The arbiter is still full for 16 s, and its profile is flat. The storm leaves one thread 377 µs for a decision, and replays without sockets take 260 to 410.
So 4 s needs several deciders, and they are not built.

## A regression, or slower machines?

Cluster B's plain storm took 5.96 s, where earlier ones took 3.1 to 3.4. Only old and new code on the same machines could tell why, so that was the question for cluster C. Both ran seed 7121.

| | p50, p99 s | events' acknowledgement, p99 s | cores | in the storm: arbiters; logs | missed |
|---|---|---|---|---|---|
| `a2d5af3a` | 1.60, 3.18 | 0.42 | 33.9 | 2.9; 2.1 | 0 |
| `39ed4a00` | 1.52, 3.07 | 0.35 | 36.2 | 3.3; 1.6 | 1 rollback, which broke P5 |

So it was mostly the machines: B's leader also lost up to 1.3 cores to other tenants. But I had expected the changes that shortened today's storm to bring this one under 3 s, and they gained nothing here.
The logs cost over a quarter more, probably since [marks now enter between rounds](marks-between-rounds.md). One pair, with different leaders, cannot say whether the 0.1 s is real.

## Runs that were lost

All four were mistakes in staging.

- The load began before the cluster was ready, and was refused.
- I then emptied the data folders and used the cluster's folder again. Its witnesses rightly kept it from starting.
- The first run with a wipe ended, but the load machine's disk filled before the record was saved. Only its 30 s to rejoin is known.
- The first cut of zones cut off their clients too, and I had told the checker to demand 503s of them. Its times stand. The second run left the clients connected.
