# Bug 900: a hard storm got slower after the gate could be divided

**Found by** model-run benchmarks: p99 was 5.5 to 8.2 s, against 4.3 to 5.3 s at `8ab0d52`, and reasoner calls for each action had gone from 10 to 19.

**Cause.** I found no one commit. Raced on one log, the gate cost 1.06 times what it had, and the worker 1.03. The gate's thread was full in the storm's worst seconds, so a few percent, or a slower host, become seconds of queue.
Calls follow the lag. By the code, reserves join while the mood is `waiting`, and they hear the mood through the late gate.

**I did not reproduce a regression of that size.** These are single runs on a shared host, and 40 ms rounds were not tried alone.

| seed | code | p50, p99 s | calls an action | gate's thread | load |
|---|---|---|---|---|---|
| 9502 | `8ab0d52` | 1.9, 5.0 | 13.8 | 0.84 | 44 |
| | Before | 1.4, 3.8 | 11.3 | 0.81 | 39 |
| | After | 1.0, 2.7 | 10.0 | 0.64 | 149 |
| 9503 | `8ab0d52` | 1.2, 3.6 | 10.1 | 0.91 | 28 |
| | Before | 2.0, 3.8 | 11.5 | 0.87 | 69 |
| | Part of the fix | 0.8, 2.4 | 10.2 | 0.74 | 21 |
| 9504 | After | 0.9, 2.4 | 10.1 | 0.65 | 75 |

**Fix.** Room on that thread: [cheaper shards](cheaper-shards.md), together with a cheaper arbiter, dealer, fold and inventory. The rows above have them all.

**Test.** None is timed. `galewatch bench hard-storm --duration 36` shows it.
