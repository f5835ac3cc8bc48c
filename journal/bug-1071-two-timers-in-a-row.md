# Bug 1071: ordinary decisions came later than in 0.7.0

**Found by** the benchmark. In three runs of `ordinary`, p99 was 2.26 to 2.30 s against 0.7.0's 2.08 to 2.13.

**Cause.** Two savings had each been judged alone. A gate [folded every 80 ms](passes-and-marks.md), and a worker [slept 80 ms between passes](leaner-workers.md) on a timer of its own.
The two drifted against each other, so a sample waited for both. The deciding vote then waited for the gate's pass again.
That explains about 40 ms at the median and 100 at p90. The rest of the gap in p99 was probably the reasoner's draws.

**Fix.** The gate now paces its workers, on its own beat, and tells them at once when it wants votes. It folds a report at once if that may decide a slot.
[A decision's hops](a-decisions-hops.md) has the trace and each change's gain.

**Test.** `tests/simulation/test_time_to_decision.py` runs a whole cluster on simulated time, and allows 90 ms beyond the reasoner's time.
Whole and sliced workers took 134 and 103 ms without the fix, and take 71 and 67 with it.

**Cost.** Gates make more passes. In one pair of runs side by side, at scale 0.3, they took 0.47 cores in place of 0.45, and workers took the same.
