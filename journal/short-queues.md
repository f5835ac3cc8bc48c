# Short queues between a vote and its decision

## The problem

In 0.9.0 a hard storm's p99 was about 2.9 s, where the reasoner's own time under the same schedule of votes is 2.14 s. [The split of a decision's time](where-the-time-goes.md) showed no one long wait.
There were several timers in a row, each of which saved CPU by waiting for more work: the gate's pass of two rounds, the worker's gap of 80 ms, the feeder's gap, and a round for the gates' marks.

## What changed

- The gate still folds once in two rounds, on a *beat*, but folds at once a round with a vote on an open slot, a prefix that settled votes lack, or a lone claim (`gate/server/round_batcher.py`).
- Workers hear of passes on the gate's beat, and at once when it wants votes. They have no timer of their own while they keep up.
- The leader lets in the second gate's mark by itself, without waiting for a round.

These three were timed together: `hard-storm --duration 36` on 32 quiet cores, old and new in turn, with seeds 20101 to 20103.

| | before | after |
|---|---|---|
| Time to decision, p99, s | 3.05, 2.94, 2.85 | 2.72, 2.49, 2.49 |
| … p50, s | 1.29, 1.18, 1.23 | 0.93, 0.88, 0.90 |
| A change's acknowledgement, p99, ms | 772, 601, 715 | 322, 331, 314 |
| CPU-s a million events | 24.1, 21.8, 21.9 | 22.8, 22.1, 21.3 |
| Calls an action | 9.8 | 10.0 |
| Actions missed, of 6,750 | 0 | 1, which the checker put down to the reasoner's error |

## While workers lag

An earlier trial on ten shared cores gave the two best storms of eleven, and the two worst. Without a gap, a worker on a full core takes a pass for each round just when it can least afford to.
So a worker now waits between passes for a quarter of its lag beyond 0.25 s, and for the old 80 ms at most (`replica/server/pacing.py`). Its lag is how long its own reports take to come back.
A first version had no such margin, and so also slowed a storm in which cores were free. **The gap was not timed by itself on full cores.** [A worker that lags](workers-that-lag.md) also makes fewer calls.

## Reports

All workers together could send 500 reports a second, so each of 50 waited 0.1 s between two, and each of 225 would wait 0.45 s. The log now joins reports, and the limit is 2,000.
A report with no news goes on a beat of the wall clock, since each one to a quiet log started a round: ten of an idle cluster's twelve a second. Neither change was timed by itself.

## What is left

`benchmarks/hops.py` on one hard storm of the brief's size after the first three changes, at a load average of 4, in ms:

| wait | mean | among the slowest 1% |
|---|---|---|
| The last sample, into the log | 24 | 25 |
| What is left of the deciding call | 597 | 2,577 |
| Its worker's lag, and its vote's way | 83 | 111 |
| From that vote to the decision | 14 | 0 |
| Gates, marks, and the way to a client | 47 | 44 |

So the system added 0.18 s, which is four and a half rounds, and the slowest decisions waited for the reasoner. Of those 22, 17 were rollbacks, which led to [their second group](a-second-group-for-rollbacks.md).
