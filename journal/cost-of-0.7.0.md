# What 0.7.0's fixes cost

0.6.0 and 0.7.0 took turns on one host, three times in each scenario. [Performance](../docs/performance.md) has every run, and the method. These are the medians, 0.6.0 first.

| scenario | p50 to a decision, s | p99, s | a change: p50, ms | p99, s | cores | memory, MB |
|---|---|---|---|---|---|---|
| `ordinary` | 0.23 to 0.28 | 2.14 to 1.92 | 33 to 100 | 0.08 to 0.31 | 4.43 to 5.48 | 1,192 to 1,436 |
| `storm` | 0.75 to 1.35 | 2.53 to 3.52 | 41 to 135 | 0.42 to 3.73 | 6.18 to 7.40 | 1,267 to 1,477 |
| `leader-killed` | 0.82 to 1.47 | 2.68 to 3.68 | 34 to 109 | 0.29 to 2.09 | 4.72 to 5.75 | 1,268 to 1,432 |

Neither release missed an action. Changes to the inventory lost the most: a patch now waits for two gates ([227](bug-227-acknowledged-without-effect.md)), which are busy in a storm.
The rest was not traced to single fixes. Each bug's entry gives its own cost where that was measured, and most were not.
