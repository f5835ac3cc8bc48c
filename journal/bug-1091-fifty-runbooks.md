# Bug 1091: fifty runbooks take over half as much CPU again

**Open.** A model-run benchmark found it. Its expected failure, in `tests/known_bugs/test_many_runbooks.py`, counts tables and not CPU time.

One run each of `galewatch bench ordinary --scale 0.4 --duration 40 --seed 1095`, on eight cores. The first shared them with replays and tests, and the second was profiled for 14 s.

| policy | cores | gates | workers | p99, s | MB a machine | gauge | load |
|---|---|---|---|---|---|---|---|
| default | 1.66 | 0.51 | 0.30 | 2.24 | 593 | 69 | 30 |
| fifty runbooks | 3.12 | 1.22 | 0.94 | 1.86 | 1,392 | 38 | 20 |

**Cause.** Each condition has its own row for a series, so a host's sample is filed 43 times. The fold in C had 14% of the gates' profile and 26% of the workers'. Seals had 29% of the gates'. The rest is spread thinly.
The series of 55 signals that never arrive also count as live, so a machine divides into shards and workers sooner. That was not measured apart.

| tried | gain by itself |
|---|---|
| Share one NumPy type among equal rows | 2.1 to 0.3 µs for a look-up in a seal |
| Skip the loop over signals for a patch's empty lists | Not measured alone |

Raced together on the recorded log, they took 0.98 to 1.03 of a gate's time and 0.99 to 1.02 of a worker's. Neither was kept.

**The floor** is a row for each condition and series. Going below it needs shared rows, and so another stored format. See [the fold's roofline](the-folds-roofline.md).
