# Where a decision's time goes

## The problem

Ordinary p99 was [0.15 to 0.2 s worse than 0.7.0's](bug-1071-two-timers-in-a-row.md). But that p99 is the second slowest of 150 actions, and calls' times are drawn afresh in every run, even with the same seed.
When I ran seed 6301 again, before any change, 0.8.0 had 2.25 s and 0.7.0 had 2.37, at load averages of 11 and 46.

So `python -m benchmarks.hops` splits each action's time by the log's own stamps, and pairs the same actions across builds. Every call is made to take 2 s.

## The trace

    galewatch bench ordinary --scale 0.3 --duration 30 --seed 1091 --reasoner-median 2 --reasoner-p99 2 --reasoner-error 0 --keep RUN

One run each, of 50 actions, on six shared cores at a load average near 75. Figures are ms more than 0.7.0 for the same action, at the median. Neither build of 0.8.0 yet let marks pass the round.

| hop | before | after |
|---|---|---|
| The last sample, into the log | 17 | 12 |
| From there to the prefix of the last supporter's call, which is its head start | 10 | 3 |
| From that prefix to its vote's entry | 22 | 6 |
| Or, in place of those two, where the votes stood already | 43 | 21 |
| From the decision to a client | -12 | -31 |
| **The whole: median; p90** | **37; 103** | **1; 42** |

The head start is as long as it was, and the schedule of turns has not changed. Calls were 873 before, 884 after, and 883 in 0.7.0.

## Each change by itself

The mean time beyond the call, in ms, in `tests/simulation/test_time_to_decision.py`. Work takes no time there. Each mean is of 24 incidents, and good to about 8 ms.
The test's votes mostly come off the beat, so it shows about twice the second row's usual gain.

| | whole workers | slices |
|---|---|---|
| Before | 134 | 103 |
| Only: a report that may decide ends the gate's lull | 100 | 69 |
| Only: workers follow the gate's beat, and a feeder's least gap is 35 ms in place of 50 | 100 | 91 |
| Both | 71 | 67 |

A worker may also save up three gaps between reports. With fifty workers a gap is 100 ms, and an early vote made the deciding one wait that long.
The mean rate has the same bound. Its gain was not measured, since it shows only with many workers.

## Not built, and wrong guesses

| idea | why not |
|---|---|
| A vote on an open slot ends its round | It would save about 17 ms. A worker cannot know which vote decides, so I estimate 15 more rounds a second, and CPU already misses its goal |
| Two reports in flight | A prefix could be counted before the withdrawal that must precede it |
| The gate folds every round | It would start calls 20 ms sooner, for a tenth of the gates' CPU |

- I expected to find all of the 0.17 s in waits, and some of it in the way to the client. That way was already quicker than 0.7.0's.
- The test first showed no gain from ending the lull. Its calls took exactly five rounds, so every vote fell on a beat.

## At full size

One run each, on 32 shared cores at load averages of 76 to 113.

| run | p50, s | p99, s | calls an action | cores | gauge, ms |
|---|---|---|---|---|---|
| `hard-storm --duration 36 --seed 1093`, before | 1.57 | 3.61 | 10.09 | 4.41 | 45 |
| The same with the fix, and with marks that pass the round | 0.69 | 2.28 | 10.15 | 4.65 | 36 |
| `ordinary --duration 36 --seed 1092` with the fix, on six cores, two machines being profiled | 0.79 | 2.22 | 18.35 | 2.96 | 63 |
| The same with fifty runbooks | 2.73 | none | 16.75 | 3.80 | 34 |
| `ordinary --scale 0.7 --duration 50 --seed 1094` with fifty runbooks | 0.56 | 2.00 | 16.66 | 5.63 | 64 |

The first row met a busier host than the second, so the pair overstates the gain: on a quiet host that build takes 2.59 s.
The fourth was starved, with gates waiting for a core 80% of the time. It missed or escalated 21 of 159 actions, and six broke the promise of 15 s.
In the last row each machine ran two shards and several workers. **Fifty runbooks miss their goal of half as much CPU again.** In the fourth row's profile, the fold in C was 47% of a gate.

**Ordinary CPU was not lowered.** Sampled by CPU time, patches are a quarter of a gate and of a worker, a round's end 15% of a gate, and the fold in C 7 and 10%. I found no small change worth a quarter of a core.
