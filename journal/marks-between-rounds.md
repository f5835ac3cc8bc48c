# Marks go in between rounds

**The problem.** A change was acknowledged in 0.4 to 0.56 s at p99 in a hard storm, against a goal of 0.25 s.

I expected a few slow calls. But throwaway hooks showed that a call took only 182 ms at p99. The benchmark counts from a change's schedule, and a sender awaits each answer.
So the tail was a queue at the sender, and depends on the usual call. That call waited for two rounds: its own, and that of the marks which confirm it.

## Options

The figures are from a model of the rounds, fed with one run's real schedule. It gave 0.33 s for the code as it was, which really took 0.42.

| option | p99, s | verdict |
|---|---|---|
| No lull between passes | 0.32 | Only in storms. The marks mostly catch the same round anyway |
| **Marks are synced by themselves, as soon as two members' have come** | 0.23 | Taken. They hold no position, so no round ends |
| Both | 0.20 | As above |
| Hurry every patch that was waiting at its sender | 0.19 | Not built. Each ends a round, which every part pays for |
| No rounds at all | 0.14 | The floor: two commits and a fold |
| Answer on the dealers' verdict | | Not built. A shard or the arbiter may yet fail on the patch, which would be set aside after its acknowledgement |

## Live

`galewatch bench hard-storm --duration 36`, one run each, on 32 shared cores. The last three ran beside `benchmarks.scale.asking`, and the first four had the hooks. Each row adds to the one above.

| | seed | changes: p50; p99, ms | a call: p50; p99 | the logs' cores | their wait for a core | load average |
|---|---|---|---|---|---|---|
| Before | 7101 | 115; 419 | 92; 182 | 0.63 | 0.09 | 11 to 34 |
| Marks between rounds | 7101 | 90; 303 | 74; 152 | 0.70 | 0.06 | 41 to 59 |
| Reserves mark after 50 ms, a second gate is asked after 70, and storms have no lull | 7101 | 96; 491 | 76; 209 | 0.68 | 0.28 | 61 to 69 |
| No patch is hurried in a crowd (`57b22fa0`) | 7102 | 75; 238 | 66; 128 | 0.63 | 0.03 | 42 to 64 |
| Deciding votes and lone claims end a lull (`e2ab56ee`) | 7101 | 99; 1,004 | | 0.68 | 0.30 | 62 to 83 |

The goal was met in the one run in which processes hardly waited for a core, and missed widely where they did. No control ran on a host as full as that.
Only the second row is one change's gain. The host hid the others'. The rule about crowds is meant for ten times, where hundreds of senders are behind at once, and was not measured there.
Side by side under remote write, old and new both took 19.9 CPU-s a million samples.

**What it broke.** A decision's marks used to end a round just before its claim, and the gate knew a claim's round by its shortness. A claim could now sit out a lull, and the median from sample to webhook
went from 0.25 to 0.28 s. A lone claim is now folded at once. With that, and workers that follow the gate's beat, it is 0.19 s.

**At ten times** a patch still waits for the arbiter's pass. In a hard storm that thread stays full long after the burst, so only a quicker arbiter helps there. Nothing here makes an event's acknowledgement quicker.

## Asking

A read waits for marks too. `why TARGET` also took two barriers and three calls to the gate in turn, and now takes one and two. Times are p50, p90 and the worst, in ms.

| run above | `why` | a search | a search with actions |
|---|---|---|---|
| Third, with the old `why` | 71, 119, 339 | 30, 71, 168 | 47, 88, 410 |
| Fourth | 37, 78, 124 | 33, 66, 106 | 37, 78, 302 |
| Fifth | 46, 99, 298 | 34, 89, 571 | 46, 123, 715 |

In the fourth run all five logs once took 130 ms over a sync, on their shared disk. That may be its one slow answer, but the slow answers were not traced.
