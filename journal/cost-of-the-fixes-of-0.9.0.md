# What the fixes of 0.9.0 cost

`galewatch bench leader-killed --duration 36`, with seeds 12101 to 12103, at 40,000 services. The two commits took turns, alone on 32 AMD EPYC cores, at a load average of 4 to 6.

| | 0.8.0, `39ed4a0` | with the first fixes, `fd275d02` |
|---|---|---|
| Promises | Kept | Kept |
| Missed; look-alikes acted on | 0 of 3,445; 0 of 249 | 0 of 3,453; 0 of 249 |
| Time to decision, p50, s | 1.11, 1.14, 1.07 | 1.09, 1.06, 1.11 |
| p99, s | 2.78, 2.98, 2.92 | 2.62, 2.71, 2.89 |
| p99 on fast series, s | 3.08, 2.89, 3.30 | 2.50, 4.94, 4.57 |
| Acknowledgement, p99, ms | 113, 134, 126 | 102, 189, 142 |
| Longest gap, s | 0.35, 0.34, 0.35 | 0.32, 0.35, 0.37 |
| Cores | 3.90, 4.13, 3.02 | 3.52, 3.22, 3.93 |
| Memory, MB | 945, 915, 912 | 957, 928, 952 |
| Gauge, ms | 57, 53, 55 | 66, 72, 79 |

Two runs had a longer tail on fast series, which was not traced. This load sends no remote write and no queries, so it does not show what [labels in every batch](labels-in-every-batch.md) cost.

After the fixes to series, discovery, clocks and fences, the same was run three times each with seed 2702.

| | 0.8.0, `39ed4a0` | `b7e1d473` |
|---|---|---|
| Promises | Kept | Kept |
| Missed; look-alikes acted on | 0 of 3,517; 0 of 237 | 0 of 3,517; 0 of 237 |
| Time to decision, p99, s | 2.91, 2.83, 2.88 | 2.94, 2.74, 2.84 |
| p99 on fast series, s | 3.38, 3.63, 3.12 | 2.32, 2.69, 3.06 |
| Acknowledgement, p99, ms | 116, 138, 87 | 87, 163, 155 |
| Cores | 3.47, 3.58, 2.98 | 3.30, 3.22, 3.30 |
| Memory, MB | 949, 914, 927 | 948, 933, 953 |

After the fixes to hangs, pages and overloads, `hard-leader-killed` was run in the same way, with seed 3703.

| | 0.8.0, `39ed4a0` | `5719290d` |
|---|---|---|
| Promises | Kept | Kept |
| Missed; look-alikes acted on | 0 of 6,836; 0 of 249 | 0 of 6,813; 0 of 250 |
| Time to decision, p99, s | 3.11, 3.06, 3.02 | 3.16, 2.98, 3.41 |
| p99 on fast series, s | 2.78, 3.74, 3.33 | 3.59, 3.02, 4.12 |
| Acknowledgement, p99, ms | 92, 83, 140 | 107, 149, 154 |
| Cores | 4.20, 3.95, 4.11 | 4.00, 3.78, 4.16 |
| Memory, MB | 969, 947, 959 | 987, 988, 999 |

## The whole release

`ordinary` and `hard-storm`, with `--duration 36 --seed 5901`. The two commits took turns on 32 AMD EPYC cores. The two scenarios ran side by side, at a load average of 6 to 12, so each had some company.

| | `ordinary`, 0.8.0 | `ordinary`, `507d7f32` | `hard-storm`, 0.8.0 | `hard-storm`, `507d7f32` |
|---|---|---|---|---|
| Promises | Kept | Kept | Kept | Kept |
| Missed; look-alikes acted on | 0 of 450; 0 of 222 | 0 of 452; 0 of 222 | 0 of 6,715; 0 of 243 | 0 of 6,662; 0 of 243 |
| Time to decision, p50, s | 0.61, 0.79, 0.68 | 0.82, 0.76, 0.66 | 1.11, 0.97, 0.89 | 1.08, 1.25, 1.14 |
| p99, s | 2.36, 2.03, 2.06 | 2.15, 2.56, 2.28 | 2.80, 2.61, 2.49 | 2.89, 2.88, 2.81 |
| p99 on fast series, s | 2.42, 1.70, 2.03 | 2.15, 3.18, 3.11 | 2.36, 2.70, 2.20 | 3.28, 3.51, 4.45 |
| Acknowledgement, p99, ms | 55, 53, 54 | 55, 58, 54 | 62, 56, 56 | 57, 60, 58 |
| Changes, p99, s | 0.30, 0.28, 0.29 | 0.29, 0.30, 0.29 | 0.91, 0.58, 0.53 | 1.05, 1.40, 0.74 |
| Cores | 2.92, 2.60, 2.69 | 2.95, 3.13, 2.91 | 5.20, 4.59, 4.68 | 4.97, 5.31, 5.05 |
| Memory, MB | 879, 880, 882 | 902, 907, 907 | 977, 965, 956 | 983, 1,005, 992 |
| Gauge, ms | 54, 54, 54 | 54, 54, 54 | 57, 57, 57 | 56, 96, 54 |

By the medians, the release costs about 0.2 to 0.3 s at p99, about 1.1 s on fast series, 8 to 10% more CPU and 3% more memory. The tail on fast series was not traced.
