# Bug 2054: a crossing passes for a reset, and a reset is missed

**Found by** a model-run tester. Two Prometheus servers with no replica label got a host with 0.5 errors a second drained for having over 100.
And a checker that restarted every second, and counted 20 errors each time, read as zero, so its host was undrained.

**Cause.** A reset was any fall, and nothing else. But a scrape is dated when it begins, so the later of two that overlap may be the lower.
The gateways threw a cumulative counter's start time away.

**Fix.** `step_of` in `native/meters.h` calls each step risen, reset, stale or untold. [The manual](../docs/telemetry.md#counter-resets) has the rules.
A start time reaches the fold as the marker row that deltas already had, which 0.8.0's gates pass over for a rate. What the meter remembers lies in a part of its row that
0.8.0 left zero. So no format changes. Plain events, which are what the checker's simulated histories hold, keep the old rule, and the checker has not been taught the new ones.

| Considered, and not built | Why not |
|---|---|
| A column of start times | 0.8.0's gates read the log in mid-upgrade |
| A marker before every sample | It doubles a counter's rows for ever. After twice the silence limit, the fold has no use for the start |
| Any small fall is a crossing | A counter that restarts at each scrape with 300, 290, 280 would read as zero |
| Any new start is a reset, as OTLP has it | An agent that passes on the kernel's counters would add the whole total each time it restarts |

**What is left.** With no start time and no replica label, 100, 0, 100 may be one burst or two. See [bug 2261](bug-2261-a-first-burst-counts-twice.md).

**Tests.** `tests/runbooks/test_counter_resets.py`: 68 of its 95 failed before, among them all 24 seeds of the property test. Both cases and their controls pass.
Remote write's two start fields were checked against published message definitions, and not against a real sender.

**Cost.** One more row for each sample in a counter's first four minutes. These are medians of nine OTLP JSON requests, from one run each at a load average of about 40, so they are mostly noise.

| Points | Start | 0.8.0 | Now |
|---|---|---|---|
| 1 | old | 25 ms | 21 ms |
| 1 | recent | 32 ms | 38 ms |
| 5,000 | old | 93 ms | 89 ms |
| 5,000 | recent | 73 ms | 92 ms |
